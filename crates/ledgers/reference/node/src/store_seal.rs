//! The seal of a replica's store, which shows that the store is *current*: it is the very folder in
//! which the replica ran, and so holds every block that the replica has signed.
//!
//! A replica seals its store only while it has caught up and votes. So neither a copy nor a new, empty
//! store passes for current before the rejoin protocol has accepted it.

use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;
use std::{fs, io};

use tidewater_ledger_store::Store;
use tidewater_net::durable_file::seal::{self, Stamp};
use tidewater_protocol::{Decode, Encode, Height};
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use crate::error::FatalError;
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
    replica
        .has_current_store
        .store(folders.iter().any(|it| is_current(it, key, replica.store())), Relaxed);
    loop {
        let has_rejoined = replica.tip().borrow().is_some()
            && replica.progress.is_voting()
            && !replica.progress.awaits_recovery()
            && !replica.progress.lacks_voted_block()
            && replica.store().salvageable().is_none();
        if !has_rejoined {
            sleep(TIMERS.join_poll).await;
            continue;
        }
        replica.has_current_store.store(true, Relaxed);
        let (file, noted) = (marker(key), folders.to_vec());
        let noting = spawn_blocking(move || seal::note_folders(&file, &noted));
        if let Err(error) = noting.await.map_err(io::Error::other).flatten() {
            return FatalError::File(marker(key), error);
        }
        for folder in folders {
            let (file, height) = (path(folder), replica.store().committed());
            let renew =
                move || seal::replace(&file, |stamp| (VERSION, (stamp, height)).to_bytes().into());
            if let Err(error) = spawn_blocking(renew).await.map_err(io::Error::other).flatten() {
                return FatalError::File(path(folder), error);
            }
        }
        sleep(seal::RENEWAL).await;
    }
}

/// Whether `store`, which is in this folder, is the current one of the replica with this key file.
pub fn is_current(folder: &Path, key: &Path, store: &Store) -> bool {
    let read = || {
        let stamp = seal::stamp_of(&path(folder)).ok()??;
        let bytes = fs::read(path(folder)).ok()?.into();
        let (version, (named, reached)) = <(u16, (Stamp, Height))>::from_bytes(bytes).ok()?;
        (version == VERSION && named == stamp).then_some(reached)
    };
    !seal::is_superseded(&marker(key), folder)
        && store.salvageable().is_none()
        && read().is_some_and(|reached| reached <= store.committed())
}

/// Whether the replica with this key file has sealed a store, wherever that is now.
pub fn was_ever_sealed(key: &Path) -> bool {
    marker(key).exists()
}

/// Removes the seal of a store that is set aside.
pub fn remove(store: &Path) -> io::Result<()> {
    tidewater_net::durable_file::erase(&path(store))
}
