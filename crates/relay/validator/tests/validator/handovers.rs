//! What a validator signs and does not sign while the committee changes, and when it retires.

use std::sync::Arc;

use tidewater_aggregator::*;
use tidewater_connector::{EPOCHS_PER_READ, Handovers};
use tidewater_protocol::*;

use crate::{fixtures::*, test_disk::*};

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
        core.signer.on_chain(&history.chain());
        core.signer.on_header(&first, NO_PROOFS).unwrap();
        core.offer(one, &fork).unwrap();
        let declined = core.offer(another, &fork);
        assert_eq!(declined, Err(SignError::Conflict(one.header().height)));
    }
}

#[test]
fn an_empty_disk_signs_the_handover_that_it_owes_and_then_the_tip_in_its_new_committee() {
    let (mut history, mut core, _) = start();
    history.hand_over(committee(1..5));
    let tip = (0..50).map(|_| history.send("a")).last().unwrap();
    assert_eq!(core.signer.on_header(&tip, NO_PROOFS), Err(SignError::UnknownCommittee(Epoch(1))));

    let owed = core.signer.on_committees(history.committees());
    core.signer.on_header(&owed[0], NO_PROOFS).unwrap();
    core.signer.on_header(&tip, NO_PROOFS).unwrap();
    let signers: Vec<_> = core.flush().iter().map(|vote| vote.signer).collect();
    assert_eq!(signers, [ValidatorIndex(1), ValidatorIndex(0)]);
}

#[test]
fn a_member_who_stays_never_signs_a_certified_handover_against_its_vote_on_the_other_branch() {
    let (mut chosen, mut core, _) = start();
    let (mut other, next) = (chosen.clone(), committee(1..5));
    core.offer(&other.send("b"), &other).unwrap();
    chosen.send("a");
    let last = chosen.hand_over(next.clone());
    let certificate = testing::certify(&last.header().checkpoint(), &chosen.genesis.committee);
    let mut committees = CommitteeHistory::new(chosen.genesis.clone(), SOURCE);
    committees.update(Handovers {
        certified: vec![Handover {
            certificate,
            next: tidewater_protocol::NextCommittee::Whole(next),
        }],
        ..chosen.handovers()
    });
    core.signer.on_committees(committees);

    assert_eq!(core.offer(&last, &chosen), Err(SignError::Conflict(Height(1))));
    core.offer(&chosen.send("c"), &chosen).unwrap();
    assert!(core.offer(&last, &chosen).is_err());
    assert_eq!(heights(core.flush()), [1, 3]);
}

#[test]
fn a_vote_in_a_later_era_forbids_the_earlier_era_after_a_power_cut() {
    let (mut history, mut core, disk) = start();
    let (forked, other) = (history.clone().send("b"), history.clone());
    core.record(&history.send("a"), &history).unwrap();
    history.recover(committee(0..4), testing::addresses(&committee(0..4)));
    core.signer.on_committees(history.committees());
    core.record(&history.send("c"), &history).unwrap();

    disk.lose_power(0);
    let mut core = TestValidator::start(&history.genesis, 1, &disk);
    assert_eq!(core.offer(&forked, &other), Err(SignError::EraOver(Era(0))));
}

#[test]
fn a_source_cannot_name_its_own_successor_or_committee() {
    let (mut history, mut core, _) = start();
    let mut honest = history.clone();
    honest.hand_over(committee(1..5));
    let usurpation = history.announce(committee([1, 5, 6, 7]));
    let usurped = history.send("minted");
    for chain in [history.chain(), honest.chain()] {
        core.signer.on_chain(&chain);
        assert!(core.signer.on_committees(history.committees()).is_empty());
        for block in [&usurpation, &usurped] {
            assert_eq!(
                core.signer.on_header(block, NO_PROOFS),
                Err(SignError::UnknownCommittee(Epoch(1)))
            );
        }
    }
}

#[test]
fn a_validator_that_learnt_a_change_elsewhere_does_not_skip_this_sources_handover() {
    let (mut history, mut core, _) = start();
    history.hand_over(committee(1..5));
    core.signer.on_chain(&history.chain());
    let tip = history.send("a");
    assert_eq!(core.signer.on_header(&tip, NO_PROOFS), Err(SignError::UnknownCommittee(Epoch(1))));
}

#[test]
fn no_height_is_filled_in_once_a_later_epoch_was_signed() {
    let (mut history, mut core, _) = start();
    let (first, skipped) = (history.send("a"), history.send("b"));
    let (last, later) = (history.hand_over(committee(0..4)), history.send("c"));
    core.signer.on_committees(history.committees());
    for block in [first, last, later] {
        core.offer(&block, &history).unwrap();
    }
    assert_eq!(core.offer(&skipped, &history), Err(SignError::TooOld(Height(2))));
}

#[test]
fn a_handover_is_never_skipped_or_forgotten() {
    let (mut history, mut core, disk) = start();
    let handover = history.hand_over(committee(1..5));
    core.signer.on_committees(history.committees());
    core.signer.on_header(&handover, NO_PROOFS).unwrap();
    for _ in 0..20 {
        core.offer(&history.send("a"), &history).unwrap();
    }
    assert_eq!(heights(core.flush())[0], 1);
    for _ in 0..500 {
        core.offer(&history.send("a"), &history).unwrap();
        core.flush();
    }
    let mut core = TestValidator::start(&history.genesis, 1, &disk);
    core.signer.on_chain(&history.chain());
    core.signer.on_header(&handover, NO_PROOFS).unwrap();
    assert_eq!(heights(core.flush()), [1]);
}

#[test]
fn an_outgoing_validator_signs_nothing_new_and_stays_while_a_certificate_is_missing() {
    let (mut history, mut core, _) = start();
    history.hand_over(committee(2..6));
    core.signer.on_committees(history.committees());
    assert_eq!(
        core.signer.on_header(&history.send("a"), NO_PROOFS),
        Err(SignError::NotAMember(Epoch(1)))
    );
    assert!(!core.signer.is_retired());
}

#[test]
fn a_validator_retires_only_when_the_last_source_has_certified_its_handover() {
    let (history, mut core, _) = start();
    let (genesis, next) = (&history.genesis, committee(2..6));
    for (source, is_last) in [(SOURCE, false), (DESTINATION, true)] {
        let mut history = History::new(genesis, source);
        let checkpoint = history.hand_over(next.clone()).header().checkpoint();
        let by = |signers| testing::certify_by(&checkpoint, &genesis.committee, signers);
        for (certificate, retired) in [(by(0..2), false), (by(0..3), is_last)] {
            let mut committees = CommitteeHistory::new(genesis.clone(), source);
            let certified = vec![Handover::certified(certificate, &genesis.committee, &next)];
            committees.update(Handovers { certified, ..history.handovers() });
            core.signer.on_committees(committees);
            assert_eq!(core.signer.is_retired(), retired);
        }
    }
}

#[test]
fn a_recovery_frees_a_validator_from_a_losing_fork_and_from_a_handover_that_nobody_certified() {
    let (mut history, mut core, _) = start();
    let mut losing = history.clone();
    for _ in 0..3 {
        core.offer(&losing.send("lost"), &losing).unwrap();
    }
    losing.hand_over(committee(1..5));
    assert_eq!(core.signer.on_committees(losing.committees()).len(), 1);

    // The new era begins below the heights that were signed, and counts only once it is proved.
    history.recover(committee(0..4), testing::addresses(&committee(0..4)));
    let won = history.send("won");
    assert_eq!(core.signer.on_header(&won, NO_PROOFS), Err(SignError::UnknownCommittee(Epoch(0))));
    assert!(core.signer.on_committees(history.committees()).is_empty());
    core.signer.on_header(&won, NO_PROOFS).unwrap();
    let late = core.signer.on_header(&losing.send("late"), NO_PROOFS);
    assert_eq!(late, Err(SignError::EraOver(Era(0))));
}

#[test]
fn governors_cannot_install_a_committee_that_its_members_operators_have_not_adopted() {
    let (mut history, mut core, _) = start();
    let (committee, addresses) = (committee([1, 5, 6, 7]), testing::addresses(&committee(0..4)));
    history.recover(committee.clone(), addresses.clone());
    let recovered = history.send("a");
    let epoch = recovered.header().epoch;
    core.signer.on_committees(history.committees());
    assert_eq!(
        core.signer.on_header(&recovered, NO_PROOFS),
        Err(SignError::UnknownCommittee(epoch))
    );

    let anchor = TrustAnchor { epoch, committee, addresses, revisions: Vec::new() };
    core.signer.on_chain(&CommitteeChain::new(history.genesis.clone(), anchor));
    core.signer.on_header(&recovered, NO_PROOFS).unwrap();
}

#[test]
fn a_validator_that_knows_the_next_committee_still_does_not_skip_the_handover_to_it() {
    let (mut history, mut core, _) = start();
    history.hand_over(committee(1..5));
    core.signer.on_chain(&history.chain());
    let declined = core.signer.on_header(&history.send("a"), NO_PROOFS);
    assert_eq!(declined, Err(SignError::UnknownCommittee(Epoch(1))));
}

#[test]
fn a_handover_can_be_signed_long_after_the_next_epoch_began_and_after_a_power_cut() {
    let (mut history, mut core, disk) = start();
    core.record(&history.send("a"), &history).unwrap();
    let mut fork = history.clone();
    history.send("b");
    let handover = history.hand_over(committee(1..5));
    core.signer.on_committees(history.committees());
    for _ in 0..500 {
        core.record(&history.send("c"), &history).unwrap();
    }
    disk.lose_power(0);
    let mut core = TestValidator::start(&history.genesis, 1, &disk);
    core.signer.on_committees(history.committees());

    assert!(matches!(
        core.signer.on_header(&handover, NO_PROOFS),
        Err(SignError::MissingProofs(_))
    ));
    core.offer(&handover, &history).unwrap();
    assert_eq!(heights(core.flush()), [3]);
    let rival = fork.hand_over(committee(1..5));
    assert_eq!(core.offer(&rival, &fork), Err(SignError::Conflict(Height(3))));
}

#[test]
fn a_late_handover_is_not_signed_below_its_own_epoch_or_among_the_next() {
    let (mut history, mut core, _) = start();
    let mut forks = vec![history.clone()];
    history.send("a");
    core.offer(&history.send("a"), &history).unwrap();
    forks.push(history.clone());
    (0..2).for_each(|_| drop(forks[1].send("b")));
    history.hand_over(committee(1..5));
    core.signer.on_committees(history.committees());
    core.offer(&history.send("a"), &history).unwrap();
    history.send("a");
    core.offer(&history.send("a"), &history).unwrap();

    for mut fork in forks {
        let handover = fork.hand_over(committee(1..5));
        let declined = core.signer.on_header(&handover, NO_PROOFS);
        assert!(matches!(declined, Err(SignError::Conflict(_))), "{declined:?}");
    }
}

#[test]
fn a_validator_stays_within_a_few_epochs_of_a_handover_that_is_not_final() {
    let (mut history, mut core, _) = start();
    let handovers = Vec::from_iter((0..20).map(|_| history.hand_over(committee(0..4))));
    core.signer.on_chain(&history.chain());
    core.signer.on_committees(history.committees());
    let signed = handovers[1..].iter().filter(|it| core.offer(it, &history).is_ok()).count();
    assert_eq!(signed, EPOCHS_PER_READ);
    core.offer(&handovers[0], &history).unwrap();
}

/// A source whose governors recovered it to a committee of their own keys, which has handed over
/// twenty times.
fn puppet_history(genesis: &Arc<Genesis>) -> (TrustAnchor, Handovers) {
    let (mut history, attackers) = (History::new(genesis, SOURCE), committee(4..8));
    let addresses = testing::addresses(&attackers);
    history.recover(attackers.clone(), addresses.clone());
    let certified = Vec::from_iter((0..20).map(|_| {
        let last = history.hand_over(attackers.clone()).header().checkpoint();
        Handover::certified(testing::certify(&last, &attackers), &attackers, &attackers)
    }));
    let anchor =
        TrustAnchor { epoch: Epoch(1), committee: attackers, addresses, revisions: Vec::new() };
    (anchor, Handovers { certified, ..history.handovers() })
}

#[test]
fn a_committee_history_keeps_no_handover_of_a_committee_off_its_chain_until_that_is_adopted() {
    let genesis = genesis(4);
    let (anchor, handovers) = puppet_history(&genesis);
    let mut committees = CommitteeHistory::new(genesis.clone(), SOURCE);
    committees.update(handovers.clone());
    assert_eq!(
        (committees.era(), committees.epoch(), committees.is_on_chain()),
        (Era(1), Epoch(1), false)
    );
    assert_eq!(
        (committees.active_committees().count(), committees.validators(Epoch(1))),
        (0, Vec::new())
    );

    committees.on_chain(&CommitteeChain::new(genesis.clone(), anchor));
    (0..5).for_each(|_| committees.update(handovers.clone()));
    assert_eq!((committees.oldest_active_epoch(), committees.is_on_chain()), (Epoch(21), true));

    committees.on_chain(&CommitteeChain::from_genesis(&genesis));
    assert_eq!((committees.handovers(), committees.is_on_chain()), (Vec::new(), false));
}

#[test]
fn a_source_that_was_recovered_to_a_later_committee_is_served_once_the_chain_reaches_it() {
    let (mut history, mut core, _) = start();
    let (mut other, next) = (History::new(&history.genesis, DESTINATION), committee(1..5));
    let address = |number| Address { number, endpoint: "governors.example:1".into() };
    history.recover(next.clone(), Addresses::new((0..4).map(address).collect()));
    let tip = history.send("a");
    core.signer.on_committees(history.committees());
    assert_eq!(core.signer.on_header(&tip, NO_PROOFS), Err(SignError::UnknownCommittee(Epoch(1))));

    other.hand_over(next);
    core.signer.on_committees(other.committees());
    core.signer.on_header(&tip, NO_PROOFS).unwrap();
    let dialled = core.signer.committees(SOURCE).unwrap().validators(Epoch(1));
    assert_eq!(dialled, other.chain().validators(Epoch(1)));
}

#[test]
fn a_chain_from_an_anchor_reads_the_handovers_that_lead_to_it_and_serves_none_of_them() {
    let (mut history, ..) = start();
    let (mut current, mut certified) = (history.genesis.committee.clone(), Vec::new());
    for next in [committee(1..5), committee(2..6)] {
        let last = history.hand_over(next.clone()).header().checkpoint();
        certified.push(Handover::certified(testing::certify(&last, &current), &current, &next));
        current = next;
    }
    let addresses = testing::addresses(&current);
    let anchor =
        TrustAnchor { epoch: Epoch(2), committee: current, addresses, revisions: Vec::new() };
    let mut committees = CommitteeHistory::new(history.genesis.clone(), SOURCE);
    committees.on_chain(&CommitteeChain::new(history.genesis.clone(), anchor));
    committees.update(history.handovers());
    assert_eq!((committees.epoch(), committees.active_committees().count()), (Epoch(0), 0));
    committees.update(Handovers { certified, ..history.handovers() });
    assert_eq!((committees.oldest_active_epoch(), committees.is_on_chain()), (Epoch(2), true));
}

#[test]
fn a_signer_goes_back_to_no_shorter_chain_and_to_no_committee_history_with_fewer_handovers() {
    let (mut history, mut core, _) = start();
    let (chain, committees) = (history.chain(), history.committees());
    history.hand_over(committee(1..5));
    core.signer.on_committees(history.committees());
    core.signer.on_chain(&chain);
    assert_eq!(core.signer.chain().epoch(), Epoch(1));
    assert_eq!(
        core.signer.on_committees(committees).len(),
        1,
        "the handover still awaits its vote"
    );
    assert!(!core.signer.has_batch());
    core.signer.on_header(&history.send("a"), NO_PROOFS).unwrap();
    assert!(core.signer.has_batch());
}

#[test]
fn a_ledger_that_joined_below_the_anchor_is_followed_from_its_admission() {
    let (net, newcomer) = (testing::Testnet::new(4, 2), LedgerId(2));
    let admitting = testing::adding(&committee(0..4), &[ledger_keys(newcomer)], &[]);
    let change = net.change(Epoch(0), &net.genesis.committee, &admitting);
    let sitting = testing::adding(&committee(1..5), &[ledger_keys(newcomer)], &[]);
    let handover = net.newcomer(newcomer, &Admission(vec![change.clone()])).hand_over(&sitting);
    let (genesis, addresses) = (Arc::new(net.genesis.clone()), testing::addresses(&sitting));
    let anchor =
        TrustAnchor { epoch: Epoch(2), committee: sitting, addresses, revisions: Vec::new() };

    let mut committees = CommitteeHistory::new(genesis.clone(), newcomer);
    committees.on_chain(&CommitteeChain::new(genesis.clone(), anchor));
    let (certified, admitted_by) = (vec![handover], net.admission([change]).0.pop());
    let report = Handovers { certified, admitted_by, ..Handovers::default() };
    committees.update(report.clone());
    assert_eq!((committees.epoch(), committees.is_on_chain()), (Epoch(2), true));
    assert_eq!(committees.handovers(), report.certified);

    // On the chain, only the validators' own decision admits a ledger.
    let mut committees = CommitteeHistory::new(genesis, newcomer);
    committees.update(report);
    assert_eq!((committees.epoch(), committees.is_on_chain()), (Epoch(0), false));
}

#[test]
fn a_leaver_keeps_its_key_for_a_recovery_that_its_operator_has_yet_to_trust() {
    for (members, is_retired) in [(0..5, false), (3..7, true)] {
        let (mut history, mut core, _) = start();
        history.hand_over(committee(2..6));
        core.signer.on_chain(&history.chain());
        for ledger in [SOURCE, DESTINATION] {
            let (mut recovered, named) =
                (History::new(&history.genesis, ledger), committee(members.clone()));
            recovered.recover(named.clone(), testing::addresses(&named));
            core.signer.on_committees(recovered.committees());
        }
        assert_eq!(core.signer.is_retired(), is_retired);
    }
}
