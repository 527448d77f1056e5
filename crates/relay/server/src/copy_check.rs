//! Whether a starting ledger's data is current, so that it may sign. No I/O.
//!
//! Replicas, agents and the simulation all decide that in [`Findings::is_current`]. It needs two things:
//! the [restore check](crate::restore_check) shows that nobody else knows of a later header, and a
//! [`Ground`] rules out one that nobody else has seen.

use tidewater_protocol::Era;

use crate::restore_check::{HeaderId, Polls, RestoreCheck};

/// A ledger's own reason to believe that its data has every header that it has signed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ground {
    /// Its own files prove it, or it is new.
    OwnFiles,
    /// An agent's files are a copy that ends at its high-water mark, and its operator has said that it is
    /// the last one. Neither would do alone: an old copy of every file has the same bytes as a move.
    ConfirmedMove,
    /// Only its operator says so.
    Word,
    /// There is none.
    None,
}

/// What the validators and the other ledgers know of a ledger's data.
#[derive(Clone, Debug, Default)]
pub struct Findings {
    /// See [`Polls::check`].
    pub check: RestoreCheck,
    /// Whether that check would pass if nothing were excused but a silent ledger, by the operator.
    pub permits_move: bool,
    /// See [`Polls::permit_word`].
    pub permits_word: bool,
    /// See [`Polls::may_testify`].
    pub may_testify: bool,
}

impl Findings {
    /// The findings on data whose next header will be in `era`, and which `has` certain headers.
    pub fn new(polls: &Polls, era: Era, has: impl Fn(HeaderId) -> bool) -> Self {
        let strict = Polls { waives_silence: false, is_forked: false, ..polls.clone() };
        Self {
            check: polls.check(era, &has),
            permits_move: match strict.check(era, &has) {
                RestoreCheck::Current => true,
                // A dead ledger can be marked as gone only once this one runs, and has closed its lanes.
                RestoreCheck::AwaitsLedgers(_) => polls.waives_silence,
                RestoreCheck::Undecided | RestoreCheck::Lacks(_) => false,
            },
            permits_word: polls.permit_word(era, &has),
            may_testify: polls.may_testify(era, &has),
        }
    }

    /// Whether the ledger may sign.
    pub fn is_current(&self, ground: Ground) -> bool {
        // No ground outweighs a later header.
        matches!(self.check, RestoreCheck::Current)
            && match ground {
                Ground::OwnFiles => true,
                // Validators that have moved too count as having lost their logs, so the ledgers are asked too.
                Ground::ConfirmedMove => self.permits_move,
                // A false word must meet validators that could refute it.
                Ground::Word => self.permits_word,
                Ground::None => false,
            }
    }
}

#[cfg(test)]
mod tests {
    use tidewater_connector::pb::Memory;
    use tidewater_protocol::{Digest, Height, LedgerId};

    use super::*;
    use crate::restore_check::{Poll, Report, Testimony};

    /// Which grounds count beside moved validators that have signed `height`, for data that ends at 5.
    fn counted(height: u64, silent: &[LedgerId], waives_silence: bool) -> [bool; 4] {
        let signed = HeaderId { era: Era(0), height: Height(height), digest: Digest::default() };
        let report =
            Report { signed: Some(signed), finality: None, retired: false, memory: Memory::Lost };
        let polls = Polls {
            own: Poll { reports: vec![report; 4], quorum: 3 },
            witnesses: Testimony { proofs: Vec::new(), silent: silent.into(), is_overdue: true },
            waives_silence,
            is_forked: false,
        };
        let findings = Findings::new(&polls, Era(0), |id| id.height.0 <= 5);
        [Ground::OwnFiles, Ground::ConfirmedMove, Ground::Word, Ground::None]
            .map(|it| findings.is_current(it))
    }

    #[test]
    fn beside_moved_validators_a_move_counts_once_every_ledger_answers_and_a_word_never() {
        assert_eq!(counted(5, &[], false), [true, true, false, false]);
        assert_eq!(counted(5, &[LedgerId(1)], false), [false; 4]);
        assert_eq!(counted(6, &[], false), [false; 4]);
    }

    #[test]
    fn the_setting_excuses_a_move_a_silent_ledger_and_never_a_later_vote() {
        assert_eq!(counted(5, &[LedgerId(1)], true), [true, true, false, false]);
        assert_eq!(counted(6, &[], true), [true, false, false, false]);
    }
}
