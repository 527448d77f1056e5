//! The messages that the replicas of one ledger exchange, and their encoding.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use tidewater_ledger_rpc::Class;
use tidewater_ledger_state::Block;
use tidewater_ledger_store::state_sync;
use tidewater_protocol::{Digest, Era, Header, Height, Signature, SignedHeader, canonical};

pub use crate::p2p::compact_block::CompactBlock;
use crate::view::View;

/// The most eras that a [`Status`] lists.
pub const MAX_ERA_STARTS: usize = 8;

/// One message between two replicas.
#[derive(Debug)]
pub enum Frame {
    /// An opaque message of the consensus engine.
    Engine(Channel, Bytes),
    /// A proposal, or the response to [`Frame::GetBlock`].
    Block(Arc<Block>),
    /// A compact proposal, with the digest of the full block.
    CompactBlock(Digest, Box<CompactBlock>),
    /// A request for the block with this digest. The response may omit the deliveries at these positions.
    GetBlock(Digest, Vec<u32>),
    /// A request for a block and its ancestors, whether or not they have finality proofs.
    GetAncestors {
        /// The newest block that is wanted.
        digest: Digest,
        /// The heights that are wanted, which end with that block's.
        heights: Range<Height>,
    },
    /// The response to [`Frame::GetAncestors`], newest first. It may cover only the newest heights.
    Ancestors(Vec<Block>),
    /// The sender's signature on a header whose block is on its disk.
    Signature {
        /// The block's height.
        height: Height,
        /// The signature on the header.
        signature: Signature,
        /// Whether this is a resend, which also requests the finality proof.
        again: bool,
    },
    /// A finality proof, in response to a resent signature.
    Proof(Box<SignedHeader>),
    /// A request and its id.
    Request(u64, PeerRequest),
    /// The response to the request with this id.
    Response(u64, PeerResponse),
}

/// One of the consensus engine's three channels.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Channel {
    /// Single votes.
    Votes,
    /// Certificates, each of which holds a quorum's votes.
    Certificates,
    /// Requests for missed certificates, and the responses.
    Repairs,
}

/// A request from one replica to another.
#[derive(Debug)]
pub enum PeerRequest {
    /// Requests the peer's [`Status`]. A replica that is rejoining adds its recovery nonce.
    Status(Option<u64>),
    /// Requests blocks, or part of a snapshot.
    StateSync(state_sync::Request),
    /// Requests signatures on the headers at these heights, under the peer's current key.
    Signatures(Vec<Height>),
    /// Requests signatures on consecutive headers, oldest first. The peer must store the last one, or
    /// have made this signature on it. The response is [`PeerResponse::Signatures`].
    SignAncestors(Vec<Header>, Option<Signature>),
}

/// The response to the [`PeerRequest`] variant of the same name.
#[derive(Debug)]
#[expect(missing_docs, reason = "documented by the requests")]
pub enum PeerResponse {
    Status(Status),
    StateSync(state_sync::Response),
    Signatures(Vec<Option<Signature>>),
}

/// A replica's report of its own progress.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Status {
    /// The height of its newest sealed block.
    pub sealed: Height,
    /// The height of its newest snapshot.
    pub snapshot: Height,
    /// How many bytes of blocks and messages it keeps beyond the retention.
    pub keep_bytes: u64,
    /// The height after which this release's rules apply: see `LedgerState::upgraded_at`.
    pub upgraded_at: Height,
    /// Its clock in Unix milliseconds, corrected by the validators' clocks.
    pub clock_ms: u64,
    /// Whether it votes, and so knows that the ledger has lost no block of its era.
    pub is_running: bool,
    /// Whether its disk has no executed block yet.
    pub is_new: bool,
    /// Whether its store holds every block that it has ever signed.
    pub has_current_store: bool,
    /// The height that an operator has called the ledger's newest, until a block records that word.
    pub vouched_height: Option<Height>,
    /// The newest view in its write-ahead log, or `None` if that log has lost votes.
    pub logged_view: Option<View>,
    /// Its newest decision, or empty. It is sent only to a replica that is rejoining, or by one with no tip.
    pub decision: Bytes,
    /// The newest vote that it has from the requester, or empty. It is sent only to a replica that
    /// is rejoining.
    pub your_vote: Bytes,
    /// The voting era of its newest executed block.
    pub voting_era: Era,
    /// The newest eras of its chain, each with its first height.
    pub era_starts: Vec<(Era, Height)>,
    /// Its signature on the manifest of each of its snapshots, by height.
    pub signed_snapshots: Vec<(Height, Signature)>,
    /// The newest revision of the keys under which its ledger has run so long that no certificate of
    /// earlier keys is still needed.
    pub settled_revision: u32,
}

canonical!(enum Channel { 0 => Votes, 1 => Certificates, 2 => Repairs });
canonical!(struct Status {
    sealed, snapshot, upgraded_at, clock_ms, is_running, is_new, logged_view, decision, your_vote,
    voting_era, era_starts <= MAX_ERA_STARTS, signed_snapshots, settled_revision,
    has_current_store, vouched_height, keep_bytes
});
canonical!(enum PeerRequest {
    0 => Status(nonce), 1 => StateSync(request), 2 => Signatures(heights),
    3 => SignAncestors(headers, signed)
});
canonical!(enum PeerResponse {
    0 => Status(status), 1 => StateSync(response), 2 => Signatures(all)
});
canonical!(enum Frame {
    0 => Engine(channel, message),
    2 => Block(block),
    3 => GetBlock(digest, held),
    4 => Signature { height, signature, again },
    5 => Proof(proof),
    6 => Request(number, request),
    7 => Response(number, response),
    8 => CompactBlock(digest, compact),
    9 => GetAncestors { digest, heights },
    10 => Ancestors(blocks),
});

impl Frame {
    /// The block with this `digest`, without the large deliveries at the positions that it `may_omit`.
    pub(crate) fn of_block(
        digest: Digest,
        block: Arc<Block>,
        may_omit: impl Fn(u32) -> bool,
    ) -> Self {
        match CompactBlock::of(&block, may_omit) {
            Some(compact) => Self::CompactBlock(digest, compact.into()),
            None => Self::Block(block),
        }
    }

    /// The priority class in which the links carry this message.
    pub fn class(&self) -> Class {
        match self {
            Self::Block(_)
            | Self::CompactBlock(..)
            | Self::Ancestors(_)
            | Self::Response(_, PeerResponse::StateSync(_)) => Class::Bulk,
            // A certificate can share the next write: a peer that got the votes has built it
            // already, and a vote or signature always follows.
            Self::Engine(Channel::Certificates, _) => Class::Passenger,
            _ => Class::Urgent,
        }
    }
}
