//! One write to the journal: `SHA-256 ‖ length ‖ record`, padded to whole sectors.
//!
//! No two records share a sector, so a torn write cannot take an earlier one with it.

use std::collections::BTreeMap;

use bytes::Bytes;
use tidewater_proof::{Checkpoint, Decode, Digest, Encode, Reader};

pub(super) const SECTOR: usize = 512;

#[derive(Debug)]
pub(super) struct Record {
    /// Counts the journal's writes from 0, so that a missing one shows.
    pub number: u64,
    /// Whether it holds all that is remembered, so that no earlier record is needed.
    pub opens_half: bool,
    pub checkpoints: Vec<Checkpoint>,
}

tidewater_proof::canonical!(struct Record { number, opens_half, checkpoints });

impl Record {
    pub fn frame(&self) -> Vec<u8> {
        let body = self.to_bytes();
        let mut frame = Vec::new();
        (Digest::of(&body), body).encode(&mut frame);
        frame.resize(frame.len().next_multiple_of(SECTOR), 0);
        frame
    }

    /// The record at the start of `bytes`, and the length of its frame.
    fn unframe(bytes: Bytes) -> Option<(Self, usize)> {
        let (checksum, body) = <(Digest, Bytes)>::decode(&mut Reader::new(bytes)).ok()?;
        if checksum != Digest::of(&body) {
            return None;
        }
        let record = Self::from_bytes(body).ok()?;
        let length = record.frame().len();
        Some((record, length))
    }
}

/// Every intact record by its number, with the offset at which it ends.
pub(super) fn scan(image: Bytes) -> BTreeMap<u64, (Record, usize)> {
    let mut records = BTreeMap::new();
    let mut offset = 0;
    while offset < image.len() {
        match Record::unframe(image.slice(offset..)) {
            Some((record, length)) => {
                offset += length;
                records.insert(record.number, (record, offset));
            }
            None => offset += SECTOR,
        }
    }
    records
}
