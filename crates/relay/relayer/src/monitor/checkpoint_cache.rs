//! A source's newest final checkpoints in its newest era, each with the certificate that agrees with it, if one came.

use std::collections::BTreeMap;

use tidewater_connector::CheckpointUpdate;
use tidewater_protocol::{Checkpoint, Height, VerifiedCertificate, VerifiedHeader};

use super::term;

/// Some tens of seconds of a busy source.
const HEIGHTS: usize = 1024;

#[derive(Debug)]
struct Entry {
    finality: VerifiedHeader,
    checkpoint: Checkpoint,
    certified: Option<VerifiedCertificate>,
}

#[derive(Debug, Default)]
pub(super) struct CheckpointCache(BTreeMap<Height, Entry>);

impl CheckpointCache {
    pub fn keep(&mut self, finality: &VerifiedHeader) {
        let (finality, checkpoint) = (finality.clone(), finality.header().checkpoint());
        // A recovery may go back to lower heights, and nothing conflicts across eras.
        match self.tip().map(|tip| tip.header().era) {
            Some(era) if era > checkpoint.era => return,
            Some(era) if era < checkpoint.era => self.0.clear(),
            _ => {}
        }
        self.0.entry(checkpoint.height).or_insert(Entry { finality, checkpoint, certified: None });
        if self.0.len() > HEIGHTS {
            self.0.pop_first();
        }
    }

    /// Whether `checkpoint` is the final one, or `None` if its height is not held.
    pub fn confirms(&self, checkpoint: &Checkpoint) -> Option<bool> {
        self.0.get(&checkpoint.height).map(|entry| entry.checkpoint == *checkpoint)
    }

    /// Keeps a certificate, if it is true.
    pub fn attach(&mut self, certified: VerifiedCertificate) {
        let entry = self.0.get_mut(&certified.checkpoint().height);
        if let Some(entry) = entry.filter(|entry| entry.checkpoint == *certified.checkpoint()) {
            entry.certified = Some(certified);
        }
    }

    pub fn has_certificate(&self, height: Height) -> bool {
        self.0.get(&height).is_some_and(|entry| entry.certified.is_some())
    }

    pub fn header_at(&self, height: Height) -> Option<&VerifiedHeader> {
        self.0.get(&height).map(|entry| &entry.finality)
    }

    fn tip(&self) -> Option<&VerifiedHeader> {
        self.0.values().next_back().map(|entry| &entry.finality)
    }

    /// True certificates by the committee of `suspect`: the one at its height, then the newest.
    pub fn rivals(&self, suspect: &Checkpoint) -> impl Iterator<Item = &VerifiedCertificate> {
        let of_its_term = |rival: &&VerifiedCertificate| term(rival.checkpoint()) == term(suspect);
        let same_height = self.0.get(&suspect.height).and_then(|entry| entry.certified.as_ref());
        let mut certificates = self.0.values().rev().filter_map(|entry| entry.certified.as_ref());
        same_height.into_iter().chain(certificates.find(of_its_term))
    }

    /// The tip, if the messages that come with `next` do not continue its lanes. Costs a few hashes for each lane.
    pub fn rewritten_by(&self, next: &CheckpointUpdate) -> Option<&VerifiedHeader> {
        let tip = self.0.values().next_back()?;
        let rewrites = next.batches.iter().any(|excerpt| {
            let first = excerpt.messages.first().0;
            let head = tip.checkpoint.lane(excerpt.messages.lane().destination);
            head.filter(|head| head.size == first).is_some_and(|head| {
                excerpt.proof.frontier(first).is_none_or(|it| it.head() != *head)
            })
        });
        rewrites.then_some(&tip.finality)
    }
}
