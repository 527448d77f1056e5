//! What the courier asks of the ledgers. Any errand may be lost, but a read or a claim must be
//! answered, if only with a failure, since the courier counts those that are open.

use std::ops::Range;

use tidewater_protocol::{
    Delivery, Lane, LedgerId, Sequence, Submission, TreeHead, VerifiedCertificate,
};

/// About how many bytes of messages one read should fetch.
pub const CHUNK_BYTES: usize = 1536 * 1024;

/// One call to a ledger.
#[derive(Clone, Debug)]
pub enum Action {
    /// Upload a bundle, which gets no verdict.
    Bundle {
        /// The ledger that it is for.
        destination: LedgerId,
        /// The newest messages of its inbound lanes.
        deliveries: Vec<Delivery>,
    },
    /// Upload this to all of the ledger's replicas.
    Submit(LedgerId, Box<Submission>),
    /// Read from the lane's source, and answer with [`DeliveryScheduler::on_read`](super::DeliveryScheduler::on_read).
    Read(ReadRequest),
    /// Ask the lane's destination what to carry, and answer with
    /// [`DeliveryScheduler::on_claim`](super::DeliveryScheduler::on_claim).
    Claim {
        /// The lane with a backlog.
        lane: Lane,
        /// Its certified size.
        size: u64,
    },
}

/// Messages to fetch, and the certificate that they will travel under.
#[derive(Clone, Debug)]
pub struct ReadRequest {
    /// Their lane.
    pub lane: Lane,
    /// Their numbers. The answer may end early.
    pub sequences: Range<Sequence>,
    /// The lane's head under the certificate.
    pub head: TreeHead,
    pub(super) certified: VerifiedCertificate,
}

/// A destination's answer to a claim.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ClaimResponse {
    /// Carry these.
    Chunk(Range<Sequence>),
    /// Others are carrying all that it can hold.
    Nothing,
    /// It is down, or out of reach.
    Unanswered,
}
