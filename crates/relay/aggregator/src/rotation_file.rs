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
use tidewater_protocol::{Bytes, Decode, Digest, Encode, NetworkId, PublicKey, Reader};

use tidewater_net::durable_file;

use crate::TrustAnchor;

const VERSION: u32 = 2;

impl TrustAnchor {
    /// Where the validator with this vote key looks for its operator's trust anchor.
    pub fn path_beside(vote_key: &Path) -> PathBuf {
        vote_key.with_added_extension("anchor")
    }

    /// Reads the newest anchor at `path`, if there is one.
    pub fn load(path: &Path, network: NetworkId) -> io::Result<Option<Self>> {
        Ok(Self::load_all(path, network)?.into_iter().next())
    }

    /// Reads every anchor at `path`, the newest first. The earlier ones show how the ledgers of
    /// their time joined.
    pub fn load_all(path: &Path, network: NetworkId) -> io::Result<Vec<Self>> {
        let (mut reader, mut all) = (Reader::new(read(path, network)?.unwrap_or_default()), vec![]);
        while reader.remaining() > 0 {
            all.push(reader.read().map_err(io::Error::other)?);
        }
        Ok(all)
    }

    /// The anchors that the operator has taken out of the file at `path`. Only from one of those does
    /// a validator go back to an earlier epoch, so an old copy of that file moves none.
    pub fn load_withdrawn(path: &Path, network: NetworkId) -> io::Result<Vec<Self>> {
        Self::load_intact(&path.with_added_extension("withdrawn"), network)
    }

    /// Adds the anchor to those at `path`: see [`Self::update`].
    pub fn save(&self, path: &Path, network: NetworkId) -> io::Result<()> {
        Self::update(path, network, std::slice::from_ref(self), &[])
    }

    /// Takes the `withdrawn` anchors out of the file at `path` and puts in the `added` ones, durably.
    /// Each replaces a rival of its epoch, and stays behind those of later epochs, so an old plan
    /// cannot bring back a replaced committee. A damaged file is replaced.
    pub fn update(
        path: &Path,
        network: NetworkId,
        added: &[Self],
        withdrawn: &[Self],
    ) -> io::Result<()> {
        let mut all = Self::load_intact(path, network)?;
        all.retain(|it| !withdrawn.iter().any(|other| other.is_same(it)));
        for anchor in added {
            all.retain(|it| it.epoch != anchor.epoch);
            all.insert(all.partition_point(|it| it.epoch > anchor.epoch), anchor.clone());
        }
        let before = Self::load_withdrawn(path, network)?;
        let new = withdrawn.iter().filter(|it| !before.iter().any(|other| other.is_same(it)));
        let mut after = Vec::from_iter(before.iter().chain(new).cloned());
        after.retain(|it| !all.iter().any(|kept| kept.is_same(it)));
        let store = |path: &Path, anchors: &[Self]| {
            write(path, network, &Vec::from_iter(anchors.iter().map(Encode::to_bytes)).concat())
        };
        // A node reads the withdrawals when the anchors change, so they are written first.
        if after != before {
            store(&path.with_added_extension("withdrawn"), &after)?;
        }
        store(path, &all)
    }

    /// Like [`Self::load_all`], but a damaged file holds none.
    pub fn load_intact(path: &Path, network: NetworkId) -> io::Result<Vec<Self>> {
        match Self::load_all(path, network) {
            Err(error) if error.kind() == io::ErrorKind::InvalidData => Ok(Vec::new()),
            all => all,
        }
    }
}

/// What the holder of a vote key has recorded of its votes on the next committee.
#[derive(Debug, PartialEq, Eq)]
pub enum Record {
    /// The key has stored nothing yet.
    Unused,
    /// The state that was stored last.
    Stored(Bytes),
    /// No copy shows what was stored last. The record was made with the key, so the key may have voted.
    Lost,
}

/// The two copies of the record at `path`, in the order in which they are written.
fn copies(path: &Path) -> [PathBuf; 2] {
    [path.into(), path.with_added_extension("copy")]
}

/// Reads the record of `key` from the first intact copy. Another version or network is an error,
/// and so is a failed read unless the other copy is intact.
pub fn read_record(path: &Path, network: NetworkId, key: &PublicKey) -> io::Result<Record> {
    let (mut is_unused, mut is_damaged, mut failure) = (false, false, None);
    for copy in copies(path) {
        match fs::read(copy) {
            // The file that was made with the key may have been put back beside a later copy.
            Ok(file) if file == keyfile::unused_rotation_record(key).as_bytes() => {
                is_unused = true;
            }
            Ok(file) if keyfile::is_unused_rotation_record(&file) => {
                return Err(io::Error::other("it is the record of another vote key"));
            }
            Ok(file) if checked_body(&file).is_some() => {
                return decode(file.into(), network).map(Record::Stored);
            }
            Err(error) if error.kind() != io::ErrorKind::NotFound => failure = Some(error),
            Err(_) => {}
            Ok(_) => is_damaged = true,
        }
    }
    match failure {
        Some(error) if !is_unused => Err(error),
        None if is_unused && !is_damaged => Ok(Record::Unused),
        // The copy that cannot be read may hold votes.
        _ => Ok(Record::Lost),
    }
}

/// Replaces both copies of a record. No vote leaves before both hold it, so either is enough.
pub fn write_record(path: &Path, network: NetworkId, state: &[u8]) -> io::Result<()> {
    copies(path).iter().try_for_each(|copy| write(copy, network, state))
}

/// Writes both copies of a record that was just read. A crash may have left them different or
/// unsynced, and one may be damaged.
pub fn repair_record(
    path: &Path,
    network: NetworkId,
    key: &PublicKey,
    record: &Record,
) -> io::Result<()> {
    match record {
        Record::Stored(state) => repair_copies(path, |copy| write(copy, network, state)),
        Record::Unused => repair_copies(path, |copy| {
            durable_file::create_private(copy, keyfile::unused_rotation_record(key).as_bytes())
        }),
        Record::Lost => Ok(()),
    }
}

/// Calls `write` for each copy. One that can be neither read nor replaced, such as a link to a
/// failed disk, is removed and written anew.
fn repair_copies(path: &Path, write: impl Fn(&Path) -> io::Result<()>) -> io::Result<()> {
    copies(path).iter().try_for_each(|copy| match write(copy) {
        Err(_) if fs::read(copy).is_err() && fs::remove_file(copy).is_ok() => write(copy),
        written => written,
    })
}

fn checked_body(file: &[u8]) -> Option<&[u8]> {
    let (checksum, body) = file.split_first_chunk()?;
    (Digest::of(body).0 == *checksum).then_some(body)
}

/// Replaces the file at `path` atomically.
pub fn write(path: &Path, network: NetworkId, contents: &[u8]) -> io::Result<()> {
    let body = (VERSION, network, contents).to_bytes();
    durable_file::create_public(path, &[&Digest::of(&body).0, &body[..]].concat())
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
    let body = file.slice_ref(checked_body(&file).ok_or_else(|| invalid("it is damaged"))?);
    if !body.starts_with(&VERSION.to_bytes()) {
        return Err(invalid("it has a version that this program does not know"));
    }
    let (_, of, contents) =
        <(u32, NetworkId, Bytes)>::from_bytes(body).map_err(io::Error::other)?;
    if of == network { Ok(contents) } else { Err(invalid("it belongs to another network")) }
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::{Epoch, testing};

    use super::*;

    #[test]
    fn an_anchor_file_keeps_the_earlier_anchors_and_never_goes_back_to_one() {
        let (folder, network) = (tempfile::tempdir().unwrap(), NetworkId::default());
        let path = folder.path().join("anchor");
        let [first, second] = [1, 2].map(|number| {
            let committee = testing::committee(number..number + 4);
            let addresses = testing::addresses(&committee);
            TrustAnchor { epoch: Epoch(number.into()), committee, addresses, revisions: Vec::new() }
        });
        fs::write(&path, "damaged").unwrap();
        [&first, &second, &first].into_iter().for_each(|it| it.save(&path, network).unwrap());
        assert_eq!(TrustAnchor::load_all(&path, network).unwrap(), [second, first]);
    }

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
