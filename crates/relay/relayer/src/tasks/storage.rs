//! A relayer's data directory, which holds one file for each piece of evidence. Each file is synced
//! and written atomically.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
};

use parking_lot::Mutex;
use tidewater_net::{checksummed_file, durable_file};
use tidewater_protocol::Evidence;
use tokio::task::spawn_blocking;

use crate::config::Error;

const VERSION: u16 = 3;
const EXTENSION: &str = "evidence";

/// The directory, and a lock that lets one clone write at a time.
#[derive(Clone)]
pub(super) struct Storage(PathBuf, Arc<Mutex<()>>);

impl Storage {
    pub fn open(path: &Path) -> Result<Self, Error> {
        durable_file::create_folder(path).map_err(Error::file(path))?;
        Ok(Self(path.into(), Arc::default()))
    }

    /// Reads all stored evidence. A damaged file is skipped, because the ledgers have the piece or
    /// the monitor finds it again.
    pub fn evidence(&self) -> Result<Vec<Evidence>, Error> {
        let mut pieces = Vec::new();
        for entry in fs::read_dir(&self.0).map_err(Error::file(&self.0))? {
            let path = entry.map_err(Error::file(&self.0))?.path();
            if path.extension().is_some_and(|extension| extension == EXTENSION) {
                pieces.extend(
                    checksummed_file::read::<Evidence>(&path, VERSION)
                        .map_err(Error::file(&path))?,
                );
            }
        }
        Ok(pieces)
    }

    pub async fn insert(&self, evidence: &Evidence) -> Result<(), Error> {
        let bytes = checksummed_file::encode(VERSION, evidence);
        let path = self.0.join(format!("{}.{EXTENSION}", evidence.id()));
        let lock = self.1.clone();
        let write = move || {
            let _writing = lock.lock();
            durable_file::create(&path, &bytes)
        };
        spawn_blocking(write).await.map_err(|_| Error::Ended)?.map_err(Error::file(&self.0))
    }
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::{LedgerId, testing::Testnet};

    use super::*;

    #[tokio::test]
    async fn evidence_survives_a_restart() {
        let (net, dir) = (Testnet::new(4, 2), tempfile::tempdir().unwrap());
        let [a, b] = [b"a", b"b"].map(|body| {
            let mut source = net.source(LedgerId(0));
            source.send(LedgerId(1), body);
            let checkpoint = source.cut().checkpoint();
            source.certify(&checkpoint)
        });
        let (evidence, _) =
            Evidence::find(&net.genesis, a, b, Some(&net.genesis.committee), &[]).unwrap();
        let storage = Storage::open(dir.path()).unwrap();
        storage.insert(&evidence).await.unwrap();
        fs::write(dir.path().join("torn.evidence"), b"torn").unwrap();

        let storage = Storage::open(dir.path()).unwrap();
        assert_eq!(storage.evidence().unwrap(), [evidence]);
    }
}
