//! Seal files, which tell a folder from a copy of it.
//!
//! A copy of a file has another inode or another birth time, while a `chown`, a rename and a reboot
//! change neither. A copy that is written over the original keeps both, so a seal is renewed every
//! [`RENEWAL`]: an older copy then names a file that no longer exists.
//!
//! A snapshot of a whole file system keeps inodes and birth times, and is not recognised.

use std::fs::{self, File, Metadata};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

/// How often a running node renews its seals.
pub const RENEWAL: Duration = Duration::from_secs(5);

/// A file's inode, and its birth time in nanoseconds of Unix time.
pub type Stamp = (u64, u64);

/// A file's stamp. A seal is written once, so its modification time serves on a file system without
/// birth times.
pub fn stamp(metadata: &Metadata) -> io::Result<Stamp> {
    let born = metadata.created().or_else(|_| metadata.modified())?;
    Ok((metadata.ino(), born.duration_since(UNIX_EPOCH).unwrap_or_default().as_nanos() as u64))
}

/// The stamp of the file at `path`, if there is one.
pub fn stamp_of(path: &Path) -> io::Result<Option<Stamp>> {
    match fs::metadata(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        metadata => stamp(&metadata?).map(Some),
    }
}

/// Durably replaces `path` by a new file, whose contents may name its stamp. Its folder must be durable.
pub fn replace(path: &Path, contents: impl FnOnce(Stamp) -> Vec<u8>) -> io::Result<Stamp> {
    let draft = path.with_added_extension("tidewater-draft");
    _ = fs::remove_file(&draft);
    let mut file = File::create_new(&draft)?;
    let new = file.metadata()?;
    file.write_all(&contents(stamp(&new)?))?;
    if new.created().is_err() {
        file.set_modified(new.modified()?)?;
    }
    // The rename precedes the sync, so that a program which walks the folder rarely sees the draft.
    fs::rename(&draft, path)?;
    file.sync_all()?;
    File::open(Path::new(".").join(path).with_file_name(""))?.sync_all()?;
    stamp(&new)
}

/// The two seal files of a log in `folder`. The log records the stamp of one while the other is replaced.
fn log_seals(folder: &Path) -> [PathBuf; 2] {
    ["seal-0", "seal-1"].map(|name| folder.join(name))
}

/// Whether a log in `folder`, which has recorded this stamp, is a copy. One without a stamp is new, or
/// an earlier release's.
pub fn is_copied_log(folder: &Path, recorded: Option<Stamp>) -> io::Result<bool> {
    let [first, second] = log_seals(folder).map(|it| stamp_of(&it));
    Ok(recorded.is_some() && ![first?, second?].contains(&recorded))
}

/// Seals a log in `folder` anew, so that no copy made before matches. `record` must durably write the
/// new stamp to the log. After a crash at any point, the log's stamp is still that of one of the files.
pub fn renew_log(
    folder: &Path,
    recorded: Option<Stamp>,
    record: impl FnOnce(Stamp) -> io::Result<()>,
) -> io::Result<()> {
    let [mut spare, mut used] = log_seals(folder);
    if stamp_of(&spare)? == recorded {
        std::mem::swap(&mut spare, &mut used);
    }
    record(replace(&spare, |_| Vec::new())?)?;
    replace(&used, |_| Vec::new()).map(drop)
}

/// What tells a folder from every other. Its modification time changes, and so is of no use.
fn folder_id(folder: &Path) -> io::Result<String> {
    let metadata = fs::metadata(folder)?;
    let born = metadata.created().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok());
    Ok(format!("{} {}\n", metadata.ino(), born.unwrap_or_default().as_nanos()))
}

/// Notes in `marker`, which lies outside them, that a node now uses these `folders`. One that it used
/// before keeps a valid seal, and could otherwise be moved or mounted back. A marker that cannot be
/// written is left as it is, and [vouches for no folder](is_superseded).
pub fn note_folders(marker: &Path, folders: &[PathBuf]) -> io::Result<()> {
    let ids = folders.iter().map(|it| folder_id(it)).collect::<io::Result<String>>()?;
    if fs::read_to_string(marker).is_ok_and(|noted| noted == ids) {
        return Ok(());
    }
    crate::create_public(marker, ids.as_bytes())
        .or_else(|error| if is_refused(&error) { Ok(()) } else { Err(error) })
}

fn is_refused(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::PermissionDenied | ErrorKind::ReadOnlyFilesystem)
}

/// Whether `marker` cannot be written, and so may be out of date.
pub fn is_read_only(marker: &Path) -> bool {
    let probe = marker.with_added_extension(format!("{}.tidewater-draft", std::process::id()));
    let created = File::create_new(&probe);
    _ = fs::remove_file(&probe);
    created.is_err_and(|it| is_refused(&it))
}

/// The file beside `marker` for the [high-water mark](crate::HighWaterMark) of its node's log.
pub fn high_water_mark(marker: &Path) -> PathBuf {
    marker.with_extension("votes-mark")
}

/// Whether the node of `marker` may have since used other folders than this one: the marker shows that,
/// or it could not have been noted there.
pub fn is_superseded(marker: &Path, folder: &Path) -> bool {
    let known = fs::read_to_string(marker).ok().zip(folder_id(folder).ok());
    known.is_some_and(|(noted, id)| !noted.split_inclusive('\n').any(|it| it == id))
        || is_read_only(marker)
}
