//! Each source's newest signed header, which a starting ledger asks for to detect that it has lost
//! blocks.
//!
//! Safety rests on the write-ahead log, whose newest checkpoint goes with every answer. The header
//! lets the ledger tell a real loss from a false report, and lets its governors recover it at once.
//! Any recent header serves, so the file is saved only every few seconds, and damage to it is only
//! reported.

use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;

use parking_lot::Mutex;
use tidewater_net::checksummed_file;
use tidewater_protocol::{Genesis, LedgerId, SignedHeader, VerifiedHeader};

use crate::timing::TIMERS;
use tidewater_net::durable_file;

const VERSION: u16 = 2;

pub(super) struct LatestHeaders {
    path: PathBuf,
    proofs: Mutex<BTreeMap<LedgerId, VerifiedHeader>>,
}

impl LatestHeaders {
    pub fn open(path: PathBuf, genesis: &Genesis) -> io::Result<Self> {
        let saved: Vec<SignedHeader> = checksummed_file::read(&path, VERSION)?.unwrap_or_default();
        let latest = Self { path, proofs: Mutex::default() };
        saved.iter().flat_map(|it| it.verify(genesis)).for_each(|proof| latest.see(&proof));
        Ok(latest)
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
        let mut saved = Vec::new();
        loop {
            tokio::time::sleep(TIMERS.header_save_interval).await;
            let proofs = Vec::from_iter(self.proofs.lock().values().map(|it| it.proof().clone()));
            if proofs != saved {
                let (path, bytes) = (self.path.clone(), checksummed_file::encode(VERSION, &proofs));
                tokio::task::spawn_blocking(move || durable_file::create(&path, &bytes)).await??;
                saved = proofs;
            }
        }
    }
}
