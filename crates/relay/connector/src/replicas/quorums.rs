//! The rules by which replicas' replies become a ledger's answer, when no reply proves itself. No I/O.
//!
//! At most f replicas lie, and any number may be stale. So f + 1 are enough for what stays true once
//! it is true, and "no" or "this is the newest" takes a quorum: any two quorums share an honest
//! replica, and a quorum signed whatever anybody was shown. With fewer the answer is
//! [`LedgerError::Unavailable`], which means "cannot tell" and must never be shown as a "no".

use super::ReplicaError;
use crate::LedgerError;
use tidewater_protocol::{faults, quorum};

/// The thresholds of one ledger.
#[derive(Clone, Copy)]
pub struct Quorums {
    /// The fewest replicas among which one is honest.
    pub witnesses: usize,
    /// The fewest replicas among which one is honest and has signed any given final block.
    pub quorum: usize,
}

impl Quorums {
    /// Returns the thresholds of a ledger with this many replicas.
    pub fn of(replicas: usize) -> Self {
        Self { witnesses: faults(replicas) + 1, quorum: quorum(replicas) }
    }

    /// The index of an answer that f + 1 replicas gave.
    pub fn agreed<T: PartialEq>(self, answers: &[T]) -> Option<usize> {
        let votes = |answer| answers.iter().filter(|other| *other == answer).count();
        answers.iter().position(|answer| votes(answer) >= self.witnesses)
    }

    /// The greatest number that f + 1 replicas have reached.
    pub fn reached(self, numbers: impl Iterator<Item = u64>) -> Option<u64> {
        let mut numbers = Vec::from_iter(numbers);
        numbers.sort_unstable();
        numbers.into_iter().nth_back(self.witnesses - 1)
    }

    /// The answer when no replica had what was asked for. Even "pruned" needs a quorum's replies,
    /// since it tells the asker to give up, and a silent replica may still have the record.
    pub fn absence(self, misses: &[ReplicaError]) -> LedgerError {
        let count =
            |kind: fn(&ReplicaError) -> bool| misses.iter().filter(|miss| kind(miss)).count();
        let not_yet = count(|miss| matches!(miss, ReplicaError::NotYet));
        let pruned = count(|miss| matches!(miss, ReplicaError::Pruned));
        if not_yet >= self.quorum {
            return LedgerError::NotYet;
        }
        if pruned >= self.witnesses && pruned + not_yet >= self.quorum {
            return LedgerError::Pruned;
        }
        let failure = misses.iter().find_map(|miss| match miss {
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
        for misses in [&[NotYet, NotYet][..], &[Pruned, Pruned], &[NotYet, NotYet, Pruned]] {
            assert!(matches!(four.absence(misses), LedgerError::Unavailable(_)), "{misses:?}");
        }
        assert_eq!(four.absence(&[NotYet, Pruned, NotYet, NotYet]), LedgerError::NotYet);
        assert_eq!(four.absence(&[Pruned, NotYet, Pruned]), LedgerError::Pruned);
    }
}
