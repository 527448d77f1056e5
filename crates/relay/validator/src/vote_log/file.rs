//! The validator's write-ahead log in a real file.
//!
//! The file is preallocated, so that no later sync touches the file system's metadata. It is
//! locked, because two processes with one log would each overwrite the other's votes.

use std::{
    fs::{self, File},
    io::{self, Read, Seek},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use parking_lot::Mutex;
use tidewater_protocol::Genesis;

use super::{VoteLog, VoteLogError, new_vote_log};
use tidewater_net::durable_file::{self, seal};
use tidewater_wal::WalStorage;

/// A preallocated file, held by this process alone.
#[derive(Debug)]
pub struct VoteLogFile(File);

impl VoteLog<VoteLogFile> {
    /// Fails if there is a log at `path` that [`open_file`](Self::open_file) would refuse. Changes nothing.
    pub(crate) fn check_file(path: &Path, genesis: &Genesis) -> Result<(), VoteLogError> {
        if !path.try_exists()? {
            return Ok(());
        }
        match Self::open(VoteLogFile::open(path, genesis.founding_ledgers())?, genesis) {
            Ok(_) | Err(VoteLogError::Damaged(_)) => Ok(()),
            Err(error) => Err(error),
        }
    }

    /// Opens the log at `path`, or creates one. A damaged log is reported, and kept under another
    /// name. The validator then goes on with the records before the damage if they are complete,
    /// and otherwise with an empty log. An error leaves the file unchanged.
    pub fn open_file(path: &Path, genesis: &Genesis) -> Result<Self, VoteLogError> {
        let open = || VoteLogFile::open(path, genesis.founding_ledgers());
        let file = open()?;
        // The lock lasts until the damaged file has been replaced.
        let _lock = file.0.try_clone()?;
        let kept_as = damaged_path(path, VoteLogFile::count_damaged(path));
        match Self::open(file, genesis) {
            Ok(mut log) if log.damaged_sectors() > 0 => {
                tracing::error!(
                    sectors = log.damaged_sectors(),
                    kept_as = %kept_as.display(),
                    "the write-ahead log is damaged: this validator may have forgotten what it signed last"
                );
                durable_file::create(&kept_as, &fs::read(path)?)?;
                log.wal.mark_damaged_blocks()?;
                Ok(log)
            }
            Err(VoteLogError::Damaged(damage)) => {
                tracing::error!(
                    %damage,
                    kept_as = %kept_as.display(),
                    "the write-ahead log is damaged: this validator has forgotten what it signed, and rejoins as with an empty disk"
                );
                fs::rename(path, kept_as)?;
                Self::open(open()?, genesis)
            }
            opened => opened,
        }
    }

    /// Whether the log, which is in `folder`, is a copy, or `marker` shows that the validator has since
    /// used another folder. It may then lack any later vote.
    pub(crate) fn is_copy(&self, folder: &Path, marker: &Path) -> io::Result<bool> {
        let is_superseded = self.stamp.is_some() && seal::is_superseded(marker, folder);
        let is_behind = self.wal.was_rolled_back(&seal::high_water_mark(marker));
        Ok(is_superseded || is_behind || seal::is_copied_log(folder, self.stamp)?)
    }

    /// Notes in and beside `marker` that this log, which is in `folder`, is the validator's newest.
    pub(crate) fn note_as_newest(&mut self, folder: &Path, marker: &Path) -> io::Result<()> {
        seal::note_folders(marker, &[folder.into()])?;
        self.wal.keep_high_water_mark(&seal::high_water_mark(marker))
    }

    /// Seals the log anew. Votes wait only for the one record that this adds.
    pub(crate) fn renew_seal(log: &Mutex<Self>, folder: &Path) -> io::Result<()> {
        let recorded = log.lock().stamp;
        seal::renew_log(folder, recorded, |stamp| log.lock().record_stamp(stamp))
    }
}

/// An earlier release's log in this release's format, which has not replaced it yet.
pub struct ConvertedLog {
    path: PathBuf,
    image: Vec<u8>,
    _lock: VoteLogFile,
}

impl ConvertedLog {
    /// Returns `None` if there is no log at `path`, or it is this release's. Changes nothing.
    pub fn read(path: &Path, genesis: &Genesis) -> Result<Option<Self>, VoteLogError> {
        if !path.try_exists()? {
            return Ok(None);
        }
        let mut file = VoteLogFile::open(path, genesis.founding_ledgers())?;
        let converted = super::format(genesis.founding_ledgers()).convert(&file.read()?);
        let converted = converted.map_err(VoteLogError::Format)?;
        Ok(converted.map(|image| Self { path: path.into(), image, _lock: file }))
    }

    /// Replaces the earlier log atomically.
    pub fn save(self) -> io::Result<()> {
        durable_file::create(&self.path, &self.image)
    }
}

fn damaged_path(path: &Path, number: usize) -> PathBuf {
    path.with_extension(format!("damaged-{number}"))
}

impl VoteLogFile {
    /// How many damaged logs are kept beside the one at `path`.
    pub fn count_damaged(path: &Path) -> usize {
        (0..usize::MAX).take_while(|&number| damaged_path(path, number).exists()).count()
    }

    fn open(path: &Path, ledgers: usize) -> io::Result<Self> {
        if !path.try_exists()? {
            durable_file::create(path, &new_vote_log(ledgers))?;
        }
        let file = File::options().read(true).write(true).open(path)?;
        file.try_lock().map_err(|_| io::Error::other("another process is using it"))?;
        // A killed process may have renamed the file, so the name is always synced.
        durable_file::sync_name(path)?;
        Ok(Self(file))
    }
}

impl WalStorage for VoteLogFile {
    fn read(&mut self) -> io::Result<Vec<u8>> {
        let mut image = Vec::new();
        self.0.rewind()?;
        self.0.read_to_end(&mut image)?;
        Ok(image)
    }

    fn write(&mut self, offset: usize, bytes: &[u8]) -> io::Result<()> {
        self.0.write_all_at(bytes, offset as u64)
    }

    fn sync(&mut self) -> io::Result<()> {
        self.0.sync_data()
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    /// The kernel refuses to sync `/dev/null`, so an error shows that it was asked to.
    #[test]
    fn a_sync_reaches_the_kernel_and_its_failure_is_reported() {
        let mut file = VoteLogFile(File::options().write(true).open("/dev/null").unwrap());
        file.write(0, b"a vote").unwrap();
        assert_eq!(file.sync().unwrap_err().kind(), io::ErrorKind::InvalidInput);
    }
}
