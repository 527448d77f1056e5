//! A generation: a history, an outbox and snapshots that belong together. A state sync replaces all
//! three at once.
//!
//! Each part checks itself when it is opened. This module checks them against each other, because a
//! backup of a live directory can capture them at different moments.

use std::cmp::Reverse;
use std::sync::Arc;

use parking_lot::{Mutex, RwLock};
use tidewater_protocol::{Frontier, Header, Height, Lane, LedgerId};

use crate::backfill_progress::Backfilled;
use crate::history::History;
use crate::leases::Leases;
use crate::outbox::{self, LaneLog, LanePosition};
use crate::snapshots::{Manifest, Snapshots, WriteSpeed};
use crate::volume::{Kind, PERMANENT, Volume};
use crate::{Error, Lookup, Options, Result};

pub struct Generation {
    pub volume: Volume,
    pub history: History,
    /// The outbound lanes, by destination. The list grows when a ledger joins.
    lanes: RwLock<Vec<Arc<LaneLog>>>,
    pub snapshots: Snapshots,
    pub leases: Leases,
    pub backfilled: Mutex<Backfilled>,
}

impl Generation {
    pub fn open(volume: Volume, options: Options) -> Result<Self> {
        let history = History::open(volume.clone(), options)?;
        let snapshots = Snapshots::open(volume.clone())?;
        let corrupt = |problem| Error::corrupt("the folder", problem);
        let lane =
            |destination| Lane { source: options.ledger, destination: LedgerId(destination) };
        let positions = match snapshots.newest() {
            Some(newest) => newest.positions()?,
            None if volume.generation == PERMANENT + 1 && history.view().oldest() == Height(1) => {
                (0..options.ledgers).map(|it| LanePosition::at(lane(it), Frontier::new())).collect()
            }
            None => return Err(corrupt("neither a snapshot nor the first block is there")),
        };
        if !positions.iter().zip(0..).all(|(position, to)| position.batch.lane() == lane(to)) {
            return Err(corrupt("the snapshot has other lanes than the ledger"));
        }
        let open = |position| LaneLog::open(volume.clone(), options.segment_bytes, position);
        let lanes =
            positions.into_iter().map(|it| open(it).map(Arc::new)).collect::<Result<_>>()?;

        let generation = Self {
            volume,
            history,
            lanes: RwLock::new(lanes),
            snapshots,
            leases: Leases::default(),
            backfilled: Mutex::default(),
        };
        for snapshot in generation.snapshots.kept() {
            let Manifest { height, header, acknowledged, .. } = &snapshot.manifest;
            let stored = generation.history.view().stored(*height)?.found();
            let commit =
                stored.map(|stored| stored.commit).filter(|at| at.header.digest() == *header);
            let commit = commit.ok_or_else(|| corrupt("the history does not reach a snapshot"))?;
            let mut lanes = generation.needed(&commit.header, acknowledged);
            if lanes.any(|(lane, needed)| lane.oldest() > needed) {
                return Err(corrupt("unacknowledged messages are missing"));
            }
        }
        Ok(generation)
    }

    /// Opens the intact parts of a damaged generation, on a read-only volume.
    pub fn salvage(volume: Volume, options: Options) -> Result<Self> {
        let history = History::salvage(volume.clone(), options)?;
        let snapshots = Snapshots::salvage(volume.clone())?;
        let open = |position| LaneLog::open(volume.clone(), options.segment_bytes, position);
        let ends = || volume.open(&volume.name(Kind::Ends, &[]))?.get::<Vec<LanePosition>>(0);
        let lane = |destination: u16| {
            let lists = snapshots.kept().into_iter().map(|it| it.positions()).chain([ends()]);
            let mut positions =
                Vec::from_iter(lists.filter_map(|it| it.ok()?.into_iter().nth(destination.into())));
            positions.sort_by_key(|it| Reverse(it.batch.end()));
            let lane = Lane { source: options.ledger, destination: LedgerId(destination) };
            // If the pages at those positions are damaged, the lane ends where a segment does.
            let starts =
                std::iter::once_with(|| LanePosition::of_segments(&volume, lane)).flatten();
            let mut opened = positions.into_iter().chain(starts).flat_map(open);
            opened.next().map_or_else(|| open(LanePosition::at(lane, Frontier::new())), Ok)
        };
        let counts = snapshots.kept().into_iter().map(|it| it.manifest.acknowledged.len());
        let counts = counts.chain(ends().map(|it| it.len())).map(|it| it as u16);
        let ledgers = counts.fold(options.ledgers, u16::max);
        let lanes = (0..ledgers).map(|it| lane(it).map(Arc::new)).collect::<Result<_>>()?;
        Ok(Self {
            volume,
            history,
            lanes: RwLock::new(lanes),
            snapshots,
            leases: Leases::default(),
            backfilled: Mutex::default(),
        })
    }

    /// The outbound lanes, by destination.
    pub fn lanes(&self) -> Vec<Arc<LaneLog>> {
        self.lanes.read().clone()
    }

    /// The lane to `destination`.
    pub fn lane(&self, destination: LedgerId) -> Option<Arc<LaneLog>> {
        self.lanes.read().get(destination.index()).cloned()
    }

    /// Opens an empty lane for each destination that `header` is the first to list. The caller holds
    /// the lock for commits. A lane that the newest snapshot lacks is rebuilt by the replay.
    pub fn add_lanes(&self, header: &Header, options: &Options) -> Result<()> {
        let known = self.lanes.read().len();
        for destination in (known..header.outbound.len()).map(|it| LedgerId(it as u16)) {
            let empty =
                LanePosition::at(Lane { source: header.ledger, destination }, Frontier::new());
            let lane = LaneLog::open(self.volume.clone(), options.segment_bytes, empty)?;
            self.lanes.write().push(Arc::new(lane));
        }
        Ok(())
    }

    /// For each lane, the first message that a replica at this header must hold.
    fn needed(
        &self,
        header: &Header,
        acknowledged: &[u64],
    ) -> impl Iterator<Item = (Arc<LaneLog>, u64)> {
        let counts = header.outbound.iter().zip(acknowledged);
        self.lanes()
            .into_iter()
            .zip(counts.map(|(head, &count)| outbox::first_needed(count, head.size)))
    }

    pub fn sync_lanes(&self) -> Result<Vec<LanePosition>> {
        self.lanes().iter().map(|lane| lane.sync()).collect()
    }

    pub fn save_snapshot(&self, height: Height, state: &[u8]) -> Result<()> {
        if self.snapshots.newest().is_some_and(|newest| newest.manifest.height >= height) {
            return Ok(());
        }
        let Lookup::Found(stored) = self.history.view().stored(height)? else {
            return Err(Error::OutOfOrder { height, missing: "its commit" });
        };
        let (header, acknowledged) = (stored.commit.header, stored.commit.acknowledged);
        let size = |destination| self.lane(LedgerId(destination)).map(|lane| lane.size());
        if header.outbound.iter().zip(0..).any(|(head, to)| size(to) < Some(head.size)) {
            return Err(Error::OutOfOrder { height, missing: "its replay" });
        }
        // Replay begins after the snapshot, so an earlier finality proof that was lost would never
        // be rebuilt.
        self.history.sync()?;
        let manifest = Manifest::new(height, header.digest(), acknowledged, state);
        self.snapshots.save(&manifest, state, &self.sync_lanes()?, WriteSpeed::Throttled)
    }

    /// The height of the older snapshot, or the oldest that a peer has leased. `None` before the first
    /// snapshot.
    fn needed_from(&self) -> Option<Height> {
        let older = self.snapshots.kept().first()?.manifest.height;
        Some(self.leases.needed_from().map_or(older, |leased| leased.min(older)))
    }

    /// The oldest block that [`Self::prune`] would leave.
    pub fn first_kept_block(&self, horizon_ms: u64, first_block: Height) -> Result<Height> {
        let Some(needed) = self.needed_from() else { return Ok(Height(0)) };
        self.history.first_kept(needed.min(first_block), horizon_ms)
    }

    /// Prunes the history that is older than both `horizon_ms` and [`Self::needed_from`]. A message is
    /// pruned once the history of its acknowledgement has been, unless its lane is `kept_from` it on.
    /// The blocks from `first_block` on stay, but keep no message.
    pub fn prune(
        &self,
        horizon_ms: u64,
        first_block: Height,
        kept_from: impl Fn(LedgerId) -> u64,
    ) -> Result<()> {
        let Some(needed) = self.needed_from() else { return Ok(()) };
        let retained = self.history.prune(needed, horizon_ms, first_block)?;
        let view = self.history.view();
        match view.stored(retained.max(view.oldest()))?.map(|stored| stored.commit) {
            Lookup::Found(oldest) if oldest.header.time_ms <= horizon_ms => self
                .needed(&oldest.header, &oldest.acknowledged)
                .zip(0..)
                .try_for_each(|((lane, needed), to)| {
                    lane.prune(needed.min(kept_from(LedgerId(to))), horizon_ms)
                }),
            _ => Ok(()),
        }
    }
}
