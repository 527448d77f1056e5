//! An aggregator among 13 attackers, and among more.

use std::{ops::Range, time::Duration};

use tidewater_aggregator::*;
use tidewater_protocol::*;

use crate::fixtures::*;

const ATTACKERS: Range<u16> = 0..13;
const HONEST: Range<u16> = 13..40;
const START: Duration = Duration::ZERO;

fn start() -> (History, VoteAggregator) {
    let genesis = genesis(40);
    let aggregator = VoteAggregator::new(&genesis, SOURCE, Epoch(0), genesis.committee.clone());
    (History::new(&genesis, SOURCE), aggregator)
}

fn next(history: &mut History) -> Checkpoint {
    history.send("true").header().checkpoint()
}

fn falsify(checkpoint: &Checkpoint) -> Checkpoint {
    Checkpoint { block: Digest::of(b"false"), ..checkpoint.clone() }
}

fn insert(aggregator: &mut VoteAggregator, checkpoint: &Checkpoint, signers: Range<u16>) {
    signers.for_each(|signer| aggregator.on_vote(ValidatorIndex(signer), vote(checkpoint, signer)));
}

fn garbage(checkpoint: &Checkpoint, signer: u16) -> Vote {
    vote_with(checkpoint, signer, &vote_key(1000 + signer))
}

fn certified(outcomes: &[AggregationOutcome]) -> Vec<&Checkpoint> {
    let certificates = outcomes.iter().filter_map(|outcome| match outcome {
        AggregationOutcome::Certified(certified) => Some(certified.checkpoint()),
        _ => None,
    });
    certificates.collect()
}

#[test]
fn twenty_six_votes_are_not_enough_however_often_they_are_sent() {
    let (mut history, mut aggregator) = start();
    let checkpoint = next(&mut history);
    insert(&mut aggregator, &checkpoint, 14..40);
    insert(&mut aggregator, &checkpoint, 14..40);
    assert!(aggregator.poll(START).is_empty());
    insert(&mut aggregator, &checkpoint, 13..14);
    assert_eq!(certified(&aggregator.poll(START)), [&checkpoint]);
}

/// Regression test for an attack that is known from Sui and Aptos.
#[test]
fn bad_votes_that_arrive_first_or_in_honest_names_shut_no_honest_validator_out() {
    let (mut history, mut aggregator) = start();
    let checkpoint = next(&mut history);
    for attacker in ATTACKERS {
        aggregator.on_vote(ValidatorIndex(attacker), garbage(&checkpoint, attacker));
        HONEST.for_each(|victim| {
            aggregator.on_vote(ValidatorIndex(attacker), garbage(&checkpoint, victim))
        });
    }
    let mut outcomes = Vec::new();
    for signer in HONEST {
        insert(&mut aggregator, &checkpoint, signer..signer + 1);
        outcomes.extend(aggregator.poll(START));
    }
    assert_eq!(certified(&outcomes), [&checkpoint]);
    assert!(aggregator.suspects().eq(ATTACKERS.map(ValidatorIndex)));
}

#[test]
fn a_suspect_is_not_heard_while_others_suffice_and_is_heard_once_it_is_needed() {
    let (mut history, mut aggregator) = start();
    let first = next(&mut history);
    aggregator.on_vote(ValidatorIndex(0), garbage(&first, 0));
    insert(&mut aggregator, &first, HONEST);
    assert_eq!(certified(&aggregator.poll(START)), [&first]);

    let second = next(&mut history);
    insert(&mut aggregator, &second, 0..27);
    assert!(aggregator.poll(START).is_empty());
    assert_eq!(aggregator.deadline(), Some(TIMERS.certificate_timeout));
    assert_eq!(certified(&aggregator.poll(TIMERS.certificate_timeout)), [&second]);
    assert_eq!((aggregator.suspects().count(), aggregator.deadline()), (0, None));
}

#[test]
fn floods_of_future_and_false_checkpoints_neither_evict_nor_shadow_honest_votes() {
    let (mut history, mut aggregator) = start();
    let checkpoint = next(&mut history);
    insert(&mut aggregator, &checkpoint, 14..40);
    let mut flood = vote(&checkpoint, 0);
    for (round, attacker) in
        (0..1000).flat_map(|round| ATTACKERS.map(move |signer| (round, signer)))
    {
        flood.signer = ValidatorIndex(attacker);
        flood.checkpoint.block = Digest::of(&round.to_bytes());
        for height in [checkpoint.height, Height(u64::MAX - round)] {
            flood.checkpoint.height = height;
            aggregator.on_vote(ValidatorIndex(attacker), flood.clone());
        }
    }
    assert!(aggregator.held() <= 26 + 13 * 128);
    assert!(certified(&aggregator.poll(START)).is_empty());

    insert(&mut aggregator, &checkpoint, 13..14);
    assert_eq!(certified(&aggregator.poll(START)), [&checkpoint]);
    assert_eq!(aggregator.deadline(), None, "thirteen cannot make it look stalled");
}

#[test]
fn votes_for_another_network_source_or_epoch_are_not_held() {
    let (mut history, mut aggregator) = start();
    let checkpoint = next(&mut history);
    for stray in [
        Checkpoint { network: NetworkId::default(), ..checkpoint.clone() },
        Checkpoint { source: DESTINATION, ..checkpoint.clone() },
        Checkpoint { epoch: Epoch(1), ..checkpoint.clone() },
        padded(&checkpoint, |it| it.applied = vec![it.applied[0]; 1000]),
        padded(&checkpoint, |it| it.adopted = vec![Era(0); 1000]),
    ] {
        insert(&mut aggregator, &stray, 0..41);
    }
    assert_eq!(aggregator.held(), 0);
}

#[test]
fn a_needed_validator_that_stays_far_behind_delays_certificates_and_does_not_stop_them() {
    const LAG: usize = 800;
    let genesis = genesis(4);
    let mut aggregator = VoteAggregator::new(&genesis, SOURCE, Epoch(0), genesis.committee.clone());
    let mut history = History::new(&genesis, SOURCE);
    let checkpoints = Vec::from_iter((0..3 * LAG).map(|_| next(&mut history)));
    let mut longest_wait = 0;
    for (index, checkpoint) in checkpoints.iter().enumerate() {
        insert(&mut aggregator, checkpoint, 0..2);
        let Some(behind) = index.checked_sub(LAG) else { continue };
        insert(&mut aggregator, &checkpoints[behind], 2..3);
        aggregator.poll(START);
        let certified = aggregator.height().unwrap_or_default().0 as usize;
        longest_wait = longest_wait.max(behind + 1 - certified);
    }
    assert!(longest_wait < LAG / 2, "{longest_wait} checkpoints in a row had no certificate");
    assert!(aggregator.held() <= 3 * 128);
}

#[test]
fn a_late_poll_certifies_only_the_highest() {
    let (mut history, mut aggregator) = start();
    let checkpoints = [(); 3].map(|()| next(&mut history));
    checkpoints.iter().for_each(|checkpoint| insert(&mut aggregator, checkpoint, HONEST));
    assert_eq!(certified(&aggregator.poll(START)), [&checkpoints[2]]);
}

#[test]
fn honest_validators_at_different_heights_are_told_to_line_up() {
    let (mut history, mut aggregator) = start();
    HONEST.for_each(|signer| insert(&mut aggregator, &next(&mut history), signer..signer + 1));
    assert!(aggregator.poll(START).is_empty());
    assert!(matches!(
        aggregator.poll(TIMERS.certificate_timeout)[..],
        [AggregationOutcome::Stalled]
    ));
    assert!(matches!(
        aggregator.poll(2 * TIMERS.certificate_timeout)[..],
        [AggregationOutcome::Stalled]
    ));
}

#[test]
fn each_equivocator_is_accused_once_and_a_lone_false_vote_never() {
    let (mut history, mut aggregator) = start();
    let mut accused = Vec::new();
    for _ in 0..5 {
        let checkpoint = next(&mut history);
        insert(&mut aggregator, &falsify(&checkpoint), 0..2);
        insert(&mut aggregator, &checkpoint, 1..40);
        for outcome in aggregator.poll(START) {
            if let AggregationOutcome::Equivocation(vote, _) = outcome {
                accused.push(vote.signer);
            }
        }
    }
    assert_eq!(accused, [ValidatorIndex(1)]);
}

#[test]
fn a_second_vote_with_a_bad_signature_accuses_nobody() {
    let (mut history, mut aggregator) = start();
    let checkpoint = next(&mut history);
    insert(&mut aggregator, &checkpoint, 0..1);
    aggregator.on_vote(ValidatorIndex(0), garbage(&falsify(&checkpoint), 0));
    assert!(aggregator.poll(START).is_empty());
}

#[test]
fn an_invalid_pair_only_delays_the_check_of_the_next_even_if_a_flood_follows() {
    let (mut history, mut aggregator) = start();
    let (first, second) = (next(&mut history), next(&mut history));
    insert(&mut aggregator, &first, 0..1);
    aggregator.on_vote(ValidatorIndex(0), garbage(&falsify(&first), 0));
    assert!(aggregator.poll(START).is_empty());

    insert(&mut aggregator, &second, 0..1);
    insert(&mut aggregator, &falsify(&second), 0..1);
    let mut flood = vote(&second, 0);
    for height in 1000..2000 {
        flood.checkpoint.height = Height(height);
        aggregator.on_vote(ValidatorIndex(0), flood.clone());
    }
    assert!(!aggregator.needs_poll() && aggregator.poll(START).is_empty());
    let outcomes = aggregator.poll(aggregator.deadline().unwrap());
    assert!(matches!(outcomes[..], [AggregationOutcome::Equivocation(..)]), "{outcomes:?}");
}

#[test]
fn an_equivocator_is_named_although_an_invalid_pair_waits_before_its_valid_one() {
    let (mut history, mut aggregator) = start();
    for _ in 0..2 {
        let decoy = next(&mut history);
        insert(&mut aggregator, &decoy, 0..1);
        aggregator.on_vote(ValidatorIndex(0), garbage(&falsify(&decoy), 0));
        assert!(aggregator.poll(START).is_empty());
    }
    let checkpoint = next(&mut history);
    insert(&mut aggregator, &checkpoint, 0..1);
    insert(&mut aggregator, &falsify(&checkpoint), 0..1);
    let mut outcomes = (1..60).flat_map(|it| aggregator.poll(Duration::from_secs(it)));
    assert!(
        outcomes.any(|it| matches!(it, AggregationOutcome::Equivocation(..))),
        "it stays unnamed"
    );
}

/// The validators that a minute of polls names.
fn named(aggregator: &mut VoteAggregator) -> Vec<ValidatorIndex> {
    let outcomes = (0..60).flat_map(|it| aggregator.poll(Duration::from_secs(it)));
    let signer = |outcome| match outcome {
        AggregationOutcome::Equivocation(one, other) => {
            let genesis = genesis(40);
            let found = Evidence::find(&genesis, one.clone(), other, Some(&genesis.committee), &[]);
            found.map(|_| one.signer)
        }
        _ => None,
    };
    outcomes.filter_map(signer).collect()
}

#[test]
fn votes_that_conflict_at_different_heights_name_their_signer_in_any_order() {
    let (mut history, mut aggregator) = start();
    let [first, between, last] = [(); 3].map(|()| next(&mut history));
    // Its lane is shorter than that of `first`.
    let shrunk = Checkpoint { height: last.height.next(), ..first.clone() };
    for (signer, votes) in
        [(0, [&between, &shrunk]), (1, [&shrunk, &between]), (2, [&last, &first])]
    {
        votes.into_iter().for_each(|it| insert(&mut aggregator, it, signer..signer + 1));
    }
    aggregator.on_vote(ValidatorIndex(3), garbage(&last, 3));
    insert(&mut aggregator, &between, 3..4);
    insert(&mut aggregator, &shrunk, 3..4);
    assert_eq!(named(&mut aggregator), [0, 1, 3].map(ValidatorIndex));
}

#[test]
fn conflicting_votes_behind_a_flood_of_invalid_pairs_are_named_or_not_kept() {
    for decoys in 0..40 {
        let (mut history, mut aggregator) = start();
        for _ in 0..decoys {
            let decoy = next(&mut history);
            insert(&mut aggregator, &decoy, 0..1);
            aggregator.on_vote(ValidatorIndex(0), garbage(&falsify(&decoy), 0));
            aggregator.poll(START);
        }
        let checkpoint = next(&mut history);
        insert(&mut aggregator, &checkpoint, 0..1);
        insert(&mut aggregator, &falsify(&checkpoint), 0..1);
        let is_named = named(&mut aggregator).len() == 1;
        let kept = aggregator.voters_at(checkpoint.height).count();
        assert!(is_named || (decoys > 7 && kept == 0), "unnamed behind {decoys} decoys");
    }
}

#[test]
fn fourteen_twins_yield_two_certificates_that_share_exactly_them() {
    let (mut history, mut aggregator) = start();
    let checkpoint = next(&mut history);
    insert(&mut aggregator, &checkpoint, 0..27);
    aggregator.poll(START);
    insert(&mut aggregator, &falsify(&checkpoint), HONEST);
    let outcomes = aggregator.poll(START);
    let Some(AggregationOutcome::Fork(one, other)) = outcomes.first() else {
        panic!("{outcomes:?}")
    };
    let signers = one.certificate().signers.iter();
    assert!(
        signers
            .filter(|&signer| other.certificate().signers.contains(signer))
            .eq((13..27).map(ValidatorIndex))
    );
}

#[test]
fn votes_of_the_other_kind_neither_count_nor_spoil_a_certificate() {
    let bls = |checkpoint: &Checkpoint, signer| {
        Vote::sign(checkpoint.clone(), ValidatorIndex(signer), &vote_key(signer))
    };
    type Sign<'a> = &'a dyn Fn(&Checkpoint, u16) -> Vote;
    let kinds: [Sign; 2] = [&vote, &bls];
    let (mut history, mut aggregator) = start();
    for (honest, hostile) in [(0, 1), (1, 0)] {
        let checkpoint = next(&mut history);
        ATTACKERS.for_each(|signer| {
            aggregator.on_vote(ValidatorIndex(signer), kinds[hostile](&checkpoint, signer))
        });
        for signer in HONEST {
            assert!(aggregator.poll(START).is_empty());
            aggregator.on_vote(ValidatorIndex(signer), kinds[honest](&checkpoint, signer));
        }
        assert_eq!(certified(&aggregator.poll(START)), [&checkpoint]);
    }
}

#[test]
fn a_certificate_holds_only_a_quorum_of_batch_votes_and_prefers_the_commonest_batch() {
    let (mut history, mut aggregator) = start();
    let (checkpoint, other) = (next(&mut history), next(&mut history));
    insert(&mut aggregator, &checkpoint, ATTACKERS);
    for signer in HONEST {
        let batch = [checkpoint.clone(), other.clone()].map(|it| (it, ValidatorIndex(signer)));
        aggregator
            .on_vote(ValidatorIndex(signer), Vote::sign_batch(&batch, &vote_key(signer)).remove(0));
    }
    let outcomes = aggregator.poll(START);
    let [AggregationOutcome::Certified(certified)] = &outcomes[..] else { panic!("{outcomes:?}") };
    assert!(certified.certificate().signers.iter().eq(HONEST.map(ValidatorIndex)));
}

fn padded(checkpoint: &Checkpoint, pad: fn(&mut RowLists)) -> Checkpoint {
    let mut padded = checkpoint.clone();
    padded.edit_rows(pad);
    padded
}

#[test]
fn an_offender_on_another_source_is_set_aside_until_its_valid_vote_is_needed() {
    let (network, source) = (testing::Testnet::new(4, 2), LedgerId(0));
    let (committee, checkpoint) =
        (&network.genesis.committee, network.source(source).cut().checkpoint());
    let mut aggregator = VoteAggregator::new(&network.genesis, source, Epoch(0), committee.clone());
    let offenders = [committee.members()[0].identity].into();
    aggregator.distrust(&offenders);
    for signer in 0..3 {
        aggregator.on_vote(ValidatorIndex(signer), testing::vote(&checkpoint, committee, signer));
    }
    assert!(aggregator.poll(Duration::ZERO).is_empty());
    aggregator.poll(aggregator.deadline().unwrap());
    aggregator.distrust(&offenders);
    assert_eq!((aggregator.height(), aggregator.suspects().count()), (Some(checkpoint.height), 0));
}

#[test]
fn a_validator_that_was_just_caught_on_one_source_costs_no_pairing_on_another() {
    let network = testing::Testnet::new(4, 2);
    let committee = &network.genesis.committee;
    let stalled = |source, recent: &_| {
        let checkpoint = network.source(source).cut().checkpoint();
        let mut aggregator =
            VoteAggregator::new(&network.genesis, source, Epoch(0), committee.clone());
        aggregator.distrust(&[committee.members()[0].identity].into());
        aggregator.shun(recent);
        for (signer, key) in [(0, 3), (1, 1), (2, 2)] {
            let signer = ValidatorIndex(signer);
            aggregator.on_vote(signer, Vote::sign(checkpoint.clone(), signer, &vote_key(key)));
        }
        aggregator.poll(Duration::ZERO);
        aggregator.poll(aggregator.deadline().unwrap());
        aggregator
    };
    let caught = stalled(LedgerId(0), &[].into()).take_caught();
    let mut other = stalled(LedgerId(1), &caught);
    assert_eq!((caught.len(), other.take_caught().len()), (1, 0));
    other.shun(&[].into());
    other.poll(other.deadline().unwrap());
    assert_eq!(other.take_caught(), caught);
}
