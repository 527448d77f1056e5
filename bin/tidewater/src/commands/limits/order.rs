//! Signs a limit order, and submits it once a quorum of the destination's governors has signed.
//!
//! Until then, governors pass the order to each other as a file of its canonical bytes. An order
//! whose outcome is unknown is kept in a file too, because only the same bytes are safe to repeat.

use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, bail, ensure};
use indicatif::{HumanCount, HumanDuration};
use serde_json::json;
use tidewater_cli::Output;
use tidewater_connector::LedgerError;
use tidewater_deploy::NetworkDir;
use tidewater_governance::{Order, valid_approvals};
use tidewater_ledger_client::Client;
use tidewater_net::{Network, keyfile};
use tidewater_protocol::{
    Deadline, Digest, Genesis, Lane, LedgerId, LimitChange, LimitOrder, Share, Signature,
};

use super::{Target, closed_claim, order_file};
use crate::connection::{retry, seconds, with_client};
use crate::consent::ask_to_sign;
use crate::governance::{GovernanceClient, TimeoutArg};
use crate::names;
use crate::network_dir::NetworkDirArg;
use crate::sender::is_transient;
use crate::undecided::Undecided;

#[derive(clap::Args)]
pub struct SigningArgs {
    /// The key of one of the destination's governors. Repeat it for several
    #[arg(long = "key", value_name = "FILE", required = true)]
    keys: Vec<PathBuf>,
    /// How long the order may wait for its signatures and its execution. After that it is void
    #[arg(long, value_name = "SECONDS", default_value = "86400", value_parser = seconds)]
    valid_for: Duration,
    #[command(flatten)]
    pub wait: TimeoutArg,
}

impl SigningArgs {
    /// The network's directory, as the first of these governors opens it.
    pub fn caller(&self, dir_arg: &NetworkDirArg) -> NetworkDirArg {
        dir_arg.for_governor(self.keys.first())
    }

    /// The deadline of a new order for `ledger`, by that ledger's own clock.
    pub(super) async fn deadline(&self, client: &Client, ledger: LedgerId) -> Result<Deadline> {
        let newest = retry(self.wait.timeout, is_transient, async || client.newest(ledger).await);
        let valid_ms = u64::try_from(self.valid_for.as_millis()).unwrap_or(u64::MAX);
        Ok(Deadline(Some(newest.await?.header().time_ms.saturating_add(valid_ms))))
    }
}

/// Creates and signs the lane's next order.
pub(super) fn create(
    Target { lane, order: file, signing }: Target,
    change: impl AsyncFnOnce(&Network, &Client, Lane) -> Result<LimitChange>,
    dir_arg: &NetworkDirArg,
    out: Output,
) -> Result<()> {
    check_is_new(file.as_deref())?;
    with_client(&signing.caller(dir_arg), async |dir, client| {
        let lane = dir.network().register().parse_lane(&lane)?;
        let change = change(dir.network(), client, lane).await?;
        let number = next_numbers(&[lane], client, &signing).await?[0];
        let proof = closed_claim::proof(dir, client, lane, &change, signing.wait.timeout).await?;
        let deadline = signing.deadline(client, lane.destination).await?;
        let order =
            Order::Single(LimitOrder { deadline, proof, ..LimitOrder::new(lane, number, change) });
        sign(order, file.as_deref(), &signing, dir, client, dir_arg, out).await
    })
}

/// Prints what the order in `file` says, and signs nothing.
pub fn show(file: &Path, dir_arg: &NetworkDirArg, out: Output) -> Result<()> {
    let order = order_file::load(file)?;
    with_client(dir_arg, async |_, _| out.result(&fields(&order), summary(&order)))
}

pub fn approve(
    file: &Path,
    signing: &SigningArgs,
    dir_arg: &NetworkDirArg,
    out: Output,
) -> Result<()> {
    let order = order_file::load(file)?;
    with_client(&signing.caller(dir_arg), async |dir, client| {
        sign(order, Some(file), signing, dir, client, dir_arg, out).await
    })
}

pub(super) fn check_is_new(file: Option<&Path>) -> Result<()> {
    if let Some(file) = file {
        ensure!(!file.exists(), "{} exists: name a new file, or `approve` it", file.display());
    }
    Ok(())
}

/// The number of the next order of each of `lanes`, which have one destination.
pub(super) async fn next_numbers(
    lanes: &[Lane],
    client: &Client,
    signing: &SigningArgs,
) -> Result<Vec<u64>> {
    let destination = lanes.first().context("there is no lane into that ledger")?.destination;
    let ask = async || {
        let limits = client.limits(destination).await?;
        let next = |lane: &Lane| {
            let number = limits.iter().find(|it| it.source == lane.source).map(|it| it.next_order);
            let [source, destination] = [lane.source, destination].map(names::ledger);
            let why =
                format!("ledger {destination} has yet to get the change that admits {source}");
            number.ok_or_else(|| LedgerError::Unavailable(why).into())
        };
        lanes.iter().map(next).collect()
    };
    Ok(retry(signing.wait.timeout, is_transient, ask).await?)
}

pub(super) async fn sign(
    mut order: Order,
    file: Option<&Path>,
    signing: &SigningArgs,
    dir: &NetworkDir,
    client: &Client,
    dir_arg: &NetworkDirArg,
    out: Output,
) -> Result<()> {
    let (lanes, numbers): (Vec<_>, Vec<_>) = order.numbers().into_iter().unzip();
    let (genesis, ledger) = (dir.network().genesis(), lanes[0].destination);
    ask_to_sign(&summary(&order), out)?;
    let (entry, digest) = (genesis.keys(ledger)?, order.digest(genesis.network));
    let offered = std::mem::take(order.approvals());
    let mut valid = valid_approvals(&entry.governors, digest, offered.iter().copied());
    let needed = usize::from(entry.governor_quorum);
    // An order that had a quorum under any of the ledger's keys may have been handed in.
    let past_quorum = genesis.key_history(ledger).find_map(|(_, keys)| {
        let approvals = valid_approvals(&keys.governors, digest, offered.iter().copied());
        (approvals.len() >= usize::from(keys.governor_quorum)).then_some(approvals)
    });
    let was_complete = past_quorum.is_some();
    for key in &signing.keys {
        valid.extend([approval(key, ledger, &digest, genesis)?]);
    }
    let signed = valid.len();
    // The file keeps that quorum's signatures for the next governor, until it has a new one.
    let retired = past_quorum.into_iter().flatten();
    let retired = retired.filter(|(by, it)| signed < needed && valid.get(by) != Some(it));
    order.approvals().extend(retired);
    order.approvals().extend(valid);
    if let Order::Lanes(order) = &mut order {
        order.revision = genesis.ring.number(ledger);
    }
    let mut later_orders = 0;
    if signed >= needed && !order.is_lasting() {
        let next =
            next_numbers(&lanes, client, signing).await.context("this run handed in nothing")?;
        if let Some(taken) = order.taken_number(&next).filter(|_| !was_complete) {
            bail!(
                "number {taken} of its lane was taken before this order had its signatures, so nothing was handed in. Look at `{}`, and give a new order if one is needed",
                dir_arg.suggest("limits")
            );
        }
    }
    file.map(|file| order_file::save(&order, file)).transpose()?;
    let approve = |file: &Path| {
        dir_arg.suggest(&format!("limits approve {} --key GOVERNOR_KEY", file.display()))
    };
    let number = numbers[0].start;
    let text = if signed < needed {
        let next = approve(file.with_context(|| {
            format!("the order needs {needed} governors: give more keys, or add --order FILE")
        })?);
        if was_complete {
            let numbers = next_numbers(&lanes, client, signing).await;
            ensure!(
                numbers.is_ok_and(|it| order.taken_number(&it).is_none()),
                Undecided(format!(
                    "cannot tell whether this order was executed before the governors changed. It has {signed} of the {needed} signatures that it needs now. To learn that, another governor runs `{next}`: that never executes it twice"
                ))
            );
        }
        format!(
            "The order has {signed} of the {needed} signatures that it needs. Another governor runs:\n  {next}"
        )
    } else {
        let (governance, submission) = (GovernanceClient::of(dir), order.to_submission());
        let advice = || {
            let own = PathBuf::from(format!("{:.16}.order", digest));
            match file.map_or_else(|| order_file::save(&order, &own).map(|()| &*own), Ok) {
                Ok(file) => format!(
                    "It stays valid until another order takes number {number}, or its deadline passes. To learn how it ends, run `{}`: that never executes it twice",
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
        if !order.is_lasting() {
            let next = next_numbers(&lanes, client, signing).await.with_context(|| {
                format!("ledger {} has executed it, but cannot tell whether a later order has undone it", names::ledger(ledger))
            })?;
            later_orders = order.later_orders(&next);
        }
        let since = match later_orders {
            0 => String::new(),
            _ => format!(
                " {} had {later_orders} more orders since, which may have undone it.",
                if lanes.len() == 1 { "The lane has" } else { "Its lanes have" }
            ),
        };
        format!("Ledger {} has executed it.{since}", names::ledger(ledger))
    };
    let mut result = fields(&order);
    let state = json!({
        "signed": signed, "needed": needed, "executed": signed >= needed,
        "in_effect": signed >= needed && later_orders == 0,
    });
    for (name, value) in state.as_object().into_iter().flatten() {
        result[name] = value.clone();
    }
    out.result(&result, text)
}

/// What the order does to each of its lanes.
fn describe_changes(order: &Order) -> String {
    let (lane, _) = order.numbers()[0];
    Vec::from_iter(order.changes().iter().map(|it| describe(lane, it))).join(", then ")
}

/// The order, for `--json`.
fn fields(order: &Order) -> serde_json::Value {
    let (what, Deadline(deadline_ms)) = (describe_changes(order), order.deadline());
    match order {
        Order::Single(it) => {
            json!({ "lane": it.lane, "number": it.number, "order": what, "deadline_ms": deadline_ms })
        }
        Order::Lanes(it) => {
            let lanes = it.numbers().map(|(lane, it)| json!({ "lane": lane, "number": it.start }));
            json!({ "lanes": Vec::from_iter(lanes), "order": what, "deadline_ms": deadline_ms })
        }
    }
}

/// Everything that a governor's signature covers.
fn summary(order: &Order) -> String {
    let lanes = order.numbers().into_iter().map(|(lane, numbers)| {
        format!("{} for lane {}", numbers.start, names::lane(lane.source, lane.destination))
    });
    let (lanes, changes) = (Vec::from_iter(lanes).join(", "), describe_changes(order));
    format!("Order {lanes}: {changes}.\n{}", describe_deadline(order.deadline()))
}

pub fn describe_deadline(Deadline(deadline_ms): Deadline) -> String {
    let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
    match deadline_ms.map(|it| Duration::from_millis(it).checked_sub(now)) {
        Some(Some(left)) => format!("Its deadline is in {}.", HumanDuration(left)),
        Some(None) => "Its deadline has passed, by this machine's clock.".into(),
        None => "It has no deadline, so no ledger admits it any more.".into(),
    }
}

/// The signature over `digest` of the governor of `ledger` whose key is in `file`.
fn approval(
    file: &Path,
    ledger: LedgerId,
    digest: &Digest,
    genesis: &Genesis,
) -> Result<(u16, Signature)> {
    let key = keyfile::read_signing_key(file)?;
    let index = genesis.keys(ledger)?.governors.iter().position(|it| *it == key.verifying_key());
    let index = index.with_context(|| {
        format!(
            "{} is not the key of a governor of ledger {}",
            file.display(),
            names::ledger(ledger)
        )
    })?;
    Ok((index as u16, key.sign_digest(digest)))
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
        LimitChange::SetQueue { bytes } if lane.source == lane.destination => format!(
            "queue at most {} bytes for each ledger that has no share of its own",
            HumanCount(bytes)
        ),
        LimitChange::SetQueue { bytes } => {
            format!("queue at most {} bytes for {}", HumanCount(bytes), names::ledger(lane.source))
        }
        LimitChange::SetWindow { always_binds: true } => {
            "make senders wait at the lane's window during an outage".into()
        }
        LimitChange::SetWindow { always_binds: false } => {
            "let the source queue messages during an outage".into()
        }
        LimitChange::Close { from } => format!(
            "close it and its reverse for good, and make claims of the transfers to {} from message {from} on",
            names::ledger(lane.source)
        ),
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
        LimitChange::HoldFrom(_)
        | LimitChange::SetHoldLimit { .. }
        | LimitChange::Skip { .. }
        | LimitChange::DebitLost(_)
        | LimitChange::ClaimLost(_)
        | LimitChange::PayOutWithoutClaim { .. } => {
            "an earlier release's change, which no ledger admits any more".into()
        }
    }
}
