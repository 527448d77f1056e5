//! Planners that turn a statement into the transfers of an order (limits.md, "Lost transfers").
//!
//! A ledger identifies a lost transfer by its era and number, and leaves out one that it has dealt
//! with. So a planner refuses every line that would be left out although it says something else.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use anyhow::{Context, Result, ensure};
use tidewater_host::Loss;
use tidewater_protocol::{
    Era, Lane, LimitChange, LostSend, LostTransfer, Reconciliation, ReconciliationPage, Sequence,
};

use crate::statement::{StatedPayment, Statement};

/// An era of a lane's source, and a message's number in it.
type Position = (Era, Sequence);

/// The order that debits the senders in `statement`, on the restored source of `lane`. The lane ended at
/// `sent` in the backup, and the ledger has `debited` these transfers since.
pub fn plan_debits(
    statement: &Statement,
    lane: Lane,
    sent: Position,
    live_era: Era,
    debited: &[LostTransfer],
) -> Result<LimitChange> {
    let debited = by_position(debited);
    let transfers = distinct(one_order(statement, lane)?, |payment| {
        let transfer = sent_after_backup(payment, sent, live_era)?;
        let (era, sequence) = transfer.position();
        ensure!(
            debited.get(&(era, sequence)).is_none_or(|it| it.is_like(&transfer)),
            "message {sequence} of era {era} has been debited with another sender or value"
        );
        Ok(transfer)
    });
    transfers.map(LimitChange::DebitLost)
}

/// The order that makes claims of the payments in `statement`, on the restored destination of `lane`.
/// Its backup had `applied` the lane so far, and the source has `debited` these transfers again after a
/// restore of its own. `last_era_with` gives the newest era of the source that may have used a number.
pub fn plan_credits(
    statement: &Statement,
    lane: Lane,
    applied: Position,
    skipped: &[Range<Sequence>],
    debited: &[LostTransfer],
    last_era_with: impl Fn(Sequence) -> Era,
) -> Result<LimitChange> {
    let debited = by_position(debited);
    let transfers = distinct(one_order(statement, lane)?, |payment| {
        let sequence = payment.message.sequence;
        let is_skipped = skipped.iter().any(|it| it.contains(&sequence));
        ensure!(is_skipped, "message {sequence} was not skipped");
        let transfer = payment.transfer(applied.0..=last_era_with(sequence))?;
        let era = transfer.era;
        ensure!((era, sequence) >= applied, "message {sequence} of era {era} is in the backup");
        ensure!(
            debited.get(&(era, sequence)).is_none_or(|it| it.is_like(&transfer)),
            "message {sequence} of era {era} is another payment, which its source has debited again"
        );
        Ok(transfer)
    });
    transfers.map(LimitChange::ClaimLost)
}

/// Checks that no line of `statement` about `lane` fits two of the `lost_eras`, in which any restore
/// has lost its number. An era does not fit if another payment has been `debited` in that position.
pub fn check_eras<Eras: Iterator<Item = Era>>(
    statement: &Statement,
    lane: Lane,
    debited: &[LostTransfer],
    lost_eras: impl Fn(Sequence) -> Eras,
) -> Result<()> {
    let debited = by_position(debited);
    for payment in statement.payments().iter().filter(|it| it.message.lane == lane) {
        let mut fitting = lost_eras(payment.message.sequence)
            .filter_map(|era| payment.transfer(era..=era).ok())
            .filter(|it| debited.get(&it.position()).is_none_or(|other| other.is_like(it)))
            .map(|it| it.era);
        let first = fitting.next();
        ensure!(
            fitting.all(|it| Some(it) == first),
            "several restores may have lost the message in line {}. Name the era in which it was applied, in a column `era`",
            payment.line
        );
    }
    Ok(())
}

/// Puts the payments of `statement` that belong in the reconciliation `order` ahead of those that its
/// `pages` prove. None may be in the backup, or be listed already.
pub fn add_statement(
    statement: &Statement,
    order: &mut Reconciliation,
    pages: &mut Vec<ReconciliationPage>,
    loss: Loss,
) -> Result<()> {
    let proved = || pages.iter().flat_map(|page| &page.sends);
    let listed = BTreeSet::from_iter(proved().map(|it| (it.era, it.sequence)));
    let on_lane = statement.payments().iter().filter(|it| it.message.lane == order.lane.reverse());
    let stated = distinct(on_lane.clone(), |payment| {
        ensure!(!order.has_all_sends, "its own records are complete, so it needs no statement");
        let transfer = sent_after_backup(payment, (loss.backup_era, loss.sent), loss.new_era)?;
        let (era, sequence) = transfer.position();
        ensure!(
            !listed.contains(&(era, sequence)),
            "message {sequence} of era {era} is listed already"
        );
        Ok(transfer)
    })?;
    if !stated.is_empty() {
        let stated = stated.iter().map(LostSend::from).zip(on_lane).map(|(send, payment)| {
            if payment.may_be_waiting { send.matched_by_terms() } else { send }
        });
        let sends = Vec::from_iter(stated.chain(proved().cloned()));
        let refusals = Vec::from_iter(pages.iter().flat_map(|page| page.refusals.iter().copied()));
        *pages = ReconciliationPage::split(&refusals, &sends);
        order.pages = pages.iter().map(ReconciliationPage::digest).collect();
    }
    Ok(())
}

/// Those of the transfers that a destination has `shown` whose senders are not among the `debited`,
/// each once and in order.
pub fn undebited(
    shown: impl IntoIterator<Item = LostTransfer>,
    debited: &[LostTransfer],
) -> Vec<LostTransfer> {
    let mut open = BTreeMap::from_iter(shown.into_iter().map(|it| (it.position(), it)));
    debited.iter().for_each(|it| _ = open.remove(&it.position()));
    open.into_values().collect()
}

/// The transfer of a payment that was sent after a backup whose lane ended at `sent`, and before `new_era`.
fn sent_after_backup(
    payment: &StatedPayment,
    (backup_era, sent): Position,
    new_era: Era,
) -> Result<LostTransfer> {
    let last_lost = new_era.0.checked_sub(1).context("its source has never been restored")?;
    let sequence = payment.message.sequence;
    ensure!(sequence >= sent, "message {sequence} is in the backup");
    payment.transfer(backup_era..=Era(last_lost))
}

/// The payments of a statement that must fit one order about `lane`.
fn one_order(statement: &Statement, lane: Lane) -> Result<&[StatedPayment]> {
    let (payments, most) = (statement.payments(), LostTransfer::PER_ORDER);
    ensure!(payments.len() <= most, "one order names at most {most} payments: split the file");
    for it in payments {
        ensure!(it.message.lane == lane, "line {} is about another lane", it.line);
    }
    Ok(payments)
}

/// The transfer that `plan` makes of each payment. No two may have one position.
fn distinct<'a>(
    payments: impl IntoIterator<Item = &'a StatedPayment>,
    plan: impl Fn(&StatedPayment) -> Result<LostTransfer>,
) -> Result<Vec<LostTransfer>> {
    let mut lines = BTreeMap::new();
    let transfers = payments.into_iter().map(|payment| {
        let line = payment.line;
        let transfer = plan(payment).with_context(|| format!("in line {line}"))?;
        let first = *lines.entry(transfer.position()).or_insert(line);
        ensure!(first == line, "lines {first} and {line} name the same message");
        Ok(transfer)
    });
    transfers.collect()
}

fn by_position(transfers: &[LostTransfer]) -> BTreeMap<Position, &LostTransfer> {
    transfers.iter().map(|it| (it.position(), it)).collect()
}
