//! The first sector of the write-ahead log: `magic ‖ u32 version ‖ SHA-256 of both`.
//!
//! This layout is the same in every version. The checksum tells another version from damage.

use tidewater_protocol::{Digest, Encode};

use super::record::SECTOR;

const MAGIC: &[u8] = b"tidewater validator log\n";

/// The format that this program reads and writes. Any change to a record's encoding raises it,
/// including a change to the encoding of a checkpoint.
pub const VERSION: u32 = 2;

/// The header of a log of the given version.
pub fn encode(version: u32) -> Vec<u8> {
    let mut sector = [MAGIC, &version.to_be_bytes()].concat();
    Digest::of(&sector).encode(&mut sector);
    sector.resize(SECTOR, 0);
    sector
}

/// The version in the header at the start of `image`, if that header is intact.
pub fn version(image: &[u8]) -> Option<u32> {
    let version = u32::from_be_bytes(*image.strip_prefix(MAGIC)?.first_chunk()?);
    image.starts_with(&encode(version)).then_some(version)
}
