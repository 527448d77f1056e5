//! One history segment, which is a file for a range of heights, and its record types.
//!
//! A height consists of an outcomes record followed by a commit record, and counts only once the
//! commit record is there. Its seal record, the finality proof, comes later and may be in a later
//! segment.

use std::ops::RangeInclusive;

use bytes::Bytes;
use parking_lot::RwLock;
use tidewater_ledger_state::{AccountId, Block, LedgerEvent, LedgerEvents, TransactionEvent};
use tidewater_protocol::{Encode, Header, Height, MessageId, Signature, canonical};

use super::index;
use super::key::Key;
use super::rows::{Row, Rows};
use crate::block_log::BlockLocation;
use crate::frame::FrameFile;
use crate::log::Log;
use crate::volume::{Kind, Volume};
use crate::{Error, Result};

// The record types, one of which is the first byte of each frame.
const OUTCOMES: u8 = 0;
const COMMIT: u8 = 1;
const SEAL: u8 = 2;
const BLOCK: u8 = 3;

pub type Signatures = Vec<(u16, Signature)>;

#[derive(Clone)]
pub struct Commit {
    pub header: Header,
    /// A lower bound on the acknowledged count of each outbound lane.
    pub acknowledged: Vec<u64>,
    /// All heights below this one were sealed when the commit was written.
    pub first_unsealed: Height,
    /// The block's location in the block log, or `None` if it came from a peer with its outcomes.
    pub location: Option<BlockLocation>,
    /// The offset of the outcomes. A block without a location follows the commit record.
    pub outcomes: u64,
    /// The consensus engine's proof that this block or a descendant is final. It may be empty.
    pub decision: Bytes,
}

canonical!(struct Commit { header, acknowledged, first_unsealed, location, outcomes, decision });

pub struct Outcomes {
    pub events: LedgerEvents,
    pub notices: Vec<(AccountId, MessageId)>,
}

canonical!(struct Outcomes { events, notices });

/// The index rows for a height's events and notices.
pub fn rows(
    events: &[LedgerEvent],
    notices: &[(AccountId, MessageId)],
    height: Height,
) -> impl Iterator<Item = Row> {
    let events = events.iter().flat_map(move |event| match *event {
        LedgerEvent::Transaction(TransactionEvent { account, nonce, id, .. }) => {
            [Some(Key::nonce(account, nonce)), Some(Key::transaction(&id))]
        }
        LedgerEvent::HandoverFollowed { source, .. } => [Some(Key::followed(source, height)), None],
        _ => [None, None],
    });
    let notices = notices.iter().map(move |&(account, _)| Key::notice(account, height));
    events.flatten().chain(notices).map(move |key| (key, height.0))
}

/// Appends records to a segment, and collects their index rows.
pub struct SegmentWriter<'a> {
    pub log: &'a mut Log,
    pub rows: Vec<Row>,
}

impl SegmentWriter<'_> {
    fn frame(&mut self, kind: u8, value: &impl Encode) -> u64 {
        self.log.push_with(|payload| {
            payload.push(kind);
            value.encode(payload);
        })
    }

    pub fn commit(
        &mut self,
        commit: &mut Commit,
        events: &LedgerEvents,
        notices: &[(AccountId, MessageId)],
    ) {
        commit.outcomes = self.frame(OUTCOMES, &(events, notices));
        let offset = self.frame(COMMIT, commit);
        self.rows.push((Key::commit(commit.header.height), offset));
        self.rows.extend(rows(events, notices, commit.header.height));
    }

    pub fn block(&mut self, block: &Block) {
        self.frame(BLOCK, block);
    }

    pub fn seal(&mut self, height: Height, signatures: Signatures) {
        let offset = self.frame(SEAL, &(height, signatures));
        self.rows.push((Key::seal(height), offset));
    }
}

/// Rebuilds a segment's index from its records.
#[derive(Default)]
pub struct Scan {
    pub rows: Rows,
    pub newest: Option<Commit>,
    outcomes: Option<Outcomes>,
}

impl Scan {
    pub fn visit(&mut self, file: &FrameFile, offset: u64, payload: Bytes) -> Result<()> {
        let value = payload.slice(1..);
        match payload[0] {
            OUTCOMES => self.outcomes = Some(file.decode(value)?),
            COMMIT => {
                // The bytes are copied, so that the newest commit does not keep the whole file in
                // memory.
                let commit: Commit = file.decode(Bytes::copy_from_slice(&value))?;
                let height = commit.header.height;
                self.rows.extend([(Key::commit(height), offset)]);
                let outcomes = self.outcomes.take().ok_or(file.damaged(offset))?;
                self.rows.extend(rows(&outcomes.events, &outcomes.notices, height));
                self.newest = Some(commit);
            }
            SEAL => {
                let (height, _): (Height, Signatures) = file.decode(value)?;
                self.rows.extend([(Key::seal(height), offset)]);
            }
            BLOCK => {}
            _ => return Err(file.damaged(offset)),
        }
        Ok(())
    }
}

/// A record that the index refers to.
pub enum IndexedRecord {
    /// The encoded outcomes of the next commit.
    Outcomes(Bytes),
    Commit {
        height: Height,
        outcomes: u64,
    },
    Seal(Height),
}

impl IndexedRecord {
    pub fn read(file: &FrameFile, payload: Bytes) -> Option<Self> {
        let value = payload.slice(1..);
        match payload[0] {
            OUTCOMES => Some(Self::Outcomes(value)),
            COMMIT => {
                let Commit { header, outcomes, .. } = file.decode(value).ok()?;
                Some(Self::Commit { height: header.height, outcomes })
            }
            SEAL => Some(Self::Seal(file.decode::<(Height, Signatures)>(value).ok()?.0)),
            _ => None,
        }
    }
}

pub enum Index {
    Memory(Rows),
    File(String),
}

pub struct Segment {
    volume: Volume,
    pub first: Height,
    pub name: String,
    index: RwLock<Index>,
    /// The index file of a salvaged segment, in which only events and notices are searched.
    pub event_index: Option<String>,
}

impl Segment {
    pub fn new(volume: &Volume, first: Height, index: Index) -> Self {
        let name = volume.name(Kind::History, &[first.0]);
        Self { volume: volume.clone(), first, name, index: RwLock::new(index), event_index: None }
    }

    pub fn extend(&self, new: Vec<Row>) {
        if let Index::Memory(rows) = &mut *self.index.write() {
            rows.extend(new);
        }
    }

    pub fn is_index_on_disk(&self) -> bool {
        matches!(*self.index.read(), Index::File(_))
    }

    /// The names of the segment's file, and of its index if that has been written.
    pub fn files(&self) -> Vec<String> {
        match &*self.index.read() {
            Index::Memory(_) => vec![self.name.clone()],
            Index::File(index) => vec![self.name.clone(), index.clone()],
        }
    }

    /// Writes the index of a finished segment, whose heights end before `end`, to its file.
    pub fn write_index(&self, end: Height) -> Result<()> {
        let name = self.volume.name(Kind::Index, &[self.first.0, end.0]);
        match &*self.index.read() {
            Index::Memory(rows) => index::write(&self.volume, &name, &rows.all())?,
            Index::File(_) => return Ok(()),
        }
        *self.index.write() = Index::File(name);
        Ok(())
    }

    pub fn remove(&self, end: Height) -> Result<()> {
        self.volume.remove(&self.volume.name(Kind::Index, &[self.first.0, end.0]))?;
        self.volume.remove(&self.name)
    }

    pub fn search(&self, keys: RangeInclusive<Key>, limit: usize) -> Result<Vec<u64>> {
        match &self.event_index {
            Some(name) => index::search(&self.volume.open(name)?, keys, limit),
            None => self.search_own(keys, limit),
        }
    }

    fn offset_of(&self, record: Key) -> Result<Option<u64>> {
        Ok(self.search_own(record..=record, 1)?.pop())
    }

    fn search_own(&self, keys: RangeInclusive<Key>, limit: usize) -> Result<Vec<u64>> {
        let name = match &*self.index.read() {
            Index::Memory(rows) => return Ok(rows.search(keys, limit)),
            Index::File(name) => name.clone(),
        };
        index::search(&self.volume.open(&name)?, keys, limit)
    }

    pub fn find(&self, key: Key) -> Result<Option<u64>> {
        Ok(self.search(key..=key, 1)?.pop())
    }

    pub fn signatures(&self, height: Height) -> Result<Option<Signatures>> {
        let Some(offset) = self.offset_of(Key::seal(height))? else { return Ok(None) };
        let (_, (_, signatures)): (u8, (Height, _)) = self.volume.open(&self.name)?.get(offset)?;
        Ok(Some(signatures))
    }

    pub fn stored(&self, height: Height) -> Result<StoredCommit> {
        let lost = || Error::corrupt(&self.name, format!("height {height} is missing"));
        let offset = self.offset_of(Key::commit(height))?.ok_or_else(lost)?;
        let file = self.volume.open(&self.name)?;
        let (payload, next) = file.payload(offset)?;
        let commit: Commit = file.decode(payload.slice(1..))?;
        if commit.header.height == height {
            Ok(StoredCommit { commit, file, next })
        } else {
            Err(lost())
        }
    }
}

/// A commit record that has been read, with access to the other records of its height.
pub struct StoredCommit {
    pub commit: Commit,
    file: FrameFile,
    next: u64,
}

impl StoredCommit {
    pub fn outcomes(&self) -> Result<Outcomes> {
        Ok(self.file.get::<(u8, Outcomes)>(self.commit.outcomes)?.1)
    }

    /// Reads the block that follows the commit record, for a commit with no location in the block
    /// log.
    pub fn fetched_block(&self) -> Result<Block> {
        Ok(self.file.get::<(u8, Block)>(self.next)?.1)
    }
}
