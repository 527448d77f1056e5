//! The files that hold a trust anchor, a waiting proposal, or a validator's votes on the next
//! committee.
//!
//! A validator keeps them beside its vote key, so it still knows what that key voted for after it
//! loses its data folder. Each file has a version, the network's id and a checksum, and is replaced
//! atomically.

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use tidewater_net::keyfile;
use tidewater_protocol::{Bytes, Decode, Digest, Encode, NetworkId, PublicKey};

use tidewater_net::durable_file;

use crate::TrustAnchor;

const VERSION: u32 = 2;

impl TrustAnchor {
    /// Where the validator with this vote key looks for its operator's trust anchor.
    pub fn path_beside(vote_key: &Path) -> PathBuf {
        vote_key.with_added_extension("anchor")
    }

    /// Reads the anchor at `path`, if there is one.
    pub fn load(path: &Path, network: NetworkId) -> io::Result<Option<Self>> {
        read(path, network)?.map(Self::from_bytes).transpose().map_err(io::Error::other)
    }

    /// Writes the anchor durably.
    pub fn save(&self, path: &Path, network: NetworkId) -> io::Result<()> {
        write(path, network, &self.to_bytes())
    }
}

/// The state that the holder of `key` stored at `path`, or `None` if it has never stored one.
/// The file was made with the key, so a missing one is an error: the key may have voted.
pub fn read_record(path: &Path, network: NetworkId, key: &PublicKey) -> io::Result<Option<Bytes>> {
    match fs::read(path) {
        Ok(file) if file == keyfile::unused_rotation_record(key).as_bytes() => Ok(None),
        Ok(file) => {
            durable_file::sync_name(path).and_then(|()| decode(file.into(), network)).map(Some)
        }
        Err(error) if error.kind() == io::ErrorKind::NotFound => Err(io::Error::other(
            "it is missing, and the vote key must not be used without it: see \"Changing the committee\" in docs/operations.md",
        )),
        Err(error) => Err(error),
    }
}

/// Replaces the file at `path` atomically.
pub fn write(path: &Path, network: NetworkId, contents: &[u8]) -> io::Result<()> {
    let body = (VERSION, network, contents).to_bytes();
    durable_file::create(path, &[&Digest::of(&body).0, &body[..]].concat())
}

/// The contents of the file at `path`, or `None` if there is no such file.
pub fn read(path: &Path, network: NetworkId) -> io::Result<Option<Bytes>> {
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        file => decode(file?.into(), network).map(Some),
    }
}

fn decode(file: Bytes, network: NetworkId) -> io::Result<Bytes> {
    let invalid = |why: &str| io::Error::new(io::ErrorKind::InvalidData, why);
    let body = match file.split_first_chunk() {
        Some((checksum, body)) if Digest::of(body).0 == *checksum => file.slice_ref(body),
        _ => {
            return Err(invalid(
                "it is damaged: see \"Changing the committee\" in docs/operations.md",
            ));
        }
    };
    if !body.starts_with(&VERSION.to_bytes()) {
        return Err(invalid("it has a version that this program does not know"));
    }
    let (_, of, contents) =
        <(u32, NetworkId, Bytes)>::from_bytes(body).map_err(io::Error::other)?;
    if of == network { Ok(contents) } else { Err(invalid("it belongs to another network")) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn damage_and_an_unknown_version_are_errors_and_never_emptiness() {
        let (folder, network) = (tempfile::tempdir().unwrap(), NetworkId::default());
        let path = folder.path().join("state");
        assert_eq!(read(&path, network).unwrap(), None);
        write(&path, network, b"votes").unwrap();
        assert_eq!(read(&path, network).unwrap().unwrap(), b"votes"[..]);
        let newer = (VERSION + 1).to_bytes();
        let newer = [&Digest::of(&newer).0, &newer[..]].concat();
        for (contents, why) in [(vec![], "damaged"), (vec![0; 77], "damaged"), (newer, "version")] {
            fs::write(&path, contents).unwrap();
            assert!(read(&path, network).unwrap_err().to_string().contains(why));
        }
    }
}
