//! Checksummed frames, of which every file outside the LSM trees consists.
//!
//! A frame is an XXH3 checksum in eight bytes, its payload's length in four, and the payload. The checksum
//! is seeded with the frame's [`Place`], so a frame that turns up elsewhere is invalid.

use std::path::Path;

use tidewater_net::durable_file;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::StoreError;
use crate::store_error::is_damage;

pub const HEADER_BYTES: usize = 12;

/// A position in the log. A file of one frame has the default.
#[derive(Clone, Copy, Default)]
pub struct Place {
    pub segment: u64,
    pub offset: usize,
}

impl Place {
    fn checksum(self, bytes: &[u8]) -> [u8; 8] {
        xxh3_64_with_seed(bytes, (self.segment << 32) ^ self.offset as u64).to_le_bytes()
    }

    /// The frame of `payload` for this place.
    pub fn frame(self, payload: &[u8]) -> Vec<u8> {
        let mut frame = [&[0; 8], &(payload.len() as u32).to_le_bytes()[..], payload].concat();
        let checksum = self.checksum(&frame[8..]);
        frame[..8].copy_from_slice(&checksum);
        frame
    }

    /// The payload of the frame that `bytes` begin with, if that is intact and of this place.
    pub fn payload(self, bytes: &[u8]) -> Option<&[u8]> {
        let (checksum, rest) = bytes.split_first_chunk()?;
        let checked = rest.get(..4 + u32::from_le_bytes(*rest.first_chunk()?) as usize)?;
        (self.checksum(checked) == *checksum).then_some(&checked[4..])
    }
}

/// The bytes of a file. One that is lost or unreadable has none.
pub fn read(path: &Path) -> Result<Vec<u8>, StoreError> {
    match std::fs::read(path) {
        Err(error) if is_damage(&error) => Ok(Vec::new()),
        read => read.map_err(StoreError::at(path)),
    }
}

/// The number in a file that [`write_number`] made, unless that is lost or damaged.
pub fn read_number(path: &Path) -> Result<Option<u64>, StoreError> {
    let bytes = read(path)?;
    Ok(Place::default().payload(&bytes).and_then(|it| it.try_into().ok()).map(u64::from_le_bytes))
}

/// Durably replaces a file by one that holds `number`.
pub fn write_number(path: &Path, number: u64) -> Result<(), StoreError> {
    let frame = Place::default().frame(&number.to_le_bytes());
    durable_file::create(path, &frame).map_err(StoreError::at(path))
}
