//! Follows the archive's own ledger, a page of blocks at a time.
//!
//! The blocks' deliveries have the inbound messages, and the ledger's lanes have the outbound ones. So no
//! other ledger needs to answer.

use std::collections::BTreeMap;
use std::convert::Infallible;

use futures::{StreamExt, TryStreamExt, stream};
use tidewater_connector::LedgerError;
use tidewater_ledger_client::{Books, Error as ClientError, WholeBlock};
use tidewater_ledger_state::{Applied, LedgerEvent};
use tidewater_protocol::{
    BatchWithProof, Certificate, Header, Height, LedgerId, MessageBatch, RangeProof, TreeHead,
};
use tokio::time::Instant;

use crate::context::Archive;
use crate::fork::{abandon, check_recovery, check_still_final, check_tip, has_other_parent};
use crate::inbound::{Step, goes_back, peers, steps};
use crate::page::{Page, PageBlock, sent_between};
use crate::polling::{first_that_holds, repeat};
use crate::store::{AppliedProof, Cursor, Store};
use crate::{Day, Error};

/// A lane's messages in one page, beyond which the page is halved. One block may have more.
const LANE_BYTES: usize = 32 << 20;
/// The most bytes in one read of a lane. A proof of one message reads its whole run again.
pub const RUN_BYTES: usize = 4 << 20;
/// How many lanes are read at once.
const CONCURRENT_LANES: usize = 8;

pub async fn follow(archive: &Archive) -> Result<Infallible, Error> {
    let Archive { metrics, cursor, .. } = archive;
    let rows = metrics.gauge("archive_messages", "Messages in the archive");
    let time = metrics.gauge("archive_time_seconds", "The Unix time of the last archived block");
    let step = async || {
        let began = Instant::now();
        let read = read_page(archive).await;
        if let Err(Error::Diverged(height)) = read {
            abandon(archive, height).await?;
        }
        let has_more = read?;
        if !has_more {
            archive.freshness.reach(began);
        }
        let cursor = cursor.borrow();
        rows.set(cursor.rows as i64);
        time.set(cursor.last.as_ref().map_or(0, |it| it.header.time_ms / 1000) as i64);
        Ok(has_more)
    };
    let report = |problem: Option<String>| {
        problem.iter().for_each(|why| tracing::warn!(why, "cannot follow the ledger"));
        metrics.set_ready(problem.is_none());
        metrics.set_problem(problem);
        archive.freshness.first_attempt.notify_one();
    };
    repeat(step, report, &archive.freshness.wake).await
}

/// Reads and commits the next page, if there is one. Returns whether the ledger had later blocks.
async fn read_page(archive: &Archive) -> Result<bool, Error> {
    let Archive { network, client, store, .. } = archive;
    archive.check_room()?;
    let (cursor, ring) = (archive.cursor.borrow().clone(), network.latest_genesis().ring.clone());
    // A statement that ends here is called complete, so a chain's sealers must not be behind it.
    let tip = client.newest_on_chain(store.ledger()).await?;
    let last = cursor.last.as_ref().map(|it| &it.header);
    let (first, tip) = (last.map_or(Height(1), |it| it.height.next()), tip.header());
    last.map_or(Ok(()), |it| check_tip(it, tip))?;
    if tip.height < first {
        read_books(archive).await?;
        return Ok(false);
    }
    let (mut blocks, follows_pruned) = read_blocks(archive, last, first, tip.height).await?;
    let mut uncompared = cursor.uncompared;
    if let Some((last, next)) = last.zip(blocks.first()).filter(|it| it.1.header().height > first) {
        let kept_from = if follows_pruned { next.header().height } else { next.kept_from };
        uncompared = check_still_final(archive, last, kept_from).await?.or(uncompared);
    }
    check_recovery(uncompared, last, blocks.iter().map(WholeBlock::header).chain([tip]))?;
    // Pruning can overtake a read, and only the start of a page is checked for it. So each day begins one.
    // So does each era, since a sent message's id has that of its page.
    let span = |it: &WholeBlock| (Day::of(it.header().time_ms), it.header().era);
    blocks.truncate(blocks.partition_point(|it| span(it) == span(&blocks[0])));
    let sent = loop {
        let end = blocks.last().ok_or(LedgerError::NotYet)?;
        let most_bytes = if blocks.len() == 1 { usize::MAX } else { LANE_BYTES };
        match read_sent(archive, last, end.header(), most_bytes).await? {
            Some(sent) => break sent,
            None => blocks.truncate(blocks.len() / 2),
        }
    };
    let (mut page, mut previous) = (Page { blocks: Vec::new(), sent, follows_pruned }, last);
    for block in &blocks {
        page.blocks.push(verify_inbound(archive, previous.replace(block.header()), block).await?);
    }
    // A proof file has one revision of a ledger's keys, so one page must not have two.
    if ring != network.latest_genesis().ring {
        return Ok(true);
    }
    read_books(archive).await?;
    let has_more = previous.is_some_and(|it| it.height < tip.height);
    let commit = move |store: &Store, cursor: &mut Cursor| {
        let (next, gaps) = page.commit(store, Cursor { uncompared, ..cursor.clone() })?;
        *cursor = next;
        Ok(gaps)
    };
    if archive.change(commit).await? > 0 {
        archive.new_gap.notify_one();
    }
    Ok(has_more)
}

/// Learns which addresses stand for one account, and which credits are unposted. In a database both can
/// change at any time, so it is asked after the blocks were read, and before their rows can be seen.
async fn read_books(archive: &Archive) -> Result<(), Error> {
    let Archive { network, client, store, cursor, .. } = archive;
    if store.knows_addresses() && network.latest().register().is_reference(store.ledger()) {
        return Ok(());
    }
    let Books { names, unposted } = client.books(store.ledger()).await?;
    let write = move |store: &Store| {
        let has_other_names = names.is_some() != store.knows_addresses();
        if has_other_names {
            store.set_names(names)?;
        }
        Ok(store.set_unposted(unposted)? || has_other_names)
    };
    if store.blocking(write).await? {
        // A webhook may be waiting for this.
        cursor.send_modify(|_| ());
    }
    Ok(())
}

/// Reads blocks from `first` on, or else from the oldest that is kept, in which case the flag is set.
async fn read_blocks(
    archive: &Archive,
    last: Option<&Header>,
    first: Height,
    tip: Height,
) -> Result<(Vec<WholeBlock>, bool), Error> {
    let (client, ledger) = (&archive.client, archive.store.ledger());
    // One replica's word makes no gap: the others are asked.
    let has_no_gap = |blocks: &[WholeBlock]| {
        let earlier = [last].into_iter().chain(blocks.iter().map(|it| Some(it.header())));
        let mut steps = earlier.zip(blocks).flat_map(|(previous, it)| steps_to(previous, it));
        !steps.any(|it| matches!(it, Step::Gap { .. }))
    };
    match client.whole_blocks(ledger, first..=tip, has_no_gap).await {
        Err(ClientError::Ledger(LedgerError::Pruned)) => {}
        read => {
            let blocks = read?;
            let follows_pruned = may_follow_pruned_day(archive, last, &blocks).await?;
            return Ok((blocks, follows_pruned));
        }
    }
    let is_kept =
        async |it| match client.whole_blocks(ledger, Height(it)..=Height(it), |_| true).await {
            Err(ClientError::Ledger(LedgerError::Pruned)) => Ok(false),
            read => Ok(read.map(|_| true)?),
        };
    let oldest = Height(first_that_holds(first.0, tip.0, is_kept).await?);
    let blocks = client.whole_blocks(ledger, oldest..=tip, |_| true).await?;
    let follows_pruned = blocks.first().is_some_and(|it| it.header().height > first);
    Ok((blocks, follows_pruned))
}

/// Whether blocks of an earlier day may have been pruned between `last` and `blocks`. An agent passes
/// over those as it does over idle ones, and their sends would then be listed on the wrong day.
async fn may_follow_pruned_day(
    Archive { client, store, .. }: &Archive,
    last: Option<&Header>,
    blocks: &[WholeBlock],
) -> Result<bool, Error> {
    let may_skip = |it: &&WholeBlock| may_skip_a_day(last, it.header(), it.kept_from);
    let Some(next) = blocks.first().filter(may_skip).map(WholeBlock::header) else {
        return Ok(false);
    };
    // Pruning takes the oldest first, so any earlier block that is kept rules it out.
    let oldest = client.whole_blocks(store.ledger(), Height(1)..=Height(1), |_| true).await?;
    Ok(oldest.first().is_none_or(|it| it.header().height >= next.height))
}

/// Whether a height between `last` and `next` is before `kept_from`, and may be of an earlier day than `next`.
fn may_skip_a_day(last: Option<&Header>, next: &Header, kept_from: Height) -> bool {
    last.map_or(Height(1), |it| it.height.next()) < next.height.min(kept_from)
        && last.is_none_or(|it| Day::of(it.time_ms) != Day::of(next.time_ms))
}

fn steps_to(previous: Option<&Header>, block: &WholeBlock) -> Vec<Step> {
    let has_messages = |applied: &Applied| block.carriers(applied).next().is_some();
    steps(previous, block.header(), &block.block.entries, has_messages)
}

/// Reads what the ledger sent between two headers, unless it is pruned. `None` if one lane has more
/// than `most_bytes`.
async fn read_sent(
    archive: &Archive,
    previous: Option<&Header>,
    header: &Header,
    most_bytes: usize,
) -> Result<Option<Vec<BatchWithProof>>, Error> {
    let lanes = peers(header).map(|it| read_lane(archive, previous, header, it, most_bytes));
    let lanes: Vec<_> = stream::iter(lanes).buffered(CONCURRENT_LANES).try_collect().await?;
    Ok(lanes.into_iter().collect::<Option<Vec<_>>>().map(|it| it.concat()))
}

async fn read_lane(
    archive: &Archive,
    previous: Option<&Header>,
    header: &Header,
    peer: LedgerId,
    most_bytes: usize,
) -> Result<Option<Vec<BatchWithProof>>, Error> {
    let (client, lane, head) =
        (&archive.client, archive.store.lane_to(peer), header.lane_head(peer));
    let (mut rest, mut batches, mut bytes) = (sent_between(previous, header, peer), Vec::new(), 0);
    check_extends(previous, peer, head)?;
    while !rest.is_empty() {
        if bytes > most_bytes {
            return Ok(None);
        }
        let batch = match client.sent_run(lane, rest.clone(), head, RUN_BYTES).await {
            Err(ClientError::Ledger(LedgerError::Pruned)) => {
                let pruned = client.pruned_from(lane, rest.start, head).await?;
                // A replica that answered too late for the read may still have them.
                rest.start =
                    Some(pruned.end).filter(|_| !pruned.is_empty()).ok_or(LedgerError::Pruned)?;
                continue;
            }
            read => read?,
        };
        if let Some(before) = batch.proof.frontier(rest.start.0) {
            check_extends(previous, peer, before.head())?;
        }
        (rest.start, bytes) = (batch.messages.end(), bytes + batch.messages.packed().len());
        batches.push(batch);
    }
    Ok(Some(batches))
}

/// Fails if a `head` of the lane to `peer` is no longer than that in the header `previous`, and is another.
fn check_extends(previous: Option<&Header>, peer: LedgerId, head: TreeHead) -> Result<(), Error> {
    let contradicts =
        |it: &&Header| head.size <= it.lane_head(peer).size && head != it.lane_head(peer);
    previous.filter(contradicts).map_or(Ok(()), |it| Err(Error::Diverged(it.height)))
}

/// Finds the messages and a valid certificate for each run that `block` has applied.
async fn verify_inbound(
    archive: &Archive,
    previous: Option<&Header>,
    block: &WholeBlock,
) -> Result<PageBlock, Error> {
    let (header, events) = (block.header(), &block.block.entries);
    let forks = |it: &&Header| has_other_parent(it, header) || goes_back(it, header, events);
    if let Some(it) = previous.filter(forks) {
        return Err(Error::Diverged(it.height));
    }
    let (steps, mut applied) = (steps_to(previous, block), BTreeMap::new());
    let indexes = steps.iter().filter_map(|it| match *it {
        Step::Applied { index, .. } => Some(index),
        _ => None,
    });
    let indexes = Vec::from_iter(indexes);
    for (index, receipt) in indexes.iter().zip(block.receipts(&indexes)) {
        let LedgerEvent::Applied(event) = &receipt.event else { continue };
        let (messages, certificate, range_proof) = carried(archive, block, event).await?;
        applied.insert(*index, (messages, AppliedProof { receipt, certificate, range_proof }));
    }
    Ok(PageBlock { header: block.block.finality.proof().clone(), steps, applied })
}

/// A block may also hold a copy of a delivery with an invalid certificate, which execution has skipped.
/// The messages rest on the block's header, so they are stored even if no ledger shows their committee
/// yet. They can be proved once one has.
async fn carried(
    archive: &Archive,
    block: &WholeBlock,
    event: &Applied,
) -> Result<(MessageBatch, Certificate, RangeProof), Error> {
    let (mut best, mut is_chained) = (None, false);
    for delivery in block.carriers(event) {
        match archive.committees.is_valid(&delivery.certificate).await? {
            Some(true) => (best, is_chained) = (Some(delivery), true),
            Some(false) => {}
            None => best = best.or(Some(delivery)),
        }
    }
    if let Some(delivery) = best.filter(|_| !is_chained) {
        archive.committees.find_later(&delivery.certificate).await?;
    }
    let found = best.and_then(|delivery| {
        let BatchWithProof { messages, proof } = match delivery.range() == event.sequences {
            true => delivery.batch.clone(),
            false => delivery.batch.part(&event.head, event.sequences.clone())?,
        };
        Some((messages, delivery.certificate.clone(), proof))
    });
    let why = || format!("block {} came without a valid certificate", block.header().height);
    found.ok_or_else(|| LedgerError::Unavailable(why()).into())
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::testing::Testnet;

    use super::*;

    #[test]
    fn only_a_released_height_of_another_day_can_hide_the_day_of_a_send() {
        let any = Testnet::new(4, 2).source(LedgerId(0)).cut();
        let at = |height, time_ms| Header { height: Height(height), time_ms, ..any.clone() };
        let midnight = Day::of(0).period().end;
        let (last, next) = (at(10, midnight - 1), at(20, midnight));
        assert!(may_skip_a_day(Some(&last), &next, Height(12)));
        assert!(!may_skip_a_day(Some(&last), &next, Height(11)), "they were idle");
        assert!(!may_skip_a_day(Some(&last), &at(11, midnight), Height(30)), "none is between");
        assert!(!may_skip_a_day(Some(&last), &at(20, midnight - 1), Height(30)), "it is one day");
        assert!(may_skip_a_day(None, &next, Height(2)));
        assert!(!may_skip_a_day(None, &next, Height(0)), "the ledger has released nothing");
    }
}
