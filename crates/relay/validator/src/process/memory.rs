//! Whether a validator knows all that its key has signed, which it tells a starting ledger with its
//! newest vote. "I remember nothing" must never count as "I signed nothing".
//!
//! A validator cannot tell a disk that was rolled back from the newest, so after any start it is sure of
//! a source only once it has read that source's newest header. An empty log is a lost one unless the
//! key has the marker of its first start, and so is a copy, which the log's seal reveals.
//!
//! A lost log held no vote on a ledger that joined later. The validator knows which those are once it
//! has read every ledger's newest header: no ledger had a lane to any that it had not heard of by then.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::{fs, io};

use parking_lot::Mutex;
use tidewater_connector::{Source, pb::Memory};
use tidewater_net::{checksummed_file, durable_file, keyfile};
use tidewater_protocol::{Era, Height, LedgerId};

use super::latest_headers::LatestHeaders;
use crate::VoteLogFile;
use crate::timing::TIMERS;

/// The version of the file of survivors.
const VERSION: u16 = 1;
/// The first line of the gap file.
const GAP: &str = "This key may have cast votes that its log lacks.\n";

/// What a validator knows of the gaps in its write-ahead log.
pub(super) struct LogCoverage {
    /// A file that exists if the log does not reach back to the key's first start.
    gap_file: PathBuf,
    has_gap: bool,
    damaged_logs: usize,
    /// Each source's newest vote when damage was last found. Later ones may be missing.
    survivors: BTreeMap<LedgerId, (Era, Height)>,
    /// How many ledgers there were when the validator had caught up after the gap, if it has.
    ledgers_at_gap: Mutex<Option<usize>>,
    /// The sources whose newest header has been read since the start, each with its number of ledgers.
    caught_up: Mutex<BTreeMap<LedgerId, usize>>,
}

/// The number of damaged logs when damage was last found, and each source's newest vote at that time.
type Survivors = (u64, BTreeMap<LedgerId, (Era, Height)>);

fn read_survivors(log: &Path) -> io::Result<Option<Survivors>> {
    checksummed_file::read(&log.with_extension("survivors"), VERSION)
}

impl LogCoverage {
    /// Must come before the log is opened, so that no crash leaves a new log with its gap unrecorded.
    pub fn before_opening(log: &Path, vote_key: &Path) -> io::Result<Self> {
        // A file of an unknown version is refused before any other is changed.
        read_survivors(log)?;
        let (gap_file, is_new) = (log.with_extension("incomplete"), !log.try_exists()?);
        let is_first_start = keyfile::take_first_start_marker(vote_key) && is_new;
        let damaged_logs = VoteLogFile::count_damaged(log);
        let (has_gap, (survivors, ledgers_at_gap, caught_up)) =
            (gap_file.try_exists()?, Default::default());
        let mut coverage =
            Self { gap_file, has_gap, damaged_logs, survivors, ledgers_at_gap, caught_up };
        if (is_new && !is_first_start) || (damaged_logs > 0 && !has_gap) {
            coverage.record_gap()?;
        }
        let text = fs::read_to_string(&coverage.gap_file).unwrap_or_default();
        let count = text.strip_prefix(&coverage.extent()).and_then(|it| it.strip_suffix('\n'));
        *coverage.ledgers_at_gap.get_mut() = count.and_then(|it| it.parse().ok());
        Ok(coverage)
    }

    /// Notes a log that is damaged or a copy, and the `newest` votes in it. They are stored with the
    /// number of damaged logs, and a copy is sealed only afterwards, so a crash only repeats this.
    pub fn after_opening(
        &mut self,
        log: &Path,
        is_copy: bool,
        newest: impl Iterator<Item = (LedgerId, (Era, Height))>,
    ) -> io::Result<()> {
        let before = std::mem::replace(&mut self.damaged_logs, VoteLogFile::count_damaged(log));
        let (file, damaged) = (log.with_extension("survivors"), self.damaged_logs as u64);
        let stored = read_survivors(log)?;
        let is_new = is_copy || self.damaged_logs > before;
        if is_new {
            self.record_gap()?;
        }
        if is_new || stored.as_ref().map_or(0, |it| it.0) < damaged {
            self.survivors = newest.collect();
            durable_file::create(
                &file,
                &checksummed_file::encode(VERSION, &(damaged, &self.survivors)),
            )
        } else {
            self.survivors = stored.map(|it| it.1).unwrap_or_default();
            Ok(())
        }
    }

    fn record_gap(&mut self) -> io::Result<()> {
        (self.has_gap, self.ledgers_at_gap) = (true, Mutex::default());
        durable_file::create(&self.gap_file, GAP.as_bytes())
    }

    /// The gap file's text before its number of ledgers. A further damaged log voids that number.
    fn extent(&self) -> String {
        format!("{GAP}Damaged logs: {}\nLedgers at the time: ", self.damaged_logs)
    }

    /// Reads the source's newest header into `latest`. Nothing that was signed before is newer.
    pub async fn catch_up(&self, source: &dyn Source, latest: &LatestHeaders) {
        while !self.is_current(source.ledger()) {
            match source.newest_of_quorum().await {
                Ok(newest) => {
                    latest.see(&newest);
                    self.on_caught_up(source.ledger(), newest.header().outbound.len());
                }
                Err(_) => tokio::time::sleep(TIMERS.catch_up_retry).await,
            }
        }
    }

    /// Notes that the newest header of `source` has lanes to so many `ledgers`.
    fn on_caught_up(&self, source: LedgerId, ledgers: usize) {
        let (mut caught_up, mut recorded) = (self.caught_up.lock(), self.ledgers_at_gap.lock());
        caught_up.insert(source, ledgers);
        let has_all = caught_up.values().all(|it| *it <= caught_up.len())
            && caught_up.keys().all(|it| it.index() < caught_up.len());
        if self.has_gap && recorded.is_none() && has_all {
            let text = format!("{}{}\n", self.extent(), recorded.insert(caught_up.len()));
            // Without the number, the next start only says less than it could.
            if let Err(error) = durable_file::create(&self.gap_file, text.as_bytes()) {
                tracing::warn!(%error, "cannot write {}", self.gap_file.display());
            }
        }
    }

    fn is_current(&self, source: LedgerId) -> bool {
        self.caught_up.lock().contains_key(&source)
    }

    /// What is known of `source`. A vote on it that came after the gap was cast after catching up.
    pub fn memory(&self, source: LedgerId, vote: Option<(Era, Height)>) -> Memory {
        let has_joined_since = self.ledgers_at_gap.lock().is_some_and(|it| source.index() >= it);
        if self.is_current(source) {
            Memory::Current
        } else if !has_joined_since && self.has_gap && vote.as_ref() <= self.survivors.get(&source)
        {
            Memory::Lost
        } else {
            Memory::FromDisk
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const VOTE: (Era, Height) = (Era(0), Height(5));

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
            coverage.after_opening(&log, false, [(LedgerId(0), VOTE)].into_iter()).unwrap();
            [None, Some(VOTE)].map(|vote| coverage.memory(LedgerId(0), vote))
        };
        keyfile::write_first_start_marker(&key).unwrap();
        assert_eq!([start(false), start(false)], [[Memory::FromDisk; 2]; 2]);
        fs::remove_file(&log).unwrap();
        assert_eq!([start(false), start(false)], [[Memory::Lost, Memory::FromDisk]; 2]);
        assert_eq!([start(true), start(false)], [[Memory::Lost; 2]; 2]);
        let mut coverage = LogCoverage::before_opening(&log, &key).unwrap();
        let later = (VOTE.0, VOTE.1.next());
        coverage.after_opening(&log, false, [(LedgerId(0), later)].into_iter()).unwrap();
        assert_eq!(coverage.memory(LedgerId(0), Some(later)), Memory::FromDisk);
    }

    #[test]
    fn a_lost_log_held_no_vote_on_a_ledger_that_joins_after_the_validator_has_read_all_others() {
        let folder = tempfile::tempdir().unwrap();
        let (log, key) = (folder.path().join("journal"), folder.path().join("key"));
        let start = || {
            let mut coverage = LogCoverage::before_opening(&log, &key).unwrap();
            fs::write(&log, "").unwrap();
            coverage.after_opening(&log, false, std::iter::empty()).unwrap();
            coverage
        };
        let of_third = |it: &LogCoverage| it.memory(LedgerId(2), None);
        let after_reading = |lanes: &[usize]| {
            let coverage = start();
            (0..).zip(lanes).for_each(|(id, it)| coverage.on_caught_up(LedgerId(id), *it));
            [of_third(&coverage), of_third(&start())]
        };
        assert_eq!(after_reading(&[2]), [Memory::Lost; 2]);
        assert_eq!(after_reading(&[2, 3]), [Memory::Lost; 2]);
        assert_eq!(after_reading(&[2, 2]), [Memory::FromDisk; 2]);
        fs::write(log.with_extension("damaged-0"), "").unwrap();
        assert_eq!(of_third(&start()), Memory::Lost);
        assert_eq!(after_reading(&[2, 2]), [Memory::FromDisk; 2]);
        fs::remove_file(&log).unwrap();
        assert_eq!(of_third(&start()), Memory::Lost);
    }
}
