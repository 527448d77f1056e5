//! The [inbox archive](tidewater_ledger_state::inbox_archive) of a replica: for each source, a log of
//! records in segments, which is filled from the blocks just before they are pruned.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Range;

use bytes::Bytes;
use parking_lot::Mutex;
use tidewater_ledger_state::Extent;
use tidewater_ledger_state::inbox_archive::{InboxRecord, first_archived_heights};
use tidewater_protocol::{Encode, Height, LedgerId};

use crate::Result;
use crate::log::Log;
use crate::volume::{Kind, Volume};

#[derive(Clone, Default)]
struct Lane {
    /// Each segment's first height and durable size.
    segments: Vec<Extent>,
    /// The height of the last record.
    last: Height,
}

/// The index of the archive's files. Only the store's background work writes them.
#[derive(Default)]
pub struct InboxArchive {
    lanes: Mutex<BTreeMap<LedgerId, Lane>>,
    /// The last block that this run has archived.
    pub reached: Mutex<Height>,
    /// Whether reads pass over damaged frames.
    is_salvaged: bool,
}

fn name(volume: &Volume, source: LedgerId, first: u64) -> String {
    volume.name(Kind::Inbox, &[source.0.into(), first])
}

impl InboxArchive {
    /// Lists the segments, and truncates a torn tail of each lane's last.
    pub fn recover(&self, volume: &Volume) -> Result<()> {
        let (files, mut lanes) = (volume.list::<2>(Kind::Inbox)?, self.lanes.lock());
        for segments in files.chunk_by(|a, b| a[0] == b[0]) {
            let source = LedgerId(segments[0][0] as u16);
            let lane = lanes.entry(source).or_default();
            for (index, &[_, first]) in segments.iter().enumerate() {
                let file = volume.open(&name(volume, source, first))?;
                if index + 1 == segments.len() {
                    Log::recover(file.clone(), |_, frame| {
                        file.decode(frame).map(|it: (Height, Bytes)| lane.last = it.0)
                    })?;
                }
                lane.segments.push(Extent { first, bytes: file.size()? });
            }
        }
        Ok(())
    }

    /// Lists the segments of a damaged store, for reading.
    pub fn salvage(volume: &Volume) -> Result<Self> {
        let mut lanes = BTreeMap::<_, Lane>::new();
        for [source, first] in volume.list::<2>(Kind::Inbox)? {
            let lane = lanes.entry(LedgerId(source as u16)).or_default();
            lane.segments.push(Extent { first, bytes: 0 });
        }
        Ok(Self { lanes: Mutex::new(lanes), reached: Mutex::default(), is_salvaged: true })
    }

    /// The height of the last record of `source`.
    pub fn last(&self, source: LedgerId) -> Height {
        self.lanes.lock().get(&source).map(|it| it.last).unwrap_or_default()
    }

    /// Durably appends `records`, which are in the order of their blocks. It passes over those that it has.
    pub fn append(
        &self,
        volume: &Volume,
        segment_bytes: u64,
        records: impl Iterator<Item = Result<Vec<(LedgerId, InboxRecord)>>>,
    ) -> Result<()> {
        let (mut lanes, mut logs) = (self.lanes.lock().clone(), BTreeMap::<_, Log>::new());
        for of_block in records {
            for (source, record) in of_block? {
                let (lane, height) =
                    (lanes.entry(source).or_default(), record.signed_header.header.height);
                if height <= lane.last {
                    continue;
                }
                let mut segment = lane
                    .segments
                    .pop_if(|it| it.bytes < segment_bytes)
                    .unwrap_or(Extent { first: height.0, bytes: 0 });
                let name = name(volume, source, segment.first);
                let log = match logs.entry(source) {
                    Entry::Occupied(open) => open.into_mut(),
                    Entry::Vacant(slot) if segment.bytes == 0 => {
                        slot.insert(Log::create(volume, &name)?)
                    }
                    Entry::Vacant(slot) => slot.insert(Log::at(volume.open(&name)?, segment.bytes)),
                };
                log.push(&(height, record.to_bytes()));
                log.sync_if_large()?;
                (segment.bytes, lane.last) = (log.end(), height);
                lane.segments.push(segment);
                if segment.bytes >= segment_bytes {
                    log.sync()?;
                    logs.remove(&source);
                }
            }
        }
        logs.values_mut().try_for_each(Log::sync)?;
        *self.lanes.lock() = lanes;
        Ok(())
    }

    /// Removes the segments that are entirely outside their lane's share.
    pub fn expire(&self, volume: &Volume, keep_bytes: u64) -> Result<()> {
        let (mut lanes, mut expired) = (self.lanes.lock(), Vec::new());
        let kept = first_archived_heights(
            lanes.values().map(|it| it.segments.clone()).collect(),
            keep_bytes,
        );
        for ((source, lane), first_kept) in lanes.iter_mut().zip(kept) {
            let old = lane.segments.extract_if(.., |it| it.first < first_kept);
            expired.extend(old.map(|it| name(volume, *source, it.first)));
        }
        drop(lanes);
        expired.iter().try_for_each(|name| volume.remove(name))
    }

    /// The encoded records of `source` at these `heights`, until they exceed `max_bytes`.
    pub fn read(
        &self,
        volume: &Volume,
        source: LedgerId,
        heights: &Range<Height>,
        max_bytes: usize,
    ) -> Result<Vec<(Height, Bytes)>> {
        let segments = self.lanes.lock().get(&source).cloned().unwrap_or_default().segments;
        let first = segments.partition_point(|it| it.first <= heights.start.0).saturating_sub(1);
        let (mut records, mut bytes) = (Vec::new(), 0);
        let mut wants_more = |(height, record): (Height, Bytes)| {
            if heights.contains(&height) && bytes <= max_bytes {
                bytes += record.len();
                records.push((height, record));
            }
            height < heights.end && bytes <= max_bytes
        };
        let mut goes_on = true;
        for segment in &segments[first..] {
            let (file, mut offset) = (volume.open(&name(volume, source, segment.first))?, 0);
            if self.is_salvaged {
                Log::salvage(&file, |_, frame| {
                    goes_on &= file.decode(frame).ok().is_none_or(&mut wants_more);
                })?;
            }
            while goes_on && offset < segment.bytes {
                let frame;
                (frame, offset) = file.payload(offset)?;
                goes_on = wants_more(file.decode(frame)?);
            }
            if !goes_on {
                break;
            }
        }
        Ok(records)
    }
}
