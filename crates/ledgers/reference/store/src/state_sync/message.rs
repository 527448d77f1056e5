//! The requests and responses of state sync. Every response has a size limit that no request can
//! raise.

use std::ops::Range;

use bytes::Bytes;
use tidewater_protocol::{BatchWithProof, ConsistencyProof, Height, LedgerId, Sequence, canonical};

use super::{ArchiveChunk, HistoricBlock, Manifest, SnapshotCertificate};

/// A response ends once it reaches this size. Its last block may exceed the limit.
pub const RESPONSE_BYTES: usize = 4 << 20;

/// The most blocks in one response.
pub const RESPONSE_HEIGHTS: usize = 256;

/// A state sync request to a peer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Request {
    /// Requests the manifests of the peer's snapshots.
    Manifests,
    /// Requests one chunk of a snapshot.
    Chunk {
        /// The snapshot's height.
        height: Height,
        /// The chunk's index in the manifest.
        index: u32,
    },
    /// Requests a prefix of a range of outbound messages, with a range proof.
    Messages {
        /// The destination of the lane.
        destination: LedgerId,
        /// The sequence numbers. The proof is for the lane at the size at which this range ends.
        range: Range<Sequence>,
    },
    /// Requests sealed blocks in ascending order, for catch-up.
    Blocks {
        /// The heights of the blocks. The response may cover only a prefix.
        heights: Range<Height>,
    },
    /// Requests sealed blocks with their events in descending order, for backfill.
    History {
        /// The first and greatest height.
        from: Height,
    },
    /// Requests the Merkle nodes for consistency proofs that precede the requester's own.
    Archive {
        /// The destination of the lane.
        destination: LedgerId,
        /// The page of the lane before which the nodes end.
        end: u64,
    },
    /// Requests the first sealed block above a height whose finality proof was skipped.
    NextSealed {
        /// That height.
        after: Height,
    },
    /// Requests one sealed block with its events, for a snapshot.
    HistoryAt {
        /// The snapshot's height.
        height: Height,
    },
    /// Requests the certificate of a snapshot.
    Certificate {
        /// The snapshot's height.
        height: Height,
    },
    /// Requests the proof that a lane at one size extends itself at a smaller one.
    Consistency {
        /// The destination of the lane.
        destination: LedgerId,
        /// The two sizes.
        sizes: Range<u64>,
    },
    /// Requests the age of the chunk that [`Self::Archive`] would return.
    ArchiveAge {
        /// The destination of the lane.
        destination: LedgerId,
        /// The page of the lane before which the chunk ends.
        end: u64,
    },
}

// Tag 11 is retired.
canonical!(enum Request {
    0 => Manifests,
    1 => Chunk { height, index },
    2 => Messages { destination, range },
    3 => Blocks { heights },
    4 => History { from },
    5 => Archive { destination, end },
    6 => NextSealed { after },
    7 => HistoryAt { height },
    8 => Certificate { height },
    9 => Consistency { destination, sizes },
    10 => ArchiveAge { destination, end },
});

/// A peer's response, which is not yet verified. An honest peer never sends an empty list of
/// blocks.
#[derive(Clone, Debug)]
pub enum Response {
    /// Answers [`Request::Manifests`].
    Manifests(Vec<Manifest>),
    /// Answers [`Request::Chunk`].
    Chunk(Bytes),
    /// Answers [`Request::Messages`].
    Messages(BatchWithProof),
    /// Answers [`Request::Blocks`] and [`Request::NextSealed`]. A block's events are omitted if they
    /// cannot be read.
    Blocks(Vec<HistoricBlock>),
    /// Answers [`Request::History`] and [`Request::HistoryAt`].
    History(Vec<HistoricBlock>),
    /// The peer has pruned the data.
    Pruned,
    /// The peer does not have the data yet.
    NotYet,
    /// The peer is under repair and lacks this data, but may be able to serve the next request.
    Damaged,
    /// Answers [`Request::Archive`].
    Archive(ArchiveChunk),
    /// Answers [`Request::Certificate`].
    Certificate(SnapshotCertificate),
    /// Answers [`Request::Consistency`].
    Consistency(ConsistencyProof),
    /// Answers [`Request::ArchiveAge`], with the pruning horizon at which the messages were removed.
    ArchiveAge(u64),
}

// Tag 12 is retired.
canonical!(enum Response {
    0 => Manifests(manifests),
    1 => Chunk(bytes),
    2 => Messages(proven),
    3 => Blocks(blocks),
    4 => History(heights),
    5 => Pruned,
    6 => NotYet,
    7 => Damaged,
    8 => Archive(chunk),
    9 => Certificate(signatures),
    10 => Consistency(proof),
    11 => ArchiveAge(pruned_ms),
});
