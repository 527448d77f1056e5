//! A bounded cache of a source's latest final checkpoints, all of one era, with their certificates
//! where those are known.

use std::collections::BTreeMap;

use tidewater_connector::CheckpointUpdate;
use tidewater_protocol::{
    Checkpoint, Digest, Epoch, Era, Height, VerifiedCertificate, VerifiedHeader,
};

/// The number of heights that are kept, which covers some tens of seconds of a busy source.
const MAX_HEIGHTS: usize = 1024;

#[derive(Debug)]
struct Entry {
    finality: VerifiedHeader,
    checkpoint: Checkpoint,
    certified: Option<VerifiedCertificate>,
}

#[derive(Debug, Default)]
pub(super) struct CheckpointCache(BTreeMap<Height, Entry>);

impl CheckpointCache {
    pub fn insert(&mut self, finality: &VerifiedHeader) {
        let (finality, checkpoint) = (finality.clone(), finality.header().checkpoint());
        // A recovery may go back to lower heights, and nothing conflicts across eras.
        match self.tip().map(|tip| tip.header().era) {
            Some(era) if era > checkpoint.era => return,
            Some(era) if era < checkpoint.era => self.0.clear(),
            _ => {}
        }
        self.0.entry(checkpoint.height).or_insert(Entry { finality, checkpoint, certified: None });
        if self.0.len() > MAX_HEIGHTS {
            self.0.pop_first();
        }
    }

    /// Whether `checkpoint` is the final one at its height, or `None` if that height is not cached.
    pub fn confirms(&self, checkpoint: &Checkpoint) -> Option<bool> {
        self.0.get(&checkpoint.height).map(|entry| entry.checkpoint == *checkpoint)
    }

    /// Stores a certificate beside its checkpoint, if that checkpoint is cached.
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

    /// True certificates by the committee that signed `suspect`: first the one at its height, then
    /// the newest.
    pub fn true_certificates(
        &self,
        suspect: &Checkpoint,
    ) -> impl Iterator<Item = &VerifiedCertificate> {
        let has_same_committee = |true_certificate: &&VerifiedCertificate| {
            signing_committee(true_certificate.checkpoint()) == signing_committee(suspect)
        };
        let same_height = self.0.get(&suspect.height).and_then(|entry| entry.certified.as_ref());
        let mut certificates = self.0.values().rev().filter_map(|entry| entry.certified.as_ref());
        same_height.into_iter().chain(certificates.find(has_same_committee))
    }

    /// The newest cached header, if the messages in `next` do not continue its lanes. This costs a
    /// few hashes for each lane.
    pub fn rewritten_by(&self, next: &CheckpointUpdate) -> Option<&VerifiedHeader> {
        let tip = self.0.values().next_back()?;
        let rewrites = next.batches.iter().any(|batch| {
            let first = batch.messages.first().0;
            let head = tip.checkpoint.lane(batch.messages.lane().destination);
            head.filter(|head| head.size == first)
                .is_some_and(|head| batch.proof.frontier(first).is_none_or(|it| it.head() != *head))
        });
        rewrites.then_some(&tip.finality)
    }
}

/// The era, epoch and committee of `checkpoint`. Two certificates name their signers only if they
/// share all three (protocol.md, section 8).
pub(super) fn signing_committee(checkpoint: &Checkpoint) -> (Era, Epoch, Digest) {
    (checkpoint.era, checkpoint.epoch, checkpoint.committee)
}
