//! Signs a limit order, and submits it once a quorum of the destination's governors has signed.
//!
//! Until then, governors pass the order to each other as a file of its canonical bytes. An order
//! whose outcome is unknown is kept in a file too, because only the same bytes are safe to repeat.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use indicatif::HumanCount;
use serde_json::json;
use tidewater_cli::Output;
use tidewater_connector::LedgerError;
use tidewater_deploy::NetworkDir;
use tidewater_gateway::Gone;
use tidewater_ledger_client::Client;
use tidewater_net::{Network, durable_file, keyfile};
use tidewater_protocol::{
    Decode, Encode, Genesis, Lane, LimitChange, LimitOrder, Sequence, Share, Signature, Submission,
};

use super::Target;
use crate::commands::recovery::owed::describe_transfers;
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
        let order = LimitOrder::new(lane, next_order(lane, client, &signing).await?, change);
        sign(order, file.as_deref(), &signing, dir, client, dir_arg, out).await
    })
}

/// Prints what the order in `file` says, and signs nothing.
pub fn show(file: &Path, dir_arg: &NetworkDirArg, out: Output) -> Result<()> {
    let order = load(file)?;
    with_client(dir_arg, async |_, _| {
        let (lane, number, what) = (order.lane, order.number, describe(order.lane, &order.change));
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
    with_client(dir_arg, async |dir, client| {
        sign(order, Some(file), signing, dir, client, dir_arg, out).await
    })
}

async fn next_order(lane: Lane, client: &Client, signing: &SigningArgs) -> Result<u64> {
    let ask = async || {
        let lanes = client.limits(lane.destination).await?;
        let number = lanes.iter().find(|it| it.source == lane.source).map(|it| it.next_order);
        let [source, destination] = [lane.source, lane.destination].map(names::ledger);
        let why = format!("ledger {destination} has yet to get the change that admits {source}");
        number.ok_or_else(|| LedgerError::Unavailable(why).into())
    };
    Ok(retry(signing.wait.timeout, is_transient, ask).await?)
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
    client: &Client,
    dir_arg: &NetworkDirArg,
    out: Output,
) -> Result<()> {
    let (genesis, ledger) = (dir.network().genesis(), order.lane.destination);
    ask_to_sign(&summary(&order), out)?;
    let (entry, digest) = (genesis.ledger(ledger)?, order.digest(genesis.network));
    // Only valid approvals count, once each.
    let is_valid = |(index, signature): &(u16, Signature)| {
        let key = entry.governors.get(usize::from(*index));
        key.is_some_and(|key| key.verify_raw(&digest.0, signature).is_ok())
    };
    let valid = BTreeMap::from_iter(order.approvals.drain(..).filter(is_valid));
    order.approvals.extend(valid);
    let needed = usize::from(entry.governor_quorum);
    let was_complete = order.approvals.len() >= needed;
    signing.keys.iter().try_for_each(|key| add_approval(&mut order, key, genesis))?;
    let signed = order.approvals.len();
    // A claim is settled once and for good. Any other change can be ordered by others in the same words,
    // and undone by a later order, so "executed" alone does not show that it is in effect.
    let settles_claims =
        matches!(order.change, LimitChange::PayOut { .. } | LimitChange::Dismiss { .. });
    let mut later_orders = 0;
    if signed >= needed && !settles_claims {
        let next =
            next_order(order.lane, client, signing).await.context("this run handed in nothing")?;
        ensure!(
            was_complete || next <= order.number,
            "number {} of its lane was taken before this order had its signatures, so nothing was handed in. Look at `{}`, and give a new order if one is needed",
            order.number,
            dir_arg.suggest("limits")
        );
    }
    file.map(|file| save(&order, file)).transpose()?;
    let approve = |file: &Path| {
        dir_arg.suggest(&format!("limits approve {} --key GOVERNOR_KEY", file.display()))
    };
    let (lane, number, what) = (order.lane, order.number, describe(order.lane, &order.change));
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
            let own = PathBuf::from(format!("{:.16}.order", digest));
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
        // Others may have given this order and more while it was on its way.
        if !settles_claims {
            let next = next_order(lane, client, signing).await.with_context(|| {
                format!("ledger {} has executed it, but cannot tell whether a later order has undone it", names::ledger(ledger))
            })?;
            later_orders = next.saturating_sub(number).saturating_sub(1);
        }
        let since = match later_orders {
            0 => String::new(),
            _ => format!(
                " The lane has had {later_orders} more orders since, which may have undone it."
            ),
        };
        format!("Ledger {} has executed it.{since}", names::ledger(ledger))
    };
    let result = json!({
        "lane": lane, "number": number, "order": what, "signed": signed, "needed": needed,
        "executed": signed >= needed, "in_effect": signed >= needed && later_orders == 0,
    });
    out.result(&result, text)
}

/// Everything that a governor's signature covers.
fn summary(LimitOrder { lane, number, change, .. }: &LimitOrder) -> String {
    let name = names::lane(lane.source, lane.destination);
    format!("Order {number} for lane {name}: {}.", describe(*lane, change))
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

fn describe(lane: Lane, change: &LimitChange) -> String {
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
            format!(
                "settle claim {claim} by paying {amount} from the suspense account to account {to}"
            )
        }
        LimitChange::Dismiss { ref claims } => {
            let (first, last) = (claims.start, claims.end.saturating_sub(1));
            format!("dismiss claims {first} through {last}, which can then never be paid")
        }
        LimitChange::HoldFrom(Some(first)) => {
            format!("ask the source to hold the messages from {first} on")
        }
        LimitChange::HoldFrom(None) => "ask the source to hold no messages".into(),
        LimitChange::SetHoldLimit { bytes } => {
            format!("hold at most {} bytes of the reverse lane", HumanCount(bytes))
        }
        LimitChange::Skip { from, ref to } => format!(
            "skip {}, which are then never applied or refunded",
            Gone::from(from..Sequence(to.head.size))
        ),
        LimitChange::DebitLost(ref transfers) => format!(
            "debit the senders of these lost payments, unless that has been done:\n{}",
            describe_transfers(lane.reverse(), transfers)
        ),
        LimitChange::ClaimLost(ref transfers) => format!(
            "make claims of these lost payments, unless that has been done:\n{}",
            describe_transfers(lane, transfers)
        ),
        LimitChange::PayOutWithoutClaim { asset, to, amount } => {
            let amount = names::register().money(asset, amount);
            format!("pay {amount} to account {to} for no claim, which no ledger admits any more")
        }
    }
}
