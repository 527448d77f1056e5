//! The outbox: each outbound lane's messages and Merkle tree. A message is kept until it is both
//! acknowledged and beyond the retention period.
//!
//! A lane's memory use does not grow with its backlog, and each lane is pruned independently.
//! Pruning moves the nodes for consistency proofs to an archive, which is kept much longer. Data
//! here is durable only once a snapshot records it, and replaying the later blocks rebuilds the
//! rest.

mod archive;
mod lane;
mod older_segment;
mod page;
mod pruning;
mod reader;
mod recovery;

pub use archive::{ArchiveChunk, CHUNK_PAGES};
pub use lane::{Boundaries, LaneLog, LanePosition};
pub use older_segment::OlderSegment;
pub use page::MESSAGES as PAGE_MESSAGES;
pub use reader::Reader;

/// The first message that a lane must keep: the start of the page with the first unacknowledged
/// message. If all are acknowledged, the last message's page is kept, because a restoring peer
/// learns the tree from its proof.
pub fn first_needed(acknowledged: u64, size: u64) -> u64 {
    acknowledged.min(size.saturating_sub(1)) / page::MESSAGES * page::MESSAGES
}
