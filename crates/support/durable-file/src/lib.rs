//! Crash-safe file operations. Every file and folder that matters is made here.
//!
//! A file is written as `NAME.tidewater-draft`, synced and renamed, so a crash or a failed write leaves the old
//! contents or the new ones. POSIX makes a name durable only when its folder is synced, and a folder
//! that exists may never have been. So each function syncs every ancestor before it returns.

mod high_water_mark;
pub mod seal;

use std::fs::{self, DirBuilder, File, Permissions};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};

pub use high_water_mark::HighWaterMark;

const PRIVATE: u32 = 0o600;
const PUBLIC: u32 = 0o644;

/// Creates or replaces `path`. A file that is replaced keeps its permissions and, where possible, its owner and group, and a symbolic link is
/// followed. A device or a pipe, such as `/dev/stdout`, is only written to.
pub fn create(path: &Path, contents: &[u8]) -> io::Result<()> {
    match fs::metadata(path) {
        Ok(old) if !old.is_file() => fs::write(path, contents),
        _ => Draft::replacing(path)?.commit(contents),
    }
}

/// Like [`create`], for a file whose contents name its own [stamp](seal::Stamp).
pub fn create_sealed(path: &Path, contents: impl FnOnce(seal::Stamp) -> Vec<u8>) -> io::Result<()> {
    let draft = Draft::replacing(path)?;
    let contents = contents(seal::stamp(&draft.file.metadata()?)?);
    draft.commit(&contents)
}

/// Creates or replaces a file that anybody can read, whatever the umask. It suits one that an operator
/// writes for a node, which may run as another user.
pub fn create_public(path: &Path, contents: &[u8]) -> io::Result<()> {
    Draft::new(path, Some(PUBLIC))?.commit(contents)
}

/// Creates or replaces a file that only its owner can ever read.
pub fn create_private(path: &Path, contents: &[u8]) -> io::Result<()> {
    Draft::new(path, Some(PRIVATE))?.commit(contents)
}

/// Like [`create_private`], but fails with [`ErrorKind::AlreadyExists`] if `path` exists.
pub fn create_new_private(path: &Path, contents: &[u8]) -> io::Result<()> {
    // The draft's lock keeps other writers out between the check and the rename.
    let draft = Draft::new(path, Some(PRIVATE))?;
    if path.try_exists()? {
        fs::remove_file(&draft.path)?;
        return Err(io::Error::new(ErrorKind::AlreadyExists, "File exists"));
    }
    draft.commit(contents)
}

/// Creates a folder and its missing ancestors. One that exists already is made durable too.
pub fn create_folder(path: &Path) -> io::Result<()> {
    fs::create_dir_all(path)?;
    sync_folder(path)
}

/// Like [`create_folder`], but only their owner can enter the new folders.
pub fn create_private_folder(path: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    sync_folder(path)
}

/// Leaves a file or a folder to its owner alone, if it is open to every user. Access that only its group
/// has is the operator's choice, and stays. So does the mode of a shared folder such as `/tmp`, and one that
/// this process may not change.
pub fn make_private(path: &Path) -> io::Result<()> {
    const OTHERS: u32 = 0o007;
    const GROUP: u32 = 0o070;
    const STICKY: u32 = 0o1000;
    let mode = fs::metadata(path)?.mode();
    if mode & OTHERS == 0 || mode & STICKY != 0 {
        return Ok(());
    }
    fs::set_permissions(path, Permissions::from_mode(mode & !(GROUP | OTHERS))).or_else(|error| {
        match error.kind() {
            ErrorKind::PermissionDenied | ErrorKind::Unsupported => Ok(()),
            _ => Err(error),
        }
    })
}

/// Renames a file or a folder within its folder.
pub fn rename(from: &Path, to: &Path) -> io::Result<()> {
    fs::rename(from, to)?;
    sync_name(to)
}

/// Overwrites `path` with zeros, then removes it. This cannot reach copies in the file system or in backups.
pub fn erase(path: &Path) -> io::Result<()> {
    let open = || File::options().write(true).open(path);
    let mut file = match open() {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        // A secret is often read-only.
        Err(error) if error.kind() == ErrorKind::PermissionDenied => {
            fs::set_permissions(path, Permissions::from_mode(PRIVATE)).map_err(|_| error)?;
            open()?
        }
        file => file?,
    };
    let length = file.metadata()?.len();
    io::copy(&mut io::Read::take(io::repeat(0), length), &mut file)?;
    file.sync_all()?;
    fs::remove_file(path)?;
    sync_name(path)
}

/// Makes the name `path`, or its removal, durable. Call it before relying on a file that an earlier
/// process made, which may have been killed between its rename and its sync.
pub fn sync_name(path: &Path) -> io::Result<()> {
    std::path::absolute(path)?.parent().map_or(Ok(()), sync_folder)
}

/// Syncs a folder, and its ancestors on the same file system.
fn sync_folder(path: &Path) -> io::Result<()> {
    let path = fs::canonicalize(Path::new(".").join(path))?;
    let folder = File::open(&path)?;
    folder.sync_all()?;
    let device = folder.metadata()?.dev();
    for ancestor in path.ancestors().skip(1) {
        match File::open(ancestor) {
            Ok(ancestor) if ancestor.metadata()?.dev() != device => break,
            Ok(ancestor) => ancestor.sync_all()?,
            // Another user's folder, such as `/home` with mode 0711, holds no name that we made.
            Err(error) if error.kind() == ErrorKind::PermissionDenied => {}
            Err(error) => return Err(error),
        }
    }
    Ok(())
}

/// A new, empty `NAME.tidewater-draft`. It is locked, so that the writers of one file take turns.
struct Draft {
    file: File,
    path: PathBuf,
    target: PathBuf,
    mode: Option<u32>,
}

impl Draft {
    /// A draft with the permissions and, where possible, the owner and group of any file at `target`.
    fn replacing(target: &Path) -> io::Result<Self> {
        let Ok(old) = fs::metadata(target) else { return Self::new(target, None) };
        let draft = Self::new(target, Some(old.mode() & 0o777))?;
        // Only root may give a file away, but any member of a group may keep that.
        _ = fchown(&draft.file, Some(old.uid()), Some(old.gid()))
            .or_else(|_| fchown(&draft.file, None, Some(old.gid())));
        Ok(draft)
    }

    fn new(target: &Path, mode: Option<u32>) -> io::Result<Self> {
        let target = if target.is_symlink() { fs::canonicalize(target)? } else { target.into() };
        let path = target.with_added_extension("tidewater-draft");
        let mut options = File::options();
        options.write(true).create_new(true).mode(mode.unwrap_or(0o666));
        loop {
            let (file, is_ours) = match options.open(&path) {
                Err(error) if error.kind() == ErrorKind::AlreadyExists => match File::open(&path) {
                    Err(gone) if gone.kind() == ErrorKind::NotFound && !path.is_symlink() => {
                        continue;
                    }
                    file => (file?, false),
                },
                file => (file?, true),
            };
            file.lock()?;
            // Whoever held the lock may have renamed or removed this draft.
            let inode = file.metadata()?.ino();
            if fs::metadata(&path).is_ok_and(|named| named.ino() == inode) {
                if is_ours {
                    return Ok(Self { file, path, target, mode });
                }
                // Its writer has crashed, or has yet to lock it and will begin again.
                fs::remove_file(&path)?;
            }
        }
    }

    fn commit(mut self, contents: &[u8]) -> io::Result<()> {
        // The umask may have narrowed the mode. Some file systems have no modes to set.
        let _ = self.mode.map(|mode| self.file.set_permissions(Permissions::from_mode(mode)));
        // Write page by page: the kernel caches one large write as large folios, and then syncs a whole folio for every small change.
        let written = contents.chunks(4096).try_for_each(|page| self.file.write_all(page));
        let synced = written.and_then(|()| self.file.sync_all());
        let renamed = synced.and_then(|()| fs::rename(&self.path, &self.target));
        renamed.inspect_err(|_| drop(fs::remove_file(&self.path)))?;
        // The file's next user may lock it for a purpose of its own.
        self.file.unlock()?;
        sync_name(&self.target)
    }
}
