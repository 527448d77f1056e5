//! The history: the header, events and finality proof of each final block, for consecutive heights.
//!
//! A commit is visible only once it is durable. Recovery reads only the newest segment, and any
//! whose index had not been written yet, however long the history is.

mod index;
mod key;
mod open;
mod rows;
mod segment;
mod view;

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use tidewater_ledger_state::{Block, ExecutedBlock};
use tidewater_protocol::{Height, SignedHeader};

use self::segment::{Commit, Index, Segment, SegmentWriter};
pub use self::segment::{Outcomes, StoredCommit};
pub use self::view::HistoryView;
use crate::block_log::BlockLocation;
use crate::log::Log;
use crate::volume::Volume;
use crate::{Error, Lookup, Options, Result};
pub use key::Key;

/// Indexes are normally written in the background. If this many are still in memory, a commit
/// writes them.
const MAX_INDEXES_IN_MEMORY: usize = 4;
/// A segment ends by age only once so many of its size would fill [`Options::keep_bytes`].
const KEPT_SEGMENTS: u64 = 64;

pub struct History {
    volume: Volume,
    options: Options,
    active: Mutex<Option<Active>>,
    /// The lock that is held while anything but the newest segment changes.
    maintenance: Mutex<()>,
    view: RwLock<HistoryView>,
}

struct Active {
    log: Log,
    segment: Arc<Segment>,
    began_ms: u64,
    /// The segment of the block log that has its first block.
    block_segment: Option<u64>,
}

/// A sealed block from a peer, after verification.
pub struct VerifiedBlock {
    pub finality: SignedHeader,
    pub block: Block,
    pub outcomes: Outcomes,
    pub acknowledged: Vec<u64>,
}

impl History {
    pub fn view(&self) -> HistoryView {
        self.view.read().clone()
    }

    /// Commits the next heights with one sync. The caller has checked their order.
    pub fn append(
        &self,
        batch: &[(&ExecutedBlock, BlockLocation)],
        decision: &Bytes,
    ) -> Result<()> {
        let (Some((first, location)), Some((last, _))) = (batch.first(), batch.last()) else {
            return Ok(());
        };
        let mut active = self.active.lock();
        let (began_ms, block_segment) = (first.header.time_ms, Some(location.segment));
        // Blocks are pruned only with their history, so a segment ends with that of its blocks.
        let is_new = !active
            .as_ref()
            .is_some_and(|now| block_segment <= now.block_segment && self.has_room(now, began_ms));
        let active = match &mut *active {
            Some(active) if !is_new => active,
            full => {
                full.as_mut().map(|full| full.log.sync()).transpose()?;
                let index = Index::Memory(Default::default());
                let segment = Arc::new(Segment::new(&self.volume, first.header.height, index));
                let log = Log::create(&self.volume, &segment.name)?;
                full.insert(Active { log, segment, began_ms, block_segment })
            }
        };
        let first_unsealed = self.view.read().first_unsealed;
        let mut writer = SegmentWriter { log: &mut active.log, rows: Vec::new() };
        for &(executed, location) in batch {
            let ExecutedBlock { header, events, notices, acknowledged, .. } = executed;
            let (header, acknowledged, location) =
                (header.clone(), acknowledged.clone(), Some(location));
            let decision = decision.clone();
            let mut commit =
                Commit { header, acknowledged, first_unsealed, location, outcomes: 0, decision };
            writer.commit(&mut commit, events, notices);
        }
        writer.log.sync()?;
        active.segment.extend(writer.rows);

        let mut view = self.view.write();
        view.committed = last.header.height;
        view.tip = Some(last.header.digest());
        if is_new {
            Arc::make_mut(&mut view.segments).push(active.segment.clone());
            let lagging = view
                .segments
                .iter()
                .rev()
                .nth(MAX_INDEXES_IN_MEMORY)
                .is_some_and(|s| !s.is_index_on_disk());
            drop(view);
            if lagging {
                self.write_indexes()?;
            }
        }
        Ok(())
    }

    /// Whether the active segment has room. Segments also end by age, or a quiet ledger could never
    /// prune. But a lookup may search every segment, so those that are kept by size must not be tiny.
    fn has_room(&self, active: &Active, time_ms: u64) -> bool {
        let Options { segment_bytes, retention_ms, keep_bytes, .. } = self.options;
        let is_young = time_ms.saturating_sub(active.began_ms) <= (retention_ms / 4).max(1000);
        let bytes = active.log.end();
        bytes < segment_bytes / 4 && (is_young || bytes < keep_bytes / KEPT_SEGMENTS)
    }

    pub fn seal(&self, finality: &SignedHeader) -> Result<()> {
        let height = finality.header.height;
        let mut active = self.active.lock();
        let sealed = self.volume.read(|| {
            let view = self.view();
            view.stored(height)?.try_map(|stored| Ok((stored, view.signatures(height)?.is_some())))
        })?;
        let active = match (sealed, &mut *active) {
            (Lookup::Found((stored, _)), _) if stored.commit.header != finality.header => {
                return Err(Error::Diverged { height });
            }
            (Lookup::Found((_, false)), Some(active)) => active,
            (Lookup::NotYet, _) => return Err(Error::OutOfOrder { height, missing: "its commit" }),
            _ => return Ok(()),
        };
        let mut writer = SegmentWriter { log: &mut active.log, rows: Vec::new() };
        writer.seal(height, finality.signatures.clone());
        writer.log.flush()?;
        active.segment.extend(writer.rows);
        self.advance_first_unsealed()?;
        self.note_gap(height)
    }

    /// Raises `after_gap` to `height`, if that is sealed and the height before it is not.
    fn note_gap(&self, height: Height) -> Result<()> {
        let view = self.view();
        let is_sealed = |height| self.volume.read(|| Ok(view.signatures(height)?.is_some()));
        if height > view.first_unsealed.max(view.after_gap)
            && is_sealed(height)?
            && !is_sealed(Height(height.0 - 1))?
        {
            self.view.write().after_gap = height;
        }
        Ok(())
    }

    /// Makes the seals since the last commit durable.
    pub fn sync(&self) -> Result<()> {
        self.active.lock().as_mut().map_or(Ok(()), |active| active.log.sync())
    }

    /// Advances `first_unsealed` past the heights that are sealed or pruned.
    fn advance_first_unsealed(&self) -> Result<()> {
        let reached = self.volume.read(|| {
            let view = self.view();
            let mut next = view.first_unsealed.max(view.oldest());
            while next <= view.committed && view.signatures(next)?.is_some() {
                next.0 += 1;
            }
            Ok(next)
        })?;
        let mut view = self.view.write();
        view.first_unsealed = view.first_unsealed.max(reached);
        Ok(())
    }

    /// Writes a complete segment from `heights`, oldest first, without adding it to any open
    /// history.
    pub fn write_segment(
        volume: &Volume,
        heights: &[VerifiedBlock],
    ) -> Result<Option<Arc<Segment>>> {
        let Some(oldest) = heights.first() else { return Ok(None) };
        let index = Index::Memory(Default::default());
        let segment = Segment::new(volume, oldest.finality.header.height, index);
        let mut writer =
            SegmentWriter { log: &mut Log::create(volume, &segment.name)?, rows: Vec::new() };
        for VerifiedBlock { finality, block, outcomes, acknowledged } in heights {
            let (header, acknowledged) = (finality.header.clone(), acknowledged.clone());
            let (first_unsealed, decision) = (header.height, Bytes::new());
            let mut commit = Commit {
                header,
                acknowledged,
                first_unsealed,
                location: None,
                outcomes: 0,
                decision,
            };
            writer.commit(&mut commit, &outcomes.events, &outcomes.notices);
            writer.block(block);
            writer.seal(finality.header.height, finality.signatures.clone());
            writer.log.sync_if_large()?;
        }
        writer.log.sync()?;
        segment.extend(writer.rows);
        Ok(Some(Arc::new(segment)))
    }

    /// Prepends older heights, and returns false if they no longer adjoin the oldest stored height.
    pub fn prepend(&self, heights: &[VerifiedBlock]) -> Result<bool> {
        let _maintenance = self.maintenance.lock();
        let end = self.view().oldest();
        if heights.last().is_some_and(|last| last.finality.header.height.0 + 1 == end.0)
            && let Some(segment) = Self::write_segment(&self.volume, heights)?
        {
            segment.write_index(end)?;
            Arc::make_mut(&mut self.view.write().segments).insert(0, segment);
            return Ok(true);
        }
        Ok(false)
    }

    pub fn write_indexes(&self) -> Result<()> {
        let _maintenance = self.maintenance.lock();
        self.view().segments.windows(2).try_for_each(|pair| pair[0].write_index(pair[1].first))
    }

    /// The first height of the oldest segment that has a height from `needed` on, or is newer than `horizon_ms`.
    pub fn first_kept(&self, needed: Height, horizon_ms: u64) -> Result<Height> {
        let segments = self.view().segments;
        Ok(segments
            .get(count_expired(&segments, needed, horizon_ms)?)
            .map_or(Height(0), |it| it.first))
    }

    /// Removes the segments that are entirely below `needed` and no newer than `horizon_ms`, except
    /// those with a height from `kept` on. Returns the height below which it would else have removed all.
    pub fn prune(&self, needed: Height, horizon_ms: u64, kept: Height) -> Result<Height> {
        let _maintenance = self.maintenance.lock();
        let segments = self.view().segments;
        let expired = count_expired(&segments, needed, horizon_ms)?;
        for pair in segments.windows(2).take(expired).take_while(|pair| pair[1].first <= kept) {
            Arc::make_mut(&mut self.view.write().segments).remove(0);
            pair[0].remove(pair[1].first)?;
            self.advance_first_unsealed()?;
        }
        Ok(if expired == 0 { Height(0) } else { segments[expired].first })
    }
}

/// How many of `segments` are entirely below `needed`, and no newer than `horizon_ms`.
fn count_expired(segments: &[Arc<Segment>], needed: Height, horizon_ms: u64) -> Result<usize> {
    let is_expired = |index: u64| {
        let next = &segments[index as usize + 1];
        Ok(next.first <= needed && next.stored(next.first)?.commit.header.time_ms <= horizon_ms)
    };
    let finished = segments.len().saturating_sub(1) as u64;
    Ok(index::partition_point(0..finished, is_expired)? as usize)
}
