//! Opens a lane at the position in a snapshot, and discards whatever was written after it.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use tidewater_protocol::Lane;

use super::archive::ChunkFile;
use super::lane::{Active, LaneLog, LanePosition, Tail, chunk_name};
use super::page::{MESSAGES, Page};
use super::reader::Reader;
use crate::log::Log;
use crate::volume::{Kind, Volume};
use crate::{Error, Result};

impl LanePosition {
    /// The positions at which the segments of `lane` begin, as far as they can be read, newest first.
    pub fn of_segments(volume: &Volume, lane: Lane) -> Vec<Self> {
        let start = |numbers: [u64; 2]| {
            let file = volume.open(&volume.name(Kind::Pages, &numbers)).ok()?;
            let before = tidewater_protocol::Reader::new(file.payload(0).ok()?.0).read().ok()?;
            Some(Self::at(lane, before))
        };
        let segments = volume.list(Kind::Pages).unwrap_or_default().into_iter().rev();
        segments.filter(|[to, _]| *to == u64::from(lane.destination.0)).filter_map(start).collect()
    }
}

impl LaneLog {
    pub fn open(volume: Volume, segment_bytes: u64, position: LanePosition) -> Result<Self> {
        let (lane, start) = (position.batch.lane(), position.before.size());
        let fits =
            start % MESSAGES == 0 && start < u64::MAX / 4 && position.batch.first().0 == start;
        if !fits || position.batch.len() as u64 >= MESSAGES {
            return Err(Error::corrupt("the snapshot", format!("lane {lane} ends in no page")));
        }
        let mut open = Page::new(lane, position.before);
        open.extend(&position.batch);
        open.boundaries = position.boundaries;

        let destination = u64::from(lane.destination.0);
        let marked = |&[to, first]: &[u64; 2]| to == destination && first < open.number();
        let segments: VecDeque<_> =
            volume.list(Kind::Pages)?.into_iter().filter(marked).map(|[_, first]| first).collect();
        for kind in [Kind::Pages, Kind::Offsets] {
            for [to, first] in volume.list(kind)? {
                if to == destination && segments.binary_search(&first).is_err() {
                    volume.remove(&volume.name(kind, &[to, first]))?;
                }
            }
        }

        let (last, pages) = (segments.back().copied(), open.number());
        let archive = open_archive(&volume, lane, segments.front().copied().unwrap_or(pages))?;
        let (recent, open) = (VecDeque::new(), Arc::new(open));
        let tail = Tail { archive, segments, recent, open, weight: 0 };
        let log = Self { volume, lane, segment_bytes, writer: Mutex::default(), tail: tail.into() };
        if let Some(first) = last {
            let end = Reader::new(&log).end_of(pages - 1)?;
            let [file, offsets] = log.names(first).map(|name| log.volume.open(&name));
            let (file, offsets) = (file?, offsets?);
            file.truncate_and_sync(end)?;
            offsets.truncate_and_sync((pages - first) * 8)?;
            log.writer.lock().active = Some(Active { first, pages: Log::at(file, end), offsets });
        }
        Ok(log)
    }
}

/// Finds the consecutive chunks that end at page `end`, and removes any others that a crash left
/// behind.
fn open_archive(volume: &Volume, lane: Lane, mut end: u64) -> Result<VecDeque<ChunkFile>> {
    let mut archive = VecDeque::new();
    let files = volume.list(Kind::Archive)?.into_iter().rev();
    for [_, first, last, pruned_ms] in files.filter(|it| it[0] == u64::from(lane.destination.0)) {
        let file = ChunkFile { pages: first..last, pruned_ms };
        if last == end && first < end {
            end = first;
            archive.push_front(file);
        } else {
            volume.remove(&chunk_name(volume, lane, &file))?;
        }
    }
    Ok(archive)
}
