//! `tidewater limits claims`: who is owed the value in a lane's suspense accounts.

use std::{collections::BTreeSet, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use serde_json::json;
use tidewater_cli::Output;
use tidewater_governance::era_of_transfer;
use tidewater_ledger_client::{Client, Error};
use tidewater_ledger_state::AccountId;
use tidewater_ledger_state::limits::{Cause, Claim, ClaimsPage};
use tidewater_net::Network;
use tidewater_protocol::{AssetId, Era, Lane, LedgerId, MessageId, Sequence, TreeHead};

use crate::connection::{retry, with_client};
use crate::names;
use crate::network_dir::NetworkDirArg;
use crate::sender::is_transient;
use crate::table::Table;

/// How long a listing waits for each page.
const PAGE_TIMEOUT: Duration = Duration::from_secs(10);

pub fn list(lane: &str, dir_arg: &NetworkDirArg, out: Output) -> Result<()> {
    with_client(dir_arg, async |dir, client| {
        let register = dir.network().register();
        let (lane, mut claims) = (register.parse_lane(lane)?, Vec::new());
        loop {
            let first = claims.last().map_or(0, |(number, _): &(u64, _)| number.saturating_add(1));
            let page = read(client, lane, first, PAGE_TIMEOUT).await?.claims;
            let is_last = page.len() < ClaimsPage::LENGTH;
            ensure!(page.iter().all(|it| it.0 >= first), "the ledger's claims are out of order");
            claims.extend(page);
            if is_last {
                break;
            }
        }
        let mut decided = Sequence(0);
        if claims.iter().any(|(_, it)| matches!(it.cause, Cause::Closed(_))) {
            let log = async || client.outcome_log(lane.reverse()).await;
            decided = retry(PAGE_TIMEOUT, is_transient, log).await?.decided;
        }
        let (mut table, mut rows) =
            (Table::new(["claim", "account", "amount", "transfer"]), vec![]);
        let [mut inbound, mut outbound] = [const { None }; 2];
        let mut advices = BTreeSet::new();
        for (number, claim) in claims {
            let Claim { account, asset, amount, cause } = claim;
            let (place, cause, advice) = explain(cause, lane, decided);
            let (mut transfer, mut is_era_known) = (None, true);
            if let Some(id) = place {
                let cached = if id.lane == lane { &mut inbound } else { &mut outbound };
                let eras = match cached {
                    Some(eras) => eras,
                    None => cached.insert(era_starts(client, id.lane, lane.destination).await),
                };
                let era =
                    eras.as_ref().ok().and_then(|it| era_of_transfer(it, id.sequence, claim.cause));
                (transfer, is_era_known) =
                    (Some(id.in_era(era.unwrap_or_default())), era.is_some());
            }
            let doubt = if is_era_known { "" } else { "@?" };
            advices.extend(advice);
            table.row([
                number.to_string(),
                account.to_string(),
                register.money(asset, amount),
                transfer.map(names::message).unwrap_or_default()
                    + doubt
                    + &advice.map(|_| format!(" ({cause})")).unwrap_or_default(),
            ]);
            let transfer = transfer.map(|it| format!("{it}{doubt}"));
            rows.push(json!({
                "claim": number, "account": account.to_string(), "asset": register.asset_name(asset),
                "amount": register.decimal(asset, amount), "transfer": transfer, "cause": cause,
            }));
        }
        let mut text = if rows.is_empty() { "No claim is open.".into() } else { table.to_string() };
        text.extend(advices.iter().map(|it| format!("\n{it}")));
        out.result(&json!({ "lane": lane, "claims": rows }), text)
    })
}

/// The head of `lane` at the start of each era of its source but the first. The source is asked only if
/// `own`, one of the lane's ends, knows of such an era.
async fn era_starts(client: &Client, lane: Lane, own: LedgerId) -> Result<Vec<(Era, TreeHead)>> {
    let newest = async || match lane.source == own {
        true => client.newest(own).await.map(|it| it.header().era),
        false => client.era_log(lane).await.map(|it| it.newest),
    };
    if retry(PAGE_TIMEOUT, is_transient, newest).await? == Era(0) {
        return Ok(Vec::new());
    }
    Ok(retry(PAGE_TIMEOUT, is_transient, async || client.era_starts(lane).await).await?)
}

/// The transfer that a claim on `lane` concerns, a word for its cause, and what resolves it. The
/// reverse lane's messages before `decided` have had an outcome.
fn explain(
    cause: Cause,
    lane: Lane,
    decided: Sequence,
) -> (Option<MessageId>, &'static str, Option<&'static str>) {
    let [inbound, outbound] =
        [lane, lane.reverse()].map(|lane| move |sequence| Some(MessageId { lane, sequence }));
    match cause {
        Cause::Earlier => (None, "refund", None),
        Cause::Refund(of) => (outbound(of), "refund", None),
        Cause::Delivered(it) => (
            inbound(it),
            "delivered",
            Some(
                "delivered: its sender was told so before the restore. Pay it with `tidewater limits pay-out`, and add `--to` if the backup lacks its account.",
            ),
        ),
        Cause::InDoubt(it) => (
            inbound(it),
            "in_doubt",
            Some(
                "in_doubt: ask the source's operators. If its sender was refunded, `tidewater limits dismiss` it, and otherwise `tidewater limits pay-out`.",
            ),
        ),
        Cause::LostCredit(it) => (
            inbound(it),
            "lost_credit",
            Some(
                "lost_credit: its source says that it has debited that payment, which the backup lacks. No certificate shows it, so ask the source's operators, and then `tidewater limits pay-out` it.",
            ),
        ),
        Cause::Closed(it) if it < decided => (
            outbound(it),
            "closed_after_settling",
            Some(
                "closed_after_settling: a certificate had covered that payment before the lane was closed. `tidewater limits dismiss` it, unless that certificate was forged and the other ledger never applied it.",
            ),
        ),
        Cause::Closed(it) => (
            outbound(it),
            "closed",
            Some(
                "closed: the lane was closed before that payment had an outcome. The other ledger may have applied it, and still can if it runs again. `tidewater limits pay-out` it if it never did, once that ledger is gone or has closed its own lanes, and otherwise `tidewater limits dismiss` it.",
            ),
        ),
        Cause::LostRefund(of) => (
            outbound(of),
            "lost_refund",
            Some(
                "lost_refund: that payment was sent after the backup, and refused. `tidewater limits pay-out` it if this ledger still has its debit, and otherwise `tidewater limits dismiss` it.",
            ),
        ),
    }
}

/// The open claim that has this `number`.
pub async fn find(client: &Client, lane: Lane, number: u64, timeout: Duration) -> Result<Claim> {
    let ClaimsPage { claims, next } = read(client, lane, number, timeout).await?;
    match claims.into_iter().next() {
        Some((found, claim)) if found == number => Ok(claim),
        _ if number < next => {
            bail!("claim {number} has been paid or dismissed already, so nothing was signed")
        }
        _ => bail!("the lane has no claim {number}, so nothing was signed"),
    }
}

async fn read(client: &Client, lane: Lane, first: u64, timeout: Duration) -> Result<ClaimsPage> {
    ensure!(lane.source != lane.destination, "a ledger's lane to itself has no claims");
    let page = retry(timeout, is_transient, async || client.claims(lane, first).await).await;
    page.context("cannot read the lane's claims")
}

/// What the account with this `address` owes in `asset`, if a restore has lost it and it owes any.
pub async fn lost_debt(
    network: &Network,
    client: &Client,
    ledger: LedgerId,
    address: &[u8],
    asset: AssetId,
    timeout: Duration,
) -> Result<Option<u128>> {
    let account =
        AccountId::from_address(address).filter(|_| network.register().is_reference(ledger));
    let Some(account) = account else { return Ok(None) };
    let debts = retry(timeout, is_transient, async || client.debts(ledger, account).await).await?;
    let Some(&debt) = debts.get(asset.index()).filter(|it| **it > 0) else { return Ok(None) };
    match retry(timeout, is_transient, async || client.account(ledger, account).await).await {
        Err(Error::UnknownAccount(..)) => Ok(Some(debt)),
        found => Ok(found.map(|_| None)?),
    }
}
