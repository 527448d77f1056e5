//! Record framing: `checksum ‖ length ‖ number ‖ is_snapshot ‖ payload`, padded to whole blocks.
//!
//! No two records share a block, so a torn write cannot damage an earlier record. Every block ends
//! with the same marker from the file's creation on, and a write puts the same bytes there again.
//! So a block without the marker was zeroed or overwritten, and is never mistaken for an unused one.

use std::collections::BTreeMap;
use std::ops::Range;

use tidewater_protocol::{Bytes, Digest, Encode, Reader};

use crate::WalError;
use crate::format::{Format, unframe};

pub(crate) const MARKER: [u8; 4] = *b"twal";

/// An intact record.
pub(crate) struct Record {
    /// Whether the payload holds the whole state, so that no earlier record is needed.
    pub is_snapshot: bool,
    pub payload: Bytes,
    /// The blocks that it takes up, as byte offsets from the end of the header.
    pub extent: Range<usize>,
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

    /// Unused blocks of `len` bytes in all.
    pub(crate) fn blank(&self, len: usize) -> Vec<u8> {
        self.block(&[]).repeat(len / self.block_len)
    }

    /// The bytes of a block before its marker.
    pub(crate) fn data_len(&self) -> usize {
        self.block_len - MARKER.len()
    }

    pub(crate) fn frame(&self, number: u64, is_snapshot: bool, payload: &[u8]) -> Vec<u8> {
        let body = Bytes::from([&(number, is_snapshot).to_bytes(), payload].concat());
        let frame = (Digest::tagged(self.checksum_tag, &body), body).to_bytes();
        Vec::from_iter(frame.chunks(self.data_len()).map(|data| self.block(data))).concat()
    }

    fn block(&self, data: &[u8]) -> Vec<u8> {
        let mut block = vec![0; self.block_len];
        block[..data.len()].copy_from_slice(data);
        block[self.data_len()..].copy_from_slice(&MARKER);
        block
    }

    /// The offsets of the blocks that lack their marker.
    pub(crate) fn unmarked(&self, segments: &[u8]) -> Vec<usize> {
        let blocks = (0..).step_by(self.block_len).zip(segments.chunks(self.block_len));
        blocks.filter(|(_, it)| !it.ends_with(&MARKER)).map(|(offset, _)| offset).collect()
    }

    /// Every intact record, by its number.
    pub(crate) fn scan(&self, segments: &[u8]) -> Result<BTreeMap<u64, Record>, WalError> {
        let blocks = segments.chunks_exact(self.block_len).map(|block| &block[..self.data_len()]);
        let data = Bytes::from(Vec::from_iter(blocks).concat());
        let (mut records, mut block) = (BTreeMap::new(), 0);
        while block * self.data_len() < data.len() {
            let frame = unframe(data.slice(block * self.data_len()..));
            let intact =
                frame.filter(|(sum, body)| *sum == Digest::tagged(self.checksum_tag, body));
            let Some((_, body)) = intact else {
                block += 1;
                continue;
            };
            let frame_len = size_of::<Digest>() + size_of::<u32>() + body.len();
            let end = block + frame_len.div_ceil(self.data_len());
            // The checksum holds, so a body that does not decode is another format and not damage.
            let mut reader = Reader::new(body.clone());
            let (number, is_snapshot) = reader.read().map_err(|_| WalError::UnknownRecord)?;
            let extent = block * self.block_len..end * self.block_len;
            let payload = body.slice(reader.position()..);
            records.insert(number, Record { is_snapshot, payload, extent });
            block = end;
        }
        Ok(records)
    }
}
