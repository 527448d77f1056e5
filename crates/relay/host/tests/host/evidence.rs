//! Evidence: what is recorded, what it freezes, and how governors resume a frozen lane.

use tidewater_host::*;
use tidewater_protocol::testing::{adoption, finalize, vote};
use tidewater_protocol::*;

use crate::network::*;
use crate::rotation::rotate;

pub fn accuse(first: impl Into<Attestation>, second: impl Into<Attestation>) -> Submission {
    let (first, second) = (first.into(), second.into());
    let committee = (!first.is_header() || !second.is_header()).then(|| committee(0..4));
    Submission::Evidence(Evidence {
        first,
        second,
        conflict: ConflictKind::SameHeight,
        committee: committee.map(Into::into),
    })
}

/// A forged transfer of 500 to Alice on B, as the first message from A.
fn forged_payment(net: &Network) -> Delivery {
    net.forge(&[transfer(B, ALICE, 500).body(&ALICE.address()).to_bytes()])
}

/// The ledger's governors install `next`, after the delay. Returns the proof for others to adopt.
pub fn recover(net: &mut Network, ledger: LedgerId, next: &Committee) -> RecoveryProof {
    let relay_state = net.of(ledger).relay_state();
    let recovery =
        net.keys.recovery(ledger, relay_state.era().next(), relay_state.epoch().next(), next);
    let order = Submission::Recovery { recovery: recovery.clone(), lost: None };
    let mut header = net.execute(ledger, order).header;
    if header.era < recovery.era {
        net.time_ms += net.keys.genesis.recovery_delay_ms;
        header = net.execute_block(ledger, false, Vec::new()).header;
    }
    assert!(header.is_checkpoint && header.next.is_none());
    RecoveryProof { recovery, signed_header: finalize(&header) }
}

#[test]
fn a_fork_freezes_a_lane_until_governors_resume_it_and_cannot_freeze_it_again() {
    let mut net = Network::new();
    net.send(A, [transfer(B, BOB, 1)]);
    let forged = forged_payment(&net);
    let evidence = accuse(net.certificate(A), forged.certificate.clone());
    let applied = forged.batch.messages.leaf_hashes().collect();
    net.execute(B, Submission::Delivery(forged));
    assert_eq!(net.execute(B, evidence.clone()).events.last(), Some(&Event::Frozen { source: A }));

    net.send(A, [transfer(B, BOB, 2)]);
    assert_eq!(net.deliver_all(A, B).events, []);
    net.send(C, [transfer(B, BOB, 4)]);
    assert_eq!(reasons(&net.deliver_all(C, B)), []);

    let recovery = recover(&mut net, A, &committee(4..8));
    assert_eq!(net.deliver_all(A, B).events, []);
    let adopted = Submission::Adoption(adoption(B, &recovery, net.resumption(0, &applied)));
    net.execute(B, adopted.clone());
    net.deliver_all(A, B);
    assert_eq!(
        [net.would_apply(B, &evidence), net.would_apply(B, &adopted)],
        [Ok(false), Ok(false)]
    );
    assert_eq!((net.balance(B, BOB), net.in_flight()), (OPENING + 7, -500));
}

#[test]
fn no_true_message_is_applied_after_a_forgery() {
    let mut net = Network::new();
    net.execute(B, Submission::Delivery(forged_payment(&net)));
    net.send(A, [transfer(B, BOB, 1), transfer(B, BOB, 10)]);
    let failure = VerifyError::Diverges { cursor: Sequence(1) };
    for first in [0, 1] {
        assert_eq!(net.would_apply(B, &net.delivery(A, B, first..2)), Err(failure.clone()));
    }
    assert_eq!(net.deliver_all(A, B).events, []);
}

#[test]
fn a_recovery_applies_the_displaced_messages_and_no_true_one_twice() {
    let mut net = Network::new();
    let requests = [1, 10, 100, 1].map(|amount| transfer(B, BOB, amount));
    net.send(A, requests.clone());
    // The forger copies the first and third messages, and runs ahead of the source.
    let mut bodies = Vec::from_iter(
        (0..).zip(&requests).map(|(at, order)| as_sent(at, order.body(&ALICE.address()))),
    );
    let lie = transfer(B, ALICE, 500).body(&ALICE.address()).to_bytes();
    (bodies[1], bodies[3]) = (lie.clone(), lie.clone());
    bodies.push(lie);
    let forged = net.forge(&bodies);
    let applied = forged.batch.messages.leaf_hashes().collect();
    net.execute(B, Submission::Delivery(forged));
    assert_eq!(net.balance(B, BOB), OPENING + 101);

    // The governors go back further than they need to.
    let recovery = recover(&mut net, A, &committee(4..8));
    net.execute(B, Submission::Adoption(adoption(B, &recovery, net.resumption(0, &applied))));
    net.send(A, [transfer(B, BOB, 200)]);
    let events = net.deliver_all(A, B).events;
    let runs = events.iter().filter_map(|event| match event {
        Event::Applied(applied) => Some((applied.sequences.start.0, applied.sequences.end.0)),
        _ => None,
    });
    assert_eq!(Vec::from_iter(runs), [(1, 2), (3, 5)]);
    assert_eq!((net.balance(B, BOB), net.in_flight()), (OPENING + 312, -1500));
}

#[test]
fn a_guilty_committee_extends_every_ledgers_retention_for_a_bounded_time() {
    let mut net = Network::new();
    net.send(A, [transfer(B, BOB, 1)]);
    let evidence = accuse(net.certificate(A), forged_payment(&net).certificate);
    for ledger in [A, B] {
        assert!(!net.of(ledger).relay_state().is_disputed_since(0));
        let header = net.execute(ledger, evidence.clone()).header;
        let since = |ms| net.of(ledger).relay_state().is_disputed_since(ms);
        assert_eq!([header.time_ms, header.time_ms + 1].map(since), [true, false]);
        assert!(header.is_checkpoint, "evidence earns a checkpoint");
    }
}

#[test]
fn a_certificate_from_the_future_waits_until_the_destinations_clock_is_near() {
    let net = Network::new();
    let mut early = forged_payment(&net);
    let checkpoint = Checkpoint { time_ms: 1 << 50, ..early.certificate.checkpoint };
    early.certificate = testing::certify(&checkpoint, &committee(0..4));
    let mut ledger = net.ledgers[B.index()].clone();
    let mut applied_at = |time_ms| {
        let inputs = [Submission::Delivery(early.clone()).into()];
        ledger.execute(time_ms, false, &inputs).header.applied[A.index()].size
    };
    assert_eq!([2001, 2000].map(|skew_ms| applied_at(checkpoint.time_ms - skew_ms)), [0, 1]);
}

#[test]
fn a_committee_that_was_thrown_out_cannot_return_through_another_ledger() {
    let mut net = Network::new();
    recover(&mut net, B, &committee(4..8));
    let handover = rotate(&mut net, &committee(0..3));
    net.execute(B, handover);
    assert_eq!(net.of(B).relay_state().committee(), &committee(4..8));
    assert!(!net.of(B).is_dirty());
}

#[test]
fn a_full_evidence_log_takes_what_freezes_and_each_committees_first_conviction() {
    let mut net = Network::new();
    let header = net.send(A, [transfer(B, BOB, 1)]).header;
    let (genesis_accounts, largest) = (committee(0..4), committee(0..MAX_MEMBERS as u16));
    let handover = rotate(&mut net, &largest);
    net.execute(B, handover);
    let truth = header.checkpoint();
    let late = Checkpoint { epoch: Epoch(1), committee: largest.digest(), ..truth.clone() };
    let twins = |it: &Checkpoint| [it.clone(), Checkpoint { time_ms: 0, ..it.clone() }];
    let piece = |[first, second]: [Attestation; 2], committee: &Committee| {
        let committee = Some(committee.clone());
        Submission::Evidence(Evidence {
            first,
            second,
            conflict: ConflictKind::SameHeight,
            committee: committee.map(Into::into),
        })
    };
    let lone = |index| piece(twins(&late).map(|it| vote(&it, &largest, index).into()), &largest);
    let dispute =
        piece([testing::certify(&late, &largest).into(), finalize(&header).into()], &largest);
    let guilt = piece(
        twins(&truth).map(|it| testing::certify(&it, &genesis_accounts).into()),
        &genesis_accounts,
    );
    // The dispute freezes the lane at B, and shows A that it is frozen.
    for ledger in [A, B] {
        let mut count_after = |submission| {
            net.execute(ledger, submission);
            net.of(ledger).relay_state().evidence().len()
        };
        assert_eq!([0, 1, 2, 3, 4].map(|index| count_after(lone(index))), [1, 2, 3, 4, 4]);
        assert_eq!([dispute.clone(), guilt.clone()].map(count_after), [5, 6]);
    }
}

#[test]
fn a_serial_equivocator_is_recorded_once_and_freezes_nothing() {
    let mut net = Network::new();
    for _ in 0..3 {
        let truth = net.send(A, [transfer(B, BOB, 1)]).header.checkpoint();
        let lie = Checkpoint { block: Digest::default(), ..truth.clone() };
        let [first, second] = [truth, lie].map(|checkpoint| vote(&checkpoint, &committee(0..4), 3));
        net.execute(B, accuse(first, second));
    }
    assert_eq!(net.of(B).relay_state().evidence().len(), 1);
    assert_eq!(reasons(&net.deliver_all(A, B)), []);
}

#[test]
fn a_source_that_signs_two_histories_freezes_itself_and_costs_others_one_record_of_each_kind() {
    let mut net = Network::new();
    let header = net.send(A, [transfer(B, BOB, 1)]).header;
    let branch = |ms| finalize(&Header { time_ms: header.time_ms + ms, ..header.clone() });
    let forked = net.execute(C, accuse(finalize(&header), branch(1)));
    assert_eq!(forked.events.last(), Some(&Event::Frozen { source: A }));
    for ms in 1..4 {
        net.execute(B, accuse(net.certificate(A), branch(ms)));
        net.execute(B, accuse(finalize(&header), branch(ms)));
    }
    let relay_state = net.of(B).relay_state();
    assert!(relay_state.light_client(A).unwrap().is_frozen() && !relay_state.is_disputed_since(0));
    let result = |evidence: &Evidence| {
        let verified = evidence.verify(&net.keys.genesis).unwrap();
        (verified.offence(), verified.offenders().len())
    };
    let verdicts = Vec::from_iter(relay_state.evidence().iter().map(result));
    assert_eq!(verdicts, [(Offence::Dispute, 0), (Offence::Fork, 0)]);
}

#[test]
fn only_evidence_without_votes_against_a_followed_committee_or_the_adopted_era_could_freeze() {
    let mut net = Network::new();
    net.send(A, [transfer(B, BOB, 1)]);
    let (header, truth) = (net.of(A).header().clone(), net.certificate(A));
    let forged = forged_payment(&net).certificate;
    let lone = vote(&forged.checkpoint, &committee(0..4), 0);
    let mut invented = forged.clone();
    invented.checkpoint.committee = committee(4..8).digest();
    let later_fork =
        [1, 2].map(|time_ms| finalize(&Header { era: Era(1), time_ms, ..header.clone() }));
    let could_freeze = |net: &Network, submission: &Submission| {
        let Submission::Evidence(evidence) = submission else { unreachable!() };
        net.of(B).relay_state().would_freeze_if_valid(evidence)
    };
    for harmless in [
        accuse(lone.clone(), truth.clone()),
        accuse(truth.clone(), lone),
        accuse(invented, finalize(&header)),
        accuse(later_fork[0].clone(), later_fork[1].clone()),
    ] {
        assert!(!could_freeze(&net, &harmless));
    }
    let conflict = accuse(truth, forged);
    assert!(could_freeze(&net, &conflict));
    net.execute(B, conflict.clone());
    assert!(!could_freeze(&net, &conflict));
}

/// Two final headers at the height of `header`.
fn fork_at(header: &Header) -> Submission {
    accuse(finalize(header), finalize(&Header { time_ms: header.time_ms + 1, ..header.clone() }))
}

#[test]
fn an_adoption_is_frozen_at_once_only_by_a_recorded_fork_of_its_own_source_and_era() {
    for (ledger, era, is_frozen) in [(A, 1, true), (A, 0, false), (C, 1, false)] {
        let mut net = Network::new();
        let proof = recover(&mut net, A, &committee(4..8));
        net.execute(
            B,
            fork_at(&Header { ledger, era: Era(era), ..proof.signed_header.header.clone() }),
        );
        let adoption = adoption(B, &proof, net.resumption(0, &MemoryTree::new()));
        let events = net.execute(B, Submission::Adoption(adoption)).events;
        assert_eq!(events[0], Event::HandoverFollowed { source: A, epoch: Epoch(1) });
        assert_eq!(events.contains(&Event::Frozen { source: A }), is_frozen);
    }
}

#[test]
fn a_ledger_records_its_own_fork_whatever_committee_the_headers_name() {
    let mut net = Network::new();
    net.send(A, [transfer(B, BOB, 1)]);
    let header = Header { committee: committee(4..8).digest(), ..net.of(A).header().clone() };
    assert_eq!(net.would_apply(A, &fork_at(&header)), Ok(true));
    let ledger = LedgerId(9);
    let unknown = accuse(net.certificate(A), net.certificate(A));
    let Submission::Evidence(mut unknown) = unknown else { unreachable!() };
    let Attestation::Certificate(first) = &mut unknown.first else { unreachable!() };
    first.checkpoint.source = ledger;
    assert_eq!(
        net.would_apply(A, &Submission::Evidence(unknown)),
        Err(VerifyError::UnknownLedger { ledger })
    );
}

#[test]
fn a_ledger_keeps_old_messages_for_a_while_after_its_own_recovery() {
    let mut net = Network::new();
    let began_ms = recover(&mut net, A, &committee(4..8)).signed_header.header.time_ms;
    let is_disputed =
        [0, 1].map(|later| net.of(A).relay_state().is_disputed_since(began_ms + later));
    assert_eq!(is_disputed, [true, false]);
}

#[test]
fn source_and_destination_give_the_one_link_that_installed_each_committee_that_they_know() {
    let mut net = Network::new();
    let proof = recover(&mut net, A, &committee(4..8));
    net.execute(A, Submission::Header(proof.signed_header.clone()));
    let adoption = adoption(B, &proof, net.resumption(0, &MemoryTree::new()));
    net.execute(B, Submission::Adoption(adoption));
    let submission = rotate(&mut net, &committee(5..9));
    let Submission::Handover(handover) = submission.clone() else { unreachable!() };
    for ledger in [A, B] {
        net.execute(ledger, submission.clone());
        let link = |source, era, epoch| {
            net.of(ledger).relay_state().chain_link(source, Era(era), Epoch(epoch))
        };
        assert_eq!(link(A, 1, 1), Some(proof.clone().into()));
        assert_eq!(link(A, 1, 2), Some(vec![handover.clone()].into()));
        assert_eq!([link(A, 1, 3), link(A, 2, 0), link(LedgerId(9), 0, 0)], [None, None, None]);
    }
    assert_eq!(net.of(A).relay_state().addresses(), &testing::addresses(&committee(5..9)));
}

#[test]
fn a_second_proof_of_the_same_offence_changes_nothing_on_its_source_or_elsewhere() {
    let mut net = Network::new();
    net.send(A, [transfer(B, BOB, 1)]);
    let truth = net.certificate(A);
    let [first, second] = [1, 2].map(|time_ms| {
        let lie = Checkpoint { time_ms, ..truth.checkpoint.clone() };
        accuse(truth.clone(), testing::certify(&lie, &committee(0..4)))
    });
    for ledger in [A, B] {
        net.execute(ledger, first.clone());
        assert_eq!(net.would_apply(ledger, &second), Ok(false));
    }
}

#[test]
fn a_pending_recovery_gives_way_to_no_lower_era() {
    let mut net = Network::new();
    rotate(&mut net, &committee(1..5));
    let [lower, pending] =
        [1, 2].map(|era| net.keys.recovery(A, Era(era), Epoch(7), &committee(4..8)));
    net.execute(A, Submission::Recovery { recovery: pending, lost: None });
    assert_eq!(
        net.would_apply(A, &Submission::Recovery { recovery: lower, lost: None }),
        Ok(false)
    );
    net.time_ms += net.keys.genesis.recovery_delay_ms;
    let header = net.execute_block(A, true, Vec::new()).header;
    assert_eq!((header.era, &net.of(A).relay_state().recoveries()[0].header), (Era(2), &header));
    // The handover of the earlier era does not count towards this one's epochs.
    assert_eq!(net.execute_block(A, true, Vec::new()).header.epoch, Epoch(7));
}

#[test]
fn a_full_evidence_log_takes_no_more_except_what_freezes() {
    let mut net = Network::new();
    net.send(A, [transfer(B, BOB, 1)]);
    let header = net.of(A).header().clone();
    let in_era = |era| fork_at(&Header { era: Era(era), ..header.clone() });
    for ledger in [A, B] {
        for items in Vec::from_iter((1..1000).map(|era| in_era(era).into())).chunks(96) {
            net.execute_block(ledger, true, items.to_vec());
        }
        let kept = net.of(ledger).relay_state().evidence();
        let (count, bytes) = (kept.len(), kept.iter().map(|it| it.to_bytes().len()).sum::<usize>());
        assert!((1 << 19..=1 << 20).contains(&bytes) && count < 999, "{count}, {bytes} bytes");
        net.execute(ledger, in_era(0));
        assert_eq!(net.of(ledger).relay_state().evidence().len(), count + 1);
    }
}
