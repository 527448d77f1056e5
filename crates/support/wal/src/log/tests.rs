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
