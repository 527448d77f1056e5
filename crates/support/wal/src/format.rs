//! A log's format, and the header block that identifies it: `magic ‖ u32 version ‖ SHA-256 of both`.
//!
//! The header's layout is the same in every version. Its checksum tells another version from damage.

use tidewater_protocol::{Bytes, Decode, Digest, Encode, Reader};

/// The constants of one kind of log.
#[derive(Clone, Copy, Debug)]
pub struct Format {
    /// The first bytes of the file.
    pub magic: &'static [u8],
    /// The only version that is read and written. Raise it when a payload's encoding changes.
    pub version: u32,
    /// The domain-separation tag of the records' checksums.
    pub checksum_tag: &'static str,
    /// The alignment of records, in bytes: a power of two, and at least 64. A torn write must damage
    /// no block outside the write.
    pub block_len: usize,
    /// The length of a segment, in bytes. It is a multiple of `block_len`.
    pub segment_len: usize,
}

impl Format {
    pub(crate) fn header(&self) -> Vec<u8> {
        let mut block = [self.magic, &self.version.to_be_bytes()].concat();
        Digest::of(&block).encode(&mut block);
        block.resize(self.block_len, 0);
        block
    }

    /// The version of the log in `image`, or `None` if its header is damaged.
    pub(crate) fn version_of(&self, image: &Bytes) -> Option<u32> {
        // Version 0 had no header. It began with a record whose checksum was a plain SHA-256.
        if unframe(image.clone()).is_some_and(|(checksum, body)| checksum == Digest::of(&body)) {
            return Some(0);
        }
        let version = u32::from_be_bytes(*image.strip_prefix(self.magic)?.first_chunk()?);
        image.starts_with(&Self { version, ..*self }.header()).then_some(version)
    }
}

/// The checksum and the body of what may be a frame at the start of `bytes`.
pub(crate) fn unframe(bytes: Bytes) -> Option<(Digest, Bytes)> {
    <(Digest, Bytes)>::decode(&mut Reader::new(bytes)).ok().filter(|(_, body)| !body.is_empty())
}
