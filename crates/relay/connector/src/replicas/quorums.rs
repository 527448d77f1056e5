//! The rules that combine replicas' replies when no reply carries a proof. No I/O.
//!
//! At most f replicas are Byzantine, and any number may be stale. So f + 1 replies establish a fact
//! that stays true once it is true. "No" and "this is the newest" need a quorum, because a quorum
//! signed every final block and any two quorums share an honest replica. With fewer replies the
//! answer is [`LedgerError::Unavailable`], which means "cannot tell" and must never be shown as
//! "no".

use super::ReplicaError;
use crate::LedgerError;
use tidewater_protocol::{faults, quorum};

/// The thresholds of one ledger.
#[derive(Clone, Copy)]
pub struct Quorums {
    /// f + 1: the fewest replicas among which one is honest.
    pub weak_quorum: usize,
    /// The fewest replicas among which one is honest and has signed any given final block.
    pub quorum: usize,
}

impl Quorums {
    /// Returns the thresholds of a ledger with this many replicas.
    pub fn of(replicas: usize) -> Self {
        Self { weak_quorum: faults(replicas) + 1, quorum: quorum(replicas) }
    }

    /// The index of an answer that f + 1 replicas gave.
    pub fn agreed<T: PartialEq>(self, answers: &[T]) -> Option<usize> {
        let votes = |answer| answers.iter().filter(|other| *other == answer).count();
        answers.iter().position(|answer| votes(answer) >= self.weak_quorum)
    }

    /// The greatest number that f + 1 replicas have reached.
    pub fn reached(self, numbers: impl Iterator<Item = u64>) -> Option<u64> {
        let mut numbers = Vec::from_iter(numbers);
        numbers.sort_unstable();
        numbers.into_iter().nth_back(self.weak_quorum - 1)
    }

    /// Combines the errors when no replica had what was asked for. Even "pruned" needs replies from
    /// a quorum, since it tells the caller to give up, and a silent replica may still have the
    /// record.
    pub fn absence(self, errors: &[ReplicaError]) -> LedgerError {
        let count =
            |kind: fn(&ReplicaError) -> bool| errors.iter().filter(|error| kind(error)).count();
        let not_yet = count(|error| matches!(error, ReplicaError::NotYet));
        let pruned = count(|error| matches!(error, ReplicaError::Pruned));
        if not_yet >= self.quorum {
            return LedgerError::NotYet;
        }
        if pruned >= self.weak_quorum && pruned + not_yet >= self.quorum {
            return LedgerError::Pruned;
        }
        let failure = errors.iter().find_map(|error| match error {
            ReplicaError::Failed(why) => Some(why.clone()),
            _ => None,
        });
        LedgerError::Unavailable(failure.unwrap_or_else(|| "too few replicas answer".into()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use ReplicaError::{NotYet, Pruned};

    #[test]
    fn half_of_a_ledger_can_say_neither_no_nor_too_old() {
        let four = Quorums::of(4);
        for errors in [&[NotYet, NotYet][..], &[Pruned, Pruned], &[NotYet, NotYet, Pruned]] {
            assert!(matches!(four.absence(errors), LedgerError::Unavailable(_)), "{errors:?}");
        }
        assert_eq!(four.absence(&[NotYet, Pruned, NotYet, NotYet]), LedgerError::NotYet);
        assert_eq!(four.absence(&[Pruned, NotYet, Pruned]), LedgerError::Pruned);
    }
}
