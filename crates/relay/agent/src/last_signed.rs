//! The last header that this agent or sealer signed, in a file that tells itself from a copy.
//!
//! The file has four slots of equal size, and appears, whole, with the first header. One that holds no
//! header is therefore damaged. A sealer and a standby write each header to slots 0 and 2, or to slots 1
//! and 3, in turn, and sync it. So a torn write harms only a header that was never shown, and damage in
//! one place leaves a copy of the newest. An active agent syncs its [journal](crate::journal) instead.
//! It writes only slots 0 and 2, without a sync, so a power cut cannot tear the other two.
//!
//! A copy of the file may lack any later header. So each slot ends with the file's own [seal], the file
//! is replaced whenever that is due, and a high-water mark lies beside it. [`crate::proof`] says when
//! the agent needs its operator's word, which is a marker file that the next step removes.

use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Instant;

use bytes::Bytes;
use tidewater_net::durable_file::seal::{self, Stamp};
use tidewater_net::durable_file::{self, HighWaterMark};
use tidewater_protocol::{
    DecodeError, Digest, Encode, Era, Genesis, Header, Height, LedgerId, Reader, SignedHeader,
    VerifiedHeader,
};

use crate::AgentError;
use crate::proof::{self, Basis, Doubt, Proof, Reading, Run, Store};

const SLOTS: usize = 4;
/// A slot is a whole number of pages, so that a write to one cannot tear another.
const PAGE_BYTES: usize = 4096;
const STAMP_BYTES: usize = size_of::<Stamp>();
/// A slot's [`Basis`] lies before its stamp. Earlier releases left zeros there, or a header's end.
const BASIS_BYTES: usize = 16;
const JOURNAL_BASIS: [u8; 8] = *b"journal\0";
const FOLLOWED_BASIS: [u8; 8] = *b"followed";
/// The contents of the word that a new ledger's agent gives itself, for its first step.
const FIRST_STEP: &[u8] = b"the ledger has made no step yet\n";

/// A header whose signatures have been checked.
pub trait Signed: Clone {
    fn proof(&self) -> &SignedHeader;

    fn header(&self) -> &Header {
        &self.proof().header
    }
}

impl Signed for VerifiedHeader {
    fn proof(&self) -> &SignedHeader {
        self.proof()
    }
}

pub struct LastSigned<H = VerifiedHeader> {
    path: PathBuf,
    header: Option<H>,
    /// What the file said when it was last read or written.
    reading: Option<Reading>,
    /// The file that this session has written.
    slots: Option<Slots>,
}

struct Slots {
    file: File,
    slot_bytes: usize,
    /// The first of the two slots for the next header: 0 or 1.
    next: usize,
    basis: Basis,
    sealed_at: Instant,
    mark: HighWaterMark,
}

impl LastSigned {
    /// Returns the later of this agent's header and the file's, which another agent may have written.
    pub fn read(
        &mut self,
        genesis: &Genesis,
        ledger: LedgerId,
    ) -> Result<Option<VerifiedHeader>, AgentError> {
        self.read_with(|it| {
            it.verify_since(genesis, 0).ok().filter(|it| it.header().ledger == ledger)
        })
    }

    /// Records a header that the active agent has shown to this standby during a `run` of the store, and
    /// returns whether it is new. If the store has not named its run, the last one stays. A file that both share already has it, and so is never written here.
    pub fn follow(
        &mut self,
        shown: &VerifiedHeader,
        run: Option<Run>,
        genesis: &Genesis,
    ) -> Result<bool, AgentError> {
        // An earlier release left an empty file on a standby. It is replaced in one step, since an agent
        // takes the removal of a damaged file for its operator's word.
        let is_empty = fs::metadata(&self.path).is_ok_and(|it| it.len() == 0);
        let known = if is_empty { None } else { self.read(genesis, shown.header().ledger)? };
        let is_new = known.is_none_or(|it| it.header().position() < shown.header().position());
        if is_new {
            let last = self.reading.map_or(Run::UNKNOWN, |it| it.basis.run());
            self.write(shown, Basis::Followed(run.unwrap_or(last)))?;
            self.remove_word()?;
        }
        Ok(is_new)
    }
}

impl<H: Signed> LastSigned<H> {
    pub fn new(path: PathBuf) -> Self {
        Self { path, header: None, reading: None, slots: None }
    }

    /// Like [`LastSigned::read`], for a file whose headers are those that `verify` accepts.
    pub fn read_with(
        &mut self,
        verify: impl Fn(SignedHeader) -> Option<H>,
    ) -> Result<Option<H>, AgentError> {
        self.slots = None;
        // Another agent raises the mark after it has written the file, so the mark is read first.
        let mark = HighWaterMark::read(&mark_file(&self.path));
        let (bytes, is_copy) = match read_file(&self.path) {
            Ok(read) => read,
            // A link that leads nowhere is a missing volume, and not a new agent.
            Err(error) if error.kind() == io::ErrorKind::NotFound && !self.path.is_symlink() => {
                return Ok(self.header.clone());
            }
            Err(error) => return Err(AgentError::File(self.path.clone(), error)),
        };
        if let Some(rules) = later_rules(&bytes) {
            return Err(AgentError::LaterRules { path: self.path.clone(), rules });
        }
        let basis = basis_in(&bytes);
        let stored = Vec::from_iter(copies(bytes).into_iter().filter_map(verify));
        let headers = stored.iter().map(|it| (it.header().position(), it.header().time_ms));
        let Some((newest, time_ms)) = headers.max() else {
            return Err(AgentError::LastSignedDamaged(self.path.clone()));
        };
        let mark = (Era((mark >> 64) as u64), Height(mark as u64));
        self.reading = Some(Reading { is_copy, basis, newest, time_ms, mark });
        let known = stored.into_iter().chain(self.header.take());
        self.header = known.max_by_key(|it| (it.header().era, it.header().height));
        Ok(self.header.clone())
    }

    fn word_file(&self) -> PathBuf {
        self.path.with_added_extension("store-is-current")
    }

    /// Gives the word that the store is current.
    pub fn give_word(&self) -> Result<(), AgentError> {
        durable_file::create(&self.word_file(), &[]).map_err(AgentError::file(&self.word_file()))
    }

    /// Notes that the store is new, since its first step is committed before any header is signed.
    pub fn note_first_step(&self) -> Result<(), AgentError> {
        let file = self.word_file();
        durable_file::create(&file, FIRST_STEP).map_err(AgentError::file(&file))
    }

    /// Whether the operator's word is there.
    pub fn has_word(&self) -> bool {
        self.word_file().exists() && !self.has_first_step_note()
    }

    fn has_first_step_note(&self) -> bool {
        fs::read(self.word_file()).is_ok_and(|it| it == FIRST_STEP)
    }

    /// Removes the word, which counts once.
    pub fn remove_word(&self) -> Result<(), AgentError> {
        let Some(word) = Some(self.word_file()).filter(|it| it.exists()) else { return Ok(()) };
        let removed = fs::remove_file(&word).and_then(|()| durable_file::sync_name(&word));
        removed.map_err(AgentError::file(&word))
    }

    /// What shows that no later header was signed, as of the last reading.
    pub fn proof(&self, journal_step: Option<u64>, store: Store) -> Proof {
        match proof::doubt(self.reading, journal_step, store) {
            Some(Doubt::Missing) if self.has_first_step_note() => Proof::OwnFiles,
            doubt => Proof::of(doubt, || self.has_word()),
        }
    }

    /// The error that asks the operator for the word.
    pub fn ask_for_word(&self, doubt: Doubt) -> AgentError {
        let (path, word) = (self.path.clone(), self.word_file());
        AgentError::LastSignedMissing { path, state: doubt.to_string(), word }
    }

    /// Durably records a header before anybody sees its signature, or any record that builds on it.
    pub fn set(&mut self, header: &H) -> Result<(), AgentError> {
        self.write(header, Basis::Synced)
    }

    /// Waits until the mark is durable. It must be before the journal takes another step, or a power cut
    /// could leave files that cannot be moved.
    pub fn settle_mark(&mut self) -> Result<(), AgentError> {
        let settled = self.slots.as_mut().map_or(Ok(()), |it| it.mark.settle());
        settled.map_err(AgentError::file(&mark_file(&self.path)))
    }

    /// Records a header. With [`Basis::Journal`], the journal must have synced its step.
    pub fn write(&mut self, header: &H, basis: Basis) -> Result<(), AgentError> {
        let (bytes, newest) = (header.proof().to_bytes(), header.header().position());
        let is_same_era = self.reading.is_some_and(|it| it.newest.0 == newest.0);
        self.header = Some(header.clone());
        let time_ms = header.header().time_ms;
        self.reading = Some(Reading { is_copy: false, basis, newest, time_ms, mark: newest });
        let position = u128::from(newest.0.0) << 64 | u128::from(newest.1.0);
        match &mut self.slots {
            // The journal names no era, so the file always has the newest.
            Some(slots) if is_same_era && slots.can_take(&bytes, basis) => {
                slots.write(&bytes, position).map_err(AgentError::file(&self.path))
            }
            slots => {
                let created = Slots::create(&self.path, &bytes, basis, position);
                *slots = Some(created.map_err(AgentError::file(&self.path))?);
                // A step has recorded the word, or needed none. It must not wait for the next doubt.
                if matches!(basis, Basis::Journal(_)) { self.remove_word() } else { Ok(()) }
            }
        }
    }
}

impl Slots {
    /// Atomically replaces the file with one whose slots all hold `header`.
    fn create(path: &Path, header: &[u8], basis: Basis, position: u128) -> io::Result<Self> {
        let slot_bytes = (header.len() + BASIS_BYTES + STAMP_BYTES).next_multiple_of(PAGE_BYTES);
        durable_file::create_sealed(path, |stamp| {
            let mut slot = header.to_vec();
            slot.resize(slot_bytes - BASIS_BYTES - STAMP_BYTES, 0);
            slot.extend(match basis {
                Basis::Synced => [0; BASIS_BYTES].to_vec(),
                Basis::Journal(Run(run)) => [JOURNAL_BASIS, run].concat(),
                Basis::Followed(Run(run)) => [FOLLOWED_BASIS, run].concat(),
            });
            stamp.encode(&mut slot);
            slot.repeat(SLOTS)
        })?;
        let file = File::options().write(true).open(path)?;
        let mut mark = HighWaterMark::create(&mark_file(path), position)?;
        if matches!(basis, Basis::Journal(_)) {
            mark = mark.durable()?;
        }
        Ok(Self { file, slot_bytes, next: 0, basis, sealed_at: Instant::now(), mark })
    }

    fn can_take(&self, header: &[u8], basis: Basis) -> bool {
        header.len() + BASIS_BYTES + STAMP_BYTES <= self.slot_bytes
            && basis == self.basis
            && self.sealed_at.elapsed() < seal::RENEWAL
    }

    fn write(&mut self, header: &[u8], position: u128) -> io::Result<()> {
        for slot in [self.next, self.next + 2] {
            self.file.write_all_at(header, (slot * self.slot_bytes) as u64)?;
        }
        if !matches!(self.basis, Basis::Journal(_)) {
            self.next = 1 - self.next;
            self.file.sync_data()?;
        }
        self.mark.raise(position)
    }
}

/// The basis that any slot of a file names.
fn basis_in(bytes: &[u8]) -> Basis {
    let named = |slot: &[u8]| {
        let trailer = slot.last_chunk::<{ BASIS_BYTES + STAMP_BYTES }>()?;
        let (kind, rest) = trailer.split_first_chunk()?;
        match *kind {
            JOURNAL_BASIS => Some(Basis::Journal(Run(*rest.first_chunk()?))),
            FOLLOWED_BASIS => Some(Basis::Followed(Run(*rest.first_chunk()?))),
            _ => None,
        }
    };
    bytes.chunks((bytes.len() / SLOTS).max(1)).find_map(named).unwrap_or(Basis::Synced)
}

fn mark_file(path: &Path) -> PathBuf {
    path.with_added_extension("mark")
}

/// A file's contents, and whether they were sealed in another file. An earlier release left zeros
/// in place of the stamp.
fn read_file(path: &Path) -> io::Result<(Bytes, bool)> {
    let (mut file, mut bytes) = (File::open(path)?, Vec::new());
    file.read_to_end(&mut bytes)?;
    let metadata = file.metadata()?;
    // This file is rewritten, so without a birth time only its inode can be compared.
    let compared = if metadata.created().is_ok() { STAMP_BYTES } else { size_of::<u64>() };
    let own = seal::stamp(&metadata)?.to_bytes();
    let is_foreign = |slot: &[u8]| {
        let stamp = slot.last_chunk::<STAMP_BYTES>();
        stamp.is_some_and(|it| *it != [0; STAMP_BYTES] && it[..compared] != own[..compared])
    };
    let has_slots = !bytes.is_empty() && bytes.len().is_multiple_of(SLOTS * PAGE_BYTES);
    let is_copy = has_slots && bytes.chunks(bytes.len() / SLOTS).all(is_foreign);
    Ok((bytes.into(), is_copy))
}

/// The rules of a header in the file, if this program lacks them. Both copies must name them, so that damage
/// in one place does not pass for a later release's work.
fn later_rules(bytes: &Bytes) -> Option<u16> {
    let named = |slot| match Reader::new(bytes.slice(slot * bytes.len() / SLOTS..)).read::<Header>()
    {
        Err(DecodeError::UnknownRules(rules)) => Some(rules),
        _ => None,
    };
    (0..2).find_map(|slot| named(slot).filter(|it| named(slot + 2) == Some(*it)))
}

/// Decodes the headers in a file, without verifying them.
fn copies(bytes: Bytes) -> Vec<SignedHeader> {
    let decode = |offset| Reader::new(bytes.slice(offset..)).read::<SignedHeader>().ok();
    if bytes.len().is_multiple_of(SLOTS * PAGE_BYTES) {
        return (0..SLOTS).filter_map(|slot| decode(slot * bytes.len() / SLOTS)).collect();
    }
    // An earlier release wrote each header over the last, which was longer by one digest at most.
    // Any other file has been cut short, and may lack the newest header.
    let is_whole =
        |it: &SignedHeader| [0, size_of::<Digest>()].contains(&(bytes.len() - it.to_bytes().len()));
    Vec::from_iter(decode(0).filter(is_whole))
}

#[cfg(test)]
mod tests;
