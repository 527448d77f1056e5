//! Whether an agent knows the newest header that its ledger has signed. No I/O.
//!
//! If it does, a store that has that header is whole. If it does not, only its operator's word can
//! stand in, and only beside a quorum of validators that have their own logs.

use std::fmt;

use tidewater_protocol::{Digest, Era, Height};

/// What shows that no header was signed after those that the agent knows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Proof {
    /// The agent's own files are current, or the ledger is new.
    OwnFiles,
    /// The operator has said that the store is current.
    Word,
    /// Nothing, for this reason.
    None(Doubt),
}

impl Proof {
    /// The proof of an agent whose files leave this `doubt`.
    pub fn of(doubt: Option<Doubt>, has_word: impl FnOnce() -> bool) -> Self {
        match doubt {
            None => Self::OwnFiles,
            Some(_) if has_word() => Self::Word,
            Some(doubt) => Self::None(doubt),
        }
    }

    /// Whether a store that has passed the restore check is whole. `permits_word` says whether a quorum
    /// of validators with their own logs know no later header.
    pub fn shows_whole(self, lacks_journal_step: bool, permits_word: bool) -> bool {
        match self {
            // No word overrides a later header.
            _ if lacks_journal_step => false,
            Self::OwnFiles => true,
            Self::Word => permits_word,
            Self::None(_) => false,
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
    /// The journal is missing, damaged or rolled back.
    JournalIsBehind,
    /// A standby may lack the last headers, and the store may have lost them in a restart.
    StoreHasRestarted,
    /// A standby may lack the last headers, and the connector does not say whether the store has restarted.
    StoreShowsNoRestarts,
}

impl fmt::Display for Doubt {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Missing => "is missing",
            Self::Copy => "is a copy",
            Self::JournalIsBehind => "is ahead of the journal",
            Self::StoreHasRestarted => "was filled by a standby before the store last started",
            Self::StoreShowsNoRestarts => {
                "was filled by a standby, and the store shows no restarts"
            }
        })
    }
}

/// A digest of `StoreStatus.run`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Run(pub [u8; 8]);

impl Run {
    /// The run of a store that did not answer, or that shows no restarts.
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
    /// Each was synced to the journal, so a power cut may have left the file behind it.
    Journal,
    /// A standby copied them from the active agent, during this run of the store.
    Followed(Run),
}

/// What `last_signed` and its high-water mark say.
#[derive(Clone, Copy, Debug)]
pub struct Reading {
    /// Whether the file was sealed as another.
    pub is_copy: bool,
    pub basis: Basis,
    /// The position of the file's newest header.
    pub newest: (Era, Height),
    pub mark: (Era, Height),
}

/// What is known of the store.
#[derive(Clone, Copy, Debug)]
pub struct Store {
    pub run: Option<Run>,
    /// Whether each commit waits for a synchronous standby, so that a failover loses no step.
    pub has_standby: bool,
}

/// Why the agent may not know its newest header, given the last step of its journal.
pub fn doubt(reading: Option<Reading>, journal_step: Option<u64>, store: Store) -> Option<Doubt> {
    let Some(Reading { is_copy, basis, newest, mark }) = reading else {
        return Some(Doubt::Missing);
    };
    let in_journal = (newest.0, Height(journal_step.unwrap_or(0)));
    match basis {
        _ if is_copy => Some(Doubt::Copy),
        // The file and the mark were written after the journal's sync, so it cannot be behind them.
        Basis::Journal => (in_journal < newest.max(mark)).then_some(Doubt::JournalIsBehind),
        _ if newest < mark => Some(Doubt::Copy),
        Basis::Followed(_) if !store.has_standby && store.run.is_none() => {
            Some(Doubt::StoreShowsNoRestarts)
        }
        Basis::Followed(run)
            if !store.has_standby && (store.run != Some(run) || run == Run::UNKNOWN) =>
        {
            Some(Doubt::StoreHasRestarted)
        }
        Basis::Synced | Basis::Followed(_) => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LONE: Store = Store { run: None, has_standby: false };

    fn reading(basis: Basis, newest: u64, mark: u64) -> Option<Reading> {
        let [newest, mark] = [newest, mark].map(|it| (Era(1), Height(it)));
        Some(Reading { is_copy: false, basis, newest, mark })
    }

    #[test]
    fn a_power_cut_needs_no_word_and_a_journal_that_was_rolled_back_does() {
        for (newest, mark) in [(9, 9), (5, 9), (9, 5), (5, 5)] {
            assert_eq!(doubt(reading(Basis::Journal, newest, mark), Some(9), LONE), None);
            let rolled_back = doubt(reading(Basis::Journal, newest, mark), Some(4), LONE);
            assert_eq!(rolled_back, Some(Doubt::JournalIsBehind));
        }
        let with_the_file = doubt(reading(Basis::Journal, 5, 9), Some(5), LONE);
        assert_eq!(with_the_file, Some(Doubt::JournalIsBehind));
    }

    #[test]
    fn the_file_of_an_earlier_release_needs_no_journal() {
        assert_eq!(doubt(reading(Basis::Synced, 9, 9), None, LONE), None);
    }

    #[test]
    fn a_standby_needs_a_word_only_after_a_restart_of_a_store_without_a_second_copy() {
        let followed = reading(Basis::Followed(Run::of("first").unwrap()), 9, 9);
        let doubt =
            |run, has_standby| doubt(followed, None, Store { run: Run::of(run), has_standby });
        assert_eq!([doubt("first", false), doubt("second", true)], [None, None]);
        assert_eq!(doubt("second", false), Some(Doubt::StoreHasRestarted));
    }
}
