//! What a session reports.

use std::{ops::Range, time::Instant};

use tidewater_books::{Reason, Rejection, Verdict};
use tidewater_proof::{Height, Lane, LedgerId, MessageId, Sequence};
use tidewater_wire::pb::Declined;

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
        verdict: Verdict,
    },
    /// A transaction is final, and did nothing but use up its nonce.
    Rejected {
        /// What it was submitted with.
        tag: u64,
        /// Its ledger.
        ledger: LedgerId,
        /// Its block.
        height: Height,
        /// Why.
        reason: Rejection,
    },
    /// A transaction will get into no block. If the reason is a used nonce whose record has been
    /// pruned, it may have been this very transaction that used it.
    TurnedAway {
        /// What it was submitted with.
        tag: u64,
        /// Its ledger.
        ledger: LedgerId,
        /// Why.
        reason: Declined,
        /// The same, in one replica's words.
        detail: String,
    },
    /// Messages of this session were applied. Each is reported once, after its acceptance.
    Receipts {
        /// Their lane.
        lane: Lane,
        /// Their numbers.
        sequences: Range<Sequence>,
        /// The destination's block.
        height: Height,
        /// Those that had no effect. All others succeeded.
        refusals: Vec<(Sequence, Reason)>,
    },
}
