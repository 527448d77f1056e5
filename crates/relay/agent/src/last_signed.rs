//! The last header that this agent signed, and the file that keeps it through a power loss.
//!
//! The file has four slots of equal size. Each header is written to slots 0 and 2, or to slots 1 and 3,
//! in turn, and synced before anybody sees its signature. So a torn write harms only a header that was
//! never shown, and damage in one place leaves a copy of the newest.
//!
//! The file appears, whole, with the first header. One that holds no header is therefore damaged.
//! Without the file, nothing shows that a used store is the newest. The agent then needs its operator's
//! word, which is a marker file that the next header removes.
//!
//! A copy of the file may lack any later header, so it needs that word too. Each slot ends with the
//! file's own [seal], the file is replaced whenever that is due, and a high-water mark lies beside it.

use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Instant;

use bytes::Bytes;
use tidewater_net::durable_file::seal::{self, Stamp};
use tidewater_net::durable_file::{self, HighWaterMark};
use tidewater_protocol::{
    DecodeError, Digest, Encode, Genesis, Header, LedgerId, Reader, SignedHeader, VerifiedHeader,
};

use crate::AgentError;

const SLOTS: usize = 4;
/// A slot is a whole number of pages, so that a write to one cannot tear another.
const PAGE_BYTES: usize = 4096;
const STAMP_BYTES: usize = size_of::<Stamp>();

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
    /// Whether `header` is the newest, since it does not rest on a copy of the file alone.
    is_newest: bool,
    /// The file that this session has written.
    slots: Option<Slots>,
}

struct Slots {
    file: File,
    slot_bytes: usize,
    /// The first of the two slots for the next header: 0 or 1.
    next: usize,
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

    /// Records a header that the active agent has shown to this standby. A file that both share
    /// already has it, and so is never written here.
    pub fn follow(&mut self, shown: &VerifiedHeader, genesis: &Genesis) -> Result<(), AgentError> {
        let known = self.read(genesis, shown.header().ledger)?;
        if known.is_none_or(|it| it.header().position() < shown.header().position()) {
            self.set(shown)?;
        }
        Ok(())
    }
}

impl<H: Signed> LastSigned<H> {
    pub fn new(path: PathBuf) -> Self {
        Self { path, header: None, is_newest: false, slots: None }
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
        let stored = Vec::from_iter(copies(bytes).into_iter().filter_map(verify));
        if stored.is_empty() {
            return Err(AgentError::LastSignedDamaged(self.path.clone()));
        }
        self.is_newest |= !is_copy && stored.iter().any(|it| mark_of(it) >= mark);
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

    /// Fails unless the newest header is known, or the word has been given.
    pub fn require_header_or_word(&self) -> Result<(), AgentError> {
        if self.is_newest || self.word_file().exists() {
            return Ok(());
        }
        let state = if self.header.is_some() { "a copy" } else { "missing" };
        Err(AgentError::LastSignedMissing {
            path: self.path.clone(),
            state,
            word: self.word_file(),
        })
    }

    /// Removes the empty file that an earlier release left on a standby. Call it only while another
    /// agent is active, whose headers are newer than any that this file could have held.
    pub fn remove_if_empty(&self) {
        if fs::metadata(&self.path).is_ok_and(|it| it.len() == 0) {
            _ = fs::remove_file(&self.path);
        }
    }

    /// Durably records a header before anybody sees its signature, or any record that builds on it.
    pub fn set(&mut self, header: &H) -> Result<(), AgentError> {
        self.header = Some(header.clone());
        let bytes = header.proof().to_bytes();
        let word = self.slots.is_none().then(|| self.word_file());
        match &mut self.slots {
            Some(slots) if slots.can_take(&bytes) => slots.write(&bytes, mark_of(header)),
            slots => {
                Slots::create(&self.path, &bytes, mark_of(header)).map(|new| *slots = Some(new))
            }
        }
        .map_err(AgentError::file(&self.path))?;
        let Some(word) = word.filter(|it| it.exists()) else { return Ok(()) };
        let removed = fs::remove_file(&word).and_then(|()| durable_file::sync_name(&word));
        removed.map_err(AgentError::file(&word))
    }
}

impl Slots {
    /// Atomically replaces the file with one whose slots all hold `header`.
    fn create(path: &Path, header: &[u8], position: u128) -> io::Result<Self> {
        let slot_bytes = (header.len() + STAMP_BYTES).next_multiple_of(PAGE_BYTES);
        durable_file::create_sealed(path, |stamp| {
            let mut slot = header.to_vec();
            slot.resize(slot_bytes - STAMP_BYTES, 0);
            stamp.encode(&mut slot);
            slot.repeat(SLOTS)
        })?;
        let file = File::options().write(true).open(path)?;
        let mark = HighWaterMark::create(&mark_file(path), position)?;
        Ok(Self { file, slot_bytes, next: 0, sealed_at: Instant::now(), mark })
    }

    fn can_take(&self, header: &[u8]) -> bool {
        header.len() + STAMP_BYTES <= self.slot_bytes && self.sealed_at.elapsed() < seal::RENEWAL
    }

    fn write(&mut self, header: &[u8], position: u128) -> io::Result<()> {
        for slot in [self.next, self.next + 2] {
            self.file.write_all_at(header, (slot * self.slot_bytes) as u64)?;
        }
        self.next = 1 - self.next;
        self.file.sync_data()?;
        self.mark.raise(position)
    }
}

fn mark_file(path: &Path) -> PathBuf {
    path.with_added_extension("mark")
}

/// A header's era and height, as one number that rises with them.
fn mark_of(header: &impl Signed) -> u128 {
    u128::from(header.header().era.0) << 64 | u128::from(header.header().height.0)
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
mod tests {
    use tidewater_protocol::Rules;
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
    fn a_header_of_later_rules_is_not_taken_for_damage() {
        let (keys, folder) = (Testnet::under(Rules::TWO, 4, 2), tempfile::tempdir().unwrap());
        let path = folder.path().join("a");
        let (header, mut bytes) = sign(&keys, &path, 1).pop().unwrap();
        let rules_at = b"\xffTWRULES\0".len();
        bytes[rules_at] = 9;
        assert_eq!(read(&keys, &path, &bytes), Some(header.header().digest()));
        bytes[2 * PAGE_BYTES + rules_at] = 9;
        fs::write(&path, bytes).unwrap();
        let found = LastSigned::new(path).read(&keys.genesis, LEDGER);
        assert!(matches!(found, Err(AgentError::LaterRules { rules: 9, .. })));
    }

    fn needs_word(keys: &Testnet, path: &Path) -> bool {
        let mut last_signed = LastSigned::new(path.into());
        last_signed.read(&keys.genesis, LEDGER).unwrap().expect("even a copy binds the agent");
        last_signed.require_header_or_word().is_err()
    }

    #[test]
    fn a_copy_needs_the_operators_word_and_a_renamed_file_does_not() {
        let (keys, folder) = (Testnet::new(4, 2), tempfile::tempdir().unwrap());
        let [path, copy, renamed] = ["a", "b", "c"].map(|it| folder.path().join(it));
        let signed = sign(&keys, &path, 3);
        assert!(!needs_word(&keys, &path));
        fs::copy(&path, &copy).unwrap();
        assert!(needs_word(&keys, &copy), "a copy on another machine");
        fs::write(&path, &signed[1].1).unwrap();
        assert!(needs_word(&keys, &path), "a recent copy, written over the file");
        fs::write(&path, &signed[2].1).unwrap();
        fs::rename(&path, &renamed).unwrap();
        assert!(!needs_word(&keys, &renamed));
    }

    #[test]
    fn a_standby_with_a_copy_needs_no_word_once_it_has_followed_the_active_agent() {
        let (keys, folder) = (Testnet::new(4, 2), tempfile::tempdir().unwrap());
        let (signed, copy) = (sign(&keys, &folder.path().join("a"), 2), folder.path().join("b"));
        fs::write(&copy, &signed[0].1).unwrap();
        LastSigned::new(copy.clone()).follow(&signed[1].0, &keys.genesis).unwrap();
        assert!(!needs_word(&keys, &copy));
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
