//! A day's closing figure for two ledgers (docs/building/closing.md).
//!
//! A message belongs to the day of the block that sent it, by that block's signed time. The figure is the
//! sum of the delivered transfers of that day on the two lanes. It comes from each source's archive in
//! [`Part`]s, which `tally` verifies and adds up. `file` keeps the same parts for a third party.

mod agreement;
mod cut_off;
mod file;
mod read;
mod tally;
#[cfg(test)]
mod tests;

use std::io;
use std::ops::Range;

use tidewater_connector::LedgerError;
use tidewater_ledger_state::{Body, BoundReceipt, Content};
use tidewater_protocol::{
    AccountAddress, BatchWithProof, Era, Lane, LedgerId, MessageBatch, Sequence, canonical,
};

pub use self::agreement::Agreement;
pub use self::cut_off::CutOff;
pub use self::file::{DAY_FILE_MAGIC, verify_day_file};
pub use self::tally::{Closing, Flow, Sum};
use crate::Day;

/// All that a figure depends on, besides the ledgers' history.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Terms {
    /// The day's name.
    pub day: Day,
    /// From the previous cut-off to the day's own, in Unix milliseconds.
    pub period: Range<u64>,
    /// The lane from the ledger with the lower number to the other.
    pub lane: Lane,
    /// The settlement accounts on that lane's source and destination, if both are declared.
    pub accounts: Option<(AccountAddress, AccountAddress)>,
}

canonical!(struct Terms { day, period, lane, accounts });

impl Terms {
    /// Both lanes, in the order in which they are read.
    pub fn lanes(&self) -> [Lane; 2] {
        [self.lane, self.lane.reverse()]
    }

    /// The settlement accounts on the source and the destination of `lane`, which is one of the two.
    pub fn accounts_on(&self, lane: Lane) -> Option<(&AccountAddress, &AccountAddress)> {
        let (first, second) = self.accounts.as_ref()?;
        Some(if lane == self.lane { (first, second) } else { (second, first) })
    }

    fn ledgers(&self) -> [LedgerId; 2] {
        [self.lane.source, self.lane.destination]
    }
}

/// What an archive is asked about one outbound lane.
#[derive(Clone, Debug)]
pub enum Question {
    /// The cut-offs at both ends of this period.
    CutOffs(Range<u64>),
    /// The first of these messages, with their receipts.
    Runs(Range<Sequence>),
}

canonical!(enum Question { 0 => CutOffs(period), 1 => Runs(sequences) });

/// An archive's unverified answer to a [`Question`].
#[derive(Clone, Debug)]
#[expect(clippy::large_enum_variant, reason = "parts are handled one at a time")]
pub enum Part {
    CutOffs {
        opening: CutOff,
        closing: CutOff,
    },
    /// Consecutive runs. Each receipt's batch has all the messages of its run.
    Runs(Vec<BoundReceipt>),
    /// Messages without a receipt so far, of which none is a transfer. The proof has only its left side.
    Unapplied(BatchWithProof),
    /// The archive has read no block from after the period.
    NotReached,
    /// It has no receipt of this message yet.
    Pending(Sequence),
    /// This message, or its receipt, is in a gap.
    Gap(Sequence),
}

canonical!(enum Part {
    0 => CutOffs { opening, closing }, 1 => Runs(runs), 2 => NotReached, 3 => Pending(sequence), 4 => Gap(sequence),
    5 => Unapplied(batch),
});

/// A [`Part`], with the newest eras of the lane's two ledgers that the archive has followed.
pub struct Answer {
    pub source_era: Era,
    pub destination_era: Era,
    pub part: Part,
}

canonical!(struct Answer { source_era, destination_era, part });

/// The first of `messages` that is a transfer. No other message needs an outcome.
pub fn first_transfer(messages: &MessageBatch) -> Option<Sequence> {
    let content = |bytes| Body::parse(bytes).map(|it| it.content);
    let found = messages.iter().find(|it| matches!(content(it.1), Some(Content::Transfer { .. })));
    found.map(|(sequence, _)| sequence)
}

/// Why a day has no figure.
#[derive(Debug, thiserror::Error)]
pub enum NoFigure {
    /// It may have one later.
    #[error("not yet: {0}")]
    NotYet(String),
    /// What would show the figure is lost, or is invalid.
    #[error("cannot tell: {0}")]
    CannotTell(String),
    /// An archive is silent, or refuses this key.
    #[error(transparent)]
    Archive(#[from] LedgerError),
    /// The day's file cannot be written or read.
    #[error(transparent)]
    File(#[from] io::Error),
}
