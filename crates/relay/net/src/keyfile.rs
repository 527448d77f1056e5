//! Secret keys on disk: one to a file, in hexadecimal, readable by their owner alone.
//! A file is one line, such as `ed25519/1 HEX`: the kind, the version and the secret.
//! A file is never overwritten, and no error repeats its content. Keys are not encrypted.

use std::{
    fs::File,
    io::{self, Read},
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};

use tidewater_protocol::{PublicKey, SigningKey, VoteKey};

/// Why a key file cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum KeyError {
    /// The file cannot be read or written.
    #[error("cannot use the key file {}: {}", .0.display(), .1)]
    File(PathBuf, io::Error),
    /// Other users can read the file.
    #[error("the key file {} is open to other users: restrict it with `chmod 600`", .0.display())]
    Exposed(PathBuf),
    /// The file does not hold a key of the expected kind.
    #[error("{} does not hold a key of the kind `{}`", .0.display(), .1)]
    Malformed(PathBuf, &'static str),
    /// Another release wrote the file.
    #[error("the key file {} has version {}, and this release reads version {VERSION}", .0.display(), .1)]
    UnknownVersion(PathBuf, u32),
}

const VERSION: u32 = 1;
const SIGNING: &str = "ed25519";
const VOTE: &str = "bls12-381";
/// How the extension of a retired key's file begins.
const RETIRED: &str = "retired-";

/// Writes the key of a replica, an account, a governor or a validator's TLS identity.
pub fn write_signing_key(path: &Path, key: &SigningKey) -> Result<(), KeyError> {
    write(path, SIGNING, key.seed())
}

/// Reads what [`write_signing_key`] wrote.
pub fn read_signing_key(path: &Path) -> Result<SigningKey, KeyError> {
    read(path, SIGNING).map(SigningKey::from_seed)
}

/// Where an operator puts the key that is to replace the replica's or the agent's key at `path`.
pub fn next_key_path(path: &Path) -> PathBuf {
    path.with_added_extension("next")
}

/// Reads the key at `path`, and then the [next one](next_key_path). Either may be missing, but not both.
pub fn read_node_keys(path: &Path) -> Result<Vec<SigningKey>, KeyError> {
    // Another process may rename the next key meanwhile, so it is read first.
    let read = [&next_key_path(path), path].map(read_signing_key).into_iter().rev();
    let is_missing = |it: &Result<_, _>| matches!(it, Err(KeyError::File(_, error)) if error.kind() == io::ErrorKind::NotFound);
    let (missing, found): (Vec<_>, Vec<_>) = read.partition(is_missing);
    (if found.is_empty() { missing } else { found }).into_iter().collect()
}

/// Moves the [next key](next_key_path) to `path`. The key that was there is kept beside it, as a
/// [retired one](read_earlier_keys).
pub fn promote_next_key(path: &Path) -> Result<(), KeyError> {
    if let [old, _] = &read_node_keys(path)?[..] {
        let kept = path.with_added_extension(format!("{RETIRED}{:.16}", old.verifying_key()));
        if !kept.exists() {
            write_signing_key(&kept, old)?;
        }
    }
    crate::durable_file::rename(&next_key_path(path), path)
        .map_err(|error| KeyError::File(path.into(), error))
}

/// Reads the key at `path`, and those that [`promote_next_key`] has kept. It skips what it cannot read.
pub fn read_earlier_keys(path: &Path) -> Vec<SigningKey> {
    let folder = std::path::absolute(path).ok().and_then(|it| it.parent()?.read_dir().ok());
    let is_retired = |it: &PathBuf| {
        let extension = it.extension().and_then(|it| it.to_str());
        it.file_stem() == path.file_name() && extension.is_some_and(|it| it.starts_with(RETIRED))
    };
    let files = folder.into_iter().flatten().flatten().map(|it| it.path()).filter(is_retired);
    files.chain([path.into()]).flat_map(|it| read_signing_key(&it)).collect()
}

/// Writes the marker that says that a key has never voted. Its node's first start
/// removes it, so that an empty data directory later counts as a lost disk.
pub fn write_first_start_marker(key: &Path) -> Result<(), KeyError> {
    let text = "tidewater first start 1: this key has never voted. Never restore this file.\n";
    let marker = first_start_marker_path(key);
    if marker.is_file() { Ok(()) } else { create(&marker, text) }
}

/// Durably removes that marker, and returns whether it was there. A marker that cannot be removed
/// would outlive a lost disk, so it does not count.
pub fn take_first_start_marker(key: &Path) -> bool {
    let marker = first_start_marker_path(key);
    let erased = marker.exists().then(|| crate::durable_file::erase(&marker)).transpose();
    let warn =
        |error: &_| tracing::warn!(%error, "cannot remove {}, so it is ignored", marker.display());
    matches!(erased.inspect_err(warn), Ok(Some(())))
}

/// Where [`write_first_start_marker`] writes.
pub fn first_start_marker_path(key: &Path) -> PathBuf {
    key.with_added_extension("first-start")
}

/// Writes the key that a validator votes with, and beside it the marker of its first start and a
/// rotation record that holds no vote yet. The key comes last, so an interrupted call can be repeated.
pub fn write_vote_key(path: &Path, key: &VoteKey) -> Result<(), KeyError> {
    if path.symlink_metadata().is_err_and(|it| it.kind() == io::ErrorKind::NotFound) {
        let record = rotation_record_path(path);
        if std::fs::read(&record).is_ok_and(|it| is_unused_rotation_record(&it)) {
            crate::durable_file::erase(&record)
                .map_err(|error| KeyError::File(record.clone(), error))?;
        }
        create(&record, &unused_rotation_record(&key.public_key()))?;
        write_first_start_marker(path)?;
    }
    write(path, VOTE, key.scalar())
}

/// Where the holder of a vote key records its votes on the next committee. Without it, the key signs only checkpoints.
pub fn rotation_record_path(vote_key: &Path) -> PathBuf {
    vote_key.with_added_extension("rotation")
}

/// Returns the contents of a rotation record that no validator has written to yet.
pub fn unused_rotation_record(key: &PublicKey) -> String {
    format!("tidewater rotation record 1: no votes by {key}\n")
}

/// Whether `file` is the [unused record](unused_rotation_record) of any key.
pub fn is_unused_rotation_record(file: &[u8]) -> bool {
    let last_word = str::from_utf8(file).ok().and_then(|it| it.split_whitespace().next_back());
    let key = last_word.and_then(|it| hex::decode(it).ok());
    let key = key.and_then(|it| tidewater_protocol::Decode::from_bytes(it.into()).ok());
    key.is_some_and(|key| file == unused_rotation_record(&key).as_bytes())
}

/// Reads what [`write_vote_key`] wrote.
pub fn read_vote_key(path: &Path) -> Result<VoteKey, KeyError> {
    VoteKey::from_scalar(read(path, VOTE)?).ok_or_else(|| KeyError::Malformed(path.into(), VOTE))
}

fn write(path: &Path, kind: &str, secret: [u8; 32]) -> Result<(), KeyError> {
    create(path, &format!("{kind}/{VERSION} {}\n", hex::encode(secret)))
}

fn create(path: &Path, text: &str) -> Result<(), KeyError> {
    crate::durable_file::create_new_private(path, text.as_bytes())
        .map_err(|error| KeyError::File(path.into(), error))
}

fn read(path: &Path, kind: &'static str) -> Result<[u8; 32], KeyError> {
    let unusable = |error| KeyError::File(path.into(), error);
    let file = File::open(path).map_err(unusable)?;
    if file.metadata().map_err(unusable)?.permissions().mode() & 0o077 != 0 {
        return Err(KeyError::Exposed(path.into()));
    }
    let mut text = String::new();
    file.take(256).read_to_string(&mut text).map_err(unusable)?;
    let text = text.trim_start_matches('\u{feff}');
    let malformed = || KeyError::Malformed(path.into(), kind);
    let (version, digits) =
        text.strip_prefix(kind).and_then(|it| it.split_once(' ')).ok_or_else(malformed)?;
    // The first key files named no version.
    match version.strip_prefix('/').map(str::parse) {
        None if version.is_empty() => {}
        Some(Ok(VERSION)) => {}
        Some(Ok(other)) => return Err(KeyError::UnknownVersion(path.into(), other)),
        _ => return Err(malformed()),
    }
    hex::FromHex::from_hex(digits.trim()).map_err(|_| malformed())
}
