//! What a session reports.

use std::{
    ops::Range,
    time::{Duration, Instant},
};

use tidewater_ledger_rpc::pb::Declined;
use tidewater_ledger_state::{ExecutionError, MessageError, TransactionResult};
use tidewater_protocol::{Height, Lane, LedgerId, MessageId, Sequence};

/// Events that were learned together.
#[derive(Clone, Debug)]
pub struct Events {
    /// When they had been verified.
    pub at: Instant,
    /// In order.
    pub events: Vec<Event>,
}

/// An outcome.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// A transaction is final, and took effect.
    Accepted {
        /// What it was submitted with.
        tag: u64,
        /// Its ledger.
        ledger: LedgerId,
        /// Its block.
        height: Height,
        /// The message that each of its orders became.
        messages: Vec<MessageId>,
        /// What the block says of it.
        verdict: TransactionResult,
    },
    /// A transaction is final, and did nothing but use up its nonce.
    Failed {
        /// What it was submitted with.
        tag: u64,
        /// Its ledger.
        ledger: LedgerId,
        /// Its block.
        height: Height,
        /// Why.
        reason: ExecutionError,
    },
    /// A transaction's nonce is used, and the record of what used it has been pruned. It may have
    /// been this very transaction.
    TooOld {
        /// What it was submitted with.
        tag: u64,
        /// Its ledger.
        ledger: LedgerId,
    },
    /// A transaction is in no block, and will get into none, unless the reason is "try later": see
    /// [`Session::try_submit`](super::Session::try_submit).
    Declined {
        /// What it was submitted with.
        tag: u64,
        /// Its ledger.
        ledger: LedgerId,
        /// Why.
        reason: Declined,
        /// The same, in one replica's words.
        detail: String,
    },
    /// A transaction has met a limit, and the session will send it again, unless its
    /// [options](super::SessionOptions::resends_deferred) say otherwise.
    Deferred {
        /// What it was submitted with.
        tag: u64,
        /// Which limit, in one replica's words.
        detail: String,
        /// How long that replica advises to wait.
        retry_after: Duration,
    },
    /// The destination applied other bytes under the number of one of this session's messages.
    /// The session awaits it no longer, though a recovery of the lane may still deliver it.
    Displaced(MessageId),
    /// A message's number was applied so long ago that its outcome cannot be shown.
    ReceiptTooOld(MessageId),
    /// These very messages of this session were applied. Each is reported once, after its acceptance.
    Receipts {
        /// Their lane.
        lane: Lane,
        /// Their numbers.
        sequences: Range<Sequence>,
        /// The destination's block.
        height: Height,
        /// Those that had no effect. All others succeeded.
        refusals: Vec<(Sequence, MessageError)>,
    },
}

impl Event {
    /// For the one event that ends a submission, what that was submitted with.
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
