//! A collector among 13 attackers, and among more.

use std::{ops::Range, time::Duration};

use tidewater_protocol::*;
use tidewater_validator::*;

use crate::world::*;

const ATTACKERS: Range<u16> = 0..13;
const HONEST: Range<u16> = 13..40;
const START: Duration = Duration::ZERO;

fn start() -> (History, VoteAggregator) {
    let genesis = genesis(40);
    let collector = VoteAggregator::new(&genesis, SOURCE, Epoch(0), genesis.committee.clone());
    (History::new(&genesis, SOURCE), collector)
}

fn next(history: &mut History) -> Checkpoint {
    history.send("true").header().checkpoint()
}

fn falsify(checkpoint: &Checkpoint) -> Checkpoint {
    Checkpoint { block: Digest::of(b"false"), ..checkpoint.clone() }
}

fn cast(collector: &mut VoteAggregator, checkpoint: &Checkpoint, seats: Range<u16>) {
    seats.for_each(|seat| collector.on_vote(ValidatorIndex(seat), vote(checkpoint, seat)));
}

fn garbage(checkpoint: &Checkpoint, seat: u16) -> Vote {
    vote_with(checkpoint, seat, &vote_key(1000 + seat))
}

fn certified(outcomes: &[Outcome]) -> Vec<&Checkpoint> {
    let certificates = outcomes.iter().filter_map(|outcome| match outcome {
        Outcome::Certified(certified) => Some(certified.checkpoint()),
        _ => None,
    });
    certificates.collect()
}

#[test]
fn twenty_six_votes_are_not_enough_however_often_they_are_sent() {
    let (mut history, mut collector) = start();
    let checkpoint = next(&mut history);
    cast(&mut collector, &checkpoint, 14..40);
    cast(&mut collector, &checkpoint, 14..40);
    assert!(collector.poll(START).is_empty());
    cast(&mut collector, &checkpoint, 13..14);
    assert_eq!(certified(&collector.poll(START)), [&checkpoint]);
}

/// Sui, Aptos.
#[test]
fn bad_votes_that_arrive_first_or_in_honest_names_shut_no_honest_validator_out() {
    let (mut history, mut collector) = start();
    let checkpoint = next(&mut history);
    for attacker in ATTACKERS {
        collector.on_vote(ValidatorIndex(attacker), garbage(&checkpoint, attacker));
        HONEST.for_each(|victim| {
            collector.on_vote(ValidatorIndex(attacker), garbage(&checkpoint, victim))
        });
    }
    let mut outcomes = Vec::new();
    for seat in HONEST {
        cast(&mut collector, &checkpoint, seat..seat + 1);
        outcomes.extend(collector.poll(START));
    }
    assert_eq!(certified(&outcomes), [&checkpoint]);
    assert!(collector.suspects().eq(ATTACKERS.map(ValidatorIndex)));
}

#[test]
fn a_suspect_is_not_heard_while_others_suffice_and_is_heard_once_it_is_needed() {
    let (mut history, mut collector) = start();
    let first = next(&mut history);
    collector.on_vote(ValidatorIndex(0), garbage(&first, 0));
    cast(&mut collector, &first, HONEST);
    assert_eq!(certified(&collector.poll(START)), [&first]);

    let second = next(&mut history);
    cast(&mut collector, &second, 0..27);
    assert!(collector.poll(START).is_empty());
    assert_eq!(collector.deadline(), Some(TIMERS.certificate_timeout));
    assert_eq!(certified(&collector.poll(TIMERS.certificate_timeout)), [&second]);
    assert_eq!((collector.suspects().count(), collector.deadline()), (0, None));
}

#[test]
fn floods_of_future_and_false_checkpoints_neither_evict_nor_shadow_honest_votes() {
    let (mut history, mut collector) = start();
    let checkpoint = next(&mut history);
    cast(&mut collector, &checkpoint, 14..40);
    let mut flood = vote(&checkpoint, 0);
    for (round, attacker) in (0..1000).flat_map(|round| ATTACKERS.map(move |seat| (round, seat))) {
        flood.signer = ValidatorIndex(attacker);
        flood.checkpoint.block = Digest::of(&round.to_bytes());
        for height in [checkpoint.height, Height(u64::MAX - round)] {
            flood.checkpoint.height = height;
            collector.on_vote(ValidatorIndex(attacker), flood.clone());
        }
    }
    assert!(collector.held() <= 26 + 13 * 128);
    assert!(certified(&collector.poll(START)).is_empty());

    cast(&mut collector, &checkpoint, 13..14);
    assert_eq!(certified(&collector.poll(START)), [&checkpoint]);
    assert_eq!(collector.deadline(), None, "thirteen cannot make it look stalled");
}

#[test]
fn votes_for_another_network_source_or_epoch_are_not_held() {
    let (mut history, mut collector) = start();
    let checkpoint = next(&mut history);
    for stray in [
        Checkpoint { network: NetworkId::default(), ..checkpoint.clone() },
        Checkpoint { source: DESTINATION, ..checkpoint.clone() },
        Checkpoint { epoch: Epoch(1), ..checkpoint.clone() },
        Checkpoint { applied: vec![0; 1000], ..checkpoint.clone() },
        Checkpoint { adopted: vec![Era(0); 1000], ..checkpoint.clone() },
    ] {
        cast(&mut collector, &stray, 0..41);
    }
    assert_eq!(collector.held(), 0);
}

#[test]
fn a_needed_validator_that_stays_far_behind_delays_certificates_and_does_not_stop_them() {
    const LAG: usize = 800;
    let genesis = genesis(4);
    let mut collector = VoteAggregator::new(&genesis, SOURCE, Epoch(0), genesis.committee.clone());
    let mut history = History::new(&genesis, SOURCE);
    let checkpoints = Vec::from_iter((0..3 * LAG).map(|_| next(&mut history)));
    let mut longest_wait = 0;
    for (index, checkpoint) in checkpoints.iter().enumerate() {
        cast(&mut collector, checkpoint, 0..2);
        let Some(behind) = index.checked_sub(LAG) else { continue };
        cast(&mut collector, &checkpoints[behind], 2..3);
        collector.poll(START);
        let certified = collector.height().unwrap_or_default().0 as usize;
        longest_wait = longest_wait.max(behind + 1 - certified);
    }
    assert!(longest_wait < LAG / 2, "{longest_wait} checkpoints in a row had no certificate");
    assert!(collector.held() <= 3 * 128);
}

#[test]
fn a_late_poll_certifies_only_the_highest() {
    let (mut history, mut collector) = start();
    let checkpoints = [(); 3].map(|()| next(&mut history));
    checkpoints.iter().for_each(|checkpoint| cast(&mut collector, checkpoint, HONEST));
    assert_eq!(certified(&collector.poll(START)), [&checkpoints[2]]);
}

#[test]
fn honest_validators_at_different_heights_are_told_to_line_up() {
    let (mut history, mut collector) = start();
    HONEST.for_each(|seat| cast(&mut collector, &next(&mut history), seat..seat + 1));
    assert!(collector.poll(START).is_empty());
    assert!(matches!(collector.poll(TIMERS.certificate_timeout)[..], [Outcome::Stalled]));
    assert!(matches!(collector.poll(2 * TIMERS.certificate_timeout)[..], [Outcome::Stalled]));
}

#[test]
fn each_equivocator_is_accused_once_and_a_lone_false_vote_never() {
    let (mut history, mut collector) = start();
    let mut accused = Vec::new();
    for _ in 0..5 {
        let checkpoint = next(&mut history);
        cast(&mut collector, &falsify(&checkpoint), 0..2);
        cast(&mut collector, &checkpoint, 1..40);
        for outcome in collector.poll(START) {
            if let Outcome::Equivocation(vote, _) = outcome {
                accused.push(vote.signer);
            }
        }
    }
    assert_eq!(accused, [ValidatorIndex(1)]);
}

#[test]
fn a_second_vote_with_a_bad_signature_accuses_nobody() {
    let (mut history, mut collector) = start();
    let checkpoint = next(&mut history);
    cast(&mut collector, &checkpoint, 0..1);
    collector.on_vote(ValidatorIndex(0), garbage(&falsify(&checkpoint), 0));
    assert!(collector.poll(START).is_empty());
}

#[test]
fn fourteen_twins_yield_two_certificates_that_share_exactly_them() {
    let (mut history, mut collector) = start();
    let checkpoint = next(&mut history);
    cast(&mut collector, &checkpoint, 0..27);
    collector.poll(START);
    cast(&mut collector, &falsify(&checkpoint), HONEST);
    let outcomes = collector.poll(START);
    let Some(Outcome::Fork(one, other)) = outcomes.first() else { panic!("{outcomes:?}") };
    let signers = one.certificate().signers.iter();
    assert!(
        signers
            .filter(|&seat| other.certificate().signers.contains(seat))
            .eq((13..27).map(ValidatorIndex))
    );
}

#[test]
fn votes_of_the_other_kind_neither_count_nor_spoil_a_certificate() {
    let bls = |checkpoint: &Checkpoint, seat| {
        Vote::sign(checkpoint.clone(), ValidatorIndex(seat), &vote_key(seat))
    };
    type Sign<'a> = &'a dyn Fn(&Checkpoint, u16) -> Vote;
    let kinds: [Sign; 2] = [&vote, &bls];
    let (mut history, mut collector) = start();
    for (honest, hostile) in [(0, 1), (1, 0)] {
        let checkpoint = next(&mut history);
        ATTACKERS.for_each(|seat| {
            collector.on_vote(ValidatorIndex(seat), kinds[hostile](&checkpoint, seat))
        });
        for seat in HONEST {
            assert!(collector.poll(START).is_empty());
            collector.on_vote(ValidatorIndex(seat), kinds[honest](&checkpoint, seat));
        }
        assert_eq!(certified(&collector.poll(START)), [&checkpoint]);
    }
}

#[test]
fn a_certificate_holds_only_a_quorum_of_batch_votes_and_prefers_the_commonest_batch() {
    let (mut history, mut collector) = start();
    let (checkpoint, other) = (next(&mut history), next(&mut history));
    cast(&mut collector, &checkpoint, ATTACKERS);
    for seat in HONEST {
        let batch = [checkpoint.clone(), other.clone()].map(|it| (it, ValidatorIndex(seat)));
        collector
            .on_vote(ValidatorIndex(seat), Vote::sign_batch(&batch, &vote_key(seat)).remove(0));
    }
    let outcomes = collector.poll(START);
    let [Outcome::Certified(certified)] = &outcomes[..] else { panic!("{outcomes:?}") };
    assert!(certified.certificate().signers.iter().eq(HONEST.map(ValidatorIndex)));
}
