//! A bounded cache of a source's latest final checkpoints, all of one era, with their certificates
//! where those are known. It keeps the digests of many more.

use std::collections::BTreeMap;

use tidewater_connector::CheckpointUpdate;
use tidewater_protocol::{
    Checkpoint, Digest, Epoch, Era, Height, VerifiedCertificate, VerifiedHeader,
};

/// The number of checkpoints that are kept, times the number of ledgers. A checkpoint's size grows with
/// that number, and so does the time between checkpoints. This covers ten seconds or more of a busy source.
const MAX_ROWS: usize = 6144;
/// The fewest checkpoints that are kept.
const MIN_HEIGHTS: usize = 16;
/// The number of digests that are kept.
const MAX_DIGESTS: usize = 1024;

#[derive(Debug)]
struct Entry {
    finality: VerifiedHeader,
    checkpoint: Checkpoint,
    certified: Option<VerifiedCertificate>,
}

#[derive(Debug, Default)]
pub(super) struct CheckpointCache {
    entries: BTreeMap<Height, Entry>,
    digests: BTreeMap<Height, Digest>,
}

impl CheckpointCache {
    pub fn insert(&mut self, finality: &VerifiedHeader) {
        let (finality, checkpoint) = (finality.clone(), finality.checkpoint().clone());
        // A recovery may go back to lower heights, and nothing conflicts across eras.
        match self.tip().map(|tip| tip.header().era) {
            Some(era) if era > checkpoint.era => return,
            Some(era) if era < checkpoint.era => *self = Self::default(),
            _ => {}
        }
        let max_heights = MIN_HEIGHTS.max(MAX_ROWS / finality.header().outbound.len().max(1));
        self.digests.entry(checkpoint.height).or_insert_with(|| checkpoint.digest());
        self.entries.entry(checkpoint.height).or_insert(Entry {
            finality,
            checkpoint,
            certified: None,
        });
        if self.entries.len() > max_heights {
            self.entries.pop_first();
        }
        if self.digests.len() > MAX_DIGESTS {
            self.digests.pop_first();
        }
    }

    /// The digest of the final checkpoint at `height`, if it is cached.
    pub fn digest_at(&self, height: Height) -> Option<Digest> {
        self.digests.get(&height).copied()
    }

    /// Whether `checkpoint` is the final one at its height, or `None` if that height is not cached.
    pub fn confirms(&self, checkpoint: &Checkpoint) -> Option<bool> {
        self.entries.get(&checkpoint.height).map(|entry| entry.checkpoint == *checkpoint)
    }

    /// Stores a certificate beside its checkpoint, if that checkpoint is cached.
    pub fn attach(&mut self, certified: VerifiedCertificate) {
        let entry = self.entries.get_mut(&certified.checkpoint().height);
        if let Some(entry) = entry.filter(|entry| entry.checkpoint == *certified.checkpoint()) {
            entry.certified = Some(certified.with_rows_of(&entry.checkpoint));
        }
    }

    pub fn has_certificate(&self, height: Height) -> bool {
        self.entries.get(&height).is_some_and(|entry| entry.certified.is_some())
    }

    pub fn header_at(&self, height: Height) -> Option<&VerifiedHeader> {
        self.entries.get(&height).map(|entry| &entry.finality)
    }

    fn tip(&self) -> Option<&VerifiedHeader> {
        self.entries.values().next_back().map(|entry| &entry.finality)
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
        let same_height =
            self.entries.get(&suspect.height).and_then(|entry| entry.certified.as_ref());
        let mut certificates =
            self.entries.values().rev().filter_map(|entry| entry.certified.as_ref());
        same_height.into_iter().chain(certificates.find(has_same_committee))
    }

    /// The newest cached header, if the messages in `next` do not continue its lanes. This costs a
    /// few hashes for each lane.
    pub fn rewritten_by(&self, next: &CheckpointUpdate) -> Option<&VerifiedHeader> {
        let tip = self.entries.values().next_back()?;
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
