//! A log's format, and the header block that identifies it: `magic ‖ u32 version ‖ SHA-256 of both`.
//!
//! The header's layout is the same in every version. Its checksum tells another version from damage.

use bytes::Bytes;
use sha2::{Digest, Sha256};

/// A SHA-256 hash.
pub(crate) type Checksum = [u8; 32];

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
        block.extend(Sha256::digest(&block));
        block.resize(self.block_len, 0);
        block
    }

    /// The hash of the tag's length in one byte, the tag, and a record's `body`.
    pub(crate) fn checksum(&self, body: &[u8]) -> Checksum {
        let tagged = Sha256::new_with_prefix([self.checksum_tag.len() as u8]);
        tagged.chain_update(self.checksum_tag).chain_update(body).finalize().into()
    }

    /// The version of the log in `image`, or `None` if its header is damaged.
    pub(crate) fn version_of(&self, image: &Bytes) -> Option<u32> {
        // Version 0 had no header. It began with a record whose checksum was a plain SHA-256.
        if unframe(image.clone())
            .is_some_and(|(checksum, body)| checksum[..] == Sha256::digest(&body)[..])
        {
            return Some(0);
        }
        let version = u32::from_be_bytes(*image.strip_prefix(self.magic)?.first_chunk()?);
        image.starts_with(&Self { version, ..*self }.header()).then_some(version)
    }
}

/// The checksum and the body of what may be a frame at the start of `bytes`.
pub(crate) fn unframe(bytes: Bytes) -> Option<(Checksum, Bytes)> {
    let (checksum, rest) = bytes.split_first_chunk()?;
    let (len, rest) = rest.split_first_chunk()?;
    let body = rest.get(..u32::from_be_bytes(*len) as usize).filter(|it| !it.is_empty())?;
    Some((*checksum, bytes.slice_ref(body)))
}
