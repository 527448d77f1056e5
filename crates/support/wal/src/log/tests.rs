//! Torn writes, oversized snapshots and damage. The state under test is the list of all payloads.
#![allow(clippy::unwrap_used)]

use super::*;

const FORMAT: Format =
    Format { magic: b"test\n", version: 1, checksum_tag: "test", block_len: 64, segment_len: 512 };

/// A file whose next write stops after `tear` bytes, if that is set.
#[derive(Clone)]
struct TestFile {
    bytes: Vec<u8>,
    tear: Option<usize>,
}

impl WalStorage for TestFile {
    fn read(&mut self) -> io::Result<Vec<u8>> {
        Ok(self.bytes.clone())
    }

    fn write(&mut self, offset: usize, bytes: &[u8]) -> io::Result<()> {
        let bytes = &bytes[..bytes.len().min(self.tear.unwrap_or(usize::MAX))];
        self.bytes.resize(self.bytes.len().max(offset + bytes.len()), 0);
        self.bytes[offset..][..bytes.len()].copy_from_slice(bytes);
        Ok(())
    }

    fn sync(&mut self) -> io::Result<()> {
        self.tear.map_or(Ok(()), |_| Err(io::Error::other("power cut")))
    }
}

fn open(bytes: &[u8], tear: Option<usize>) -> (Wal<TestFile>, Vec<u8>, Option<Damage>) {
    let (mut wal, found) = Wal::open(TestFile { bytes: bytes.into(), tear: None }, FORMAT).unwrap();
    wal.storage.tear = tear;
    (wal, found.payloads.concat(), found.damage)
}

fn append(wal: &mut Wal<TestFile>, state: &mut Vec<u8>, byte: u8) -> io::Result<Durable> {
    state.extend([byte; 9]);
    wal.append(vec![byte; 9].into(), || state.clone().into())
}

#[test]
fn a_torn_write_loses_nothing_synced_even_when_snapshots_outgrow_a_segment() {
    let (mut wal, mut state, _) = open(&FORMAT.new_file(&[]), None);
    for byte in 1..=250 {
        for tear in [0, 1, 40, 64, 500, 1000] {
            let (mut torn, mut later, _) = open(&wal.storage.bytes, Some(tear));
            assert!(append(&mut torn, &mut later, byte).is_err());
            let (_, found, damage) = open(&torn.storage.bytes, None);
            assert!((found == state || found == later) && damage.is_none(), "{byte}, {tear}");
        }
        append(&mut wal, &mut state, byte).unwrap();
        let (reopened, found, _) = open(&wal.storage.bytes, None);
        assert_eq!((&found, reopened.damaged_blocks()), (&state, 0));
    }
    assert!(state.len() > 4 * FORMAT.segment_len && wal.storage.bytes.len() < 5 * state.len());
}

#[test]
fn damage_is_reported_and_what_is_appended_after_it_is_replayed() {
    let (mut wal, mut state, _) = open(&FORMAT.new_file(&[]), None);
    (1..=3).for_each(|byte| drop(append(&mut wal, &mut state, byte).unwrap()));
    let cases = [(0, Damage::Header, 27), (64, Damage::Record(0), 0), (192, Damage::Record(2), 9)];
    for (offset, expected, kept) in cases {
        let mut bytes = wal.storage.bytes.clone();
        bytes[offset] ^= 1;
        let (mut damaged, mut found, damage) = open(&bytes, None);
        assert_eq!((&found[..], damage), (&state[..kept], Some(expected)));
        append(&mut damaged, &mut found, 9).unwrap();
        let (_, reopened, damage) = open(&damaged.storage.bytes, None);
        assert_eq!((reopened, damage), (found, None));
    }
}

#[test]
fn no_payload_passes_for_a_record_wherever_it_lies_and_however_a_write_is_torn() {
    let format = Format { block_len: 1024, segment_len: 4096, ..FORMAT };
    let forged = format.frame(1 << 60, true, b"forged");
    // With and without its stamp, at every offset in a sector.
    for (skipped, padding) in [0, 16].into_iter().flat_map(|it| (600..1112).map(move |n| (it, n))) {
        let outer = format.frame(1, false, &[&vec![0; padding], &forged[skipped..64]].concat());
        let later = format.frame(2, false, &[1; 1500]);
        for kept in 0..16 {
            let mut image = later.clone();
            for (index, sector) in outer.chunks(512).enumerate().filter(|it| kept >> it.0 & 1 == 1)
            {
                image[index * 512..][..512].copy_from_slice(sector);
            }
            assert!(format.scan(&image).unwrap().keys().all(|number| *number <= 2));
        }
    }
}

/// A file whose syncs fail as on Linux: the bytes stay readable, and no later sync writes them.
#[derive(Default)]
struct PageCache {
    cached: Vec<u8>,
    on_disk: Vec<u8>,
    dirty: Vec<Range<usize>>,
    is_failing: bool,
}

impl WalStorage for &mut PageCache {
    fn read(&mut self) -> io::Result<Vec<u8>> {
        Ok(self.cached.clone())
    }

    fn write(&mut self, offset: usize, bytes: &[u8]) -> io::Result<()> {
        let range = offset..offset + bytes.len();
        self.cached.resize(self.cached.len().max(range.end), 0);
        self.cached[range.clone()].copy_from_slice(bytes);
        self.dirty.push(range);
        Ok(())
    }

    fn sync(&mut self) -> io::Result<()> {
        let dirty = std::mem::take(&mut self.dirty);
        self.on_disk.resize(self.cached.len(), 0);
        if std::mem::take(&mut self.is_failing) {
            return Err(io::Error::other("input/output error"));
        }
        dirty.into_iter().for_each(|it| self.on_disk[it.clone()].copy_from_slice(&self.cached[it]));
        Ok(())
    }
}

#[test]
fn what_a_failed_sync_left_readable_is_on_the_disk_once_the_log_is_open() {
    let (new, mut state) = (FORMAT.new_file(&[]), Vec::new());
    let mut file = PageCache { cached: new.clone(), on_disk: new, ..PageCache::default() };
    for byte in 1..=250 {
        let (mut wal, _) = Wal::open(&mut file, FORMAT).unwrap();
        let (after_a_reboot, found, damage) = open(&wal.storage.on_disk, None);
        assert_eq!((&found, damage, after_a_reboot.damaged_blocks()), (&state, None, 0));
        wal.storage.is_failing = true;
        state.extend([byte; 9]);
        wal.append(vec![byte; 9].into(), || state.clone().into()).unwrap_err();
    }
}

#[test]
fn a_log_of_the_previous_version_is_neither_empty_nor_damaged() {
    let file = TestFile { bytes: FORMAT.new_file(b"votes"), tear: None };
    let opened = Wal::open(file, Format { version: 2, ..FORMAT });
    assert!(matches!(opened, Err(WalError::UnknownVersion { found: 1, expected: 2 })));
}

#[test]
fn a_copy_that_lacks_one_record_is_behind_the_high_water_mark() {
    let folder = tempfile::tempdir().unwrap();
    let mark = folder.path().join("mark");
    let (mut wal, mut state, _) = open(&FORMAT.new_file(&[]), None);
    assert!(!wal.was_rolled_back(&mark));
    wal.keep_high_water_mark(&mark).unwrap();
    let copy = wal.storage.bytes.clone();
    append(&mut wal, &mut state, 1).unwrap();
    wal.storage.tear = Some(1);
    assert!(append(&mut wal, &mut state, 2).is_err());
    assert!(!open(&wal.storage.bytes, None).0.was_rolled_back(&mark), "a crash is no rollback");
    assert!(open(&copy, None).0.was_rolled_back(&mark));
}
