//! The form in which Ed25519 votes travel: a batch's digests, and its one signature.

use std::collections::BTreeMap;

use tidewater_protocol::{
    BatchPath, Checkpoint, CheckpointSignature, Digest, Height, LedgerId, Rules, Signature,
    ValidatorIndex, Versioned, Vote, canonical, max_batch,
};

/// One validator's unverified votes under one signature, without their checkpoints.
#[derive(Clone, Debug)]
pub struct BatchVote {
    rules: Rules,
    signature: Signature,
    /// In the order of the batch's leaves.
    entries: Vec<Entry>,
}

canonical!(struct BatchVote { rules, signature, entries <= max_batch(Rules::NEWEST) });

/// Only the digest is signed. The rest says where to look for its checkpoint.
#[derive(Clone, Debug)]
struct Entry {
    source: LedgerId,
    height: Height,
    signer: ValidatorIndex,
    digest: Digest,
}

canonical!(struct Entry { source, height, signer, digest });

/// An unverified vote that names its checkpoint only by digest.
#[derive(Clone, Debug)]
pub struct DigestVote {
    /// The source, as the sender claims.
    pub source: LedgerId,
    /// The height, as the sender claims.
    pub height: Height,
    /// The checkpoint's digest.
    pub digest: Digest,
    signer: ValidatorIndex,
    signature: CheckpointSignature,
}

impl BatchVote {
    /// The batches among `votes`, which must be whole and in the order in which they were signed.
    pub fn of(votes: &[Vote]) -> BTreeMap<Signature, Self> {
        let mut batches = BTreeMap::new();
        for Vote { checkpoint, signer, signature } in votes {
            let CheckpointSignature::Batch(_, signature) = *signature else { continue };
            let Checkpoint { source, height, .. } = *checkpoint;
            let new = || Self { rules: checkpoint.rules(), signature, entries: Vec::new() };
            let entry = Entry { source, height, signer: *signer, digest: checkpoint.digest() };
            batches.entry(signature).or_insert_with(new).entries.push(entry);
        }
        // protocol.md, rule 3.12: the digests of a batch ascend.
        for batch in batches.values_mut().filter(|it| it.rules != Rules::ONE) {
            batch.entries.sort_by_key(|entry| entry.digest);
        }
        batches
    }

    /// Each of its votes.
    pub fn votes(self) -> impl Iterator<Item = DigestVote> {
        let entries = self.entries.iter().take(max_batch(self.rules));
        let paths = BatchPath::of_each(self.rules, &Vec::from_iter(entries.map(|it| it.digest)));
        self.entries.into_iter().zip(paths).map(move |(entry, path)| {
            let Entry { source, height, signer, digest } = entry;
            let signature = CheckpointSignature::Batch(path, self.signature);
            DigestVote { source, height, digest, signer, signature }
        })
    }
}

impl DigestVote {
    /// The whole vote, given the checkpoint with its digest.
    pub fn with(self, checkpoint: &Checkpoint) -> Vote {
        Vote { checkpoint: checkpoint.clone(), signer: self.signer, signature: self.signature }
    }

    /// Whether its path has the form of `checkpoint`. No encoded vote can mix the forms.
    pub(crate) fn has_form_of(&self, checkpoint: &Checkpoint) -> bool {
        matches!(self.signature.path(), BatchPath::Sided(_)) == (checkpoint.rules() == Rules::ONE)
    }
}
