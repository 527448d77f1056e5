//! Detects two conflicting certificates of one committee (protocol.md, section 8).
//!
//! It compares only the certificates that this process has verified recently, and only by their
//! checkpoints. Relayers' monitors find the conflicts that need the source or a longer memory.

use std::collections::{BTreeMap, VecDeque};

use parking_lot::Mutex;
use tidewater_protocol::{
    Checkpoint, Committee, ConflictKind, Digest, Epoch, Era, Height, LedgerId, VerifiedCertificate,
};
use tokio::sync::Notify;

/// How many certificates are kept for comparison.
const CAPACITY: usize = 4096;

/// One committee's epoch at one source. The digest is the committee's.
type EpochKey = (LedgerId, Era, Epoch, Digest);

/// Two conflicting certificates, and the committee that signed both.
pub type Conflict = ([VerifiedCertificate; 2], Committee);

#[derive(Default)]
pub struct ConflictDetector {
    state: Mutex<State>,
    found: Notify,
}

#[derive(Default)]
struct State {
    /// No two of one epoch conflict, so a new certificate is compared only with its two neighbours.
    seen: BTreeMap<(EpochKey, Height), (VerifiedCertificate, Committee)>,
    /// The keys of `seen`, oldest first.
    order: VecDeque<(EpochKey, Height)>,
    /// Each source's newest conflict that has not been made into evidence.
    conflicts: BTreeMap<LedgerId, Conflict>,
}

impl ConflictDetector {
    /// Returns the committee that would be guilty if it had also signed `checkpoint`. No cryptography.
    pub fn conflicting_committee(&self, checkpoint: &Checkpoint) -> Option<Committee> {
        self.state.lock().find_conflict(checkpoint).map(|(_, committee)| committee.clone())
    }

    pub fn on_verified(&self, certificate: &VerifiedCertificate, committee: &Committee) {
        let (checkpoint, mut state) = (certificate.checkpoint(), self.state.lock());
        if let Some((other, _)) = state.find_conflict(checkpoint) {
            let pair = [other.clone(), certificate.clone()];
            state.conflicts.insert(checkpoint.source, (pair, committee.clone()));
            return self.found.notify_one();
        }
        let key = (epoch_key(checkpoint), checkpoint.height);
        if state.seen.insert(key, (certificate.clone(), committee.clone())).is_none() {
            state.order.push_back(key);
        }
        if state.order.len() > CAPACITY
            && let Some(oldest) = state.order.pop_front()
        {
            state.seen.remove(&oldest);
        }
    }

    /// Waits for a conflict, and removes it.
    pub async fn next_conflict(&self) -> Conflict {
        loop {
            if let Some((_, conflict)) = self.state.lock().conflicts.pop_first() {
                return conflict;
            }
            self.found.notified().await;
        }
    }
}

impl State {
    fn find_conflict(&self, checkpoint: &Checkpoint) -> Option<&(VerifiedCertificate, Committee)> {
        let (epoch, height) = (epoch_key(checkpoint), checkpoint.height);
        let below = self.seen.range((epoch, Height(0))..(epoch, height)).next_back();
        let above = self.seen.range((epoch, height)..=(epoch, Height(u64::MAX))).next();
        let mut neighbours = above.into_iter().chain(below).map(|(_, seen)| seen);
        neighbours
            .find(|(other, _)| ConflictKind::between(other.checkpoint(), checkpoint).is_some())
    }
}

fn epoch_key(checkpoint: &Checkpoint) -> EpochKey {
    (checkpoint.source, checkpoint.era, checkpoint.epoch, checkpoint.committee)
}
