//! A log that goes round two files of a fixed size, so that a sync has only data to write.
//!
//! Each lap begins with a record that stands for all before it, and only then is the other file free.
//! Reading gives the newest lap, up to its first record that is not whole.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use tidewater_proof::{Encode, Reader};
use tidewater_store::{Disk, File};

const FILES: [&str; 2] = ["votes-0", "votes-1"];
/// Records begin on pages of their own, so that a torn write harms no earlier one.
const PAGE: usize = 4096;

pub struct Log {
    files: [Arc<dyn File>; 2],
    /// Which lap this is, and a number that tells its records from those of an abandoned try at it.
    lap: (u64, u64),
    end: u64,
    file_bytes: u64,
    salt: u64,
}

impl Log {
    /// The log and the records of its newest lap. It opens full, so the next record begins a lap.
    pub fn open(disk: &dyn Disk, file_bytes: u64) -> io::Result<(Self, Vec<Bytes>)> {
        let existing = disk.list()?;
        let open = |name: &str| {
            let is_there = existing.iter().any(|known| known == name);
            let file = if is_there { disk.open(name)? } else { disk.create(name)? };
            let mut bytes = vec![0; file.size()? as usize];
            file.read(0, &mut bytes)?;
            // Page by page, or the system would cache the file in large pieces and sync them whole.
            for offset in (bytes.len() as u64..file_bytes).step_by(PAGE) {
                file.write(offset, &[0; PAGE])?;
            }
            file.sync()?;
            io::Result::Ok((file, read_lap(bytes.into())))
        };
        let ((even, even_lap), (odd, odd_lap)) = (open(FILES[0])?, open(FILES[1])?);
        disk.sync()?;
        let (lap, records) = even_lap.max(odd_lap).unwrap_or_default();
        Ok((
            Self { files: [even, odd], lap, end: file_bytes, file_bytes, salt: disk.salt() },
            records,
        ))
    }

    /// Whether the next record begins a lap, and so must stand for all before it.
    pub fn is_full(&self) -> bool {
        self.end >= self.file_bytes
    }

    /// Appends a record, durably.
    pub fn append(&mut self, record: &Bytes) -> io::Result<()> {
        if self.is_full() {
            (self.lap, self.end) = ((self.lap.0 + 1, self.salt), 0);
        }
        let mut page = Vec::with_capacity(PAGE);
        (self.lap, record).encode(&mut page);
        crc32fast::hash(&page).encode(&mut page);
        page.resize(page.len().next_multiple_of(PAGE), 0);
        let file = &self.files[(self.lap.0 % 2) as usize];
        file.write(self.end, &page)?;
        self.end += page.len() as u64;
        file.sync()
    }
}

fn read_lap(file: Bytes) -> Option<((u64, u64), Vec<Bytes>)> {
    let mut reader = Reader::new(file);
    let mut records = std::iter::from_fn(|| {
        let start = reader.position();
        let (lap, record): ((u64, u64), Bytes) = reader.read().ok()?;
        let is_whole = crc32fast::hash(&reader.since(start)) == reader.read::<u32>().ok()?;
        let _ = reader.slice(reader.position().next_multiple_of(PAGE) - reader.position());
        is_whole.then_some((lap, record))
    });
    let (lap, first) = records.next()?;
    let rest = records.take_while(|(other, _)| *other == lap).map(|(_, record)| record);
    Some((lap, std::iter::once(first).chain(rest).collect()))
}
