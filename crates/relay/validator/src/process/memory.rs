//! Whether a validator knows all that its key has signed, which it tells a starting ledger with its
//! newest vote. "I remember nothing" must never count as "I signed nothing".
//!
//! A validator cannot tell an old copy of its log from the newest, so after any start it is sure of
//! a source only once it has read that source's newest header. An empty log is a lost one unless the
//! key has the marker of its first start.

use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use tidewater_connector::{Source, pb::Memory};
use tidewater_net::{durable_file, keyfile};
use tidewater_protocol::LedgerId;

use super::latest_headers::LatestHeaders;
use crate::VoteLogFile;
use crate::timing::TIMERS;

/// What a validator knows of the gaps in its write-ahead log.
pub(super) struct LogCoverage {
    /// A file that exists if the log does not reach back to the key's first start.
    gap_file: PathBuf,
    has_gap: bool,
    damaged_logs: usize,
    /// Whether this start found damage, so that the newest votes may be missing.
    is_damaged: bool,
    /// The sources whose newest header has been read since the start.
    caught_up: Mutex<BTreeSet<LedgerId>>,
}

impl LogCoverage {
    /// Must come before the log is opened, so that no crash leaves a new log with its gap unrecorded.
    pub fn before_opening(log: &Path, vote_key: &Path) -> io::Result<Self> {
        let (gap_file, is_new) = (log.with_extension("incomplete"), !log.try_exists()?);
        let is_first_start = keyfile::take_first_start_marker(vote_key) && is_new;
        let damaged_logs = VoteLogFile::count_damaged(log);
        let (has_gap, caught_up) = (gap_file.try_exists()?, Mutex::default());
        let mut coverage = Self { gap_file, has_gap, damaged_logs, is_damaged: false, caught_up };
        if (is_new && !is_first_start) || damaged_logs > 0 {
            coverage.record_gap()?;
        }
        Ok(coverage)
    }

    /// Notes any damage that opening the log has found.
    pub fn after_opening(&mut self, log: &Path) -> io::Result<()> {
        self.is_damaged = VoteLogFile::count_damaged(log) > self.damaged_logs;
        if self.is_damaged { self.record_gap() } else { Ok(()) }
    }

    fn record_gap(&mut self) -> io::Result<()> {
        if std::mem::replace(&mut self.has_gap, true) {
            return Ok(());
        }
        durable_file::create(&self.gap_file, b"This key may have cast votes that its log lacks.\n")
    }

    /// Reads the source's newest header into `latest`. Nothing that was signed before is newer.
    pub async fn catch_up(&self, source: &dyn Source, latest: &LatestHeaders) {
        while !self.is_current(source.ledger()) {
            match source.newest_of_quorum().await {
                Ok(newest) => {
                    latest.see(&newest);
                    self.caught_up.lock().insert(source.ledger());
                }
                Err(_) => tokio::time::sleep(TIMERS.catch_up_retry).await,
            }
        }
    }

    fn is_current(&self, source: LedgerId) -> bool {
        self.caught_up.lock().contains(&source)
    }

    /// What is known of `source`. A vote on it that came after the gap was cast after catching up.
    pub fn memory(&self, source: LedgerId, has_vote: bool) -> Memory {
        if self.is_current(source) {
            Memory::Current
        } else if self.is_damaged || (self.has_gap && !has_vote) {
            Memory::Lost
        } else {
            Memory::FromDisk
        }
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn an_empty_log_is_a_lost_one_after_every_restart_unless_it_dates_from_the_first_start() {
        let folder = tempfile::tempdir().unwrap();
        let (log, key) = (folder.path().join("journal"), folder.path().join("key"));
        let start = |is_damaged: bool| {
            let mut coverage = LogCoverage::before_opening(&log, &key).unwrap();
            fs::write(&log, "").unwrap();
            if is_damaged {
                fs::write(log.with_extension("damaged-0"), "").unwrap();
            }
            coverage.after_opening(&log).unwrap();
            [false, true].map(|has_vote| coverage.memory(LedgerId(0), has_vote))
        };
        keyfile::write_first_start_marker(&key).unwrap();
        assert_eq!([start(false), start(false)], [[Memory::FromDisk; 2]; 2]);
        fs::remove_file(&log).unwrap();
        assert_eq!([start(false), start(false)], [[Memory::Lost, Memory::FromDisk]; 2]);
        assert_eq!(start(true), [Memory::Lost; 2]);
    }
}
