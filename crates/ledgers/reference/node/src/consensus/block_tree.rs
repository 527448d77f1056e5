//! The blocks beyond the last executed one, of which one branch will become final.
//!
//! A peer's block is held on trial, a bounded number for each peer, until the engine refers to it.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use tidewater_protocol::{Digest, Height};

use crate::execution::candidate::Candidate;
use crate::progress::Link;

/// How many blocks from one peer are on trial at most, and their bytes. A replica that misses one
/// block keeps those that follow it.
const ON_TRIAL: usize = 16;
const ON_TRIAL_BYTES: usize = 96 << 20;

/// The blocks from the root's child up to some block, oldest first.
pub struct Branch {
    pub blocks: Vec<Arc<Candidate>>,
    pub end: Link,
}

/// The block that must be fetched before a branch is whole.
pub struct Missing(pub Digest);

struct Leaf {
    candidate: Arc<Candidate>,
    /// Who sent it and in which order, while nothing but the sender speaks for it.
    trial: Option<(u16, u64)>,
}

pub struct BlockTree {
    root: Link,
    blocks: BTreeMap<Digest, Leaf>,
    arrivals: u64,
}

impl BlockTree {
    pub fn new(root: Link) -> Self {
        Self { root, blocks: BTreeMap::new(), arrivals: 0 }
    }

    pub fn get(&self, digest: &Digest) -> Option<&Arc<Candidate>> {
        self.blocks.get(digest).map(|leaf| &leaf.candidate)
    }

    /// Adds a block that we made or kept, or that is known to be final.
    pub fn plant(&mut self, candidate: Arc<Candidate>) {
        if candidate.block.height > self.root.height {
            self.blocks.entry(candidate.digest).or_insert(Leaf { candidate, trial: None }).trial =
                None;
        }
    }

    /// Adds a peer's block, in place of the oldest on trial from that peer if it has too many.
    pub fn offer(&mut self, peer: u16, candidate: Arc<Candidate>) {
        if candidate.block.height <= self.root.height {
            return;
        }
        self.arrivals += 1;
        let trial = Some((peer, self.arrivals));
        self.blocks.entry(candidate.digest).or_insert(Leaf { candidate, trial });
        let from_peer = self.blocks.iter().filter_map(|(digest, leaf)| {
            let (_, order) = leaf.trial.filter(|(sender, _)| *sender == peer)?;
            Some((Reverse(order), *digest, leaf.candidate.bytes))
        });
        let (mut newest_first, mut total) = (Vec::from_iter(from_peer), 0);
        newest_first.sort_unstable();
        for (count, (_, digest, bytes)) in newest_first.into_iter().enumerate() {
            total += bytes;
            if count >= ON_TRIAL || total > ON_TRIAL_BYTES {
                self.blocks.remove(&digest);
            }
        }
    }

    /// The bytes of the blocks up to `height` that are not on trial.
    pub fn bytes_through(&self, height: Height) -> usize {
        let leaves = self.blocks.values().filter(|leaf| leaf.trial.is_none());
        let below = leaves.filter(|leaf| leaf.candidate.block.height <= height);
        below.map(|leaf| leaf.candidate.bytes).sum()
    }

    /// The branch that ends in `end`, a block that a quorum voted for. Its blocks' trials are over.
    pub fn branch(&mut self, end: Digest) -> Result<Branch, Missing> {
        let mut blocks = Vec::new();
        let mut digest = end;
        while digest != self.root.digest {
            let leaf = self.blocks.get_mut(&digest).ok_or(Missing(digest))?;
            leaf.trial = None;
            digest = leaf.candidate.block.parent;
            blocks.push(leaf.candidate.clone());
        }
        let end = blocks.first().map_or(self.root, |newest| newest.link());
        blocks.reverse();
        Ok(Branch { blocks, end })
    }

    pub fn advance(&mut self, root: Link) {
        self.root = root;
        self.blocks.retain(|_, leaf| leaf.candidate.block.height > root.height);
    }
}
