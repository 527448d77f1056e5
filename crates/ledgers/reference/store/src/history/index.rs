//! The on-disk index of one history segment: a sorted map from keys to numbers.
//!
//! The index is in memory while its segment grows. It is then written to a file, which is searched
//! in place by binary search.

use std::ops::RangeInclusive;

use bytes::Buf;
use tidewater_ledger_state::AccountId;
use tidewater_protocol::{Digest, Encode, Height, LedgerId, canonical};

use super::rows::Row;
use crate::Result;
use crate::frame::{Frames, OVERHEAD};
use crate::log::Log;
use crate::volume::Volume;

/// The file is one frame with the number of pages, then one frame for each page of this many rows.
const PAGE_ROWS: usize = 32;
const ROW_BYTES: usize = 1 + 8 + 8 + 8;
const FIRST_PAGE: u64 = OVERHEAD as u64 + 8;
const PAGE_BYTES: u64 = (OVERHEAD + 1 + PAGE_ROWS * ROW_BYTES) as u64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Key {
    kind: u8,
    major: u64,
    minor: u64,
}

canonical!(struct Key { kind, major, minor });

impl Key {
    /// The key of the offset of a height's commit record.
    pub fn commit(height: Height) -> Self {
        Self { kind: 0, major: height.0, minor: 0 }
    }

    /// The key of the offset of a height's seal record.
    pub fn seal(height: Height) -> Self {
        Self { kind: 1, major: height.0, minor: 0 }
    }

    /// The key of the height that used a nonce.
    pub fn nonce(account: AccountId, nonce: u64) -> Self {
        Self { kind: 2, major: account.0, minor: nonce }
    }

    /// The key of a transaction's height. It uses 128 bits of the id, too many to match another's
    /// on purpose.
    pub fn transaction(id: &Digest) -> Self {
        let mut id = &id.0[..];
        Self { kind: 3, major: id.get_u64(), minor: id.get_u64() }
    }

    /// A key that is present if `height` delivered a notice to `account`. Its value is that height.
    pub fn notice(account: AccountId, height: Height) -> Self {
        Self { kind: 4, major: account.0, minor: height.0 }
    }

    /// A key that is present if the committee of `source` changed at `height`. Only then can the
    /// lane's cursor have moved back. Its value is that height.
    pub fn followed(source: LedgerId, height: Height) -> Self {
        Self { kind: 5, major: source.0.into(), minor: height.0 }
    }
}

pub fn write(volume: &Volume, name: &str, rows: &[Row]) -> Result<()> {
    let (mut log, pages) = (Log::draft(volume, name)?, rows.len().div_ceil(PAGE_ROWS));
    log.push(&(pages as u64));
    let mut rows = rows.iter();
    for _ in 0..pages {
        log.push_with(|payload| {
            (rows.len().min(PAGE_ROWS) as u8).encode(payload);
            rows.by_ref().take(PAGE_ROWS).for_each(|row| row.encode(payload));
        });
        log.sync_if_burdened()?;
    }
    log.sync()
}

/// The values of the first `limit` rows of an index file whose keys are in the range.
pub fn search(file: &Frames, keys: RangeInclusive<Key>, limit: usize) -> Result<Vec<u64>> {
    let pages = u64::from(u32::try_from(file.get::<u64>(0)?).map_err(|_| file.damaged(0))?);
    let page = |number: u64| -> Result<Vec<Row>> {
        let (payload, _) = file.payload(FIRST_PAGE + number * PAGE_BYTES)?;
        let rows = payload[1..].chunks(ROW_BYTES);
        rows.map(|row| file.decode(payload.slice_ref(row))).collect()
    };
    let ends_earlier = |n| Ok(page(n)?.last().is_some_and(|(key, _)| key < keys.start()));
    let mut values = Vec::new();
    for number in super::partition_point(0..pages, ends_earlier)?..pages {
        for (key, value) in page(number)?.into_iter().filter(|(key, _)| key >= keys.start()) {
            if key > *keys.end() || values.len() == limit {
                return Ok(values);
            }
            values.push(value);
        }
    }
    Ok(values)
}
