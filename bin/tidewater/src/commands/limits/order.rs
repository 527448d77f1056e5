//! Signs a limit order, and submits it once a quorum of the destination's governors has signed.
//!
//! Until then, governors pass the order to each other as a file of its canonical bytes.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use indicatif::HumanCount;
use serde_json::json;
use tidewater_cli::Output;
use tidewater_deploy::NetworkDir;
use tidewater_net::{Network, keyfile};
use tidewater_protocol::{Decode, Encode, Genesis, LimitChange, LimitOrder, Share, Submission};

use super::Target;
use crate::connection::{retry, with_client};
use crate::governance::{GovernanceClient, TimeoutArg};
use crate::names;
use crate::network_dir::NetworkDirArg;
use crate::sender::is_transient;

#[derive(clap::Args)]
pub struct SigningArgs {
    /// The key of one of the destination's governors. Repeat it for several
    #[arg(long = "key", value_name = "FILE", required = true)]
    keys: Vec<PathBuf>,
    #[command(flatten)]
    wait: TimeoutArg,
}

/// Creates and signs the lane's next order.
pub(super) fn create(
    Target { lane, order: file, signing }: Target,
    change: impl FnOnce(&Network) -> Result<LimitChange>,
    dir_arg: &NetworkDirArg,
    out: Output,
) -> Result<()> {
    if let Some(file) = &file {
        ensure!(!file.exists(), "{} exists: name a new file, or `approve` it", file.display());
    }
    with_client(dir_arg, async |dir, client| {
        let (lane, change) = (dir.network().register().parse_lane(&lane)?, change(dir.network())?);
        let ask = async || client.limits(lane.destination).await;
        let lanes = retry(signing.wait.timeout, is_transient, ask).await?;
        let now = lanes.iter().find(|it| it.source == lane.source).context("no such lane")?;
        let order = LimitOrder::new(lane, now.next_order, change);
        sign(order, file.as_deref(), &signing, dir, dir_arg, out).await
    })
}

pub fn approve(
    file: &Path,
    signing: &SigningArgs,
    dir_arg: &NetworkDirArg,
    out: Output,
) -> Result<()> {
    let read = || anyhow::Ok(LimitOrder::from_bytes(std::fs::read(file)?.into())?);
    let order = read().with_context(|| format!("cannot read an order from {}", file.display()))?;
    with_client(dir_arg, async |dir, _| sign(order, Some(file), signing, dir, dir_arg, out).await)
}

async fn sign(
    mut order: LimitOrder,
    file: Option<&Path>,
    signing: &SigningArgs,
    dir: &NetworkDir,
    dir_arg: &NetworkDirArg,
    out: Output,
) -> Result<()> {
    let (genesis, ledger) = (dir.network().genesis(), order.lane.destination);
    signing.keys.iter().try_for_each(|key| add_approval(&mut order, key, genesis))?;
    let signed = order.approvals.len();
    let needed = usize::from(genesis.ledger(ledger)?.governor_quorum);
    if let Some(file) = file {
        let written = tidewater_net::durable_file::create(file, &order.to_bytes());
        written.with_context(|| format!("cannot write {}", file.display()))?;
    }
    let (lane, number, what) = (order.lane, order.number, describe(&order.change));
    let mut text =
        format!("Order {number} for lane {}: {what}.\n", names::lane(lane.source, ledger));
    if signed < needed {
        let file = file.with_context(|| {
            format!("the order needs {needed} governors: give more keys, or add --order FILE")
        })?;
        let next =
            dir_arg.suggest(&format!("limits approve {} --key GOVERNOR_KEY", file.display()));
        text += &format!(
            "It has {signed} of the {needed} signatures that it needs. Another governor runs:\n  {next}"
        );
    } else {
        GovernanceClient::of(dir)
            .submit_until_executed(ledger, Submission::LimitOrder(order), signing.wait)
            .await?;
        text += &format!("Ledger {} has executed it.", names::ledger(ledger));
    }
    let result = json!({
        "lane": lane, "number": number, "order": what, "signed": signed, "needed": needed,
        "in_effect": signed >= needed,
    });
    out.result(&result, text)
}

fn add_approval(order: &mut LimitOrder, file: &Path, genesis: &Genesis) -> Result<()> {
    let (key, ledger) = (keyfile::read_signing_key(file)?, order.lane.destination);
    let index = genesis.ledger(ledger)?.governors.iter().position(|it| *it == key.verifying_key());
    let index = index.with_context(|| {
        format!(
            "{} is not the key of a governor of ledger {}",
            file.display(),
            names::ledger(ledger)
        )
    })?;
    order.approve(genesis.network, index as u16, &key);
    Ok(())
}

fn describe(change: &LimitChange) -> String {
    match *change {
        LimitChange::SetCap { asset, cap } => {
            format!("set the cap to {}", names::register().money(asset, cap))
        }
        LimitChange::SetBudget(budget) => {
            let (bytes, fuel) = (HumanCount(budget.bytes_per_s), HumanCount(budget.fuel_per_s));
            format!("accept {bytes} bytes and {fuel} fuel a second")
        }
        LimitChange::SetShares { ref shares } => {
            let each = shares.iter().map(|Share { sponsor, weight, quota }| {
                format!(
                    "account {sponsor} a weight of {weight} and a quota of {} bytes",
                    HumanCount(*quota)
                )
            });
            format!("give {}", Vec::from_iter(each).join(", "))
        }
        LimitChange::Pause => "pause the lane".into(),
        LimitChange::Resume => "resume the lane".into(),
        LimitChange::PayOut { asset, to, amount } => {
            format!(
                "pay {} from the suspense account to account {to}",
                names::register().money(asset, amount)
            )
        }
    }
}
