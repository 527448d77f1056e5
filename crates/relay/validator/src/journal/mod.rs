//! The validator's write-ahead log: what it signed, which must outlive any crash.
//!
//! A checkpoint for which [`Journal::record`] returned is remembered after a restart. A batch costs one
//! write and one sync, and the file never grows. Every source has the same bounded share of it.
//! Assumes that a crash damages nothing but the write in progress. A sector that was zeroed or
//! overwritten is always noticed: see [`Journal::damaged_sectors`]. A flipped bit in the newest record looks
//! like a crash before it was written. Any other damage that matters is a [`Damage`].
//!
//! The file is a header with the format's version, and two halves. A half opens with all that is
//! remembered, and is appended to until it is full. Then the other half is opened anew, and the one
//! before stays whole meanwhile. A new log already holds a record, so a log with none is damaged.

mod file;
mod header;
mod record;

use std::{collections::BTreeMap, io};

use bytes::Bytes;
use tidewater_protocol::{Checkpoint, Digest, Genesis, LedgerId};

pub use file::JournalFile;
use header::VERSION;
use record::{Record, SECTOR};

use crate::{
    Batch,
    pledges::{HANDOVERS, Pledges, WINDOW},
};

/// Bytes of a fixed length, at first those of [`new_journal`], that may lose what was written since the last sync.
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
    /// Another version of the program wrote it. Version 0 had no header.
    #[error("its format is version {0}, and this program reads only version {VERSION}")]
    UnknownVersion(u32),
    /// It holds an intact record in another format.
    #[error("it holds a record in a format that this program does not know")]
    UnknownRecord,
    /// What was signed can no longer be read from it.
    #[error(transparent)]
    Damaged(#[from] Damage),
    /// It holds votes for another network.
    #[error("it belongs to another network")]
    OtherNetwork,
}

/// How a journal is damaged.
#[derive(Debug, thiserror::Error)]
pub enum Damage {
    /// It does not begin with a header.
    #[error("its header is damaged")]
    Header,
    /// It has not the length that this network's journals have.
    #[error("it holds {found} bytes, not {expected}")]
    Length {
        /// Its length.
        found: usize,
        /// The length that [`journal_length`] gives.
        expected: usize,
    },
    /// A record that was synced cannot be read.
    #[error("record {0} is damaged")]
    Record(u64),
}

/// Shows that one batch is on disk. Only a [`Journal`] makes one.
#[derive(Debug)]
pub struct Durable(pub(crate) Digest);

/// The length of a journal's [`Medium`] in a network of so many ledgers.
pub fn journal_length(ledgers: usize) -> usize {
    let opening = ledgers * (WINDOW + HANDOVERS) * largest_checkpoint(ledgers);
    SECTOR + 2 * (4 * opening).next_multiple_of(SECTOR)
}

/// The contents of a journal that holds no vote yet.
pub fn new_journal(ledgers: usize) -> Vec<u8> {
    let mut image = header::encode(VERSION);
    image.extend(Record { number: 0, opens_half: true, checkpoints: Vec::new() }.frame());
    image.extend(record::sector(&[]).repeat((journal_length(ledgers) - image.len()) / SECTOR));
    image
}

/// No valid checkpoint has a longer encoding, since each has one entry in each list for each ledger.
pub(crate) fn largest_checkpoint(ledgers: usize) -> usize {
    256 + 56 * ledgers
}

/// A validator's journal.
#[derive(Debug)]
pub struct Journal<M> {
    medium: M,
    half: usize,
    pledges: BTreeMap<LedgerId, Pledges>,
    next_number: u64,
    /// The unused part of the half in use, counted from the end of the header.
    free: std::ops::Range<usize>,
    /// The offsets of the sectors that lacked their mark at the start, counted in the same way.
    unmarked: Vec<usize>,
}

impl<M: Medium> Journal<M> {
    /// Reads what `medium` holds, and changes none of it.
    pub fn open(mut medium: M, genesis: &Genesis) -> Result<Self, JournalError> {
        // A killed process leaves writes that can be read but are not yet safe to rely on.
        medium.sync()?;
        let image = Bytes::from(medium.read()?);
        match header::version(&image) {
            Some(VERSION) => {}
            Some(other) => return Err(JournalError::UnknownVersion(other)),
            None if record::is_unversioned(image.clone()) => {
                return Err(JournalError::UnknownVersion(0));
            }
            None => return Err(Damage::Header.into()),
        }
        let mut records = record::scan(&image[SECTOR..])?;
        let mut checkpoints = records.values().flat_map(|(record, _)| &record.checkpoints);
        if checkpoints.any(|checkpoint| checkpoint.network != genesis.network) {
            return Err(JournalError::OtherNetwork);
        }
        let (found, expected) = (image.len(), journal_length(genesis.ledgers.len()));
        if found != expected {
            return Err(Damage::Length { found, expected }.into());
        }

        let (&last, &(_, end)) = records.last_key_value().ok_or(Damage::Record(0))?;
        let (half, next_number) = ((expected - SECTOR) / 2, last.saturating_add(1));
        let free = end..end.next_multiple_of(half);
        let (pledges, unmarked) = (BTreeMap::new(), record::unmarked(&image[SECTOR..]));
        let mut journal = Self { medium, half, pledges, next_number, free, unmarked };
        for number in (0..=last).rev() {
            let (record, _) = records.remove(&number).ok_or(Damage::Record(number))?;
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

    /// How many sectors were found zeroed or overwritten. They may have held its newest records.
    pub fn damaged_sectors(&self) -> usize {
        self.unmarked.len()
    }

    /// Marks the damaged sectors again, so that they are reported only once.
    fn mark_damaged_sectors(&mut self) -> io::Result<()> {
        for offset in std::mem::take(&mut self.unmarked) {
            self.medium.write(SECTOR + offset + record::PAYLOAD, &record::MARK)?;
        }
        Ok(())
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
        assert!(bytes.len() <= self.free.len(), "all that is remembered fits in a half");
        self.medium.write(SECTOR + self.free.start, &bytes)?;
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
