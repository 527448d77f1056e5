//! A log that goes round two files of a fixed size, so that a sync has only data to write.
//!
//! Each lap begins with a record that stands for all before it, and only then is the other file free.
//! A record is `version ‖ lap ‖ length ‖ payload ‖ CRC` in every release.
//! Reading gives the newest lap, up to its first record that is not whole.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use tidewater_ledger_store::{Disk, File};
use tidewater_protocol::{Encode, Reader};

const VERSION: u16 = 2;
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
    /// Whether a record was missing before an intact one when the log was opened.
    pub was_damaged: bool,
}

impl Log {
    /// The log and the records of its newest lap. It opens full, so the next record begins a lap.
    pub fn open(disk: &dyn Disk, file_bytes: u64) -> io::Result<(Self, Vec<Bytes>)> {
        let existing = disk.list()?;
        let is_there = |name: &&str| existing.iter().any(|known| known == name);
        let mut found = Vec::new();
        for name in FILES.into_iter().filter(is_there) {
            let file = disk.open(name)?;
            let mut bytes = vec![0; file.size()? as usize];
            file.read(0, &mut bytes)?;
            found.extend(intact_records(bytes.into()));
        }
        if let Some(Record { version, .. }) = found.iter().find(|it| it.version != VERSION) {
            return Err(io::Error::other(format!(
                "it has version {version}, and this release reads version {VERSION}. Nothing was \
                 changed: run the release that wrote it"
            )));
        }

        let lap = found.iter().filter(|it| it.pages.start == 0).map(|it| it.lap).max();
        let (lap, mut end) = (lap.unwrap_or_default(), 0);
        let follows = |it: &&Record| it.pages.start == std::mem::replace(&mut end, it.pages.end);
        let of_lap = found.iter().filter(|it| it.lap == lap).take_while(follows);
        let records = Vec::from_iter(of_lap.map(|it| it.payload.clone()));
        let later = found.iter().filter(|it| it.lap == lap || it.lap.0 > lap.0).count();
        let was_damaged = later > records.len();

        let open = |name: &str| {
            let file = if is_there(&name) { disk.open(name)? } else { disk.create(name)? };
            // Page by page, or the system would cache the file in large pieces and sync them whole.
            for offset in (file.size()?..file_bytes).step_by(PAGE) {
                file.write(offset, &[0; PAGE])?;
            }
            file.sync().map(|()| file)
        };
        let files = [open(FILES[0])?, open(FILES[1])?];
        disk.sync()?;
        let salt = disk.salt();
        Ok((Self { files, lap, end: file_bytes, file_bytes, salt, was_damaged }, records))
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
        (VERSION, self.lap, record).encode(&mut page);
        crc32fast::hash(&page).encode(&mut page);
        page.resize(page.len().next_multiple_of(PAGE), 0);
        let file = &self.files[(self.lap.0 % 2) as usize];
        file.write(self.end, &page)?;
        self.end += page.len() as u64;
        file.sync()
    }
}

struct Record {
    version: u16,
    lap: (u64, u64),
    payload: Bytes,
    /// The bytes of its file that it takes up.
    pages: Range<usize>,
}

fn intact_records(file: Bytes) -> Vec<Record> {
    let read = |start: usize| {
        let mut reader = Reader::new(file.slice(start..));
        let (version, lap, payload) = reader.read().ok()?;
        let is_whole = crc32fast::hash(&reader.since(0)) == reader.read::<u32>().ok()?;
        let pages = start..start + reader.position().next_multiple_of(PAGE);
        is_whole.then_some(Record { version, lap, payload, pages })
    };
    (0..file.len()).step_by(PAGE).filter_map(read).collect()
}
