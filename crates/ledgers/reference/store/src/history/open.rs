//! Opens the history on disk, recovers its newest segment, and reports any gap as corruption.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::{Mutex, RwLock};
use tidewater_protocol::Height;

use super::segment::{self, Commit, Index, IndexedRecord, Outcomes, Scan, Segment};
use super::{Active, History, HistoryView, Key};
use crate::log::Log;
use crate::volume::{Kind, Volume};
use crate::{Error, Options, Result};

impl History {
    pub fn open(volume: Volume, options: Options) -> Result<Self> {
        let firsts: Vec<u64> = volume.list::<1>(Kind::History)?.concat();
        let mut ends: BTreeMap<u64, u64> =
            volume.list::<2>(Kind::Index)?.into_iter().map(Into::into).collect();
        let mut segments = Vec::new();
        for pair in firsts.windows(2) {
            let (index, end) = match ends.remove(&pair[0]) {
                Some(end) => (Index::File(volume.name(Kind::Index, &[pair[0], end])), end),
                None => rebuild_index(&volume, pair[0])?,
            };
            let segment = Segment::new(&volume, Height(pair[0]), index);
            if end != pair[1] {
                return Err(Error::corrupt(&segment.name, "the segment after it is missing"));
            }
            segment.write_index(Height(end))?;
            segments.push(Arc::new(segment));
        }
        // An index is written only once a later segment is durable, and is removed before its own
        // segment.
        if let Some(orphan) = ends.pop_first() {
            let name = volume.name(Kind::Index, &<[u64; 2]>::from(orphan));
            return Err(Error::corrupt(&name, "history that it follows or precedes is missing"));
        }

        let mut view = HistoryView::default();
        let mut active = None;
        if let Some(&first) = firsts.last() {
            let (recovered, newest) = recover(&volume, Height(first))?;
            segments.push(recovered.segment.clone());
            active = Some(recovered);
            view = HistoryView {
                segments: Arc::new(segments),
                committed: newest.header.height,
                tip: Some(newest.header.digest()),
                first_unsealed: newest.first_unsealed,
                ..view
            };
        }
        let (active, view) = (Mutex::new(active), RwLock::new(view));
        let history = Self { volume, options, active, maintenance: Mutex::new(()), view };
        history.advance_first_unsealed()?;
        let HistoryView { first_unsealed, committed, .. } = history.view();
        (first_unsealed.0..=committed.0).try_for_each(|height| history.note_gap(Height(height)))?;
        Ok(history)
    }

    /// Opens a damaged history for reading. Reads by height need no index file, and the result may
    /// have gaps.
    pub fn salvage(volume: Volume, options: Options) -> Result<Self> {
        let (mut view, mut segments) = (HistoryView::default(), Vec::new());
        let indexes = volume.list::<2>(Kind::Index)?;
        for first in volume.list::<1>(Kind::History)?.concat() {
            let index = indexes.iter().find(|it| it[0] == first);
            let mut unindexed = None;
            let readable = view.first_unreadable.get_or_insert(Height(first));
            let (file, mut rows) =
                (volume.open(&volume.name(Kind::History, &[first]))?, Vec::new());
            Log::salvage(&file, |offset, payload| match IndexedRecord::read(&file, payload) {
                Some(IndexedRecord::Outcomes(bytes)) => {
                    unindexed = index.is_none().then_some((offset, bytes));
                }
                Some(IndexedRecord::Commit { height, outcomes }) => {
                    let mut is_indexed = index.is_some();
                    if let Some((_, bytes)) = unindexed.take_if(|(at, _)| *at == outcomes)
                        && let Ok(Outcomes { events, notices }) = file.decode(bytes)
                    {
                        rows.extend(segment::rows(&events, &notices, height));
                        is_indexed = true;
                    }
                    readable.0 += u64::from(is_indexed && *readable == height);
                    view.committed = view.committed.max(height);
                    rows.push((Key::commit(height), offset));
                }
                Some(IndexedRecord::Seal(height)) => {
                    view.first_unsealed = view.first_unsealed.max(height.next());
                    rows.push((Key::seal(height), offset));
                }
                None => {}
            })?;
            let mut segment =
                Segment::new(&volume, Height(first), Index::Memory(Default::default()));
            segment.event_index = index.map(|it| volume.name(Kind::Index, it));
            segment.extend(rows);
            segments.push(Arc::new(segment));
        }
        let view =
            RwLock::new(HistoryView { segments: Arc::new(segments), is_salvaged: true, ..view });
        Ok(Self { volume, options, active: Mutex::default(), maintenance: Mutex::default(), view })
    }
}

fn rebuild_index(volume: &Volume, first: u64) -> Result<(Index, u64)> {
    let (file, mut scan) = (volume.open(&volume.name(Kind::History, &[first]))?, Scan::default());
    Log::replay(&file, |offset, payload| scan.visit(&file, offset, payload))?;
    let newest = scan.newest.ok_or_else(|| file.damaged(0))?;
    Ok((Index::Memory(scan.rows), newest.header.height.0.saturating_add(1)))
}

fn recover(volume: &Volume, first: Height) -> Result<(Active, Commit)> {
    let (file, mut scan) = (volume.open(&volume.name(Kind::History, &[first.0]))?, Scan::default());
    let log = Log::recover(file.clone(), |offset, payload| scan.visit(&file, offset, payload))?;
    let newest = scan.newest.ok_or_else(|| file.damaged(0))?;
    let segment = Arc::new(Segment::new(volume, first, Index::Memory(scan.rows)));
    let Commit { header, location, .. } = &segment.stored(first)?.commit;
    let (began_ms, block_segment) = (header.time_ms, location.map(|it| it.segment));
    Ok((Active { log, segment, began_ms, block_segment }, newest))
}
