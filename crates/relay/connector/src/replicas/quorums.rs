//! The rules that combine replicas' replies when no reply carries a proof. No I/O.
//!
//! At most f replicas are Byzantine, and any number may be stale. So f + 1 replies establish a fact
//! that stays true once it is true. "No" and "this is the newest" need a quorum, because a quorum
//! signed every final block and any two quorums share an honest replica. With fewer replies the
//! answer is [`LedgerError::Unavailable`], which means "cannot tell" and must never be shown as
//! "no".
//!
//! Every decision of the connector and the SDK that rests on a number of replies is made here. A
//! ledger with fewer than four replicas has f = 0, so each of its replicas is believed.

use std::collections::{BTreeMap, BTreeSet};

use super::ReplicaError;
use crate::LedgerError;
use tidewater_protocol::{faults, quorum};

/// The thresholds of one ledger.
#[derive(Clone, Copy)]
pub struct Quorums {
    /// f + 1: the fewest replicas among which one is honest.
    weak_quorum: usize,
    /// The fewest replicas among which one is honest and has signed any given final block.
    quorum: usize,
}

impl Quorums {
    /// Returns the thresholds of a ledger with this many replicas.
    pub fn of(replicas: usize) -> Self {
        Self { weak_quorum: faults(replicas) + 1, quorum: quorum(replicas) }
    }

    /// How many replicas to ask so that one of them is honest.
    pub fn fewest_to_ask(self) -> usize {
        self.weak_quorum
    }

    /// Whether this many replicas include an honest one, which confirms what they all say.
    pub fn confirms(self, count: usize) -> bool {
        count >= self.weak_quorum
    }

    /// Whether the last of this many equal replies is the one that confirmed them.
    pub fn newly_confirms(self, count: usize) -> bool {
        count == self.weak_quorum
    }

    /// Whether this many replicas can say "no" or "this is the newest". The others are then too few
    /// to confirm anything.
    pub fn is_quorum(self, count: usize) -> bool {
        count >= self.quorum
    }

    /// The items that f + 1 replicas list. An item counts once in each list.
    pub fn confirmed_items<T: Ord>(self, lists: &[Vec<T>]) -> BTreeSet<&T> {
        let mut counts = BTreeMap::<&T, usize>::new();
        for item in lists.iter().flat_map(BTreeSet::from_iter) {
            *counts.entry(item).or_default() += 1;
        }
        counts.into_iter().filter(|(_, count)| self.confirms(*count)).map(|it| it.0).collect()
    }

    /// The index of an answer that f + 1 replicas gave.
    pub fn agreed<T: PartialEq>(self, answers: &[T]) -> Option<usize> {
        let votes = |answer| answers.iter().filter(|other| *other == answer).count();
        answers.iter().position(|answer| votes(answer) >= self.weak_quorum)
    }

    /// A number that f + 1 of `numbers` reach and f + 1 do not exceed, so that it lies between two
    /// honest ones. Any 2f + 1 numbers have one.
    pub fn bracketed(self, numbers: impl Iterator<Item = u64> + Clone) -> Option<u64> {
        let reached = self.reached(numbers.clone())?;
        self.confirms(numbers.filter(|number| *number <= reached).count()).then_some(reached)
    }

    /// The greatest number that f + 1 replicas have reached.
    pub fn reached(self, numbers: impl Iterator<Item = u64>) -> Option<u64> {
        let mut numbers = Vec::from_iter(numbers);
        numbers.sort_unstable();
        numbers.into_iter().nth_back(self.weak_quorum - 1)
    }

    /// Like [`reached`](Self::reached), but the result falls below `previous` only if a quorum
    /// reports less, as after a governance recovery.
    pub fn reached_since(
        self,
        previous: u64,
        numbers: impl Iterator<Item = u64> + Clone,
    ) -> Option<u64> {
        let has_fallen = self.is_quorum(numbers.clone().filter(|it| *it < previous).count());
        self.reached(numbers)
            .map(|reached| if has_fallen { reached } else { reached.max(previous) })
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
        // A refusal tells an operator which key to list, so an honest replica must have said the same.
        let refusals = Vec::from_iter(errors.iter().filter_map(|error| match error {
            ReplicaError::Refused(why) => Some(why),
            _ => None,
        }));
        if let Some(index) = self.agreed(&refusals) {
            return LedgerError::Refused(refusals[index].clone());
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
    fn a_single_replica_decides_alone_and_its_silence_decides_nothing() {
        let one = Quorums::of(1);
        assert!(one.confirms(1) && one.newly_confirms(1) && one.is_quorum(1));
        assert!(!one.confirms(0) && !one.is_quorum(0));
        assert_eq!(one.agreed(&["answer"]), Some(0));
        assert_eq!(one.confirmed_items(&[vec![7]]), BTreeSet::from([&7]));
        assert_eq!(one.reached_since(9, [4].into_iter()), Some(4));
        assert_eq!(one.reached_since(9, [].into_iter()), None);
        assert_eq!(one.absence(&[NotYet]), LedgerError::NotYet);
        assert_eq!(one.absence(&[Pruned]), LedgerError::Pruned);
        assert!(matches!(one.absence(&[]), LedgerError::Unavailable(_)));
    }

    #[test]
    fn one_replica_can_neither_raise_nor_lower_a_bracketed_number() {
        let bracketed = |numbers: &[u64]| Quorums::of(4).bracketed(numbers.iter().copied());
        assert_eq!(
            [bracketed(&[9]), bracketed(&[0, 9]), bracketed(&[9, 9])],
            [None, None, Some(9)]
        );
        assert_eq!([bracketed(&[0, 8, 9]), bracketed(&[8, 9, u64::MAX])], [Some(8), Some(9)]);
    }

    #[test]
    fn one_replica_can_neither_refuse_a_read_nor_say_which_key_to_list() {
        let [lie, truth] = ["list my key", "list yours"].map(|it| ReplicaError::Refused(it.into()));
        let absence = |errors: &[ReplicaError]| Quorums::of(4).absence(errors);
        assert!(matches!(absence(&[lie.clone(), NotYet]), LedgerError::Unavailable(_)));
        assert_eq!(
            absence(&[lie, truth.clone(), truth]),
            LedgerError::Refused("list yours".into())
        );
    }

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
