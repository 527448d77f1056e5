//! One write to the journal: `checksum ‖ length ‖ record`, padded to whole sectors.
//!
//! No two records share a sector, so a torn write cannot take an earlier one with it.
//! Every sector ends with the same mark, from the file's creation on. A write puts the same bytes
//! there again, so a sector without the mark was damaged, and cannot be mistaken for an unused one.

use std::collections::BTreeMap;

use bytes::Bytes;
use tidewater_protocol::{Checkpoint, Decode, Digest, Encode, Reader};

use super::JournalError;

pub(super) const SECTOR: usize = 512;
pub(super) const MARK: [u8; 4] = *b"twal";
/// The bytes of a sector before its mark.
pub(super) const PAYLOAD: usize = SECTOR - MARK.len();

#[derive(Debug)]
pub(super) struct Record {
    /// Counts the journal's writes from 0, so that a missing one shows.
    pub number: u64,
    /// Whether it holds all that is remembered, so that no earlier record is needed.
    pub opens_half: bool,
    pub checkpoints: Vec<Checkpoint>,
}

tidewater_protocol::canonical!(struct Record { number, opens_half, checkpoints });

impl Record {
    pub fn frame(&self) -> Vec<u8> {
        let body = self.to_bytes();
        let mut frame = Vec::new();
        (checksum(&body), body).encode(&mut frame);
        frame.chunks(PAYLOAD).map(sector).collect::<Vec<_>>().concat()
    }
}

/// A marked sector that begins with `payload`.
pub(super) fn sector(payload: &[u8]) -> [u8; SECTOR] {
    let mut sector = [0; SECTOR];
    sector[..payload.len()].copy_from_slice(payload);
    sector[PAYLOAD..].copy_from_slice(&MARK);
    sector
}

/// The offsets of the sectors that lack their mark.
pub(super) fn unmarked(image: &[u8]) -> Vec<usize> {
    let sectors = (0..).step_by(SECTOR).zip(image.chunks(SECTOR));
    sectors.filter(|(_, it)| !it.ends_with(&MARK)).map(|(offset, _)| offset).collect()
}

fn checksum(body: &[u8]) -> Digest {
    Digest::tagged("tidewater/validator-log-record", body)
}

/// The checksum and the body of what may be a frame at the start of `bytes`.
fn unframe(bytes: Bytes) -> Option<(Digest, Bytes)> {
    <(Digest, Bytes)>::decode(&mut Reader::new(bytes)).ok().filter(|(_, body)| !body.is_empty())
}

/// Whether `image` is a log from before there were versions. Those have no header, and begin with a
/// record whose checksum is a plain SHA-256.
pub(super) fn is_unversioned(image: Bytes) -> bool {
    unframe(image).is_some_and(|(found, body)| found == Digest::of(&body))
}

/// Every intact record by its number, with the offset at which it ends.
pub(super) fn scan(image: &[u8]) -> Result<BTreeMap<u64, (Record, usize)>, JournalError> {
    let mut records = BTreeMap::new();
    let payloads = image.as_chunks::<SECTOR>().0.iter().map(|sector| &sector[..PAYLOAD]);
    let (payloads, mut offset) = (Bytes::from(Vec::from_iter(payloads).concat()), 0);
    while offset + SECTOR <= image.len() {
        let rest = payloads.slice(offset / SECTOR * PAYLOAD..);
        match unframe(rest).filter(|(found, body)| *found == checksum(body)) {
            Some((_, body)) => {
                // It is as it was written, so this is neither damage nor empty space.
                let record = Record::from_bytes(body).map_err(|_| JournalError::UnknownRecord)?;
                offset += record.frame().len();
                records.insert(record.number, (record, offset));
            }
            None => offset += SECTOR,
        }
    }
    Ok(records)
}
