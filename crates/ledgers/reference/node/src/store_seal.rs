//! The seal of a replica's store, which shows that the store is *current*: it is the very folder in
//! which the replica ran, and so holds every block that the replica has signed.
//!
//! A replica seals its store only while it has caught up and votes. So neither a copy nor a new, empty
//! store passes for current before the rejoin protocol has accepted it. The exception is a
//! [move](accept_move) of the whole replica.

use std::path::{Path, PathBuf};
use std::{fs, io};

use tidewater_ledger_store::Store;
use tidewater_net::durable_file::seal::{self, Stamp};
use tidewater_protocol::{Decode, Encode, Height};
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use crate::consensus::simplex::ConsensusWal;
use crate::error::FatalError;
use crate::execution::executor::view_at;
use crate::replica::Replica;
use crate::timing::TIMERS;

const VERSION: u16 = 1;
const FILE: &str = "seal";

fn path(store: &Path) -> PathBuf {
    store.join(FILE)
}

fn marker(key: &Path) -> PathBuf {
    key.with_extension("store-folder")
}

/// Whether a file in a store's folder is its seal, or a draft of one.
pub fn is_seal(name: &str) -> bool {
    name.starts_with(FILE)
}

/// Seals the replica's store in these folders whenever that is due. It returns only on an error.
pub async fn keep_renewed(folders: &[PathBuf], key: &Path, replica: &Replica) -> FatalError {
    loop {
        let has_rejoined = replica.tip().borrow().is_some()
            && replica.progress.is_voting()
            && !replica.progress.lacks_voted_block()
            && replica.progress.vouched_height().is_none()
            && replica.store().salvageable().is_none();
        if !has_rejoined {
            sleep(TIMERS.join_poll).await;
            continue;
        }
        replica.progress.set_current_store(true);
        let (folders, file, height) =
            (folders.to_vec(), key.to_owned(), replica.store().committed());
        match spawn_blocking(move || renew(&folders, &file, height)).await {
            Ok(Ok(())) => sleep(seal::RENEWAL).await,
            Ok(Err(error)) => return error,
            Err(error) => return FatalError::File(marker(key), io::Error::other(error)),
        }
    }
}

fn renew(folders: &[PathBuf], key: &Path, height: Height) -> Result<(), FatalError> {
    seal::note_folders(&marker(key), folders)
        .map_err(|error| FatalError::File(marker(key), error))?;
    folders.iter().map(|it| path(it)).try_for_each(|file| {
        let sealed = seal::replace(&file, |stamp| (VERSION, (stamp, height)).to_bytes().into());
        sealed.map(drop).map_err(|error| FatalError::File(file, error))
    })
}

/// Seals a store that has moved together with the replica's newest log of votes, `wal`. It must have
/// been sealed where it was, and have the last block that the log voted to finalize.
pub fn accept_move(
    folders: &[PathBuf],
    key: &Path,
    store: &Store,
    wal: &ConsensusWal,
) -> Result<(), FatalError> {
    let has_voted_block = match wal.newest_finalize_vote() {
        Some((view, block)) => {
            view <= view_at(store, store.committed())? || store.block(&block)?.is_some()
        }
        None => true,
    };
    let was_sealed = folders.iter().any(|it| named_stamp(it, store).is_some());
    match has_voted_block && was_sealed && wal.vouches_for_store(store.committed()) {
        true => renew(folders, key, store.committed()),
        false => Ok(()),
    }
}

/// Whether `store`, which is in this folder, is the current one of the replica with this key file.
pub fn is_current(folder: &Path, key: &Path, store: &Store) -> bool {
    let stamp = seal::stamp_of(&path(folder)).ok().flatten();
    !seal::is_superseded(&marker(key), folder)
        && stamp.is_some()
        && named_stamp(folder, store) == stamp
}

/// The stamp that the folder's seal names, if `store` still has all that was sealed.
fn named_stamp(folder: &Path, store: &Store) -> Option<Stamp> {
    let (named, reached) = read(folder)?;
    (reached <= store.committed() && store.salvageable().is_none()).then_some(named)
}

/// The height that the store in this folder had when it was last sealed, there or elsewhere.
pub fn sealed_height(folder: &Path) -> Option<Height> {
    read(folder).map(|(_, reached)| reached)
}

fn read(folder: &Path) -> Option<(Stamp, Height)> {
    let bytes = fs::read(path(folder)).ok()?.into();
    let (version, sealed) = <(u16, (Stamp, Height))>::from_bytes(bytes).ok()?;
    (version == VERSION).then_some(sealed)
}

/// Whether the replica with this key file has sealed a store, wherever that is now.
pub fn was_ever_sealed(key: &Path) -> bool {
    marker(key).exists()
}

/// Removes the seal of a store that is set aside.
pub fn remove(store: &Path) -> io::Result<()> {
    tidewater_net::durable_file::erase(&path(store))
}
