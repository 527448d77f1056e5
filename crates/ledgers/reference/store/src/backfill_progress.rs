//! How far a store has come in fetching what it should retain from before a restored snapshot.

use tidewater_protocol::LedgerId;

/// How much a store holds of what it should retain from before its snapshot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Backfill {
    /// A peer may have data that the store lacks.
    #[default]
    Unfinished,
    /// Data is missing, and every peer has answered that it lacks it too.
    Gap,
    /// Nothing is missing.
    Complete,
}

/// The best outcome of each kind of backfill since a generation was opened.
#[derive(Default)]
pub struct Backfilled {
    pub history: Backfill,
    pub messages: Backfill,
    pub archive: Backfill,
    /// The destinations of the lanes of which every peer has said that it has no older message.
    pub exhausted: Vec<LedgerId>,
    /// Whether any other lane had room for older messages after the last attempt.
    pub awaits_peer: bool,
}
