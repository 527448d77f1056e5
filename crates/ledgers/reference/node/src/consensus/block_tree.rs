//! The tree of proposed blocks that descend from the last executed block. One branch will be
//! decided.
//!
//! A block from a peer is *unconfirmed* until the engine refers to it. Each peer's unconfirmed
//! blocks are bounded in number and in bytes.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use tidewater_protocol::{Digest, Height};

use crate::execution::candidate::Candidate;
use crate::progress::Link;

/// The limits on one peer's unconfirmed blocks. They let a replica that misses one block keep the
/// blocks that follow it.
const ON_TRIAL: usize = 16;
const ON_TRIAL_BYTES: usize = 96 << 20;

/// The path from the root's child to some block, oldest first.
pub struct Branch {
    pub blocks: Vec<Arc<Candidate>>,
    pub end: Link,
}

/// The digest of a block that must be fetched to complete a branch.
pub struct Missing(pub Digest);

struct Leaf {
    candidate: Arc<Candidate>,
    /// The sender and the arrival number, while the block is unconfirmed.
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

    /// Adds a confirmed block: one that this replica built, stored or accepted, or that is decided.
    pub fn plant(&mut self, candidate: Arc<Candidate>) {
        if candidate.block.height > self.root.height {
            self.blocks.entry(candidate.digest).or_insert(Leaf { candidate, trial: None }).trial =
                None;
        }
    }

    /// Adds an unconfirmed block from `peer`, and evicts that peer's oldest ones if it is over its
    /// limits.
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

    /// The total size of the confirmed blocks up to `height`.
    pub fn bytes_through(&self, height: Height) -> usize {
        let leaves = self.blocks.values().filter(|leaf| leaf.trial.is_none());
        let below = leaves.filter(|leaf| leaf.candidate.block.height <= height);
        below.map(|leaf| leaf.candidate.bytes).sum()
    }

    /// Returns the branch that ends in the notarized block `end`, and marks its blocks as
    /// confirmed.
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
