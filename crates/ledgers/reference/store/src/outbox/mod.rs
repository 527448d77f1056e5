//! The outbound lanes: every message that is not yet both acknowledged and old, with its proofs.
//!
//! A lane's memory does not grow with its backlog, and each lane is pruned by itself.
//! Pruned messages leave the nodes for consistency proofs in an archive, which is kept much longer.
//! Nothing here is durable until a snapshot records it: replaying the blocks remakes the rest.

mod archive;
mod lane;
mod page;
mod reader;

pub use archive::{ArchiveChunk, CHUNK_PAGES};
pub use lane::{Boundaries, LaneLog, Mark};
pub use reader::Reader;

/// The first message that a lane must hold: the start of the page with the first unacknowledged
/// message, or with the last one, whose proof is how a restoring peer learns the tree.
pub fn first_needed(acknowledged: u64, size: u64) -> u64 {
    acknowledged.min(size.saturating_sub(1)) / page::MESSAGES * page::MESSAGES
}
