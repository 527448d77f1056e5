//! The on-disk record format: a file of checksummed frames.
//!
//! A frame is `length: u32 | durable: u64 | payload CRC: u32 | header CRC: u32 | payload`.
//!
//! `durable` is the length of the file that had been synced when the frame was written. The header
//! CRC also covers the store's secret salt, the file's name and the frame's offset. A frame from
//! elsewhere, or one that an attacker embedded in a message, is therefore not accepted. CRCs detect
//! accidents, and are no defence against someone who can write to the disk.

use std::ops::Range;
use std::sync::Arc;

use bytes::{Buf, BufMut, Bytes};
use crc32fast::Hasher;
use tidewater_protocol::Decode;

use crate::volume::Volume;
use crate::{Error, File, Result};

/// The bytes that a frame adds to its payload.
pub const OVERHEAD: usize = 20;

/// A length above this is checked against the file's size before memory is allocated for it.
const LARGE_READ: usize = 1 << 20;

#[derive(Clone)]
pub struct FrameFile {
    pub volume: Volume,
    pub name: String,
    file: Arc<dyn File>,
    key: Hasher,
    /// Bytes that have been read ahead, and their offset.
    ahead: (u64, Bytes),
}

pub struct FrameHeader {
    pub length: usize,
    pub durable: u64,
    checksum: u32,
}

impl FrameHeader {
    pub fn matches(&self, payload: &[u8]) -> bool {
        crc32fast::hash(payload) == self.checksum
    }
}

impl FrameFile {
    fn new(volume: Volume, name: &str, file: Arc<dyn File>) -> Self {
        let mut key = Hasher::new();
        key.update(&volume.salt.to_be_bytes());
        key.update(name.as_bytes());
        Self { volume, name: name.to_owned(), file, key, ahead: Default::default() }
    }

    /// The header of a frame that will be written at `offset`, given the parts of its payload.
    pub fn header_for<'a>(
        &self,
        payload: impl IntoIterator<Item = &'a [u8]>,
        offset: u64,
        durable: u64,
    ) -> [u8; OVERHEAD] {
        let (mut length, mut checksum) = (0, Hasher::new());
        for part in payload {
            length += part.len();
            checksum.update(part);
        }
        let mut header = [0; OVERHEAD];
        let (fields, check) = header.split_at_mut(OVERHEAD - 4);
        let mut cursor = &mut *fields;
        cursor.put_u32(u32::try_from(length).expect("blocks are far below 4 GiB"));
        cursor.put_u64(durable);
        cursor.put_u32(checksum.finalize());
        check.copy_from_slice(&self.check(offset, fields).to_be_bytes());
        header
    }

    /// Parses the header at the start of `bytes`, if it is a valid header for `offset`.
    pub fn header(&self, offset: u64, bytes: &[u8]) -> Option<FrameHeader> {
        let mut cursor = bytes.get(..OVERHEAD)?;
        let (length, durable) = (cursor.get_u32() as usize, cursor.get_u64());
        let (checksum, check) = (cursor.get_u32(), cursor.get_u32());
        (length > 0 && durable <= offset && check == self.check(offset, &bytes[..OVERHEAD - 4]))
            .then_some(FrameHeader { length, durable, checksum })
    }

    fn check(&self, offset: u64, fields: &[u8]) -> u32 {
        let mut hasher = self.key.clone();
        hasher.update(&offset.to_be_bytes());
        hasher.update(fields);
        hasher.finalize()
    }

    /// Reads the payload of the frame at `offset`, and returns it with the next frame's offset.
    pub fn payload(&self, offset: u64) -> Result<(Bytes, u64)> {
        let header = self.header(offset, &self.bytes(offset, OVERHEAD)?);
        let header = header.ok_or_else(|| self.damaged(offset))?;
        let start = offset + OVERHEAD as u64;
        let payload = self.bytes(start, header.length)?;
        if !header.matches(&payload) {
            return Err(self.damaged(offset));
        }
        Ok((payload, start + header.length as u64))
    }

    pub fn get<T: Decode>(&self, offset: u64) -> Result<T> {
        self.decode(self.payload(offset)?.0)
    }

    pub fn decode<T: Decode>(&self, payload: Bytes) -> Result<T> {
        T::from_bytes(payload).map_err(|malformed| Error::corrupt(&self.name, malformed))
    }

    pub fn damaged(&self, offset: u64) -> Error {
        Error::corrupt(&self.name, format!("the frame at byte {offset} is damaged"))
    }

    /// Reads raw bytes, without verifying a checksum.
    pub fn bytes(&self, offset: u64, length: usize) -> Result<Bytes> {
        let (start, ahead) = &self.ahead;
        if let Some(skipped) = offset.checked_sub(*start).and_then(|it| usize::try_from(it).ok())
            && ahead.len().checked_sub(skipped).is_some_and(|rest| rest >= length)
        {
            return Ok(ahead.slice(skipped..skipped + length));
        }
        let is_out_of_range = offset > u64::MAX / 4;
        if is_out_of_range || length > LARGE_READ && offset + length as u64 > self.size()? {
            return Err(self.damaged(offset));
        }
        let mut buffer = vec![0; length];
        self.file.read(offset, &mut buffer).map_err(|cause| Error::reading(&self.name, cause))?;
        Ok(buffer.into())
    }

    /// Reads bytes that no write will change, so that this handle and its clones serve the later reads
    /// within them from memory. Those share one buffer.
    pub fn read_ahead(&mut self, offset: u64, length: usize) -> Result<Bytes> {
        self.ahead = (offset, self.bytes(offset, length)?);
        Ok(self.ahead.1.clone())
    }

    pub fn size(&self) -> Result<u64> {
        self.file.size().map_err(|cause| Error::reading(&self.name, cause))
    }

    pub fn write(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        self.volume.change(&self.name, |_| self.file.write(offset, bytes))
    }

    pub fn write_parts(&self, offset: u64, parts: &[&[u8]]) -> Result<()> {
        self.volume.change(&self.name, |_| self.file.write_parts(offset, parts))
    }

    /// Truncates the file to `size`, and syncs it, because what a killed process wrote may be
    /// readable but not durable.
    pub fn truncate_and_sync(&self, size: u64) -> Result<()> {
        if self.size()? < size {
            return Err(Error::corrupt(&self.name, "it is too short"));
        }
        self.volume.change(&self.name, |_| self.file.truncate(size))?;
        self.sync()
    }

    /// Fails unless any mirror has the same bytes in `range`.
    pub fn check_mirror(&self, range: Range<u64>) -> Result<()> {
        match self.file.matches_mirror(range).map_err(|cause| Error::reading(&self.name, cause))? {
            true => Ok(()),
            false => Err(Error::corrupt(&self.name, "its copy in the mirror is damaged")),
        }
    }

    pub fn evict_from_cache(&self) {
        self.file.evict_from_cache();
    }

    pub fn sync(&self) -> Result<()> {
        self.volume.change(&self.name, |_| self.file.sync())
    }
}

impl Volume {
    pub fn open(&self, name: &str) -> Result<FrameFile> {
        let file = self.disk().open(name).map_err(|cause| Error::reading(name, cause))?;
        Ok(FrameFile::new(self.clone(), name, file))
    }

    /// Creates a file as `working_name`, with checksums for its final name, `name`.
    pub fn create(&self, name: &str, working_name: &str) -> Result<FrameFile> {
        let file = self.change(name, |disk| disk.create(working_name))?;
        Ok(FrameFile::new(self.clone(), name, file))
    }
}
