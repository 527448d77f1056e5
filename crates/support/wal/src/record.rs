//! Record framing: `checksum ‖ length ‖ number ‖ is_snapshot ‖ payload`, padded to whole blocks.
//!
//! A sector is the unit that a disk writes atomically. Each is laid out as `stamp ‖ data ‖ marker`.
//!
//! - **The stamp** is the first half of the record's checksum, repeated in all of its sectors. No
//!   payload ever lies there, so a payload cannot spell a record. A record is intact only if all of
//!   its sectors have its stamp, so the remnants of two torn writes cannot add up to one.
//! - **The marker** is there from the file's creation on, and a write puts the same bytes there
//!   again. So a sector without it was zeroed or overwritten, and is never mistaken for an unused one.
//!
//! No two records share a block, so a torn write cannot damage an earlier record.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;

use crate::WalError;
use crate::format::{Checksum, Format, unframe};

const SECTOR_LEN: usize = 512;
const STAMP_LEN: usize = 16;
pub(crate) const MARKER: [u8; 4] = *b"twal";

/// An intact record.
pub(crate) struct Record {
    /// Whether the payload holds the whole state, so that no earlier record is needed.
    pub is_snapshot: bool,
    pub payload: Bytes,
    /// The blocks that it takes up, as byte offsets from the end of the header.
    pub extent: Range<usize>,
}

impl Record {
    /// The number and the record in a frame's `body`.
    pub fn parse(body: &Bytes, extent: Range<usize>) -> Option<(u64, Self)> {
        let (number, [kind @ (0 | 1), payload @ ..]) = body.split_first_chunk()? else {
            return None;
        };
        let record = Self { is_snapshot: *kind == 1, payload: body.slice_ref(payload), extent };
        Some((u64::from_be_bytes(*number), record))
    }
}

impl Format {
    /// The length of the file: a header and two segments.
    pub fn file_len(&self) -> usize {
        self.block_len + 2 * self.segment_len
    }

    /// The contents of a new log whose only record is `snapshot`.
    pub fn new_file(&self, snapshot: &[u8]) -> Vec<u8> {
        let mut image = [self.header(), self.frame(0, true, snapshot)].concat();
        image.extend(self.blank(self.file_len() - image.len()));
        image
    }

    /// Unused sectors of `len` bytes in all.
    pub(crate) fn blank(&self, len: usize) -> Vec<u8> {
        self.sector(&[0; STAMP_LEN], &[]).repeat(len / self.sector_len())
    }

    fn sector_len(&self) -> usize {
        self.block_len.min(SECTOR_LEN)
    }

    /// Where a sector's data lies.
    fn data(&self) -> Range<usize> {
        STAMP_LEN..self.sector_len() - MARKER.len()
    }

    /// A record's bytes, before they are divided among sectors.
    pub(crate) fn encode(&self, number: u64, is_snapshot: bool, payload: &[u8]) -> Vec<u8> {
        let body = [&number.to_be_bytes()[..], &[is_snapshot.into()], payload].concat();
        let len = u32::try_from(body.len()).expect("a record is shorter than 4 GiB");
        [&self.checksum(&body)[..], &len.to_be_bytes(), &body].concat()
    }

    pub(crate) fn frame(&self, number: u64, is_snapshot: bool, payload: &[u8]) -> Vec<u8> {
        let frame = self.encode(number, is_snapshot, payload);
        let (stamp, rest) = frame.split_at(STAMP_LEN);
        let sectors = rest.chunks(self.data().len()).map(|data| self.sector(stamp, data));
        let mut blocks = Vec::from_iter(sectors).concat();
        blocks.extend(self.blank(blocks.len().next_multiple_of(self.block_len) - blocks.len()));
        blocks
    }

    fn sector(&self, stamp: &[u8], data: &[u8]) -> Vec<u8> {
        let mut sector = [stamp, data].concat();
        sector.resize(self.data().end, 0);
        sector.extend(MARKER);
        sector
    }

    /// The offsets at which a sector's marker is missing.
    pub(crate) fn missing_markers(&self, segments: &[u8]) -> Vec<usize> {
        let offsets = (self.data().end..).step_by(self.sector_len());
        let sectors = offsets.zip(segments.chunks(self.sector_len()));
        sectors.filter(|(_, it)| !it.ends_with(&MARKER)).map(|(offset, _)| offset).collect()
    }

    /// Every intact record, by its number.
    pub(crate) fn scan(&self, segments: &[u8]) -> Result<BTreeMap<u64, Record>, WalError> {
        let segments = &segments[..segments.len() - segments.len() % self.block_len];
        let (mut records, mut start) = (BTreeMap::new(), 0);
        while start < segments.len() {
            let Some((body, len)) = self.intact_body(&segments[start..]) else {
                start += self.block_len;
                continue;
            };
            // The checksum holds, so a body that does not decode is another format and not damage.
            let (number, record) =
                Record::parse(&body, start..start + len).ok_or(WalError::UnknownRecord)?;
            records.insert(number, record);
            start += len;
        }
        Ok(records)
    }

    /// The body of the record that begins `blocks`, and the length of its blocks, if it is intact.
    fn intact_body(&self, blocks: &[u8]) -> Option<(Bytes, usize)> {
        let (stamp, after_checksum) = (&blocks[..STAMP_LEN], &blocks[size_of::<Checksum>()..]);
        let body_len = u32::from_be_bytes(*after_checksum.first_chunk()?) as usize;
        let data_len = body_len.checked_add(size_of::<(Checksum, u32)>() - STAMP_LEN)?;
        let len = data_len.div_ceil(self.data().len()).checked_mul(self.sector_len())?;
        let mut frame = stamp.to_vec();
        for sector in blocks.get(..len)?.chunks(self.sector_len()) {
            frame.extend(sector.starts_with(stamp).then(|| &sector[self.data()])?);
        }
        let (checksum, body) = unframe(frame.into())?;
        (checksum == self.checksum(&body)).then(|| (body, len.next_multiple_of(self.block_len)))
    }
}
