//! The evidence that a relayer holds. It takes a piece only if that proves something new, so that
//! a validator who lies at every height fills neither this disk nor the ledgers' blocks.
//! Assumes that each conviction is the verdict on the evidence that comes with it.

use std::collections::BTreeSet;

use tidewater_proof::{Conviction, Encode, Epoch, Evidence, LedgerId};

/// Evidence that freezes is taken up to twice this many pieces, and all other up to this many.
const ROOM: usize = 2048;

/// What one piece proves against one key.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Charge {
    source: LedgerId,
    epoch: Epoch,
    freezes: bool,
    assumes_no_fork: bool,
    key: Vec<u8>,
}

/// Verified evidence, oldest first.
#[derive(Debug, Default)]
pub struct Dossier {
    pieces: Vec<(Evidence, Conviction)>,
    charges: BTreeSet<Charge>,
}

impl Dossier {
    /// Takes `evidence` if it names somebody new, or on stronger grounds. Says whether it did.
    pub fn file(&mut self, evidence: &Evidence, conviction: &Conviction) -> bool {
        if self.pieces.len() >= if conviction.freezes() { 2 * ROOM } else { ROOM } {
            return false;
        }
        let validators = conviction.guilty().iter().map(|culprit| culprit.key.to_bytes().to_vec());
        let replicas = conviction.replicas().iter().map(|(_, key)| key.0.to_vec());
        let before = self.charges.len();
        self.charges.extend(validators.chain(replicas).map(|key| Charge {
            source: conviction.source(),
            epoch: conviction.epoch(),
            freezes: conviction.freezes(),
            assumes_no_fork: conviction.assumes_no_fork(),
            key,
        }));
        let is_news = self.charges.len() > before;
        self.pieces.extend(is_news.then(|| (evidence.clone(), conviction.clone())));
        is_news
    }

    /// All that it has taken.
    pub fn pieces(&self) -> &[(Evidence, Conviction)] {
        &self.pieces
    }
}
