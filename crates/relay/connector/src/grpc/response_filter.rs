//! Sifts the replicas' lists of things that hold committees, before any is decoded.
//!
//! An item counts if f + 1 replicas list it, since then an honest one has it in its final state.
//! On one replica's word an item counts only if it proves itself. Keys are slow to decode,
//! so only a few small ones of those are read.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use tidewater_protocol::Decode;

use crate::replicas::Replicas;

/// How many items are read on one replica's word.
const LONE: usize = 4;

pub struct Testimony {
    witnesses: usize,
    /// The most keys in an item that is read on one replica's word.
    keys: usize,
}

impl Testimony {
    /// For the lists of `replicas`.
    pub fn of(replicas: &Replicas) -> Self {
        Self { witnesses: replicas.witnesses(), keys: 2 * replicas.genesis.committee.len() }
    }

    /// The items that f + 1 replicas list.
    pub fn confirmed<T: Decode>(&self, lists: &[Vec<Bytes>]) -> Vec<T> {
        self.confirmed_bytes(lists).into_iter().cloned().flat_map(T::from_bytes).collect()
    }

    /// The same, and a few more from each replica, for items that the caller can verify alone.
    pub fn candidates<T: Decode>(&self, lists: &[Vec<Bytes>]) -> Vec<T> {
        let confirmed = self.confirmed_bytes(lists);
        let lone =
            lists.iter().flat_map(|it| it.iter().filter(|it| !confirmed.contains(it)).take(LONE));
        let lone = lone.flat_map(|item| T::with_keys_up_to(self.keys, item.clone()));
        self.confirmed(lists).into_iter().chain(lone).collect()
    }

    fn confirmed_bytes<'a>(&self, lists: &'a [Vec<Bytes>]) -> BTreeSet<&'a Bytes> {
        let mut counts = BTreeMap::<&Bytes, usize>::new();
        for item in lists.iter().flat_map(BTreeSet::from_iter) {
            *counts.entry(item).or_default() += 1;
        }
        counts.into_iter().filter(|(_, count)| *count >= self.witnesses).map(|it| it.0).collect()
    }
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::testing::committee;
    use tidewater_protocol::{Committee, Encode, ValidatorInfo};

    use super::*;

    fn sift(lists: Vec<Vec<Bytes>>) -> Vec<Committee> {
        Testimony { witnesses: 2, keys: 8 }.confirmed(&lists)
    }

    fn altered(to: usize) -> Bytes {
        let identity = tidewater_protocol::testing::identity_key(100 + to as u16).verifying_key();
        let members = committee(0..4).members().to_vec().into_iter();
        Vec::from_iter(members.map(|it| ValidatorInfo { identity, ..it })).to_bytes()
    }

    #[test]
    fn a_liar_cannot_alter_a_committee_while_an_honest_replica_lags() {
        let truth = committee(0..4).to_bytes();
        assert_eq!(sift(vec![vec![altered(0)], vec![truth.clone()], vec![]]), []);
        assert_eq!(
            sift(vec![vec![altered(0)], vec![truth.clone()], vec![truth]]),
            [committee(0..4)]
        );
    }

    #[test]
    fn one_replica_is_not_believed_however_slow_the_others_are() {
        assert_eq!(sift(vec![vec![altered(0)], vec![]]), []);
        assert_eq!(sift(vec![vec![altered(0), altered(0)]]), []);
    }

    #[test]
    fn a_liar_gets_only_a_few_small_committees_decoded() {
        let sift =
            |lists: Vec<_>| Testimony { witnesses: 2, keys: 8 }.candidates::<Committee>(&lists);
        assert_eq!(sift(vec![(0..20).map(altered).collect()]).len(), LONE);
        assert_eq!(sift(vec![vec![committee(0..9).to_bytes()]]), []);
    }
}
