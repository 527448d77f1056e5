//! A filter for replicas' lists of encoded items that contain committees, applied before decoding.
//!
//! An item that f + 1 replicas list is in an honest replica's final state. An item from fewer
//! replicas is useful only if the caller can verify it. BLS keys are slow to decode, so only a few
//! small items of that kind are decoded.

use bytes::Bytes;
use tidewater_protocol::Decode;

use crate::replicas::{Quorums, Replicas};

/// How many unconfirmed items are decoded from each replica.
const MAX_UNCONFIRMED: usize = 4;

pub struct ResponseFilter {
    quorums: Quorums,
    /// The most BLS keys in an unconfirmed item.
    keys: usize,
}

impl ResponseFilter {
    /// Creates the filter for one ledger.
    pub fn of(replicas: &Replicas) -> Self {
        Self { quorums: replicas.quorums, keys: 2 * replicas.genesis.committee.len() }
    }

    /// The items that f + 1 replicas list.
    pub fn confirmed<T: Decode>(&self, lists: &[Vec<Bytes>]) -> Vec<T> {
        self.quorums.confirmed_items(lists).into_iter().cloned().flat_map(T::from_bytes).collect()
    }

    /// Returns the confirmed items, and a few unconfirmed ones from each replica. The caller must
    /// verify them.
    pub fn candidates<T: Decode>(&self, lists: &[Vec<Bytes>]) -> Vec<T> {
        let confirmed = self.quorums.confirmed_items(lists);
        let lone = lists
            .iter()
            .flat_map(|it| it.iter().filter(|it| !confirmed.contains(it)).take(MAX_UNCONFIRMED));
        let lone = lone.flat_map(|item| T::with_keys_up_to(self.keys, item.clone()));
        self.confirmed(lists).into_iter().chain(lone).collect()
    }
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::testing::committee;
    use tidewater_protocol::{Committee, Encode};

    use super::*;

    fn filter_replies(lists: Vec<Vec<Bytes>>) -> Vec<Committee> {
        ResponseFilter { quorums: Quorums::of(4), keys: 8 }.confirmed(&lists)
    }

    fn altered(to: usize) -> Bytes {
        let identity = tidewater_protocol::testing::identity_key(100 + to as u16).verifying_key();
        let mut members = committee(0..4).members().to_vec();
        members[0].identity = identity;
        Committee::new(members).unwrap().to_bytes()
    }

    #[test]
    fn a_byzantine_replica_cannot_alter_a_committee_while_an_honest_replica_lags() {
        let truth = committee(0..4).to_bytes();
        assert_eq!(filter_replies(vec![vec![altered(0)], vec![truth.clone()], vec![]]), []);
        assert_eq!(
            filter_replies(vec![vec![altered(0)], vec![truth.clone()], vec![truth]]),
            [committee(0..4)]
        );
    }

    #[test]
    fn one_replica_is_not_believed_however_slow_the_others_are() {
        assert_eq!(filter_replies(vec![vec![altered(0)], vec![]]), []);
        assert_eq!(filter_replies(vec![vec![altered(0), altered(0)]]), []);
    }

    #[test]
    fn a_byzantine_replica_gets_only_a_few_small_committees_decoded() {
        let filter_replies = |lists: Vec<_>| {
            ResponseFilter { quorums: Quorums::of(4), keys: 8 }.candidates::<Committee>(&lists)
        };
        assert_eq!(filter_replies(vec![(0..20).map(altered).collect()]).len(), MAX_UNCONFIRMED);
        assert_eq!(filter_replies(vec![vec![committee(0..9).to_bytes()]]), []);
    }
}
