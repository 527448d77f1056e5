//! The result types of the store's queries.

use tidewater_ledger_state::LedgerEvents;
use tidewater_protocol::{Header, Height, MessageId, SignedHeader};

/// The result of a query, which distinguishes data that is pruned from data that does not exist
/// yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[must_use]
pub enum Lookup<T> {
    /// The store has the value.
    Found(T),
    /// The value is, or may be, older than what the store holds: pruned, or not backfilled after a
    /// state sync.
    Pruned,
    /// No committed block has produced the value.
    NotYet,
}

impl<T> Lookup<T> {
    /// The value, if it was found.
    pub fn found(self) -> Option<T> {
        match self {
            Self::Found(value) => Some(value),
            Self::Pruned | Self::NotYet => None,
        }
    }

    /// Maps the value, and keeps the reason for its absence.
    pub fn map<U>(self, change: impl FnOnce(T) -> U) -> Lookup<U> {
        match self {
            Self::Found(value) => Lookup::Found(change(value)),
            Self::Pruned => Lookup::Pruned,
            Self::NotYet => Lookup::NotYet,
        }
    }

    /// Like [`Self::map`], with a function that can fail.
    pub fn try_map<U, E>(self, change: impl FnOnce(T) -> Result<U, E>) -> Result<Lookup<U>, E> {
        self.and_then(|value| change(value).map(Lookup::Found))
    }

    /// Chains a second query that depends on the value.
    pub fn and_then<U, E>(
        self,
        ask: impl FnOnce(T) -> Result<Lookup<U>, E>,
    ) -> Result<Lookup<U>, E> {
        match self {
            Self::Found(value) => ask(value),
            Self::Pruned => Ok(Lookup::Pruned),
            Self::NotYet => Ok(Lookup::NotYet),
        }
    }
}

/// The stored results of one final block.
#[derive(Clone, Debug)]
pub struct Record {
    /// The header that execution produced.
    pub header: Header,
    /// The finality proof, once the block is sealed.
    pub finality: Option<SignedHeader>,
    /// The events that the header commits to.
    pub events: LedgerEvents,
}

/// The position of a notice in its recipient's list. Its body is in the block at that height.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Notice {
    /// The height of the block that applied the notice.
    pub height: Height,
    /// The message that carried the notice.
    pub id: MessageId,
}

/// A page of an account's notices, oldest first.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Notices {
    /// The store has no notices from below this height.
    pub since: Height,
    /// The notices that were found.
    pub notices: Vec<Notice>,
}
