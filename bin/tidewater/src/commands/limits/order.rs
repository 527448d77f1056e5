//! Signs a limit order, and submits it once a quorum of the destination's governors has signed.
//!
//! Until then, governors pass the order to each other as a file of its canonical bytes. An order
//! whose outcome is unknown is kept in a file too, because only the same bytes are safe to repeat.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use indicatif::HumanCount;
use serde_json::json;
use tidewater_cli::Output;
use tidewater_deploy::NetworkDir;
use tidewater_ledger_client::Client;
use tidewater_net::{Network, durable_file, keyfile};
use tidewater_protocol::{
    Decode, Encode, Genesis, Lane, LimitChange, LimitOrder, Share, Submission,
};

use super::Target;
use crate::connection::{retry, with_client};
use crate::consent::ask_to_sign;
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
    pub wait: TimeoutArg,
}

/// Creates and signs the lane's next order.
pub(super) fn create(
    Target { lane, order: file, signing }: Target,
    change: impl AsyncFnOnce(&Network, &Client, Lane) -> Result<LimitChange>,
    dir_arg: &NetworkDirArg,
    out: Output,
) -> Result<()> {
    if let Some(file) = &file {
        ensure!(!file.exists(), "{} exists: name a new file, or `approve` it", file.display());
    }
    with_client(dir_arg, async |dir, client| {
        let lane = dir.network().register().parse_lane(&lane)?;
        let change = change(dir.network(), client, lane).await?;
        let ask = async || client.limits(lane.destination).await;
        let lanes = retry(signing.wait.timeout, is_transient, ask).await?;
        let now = lanes.iter().find(|it| it.source == lane.source).context("no such lane")?;
        let order = LimitOrder::new(lane, now.next_order, change);
        sign(order, file.as_deref(), &signing, dir, dir_arg, out).await
    })
}

/// Prints what the order in `file` says, and signs nothing.
pub fn show(file: &Path, dir_arg: &NetworkDirArg, out: Output) -> Result<()> {
    let order = load(file)?;
    with_client(dir_arg, async |_, _| {
        let (lane, number, what) = (order.lane, order.number, describe(&order.change));
        out.result(&json!({ "lane": lane, "number": number, "order": what }), summary(&order))
    })
}

pub fn approve(
    file: &Path,
    signing: &SigningArgs,
    dir_arg: &NetworkDirArg,
    out: Output,
) -> Result<()> {
    let order = load(file)?;
    with_client(dir_arg, async |dir, _| sign(order, Some(file), signing, dir, dir_arg, out).await)
}

fn load(file: &Path) -> Result<LimitOrder> {
    let read = || anyhow::Ok(LimitOrder::from_bytes(std::fs::read(file)?.into())?);
    read().with_context(|| format!("cannot read an order from {}", file.display()))
}

fn save(order: &LimitOrder, file: &Path) -> Result<()> {
    durable_file::create(file, &order.to_bytes())
        .with_context(|| format!("cannot write {}", file.display()))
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
    ask_to_sign(&summary(&order), out)?;
    signing.keys.iter().try_for_each(|key| add_approval(&mut order, key, genesis))?;
    let signed = order.approvals.len();
    let needed = usize::from(genesis.ledger(ledger)?.governor_quorum);
    file.map(|file| save(&order, file)).transpose()?;
    let approve = |file: &Path| {
        dir_arg.suggest(&format!("limits approve {} --key GOVERNOR_KEY", file.display()))
    };
    let (lane, number, what) = (order.lane, order.number, describe(&order.change));
    let text = if signed < needed {
        let next = approve(file.with_context(|| {
            format!("the order needs {needed} governors: give more keys, or add --order FILE")
        })?);
        format!(
            "The order has {signed} of the {needed} signatures that it needs. Another governor runs:\n  {next}"
        )
    } else {
        let (governance, submission) =
            (GovernanceClient::of(dir), Submission::LimitOrder(order.clone()));
        let advice = || {
            let own = PathBuf::from(format!("{:.16}.order", order.digest(genesis.network)));
            match file.map_or_else(|| save(&order, &own).map(|()| &*own), Ok) {
                Ok(file) => format!(
                    "It stays valid until another order takes number {number}. To learn how it ends, run `{}`: that never executes it twice",
                    approve(file)
                ),
                Err(error) => format!(
                    "It could not be kept ({error:#}), so look at `tidewater limits` before you give another"
                ),
            }
        };
        let submitted = governance.submit_until_executed(ledger, submission, signing.wait).await;
        submitted.map_err(|error| error.advising(advice))?;
        format!("Ledger {} has executed it.", names::ledger(ledger))
    };
    let result = json!({
        "lane": lane, "number": number, "order": what, "signed": signed, "needed": needed,
        "in_effect": signed >= needed,
    });
    out.result(&result, text)
}

/// Everything that a governor's signature covers.
fn summary(LimitOrder { lane, number, change, .. }: &LimitOrder) -> String {
    let lane = names::lane(lane.source, lane.destination);
    format!("Order {number} for lane {lane}: {}.", describe(change))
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
        LimitChange::PayOut { claim, asset, to, amount } => {
            let amount = names::register().money(asset, amount);
            format!("pay claim {claim}, of {amount}, from the suspense account to account {to}")
        }
        LimitChange::Dismiss { ref claims } => {
            let (first, last) = (claims.start, claims.end.saturating_sub(1));
            format!("dismiss claims {first} through {last}, which can then never be paid")
        }
        LimitChange::PayOutWithoutClaim { asset, to, amount } => {
            let amount = names::register().money(asset, amount);
            format!("pay {amount} to account {to} for no claim, which no ledger does any more")
        }
    }
}
