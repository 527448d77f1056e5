//! The last header that this agent signed, and the file that keeps it through a power loss.
//!
//! The file has four slots of equal size. Each header is written to slots 0 and 2, or to slots 1 and 3,
//! in turn, and synced before anybody sees its signature. So a torn write harms only a header that was
//! never shown, and damage in one place leaves a copy of the newest.
//!
//! The file appears, whole, with the first header. One that holds no header is therefore damaged.
//! Without the file, nothing shows that a used store is the newest. The agent then needs its operator's
//! word, which is a marker file that the next header removes.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use tidewater_net::durable_file;
use tidewater_protocol::{Digest, Encode, Genesis, LedgerId, Reader, SignedHeader, VerifiedHeader};

use crate::AgentError;

const SLOTS: usize = 4;
/// A slot is a whole number of pages, so that a write to one cannot tear another.
const PAGE_BYTES: usize = 4096;

pub struct LastSigned {
    path: PathBuf,
    header: Option<VerifiedHeader>,
    /// The file that this session has written.
    slots: Option<Slots>,
}

struct Slots {
    file: File,
    slot_bytes: usize,
    /// The first of the two slots for the next header: 0 or 1.
    next: usize,
}

impl LastSigned {
    pub fn new(path: PathBuf) -> Self {
        Self { path, header: None, slots: None }
    }

    /// Returns the later of this agent's header and the file's, which another agent may have written.
    pub fn read(
        &mut self,
        genesis: &Genesis,
        ledger: LedgerId,
    ) -> Result<Option<VerifiedHeader>, AgentError> {
        self.slots = None;
        let bytes = match fs::read(&self.path) {
            Ok(bytes) => Bytes::from(bytes),
            // A link that leads nowhere is a missing volume, and not a new agent.
            Err(error) if error.kind() == io::ErrorKind::NotFound && !self.path.is_symlink() => {
                return Ok(self.header.clone());
            }
            Err(error) => return Err(AgentError::File(self.path.clone(), error)),
        };
        let verified = copies(bytes).into_iter().filter_map(|it| it.verify(genesis).ok());
        let stored = Vec::from_iter(verified.filter(|it| it.header().ledger == ledger));
        if stored.is_empty() {
            return Err(AgentError::LastSignedDamaged(self.path.clone()));
        }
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

    /// Fails unless a header has been read, or the word has been given.
    pub fn require_header_or_word(&self) -> Result<(), AgentError> {
        if self.header.is_some() || self.word_file().exists() {
            return Ok(());
        }
        Err(AgentError::LastSignedMissing { path: self.path.clone(), word: self.word_file() })
    }

    /// Records a header that the active agent has shown to this standby. A file that both share
    /// already has it, and so is never written here.
    pub fn follow(&mut self, shown: &VerifiedHeader, genesis: &Genesis) -> Result<(), AgentError> {
        let known = self.read(genesis, shown.header().ledger)?;
        if known.is_none_or(|it| it.header().position() < shown.header().position()) {
            self.set(shown)?;
        }
        Ok(())
    }

    /// Removes the empty file that an earlier release left on a standby. Call it only while another
    /// agent is active, whose headers are newer than any that this file could have held.
    pub fn remove_if_empty(&self) {
        if fs::metadata(&self.path).is_ok_and(|it| it.len() == 0) {
            _ = fs::remove_file(&self.path);
        }
    }

    /// Durably records a header before anybody sees its signature, or any record that builds on it.
    pub fn set(&mut self, header: &VerifiedHeader) -> Result<(), AgentError> {
        self.header = Some(header.clone());
        let bytes = header.proof().to_bytes();
        let word = self.slots.is_none().then(|| self.word_file());
        match &mut self.slots {
            Some(slots) if bytes.len() <= slots.slot_bytes => slots.write(&bytes),
            slots => Slots::create(&self.path, &bytes).map(|new| *slots = Some(new)),
        }
        .map_err(AgentError::file(&self.path))?;
        let Some(word) = word.filter(|it| it.exists()) else { return Ok(()) };
        let removed = fs::remove_file(&word).and_then(|()| durable_file::sync_name(&word));
        removed.map_err(AgentError::file(&word))
    }
}

impl Slots {
    /// Atomically replaces the file with one whose slots all hold `header`.
    fn create(path: &Path, header: &[u8]) -> io::Result<Self> {
        let mut slot = header.to_vec();
        slot.resize(header.len().next_multiple_of(PAGE_BYTES), 0);
        durable_file::create(path, &slot.repeat(SLOTS))?;
        let file = File::options().write(true).open(path)?;
        Ok(Self { file, slot_bytes: slot.len(), next: 0 })
    }

    fn write(&mut self, header: &[u8]) -> io::Result<()> {
        for slot in [self.next, self.next + 2] {
            self.file.write_all_at(header, (slot * self.slot_bytes) as u64)?;
        }
        self.next = 1 - self.next;
        self.file.sync_data()
    }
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
mod tests {
    use tidewater_protocol::testing::{Testnet, finalize};

    use super::*;

    const LEDGER: LedgerId = LedgerId(0);

    /// Signs `count` headers, and returns them with the file's contents after each.
    fn sign(keys: &Testnet, path: &Path, count: usize) -> Vec<(VerifiedHeader, Vec<u8>)> {
        let (mut source, mut last_signed) = (keys.source(LEDGER), LastSigned::new(path.into()));
        Vec::from_iter((0..count).map(|_| {
            let header = finalize(&source.cut()).verify(&keys.genesis).unwrap();
            last_signed.set(&header).unwrap();
            (header, fs::read(path).unwrap())
        }))
    }

    fn read(keys: &Testnet, path: &Path, bytes: &[u8]) -> Option<Digest> {
        fs::write(path, bytes).unwrap();
        match LastSigned::new(path.into()).read(&keys.genesis, LEDGER) {
            Err(AgentError::LastSignedDamaged(_)) => None,
            found => Some(found.unwrap().unwrap().header().digest()),
        }
    }

    #[test]
    fn neither_a_torn_write_nor_damage_in_one_place_hides_a_header_that_was_shown() {
        let (keys, folder) = (Testnet::new(4, 2), tempfile::tempdir().unwrap());
        let (signed, path) = (sign(&keys, &folder.path().join("a"), 4), folder.path().join("b"));
        for ((shown, before), (_, after)) in signed.iter().zip(&signed[1..]) {
            let expected = Some(shown.header().digest());
            for page in 0..SLOTS {
                let mut damaged = before.clone();
                damaged[page * PAGE_BYTES..][..PAGE_BYTES].fill(0);
                assert_eq!(read(&keys, &path, &damaged), expected);
            }
            let pages = before.chunks(PAGE_BYTES).zip(after.chunks(PAGE_BYTES));
            let torn = pages.map(|(old, new)| if old == new { old } else { &[7; PAGE_BYTES] });
            assert_eq!(read(&keys, &path, &Vec::from_iter(torn).concat()), expected);
        }
    }

    #[test]
    fn an_empty_or_shortened_file_is_damaged_and_one_of_an_earlier_release_is_read() {
        let (keys, folder) = (Testnet::new(4, 2), tempfile::tempdir().unwrap());
        let path = folder.path().join("a");
        let (header, bytes) = sign(&keys, &path, 3).pop().unwrap();
        for length in [0, 1, PAGE_BYTES, bytes.len() - 1] {
            assert_eq!(read(&keys, &path, &bytes[..length]), None, "{length} bytes");
        }
        assert_eq!(read(&keys, &path, &header.proof().to_bytes()), Some(header.header().digest()));
    }
}
