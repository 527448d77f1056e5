//! Sends a settlement or a return, unless an archive shows that one has been sent.
//!
//! The account's lowest unused nonce is read before the archive is searched, and the transfer takes that
//! nonce or fails. An earlier command's transaction has the same nonce, or else a used one, and then it is
//! in the search or never takes effect. So only one command sends. A database has a key for that.

use std::process::ExitCode;

use anyhow::{Context, Result, bail, ensure};
use futures::TryStreamExt;
use serde_json::json;
use tidewater_archive::{Archives, Entry, EntryOutcome, Query, Reference, Statement, timestamp};
use tidewater_cli::Output;
use tidewater_connector::LedgerError;
use tidewater_deploy::NetworkDir;
use tidewater_gateway::StatementPage;
use tidewater_ledger_client::Client;
use tidewater_ledger_state::{Action, Body, MessageError, Payload, SendRequest};
use tidewater_protocol::{AccountAddress, AssetId, Lane, LedgerId, LedgerKind, MessageName};

use crate::address::Address;
use crate::message_text::describe_message;
use crate::names;
use crate::sender::Sender;
use crate::undecided::Undecided;

#[derive(clap::Args)]
#[group(id = "once")]
pub struct Args {
    /// Send nothing. The exit code is 0 only if exactly one such transfer was delivered
    #[arg(long)]
    pub check: bool,

    #[command(flatten)]
    sender: Sender,
}

/// A transfer that is to be made once.
pub struct Due {
    /// "settlement" or "return".
    pub kind: &'static str,
    pub lane: Lane,
    pub from: AccountAddress,
    pub to: AccountAddress,
    pub asset: AssetId,
    pub amount: u128,
    pub reference: Reference,
    /// No such transfer counts that was sent before this Unix time in milliseconds.
    pub since_ms: u64,
}

/// What a transfer with the reference is.
#[derive(Clone, Copy, PartialEq)]
pub enum Match {
    /// It is the one that is due.
    Exact,
    /// It is of the same kind, with another amount or direction.
    Wrong,
    /// It only has the reference.
    Unrelated,
}

impl Args {
    /// Searches the archive of `own`, which is either end of the lane. Only the source sends.
    pub async fn run(
        mut self,
        (dir, client): (&NetworkDir, &Client),
        (own, due): (LedgerId, &Due),
        judge: impl Fn(Lane, &Body) -> Match,
        out: Output,
    ) -> Result<ExitCode> {
        let (network, Due { kind, lane, .. }) = (dir.network(), due);
        let (register, sends) = (network.register(), !self.check && own == lane.source);
        if sends && register.is_reference(own) {
            let from = Address::resolve(own, &due.from, network)?;
            let is_named_right = self.sender.from.is_none() || self.sender.account(dir)? == from;
            ensure!(is_named_right, "only the account {from} can send this {kind}");
            let lowest = client.lowest_unused_nonce(own, from.account).await?;
            let nonce = *self.sender.nonce.get_or_insert(lowest);
            ensure!(nonce <= lowest, "nonce {nonce} could send a second {kind}: leave --nonce out");
            self.sender.from = Some(from.to_string());
        }
        let found = search(&Archives::new(network, dir.dialer(), client), own, due).await?;
        let (mut standing, mut attempts) = (Vec::new(), 0);
        let (mut lines, mut rows) = (Vec::new(), Vec::new());
        for (entry, row) in found.entries.iter().zip(StatementPage::of(&found, register).items) {
            let body = Body::parse(&entry.body);
            let found = body.map_or(Match::Unrelated, |it| judge(entry.id.lane, &it));
            let is_outbound = entry.id.lane.source == own;
            let counts = found != Match::Unrelated && may_be_delivered(entry.outcome, is_outbound);
            standing.extend(counts.then_some((found, entry.outcome)));
            attempts += usize::from(found == Match::Exact);
            lines.push(format!(
                "{} {}, {}{}: {}",
                timestamp(entry.time_ms),
                names::message(entry.name()),
                row.outcome,
                if found == Match::Unrelated { format!(", and no such {kind}") } else { "".into() },
                describe_message(entry.id, row.contents.body.as_ref()),
            ));
            rows.push(json!({ "counts": counts, "row": row }));
        }
        let (amount, [from, to]) = (register.money(due.asset, due.amount), due.accounts());
        let transfer = format!("{amount} from {from} to {to}");
        let (mut message, mut sql) = (None, None);
        let (state, words) = match standing[..] {
            [(Match::Exact, EntryOutcome::Delivered)] => (
                "delivered",
                format!("The {kind} of {transfer} was delivered. Nothing was sent now."),
            ),
            [(Match::Exact, _)] => (
                "unproved",
                format!("The {kind} of {transfer} was sent before, and its outcome is not known."),
            ),
            [_, ..] => (
                "wrong",
                format!(
                    "One {kind} of {transfer} is due, and the above differs. Nothing was sent now."
                ),
            ),
            [] if !sends => ("due", format!("The {kind} of {transfer} is due.")),
            [] => match register.ledger(own).map(|it| it.kind) {
                Some(LedgerKind::Reference) => {
                    let name = send(&self.sender, dir, client, due).await?;
                    let words = format!(
                        "Message {} is the {kind} of {transfer}. Add --check to see whether it was delivered.",
                        names::message(name)
                    );
                    message = Some(name);
                    ("sent", words)
                }
                Some(LedgerKind::Connector) => {
                    let call = sql.insert(as_sql(due, attempts));
                    (
                        "due",
                        format!(
                            "The {kind} of {transfer} is due. In a database this sends it once:\n{call}"
                        ),
                    )
                }
                _ => {
                    let words = format!(
                        "The {kind} of {transfer} is due. Send it on the chain, with the reference {}",
                        due.reference
                    );
                    ("due", words)
                }
            },
        };
        lines.push(words);
        let result = json!({ "state": state, "found": rows, "message": message, "sql": sql });
        out.result(&result, lines.join("\n"))?;
        Ok(match state {
            "sent" | "delivered" => ExitCode::SUCCESS,
            _ => ExitCode::from(Undecided::EXIT_CODE),
        })
    }
}

impl Due {
    fn accounts(&self) -> [String; 2] {
        let ends = [(self.lane.source, &self.from), (self.lane.destination, &self.to)];
        ends.map(|(ledger, address)| format!("{}/{address}", names::ledger(ledger)))
    }
}

fn may_be_delivered(outcome: EntryOutcome, is_outbound: bool) -> bool {
    match outcome {
        EntryOutcome::Delivered | EntryOutcome::Pending | EntryOutcome::Unknown => true,
        // An earlier receipt has its outcome, and only the destination has a row for that one.
        EntryOutcome::Refused(MessageError::AppliedEarlier) => is_outbound,
        // Only a refund is ever suspended.
        EntryOutcome::Refused(_) | EntryOutcome::Refunded(_) | EntryOutcome::Suspended => false,
    }
}

/// Every transfer between the two ledgers that has the reference. Fails if the archive may lack one.
async fn search(archives: &Archives, own: LedgerId, due: &Due) -> Result<Statement> {
    let reference = Some(due.reference.to_string().into());
    let query = Query { reference, period: due.since_ms..u64::MAX, ..Query::default() };
    let read = async {
        let (extent, pages) = archives.whole_statement(own, query).await?;
        let entries: Vec<Entry> = pages.map_ok(|it| it.entries).try_concat().await?;
        Ok::<_, LedgerError>(Statement { entries, ..extent })
    };
    let mut found = read.await?;
    let is_between = |lane: Lane| lane == due.lane || lane == due.lane.reverse();
    found.entries.retain(|it| is_between(it.id.lane));
    if !found.is_complete() {
        let (kind, ledger) = (due.kind, names::ledger(own));
        let why = if found.gaps.is_empty() { "is behind" } else { "has a gap" };
        bail!(Undecided(format!(
            "cannot tell whether a {kind} was sent before: the archive of ledger {ledger} {why}. Nothing was sent now"
        )));
    }
    Ok(found)
}

async fn send(
    sender: &Sender,
    dir: &NetworkDir,
    client: &Client,
    due: &Due,
) -> Result<MessageName> {
    let reference = due.reference.to_string().into();
    let payload = Payload::Transfer { asset: due.asset, amount: due.amount, reference };
    let (destination, to) = (due.lane.destination, due.to);
    let order = SendRequest { destination, to, expires_ms: None, payload };
    let sent = sender.send(dir, client, Action::Send(vec![order])).await?;
    let message = sent.accepted.messages.first().context("the ledger sent no message")?;
    Ok(client.name_of(message).await)
}

/// The call that sends it from a database. Its key changes only once an attempt has been refused.
fn as_sql(due: &Due, attempts: usize) -> String {
    let (register, reference) = (names::register(), &due.reference);
    let (destination, asset) =
        (names::ledger(due.lane.destination), register.asset_name(due.asset));
    let key = format!("{reference} {destination} {asset} {}", attempts + 1);
    let amount = register.decimal(due.asset, due.amount);
    let texts =
        [key, due.from.to_string(), destination, due.to.to_string(), asset, reference.to_string()];
    // A payer chooses its address.
    let [key, from, destination, to, asset, reference] =
        texts.map(|it| format!("'{}'", it.replace('\'', "''")));
    format!(
        "select tidewater.pay({key}, {from}, {destination}, {to}, {asset}, {amount}, {reference});"
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_transfer_that_was_applied_before_a_recovery_is_not_sent_again() {
        let earlier = EntryOutcome::Refused(MessageError::AppliedEarlier);
        assert!(may_be_delivered(earlier, true));
        assert!(!may_be_delivered(earlier, false), "its first row counts");
        assert!(!may_be_delivered(EntryOutcome::Refused(MessageError::Expired), true));
    }
}
