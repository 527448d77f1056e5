//! A page: up to 64 consecutive messages of a lane, with the Merkle nodes that they complete.
//!
//! Only the nodes at or above the page's root are stored on disk. Those within it are recomputed
//! when a proof needs them, which is for at most three pages. A large page also has an [`Index`], so
//! that a read costs about as much as it returns.

use tidewater_protocol::{Digest, Encode, Frontier, Lane, MessageBatch, Sequence, canonical};

use crate::log::Log;

/// The level of the node that spans one page.
pub const LEVEL: u8 = 6;
pub const MESSAGES: u64 = 1 << LEVEL;

/// A page with more bytes than this is stored in parts, each at most as large or a single message.
const PART_BYTES: usize = 128 << 10;

/// The end of a large page's first frame. A frame of packed bodies follows for each part.
pub struct Index {
    pub leaves: Vec<Digest>,
    /// Each part's number of messages, and its length in bytes.
    pub parts: Vec<(u8, u32)>,
}

canonical!(struct Index { leaves, parts });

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
        self.append_leaves(more.leaf_hashes());
        self.batch =
            joined(self.batch.lane(), self.batch.first(), &[self.batch.packed(), more.packed()]);
    }

    /// Extends only the tree, which is all that [`Self::node`] needs.
    pub fn append_leaves(&mut self, leaves: impl IntoIterator<Item = Digest>) {
        for leaf in leaves {
            self.after.append_with(leaf, |_, _, node| self.nodes.push(node));
        }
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

    /// Buffers a full page's frames, and returns the offset of the first.
    pub fn push_to(&self, log: &mut Log) -> u64 {
        let header = (&self.before, self.upper_nodes(), self.boundaries);
        if self.batch.packed().len() <= PART_BYTES {
            let offset = log.push(&header);
            log.push(&self.batch);
            return offset;
        }
        let index = self.index();
        let offset = log.push_with(|payload| (header, &index).encode(payload));
        let mut rest = &self.batch.packed()[..];
        for (_, bytes) in index.parts {
            let part;
            (part, rest) = rest.split_at(bytes as usize);
            log.push_with(|payload| payload.extend_from_slice(part));
        }
        offset
    }

    fn index(&self) -> Index {
        let (mut leaves, mut parts) = (Vec::new(), Vec::<(u8, u32)>::new());
        for (sequence, body) in self.batch.iter() {
            leaves.extend(self.node(0, sequence.0));
            let size = (size_of::<u32>() + body.len()) as u32;
            match parts.last_mut().filter(|(_, bytes)| (bytes + size) as usize <= PART_BYTES) {
                Some((messages, bytes)) => (*messages, *bytes) = (*messages + 1, *bytes + size),
                None => parts.push((1, size)),
            }
        }
        Index { leaves, parts }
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
