//! A page: up to 64 consecutive messages of a lane, with the Merkle nodes that they complete.
//!
//! Only the nodes at or above the page's root are stored on disk. Those within it are recomputed
//! when a proof needs them, which is for at most three pages.

use tidewater_protocol::{Digest, Frontier, Lane, MessageBatch, Sequence};

use crate::log::Log;

/// The level of the node that spans one page.
pub const LEVEL: u8 = 6;
pub const MESSAGES: u64 = 1 << LEVEL;

#[derive(Clone)]
pub struct Page {
    /// The frontier of the tree before the first message.
    pub before: Frontier,
    /// The frontier of the tree after the last message.
    pub after: Frontier,
    pub batch: MessageBatch,
    /// Bit `i` is set if a block's messages may end with the page's message `i`.
    pub boundaries: u64,
    /// The completed nodes, in the order of their completion.
    nodes: Vec<Digest>,
}

impl Page {
    /// An empty page. The tree `before` must end at a page boundary.
    pub fn new(lane: Lane, before: Frontier) -> Self {
        let batch = joined(lane, Sequence(before.size()), &[]);
        Self { after: before.clone(), before, batch, boundaries: 0, nodes: Vec::new() }
    }

    pub fn number(&self) -> u64 {
        self.before.size() / MESSAGES
    }

    /// The sequence number at which the next page begins.
    pub fn limit(&self) -> Sequence {
        Sequence((self.number() + 1) * MESSAGES)
    }

    pub fn is_full(&self) -> bool {
        self.batch.end() == self.limit()
    }

    /// Appends messages, which must fit. They are copied, so that no page keeps a whole block in
    /// memory.
    pub fn extend(&mut self, more: &MessageBatch) {
        for leaf in more.leaf_hashes() {
            self.after.append_with(leaf, |_, _, node| self.nodes.push(node));
        }
        self.batch =
            joined(self.batch.lane(), self.batch.first(), &[self.batch.packed(), more.packed()]);
    }

    /// A node whose last leaf is in this page.
    pub fn node(&self, level: u8, index: u64) -> Option<Digest> {
        let completed_before = |leaf: u64| 2 * leaf - u64::from(leaf.count_ones());
        let position = completed_before(last_leaf(level, index)) + u64::from(level);
        self.nodes.get((position - completed_before(self.before.size())) as usize).copied()
    }

    /// The nodes that a full page completes from [`LEVEL`] up.
    pub fn upper_nodes(&self) -> &[Digest] {
        &self.nodes[2 * MESSAGES as usize - 2..]
    }

    /// Buffers a full page's two frames, and returns the offset of the first.
    pub fn push_to(&self, log: &mut Log) -> u64 {
        let offset = log.push(&(&self.before, self.upper_nodes(), self.boundaries));
        log.push(&self.batch);
        offset
    }

    /// The approximate memory that the page uses.
    pub fn weight(&self) -> usize {
        self.batch.packed().len() + self.nodes.capacity() * size_of::<Digest>()
    }
}

pub fn last_leaf(level: u8, index: u64) -> u64 {
    ((index + 1) << level) - 1
}

/// Concatenates packed message bodies into one batch.
pub fn joined(lane: Lane, first: Sequence, packed: &[&[u8]]) -> MessageBatch {
    MessageBatch::from_packed(lane, first, packed.concat().into()).expect("runs hold whole bodies")
}
