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

fn path(store: &Path) -> PathBuf {
    store.join("seal")
}

/// Seals the replica's store in this folder whenever that is due. It returns only on an error.
pub async fn keep_renewed(folder: PathBuf, replica: &Replica) -> FatalError {
    replica.has_current_store.store(is_current(&folder, replica.store()), Relaxed);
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
        let (file, height) = (path(&folder), replica.store().committed());
        let renew =
            move || seal::replace(&file, |stamp| (VERSION, (stamp, height)).to_bytes().into());
        if let Err(error) = spawn_blocking(renew).await.map_err(io::Error::other).flatten() {
            return FatalError::File(path(&folder), error);
        }
        sleep(seal::RENEWAL).await;
    }
}

/// Whether `store`, which is in this folder, is current.
pub fn is_current(folder: &Path, store: &Store) -> bool {
    let read = || {
        let stamp = seal::stamp_of(&path(folder)).ok()??;
        let bytes = fs::read(path(folder)).ok()?.into();
        let (version, (named, reached)) = <(u16, (Stamp, Height))>::from_bytes(bytes).ok()?;
        (version == VERSION && named == stamp).then_some(reached)
    };
    store.salvageable().is_none() && read().is_some_and(|reached| reached <= store.committed())
}

/// Removes the seal of a store that is set aside.
pub fn remove(store: &Path) -> io::Result<()> {
    tidewater_net::durable_file::erase(&path(store))
}
