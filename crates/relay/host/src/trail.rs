//! The trail: the ledger's lane to itself, which holds the block digest of each checkpoint
//! (protocol.md, section 4).
//!
//! One checkpoint's trail extends another's only if its block descends from the other's. A
//! validator checks that every lane extends what it has signed, so it stays on one branch of a
//! fork. Nothing on the trail is ever delivered.

use tidewater_protocol::{
    Frontier, Header, Lane, MessageBatch, MessageBatchBuilder, MessageId, Sequence,
};

/// Adds the block of `header` to the trail, and the trail's new head to `header`.
pub(crate) fn extend(frontiers: &mut [Frontier], header: &mut Header) -> MessageBatch {
    let lane = Lane { source: header.ledger, destination: header.ledger };
    let trail = &mut frontiers[header.ledger.index()];
    let id = MessageId { lane, sequence: Sequence(trail.size()) };
    trail.append(id.leaf_hash(&header.block.0));
    header.outbound[header.ledger.index()] = trail.head();
    let mut batch = MessageBatchBuilder::new(lane, id.sequence);
    batch.push(&header.block.0);
    batch.finish()
}
