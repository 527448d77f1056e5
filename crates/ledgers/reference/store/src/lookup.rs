//! What the store says when asked about the past.

use tidewater_ledger_state::LedgerEvent;
use tidewater_protocol::{Header, Height, MessageId, SignedHeader};

/// An answer that tells "not yet" from "not here".
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[must_use]
pub enum Lookup<T> {
    /// The store has it.
    Found(T),
    /// It lies, or may lie, before what this store holds: pruned, or not fetched since a restore.
    Pruned,
    /// It has not happened in any committed block.
    NotYet,
}

impl<T> Lookup<T> {
    /// The value, if the store has it.
    pub fn here(self) -> Option<T> {
        match self {
            Self::Found(value) => Some(value),
            Self::Pruned | Self::NotYet => None,
        }
    }

    /// Changes the value and keeps the reason for its absence.
    pub fn map<U>(self, change: impl FnOnce(T) -> U) -> Lookup<U> {
        match self {
            Self::Found(value) => Lookup::Found(change(value)),
            Self::Pruned => Lookup::Pruned,
            Self::NotYet => Lookup::NotYet,
        }
    }

    /// Like [`Self::map`], with a change that can fail.
    pub fn try_map<U, E>(self, change: impl FnOnce(T) -> Result<U, E>) -> Result<Lookup<U>, E> {
        self.and_then(|value| change(value).map(Lookup::Found))
    }

    /// Goes on to a question that depends on this answer.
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

/// What one final block did.
#[derive(Clone, Debug)]
pub struct Record {
    /// The header that execution gave.
    pub header: Header,
    /// The replicas' signatures on it, once it is sealed.
    pub finality: Option<SignedHeader>,
    /// The outcomes that the header commits to.
    pub entries: Vec<LedgerEvent>,
}

/// Where a notice stands among its recipient's. Its body is in the block of that height.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Notice {
    /// The block that applied it.
    pub height: Height,
    /// The message that carried it.
    pub id: MessageId,
}

/// Some of an account's notices, oldest first.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Notices {
    /// Notices applied below this height are not held here.
    pub since: Height,
    /// Those that were found.
    pub notices: Vec<Notice>,
}
