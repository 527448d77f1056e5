//! What a validator signs and declines, on true and on forked sources.

use std::time::Duration;

use tidewater_committee::*;
use tidewater_proof::*;
use tidewater_wire::{AwaitedHandover, Handovers};

use crate::{
    journal::{Core, Disk},
    world::*,
};

fn start() -> (History, Core, Disk) {
    let (genesis, disk) = (genesis(4), Disk::new());
    (History::new(&genesis, SOURCE), Core::start(&genesis, 1, &disk), disk)
}

fn heights(votes: Vec<Vote>) -> Vec<u64> {
    votes.iter().map(|vote| vote.checkpoint.height.0).collect()
}

#[test]
fn one_height_gets_one_checkpoint_even_after_a_power_cut() {
    let (mut history, mut core, disk) = start();
    let forked = history.clone().send("b");
    let block = history.send("a");
    core.signer.on_final(&block, NO_PROOFS).unwrap();
    let votes = core.flush();

    disk.lose_power(0);
    let mut core = Core::start(&history.genesis, 1, &disk);
    assert_eq!(core.signer.on_final(&forked, Lineage::Pruned), Err(Declined::Conflict(Height(1))));
    core.signer.on_final(&block, NO_PROOFS).unwrap();
    assert_eq!(core.flush(), votes);
}

#[test]
fn a_longer_fork_is_declined_for_want_of_a_proof() {
    let (mut history, mut core, _) = start();
    let mut fork = history.clone();
    let signed = history.send("a");
    core.signer.on_final(&signed, NO_PROOFS).unwrap();

    let (first, second) = (fork.send("b"), fork.send("c"));
    let declined = core.signer.on_final(&second, Lineage::Proven(&fork.proofs(&first, &second)));
    assert!(matches!(declined, Err(Declined::Unproven(_))));
    let next = history.send("c");
    core.signer.on_final(&next, Lineage::Proven(&history.proofs(&signed, &next))).unwrap();
}

#[test]
fn an_older_height_is_signed_only_if_it_fits_between_its_neighbours() {
    let (mut history, mut core, _) = start();
    let blocks: Vec<_> = (0..6).map(|_| history.send("a")).collect();
    for index in [1, 3, 5] {
        core.signer.on_final(&blocks[index], Lineage::Pruned).unwrap();
    }
    let mut offer = |block: &Final| {
        core.signer.on_final(block, Lineage::Proven(&history.proofs(block, &blocks[5])))
    };
    let too_long = history.finalize(Header { height: Height(3), ..blocks[4].header().clone() });
    assert_eq!(offer(&too_long), Err(Declined::Conflict(Height(4))));
    assert_eq!(offer(&blocks[0]), Err(Declined::TooOld(Height(1))));
    assert_eq!(offer(&blocks[2]), Ok(()));
}

#[test]
fn a_height_that_has_left_the_window_is_never_signed_again() {
    let (mut history, mut core, _) = start();
    let forked = history.clone().send("b");
    for _ in 0..100 {
        core.signer.on_final(&history.send("a"), Lineage::Pruned).unwrap();
    }
    assert_eq!(core.signer.on_final(&forked, Lineage::Pruned), Err(Declined::TooOld(Height(1))));
    assert_eq!(heights(core.flush()), Vec::from_iter(93..=100));
}

#[test]
fn a_handover_and_a_later_height_of_its_epoch_are_never_both_signed() {
    let (mut history, mut core, _) = start();
    let first = history.send("a");
    let mut fork = history.clone();
    let handover = history.hand_over(committee(1..5));
    fork.send("b");
    let later = fork.send("c");

    let (_, mut other, _) = start();
    for (core, one, another) in [(&mut core, &handover, &later), (&mut other, &later, &handover)] {
        core.signer.on_final(&first, NO_PROOFS).unwrap();
        core.signer.on_final(one, Lineage::Pruned).unwrap();
        let declined = core.signer.on_final(another, Lineage::Pruned);
        assert_eq!(declined, Err(Declined::Conflict(one.header().height)));
    }
}

#[test]
fn an_empty_disk_signs_the_handover_that_it_owes_and_then_the_tip_from_its_new_seat() {
    let (mut history, mut core, _) = start();
    history.hand_over(committee(1..5));
    let tip = (0..50).map(|_| history.send("a")).last().unwrap();
    assert_eq!(core.signer.on_final(&tip, NO_PROOFS), Err(Declined::UnknownCommittee(Epoch(1))));

    let owed = core.signer.on_roster(history.roster());
    assert_eq!(core.signer.on_final(&tip, NO_PROOFS), Err(Declined::HandoverFirst(Height(1))));
    core.signer.on_final(&owed[0], NO_PROOFS).unwrap();
    core.signer.on_final(&tip, NO_PROOFS).unwrap();
    let seats: Vec<_> = core.flush().iter().map(|vote| vote.seat).collect();
    assert_eq!(seats, [Seat(1), Seat(0)]);
}

#[test]
fn a_newcomer_signs_only_what_continues_the_certified_handover() {
    let (mut chosen, _, _) = start();
    let mut core = Core::start(&chosen.genesis, 4, &Disk::new());
    let mut other = chosen.clone();
    chosen.send("a");
    let last = chosen.hand_over(committee(1..5));
    other.send("b");
    let rival = other.hand_over(committee(1..5));
    let (next, forked) = (chosen.send("c"), other.send("c"));

    let mut roster = other.roster();
    core.signer.on_roster(roster.clone());
    assert_eq!(core.signer.on_final(&forked, NO_PROOFS), Err(Declined::UnknownCommittee(Epoch(1))));

    let certificate = testing::certify(&last.header().checkpoint(), &chosen.genesis.committee);
    let certified = vec![Handover::certified(certificate, committee(1..5))];
    roster.update(Handovers { certified, awaited: Vec::new() });
    core.signer.on_roster(roster);
    let declined = core.signer.on_final(&forked, Lineage::Proven(&other.proofs(&rival, &forked)));
    assert!(matches!(declined, Err(Declined::Unproven(_))));
    core.signer.on_final(&next, Lineage::Proven(&chosen.proofs(&last, &next))).unwrap();
    assert_eq!(heights(core.flush()), [3]);
}

#[test]
fn in_a_committee_that_shrank_even_those_who_stay_keep_to_the_certified_handover() {
    let genesis = genesis(4);
    let (mut chosen, next) = (History::new(&genesis, SOURCE), committee(1..2));
    let mut other = chosen.clone();
    chosen.send("a");
    let last = chosen.hand_over(next.clone());
    other.send("b");
    let rival = other.hand_over(next.clone());
    let forked = other.send("c");

    let (mut core, mut roster) = (Core::start(&genesis, 1, &Disk::new()), other.roster());
    core.signer.on_roster(roster.clone());
    core.signer.on_final(&rival, NO_PROOFS).unwrap();
    assert_eq!(
        core.signer.on_final(&forked, Lineage::Pruned),
        Err(Declined::UnknownCommittee(Epoch(1)))
    );

    let certificate = testing::certify(&last.header().checkpoint(), &genesis.committee);
    let certified = vec![Handover::certified(certificate, next)];
    roster.update(Handovers { certified, awaited: Vec::new() });
    core.signer.on_roster(roster);
    assert_eq!(core.signer.on_final(&forked, Lineage::Pruned), Err(Declined::Conflict(Height(2))));
}

#[test]
fn one_who_stays_in_a_committee_that_shrank_never_contradicts_its_vote_on_the_other_branch() {
    let genesis = genesis(4);
    let (mut chosen, next) = (History::new(&genesis, SOURCE), committee(1..2));
    let mut other = chosen.clone();
    chosen.send("a");
    let last = chosen.hand_over(next.clone());
    let later = chosen.send("c");
    let certificate = testing::certify(&last.header().checkpoint(), &genesis.committee);
    let mut roster = chosen.roster();
    let certified = vec![Handover::certified(certificate, next)];
    roster.update(Handovers { certified, awaited: Vec::new() });

    let mut core = Core::start(&genesis, 1, &Disk::new());
    core.signer.on_final(&other.send("b"), NO_PROOFS).unwrap();
    core.signer.on_roster(roster);
    for block in [later, last] {
        assert_eq!(
            core.signer.on_final(&block, Lineage::Pruned),
            Err(Declined::Conflict(Height(1)))
        );
    }
}

#[test]
fn no_height_is_filled_in_once_a_later_epoch_was_signed() {
    let (mut history, mut core, _) = start();
    let (first, skipped) = (history.send("a"), history.send("b"));
    let (last, later) = (history.hand_over(committee(0..4)), history.send("c"));
    core.signer.on_roster(history.roster());
    for block in [first, last, later] {
        core.signer.on_final(&block, Lineage::Pruned).unwrap();
    }
    assert_eq!(core.signer.on_final(&skipped, Lineage::Pruned), Err(Declined::TooOld(Height(2))));
}

#[test]
fn a_handover_is_never_skipped_or_forgotten() {
    let (mut history, mut core, disk) = start();
    let handover = history.hand_over(committee(1..5));
    core.signer.on_roster(history.roster());
    core.signer.on_final(&handover, NO_PROOFS).unwrap();
    for _ in 0..20 {
        core.signer.on_final(&history.send("a"), Lineage::Pruned).unwrap();
    }
    assert_eq!(heights(core.flush())[0], 1);
    for _ in 0..500 {
        core.signer.on_final(&history.send("a"), Lineage::Pruned).unwrap();
        core.flush();
    }
    let mut core = Core::start(&history.genesis, 1, &disk);
    core.signer.on_final(&handover, NO_PROOFS).unwrap();
    assert_eq!(heights(core.flush()), [1]);
}

#[test]
fn an_outgoing_validator_signs_nothing_new_and_stays_while_a_certificate_is_missing() {
    let (mut history, mut core, _) = start();
    history.hand_over(committee(2..6));
    core.signer.on_roster(history.roster());
    assert_eq!(
        core.signer.on_final(&history.send("a"), NO_PROOFS),
        Err(Declined::NoSeat(Epoch(1)))
    );
    assert!(!core.signer.is_retired());
}

#[test]
fn a_block_that_is_not_a_checkpoint_is_not_signed() {
    let (mut history, mut core, _) = start();
    let header = Header { is_checkpoint: false, ..history.send("a").header().clone() };
    let declined = core.signer.on_final(&history.finalize(header), NO_PROOFS);
    assert_eq!(declined, Err(Declined::NotACheckpoint(Height(1))));
}

/// BEEFY.
#[test]
fn with_thirteen_silent_all_others_restart_between_journal_and_send_and_still_certify() {
    let genesis = genesis(40);
    let tip = History::new(&genesis, SOURCE).send("a");
    let mut collector = Collector::new(&genesis, SOURCE, Epoch(0), genesis.committee.clone());
    for number in 13..40 {
        let disk = Disk::new();
        let mut core = Core::start(&genesis, number, &disk);
        core.signer.on_final(&tip, NO_PROOFS).unwrap();
        drop(core.flush());
        disk.lose_power(0);

        let mut core = Core::start(&genesis, number, &disk);
        core.signer.on_final(&tip, NO_PROOFS).unwrap();
        core.flush().into_iter().for_each(|vote| collector.on_vote(Seat(number), vote));
    }
    assert!(matches!(collector.poll(Duration::ZERO)[..], [Outcome::Certified(_)]));
}

#[test]
fn a_validator_retires_only_when_the_last_source_has_certified_its_handover() {
    let (history, mut core, _) = start();
    let (genesis, next) = (&history.genesis, committee(2..6));
    for (source, is_last) in [(SOURCE, false), (DESTINATION, true)] {
        let checkpoint =
            History::new(genesis, source).hand_over(next.clone()).header().checkpoint();
        let by = |seats| testing::certify_by(&checkpoint, &genesis.committee, seats);
        for (certificate, retired) in [(by(0..2), false), (by(0..3), is_last)] {
            let mut roster = Roster::new(genesis.clone(), source);
            let certified = vec![Handover::certified(certificate, next.clone())];
            roster.update(Handovers { certified, awaited: Vec::new() });
            core.signer.on_roster(roster);
            assert_eq!(core.signer.is_retired(), retired);
        }
    }
}

#[test]
fn a_recovery_frees_a_validator_from_a_losing_fork_and_from_a_handover_that_nobody_certified() {
    let (history, mut core, _) = start();
    let mut losing = history.clone();
    for _ in 0..2 {
        core.signer.on_final(&losing.send("lost"), Lineage::Pruned).unwrap();
    }
    let mut source = testing::Testnet::new(4, 2).source(SOURCE);
    let next = source.hand_over(&committee(1..5)).next;
    let awaited = vec![AwaitedHandover { finality: history.finalize(source.header.clone()), next }];
    let certified = vec![source.recover(&committee(1..3))];
    let mut roster = history.roster();
    roster.update(Handovers { certified, awaited });

    assert!(core.signer.on_roster(roster).is_empty());
    source.send(DESTINATION, b"won");
    core.signer.on_final(&history.finalize(source.cut()), NO_PROOFS).unwrap();
}

#[test]
fn a_batch_that_grew_while_it_was_signed_is_journalled_whole() {
    let (mut history, mut core, disk) = start();
    let first = history.send("a");
    let (forked, second) = (history.clone().send("c"), history.send("b"));
    core.signer.on_final(&first, NO_PROOFS).unwrap();
    let mut batch = core.signer.take_batch().unwrap();
    let early = batch.sign();
    core.signer.on_final(&second, Lineage::Proven(&history.proofs(&first, &second))).unwrap();
    batch.extend(core.signer.take_batch().unwrap());
    let votes = batch.sign_after(Some(early)).release(core.journal.record(&batch).unwrap());
    assert_eq!(heights(votes), [1, 2]);

    disk.lose_power(0);
    let mut core = Core::start(&history.genesis, 1, &disk);
    assert_eq!(core.signer.on_final(&forked, Lineage::Pruned), Err(Declined::Conflict(Height(2))));
}

#[test]
fn votes_of_a_batch_that_was_never_journalled_cannot_leave_with_another() {
    let (mut history, mut core, _) = start();
    let (first, second) = (history.send("a"), history.send("b"));
    core.signer.on_final(&first, NO_PROOFS).unwrap();
    let stray = core.signer.take_batch().unwrap().sign();
    core.signer.on_final(&second, Lineage::Proven(&history.proofs(&first, &second))).unwrap();
    let batch = core.signer.take_batch().unwrap();
    let votes = batch.sign_after(Some(stray)).release(core.journal.record(&batch).unwrap());
    assert_eq!(heights(votes), [2]);
}
