//! Runs a few seeds of each scenario. `.ci/run` runs a few hundred, and again with planted bugs.

use rayon::prelude::*;
use tidewater_sim::{Counters, Scenario, run};

fn pass(seeds: impl IntoIterator<Item = u64>) -> Counters {
    let play = |seed| run(seed).unwrap_or_else(|error| panic!("seed {seed}: {error:#}")).counters;
    Vec::from_iter(seeds).into_par_iter().map(play).collect::<Vec<_>>().into_iter().sum()
}

fn seeds_of(scenario: Scenario, count: usize) -> impl Iterator<Item = u64> {
    (0..).filter(move |seed| Scenario::of(*seed) == scenario).take(count)
}

#[test]
fn a_seed_replays_exactly_and_no_two_are_alike() {
    let [once, again] = [(); 2].map(|()| (5..10).into_par_iter().map(|seed| run(seed).unwrap()));
    let (once, again): (Vec<_>, Vec<_>) = (once.collect(), again.collect());
    assert_eq!(once, again);
    assert!(once.windows(2).all(|pair| pair[0].fingerprint != pair[1].fingerprint));
}

#[test]
fn after_any_faults_27_validators_and_one_relayer_deliver_everything() {
    let counters = pass(seeds_of(Scenario::RandomFaults, 16));
    for event in [
        "partitions",
        "crashes",
        "crashes inside a write or a sync",
        "failing journals",
        "empty disks",
        "stale disks",
        "rotations",
        "attacks: a skip",
        "attacks: one vote short",
        "attacks: one vote forged",
        "attacks: a forged lane under a BLS aggregate",
        "attacks: a forged lane under batch votes",
        "attacks: a badly signed transaction in a block",
        "deliveries that a block held in vain",
        "messages applied",
    ] {
        assert!(counters.of(event) > 0, "there were no {event}");
    }
}

#[test]
fn fourteen_twins_fork_a_lane_and_exactly_they_are_named() {
    assert!(pass(seeds_of(Scenario::Fork { twins: 14 }, 6)).of("rotations") > 0);
}

#[test]
fn thirteen_twins_cannot_fork_a_lane() {
    let counters = pass(seeds_of(Scenario::Fork { twins: 13 }, 6));
    assert!(counters.of("rotations") > 0 && counters.of("refusals to sign the other branch") > 0);
}

#[test]
fn a_handover_at_a_far_height_is_convicted_by_a_relayer_that_never_saw_it() {
    assert_eq!(pass(Scenario::FAR_HANDOVER_SEEDS.take(6)).of("usurpations"), 6);
}

#[test]
fn a_recovery_under_random_faults_loses_no_message_and_repeats_none() {
    assert_eq!(pass(Scenario::RECOVERY_SEEDS.take(6)).of("recoveries"), 6);
}

#[test]
fn a_ledger_joins_under_random_faults_and_its_lanes_lose_no_message() {
    // Two joins in five stop a ledger, and any change of traffic draws them anew. Few seeds can miss that.
    let counters = pass(Scenario::JOIN_SEEDS.take(16));
    assert_eq!(counters.of("joins"), 16);
    assert!(counters.of("ledgers that were down during a join") > 0);
    assert!(counters.of("messages to and from a newcomer") > 0);
}

#[test]
fn a_captured_ledger_costs_the_other_no_more_than_its_cap_and_frames_no_validator() {
    assert_eq!(pass(Scenario::CAPTURE_SEEDS.take(8)).of("captures"), 8);
}

#[test]
fn several_lost_disks_or_one_beside_a_byzantine_replica_fork_no_ledger() {
    let counters = pass(Scenario::LOST_DISK_SEEDS.take(100));
    for event in [
        "two lost disks",
        "three lost disks",
        "lost disks beside a Byzantine replica",
        "words of an operator",
    ] {
        assert!(counters.of(event) > 0, "there were no {event}");
    }
}

#[test]
fn no_byzantine_replica_halts_its_ledger_during_an_absence_of_any_length() {
    let counters = pass(Scenario::ABSENCE_SEEDS.take(24));
    for event in [
        "absences beside a replica that approves only its own blocks",
        "absences beside a replica that delays all decisions",
        "absences beside a replica that withholds its signatures",
        "absences longer than the retention",
        "absences after which blocks were pruned",
    ] {
        assert!(counters.of(event) > 0, "there were no {event}");
    }
}

#[test]
fn restores_of_both_kinds_of_ledger_create_no_money_lose_none_and_change_no_answer() {
    let counters = pass(Scenario::RESTORE_SEEDS.take(60));
    for event in [
        "restores of a reference ledger",
        "restores of a database",
        "replayed steps",
        "blocks from a mirror",
        "refusals to start",
        "starts with an operator's word",
        "moves",
        "moves after a power cut",
        "losses with a damaged journal",
        "losses with a journal that was rolled back",
        "losses with files from a backup",
        "rollbacks of a whole disk",
        "ledgers that only a newer copy could start",
        "crashes between a commit and its signature",
        "sends that a replay put back",
        "unposted credits",
        "repeated keys that paid nothing",
        "claims that were paid",
        "calls",
        "new accounts",
        "recoveries",
        "adoptions",
        "adoptions that skip an era",
        "successors of a database",
        "successors of a reference ledger",
        "entries of a succession",
        "exact second successions",
        "sends that a succession returned",
        "claims that a succession had paid back",
        "claims that a succession had dismissed",
    ] {
        assert!(counters.of(event) > 0, "there were no {event}");
    }
    // A fork beyond the fault model ends its run early.
    assert!(counters.of("runs whose last balances were checked") >= 45);
}

#[test]
fn a_seed_with_restores_replays_exactly() {
    let [once, again, other] = [0, 0, 1].map(|it| run(Scenario::RESTORE_SEEDS.start + it).unwrap());
    assert_eq!(once, again);
    assert_ne!(once.fingerprint, other.fingerprint);
}
