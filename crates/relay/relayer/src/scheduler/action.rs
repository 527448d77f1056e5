//! The scheduler's outputs, which are calls to ledgers, and the responses to them.
//!
//! Any action may be lost. But a read, a claim or a probe must be answered, if only with a failure,
//! because the scheduler counts the open ones.

use std::{ops::Range, time::Duration};

pub use tidewater_connector::CHUNK_BYTES;
use tidewater_protocol::{
    Delivery, Lane, LedgerId, Sequence, Submission, TreeHead, VerifiedCertificate,
};

/// The longest interval between calls of [`poll`](super::DeliveryScheduler::poll). Only retries depend on it.
pub const TICK: Duration = Duration::from_millis(25);
/// The limit on one lane's bytes in flight. It exceeds what a replica assigns before its buffer is
/// full, plus the chunks then in transit. With a lower limit, assigned chunks would wait, and
/// nothing could be claimed while uploads wait behind a gap.
pub(super) const MAX_BYTES_IN_FLIGHT: usize = 72 * 1024 * 1024;

/// A gap of up to this many messages is read without a claim, because the claim's round trip would
/// cost more than duplicates do.
pub(super) const SMALL_GAP: u64 = 2048;

/// One call to a ledger.
#[derive(Clone, Debug)]
pub enum Action {
    /// Upload several deliveries at once. The destination sends no result.
    Bundle {
        /// The ledger that receives the bundle.
        destination: LedgerId,
        /// The newest messages of that ledger's inbound lanes.
        deliveries: Vec<Delivery>,
    },
    /// Upload the submission to all of the ledger's replicas.
    Submit(LedgerId, Box<Submission>),
    /// Read from the lane's source, and answer with [`DeliveryScheduler::on_read`](super::DeliveryScheduler::on_read).
    Read(ReadRequest),
    /// Ask the lane's destination whether it has every message before `end`, and answer with
    /// [`DeliveryScheduler::on_probe`](super::DeliveryScheduler::on_probe). The question must not overtake a bundle.
    Probe {
        /// The lane whose cursor is overdue.
        lane: Lane,
        /// The number after the last overdue message.
        end: Sequence,
    },
    /// Ask the lane's destination which messages to deliver, and answer with
    /// [`DeliveryScheduler::on_claim`](super::DeliveryScheduler::on_claim).
    Claim {
        /// The lane with a backlog.
        lane: Lane,
        /// The lane's certified size.
        size: u64,
        /// The most messages to claim, if reads of a whole chunk are too slow.
        max_messages: Option<u64>,
    },
}

/// A range of messages to read from a source, and the certificate that they will be delivered
/// under.
#[derive(Clone, Debug)]
pub struct ReadRequest {
    /// The messages' lane.
    pub lane: Lane,
    /// The messages' sequence numbers. The response may end early.
    pub sequences: Range<Sequence>,
    /// The lane's head under the certificate.
    pub head: TreeHead,
    /// Whether the messages are part of a backlog. Other reads from one source may share a request.
    pub is_backlog: bool,
    pub(super) certified: VerifiedCertificate,
}

/// A destination's response to a claim.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ClaimResponse {
    /// The destination has assigned these messages to this relayer.
    Chunk(Range<Sequence>),
    /// Other relayers are already delivering all that the destination can buffer.
    Nothing,
    /// The destination is down or unreachable.
    Unanswered,
}
