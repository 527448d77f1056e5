//! `tidewater limits debit` and `credit`: the orders about transfers that a restore has lost, and of
//! which only the other ledger's operators have a record (limits.md, "Lost transfers").
//!
//! A ledger executes such an order even if it takes a line for a transfer that it has dealt with, and
//! leaves that line out. So these commands refuse each line of which that might be a mistake.

use std::{path::Path, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use tidewater_ledger_client::Client;
use tidewater_protocol::{Era, Lane, LimitChange, LostTransfer, Sequence};

use crate::commands::recovery::owed::debited_from;
use crate::commands::recovery::statement::{StatedTransfer, Statement};
use crate::connection::retry;
use crate::sender::is_transient;

/// The order that debits the senders in `statement`, on the restored source of `lane`.
pub async fn debit(
    client: &Client,
    lane: Lane,
    statement: &Path,
    timeout: Duration,
) -> Result<LimitChange> {
    let read = async || client.lost_transfers(lane.source, lane.destination, u64::MAX).await;
    let sent = retry(timeout, is_transient, read).await?.sent;
    let stated = Statement::load(statement, lane.source)?.transfers(lane, sent.0)?;
    let newest = retry(timeout, is_transient, async || client.newest(lane.source).await).await?;
    let (debited, _) = debited_from(sent, lane, client, timeout).await?;
    check_debits(&stated, &debited, sent, newest.header().era).context("nothing was signed")?;
    Ok(LimitChange::DebitLost(stated.into_iter().map(|it| it.transfer).collect()))
}

/// Checks a statement against what has been `debited` since the backup, in which the lane ended at `sent`.
fn check_debits(
    stated: &[StatedTransfer],
    debited: &[LostTransfer],
    (backup_era, sent): (Era, Sequence),
    live_era: Era,
) -> Result<()> {
    for (index, StatedTransfer { transfer, names_era }) in stated.iter().enumerate() {
        let LostTransfer { era, sequence, .. } = *transfer;
        ensure!(sequence >= sent, "message {sequence} is in the backup");
        ensure!(
            (backup_era..live_era).contains(&era),
            "message {sequence} is of era {era}, which is not a lost one"
        );
        let is_taken_for = |other: &&LostTransfer| transfer.passes_for(other, backup_era);
        ensure!(
            !stated[..index].iter().any(|it| is_taken_for(&&it.transfer)),
            "the ledger would take two lines of message {sequence} for one payment, and debit only the first"
        );
        let same = Vec::from_iter(debited.iter().filter(is_taken_for));
        match same.iter().find(|it| it.era == era).or(same.first()) {
            None => {}
            Some(it) if it.era != era => bail!(
                "the ledger cannot tell message {sequence} of era {era} from an equal payment of era {}, which it has debited. Leave that line out. If they are two payments, no order can debit the second",
                it.era
            ),
            Some(it) if !it.is_like(transfer) => bail!(
                "message {sequence} of era {era} has been debited with another sender or value. If this one is of another lost era, write MESSAGE@ERA"
            ),
            Some(_) => ensure!(
                *names_era || backup_era.next() == live_era,
                "message {sequence} of era {era} has been debited, and another lost era may have had an equal one: write MESSAGE@ERA"
            ),
        }
    }
    Ok(())
}

/// The order that makes claims of the payments in `statement`, on the restored destination of `lane`.
pub async fn credit(
    client: &Client,
    lane: Lane,
    statement: &Path,
    timeout: Duration,
) -> Result<LimitChange> {
    let read = async || client.lost_transfers(lane.destination, lane.source, u64::MAX).await;
    let applied = retry(timeout, is_transient, read).await?.applied;
    let read = async || client.backups(lane.destination, lane.source).await;
    let skipped = retry(timeout, is_transient, read).await?.skipped;
    let eras = retry(timeout, is_transient, async || client.era_log(lane).await).await?;
    let stated = Statement::load(statement, lane.source)?.transfers(lane, applied.0)?;
    for LostTransfer { sequence, .. } in stated.iter().map(|it| &it.transfer) {
        let is_skipped = skipped.iter().any(|it| it.contains(sequence));
        ensure!(is_skipped, "message {sequence} was not skipped, so nothing was signed");
    }
    // Only a source that has been restored has debited anything again.
    let debited = match eras.newest {
        Era(0) => Vec::new(),
        _ => debited_from(applied, lane, client, timeout).await?.0,
    };
    let last_era_with = |sequence| match eras.has_later_use(applied.0, sequence) {
        true => eras.newest,
        false => applied.0,
    };
    check_credits(&stated, &debited, applied, last_era_with).context("nothing was signed")?;
    Ok(LimitChange::ClaimLost(stated.into_iter().map(|it| it.transfer).collect()))
}

/// Checks a statement for a backup that had `applied` the lane so far. The reconciliation makes claims of
/// what the source has `debited` again, and each position becomes a claim only once.
fn check_credits(
    stated: &[StatedTransfer],
    debited: &[LostTransfer],
    applied: (Era, Sequence),
    last_era_with: impl Fn(Sequence) -> Era,
) -> Result<()> {
    for (index, StatedTransfer { transfer, names_era }) in stated.iter().enumerate() {
        let (position @ (era, sequence), last_era) =
            (transfer.position(), last_era_with(transfer.sequence));
        ensure!(
            *names_era || last_era == applied.0,
            "more than one era of the source may have had message {sequence}: write MESSAGE@ERA, with the era in which it was sent"
        );
        ensure!(position >= applied, "message {sequence} of era {era} is in the backup");
        ensure!(era <= last_era, "message {sequence} of era {era} was not skipped");
        ensure!(
            stated[..index].iter().all(|it| it.transfer.position() != position),
            "message {sequence} of era {era} is named twice"
        );
        ensure!(
            debited.iter().all(|it| it.position() != position || it.is_like(transfer)),
            "message {sequence} of era {era} is another payment, which its source has debited again"
        );
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::AssetId;

    use super::*;

    /// A line about message 5: the era that it names, and its amount.
    type Line = (Option<u64>, u128);

    const BACKUP: (Era, Sequence) = (Era(0), Sequence(3));

    fn payment(era: u64, amount: u128) -> LostTransfer {
        let (from, to) = Default::default();
        LostTransfer { era: Era(era), sequence: Sequence(5), from, to, asset: AssetId(0), amount }
    }

    fn statement(lines: &[Line]) -> Vec<StatedTransfer> {
        let line = |&(era, amount): &Line| StatedTransfer {
            transfer: payment(era.unwrap_or(0), amount),
            names_era: era.is_some(),
        };
        lines.iter().map(line).collect()
    }

    fn debits(lines: &[Line], debited: &[LostTransfer], live_era: u64) -> bool {
        check_debits(&statement(lines), debited, BACKUP, Era(live_era)).is_ok()
    }

    fn credits(lines: &[Line], debited: &[LostTransfer], last_era: u64) -> bool {
        check_credits(&statement(lines), debited, BACKUP, |_| Era(last_era)).is_ok()
    }

    #[test]
    fn no_debit_is_signed_that_the_ledger_would_take_for_another_payment() {
        for (line, debited) in [(None, 1), (Some(0), 1), (Some(1), 0), (None, 0)] {
            assert!(!debits(&[(line, 7)], &[payment(debited, 7)], 2), "{line:?}, {debited}");
        }
        assert!(!debits(&[(None, 8)], &[payment(0, 7)], 1));
        assert!(!debits(&[(None, 7), (None, 8)], &[], 2));
        assert!(!debits(&[(Some(0), 7), (Some(1), 7)], &[], 2));
    }

    #[test]
    fn a_new_debit_is_signed_and_so_is_a_certain_repeat() {
        assert!(debits(&[(None, 8), (Some(2), 7)], &[payment(1, 7)], 3));
        assert!(debits(&[(None, 7)], &[payment(0, 7)], 1));
        assert!(debits(&[(Some(0), 7)], &[payment(1, 7), payment(0, 7)], 2));
    }

    #[test]
    fn no_debit_of_the_live_era_is_signed() {
        assert!(!debits(&[(Some(1), 7)], &[], 1) && !debits(&[(None, 7)], &[], 0));
    }

    #[test]
    fn a_credit_names_its_era_if_several_had_its_number() {
        assert!(credits(&[(None, 7)], &[], 0) && !credits(&[(Some(1), 7)], &[], 0));
        let debited = [payment(0, 8)];
        assert!(credits(&[(Some(1), 7)], &debited, 1));
        for lines in [&[(None, 8)][..], &[(Some(0), 7)], &[(Some(1), 7), (Some(1), 9)]] {
            assert!(!credits(lines, &debited, 1), "{lines:?}");
        }
    }
}
