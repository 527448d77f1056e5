//! Making and erasing files so that a power cut leaves no half measure.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::Path,
};

/// Makes `path` appear whole or not at all, and stay.
pub(crate) fn create(path: &Path, contents: &[u8]) -> io::Result<()> {
    let draft = path.with_added_extension("draft");
    let mut file = File::create(&draft)?;
    // In pages: the kernel caches one large write as large folios, and syncs those whole ever after.
    contents.chunks(4096).try_for_each(|page| file.write_all(page))?;
    file.sync_all()?;
    fs::rename(draft, path)?;
    sync_folder_of(path)
}

/// Overwrites `path`, then removes it. Copies that the file system or a backup made are out of reach.
pub(crate) fn erase(path: &Path) -> io::Result<()> {
    let mut file = match File::options().write(true).open(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
        file => file?,
    };
    let length = file.metadata()?.len();
    io::copy(&mut io::Read::take(io::repeat(0), length), &mut file)?;
    file.sync_all()?;
    fs::remove_file(path)?;
    sync_folder_of(path)
}

fn sync_folder_of(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    path.parent().map_or(Ok(()), |folder| File::open(folder)?.sync_all())
}
