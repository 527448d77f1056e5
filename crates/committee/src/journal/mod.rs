//! The record of what a validator signed, which must outlive any crash.
//!
//! Promises that a checkpoint for which [`Journal::record`] returned is remembered after a restart,
//! for one write and one sync however many were ready, in a file that never grows.
//! Assumes that a crash damages nothing but the write in progress.
//! Damage to the very last record looks like such a write; any other that matters is refused.
//!
//! The file has two halves. A half opens with all that is remembered, and is appended to until it is
//! full; then the other half is opened anew, and so the one before stays whole meanwhile.

mod file;
mod record;

use std::{collections::BTreeMap, io};

use tidewater_proof::{Checkpoint, Digest, Genesis, LedgerId};

pub use file::JournalFile;
use record::{Record, SECTOR};

use crate::{
    Batch,
    pledges::{HANDOVERS, Pledges, WINDOW},
};

/// Bytes of a fixed length, zero at first, that may lose what was written since the last sync.
pub trait Medium {
    /// All of the bytes.
    fn read(&mut self) -> io::Result<Vec<u8>>;
    /// Overwrites some of them.
    fn write(&mut self, offset: usize, bytes: &[u8]) -> io::Result<()>;
    /// Returns once all that was written would survive a power cut.
    fn sync(&mut self) -> io::Result<()>;
}

/// Why a journal cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum JournalError {
    /// The disk failed.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// It has not the length that this network's journals have.
    #[error("it holds {found} bytes, not {expected}")]
    WrongLength {
        /// Its length.
        found: usize,
        /// The length that [`journal_length`] gives.
        expected: usize,
    },
    /// A record that was synced cannot be read.
    #[error("the record before number {0} is damaged")]
    Damaged(u64),
    /// It holds votes for another network.
    #[error("it belongs to another network")]
    OtherNetwork,
}

/// Shows that one batch is on disk. Only a [`Journal`] makes one.
#[derive(Debug)]
pub struct Durable(pub(crate) Digest);

/// The length of a journal's [`Medium`] in a network of so many ledgers.
pub fn journal_length(ledgers: usize) -> usize {
    let checkpoint = 256 + 48 * ledgers;
    let opening = ledgers * (WINDOW + HANDOVERS) * checkpoint;
    2 * (4 * opening).next_multiple_of(SECTOR)
}

/// A validator's journal.
#[derive(Debug)]
pub struct Journal<M> {
    medium: M,
    half: usize,
    pledges: BTreeMap<LedgerId, Pledges>,
    next_number: u64,
    /// The unused part of the half in use.
    free: std::ops::Range<usize>,
}

impl<M: Medium> Journal<M> {
    /// Reads what `medium` holds, which may be nothing.
    pub fn open(mut medium: M, genesis: &Genesis) -> Result<Self, JournalError> {
        // A killed process leaves writes that can be read but are not yet safe to rely on.
        medium.sync()?;
        let image = medium.read()?;
        let (found, expected) = (image.len(), journal_length(genesis.ledgers.len()));
        if found != expected {
            return Err(JournalError::WrongLength { found, expected });
        }
        let (half, pledges) = (expected / 2, BTreeMap::new());
        let mut journal = Self { medium, half, pledges, next_number: 0, free: found..found };

        let mut records = record::scan(image.into());
        let Some((&last, (_, end))) = records.last_key_value() else { return Ok(journal) };
        journal.next_number = last.saturating_add(1);
        journal.free = *end..end.next_multiple_of(half);
        for number in (0..=last).rev() {
            let (record, _) = records.remove(&number).ok_or(JournalError::Damaged(number + 1))?;
            if record.checkpoints.iter().any(|checkpoint| checkpoint.network != genesis.network) {
                return Err(JournalError::OtherNetwork);
            }
            journal.remember(&record.checkpoints);
            if record.opens_half {
                break;
            }
        }
        Ok(journal)
    }

    /// What it remembers of each source.
    pub fn pledges(&self) -> &BTreeMap<LedgerId, Pledges> {
        &self.pledges
    }

    /// Makes a batch durable. After an error the journal must be dropped, and no vote sent.
    pub fn record(&mut self, batch: &Batch) -> io::Result<Durable> {
        let checkpoints: Vec<_> = batch.checkpoints().cloned().collect();
        self.remember(&checkpoints);
        let number = self.next_number;
        let mut bytes = Record { number, opens_half: false, checkpoints }.frame();
        if bytes.len() > self.free.len() {
            let checkpoints =
                self.pledges.values().flat_map(Pledges::remembered).cloned().collect();
            bytes = Record { number, opens_half: true, checkpoints }.frame();
            let start = self.free.end % (2 * self.half);
            self.free = start..start + self.half;
        }
        self.medium.write(self.free.start, &bytes)?;
        self.medium.sync()?;
        self.free.start += bytes.len();
        self.next_number += 1;
        Ok(Durable(batch.id()))
    }

    fn remember(&mut self, checkpoints: &[Checkpoint]) {
        for checkpoint in checkpoints {
            self.pledges.entry(checkpoint.source).or_default().insert(checkpoint.clone());
        }
    }
}
