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
use crate::progress::BlockRef;

/// The limits on one peer's unconfirmed blocks. They let a replica that misses one block keep the
/// blocks that follow it.
const MAX_UNCONFIRMED: usize = 16;
const MAX_UNCONFIRMED_BYTES: usize = 96 << 20;

/// The path from the root's child to some block, oldest first.
pub struct Branch {
    pub blocks: Vec<Arc<Candidate>>,
    pub end: BlockRef,
}

impl Branch {
    /// Whether one of its blocks records an operator's word.
    pub fn records_word(&self) -> bool {
        self.blocks.iter().any(|it| it.block.word.is_some())
    }
}

/// A block that must be fetched to complete a branch.
pub struct Missing {
    pub digest: Digest,
    /// The height of its child, unless it is the end of the branch.
    pub child: Option<Height>,
}

struct Entry {
    candidate: Arc<Candidate>,
    /// The sender and the arrival number, while the block is unconfirmed.
    unconfirmed: Option<(u16, u64)>,
}

pub struct BlockTree {
    root: BlockRef,
    blocks: BTreeMap<Digest, Entry>,
    arrivals: u64,
}

impl BlockTree {
    pub fn new(root: BlockRef) -> Self {
        Self { root, blocks: BTreeMap::new(), arrivals: 0 }
    }

    pub fn get(&self, digest: &Digest) -> Option<&Arc<Candidate>> {
        self.blocks.get(digest).map(|entry| &entry.candidate)
    }

    /// Adds a confirmed block: one that this replica built, stored or accepted, or that is decided.
    pub fn insert(&mut self, candidate: Arc<Candidate>) {
        if candidate.block.height > self.root.height {
            self.blocks
                .entry(candidate.digest)
                .or_insert(Entry { candidate, unconfirmed: None })
                .unconfirmed = None;
        }
    }

    /// Adds an unconfirmed block from `peer`, and evicts that peer's oldest ones if it is over its
    /// limits.
    pub fn insert_unconfirmed(&mut self, peer: u16, candidate: Arc<Candidate>) {
        if candidate.block.height <= self.root.height {
            return;
        }
        self.arrivals += 1;
        let unconfirmed = Some((peer, self.arrivals));
        self.blocks.entry(candidate.digest).or_insert(Entry { candidate, unconfirmed });
        let from_peer = self.blocks.iter().filter_map(|(digest, entry)| {
            let (_, order) = entry.unconfirmed.filter(|(sender, _)| *sender == peer)?;
            Some((Reverse(order), *digest, entry.candidate.bytes))
        });
        let (mut newest_first, mut total) = (Vec::from_iter(from_peer), 0);
        newest_first.sort_unstable();
        for (count, (_, digest, bytes)) in newest_first.into_iter().enumerate() {
            total += bytes;
            if count >= MAX_UNCONFIRMED || total > MAX_UNCONFIRMED_BYTES {
                self.blocks.remove(&digest);
            }
        }
    }

    /// The confirmed blocks that lose their height to the decided `winner`.
    pub fn rivals_of<'a>(&'a self, winner: &'a Candidate) -> impl Iterator<Item = &'a Candidate> {
        let confirmed = self.blocks.values().filter(|entry| entry.unconfirmed.is_none());
        confirmed
            .map(|entry| &*entry.candidate)
            .filter(|it| it.block.height == winner.block.height && it.digest != winner.digest)
    }

    /// The total size of the confirmed blocks up to `height`.
    pub fn bytes_through(&self, height: Height) -> usize {
        let entries = self.blocks.values().filter(|entry| entry.unconfirmed.is_none());
        let below = entries.filter(|entry| entry.candidate.block.height <= height);
        below.map(|entry| entry.candidate.bytes).sum()
    }

    /// Returns the branch that ends in the notarized block `end`, and marks its blocks as
    /// confirmed.
    pub fn branch(&mut self, end: Digest) -> Result<Branch, Missing> {
        let mut blocks = Vec::<Arc<Candidate>>::new();
        let mut digest = end;
        while digest != self.root.digest {
            let child = blocks.last().map(|it| it.block.height);
            let entry = self.blocks.get_mut(&digest).ok_or(Missing { digest, child })?;
            entry.unconfirmed = None;
            digest = entry.candidate.block.parent;
            blocks.push(entry.candidate.clone());
        }
        let end = blocks.first().map_or(self.root, |newest| newest.block_ref());
        blocks.reverse();
        Ok(Branch { blocks, end })
    }

    pub fn advance(&mut self, root: BlockRef) {
        self.root = root;
        self.blocks.retain(|_, entry| entry.candidate.block.height > root.height);
    }
}
