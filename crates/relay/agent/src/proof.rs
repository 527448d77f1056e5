//! Whether an agent knows the newest header that its ledger has signed. No I/O.
//!
//! If it does, a store that has that header is whole. If it does not, it needs its operator's word, and
//! [`Findings::is_current`](tidewater_server::copy_check::Findings::is_current) says when that counts.

use std::fmt;

use tidewater_net::durable_file::HighWaterMark;
use tidewater_protocol::{Digest, Era, Height};
use tidewater_server::copy_check::Ground;

/// What shows that no header was signed after those that the agent knows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Proof {
    /// The agent's own files are current, or the ledger is new.
    OwnFiles,
    /// The files leave this doubt, and the operator has said that the store is current.
    Word(Doubt),
    /// Nothing, for this reason.
    None(Doubt),
}

impl Proof {
    /// The proof of an agent whose files leave this `doubt`.
    pub fn of(doubt: Option<Doubt>, has_word: impl FnOnce() -> bool) -> Self {
        match doubt {
            None => Self::OwnFiles,
            Some(doubt) if has_word() => Self::Word(doubt),
            Some(doubt) => Self::None(doubt),
        }
    }

    /// What the operator's word would make of it.
    pub fn with_word(self) -> Self {
        if let Self::None(doubt) = self { Self::Word(doubt) } else { self }
    }

    /// The ground on which a store counts as whole.
    pub fn ground(self, lacks_journal_step: bool) -> Ground {
        match self {
            // No word overrides a later header.
            _ if lacks_journal_step => Ground::None,
            Self::OwnFiles => Ground::OwnFiles,
            Self::Word(Doubt::Moved) => Ground::ConfirmedMove,
            Self::Word(_) => Ground::Word,
            Self::None(_) => Ground::None,
        }
    }
}

/// Why an agent's files may lack a signed header. Its text completes a sentence about `last_signed`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Doubt {
    /// There is no file.
    Missing,
    /// The file is a copy, or has been rolled back.
    Copy,
    /// The files are a whole copy of those of the agent that made the store's last step. They have moved,
    /// unless the original has run on.
    Moved,
    /// The journal is missing, damaged or rolled back.
    JournalIsBehind,
    /// Another agent has been active since, and the store may have lost its last headers in a restart.
    StoreHasRestarted,
    /// Another agent has been active since, and the connector does not say whether the store has restarted.
    StoreShowsNoRestarts,
}

impl fmt::Display for Doubt {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Missing => "is missing",
            Self::Copy => "is a copy",
            Self::Moved => "is a copy, whose original may have been used since",
            Self::JournalIsBehind => "is ahead of the journal",
            Self::StoreHasRestarted => {
                "may lack another agent's last headers, and the store has restarted"
            }
            Self::StoreShowsNoRestarts => {
                "may lack another agent's last headers, and the store shows no restarts"
            }
        })
    }
}

/// A digest of `StoreStatus.run`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Run(pub [u8; 8]);

impl Run {
    /// The run in the file of an agent that has never been told one.
    pub const UNKNOWN: Self = Self([0; 8]);

    /// There is none if the connector shows no restarts.
    pub fn of(run: &str) -> Option<Self> {
        let digest = Digest::of(run.as_bytes());
        (!run.is_empty()).then(|| Self(std::array::from_fn(|index| digest.0[index])))
    }
}

/// How the headers in `last_signed` were written.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Basis {
    /// Each was synced.
    Synced,
    /// Each was synced to the journal during this run of the store, so a power cut may have left the
    /// file behind the journal.
    Journal(Run),
    /// A standby copied them from the active agent, during this run of the store or a later one.
    Followed(Run),
}

impl Basis {
    /// A run of the store that had begun when the newest header was written.
    pub fn run(self) -> Run {
        match self {
            Self::Synced => Run::UNKNOWN,
            Self::Journal(run) | Self::Followed(run) => run,
        }
    }
}

/// What `last_signed` and its high-water mark say.
#[derive(Clone, Copy, Debug)]
pub struct Reading {
    /// Whether the file was sealed as another.
    pub is_copy: bool,
    pub basis: Basis,
    /// The position of the file's newest header.
    pub newest: (Era, Height),
    /// That header's time.
    pub time_ms: u64,
    pub mark: (Era, Height),
}

/// What is known of the store.
#[derive(Clone, Copy, Debug, Default)]
pub struct Store {
    /// Its last step.
    pub step: u64,
    pub run: Option<Run>,
    /// If the server is a synchronous standby that was promoted, a time at which it was already running.
    pub standby_since_ms: Option<u64>,
}

/// Why the agent may not know its newest header, given the last step of its journal.
pub fn doubt(reading: Option<Reading>, journal_step: Option<u64>, store: Store) -> Option<Doubt> {
    let Some(Reading { is_copy, basis, newest, time_ms, mark }) = reading else {
        return Some(Doubt::Missing);
    };
    let in_journal = (newest.0, Height(journal_step.unwrap_or(0)));
    let end = newest.max(in_journal).1.0;
    // An agent commits only one step beyond those that it has recorded, so any further one is another's.
    let was_last = !matches!(basis, Basis::Followed(_)) && store.step.saturating_sub(1) <= end;
    let ends_at_mark = mark.0 <= newest.0 && HighWaterMark::is_end_of(mark.1.0.into(), end.into());
    match basis {
        // The mark is kept for the journal, so that must be the file which ends there.
        Basis::Journal(_) if is_copy && in_journal < newest => return Some(Doubt::Copy),
        _ if is_copy && was_last && ends_at_mark => return Some(Doubt::Moved),
        _ if is_copy => return Some(Doubt::Copy),
        // The file and the mark were written after the journal's sync, so it cannot be behind them.
        Basis::Journal(_) if in_journal < newest.max(mark) => return Some(Doubt::JournalIsBehind),
        Basis::Synced | Basis::Followed(_) if newest < mark => return Some(Doubt::Copy),
        _ => {}
    }
    // After another agent, the store must have kept what that one has signed. A restore starts a server, so
    // one that has run since before the file's header is no restored backup.
    let has_kept_running = store.run.is_some_and(|it| it == basis.run() && it != Run::UNKNOWN)
        || store.standby_since_ms.is_some_and(|it| it <= time_ms);
    match store.run {
        _ if was_last || has_kept_running => None,
        Some(_) => Some(Doubt::StoreHasRestarted),
        None => Some(Doubt::StoreShowsNoRestarts),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HEADER_MS: u64 = 5000;
    const JOURNAL: Basis = Basis::Journal(Run::UNKNOWN);

    fn reading(basis: Basis, newest: u64, mark: u64) -> Option<Reading> {
        let [newest, mark] = [newest, mark].map(|it| (Era(1), Height(it)));
        Some(Reading { is_copy: false, basis, newest, time_ms: HEADER_MS, mark })
    }

    fn store(step: u64, run: &str, standby_since_ms: Option<u64>) -> Store {
        Store { step, run: Run::of(run), standby_since_ms }
    }

    #[test]
    fn a_power_cut_needs_no_word_and_a_journal_that_was_rolled_back_does() {
        let restarted = store(10, "second", None);
        for (newest, mark) in [(9, 9), (5, 9), (9, 5), (5, 5)] {
            assert_eq!(doubt(reading(JOURNAL, newest, mark), Some(9), restarted), None);
            let rolled_back = doubt(reading(JOURNAL, newest, mark), Some(4), restarted);
            assert_eq!(rolled_back, Some(Doubt::JournalIsBehind));
        }
        let with_the_file = doubt(reading(JOURNAL, 5, 9), Some(5), restarted);
        assert_eq!(with_the_file, Some(Doubt::JournalIsBehind));
    }

    #[test]
    fn a_copy_has_moved_only_if_its_journal_ends_at_its_mark_and_no_other_agent_came_after_it() {
        let of_copy = |basis, newest, mark, journal, step| {
            let copy = reading(basis, newest, mark).map(|it| Reading { is_copy: true, ..it });
            doubt(copy, Some(journal), store(step, "second", None)).unwrap()
        };
        // A power cut may undo the writes of the file, and the last one of the mark.
        for (newest, mark, step) in [(9, 9, 9), (5, 9, 10), (5, 8, 9)] {
            assert_eq!(of_copy(JOURNAL, newest, mark, 9, step), Doubt::Moved);
        }
        let refused = [
            ("an old mark", of_copy(JOURNAL, 9, 7, 9, 9)),
            ("no mark", of_copy(JOURNAL, 1, 0, 1, 1)),
            ("an old journal", of_copy(JOURNAL, 9, 9, 8, 9)),
            ("a later mark", of_copy(JOURNAL, 9, 10, 9, 9)),
            ("a later agent", of_copy(JOURNAL, 9, 9, 9, 11)),
            ("a standby's files", of_copy(Basis::Followed(Run::UNKNOWN), 9, 9, 9, 9)),
        ];
        for (case, doubt) in refused {
            assert_eq!(doubt, Doubt::Copy, "{case}");
        }
    }

    #[test]
    fn the_file_of_an_earlier_release_needs_no_journal() {
        assert_eq!(doubt(reading(Basis::Synced, 9, 9), None, store(10, "", None)), None);
    }

    #[test]
    fn after_another_agent_a_restart_of_the_store_needs_a_word_and_a_promotion_does_not() {
        let first = Run::of("first").unwrap();
        for (basis, step) in [(Basis::Followed(first), 9), (Basis::Journal(first), 11)] {
            let doubt = |run, since| doubt(reading(basis, 9, 9), Some(9), store(step, run, since));
            assert_eq!([doubt("first", None), doubt("second", Some(HEADER_MS))], [None, None]);
            for since in [None, Some(HEADER_MS + 1)] {
                assert_eq!(doubt("second", since), Some(Doubt::StoreHasRestarted));
            }
            assert_eq!(doubt("", None), Some(Doubt::StoreShowsNoRestarts));
        }
    }
}
