//! The events that a session reports.

use std::{
    ops::Range,
    time::{Duration, Instant},
};

use tidewater_connector::LedgerError;
use tidewater_ledger_rpc::pb::Declined;
use tidewater_ledger_state::{ExecutionError, MessageError, TransactionResult};
use tidewater_protocol::{Era, Height, Lane, LedgerId, MessageId, Sequence};

/// A batch of events.
#[derive(Clone, Debug)]
pub struct Events {
    /// When the events were verified.
    pub at: Instant,
    /// The events, in order.
    pub events: Vec<Event>,
}

/// The outcome of a transaction or of its messages.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// A transaction is final, and took effect.
    Accepted {
        /// The tag that the transaction was submitted with.
        tag: u64,
        /// The transaction's ledger.
        ledger: LedgerId,
        /// The height of the transaction's block.
        height: Height,
        /// The message that each of the transaction's requests became.
        messages: Vec<MessageId>,
        /// The era in those messages' bodies: that of the ledger's last restore, or 0.
        era: Era,
        /// The transaction's result.
        verdict: TransactionResult,
    },
    /// A transaction is final and failed on the source. It only used its nonce.
    Failed {
        /// The tag that the transaction was submitted with.
        tag: u64,
        /// The transaction's ledger.
        ledger: LedgerId,
        /// The height of the transaction's block.
        height: Height,
        /// The reason.
        reason: ExecutionError,
    },
    /// A transaction's nonce is used, and the record of what used it has been pruned or lost.
    /// This transaction may have used it.
    TooOld {
        /// The tag that the transaction was submitted with.
        tag: u64,
        /// The transaction's ledger.
        ledger: LedgerId,
    },
    /// The replicas declined a transaction. It is invalid and will never take effect, unless the
    /// reason is "try later": see [`Session::try_submit`](super::Session::try_submit).
    Declined {
        /// The tag that the transaction was submitted with.
        tag: u64,
        /// The transaction's ledger.
        ledger: LedgerId,
        /// The reason.
        reason: Declined,
        /// One replica's explanation, which is not verified.
        detail: String,
    },
    /// A transaction is over a rate limit, or names an account, a ledger or an asset that some
    /// replicas do not have yet. It may still take effect. The session will send it again, unless its
    /// [options](super::SessionOptions::resends_deferred) say otherwise.
    Deferred {
        /// The tag that the transaction was submitted with.
        tag: u64,
        /// One replica's description of the limit.
        detail: String,
        /// The wait that this replica advises.
        retry_after: Duration,
    },
    /// A ledger refuses the session's key the outcomes that it awaits there. The transactions may
    /// still take effect, and their events follow once the key is listed.
    Unreadable {
        /// The ledger.
        ledger: LedgerId,
        /// The refusal, which says where to list the key.
        reason: LedgerError,
    },
    /// The destination applied other bytes under the sequence number of one of this session's
    /// messages. The session stops waiting for it, though a governance recovery may still deliver
    /// it.
    Displaced(MessageId),
    /// A message's sequence number was applied, but its receipt has been pruned, or a restore has
    /// lost the message.
    ReceiptTooOld(MessageId),
    /// The destination applied these messages of this session, with exactly the bytes that were
    /// sent. Each is reported once, after its acceptance.
    Receipts {
        /// The messages' lane.
        lane: Lane,
        /// The messages' sequence numbers.
        sequences: Range<Sequence>,
        /// The height of the destination's block.
        height: Height,
        /// The messages that failed on the destination. All others succeeded.
        refusals: Vec<(Sequence, MessageError)>,
    },
}

impl Event {
    /// Returns the submission's tag, if this is the event that ends a submission.
    pub fn tag(&self) -> Option<u64> {
        match self {
            Self::Accepted { tag, .. }
            | Self::Failed { tag, .. }
            | Self::TooOld { tag, .. }
            | Self::Declined { tag, .. } => Some(*tag),
            _ => None,
        }
    }
}
