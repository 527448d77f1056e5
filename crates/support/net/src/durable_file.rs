//! Crash-safe file operations: atomic replacement by write-then-rename, and erasure.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::Path,
};

/// Creates or replaces `path` atomically, and syncs both the file and its directory.
pub fn create(path: &Path, contents: &[u8]) -> io::Result<()> {
    let draft = path.with_added_extension("draft");
    let mut file = File::create(&draft)?;
    // Write page by page: the kernel caches one large write as large folios, and then syncs a whole folio for every small change.
    contents.chunks(4096).try_for_each(|page| file.write_all(page))?;
    file.sync_all()?;
    fs::rename(draft, path)?;
    sync_parent(path)
}

/// Overwrites `path` with zeros, then removes it. This cannot reach copies in the file system or in backups.
pub fn erase(path: &Path) -> io::Result<()> {
    let mut file = match File::options().write(true).open(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
        file => file?,
    };
    let length = file.metadata()?.len();
    io::copy(&mut io::Read::take(io::repeat(0), length), &mut file)?;
    file.sync_all()?;
    fs::remove_file(path)?;
    sync_parent(path)
}

fn sync_parent(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    path.parent().map_or(Ok(()), |folder| File::open(folder)?.sync_all())
}
