//! The canonical encoding, message batches and the text form of ids.

use std::collections::{BTreeMap, BTreeSet};

use proptest::prelude::*;
use tidewater_protocol::testing::fuzz::LANE;
use tidewater_protocol::testing::{identity_key, vote_key};
use tidewater_protocol::*;

#[test]
fn maps_and_sets_have_one_order() {
    let unsorted = vec![(2u8, 0u8), (1, 0)].to_bytes();
    assert!(matches!(BTreeMap::<u8, u8>::from_bytes(unsorted), Err(DecodeError::Invalid(_))));
    let repeated = vec![1u8, 1].to_bytes();
    assert!(matches!(BTreeSet::<u8>::from_bytes(repeated), Err(DecodeError::Invalid(_))));
}

#[test]
fn a_truth_value_has_one_spelling() {
    assert_eq!(bool::from_bytes(2u8.to_bytes()), Err(DecodeError::UnknownTag(2)));
    assert_eq!(Option::<u8>::from_bytes([2u8, 0].to_bytes()), Err(DecodeError::UnknownTag(2)));
}

#[test]
fn a_body_may_have_64_kib_and_no_more() {
    let run = |len| MessageBatch::from_packed(LANE, Sequence(0), vec![0u8; len].to_bytes());
    assert_eq!(run(MAX_BODY).unwrap().len(), 1);
    assert_eq!(
        run(MAX_BODY + 1),
        Err(DecodeError::TooLong { found: MAX_BODY + 1, limit: MAX_BODY })
    );
}

#[test]
fn a_message_has_a_name_that_can_be_typed() {
    let id: MessageId = "0/1/17".parse().unwrap();
    assert_eq!((id.lane, id.sequence, id.to_string()), (LANE, Sequence(17), "0/1/17".into()));
    for wrong in ["", "0/1", "0/1/2/3", "0/65536/1", "a/b/c", "0/1/-1"] {
        assert!(wrong.parse::<MessageId>().is_err(), "{wrong}");
    }
}

#[test]
fn secret_keys_are_never_printed() {
    let (vote, identity) = (vote_key(0), identity_key(0));
    let printed = format!("{vote:?} {identity:?}");
    assert!(!printed.contains(&hex::encode(&vote.scalar()[..4])));
    assert!(!printed.contains(&hex::encode(&identity.seed()[..4])));
}

#[test]
fn a_reader_checks_no_more_keys_than_it_has_time_for() {
    let bytes = vec![testing::committee(0..4); 2].to_bytes();
    assert!(Vec::<Committee>::with_keys_up_to(8, bytes.clone()).is_ok());
    assert_eq!(Vec::<Committee>::with_keys_up_to(7, bytes), Err(DecodeError::TooManyKeys));
}

proptest! {
    #[test]
    fn a_run_splits_anywhere_and_keeps_its_messages(
        bodies in prop::collection::vec(prop::collection::vec(any::<u8>(), 0..20), 0..20),
        first in 0..20u64,
        middle in 0..50u64,
    ) {
        let mut run = MessageBatchBuilder::new(LANE, Sequence(first));
        let pushed: Vec<_> = bodies.iter().map(|body| (run.push(body), &body[..])).collect();
        let run = MessageBatch::from_bytes(run.finish().to_bytes()).unwrap();
        let (before, after) = run.split_at(Sequence(middle));
        prop_assert_eq!(before.iter().chain(after.iter()).collect::<Vec<_>>(), pushed);
        prop_assert!(before.iter().all(|(sequence, _)| sequence.0 < middle));
        prop_assert!(after.iter().all(|(sequence, _)| sequence.0 >= middle));
    }

    #[test]
    fn a_leaf_is_the_hash_of_the_name_and_the_body(source: u16, destination: u16, sequence: u64, body: Vec<u8>) {
        let lane = Lane { source: LedgerId(source), destination: LedgerId(destination) };
        let id = MessageId { lane, sequence: Sequence(sequence) };
        prop_assert_eq!(id.leaf_hash(&body), leaf_hash(&[&id.to_bytes()[..], &body].concat()));
    }
}
