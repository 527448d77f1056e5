//! Each source's newest signed header, which a starting ledger asks for to detect that it has lost
//! blocks.
//!
//! Safety rests on the write-ahead log, whose newest checkpoint goes with every answer. The header
//! lets the ledger tell a real loss from a false report, and lets its governors recover it at once.
//! Any recent header serves, so the file is saved only every few seconds, and damage to it is only
//! reported. While few rows of a large file have changed, only a [`Delta`] is saved beside it. Every
//! header is verified when it is read, so a delta from another file does no harm.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use tidewater_connector::Delta;
use tidewater_net::checksummed_file;
use tidewater_protocol::{Bytes, Decode, Encode, Genesis, LedgerId, SignedHeader, VerifiedHeader};

use crate::timing::TIMERS;
use tidewater_net::durable_file;

const VERSION: u16 = 2;
/// A file of fewer bytes is always written whole.
const LARGE_FILE: usize = 64 << 10;

pub(super) struct LatestHeaders {
    path: PathBuf,
    proofs: Mutex<BTreeMap<LedgerId, VerifiedHeader>>,
}

impl LatestHeaders {
    /// Reads the saved headers, which are not verified yet.
    pub fn read(path: &Path) -> io::Result<Vec<SignedHeader>> {
        let mut saved: Vec<SignedHeader> =
            checksummed_file::read(path, VERSION)?.unwrap_or_default();
        let delta: Option<Delta> = checksummed_file::read(&delta_path(path), VERSION)?;
        let newer = delta.and_then(|it| Vec::from_bytes(it.apply(&saved.to_bytes()).ok()?).ok());
        saved.append(&mut newer.unwrap_or_default());
        Ok(saved)
    }

    pub fn new(path: PathBuf, saved: &[SignedHeader], genesis: &Genesis) -> Self {
        let latest = Self { path, proofs: Mutex::default() };
        saved
            .iter()
            .flat_map(|it| it.verify_since(genesis, 0))
            .for_each(|proof| latest.see(&proof));
        latest
    }

    pub fn see(&self, proof: &VerifiedHeader) {
        let rank = |it: &VerifiedHeader| (it.header().era, it.header().height);
        let mut proofs = self.proofs.lock();
        if proofs.get(&proof.header().ledger).is_none_or(|known| rank(known) < rank(proof)) {
            proofs.insert(proof.header().ledger, proof.clone());
        }
    }

    pub fn of(&self, source: LedgerId) -> Option<VerifiedHeader> {
        self.proofs.lock().get(&source).cloned()
    }

    /// The latest time of any source's header, in Unix milliseconds, or zero.
    pub fn time_ms(&self) -> u64 {
        self.proofs.lock().values().map(|it| it.header().time_ms).max().unwrap_or(0)
    }

    /// Saves the proofs whenever they have changed, until the disk fails.
    pub async fn keep_saving(&self) -> io::Result<()> {
        let (mut saved, mut base) = (Vec::new(), Bytes::new());
        loop {
            tokio::time::sleep(TIMERS.header_save_interval).await;
            let headers = Vec::from_iter(self.proofs.lock().values().cloned());
            let digests = Vec::from_iter(headers.iter().map(|it| it.checkpoint().block));
            if digests != saved {
                let path = self.path.clone();
                base = tokio::task::spawn_blocking(move || save(&path, &headers, base)).await??;
                saved = digests;
            }
        }
    }
}

fn delta_path(path: &Path) -> PathBuf {
    path.with_extension("delta")
}

/// Saves `headers`, given the `base` that the file at `path` holds. Returns what it holds afterwards.
fn save(path: &Path, headers: &[VerifiedHeader], base: Bytes) -> io::Result<Bytes> {
    let proofs = Vec::from_iter(headers.iter().map(VerifiedHeader::proof));
    let encoded = proofs.to_bytes();
    if base.len() >= LARGE_FILE {
        let delta = checksummed_file::encode(VERSION, &Delta::between(&base, &encoded));
        if delta.len() < base.len() / 4 {
            return durable_file::create(&delta_path(path), &delta).map(|()| base);
        }
    }
    durable_file::create(path, &checksummed_file::encode(VERSION, &proofs)).map(|()| encoded)
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::testing::{Testnet, finalize};

    use super::*;

    #[test]
    fn one_new_header_among_many_is_saved_as_a_delta_and_read_back() {
        let (folder, network) = (tempfile::tempdir().unwrap(), Testnet::new(1, 32));
        let (path, genesis) = (folder.path().join("latest"), &network.genesis);
        let mut sources = Vec::from_iter(genesis.ledger_ids().map(|it| network.source(it)));
        let mut next = |index: usize| finalize(&sources[index].cut()).verify(genesis).unwrap();
        let mut headers = Vec::from_iter((0..32).map(&mut next));
        let base = save(&path, &headers, Bytes::new()).unwrap();
        headers[7] = next(7);
        assert_eq!(save(&path, &headers, base.clone()).unwrap(), base);
        let saved = LatestHeaders::read(&path).unwrap();
        let reopened = LatestHeaders::new(path, &saved, genesis);
        assert!(genesis.ledger_ids().filter_map(|it| reopened.of(it)).eq(headers));
    }
}
