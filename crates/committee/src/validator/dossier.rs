//! The evidence that a validator has found, one file to a piece.
//!
//! Promises that a piece is on disk before it is shown, and is offered to every ledger until that
//! ledger has it or refuses it, also after a restart. Assumes that what it is given was verified.
//! Keeps one piece against each seat of a committee and a few for each source, so no one can fill it.

use std::{
    fs, io,
    path::{Path, PathBuf},
    sync::Arc,
};

use futures::future::join_all;
use tidewater_proof::{Attestation, Evidence, Submission};
use tidewater_wire::{Destination, Relayed, stored};
use tokio::sync::watch;

use crate::durable_file;
use crate::timing::TIMERS;

const VERSION: u16 = 1;
const EXTENSION: &str = "evidence";
/// How many proofs of a fork are kept for each source, one to an era.
const FORK_FILES: u64 = 16;

pub(super) struct Dossier {
    folder: PathBuf,
    pieces: watch::Sender<Vec<Evidence>>,
}

impl Dossier {
    pub fn open(folder: &Path) -> io::Result<Self> {
        fs::create_dir_all(folder)?;
        let mut pieces = Vec::new();
        for entry in fs::read_dir(folder)? {
            let path = entry?.path();
            if path.extension().is_some_and(|extension| extension == EXTENSION) {
                pieces.extend(stored::read::<Evidence>(&path, VERSION)?);
            }
        }
        Ok(Self { folder: folder.into(), pieces: watch::Sender::new(pieces) })
    }

    pub fn keep(&self, evidence: Evidence) -> io::Result<()> {
        let checkpoint = evidence.first.checkpoint();
        let (source, committee) = (checkpoint.source, checkpoint.committee);
        let name = match (&evidence.first, &evidence.second) {
            (Attestation::Vote(vote), _) | (_, Attestation::Vote(vote)) => {
                format!("{committee}-seat-{}", vote.seat)
            }
            // The source alone chooses all that two finality proofs say, so it gets a fixed number of files.
            (Attestation::Finality(_), Attestation::Finality(_)) => {
                format!("replicas-{source}-{}", checkpoint.era.0 % FORK_FILES)
            }
            _ => format!("{committee}-source-{source}"),
        };
        let path = self.folder.join(format!("{name}.{EXTENSION}"));
        if !path.try_exists()? {
            durable_file::create(&path, &stored::encode(VERSION, &evidence))?;
            tracing::warn!(file = %path.display(), "found evidence");
            self.pieces.send_modify(|pieces| pieces.push(evidence));
        }
        Ok(())
    }

    pub fn piece(&self, index: usize) -> Option<Evidence> {
        self.pieces.borrow().get(index).cloned()
    }

    /// Passes every piece on, for ever. A ledger that is down holds up no other.
    pub async fn pass_on(&self, destinations: &[Arc<dyn Destination>]) {
        join_all(destinations.iter().map(|destination| self.inform(&**destination))).await;
    }

    async fn inform(&self, destination: &dyn Destination) {
        let mut pieces = self.pieces.subscribe();
        let (mut taken, mut unsettled) = (0, Vec::new());
        while !unsettled.is_empty() || pieces.wait_for(|all| all.len() > taken).await.is_ok() {
            while let Some(piece) = self.piece(taken) {
                unsettled.push(piece);
                taken += 1;
            }
            for piece in std::mem::take(&mut unsettled) {
                let verdict = destination.submit(Submission::Evidence(piece.clone())).await;
                if !matches!(verdict, Relayed::Redundant | Relayed::Refused(_)) {
                    unsettled.push(piece);
                }
            }
            tokio::time::sleep(TIMERS.evidence_retry).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use tidewater_proof::Digest;
    use tidewater_proof::testing::{Testnet, finalize};
    use tidewater_proof::{Clash, Era, Header, LedgerId};

    use super::*;

    #[test]
    fn a_source_that_forks_under_ever_new_names_gets_a_fixed_number_of_files() {
        let folder = tempfile::tempdir().unwrap();
        let dossier = Dossier::open(folder.path()).unwrap();
        let header = Testnet::new(4, 2).source(LedgerId(0)).cut();
        for number in 0..3 * FORK_FILES {
            let (era, committee) = (Era(number), Digest::of(&number.to_be_bytes()));
            let branch = |time_ms| finalize(&Header { era, committee, time_ms, ..header.clone() });
            let (first, second) = (branch(1).into(), branch(2).into());
            let fork =
                Evidence { first, second, clash: Clash::SameHeight, chain: Default::default() };
            dossier.keep(fork).unwrap();
        }
        assert_eq!(fs::read_dir(&folder).unwrap().count() as u64, FORK_FILES);
    }
}
