//! The validator's write-ahead log of signed checkpoints (protocol.md, section 5).
//!
//! A checkpoint for which [`VoteLog::record`] has returned is remembered after any crash. Every
//! source has the same bounded share of the log, so the file grows only if many ledgers join. Damage that may have
//! lost a checkpoint is an error.

mod file;

use std::{collections::BTreeMap, io};

pub use file::{ConvertedLog, VoteLogFile};
use tidewater_aggregator::largest_checkpoint;
use tidewater_protocol::{Bytes, Checkpoint, Decode, Encode, Genesis, LedgerId, SigningHistory};
use tidewater_wal::{Damage, Durable, Format, Wal, WalError, WalStorage};

use crate::signer::Batch;

const SECTOR: usize = 512;

/// The log's format in a network that began with so many ledgers. A segment has room for four snapshots.
/// Raise the version whenever the encoding of a checkpoint changes, or the ledgers need an upgrade: a
/// validator must change none of its files while its network may still have to go back.
fn format(ledgers: usize) -> Format {
    let remembered = ledgers * (SigningHistory::HEIGHTS + SigningHistory::EPOCHS);
    Format {
        magic: b"tidewater validator log\n",
        version: 5,
        checksum_tag: "tidewater/validator-log-record",
        block_len: SECTOR,
        segment_len: (4 * remembered * largest_checkpoint(ledgers)).next_multiple_of(SECTOR),
    }
}

/// The contents of a log that holds no vote yet, in a network of so many ledgers.
pub fn new_vote_log(ledgers: usize) -> Vec<u8> {
    format(ledgers).new_file(&Vec::<Checkpoint>::new().to_bytes())
}

/// Why a validator cannot use its write-ahead log.
#[derive(Debug, thiserror::Error)]
pub enum VoteLogError {
    /// The disk failed.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// Another version of the program wrote the log.
    #[error(transparent)]
    Format(WalError),
    /// The signed checkpoints can no longer be read.
    #[error(transparent)]
    Damaged(#[from] Damage),
    /// The log holds votes for another network.
    #[error("it belongs to another network")]
    OtherNetwork,
}

/// The write-ahead log, with the signing history of each source that it holds.
#[derive(Debug)]
pub struct VoteLog<S> {
    wal: Wal<S>,
    histories: BTreeMap<LedgerId, SigningHistory>,
}

impl<S: WalStorage> VoteLog<S> {
    /// Reads the log in `storage`, and changes none of it.
    pub fn open(storage: S, genesis: &Genesis) -> Result<Self, VoteLogError> {
        let format = format(genesis.founding_ledgers());
        let (wal, contents) = Wal::open(storage, format).map_err(|error| match error {
            WalError::Io(error) => VoteLogError::Io(error),
            error => VoteLogError::Format(error),
        })?;
        if contents.damage == Some(Damage::Header) {
            return Err(Damage::Header.into());
        }
        // Another network's log has another length, and must not be replaced as a damaged one.
        let decode = |payload: Bytes| match Vec::<Checkpoint>::from_bytes(payload) {
            Ok(signed) if signed.iter().all(|it| it.network == genesis.network) => Ok(signed),
            Ok(_) => Err(VoteLogError::OtherNetwork),
            Err(_) => Err(VoteLogError::Format(WalError::UnknownRecord)),
        };
        contents.unused.into_iter().try_for_each(|payload| decode(payload).map(drop))?;
        let mut log = Self { wal, histories: BTreeMap::new() };
        for payload in contents.payloads {
            log.remember(decode(payload)?);
        }
        let (found, expected) = (contents.file_len, format.file_len());
        let wrong_length = (found < expected).then_some(Damage::Length { found, expected });
        wrong_length.or(contents.damage).map_or(Ok(log), |damage| Err(damage.into()))
    }

    /// The signing history of each source.
    pub fn histories(&self) -> &BTreeMap<LedgerId, SigningHistory> {
        &self.histories
    }

    /// How many sectors were found zeroed or overwritten. They may have held the newest records.
    pub fn damaged_sectors(&self) -> usize {
        self.wal.damaged_blocks()
    }

    /// Makes a batch durable. After an error the log must be dropped, and no vote sent.
    pub fn record(&mut self, batch: &Batch) -> io::Result<Durable> {
        self.remember(batch.checkpoints().cloned());
        let all = self.histories.values().flat_map(SigningHistory::remembered);
        self.wal.append(batch.log_payload(), || Vec::from_iter(all).to_bytes())
    }

    fn remember(&mut self, checkpoints: impl IntoIterator<Item = Checkpoint>) {
        for checkpoint in checkpoints {
            self.histories.entry(checkpoint.source).or_default().insert(checkpoint);
        }
    }
}
