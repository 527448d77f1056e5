//! A search of an archive, and its result.

use std::ops::Range;

use tidewater_ledger_state::MessageError;
use tidewater_protocol::{
    AccountAddress, Bytes, Era, Height, Lane, MessageId, Sequence, canonical,
};

/// The most entries in one [`Statement`].
pub const MAX_ENTRIES: u32 = 10_000;

/// Selects the messages that meet all of its conditions.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Query {
    /// The account on the archive's own ledger that sent or received them.
    pub account: Option<AccountAddress>,
    /// The whole reference of a transfer.
    pub reference: Option<Bytes>,
    /// The times of the ledger's blocks that sent or applied them, in Unix milliseconds.
    pub period: Range<u64>,
    /// The first [position](Entry::position) that is wanted.
    pub from_position: u64,
    /// The most entries that are wanted, from 1 to [`MAX_ENTRIES`].
    pub limit: u32,
}

canonical!(struct Query { account, reference, period, from_position, limit });

impl Default for Query {
    fn default() -> Self {
        let period = 0..u64::MAX;
        Self { account: None, reference: None, period, from_position: 0, limit: MAX_ENTRIES }
    }
}

/// One page of the result of a [`Query`]. It is the archive's own word, and has no proof.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Statement {
    /// The messages, in the order of the ledger's blocks.
    pub entries: Vec<Entry>,
    /// The position from which to go on, unless no later message matches yet. A page may be short,
    /// or even empty, and still have one.
    pub next: Option<u64>,
    /// The first of the gaps that may hide something of the period.
    pub gaps: Vec<Gap>,
    /// The newest block that the archive has read.
    pub height: Height,
    /// That block's time, in Unix milliseconds.
    pub time_ms: u64,
}

canonical!(struct Statement { entries, next, gaps, height, time_ms });

/// A message that the ledger has sent or applied.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    /// How many messages the archive stored before this one.
    pub position: u64,
    /// The time of the ledger's block that sent or applied it, in Unix milliseconds.
    pub time_ms: u64,
    /// Its id.
    pub id: MessageId,
    /// Its bytes.
    pub body: Bytes,
    /// What has become of it.
    pub outcome: EntryOutcome,
}

canonical!(struct Entry { position, time_ms, id, body, outcome });

/// What has become of an [`Entry`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EntryOutcome {
    /// The archive has not read a receipt of it yet.
    Pending,
    /// It took effect on its destination.
    Delivered,
    /// Its destination refused it. If this ledger sent it, no value has come back so far.
    Refused(MessageError),
    /// Its destination refused it, and this ledger has credited the refund.
    Refunded(MessageError),
    /// Its value, or that of its refund, went to a suspense account.
    Suspended,
    /// Its receipt was pruned before the archive could read it.
    Unknown,
}

canonical!(enum EntryOutcome {
    0 => Pending, 1 => Delivered, 2 => Refused(reason), 3 => Refunded(reason), 4 => Suspended, 5 => Unknown,
});

/// Consecutive messages of which something was pruned before the archive could read it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Gap {
    /// What the archive lacks.
    pub missing: Missing,
    /// The messages' lane.
    pub lane: Lane,
    /// For an inbound lane, the era of its source under which they were applied. Otherwise 0.
    pub era: Era,
    /// Their sequence numbers.
    pub sequences: Range<Sequence>,
    /// A period within which this ledger sent or applied them, in Unix milliseconds.
    pub period: Range<u64>,
}

canonical!(struct Gap { missing, lane, era, sequences, period });

/// What a [`Gap`] lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Missing {
    /// The messages themselves.
    Messages,
    /// Their destination's receipts.
    Outcomes,
    /// The blocks that sent them. Their entries have the time of a later block.
    Times,
}

canonical!(enum Missing { 0 => Messages, 1 => Outcomes, 2 => Times });
