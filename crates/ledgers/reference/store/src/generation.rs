//! A generation: a history, an outbox and snapshots that belong together. A state sync replaces all
//! three at once.
//!
//! Each part checks itself when it is opened. This module checks them against each other, because a
//! backup of a live directory can capture them at different moments.

use tidewater_protocol::{Frontier, Header, Height, Lane, LedgerId};

use crate::history::History;
use crate::outbox::{self, LaneLog, LanePosition};
use crate::snapshots::{Manifest, Snapshots, WriteSpeed};
use crate::volume::{PERMANENT, Volume};
use crate::{Error, Lookup, Options, Result};

pub struct Generation {
    pub volume: Volume,
    pub history: History,
    /// The outbound lanes, by destination.
    pub lanes: Vec<LaneLog>,
    pub snapshots: Snapshots,
}

impl Generation {
    pub fn open(volume: Volume, options: Options) -> Result<Self> {
        let history = History::open(volume.clone(), options)?;
        let snapshots = Snapshots::open(volume.clone())?;
        let corrupt = |problem| Error::corrupt("the folder", problem);
        let lanes = (0..options.ledgers)
            .map(|destination| Lane { source: options.ledger, destination: LedgerId(destination) });
        let positions = match snapshots.newest() {
            Some(newest) => newest.positions()?,
            None if volume.generation == PERMANENT + 1 && history.view().oldest() == Height(1) => {
                lanes.clone().map(|lane| LanePosition::at(lane, Frontier::new())).collect()
            }
            None => return Err(corrupt("neither a snapshot nor the first block is there")),
        };
        if !positions.iter().map(|position| position.batch.lane()).eq(lanes) {
            return Err(corrupt("the snapshot has other lanes than the ledger"));
        }
        let open = |position| LaneLog::open(volume.clone(), options.segment_bytes, position);
        let lanes = positions.into_iter().map(open).collect::<Result<_>>()?;

        let generation = Self { volume, history, lanes, snapshots };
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
        let lane = |destination: u16| {
            let newest_first = snapshots.kept().into_iter().rev();
            let positions = newest_first
                .filter_map(|it| it.positions().ok()?.into_iter().nth(destination.into()));
            let lane = Lane { source: options.ledger, destination: LedgerId(destination) };
            positions
                .flat_map(open)
                .next()
                .map_or_else(|| open(LanePosition::at(lane, Frontier::new())), Ok)
        };
        let lanes = (0..options.ledgers).map(lane).collect::<Result<_>>()?;
        Ok(Self { volume, history, lanes, snapshots })
    }

    /// For each lane, the first message that a replica at this header must hold.
    fn needed(
        &self,
        header: &Header,
        acknowledged: &[u64],
    ) -> impl Iterator<Item = (&LaneLog, u64)> {
        let counts = header.outbound.iter().zip(acknowledged);
        self.lanes.iter().zip(counts.map(|(head, &count)| outbox::first_needed(count, head.size)))
    }

    pub fn sync_lanes(&self) -> Result<Vec<LanePosition>> {
        self.lanes.iter().map(LaneLog::sync).collect()
    }

    pub fn save_snapshot(&self, height: Height, state: &[u8]) -> Result<()> {
        if self.snapshots.newest().is_some_and(|newest| newest.manifest.height >= height) {
            return Ok(());
        }
        let Lookup::Found(stored) = self.history.view().stored(height)? else {
            return Err(Error::OutOfOrder { height, missing: "its commit" });
        };
        let (header, acknowledged) = (stored.commit.header, stored.commit.acknowledged);
        if self.lanes.iter().zip(&header.outbound).any(|(lane, head)| lane.size() < head.size) {
            return Err(Error::OutOfOrder { height, missing: "its replay" });
        }
        // Replay begins after the snapshot, so an earlier finality proof that was lost would never
        // be rebuilt.
        self.history.sync()?;
        let manifest = Manifest::new(height, header.digest(), acknowledged, state);
        self.snapshots.save(&manifest, state, &self.sync_lanes()?, WriteSpeed::Throttled)
    }

    /// Prunes the history that is older than both `horizon_ms` and the older snapshot. A message is
    /// pruned once the history of its acknowledgement has been.
    pub fn prune(&self, horizon_ms: u64, keep: &[LedgerId]) -> Result<()> {
        let Some(older) = self.snapshots.kept().into_iter().next() else { return Ok(()) };
        self.history.prune(older.manifest.height, horizon_ms)?;
        let view = self.history.view();
        match view.stored(view.oldest())?.map(|stored| stored.commit) {
            Lookup::Found(oldest) if oldest.header.time_ms <= horizon_ms => self
                .needed(&oldest.header, &oldest.acknowledged)
                .zip(0..)
                .filter(|(_, destination)| !keep.contains(&LedgerId(*destination)))
                .try_for_each(|((lane, needed), _)| lane.prune(needed, horizon_ms)),
            _ => Ok(()),
        }
    }
}
