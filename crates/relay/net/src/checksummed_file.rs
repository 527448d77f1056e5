//! The format of a node's small files: `version: u16 ‖ value ‖ SHA-256 of both`, in every release.
//!
//! The checksum covers the version, so damage and another release's file are never confused.

use std::path::Path;
use std::{fs, io};

use bytes::Bytes;
use tidewater_protocol::{Decode, Digest, Encode};

pub use crate::metrics::DAMAGE;

/// The contents of a file that holds `value`.
pub fn encode(version: u16, value: &impl Encode) -> Vec<u8> {
    let mut bytes = Vec::new();
    (version, value).encode(&mut bytes);
    Digest::of(&bytes).encode(&mut bytes);
    bytes
}

/// Reads a file whose contents can be fetched or computed again. Returns `None` if it is missing or
/// damaged. Damage is logged and counted, and the file is kept as `NAME.damaged`. An unknown
/// version is an error, and changes nothing.
pub fn read<T: Decode>(path: &Path, version: u16) -> io::Result<Option<T>> {
    let bytes = match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        bytes => Bytes::from(bytes?),
    };
    let intact = bytes.split_last_chunk().filter(|(body, sum)| Digest::of(body).0 == **sum);
    let Some((found, value)) = intact.and_then(|(body, _)| body.split_first_chunk()) else {
        DAMAGE.inc();
        tracing::error!(file = %path.display(), "this file is damaged; going on without it");
        return fs::rename(path, path.with_added_extension("damaged")).map(|()| None);
    };
    let (found, file) = (u16::from_be_bytes(*found), path.display());
    if found != version {
        return Err(io::Error::other(format!(
            "{file} has version {found}, and this release reads version {version}. Nothing was \
             changed: run the release that wrote it"
        )));
    }
    let unreadable = |why| io::Error::other(format!("{file} is intact but unreadable: {why}"));
    T::from_bytes(bytes.slice_ref(value)).map(Some).map_err(unreadable)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_flipped_bit_is_damage_and_an_unknown_version_is_an_error_that_changes_nothing() {
        let folder = tempfile::tempdir().unwrap();
        let (path, bytes) = (folder.path().join("file"), encode(1, &7u64));
        for bit in 0..8 * bytes.len() {
            let mut damaged = bytes.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            fs::write(&path, &damaged).unwrap();
            assert_eq!(read::<u64>(&path, 1).unwrap(), None);
            assert_eq!(fs::read(folder.path().join("file.damaged")).unwrap(), damaged);
        }
        fs::write(&path, &bytes).unwrap();
        assert!(read::<u64>(&path, 2).unwrap_err().to_string().contains("has version 1"));
        assert_eq!(read::<u64>(&path, 1).unwrap(), Some(7));
    }
}
