//! Converts the log of an earlier release. Versions 4 and later have the current layout, and the sectors of
//! version 3 had no stamps.
//!
//! In version 3 a payload could spell a record. So the records are read only in sequence, from a
//! snapshot at the start of a segment. A log that may be damaged is not converted.

use bytes::Bytes;

use crate::WalError;
use crate::format::{Checksum, Format, unframe};
use crate::record::{MARKER, Record};

impl Format {
    /// The contents of a current log with the records of `image`, or `None` if that needs no
    /// conversion. The caller replaces the file atomically.
    pub fn convert(&self, image: &[u8]) -> Result<Option<Vec<u8>>, WalError> {
        let version = self.version_of(&Bytes::copy_from_slice(image));
        let Some(found) = version.filter(|it| *it != self.version) else { return Ok(None) };
        match found {
            3 => self.convert_version_3(image).map(Some).ok_or(WalError::DamagedEarlier),
            4.. if found < self.version => {
                Ok(Some([&self.header(), &image[self.block_len..]].concat()))
            }
            _ => Err(WalError::UnknownVersion { found, expected: self.version }),
        }
    }

    /// Converts `image` if it is an intact log of version 3.
    fn convert_version_3(&self, image: &[u8]) -> Option<Vec<u8>> {
        let blocks = image.strip_prefix(&Self { version: 3, ..*self }.header()[..])?;
        let data = blocks.chunks(self.block_len).map(|block| block.strip_suffix(&MARKER));
        let data = Bytes::from(data.collect::<Option<Vec<_>>>()?.concat());
        if image.len() < self.file_len() {
            return None;
        }
        let record_at = |offset: usize| self.unstamped_record(&data, offset);
        let from_snapshot = |offset| {
            let snapshot = record_at(offset).filter(|(_, it)| it.is_snapshot);
            Vec::from_iter(std::iter::successors(snapshot, |(last, record)| {
                let follows = |(number, it): &(u64, Record)| {
                    Some(*number) == last.checked_add(1) && !it.is_snapshot
                };
                record_at(record.extent.end).filter(follows)
            }))
        };
        // Of a snapshot and a record with one number, the snapshot was torn when the record was written.
        let segments = (0..blocks.len()).step_by(self.segment_len).map(from_snapshot);
        let live = segments.max_by_key(|it| (it.last().map(|(number, _)| *number), it.len()))?;
        // A true record beyond the sequence shows a gap. Its number cannot be further ahead than this.
        let (last, count) = (live.last()?.0, (blocks.len() / self.block_len) as u64);
        let mut all = (0..blocks.len()).step_by(self.block_len).filter_map(record_at);
        if all.any(|(number, _)| number > last && number - last <= count) {
            return None;
        }
        let frames =
            live.iter().map(|(number, it)| self.frame(*number, it.is_snapshot, &it.payload));
        let mut segments = Vec::from_iter(frames).concat();
        let len = segments.len().next_multiple_of(self.segment_len).max(2 * self.segment_len);
        segments.extend(self.blank(len - segments.len()));
        Some([self.header(), segments].concat())
    }

    /// The record at `offset` of the file's blocks, and its number. `data` is those blocks without their markers.
    fn unstamped_record(&self, data: &Bytes, offset: usize) -> Option<(u64, Record)> {
        let data_len = self.block_len - MARKER.len();
        let (checksum, body) =
            unframe(data.slice_ref(data.get(offset / self.block_len * data_len..)?))?;
        if checksum != self.checksum(&body) {
            return None;
        }
        let blocks = (size_of::<(Checksum, u32)>() + body.len()).div_ceil(data_len);
        Record::parse(&body, offset..offset + blocks * self.block_len)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FORMAT: Format = Format {
        magic: b"test\n",
        version: 4,
        checksum_tag: "test",
        block_len: 128,
        segment_len: 512,
    };

    /// A log of version 3 with these records: each one's block, number, kind and payload.
    fn old_log(records: &[(usize, u64, bool, &[u8])]) -> Vec<u8> {
        let mut data = vec![0; 8 * 124];
        for (block, number, is_snapshot, payload) in records {
            let frame = FORMAT.encode(*number, *is_snapshot, payload);
            data[block * 124..][..frame.len()].copy_from_slice(&frame);
        }
        let blocks = data.chunks(124).flat_map(|data| [data, &MARKER].concat());
        Format { version: 3, ..FORMAT }.header().into_iter().chain(blocks).collect()
    }

    fn payloads(old: &[u8]) -> Option<Vec<u8>> {
        let new = FORMAT.convert_version_3(old)?;
        assert!(new.len() >= FORMAT.file_len() && FORMAT.missing_markers(&new[128..]).is_empty());
        assert_eq!(FORMAT.convert_version_3(&new), None);
        Some(FORMAT.scan(&new[128..]).ok()?.into_values().flat_map(|it| it.payload).collect())
    }

    #[test]
    fn a_record_has_the_bytes_that_earlier_releases_wrote() {
        let bytes = FORMAT.encode(5, true, b"vote");
        let checksum = String::from_iter(bytes[..32].iter().map(|it| format!("{it:02x}")));
        assert_eq!(checksum, "6aea44f5112e505d8515322859e4dbdfaafac4b0abba3fc9671cc74dfcd93671");
        assert_eq!(&bytes[32..], b"\0\0\0\x0d\0\0\0\0\0\0\0\x05\x01vote");
    }

    #[test]
    fn every_live_record_is_kept_no_forged_one_is_and_a_damaged_log_is_left_alone() {
        let (long, older) = ([7; 203], [(4, 3, true, &b"old"[..]), (5, 4, false, b"er")]);
        let live = [(0, 5, true, &long[..]), (2, 6, false, b"vote")];
        let expected = Some([&long[..], b"vote"].concat());
        assert_eq!(payloads(&old_log(&[&older[..], &live].concat())), expected);
        let forged = [(3, 1 << 60, true, &b""[..]), (7, 1 << 61, true, b"")];
        assert_eq!(payloads(&old_log(&[&older[..], &live, &forged].concat())), expected);
        assert_eq!(payloads(&old_log(&[&older[..], &live[1..]].concat())), None);
        let mut zeroed = old_log(&live);
        zeroed[3 * 128..4 * 128].fill(0);
        assert_eq!(payloads(&zeroed), None);
    }
}
