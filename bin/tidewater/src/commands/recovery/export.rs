//! `tidewater recovery statement`: exports the lost payments that a destination still shows, and that
//! their restored source has yet to debit (limits.md, "Statements").

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde_json::json;
use tidewater_cli::Output;
use tidewater_governance::{Statement, undebited};
use tidewater_ledger_client::{Client, Error};
use tidewater_ledger_state::Loss;
use tidewater_net::{Network, durable_file};
use tidewater_protocol::{Era, Lane, LostSend, LostTransfer};

use super::owed::debited_from;
use super::statement;
use crate::connection::{retry, while_answering};
use crate::governance::{GovernanceClient, TimeoutArg};
use crate::names;
use crate::sender::is_transient;

#[derive(clap::Args)]
pub struct Args {
    /// The lane, as RESTORED_SOURCE/DESTINATION
    lane: String,
    /// The file to create
    file: PathBuf,
    #[command(flatten)]
    wait: TimeoutArg,
}

pub async fn run(
    args: &Args,
    governance: &GovernanceClient,
    client: &Client,
    out: Output,
) -> Result<()> {
    let (network, file, timeout) = (&governance.network, &args.file, args.wait.timeout);
    ensure!(!file.exists(), "{} exists: name a new file", file.display());
    let lane = network.register().parse_lane(&args.lane)?;
    let [source, destination] = [lane.source, lane.destination].map(names::ledger);
    let (loss, is_reconciled) = last_loss(lane, client, timeout).await?;
    let committees = governance.known_committees().await?;
    let read = async || {
        let history = client.lost_history(lane.reverse(), loss, &committees);
        while_answering(client, lane.destination, timeout, history).await
    };
    let history = retry(timeout, is_transient, read).await?;
    // A reconciliation that is still to come lists the proved ones by itself.
    let sends = history.pages.iter().flat_map(|it| &it.sends).filter(|_| is_reconciled);
    let debited =
        debited_from((loss.backup_era, loss.sent), lane, client, timeout).await?.transfers;
    let transfers =
        undebited(sends.filter_map(LostSend::transfer).chain(history.claimed), &debited);
    let count = transfers.len();
    if count == 0 {
        let text = format!(
            "Ledger {destination} shows no lost payment that needs a statement, so none was written."
        );
        return out.result(&json!({ "file": null, "payments": 0 }), text);
    }
    let statement = text(lane, &transfers, network, client, timeout).await?;
    durable_file::create_private(file, statement.as_bytes())
        .with_context(|| format!("cannot write {}", file.display()))?;
    let command = if is_reconciled { "limits debit" } else { "recovery reconcile" };
    let text = format!(
        "{} names {count} lost payments. Those that ledger {destination} has made claims are only its word. \
         Once you have checked them, ledger {source}'s governors give the file to `{command}` with --statement.",
        file.display()
    );
    out.result(&json!({ "file": file, "payments": count }), text)
}

/// What the last restore of its source has lost of `lane`, and whether that lane is reconciled.
async fn last_loss(lane: Lane, client: &Client, timeout: Duration) -> Result<(Loss, bool)> {
    let read = async || {
        let record = client.lost_transfers(lane.source, lane.destination, 0).await?;
        Ok((client.lane_limits(lane.reverse()).await?, record.sent))
    };
    let (summary, (backup_era, sent)) = retry(timeout, is_transient, read).await?;
    let summary = summary.filter(|it| it.restored_era() > Era(0)).with_context(|| {
        format!("ledger {} has begun no era with a restore", names::ledger(lane.source))
    })?;
    Ok((Loss { backup_era, sent, new_era: summary.restored_era() }, summary.loss.is_none()))
}

/// The statement of `transfers`, in which the senders that the restored source lacks are marked.
pub async fn text(
    lane: Lane,
    transfers: &[LostTransfer],
    network: &Network,
    client: &Client,
    timeout: Duration,
) -> Result<String> {
    let mut lost_accounts = BTreeSet::new();
    for sender in BTreeSet::from_iter(transfers.iter().map(|it| it.from)) {
        let Ok(Some(address)) = statement::resolve(lane.source, &sender, network) else { continue };
        let read = async || client.account(address.ledger, address.account).await;
        match retry(timeout, is_transient, read).await {
            Err(Error::UnknownAccount(..)) => _ = lost_accounts.insert(sender),
            found => drop(found?),
        }
    }
    Statement::text(lane, transfers, &lost_accounts, network.register())
}
