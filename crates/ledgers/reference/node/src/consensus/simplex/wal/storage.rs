//! The file and format of the consensus write-ahead log, on the replica's [`Disk`].

use std::io;
use std::sync::Arc;

use tidewater_ledger_store::{Disk, File};
use tidewater_wal::{Contents, Format, Wal, WalError, WalStorage};

pub const FILE: &str = "votes.wal";
const DRAFT: &str = "votes.wal.draft";
/// The files of versions 1 and 2, which had no header.
const OLDER_FILES: [&str; 2] = ["votes-0", "votes-1"];
const VERSION: u32 = 4;
/// Each record begins on a page of its own, so that a torn write damages no earlier record.
const PAGE: usize = 4096;

/// The operating system's error for a sector that cannot be read.
const EIO: i32 = 5;

pub struct LogFile(Arc<dyn File>);

pub fn format(segment_len: usize) -> Format {
    let (magic, checksum_tag) = (b"tidewater consensus log\n", "tidewater/consensus-log-record");
    Format { magic, version: VERSION, checksum_tag, block_len: PAGE, segment_len }
}

/// Opens the log on `disk`. If there is none, creates one whose only record is `empty_snapshot`.
/// One with an unreadable sector is copied.
pub fn open(
    disk: &dyn Disk,
    format: Format,
    empty_snapshot: &[u8],
) -> io::Result<(Wal<LogFile>, Contents)> {
    let other_release = |why| {
        io::Error::other(format!("{why}. Nothing was changed: run the release that wrote it"))
    };
    let names = disk.list()?;
    if names.iter().any(|name| OLDER_FILES.contains(&name.as_str())) {
        return Err(other_release("its format is older than version 3".to_owned()));
    }
    let new_file = match names.iter().any(|name| name == FILE) {
        true => match LogFile(disk.open(FILE)?).read() {
            Err(error) if is_unreadable(&error) => Some(salvage(&*disk.open(FILE)?)?),
            image => image.map(|_| None)?,
        },
        false => Some(format.new_file(empty_snapshot)),
    };
    if let Some(new_file) = new_file {
        replace(disk, &new_file)?;
    }
    let opened = Wal::open(LogFile(disk.open(FILE)?), format).map_err(|error| match error {
        WalError::Io(error) => error,
        error => other_release(error.to_string()),
    })?;
    // This run or a killed one may have renamed the file, so the name is always synced.
    disk.sync().map(|()| opened)
}

/// Atomically replaces the log. The caller syncs the name.
pub fn replace(disk: &dyn Disk, image: &[u8]) -> io::Result<()> {
    let draft = disk.create(DRAFT)?;
    // Page by page, or the kernel would cache the file in large folios and sync each one whole.
    for (offset, page) in (0..).step_by(PAGE).zip(image.chunks(PAGE)) {
        draft.write(offset, page)?;
    }
    draft.sync()?;
    disk.rename(DRAFT, FILE)
}

/// The log on `disk` in `format`, if it is an earlier release's.
pub fn converted(disk: &dyn Disk, format: Format) -> io::Result<Option<Vec<u8>>> {
    if !disk.list()?.iter().any(|name| name == FILE) {
        return Ok(None);
    }
    format.convert(&LogFile(disk.open(FILE)?).read()?).map_err(io::Error::other)
}

fn is_unreadable(error: &io::Error) -> bool {
    error.raw_os_error() == Some(EIO)
}

/// A file's contents, with zeros in place of each page that cannot be read. The log takes those for
/// damage, also if a crash comes before it has recorded that.
fn salvage(file: &dyn File) -> io::Result<Vec<u8>> {
    let mut image = vec![0; file.size()? as usize];
    for (offset, page) in (0..).step_by(PAGE).zip(image.chunks_mut(PAGE)) {
        match file.read(offset, page) {
            Err(error) if is_unreadable(&error) => page.fill(0),
            read => read?,
        }
    }
    Ok(image)
}

impl WalStorage for LogFile {
    fn read(&mut self) -> io::Result<Vec<u8>> {
        let mut image = vec![0; self.0.size()? as usize];
        self.0.read(0, &mut image).map(|()| image)
    }

    fn write(&mut self, offset: usize, bytes: &[u8]) -> io::Result<()> {
        self.0.write(offset as u64, bytes)
    }

    fn sync(&mut self) -> io::Result<()> {
        self.0.sync()
    }
}
