//! A bounded buffer of unverified votes, with a separate quota for each validator.
//!
//! A validator's votes can evict only its own. Votes that a certificate covers are evicted first.
//! The others are thinned by age and digest, so all validators keep their votes for the same few
//! old checkpoints. A validator that stays far behind can then still complete a quorum, on fewer
//! checkpoints the further behind it is. The caller must authenticate each vote's signer.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tidewater_protocol::{ConflictKind, Digest, Height, ValidatorIndex, Vote};

/// The most votes buffered for one validator on one of so many `ledgers`. That is some seconds' worth,
/// since larger networks make fewer checkpoints, and about 1,024 over all sources.
pub(crate) fn quota(ledgers: usize) -> usize {
    (1024 / ledgers.max(1)).clamp(8, 128)
}

/// A checkpoint's height and digest.
pub(crate) type CheckpointId = (Height, Digest);

#[derive(Debug)]
pub(crate) struct VoteBuffer {
    quota: usize,
    /// The votes for each checkpoint. They are boxed because a B-tree node has room for eleven, and
    /// a flooder's checkpoints have one each.
    votes: BTreeMap<CheckpointId, BTreeMap<ValidatorIndex, Box<Vote>>>,
    /// The checkpoints that each validator voted for, oldest first, each with its arrival number.
    queues: BTreeMap<ValidatorIndex, VecDeque<(u64, CheckpointId)>>,
    /// Recent pairs of checkpoints that do not conflict. Honest validators have the same pairs, so each is
    /// compared once.
    consistent: BTreeSet<[CheckpointId; 2]>,
}

impl VoteBuffer {
    pub fn new(ledgers: usize) -> Self {
        Self {
            quota: quota(ledgers),
            votes: BTreeMap::new(),
            queues: BTreeMap::new(),
            consistent: BTreeSet::new(),
        }
    }

    /// Adds a vote, unless it is a duplicate or its signer already has two at that height.
    /// `certified` is the height of the newest certificate.
    pub fn insert(&mut self, mut vote: Vote, certified: Option<Height>) -> Option<CheckpointId> {
        let (height, signer) = (vote.checkpoint.height, vote.signer);
        // Only the first vote for a checkpoint hashes it, and the others share its rows.
        let mut held = self.at(height).filter_map(|id| Some((id, self.votes(id).next()?)));
        let id = match held.find(|(_, first)| first.checkpoint == vote.checkpoint) {
            Some((id, first)) => {
                vote.checkpoint = first.checkpoint.clone();
                id
            }
            None => (height, vote.checkpoint.digest()),
        };
        drop(held);
        if self.vote(id, signer).is_some() || self.votes_by(signer, height).count() >= 2 {
            return None;
        }
        self.votes.entry(id).or_default().insert(signer, Box::new(vote));
        let queue = self.queues.entry(signer).or_default();
        let newest = queue.back().map_or(0, |(number, _)| number + 1);
        queue.push_back((newest, id));
        if queue.len() > self.quota {
            let covered = queue.iter().find(|(_, (height, _))| Some(*height) <= certified);
            let weighted_age = |(number, (_, digest)): &&(u64, CheckpointId)| {
                (newest - number) >> leading_zero_bits(digest)
            };
            let evicted = covered.or_else(|| queue.iter().rev().max_by_key(weighted_age));
            if let Some(&(_, evicted)) = evicted {
                self.remove(evicted, signer);
            }
        }
        Some(id)
    }

    pub fn remove(&mut self, id: CheckpointId, signer: ValidatorIndex) {
        if let Some(queue) = self.queues.get_mut(&signer)
            && let Some(index) = queue.iter().position(|(_, held)| *held == id)
        {
            queue.remove(index);
        }
        if let Some(votes) = self.votes.get_mut(&id) {
            votes.remove(&signer);
            if votes.is_empty() {
                self.votes.remove(&id);
            }
        }
    }

    /// Removes every vote of `signer`.
    pub fn remove_all(&mut self, signer: ValidatorIndex) {
        for (_, id) in self.queues.remove(&signer).unwrap_or_default() {
            self.remove(id, signer);
        }
    }

    /// The nearest checkpoints below and above `id` for which `signer` has voted.
    pub fn neighbours(
        &self,
        id: CheckpointId,
        signer: ValidatorIndex,
    ) -> [Option<CheckpointId>; 2] {
        let held = || self.queues.get(&signer).into_iter().flatten().map(|(_, it)| *it);
        [held().filter(|it| *it < id).max(), held().filter(|it| *it > id).min()]
    }

    /// The conflicts between the vote of `signer` for `id` and its [neighbours](Self::neighbours). The
    /// signing rules are transitive, so votes that are further apart conflict only if some neighbours do.
    pub fn conflicts_of(&mut self, id: CheckpointId, signer: ValidatorIndex) -> Vec<[Vote; 2]> {
        let ([below, above], mut conflicts) = (self.neighbours(id, signer), Vec::new());
        for ids in [below.map(|it| [it, id]), above.map(|it| [id, it])].into_iter().flatten() {
            if self.consistent.contains(&ids) {
                continue;
            }
            let [Some(one), Some(other)] = ids.map(|it| self.vote(it, signer)) else { continue };
            let (a, b) = (&one.checkpoint, &other.checkpoint);
            if a.era == b.era && ConflictKind::between(a, b).is_some() {
                conflicts.push([one.clone(), other.clone()]);
            } else if self.consistent.insert(ids) && self.consistent.len() > self.quota {
                self.consistent.pop_first();
            }
        }
        conflicts
    }

    pub fn vote(&self, id: CheckpointId, signer: ValidatorIndex) -> Option<&Vote> {
        self.votes.get(&id)?.get(&signer).map(Box::as_ref)
    }

    pub fn votes(&self, id: CheckpointId) -> impl Iterator<Item = &Vote> {
        self.votes.get(&id).into_iter().flat_map(BTreeMap::values).map(Box::as_ref)
    }

    pub fn size(&self, id: CheckpointId) -> usize {
        self.votes.get(&id).map_or(0, BTreeMap::len)
    }

    /// The checkpoints with votes at one height.
    pub fn at(&self, height: Height) -> impl Iterator<Item = CheckpointId> {
        let all = (height, Digest([0; 32]))..=(height, Digest([u8::MAX; 32]));
        self.votes.range(all).map(|(id, _)| *id)
    }

    /// One member's votes at one height.
    pub fn votes_by(&self, signer: ValidatorIndex, height: Height) -> impl Iterator<Item = &Vote> {
        self.at(height).filter_map(move |id| self.vote(id, signer))
    }

    /// The highest checkpoint with at least so many votes.
    pub fn highest_with(&self, votes: usize) -> Option<CheckpointId> {
        self.votes.iter().rev().find(|(_, held)| held.len() >= votes).map(|(id, _)| *id)
    }

    pub fn len(&self) -> usize {
        self.queues.values().map(VecDeque::len).sum()
    }
}

/// The leading zero bits of a digest, up to 32. Half of all digests have at least one, a quarter at
/// least two, and so on.
fn leading_zero_bits(Digest([a, b, c, d, ..]): &Digest) -> u32 {
    u32::from_be_bytes([*a, *b, *c, *d]).leading_zeros()
}
