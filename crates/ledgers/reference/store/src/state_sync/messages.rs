//! Backfills the acknowledged messages from before a restored snapshot, newest first, so that a
//! source keeps them for the retention even after every replica has been through a state sync.
//!
//! Each range is proved under the tree at which the lane's stored messages begin, so one honest peer
//! is enough. The messages that were *sent* within the retention are required. Older ones may have
//! been acknowledged within it, which no header shows, or be kept by size, so they are fetched from any peer
//! that proves them. They are awaited while f + 1 peers hold them or may: a silent peer has not said that
//! it lacks them. A lane that may not be pruned awaits every peer. The backfill then counts as finished,
//! but a lane that has room goes on asking until every peer has answered.

use std::ops::Range;

use tidewater_protocol::{Genesis, Height, Lane, LedgerId, Sequence};

use super::peer_set::PeerSet;
use super::restore::verify_messages;
use super::{Backfill, Peers, Request};
use crate::outbox::{LaneLog, OlderSegment, PAGE_MESSAGES, Reader, first_needed};
use crate::{Result, Store};

/// The pages in a lane's first segment. Each later one has twice as many, until they are large.
const FIRST_SPAN: u64 = 16;

/// Extends each lane's messages backwards, once [`super::backfill`] has finished, and returns
/// whether the archive may be backfilled next. The lanes to the ledgers in `keep` may not be pruned.
/// An interruption keeps the segments that were fetched.
pub async fn backfill_messages(
    store: &Store,
    peers: &impl Peers,
    genesis: &Genesis,
    me: u16,
    now_ms: u64,
    keep: &[LedgerId],
) -> Result<bool> {
    let (sources, current) = (PeerSet::new(store, peers, genesis, me), store.current());
    if current.backfilled.lock().history == Backfill::Unfinished {
        return Ok(false);
    }
    let mut outcome = Backfill::Complete;
    let mut awaited = store.lanes_with_room()?;
    awaited.retain(|it| !current.backfilled.lock().exhausted.contains(it));
    for (destination, log) in (0..).map(LedgerId).zip(current.lanes()) {
        let (is_due, is_awaited) = (!log.has_archive(), awaited.contains(&destination));
        if log.oldest() == 0 || !(is_due || is_awaited) {
            continue;
        }
        let lane = Lane { source: store.options.ledger, destination };
        let required = first_required(store, destination, store.horizon_ms(now_ms))?;
        let backfill = LaneBackfill { store, sources: &sources, lane, log: &log };
        let end = backfill.run(required, keep.contains(&destination)).await?;
        if is_due && (log.oldest() > required || end == Backfill::Unfinished) {
            outcome = outcome.min(end);
        }
        if is_awaited && backfill.is_exhausted().await? {
            awaited.retain(|it| *it != destination);
            current.backfilled.lock().exhausted.push(destination);
        }
    }
    let backfilled = &mut *current.backfilled.lock();
    backfilled.awaits_peer = !awaited.is_empty();
    let best = &mut backfilled.messages;
    *best = outcome.max(*best);
    Ok(*best != Backfill::Unfinished)
}

/// The first message of a lane that is known to be within the retention.
pub fn first_required(store: &Store, destination: LedgerId, horizon_ms: u64) -> Result<u64> {
    store.root.read(|| {
        let view = store.current().history.view();
        let commit = |height| view.stored(Height(height)).map(|it| it.map(|it| it.commit).found());
        // A binary search for the newest height that is beyond the retention.
        let (mut low, mut high) = (view.oldest().0, view.committed.0);
        while low < high {
            let middle = low + (high - low).div_ceil(2);
            match commit(middle)?.is_some_and(|it| it.header.time_ms <= horizon_ms) {
                true => low = middle,
                false => high = middle - 1,
            }
        }
        let commit = commit(low)?.filter(|it| low > 1 || it.header.time_ms <= horizon_ms);
        let index = destination.index();
        let counts = commit.and_then(|it| {
            Some((*it.acknowledged.get(index)?, it.header.outbound.get(index)?.size))
        });
        Ok(match counts {
            None => 0,
            // A backfilled height does not say how many messages were acknowledged.
            Some((0, sent)) => first_needed(sent, sent),
            Some((acknowledged, sent)) => first_needed(acknowledged, sent),
        })
    })
}

struct LaneBackfill<'a, P> {
    store: &'a Store,
    sources: &'a PeerSet<'a, P>,
    lane: Lane,
    log: &'a LaneLog,
}

impl<P: Peers> LaneBackfill<'_, P> {
    /// Fetches segments until not even one more page can be had, and returns why. Messages before
    /// `required` are awaited only if f + 1 peers may have them, or if any may and the lane `is_kept`.
    async fn run(&self, required: u64, is_kept: bool) -> Result<Backfill> {
        let (mut span, mut may_grow) = (FIRST_SPAN, true);
        while let end @ 1.. = self.log.oldest() {
            let floor = if required < end { required } else { 0 };
            let first = end.saturating_sub(span.saturating_mul(PAGE_MESSAGES)).max(floor);
            let holders = if is_kept { 1 } else { self.sources.faults + 1 };
            let probe = self.request(first..first + 1);
            let (holding, silent) = match first >= required {
                true => (holders, 0),
                false => self.sources.count_holders(probe).await,
            };
            let fetched = match holding {
                0 => Err(Backfill::Unfinished),
                _ => self.fetch_segment(first..end).await?,
            };
            // No f peers can keep the backfill unfinished, by silence or by a false offer.
            let fetched = fetched
                .map_err(|why| if holding + silent < holders { Backfill::Complete } else { why });
            match fetched {
                Ok(bytes) if may_grow && bytes < self.store.options.segment_bytes / 2 => span *= 2,
                Ok(_) => {}
                Err(why) if end - first == PAGE_MESSAGES => return Ok(why),
                // The peers' messages may begin within the range.
                Err(_) => (span, may_grow) = ((end - first) / PAGE_MESSAGES / 2, false),
            }
        }
        Ok(Backfill::Complete)
    }

    /// Whether the lane has its first message, or every peer answers without the whole page before the
    /// oldest. A part is of no use, and a store with a gap may offer one for good.
    async fn is_exhausted(&self) -> Result<bool> {
        let end = self.log.oldest();
        let Some(first) = end.checked_sub(PAGE_MESSAGES) else { return Ok(true) };
        Ok(self.fetch_segment(first..end).await? == Err(Backfill::Gap))
    }

    /// Fetches and stores whole pages that end at the lane's oldest. Returns their size.
    async fn fetch_segment(&self, range: Range<u64>) -> Result<Result<u64, Backfill>> {
        let start = self.store.root.read(|| {
            self.is_current().then(|| Reader::new(self.log).before_oldest()).transpose()
        })?;
        let Some(start) = start else { return Ok(Err(Backfill::Unfinished)) };
        let (head, mut segment, mut next) = (start.head(), None, range.start);
        while next < range.end {
            let verify = |response| verify_messages(response, self.lane, next, &head);
            let fetched = self.sources.fetch_older(self.request(next..range.end), verify).await;
            let (before, proven) = match fetched {
                Ok(verified) => verified,
                Err(why) => {
                    return segment.map_or(Ok(()), OlderSegment::discard).map(|()| Err(why));
                }
            };
            match &mut segment {
                Some(segment) => segment,
                None => segment.insert(OlderSegment::create(self.log, before)?),
            }
            .append(&proven.messages)?;
            next = proven.messages.end().0;
        }
        let _background = self.store.background.lock();
        let bytes = match segment {
            Some(segment) if self.is_current() => segment.prepend()?,
            other => other.map(OlderSegment::discard).transpose().map(|_| None)?,
        };
        Ok(bytes.ok_or(Backfill::Unfinished))
    }

    /// Whether no state sync has replaced the lane meanwhile.
    fn is_current(&self) -> bool {
        let current = self.store.current().lane(self.lane.destination);
        current.is_some_and(|it| std::ptr::eq(&*it, self.log))
    }

    fn request(&self, range: Range<u64>) -> Request {
        let range = Sequence(range.start)..Sequence(range.end);
        Request::Messages { destination: self.lane.destination, range }
    }
}
