//! The files that say more about a replica's past than its data can: that its operator lets it vote
//! without its log or vouches for its store, and that it has seen its ledger fork.

use std::fs::{self, Permissions, TryLockError};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use tidewater_net::durable_file;
use tidewater_protocol::{Decode, Encode, Height, SignedHeader};

use crate::config::Config;
use crate::error::FatalError;
use crate::progress::RestartRefusal;
use crate::replica::Replica;
use crate::timing::TIMERS;

/// The files in the data folder through which the operator gives each word.
const VOTE_WITHOUT_LOG: &str = "vote-without-log";
const VOUCH: &str = "vouch";
/// How long the operator's command waits for the replica to take its word.
const WORD_TIMEOUT: Duration = Duration::from_secs(10);
/// The extension that the replica gives to the word's file when it takes the word.
const ACCEPTED: &str = "accepted";
/// The mode of the word's file.
const READABLE: u32 = 0o644;

/// Removes a file, and returns whether it was there.
fn take(file: &Path) -> io::Result<bool> {
    match fs::remove_file(file) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
        removed => removed.map(|()| true),
    }
}

impl Config {
    /// Tells the running replica, which has lost its log of votes and waits, to vote all the same.
    /// Returns whether it took the word.
    pub fn tell_to_vote_without_log(&self, faulty: &[u16]) -> Result<bool, FatalError> {
        self.give_word(VOTE_WITHOUT_LOG, &faulty.to_vec(), || true)
    }

    /// Tells the running replica, whose store ends at `height` and is not known to be current, that its
    /// ledger has signed no later block. Returns whether it took the word while that `is_needed`.
    pub fn vouch(&self, height: Height, is_needed: impl Fn() -> bool) -> Result<bool, FatalError> {
        self.give_word(VOUCH, &height, is_needed)
    }

    /// Offers a word in the file `name`. It counts only while this call holds the lock on the data
    /// folder, so a file that is left behind, or restored with a backup, says nothing.
    fn give_word(
        &self,
        name: &str,
        content: &impl Encode,
        is_needed: impl Fn() -> bool,
    ) -> Result<bool, FatalError> {
        let file = self.data.join(name);
        let tell = || {
            let lock = fs::File::open(&self.data)?;
            lock.lock()?;
            let (accepted, end) = (file.with_extension(ACCEPTED), Instant::now() + WORD_TIMEOUT);
            // The lock must not revive a word of the other kind.
            [VOTE_WITHOUT_LOG, VOUCH]
                .iter()
                .try_for_each(|it| take(&self.data.join(it)).map(drop))?;
            take(&accepted)?;
            // The folder may be another user's, who can put a link at any name in it. A new file
            // follows none. The replica must be able to read it whatever our umask is.
            let mut word = fs::File::create_new(&file)?;
            let _ = word.set_permissions(Permissions::from_mode(READABLE));
            word.write_all(&content.to_bytes())?;
            while file.exists() && is_needed() && Instant::now() < end {
                std::thread::sleep(TIMERS.status_poll);
            }
            take(&file)?;
            take(&accepted)
        };
        tell().map_err(|error| FatalError::File(file.clone(), error))
    }

    /// Acknowledges and returns the word in the file `name`, if its command still runs and it `is_awaited`.
    fn accept_word<T: Decode>(
        &self,
        name: &str,
        is_awaited: impl FnOnce(&T) -> bool,
    ) -> Result<Option<T>, FatalError> {
        let file = self.data.join(name);
        let is_held =
            |lock: fs::File| matches!(lock.try_lock_shared(), Err(TryLockError::WouldBlock));
        if !fs::File::open(&self.data).is_ok_and(is_held) {
            return Ok(None);
        }
        let word = fs::read(&file).ok().and_then(|it| T::from_bytes(it.into()).ok());
        let Some(word) = word.filter(is_awaited) else { return Ok(None) };
        match fs::rename(&file, file.with_extension(ACCEPTED)) {
            Ok(()) => Ok(Some(word)),
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            Err(error) => Err(FatalError::File(file, error)),
        }
    }

    /// Passes the operator's word to `replica` while it waits for one. It returns only on an error.
    pub(crate) async fn await_operators_word(&self, replica: &Replica) -> FatalError {
        loop {
            let pause = replica
                .restart_refusal()
                .map_or(replica.peers.review_interval(), |_| TIMERS.status_poll);
            tokio::time::sleep(pause).await;
            if let Err(error) = self.pass_word(replica) {
                return error;
            }
        }
    }

    fn pass_word(&self, replica: &Replica) -> Result<(), FatalError> {
        match replica.restart_refusal() {
            Some(RestartRefusal::LostVotes) => {
                if let Some(faulty) = self.accept_word(VOTE_WITHOUT_LOG, |_: &Vec<u16>| true)? {
                    replica.vote_without_log(&faulty);
                }
            }
            Some(RestartRefusal::Unproven) => {
                if let Some(height) = self.accept_word(VOUCH, |it| replica.awaits_word_for(*it))? {
                    replica.vouch(height);
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn fork_file(&self) -> PathBuf {
        self.data.join("conflicting-header")
    }

    /// Keeps the header that contradicts this replica's chain. Its peers will prune it, and a later
    /// start could then not tell that a state sync would erase the last copy of a branch.
    pub(crate) fn record_fork(&self, header: &SignedHeader) -> Result<(), FatalError> {
        let file = self.fork_file();
        durable_file::create(&file, &header.to_bytes()).map_err(|it| FatalError::File(file, it))
    }

    /// Fails if an earlier run has recorded a fork.
    pub(crate) fn check_no_fork(&self) -> Result<(), FatalError> {
        match self.fork_file().try_exists() {
            Ok(false) => Ok(()),
            Ok(true) => Err(FatalError::ForkRecorded(self.fork_file())),
            Err(error) => Err(FatalError::File(self.fork_file(), error)),
        }
    }
}
