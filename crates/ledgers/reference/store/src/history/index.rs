//! The on-disk index of one history segment: a sorted map from keys to numbers.
//!
//! The index is in memory while its segment grows. It is then written to a file, which is searched
//! in place by binary search.

use std::ops::{Range, RangeInclusive};

use tidewater_protocol::Encode;

use super::key::Key;
use super::rows::Row;
use crate::Result;
use crate::frame::{FrameFile, OVERHEAD};
use crate::log::Log;
use crate::volume::Volume;

/// The file is one frame with the number of pages, then one frame for each page of this many rows.
const PAGE_ROWS: usize = 32;
const ROW_BYTES: usize = 1 + 8 + 8 + 8;
const FIRST_PAGE: u64 = OVERHEAD as u64 + 8;
const PAGE_BYTES: u64 = (OVERHEAD + 1 + PAGE_ROWS * ROW_BYTES) as u64;

pub fn write(volume: &Volume, name: &str, rows: &[Row]) -> Result<()> {
    let (mut log, pages) = (Log::create(volume, name)?, rows.len().div_ceil(PAGE_ROWS));
    log.push(&(pages as u64));
    let mut rows = rows.iter();
    for _ in 0..pages {
        log.push_with(|payload| {
            (rows.len().min(PAGE_ROWS) as u8).encode(payload);
            rows.by_ref().take(PAGE_ROWS).for_each(|row| row.encode(payload));
        });
        log.sync_if_large()?;
    }
    log.sync()
}

/// The values of the first `limit` rows of an index file whose keys are in the range.
pub fn search(file: &FrameFile, keys: RangeInclusive<Key>, limit: usize) -> Result<Vec<u64>> {
    let pages = u64::from(u32::try_from(file.get::<u64>(0)?).map_err(|_| file.damaged(0))?);
    let page = |number: u64| -> Result<Vec<Row>> {
        let (payload, _) = file.payload(FIRST_PAGE + number * PAGE_BYTES)?;
        let rows = payload[1..].chunks(ROW_BYTES);
        rows.map(|row| file.decode(payload.slice_ref(row))).collect()
    };
    let ends_earlier = |n| Ok(page(n)?.last().is_some_and(|(key, _)| key < keys.start()));
    let mut values = Vec::new();
    for number in partition_point(0..pages, ends_earlier)?..pages {
        for (key, value) in page(number)?.into_iter().filter(|(key, _)| key >= keys.start()) {
            if key > *keys.end() || values.len() == limit {
                return Ok(values);
            }
            values.push(value);
        }
    }
    Ok(values)
}

/// A binary search for the first number in `range` for which `before` is false.
pub fn partition_point(range: Range<u64>, before: impl Fn(u64) -> Result<bool>) -> Result<u64> {
    let Range { mut start, mut end } = range;
    while start < end {
        let middle = start.midpoint(end);
        if before(middle)? { start = middle + 1 } else { end = middle }
    }
    Ok(start)
}
