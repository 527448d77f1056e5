//! Reads, from one other ledger, its receipts of the messages that the archive's ledger has sent it.
//!
//! A receipt names its messages by number, and by the head of the lane in which they were. The proof of
//! a run's last message under that head commits to all earlier ones. So one small lookup binds the whole
//! run to the stored bytes, and brings its certificate. A head that covers a forgery binds nothing, so under
//! one each message is looked up.

use std::convert::Infallible;
use std::ops::Range;

use futures::{StreamExt, stream};
use tidewater_connector::LedgerError;
use tidewater_ledger_client::MessageStatus;
use tidewater_ledger_state::{BoundReceipt, LedgerEvent, Receipt};
use tidewater_protocol::{Certificate, Era, Lane, LedgerId, MessageId, RangeProof, Sequence};
use tokio::sync::Notify;

use crate::backfill::{read_settled, unless_refused};
use crate::context::Archive;
use crate::inbound::adopted_era;
use crate::polling::{first_that_holds, repeat};
use crate::store::{AppliedProof, Cursor, Store};
use crate::{Error, Gap, Missing};

/// How many runs' last messages are looked up at once.
const CONCURRENT_LOOKUPS: usize = 8;
/// How many messages are looked up singly for one commit.
const SINGLE_LOOKUPS: usize = 256;

/// Consecutive messages under one receipt, with the destination's proof of the last.
struct Run {
    sequences: Range<Sequence>,
    last: BoundReceipt,
    certificate: Certificate,
}

pub async fn follow(archive: &Archive, peer: LedgerId) -> Result<Infallible, Error> {
    _ = archive.cursor.subscribe().wait_for(|it| sent_to(it, peer) > Sequence(0)).await;
    let report = |problem: Option<String>| {
        archive.monitor.set_unread(peer, problem.is_some());
        problem
            .iter()
            .for_each(|why| tracing::warn!(%peer, why, "cannot read this ledger's receipts"));
    };
    let step = async || read_receipts(archive, archive.store.lane_to(peer)).await;
    repeat(step, report, &Notify::new()).await
}

fn sent_to(cursor: &Cursor, peer: LedgerId) -> Sequence {
    Sequence(cursor.last.as_ref().map_or(0, |it| it.header.lane_head(peer).size))
}

/// Waits for a message without an outcome, and commits some. Returns whether there may be more at once.
async fn read_receipts(archive: &Archive, lane: Lane) -> Result<bool, Error> {
    let (Archive { client, store, .. }, peer) = (archive, lane.destination);
    let mut cursor = archive.cursor.subscribe();
    let next = store.blocking(move |it| it.reader().outcome_cursor(peer)).await?;
    let checked = store.blocking(move |it| it.reader().outcome_era(peer)).await?;
    let era_of = |it: &Cursor| it.last.as_ref().map_or(Era(0), |it| adopted_era(&it.header, peer));
    let now = cursor.wait_for(|it| sent_to(it, peer) > next || era_of(it) > checked).await;
    let (sent, era) = now.map_or((next, checked), |it| (sent_to(&it, peer), era_of(&it)));
    if era > checked {
        return drop_abandoned(archive, lane, next, era).await.map(|()| true);
    }
    let stored = store.blocking(move |it| first_stored(it, lane, next..sent)).await?;
    if stored.start > next {
        let end = stored.start.min(sent);
        return archive.change(move |it, _| skip(it, lane, end, None)).await.map(|()| true);
    }
    let receipts_from = |it| client.lane_receipts(MessageId { lane, sequence: it });
    let status = receipts_from(stored.start).await;
    if status.is_err() {
        // The destination may never answer again, and this ledger may have learnt the outcomes.
        let settled = store.blocking(move |it| it.reader().settled_end(lane)).await?;
        unless_refused(read_settled(archive, lane, stored.start.max(settled)..stored.end).await)?;
    }
    let receipts = match status? {
        MessageStatus::Applied(receipts) => *receipts,
        MessageStatus::Pending => return Ok(false),
        MessageStatus::Pruned => {
            let is_kept =
                async |it| Ok(receipts_from(Sequence(it)).await? != MessageStatus::Pruned);
            let end = Sequence(first_that_holds(stored.start.0, stored.end.0, is_kept).await?);
            return skip_pruned(archive, lane, stored.start..end).await;
        }
    };
    let runs = Vec::from_iter(receipts.iter().filter_map(|receipt| {
        let LedgerEvent::Applied(it) = &receipt.event else { return None };
        let sequences = it.sequences.start.max(stored.start)..it.sequences.end.min(stored.end);
        (!sequences.is_empty()).then_some((sequences, receipt))
    }));
    match (store_runs(archive, lane, runs.iter().cloned()).await, runs.first()) {
        // This run may follow a forgery, or hold one, whose number a later receipt may have by now.
        (Err(Error::Ledger(_)), Some((run, receipt))) if run.start.next() < run.end => {
            let singles = (run.start.0..run.end.0).take(SINGLE_LOOKUPS).map(Sequence);
            store_runs(archive, lane, singles.map(|it| (it..it.next(), *receipt))).await
        }
        (stored, _) => stored,
    }
}

/// Looks up and commits the first of these runs, or fails. Returns whether there may be more at once.
async fn store_runs(
    archive: &Archive,
    lane: Lane,
    runs: impl Iterator<Item = (Range<Sequence>, &Receipt)>,
) -> Result<bool, Error> {
    let runs = runs.map(|(sequences, receipt)| read_run(archive, lane, sequences, receipt));
    let (mut lookups, mut runs) = (stream::iter(runs).buffered(CONCURRENT_LOOKUPS), Vec::new());
    while let Some(read) = lookups.next().await {
        match read {
            Ok(Ok(run)) => runs.push(run),
            _ if !runs.is_empty() => break,
            Ok(Err(pruned)) => return skip_pruned(archive, lane, pruned).await,
            Err(error) => return Err(error),
        }
    }
    // A reply with few receipts had no more, and the next ones come cheaper together.
    let has_more = runs.len() > CONCURRENT_LOOKUPS;
    archive.store.blocking(move |it| commit(it, lane, runs)).await.map(|()| has_more)
}

/// Drops the stored receipts before `next` that the recovery which began `era` has abandoned. On the
/// branch that it kept, their messages may have other outcomes.
async fn drop_abandoned(
    archive: &Archive,
    lane: Lane,
    next: Sequence,
    era: Era,
) -> Result<(), Error> {
    let Archive { client, store, .. } = archive;
    if client.newest(lane.destination).await?.header().era < era {
        return Err(LedgerError::NotYet.into());
    }
    let is_abandoned = async |number| {
        let id = MessageId { lane, sequence: Sequence(number) };
        let stored = store.blocking(move |it| it.reader().receipt_block(id)).await?;
        Ok(match client.lane_receipts(id).await? {
            MessageStatus::Pending => true,
            MessageStatus::Pruned => false,
            MessageStatus::Applied(now) => {
                let now = now.first().map(|it| it.signed_header.header.digest());
                stored.is_some() && stored != now
            }
        })
    };
    let first = Sequence(first_that_holds(0, next.0, is_abandoned).await?);
    let rewind = move |store: &Store, _: &mut Cursor| {
        let mut writer = store.writer();
        writer.rewind_outcomes(lane, first, era)?;
        writer.commit()
    };
    archive.change(rewind).await
}

/// The first of the `sequences` that are stored, up to the next gap.
fn first_stored(
    store: &Store,
    lane: Lane,
    sequences: Range<Sequence>,
) -> Result<Range<Sequence>, Error> {
    let Range { mut start, end } = sequences;
    for gap in store.reader().gaps() {
        let gap = gap?;
        if gap.lane != lane || gap.missing != Missing::Messages || gap.sequences.end <= start {
            continue;
        }
        if gap.sequences.start > start {
            return Ok(start..end.min(gap.sequences.start));
        }
        start = gap.sequences.end;
    }
    Ok(start..end)
}

/// Looks up the last message of a run. Returns the run's numbers if that message is pruned.
async fn read_run(
    archive: &Archive,
    lane: Lane,
    sequences: Range<Sequence>,
    receipt: &Receipt,
) -> Result<Result<Run, Range<Sequence>>, Error> {
    let id = MessageId { lane, sequence: Sequence(sequences.end.0 - 1) };
    match archive.client.receipt_with_certificate(id, &receipt.event).await {
        Err(tidewater_ledger_client::Error::Ledger(LedgerError::Pruned)) => Ok(Err(sequences)),
        Err(error) => Err(error.into()),
        // The next attempt begins with another replica.
        Ok((_, certificate)) if archive.committees.is_valid(&certificate).await? != Some(true) => {
            Err(LedgerError::Unavailable("a certificate that does not verify".into()).into())
        }
        Ok((last, certificate)) => Ok(Ok(Run { sequences, last, certificate })),
    }
}

/// Stores consecutive `runs` for as long as they are about the stored messages.
fn commit(store: &Store, lane: Lane, runs: Vec<Run>) -> Result<(), Error> {
    let Some(first) = runs.first().map(|it| it.sequences.start) else { return Ok(()) };
    let (reader, mut writer) = (store.reader(), store.writer());
    let (mut frontier, mut next) =
        (reader.frontier_before(MessageId { lane, sequence: first })?, first);
    for Run { sequences, last, certificate } in runs {
        if sequences.start != next {
            break;
        }
        let left = Vec::from_iter(frontier.nodes().map(|(_, _, peak)| peak));
        let messages = reader.messages((lane, Era(0)), sequences.clone())?;
        messages.leaf_hashes().for_each(|leaf| frontier.append(leaf));
        let mut applied = last.batch.proof.frontier(sequences.end.0 - 1).unwrap_or_default();
        last.batch.messages.leaf_hashes().for_each(|leaf| applied.append(leaf));
        let range_proof = if applied == frontier {
            RangeProof { left, right: last.batch.proof.right }
        } else if last.batch.messages == messages {
            // A true message that was applied behind a forgery keeps that receipt.
            last.batch.proof
        } else {
            break;
        };
        next = sequences.end;
        let proof = AppliedProof { receipt: last.receipt, certificate, range_proof };
        writer.add_applied((lane, Era(0)), sequences, &proof);
    }
    if next == first {
        // A recovery of the lane will apply the true messages.
        let why =
            format!("it has applied other messages than this ledger sent, under number {first}");
        return Err(LedgerError::Unavailable(why).into());
    }
    writer.set_outcome_cursor(lane.destination, next);
    writer.commit()
}

async fn skip_pruned(
    archive: &Archive,
    lane: Lane,
    sequences: Range<Sequence>,
) -> Result<bool, Error> {
    if sequences.is_empty() {
        return Ok(false);
    }
    let write = move |store: &Store, _: &mut Cursor| {
        let (reader, end) = (store.reader(), sequences.end);
        let sent_ms = |sequence| reader.sent_ms(MessageId { lane, sequence });
        let from_ms = sent_ms(sequences.start)?.unwrap_or(0);
        let period =
            from_ms..sent_ms(Sequence(end.0 - 1))?.map_or(u64::MAX, |it| it.saturating_add(1));
        skip(
            store,
            lane,
            end,
            Some(Gap { missing: Missing::Outcomes, lane, era: Era(0), sequences, period }),
        )
    };
    archive.change(write).await?;
    archive.new_gap.notify_one();
    Ok(true)
}

/// Moves the cursor to `next`, past messages that are in `gap` or in an earlier one.
fn skip(store: &Store, lane: Lane, next: Sequence, gap: Option<Gap>) -> Result<(), Error> {
    let mut writer = store.writer();
    gap.map_or(Ok(()), |gap| writer.add_unsettled(&store.reader(), gap))?;
    writer.set_outcome_cursor(lane.destination, next);
    writer.commit()
}
