//! A page: 64 consecutive messages of a lane, or fewer at its end, with the nodes they complete.
//!
//! The disk keeps only the nodes above a page. Those within it are hashed again when a proof needs
//! them, which is for three pages at most.

use tidewater_protocol::{Digest, Frontier, Lane, MessageBatch, Sequence};

/// The level of the node that spans one page.
pub const LEVEL: u8 = 6;
pub const MESSAGES: u64 = 1 << LEVEL;

#[derive(Clone)]
pub struct Page {
    /// The tree up to the first message.
    pub before: Frontier,
    /// The tree up to the last.
    pub after: Frontier,
    pub run: MessageBatch,
    /// Bit `i` is set if a block's messages may end with the page's message `i`.
    pub boundaries: u64,
    /// In the order of their completion.
    nodes: Vec<Digest>,
}

impl Page {
    /// An empty page. The tree before it must end with a full one.
    pub fn new(lane: Lane, before: Frontier) -> Self {
        let run = joined(lane, Sequence(before.size()), &[]);
        Self { after: before.clone(), before, run, boundaries: 0, nodes: Vec::new() }
    }

    pub fn number(&self) -> u64 {
        self.before.size() / MESSAGES
    }

    /// The first message of the next page.
    pub fn limit(&self) -> Sequence {
        Sequence((self.number() + 1) * MESSAGES)
    }

    pub fn is_full(&self) -> bool {
        self.run.end() == self.limit()
    }

    /// Adds the next messages, which fit. They are copied, so that no page pins a whole block.
    pub fn extend(&mut self, more: &MessageBatch) {
        for leaf in more.leaf_hashes() {
            self.after.append_with(leaf, |_, _, node| self.nodes.push(node));
        }
        self.run = joined(self.run.lane(), self.run.first(), &[self.run.packed(), more.packed()]);
    }

    /// A node whose last leaf is in this page.
    pub fn node(&self, level: u8, index: u64) -> Option<Digest> {
        let completed_before = |leaf: u64| 2 * leaf - u64::from(leaf.count_ones());
        let position = completed_before(last_leaf(level, index)) + u64::from(level);
        self.nodes.get((position - completed_before(self.before.size())) as usize).copied()
    }

    /// The nodes that a full page completes from [`LEVEL`] up.
    pub fn crown(&self) -> &[Digest] {
        &self.nodes[2 * MESSAGES as usize - 2..]
    }

    /// Roughly the memory that it takes.
    pub fn weight(&self) -> usize {
        self.run.packed().len() + self.nodes.capacity() * size_of::<Digest>()
    }
}

pub fn last_leaf(level: u8, index: u64) -> u64 {
    ((index + 1) << level) - 1
}

/// The run made of these runs' bodies.
pub fn joined(lane: Lane, first: Sequence, packed: &[&[u8]]) -> MessageBatch {
    MessageBatch::from_packed(lane, first, packed.concat().into()).expect("runs hold whole bodies")
}
