//! Copies each inbound lane's part of the blocks that are about to be pruned to the inbox archive.

use std::ops::Range;

use bytes::Bytes;
use tidewater_ledger_state::LaneExcerpt;
use tidewater_ledger_state::inbox_archive::{InboxRecord, lane_position, lanes_to_archive};
use tidewater_protocol::{Encode, Era, Header, Height, LedgerId, Narrow};

use crate::volume::PERMANENT;
use crate::{Result, Store};

/// The most blocks that one round of pruning archives, or that are searched for a peer.
const BLOCKS_PER_ROUND: u64 = 2048;
/// A segment of the archive is so much smaller than one of blocks, since each lane has its own.
const SEGMENT_DIVISOR: u64 = 8;

impl Store {
    /// The encoded [`InboxRecord`]s of `source` from the block at `from` on, until they exceed `max_bytes`.
    pub fn inbox_records(
        &self,
        source: LedgerId,
        from: Height,
        max_bytes: usize,
    ) -> Result<Vec<Bytes>> {
        let records = self.read_inbox(source, &(from..Height(u64::MAX)), max_bytes)?;
        Ok(records.into_iter().map(|(_, record)| record).collect())
    }

    fn read_inbox(
        &self,
        source: LedgerId,
        heights: &Range<Height>,
        max_bytes: usize,
    ) -> Result<Vec<(Height, Bytes)>> {
        self.root.read(|| self.inbox.read(self.blocks.volume(), source, heights, max_bytes))
    }

    /// The encoded records of `source` for a prefix of `heights`, and the end of that prefix. Those of
    /// blocks that are still kept are made on the spot, since the requester may keep fewer.
    pub(crate) fn inbox_page(
        &self,
        source: LedgerId,
        heights: Range<Height>,
        max_bytes: usize,
    ) -> Result<(Vec<Bytes>, Height)> {
        let oldest = self.oldest();
        let (found, mut records): (Vec<_>, Vec<_>) =
            self.read_inbox(source, &heights, max_bytes)?.into_iter().unzip();
        let mut next = found.last().map_or(heights.start, |it| it.next());
        let mut bytes: usize = records.iter().map(Bytes::len).sum();
        for _ in 0..BLOCKS_PER_ROUND {
            if bytes > max_bytes {
                break;
            }
            next = next.max(if oldest == Height(1) { oldest } else { oldest.next() });
            if next >= heights.end || next > self.committed() {
                return Ok((records, heights.end));
            }
            // A damaged block must not withhold the others. Reading it has stopped the store's writes.
            for (_, record) in self.records_at(next, source).unwrap_or_default() {
                bytes += records.push_mut(record.to_bytes()).len();
            }
            next = next.next();
        }
        Ok((records, next))
    }

    fn records_at(&self, height: Height, source: LedgerId) -> Result<Vec<(LedgerId, InboxRecord)>> {
        let parent = self.header(Height(height.0 - 1))?.found();
        match self.header(height)?.found().filter(|_| parent.is_some() || height == Height(1)) {
            Some(header) => self.records_of(&header, parent, &[source]),
            None => Ok(Vec::new()),
        }
    }

    /// Whether a state sync may have left a hole in the archive, about which the peers are yet to be asked.
    pub(crate) fn awaits_inbox(&self) -> bool {
        let current = self.current();
        self.options.keep_bytes > 0
            && current.volume.generation > PERMANENT + 1
            && self.oldest() > Height(1)
            && !current.backfilled.lock().has_inbox
    }

    /// Durably appends records that were fetched from the peers.
    pub(crate) fn extend_inbox(
        &self,
        source: LedgerId,
        records: impl Iterator<Item = InboxRecord>,
    ) -> Result<()> {
        let (_background, volume) = (self.background.lock(), self.blocks.volume());
        let records = records.map(|record| Ok(vec![(source, record)]));
        self.inbox.append(volume, self.options.segment_bytes / SEGMENT_DIVISOR, records)?;
        self.inbox.expire(volume, self.options.keep_bytes)
    }

    /// Archives some more of the blocks up to `first_kept`, and returns the height below which all may be
    /// pruned. That block is archived too, since a record needs its parent's header.
    pub(crate) fn archive_inbox(&self, first_kept: Height) -> Result<Height> {
        let (volume, keep_bytes, oldest) =
            (self.blocks.volume(), self.options.keep_bytes, self.oldest());
        self.inbox.expire(volume, keep_bytes)?;
        let mut reached = self.inbox.reached.lock();
        if first_kept <= oldest.max(*reached) {
            return Ok(first_kept);
        }
        let ends = self.header(first_kept)?.found().zip(self.header(self.committed())?.found());
        let sources =
            ends.map(|(kept, tip)| lanes_to_archive(&kept, &tip, keep_bytes)).unwrap_or_default();
        if sources.is_empty() {
            return Ok(first_kept);
        } else if self.awaits_inbox() {
            // The archive only grows at its end, so the older records must come first.
            return Ok(oldest);
        }
        let start = if oldest == Height(1) { *reached } else { oldest.max(*reached) };
        let end = first_kept.min(Height(start.0 + BLOCKS_PER_ROUND));
        let mut parent = if start < oldest { None } else { self.header(start)?.found() };
        let records = (start.0 + 1..=end.0).map(|height| {
            let Some(header) = self.header(Height(height))?.found() else { return Ok(Vec::new()) };
            self.records_of(&header, parent.replace(header.clone()), &sources)
        });
        self.inbox.append(volume, self.options.segment_bytes / SEGMENT_DIVISOR, records)?;
        *reached = end;
        Ok(end)
    }

    /// The records of the block with this `header`, for those of `sources` whose lanes it concerns.
    fn records_of(
        &self,
        header: &Header,
        parent: Option<Header>,
        sources: &[LedgerId],
    ) -> Result<Vec<(LedgerId, InboxRecord)>> {
        let before =
            |source| parent.as_ref().map(|it| lane_position(it, source)).unwrap_or_default();
        let has_moved = |source| before(source) != lane_position(header, source);
        // Only a restored ledger makes claims of lost transfers, which move no cursor.
        if header.era == Era(0) && !sources.iter().any(|it| has_moved(*it)) {
            return Ok(Vec::new());
        }
        // A block whose finality proof was skipped leaves a gap, which its reader sees.
        let record = self.record(header.height)?.found();
        let Some((signed, events)) = record.and_then(|it| Some((it.finality?, it.events))) else {
            return Ok(Vec::new());
        };
        let is_concerned = |it: &LedgerId| {
            has_moved(*it) || events.iter().any(|event| LaneExcerpt::takes(*it, event))
        };
        let concerned = Vec::from_iter(sources.iter().copied().filter(is_concerned));
        if concerned.is_empty() {
            return Ok(Vec::new());
        }
        let Some(block) = self.block_at(header.height)?.found() else { return Ok(Vec::new()) };
        let record = |source| {
            let excerpt = LaneExcerpt::build(source, &events, block.deliveries());
            (
                source,
                InboxRecord {
                    signed_header: signed.narrowed(source),
                    before: before(source),
                    excerpt,
                },
            )
        };
        Ok(concerned.into_iter().map(record).collect())
    }
}
