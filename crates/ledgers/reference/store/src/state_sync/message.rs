//! What replicas ask each other about their stores. No request can raise the bound on its response.

use std::ops::Range;

use bytes::Bytes;
use tidewater_protocol::{BatchWithProof, Height, LedgerId, Sequence, canonical};

use super::{ArchiveChunk, HistoricBlock, Manifest};

/// A response ends once it is this long. One large block may take it beyond.
pub const RESPONSE_BYTES: usize = 4 << 20;

/// A response has no more heights than this.
pub const RESPONSE_HEIGHTS: usize = 256;

/// A question to a peer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Request {
    /// Which snapshots it holds.
    Manifests,
    /// A part of a snapshot.
    Chunk {
        /// The snapshot's height.
        height: Height,
        /// Which of its manifest's chunks.
        index: u32,
    },
    /// The start of some outbound messages.
    Excerpt {
        /// Their lane.
        destination: LedgerId,
        /// The messages. The proof is for the lane as it was when it ended with them.
        range: Range<Sequence>,
    },
    /// Sealed blocks, going up, for a replica that will execute them.
    Blocks {
        /// Their heights. The response may end sooner.
        heights: Range<Height>,
    },
    /// Sealed blocks and what they did, going down, for a replica that is already past them.
    History {
        /// The first height, and the greatest.
        from: Height,
    },
    /// The nodes for consistency proofs, going back from where the asker's own begin.
    Archive {
        /// Their lane.
        destination: LedgerId,
        /// The page of the lane before which they end.
        end: u64,
    },
}

canonical!(enum Request {
    0 => Manifests,
    1 => Chunk { height, index },
    2 => Excerpt { destination, range },
    3 => Blocks { heights },
    4 => History { from },
    5 => Archive { destination, end },
});

/// A peer's answer, unverified. No honest list of heights is empty.
#[derive(Clone, Debug)]
pub enum Response {
    /// Answers [`Request::Manifests`].
    Manifests(Vec<Manifest>),
    /// Answers [`Request::Chunk`].
    Chunk(Bytes),
    /// Answers [`Request::Excerpt`].
    Excerpt(BatchWithProof),
    /// Answers [`Request::Blocks`]. A block's entries are left out if they cannot be read.
    Blocks(Vec<HistoricBlock>),
    /// Answers [`Request::History`].
    History(Vec<HistoricBlock>),
    /// The peer does not hold anything so old.
    Pruned,
    /// The peer has not got so far.
    NotYet,
    /// The peer is being repaired and lacks this, but may hold whatever is asked for next.
    Damaged,
    /// Answers [`Request::Archive`].
    Archive(ArchiveChunk),
}

canonical!(enum Response {
    0 => Manifests(manifests),
    1 => Chunk(bytes),
    2 => Excerpt(excerpt),
    3 => Blocks(blocks),
    4 => History(heights),
    5 => Pruned,
    6 => NotYet,
    7 => Damaged,
    8 => Archive(chunk),
});
