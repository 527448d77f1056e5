//! A ledger forgets a lane's messages and leaves only on the other ledger's own signed word.

use tidewater_host::*;
use tidewater_protocol::testing::{adoption, certify, finalize};
use tidewater_protocol::*;

use crate::network::*;
use crate::{acknowledge, notices};

fn prunable(net: &Network) -> u64 {
    net.of(A).relay_state().prunable(B)
}

/// B's tree of the lane from A, as far as it is unconfirmed.
fn unconfirmed(net: &Network) -> (u64, MemoryTree) {
    let run = net.of(B).relay_state().unconfirmed_leaves(A, Sequence(0)).unwrap();
    let (start, mut tree) = (run.before.size(), MemoryTree::resume(run.before));
    run.leaves.into_iter().for_each(|leaf| tree.append(leaf));
    (start, tree)
}

fn bodies<const N: usize>(requests: [&SendRequest; N]) -> [Bytes; N] {
    std::array::from_fn(|at| as_sent(at as u64, requests[at].body(&ALICE.address())))
}

/// A adopts B's recovery, at the start of their lane.
fn adopt_at_start(net: &mut Network, proof: &RecoveryProof, applied: &MemoryTree) {
    let page = Resumption::at(TreeHead::empty(), ConsistencyProof::default(), Sequence(0));
    let page = page.pages(applied, applied.size()).unwrap().remove(0);
    net.execute(A, Submission::Adoption(adoption(A, proof, page)));
}

#[test]
fn a_certificate_of_the_true_root_confirms_nothing() {
    let mut net = Network::new();
    net.execute_block(B, true, Vec::new());
    let mut forged = net.of(B).header().checkpoint();
    forged.edit_rows(|rows| {
        rows.applied[A.index()] = net.send(A, [transfer(B, BOB, 5)]).header.outbound[B.index()]
    });
    let forged = certify(&forged, &net.keys.genesis.committee);
    let executed = net.execute(A, Submission::Acknowledgement(forged));
    assert_eq!(net.of(A).relay_state().light_client(B).unwrap().acknowledged(), 1);
    assert_eq!((executed.acknowledged[B.index()], prunable(&net)), (0, 0));
}

#[test]
fn a_confirmation_needs_the_right_lane_head_proof_era_and_signatures() {
    let mut net = Network::new();
    net.send(A, notices(B, BOB, 5));
    net.execute(B, net.delivery(A, B, 0..3));
    for (to, valid) in [A, B].into_iter().zip(net.confirmations(A, B)) {
        let Submission::Confirmation(valid) = valid else { unreachable!() };
        let check = |change: &dyn Fn(&mut Confirmation)| {
            let mut confirmation = valid.clone();
            change(&mut confirmation);
            net.would_apply(to, &Submission::Confirmation(confirmation))
        };
        let signed = |change: &dyn Fn(&mut Header)| {
            let mut header = valid.signed_header.header.clone();
            change(&mut header);
            check(&|it| it.signed_header = finalize(&header))
        };
        assert_eq!(check(&|_| {}), Ok(true));
        let unknown = Err(VerifyError::UnknownHead { size: valid.head.size });
        assert_eq!(check(&|it| it.head.root = Digest::default()), unknown);
        assert_eq!(check(&|it| it.proof.0[0] = Digest::default()), Err(VerifyError::WrongRoot));
        assert!(check(&|it| _ = it.signed_header.signatures.split_off(2)).is_err());
        assert!(check(&|it| it.lane.destination = C).is_err());
        assert!(signed(&|it| it.ledger = C).is_err());
        let other_era = Err(VerifyError::OtherEra { found: Era(1), current: Era(0) });
        assert_eq!(signed(&|it| it.era = Era(1)), other_era);
        assert!(to == B || signed(&|it| it.adopted[A.index()] = Era(1)) == other_era);
    }
    net.confirm(A, B);
    assert_eq!(prunable(&net), 3);
    assert_eq!(net.of(B).relay_state().unconfirmed_leaves(A, Sequence(0)), None);
    for (to, repeated) in [A, B].into_iter().zip(net.confirmations(A, B)) {
        assert_eq!(net.would_apply(to, &repeated), Ok(false));
    }
}

#[test]
fn nothing_is_pruned_from_the_end_of_an_era_until_a_header_of_the_next_confirms_as_much() {
    let mut net = Network::new();
    net.send(A, notices(B, BOB, 5));
    net.execute(B, net.delivery(A, B, 0..3));
    let backup = net.ledgers[B.index()].host.clone();
    net.deliver_all(A, B);
    let [lost, _] = net.confirmations(A, B);
    net.confirm(A, B);
    assert_eq!(prunable(&net), 5);

    net.ledgers[B.index()].host = backup;
    let proof = net.recover(B);
    net.execute(A, Submission::EraEnded(proof.clone()));
    assert_eq!(prunable(&net), 0);
    adopt_at_start(&mut net, &proof, &MemoryTree::new());
    net.execute(A, lost);
    net.confirm(A, B);
    assert_eq!(prunable(&net), 0);
    net.deliver_all(A, B);
    net.confirm(A, B);
    assert_eq!(prunable(&net), 5);
}

#[test]
fn a_refused_payment_is_kept_until_its_refund_has_arrived() {
    let mut net = Network::new();
    let first_kept = |net: &Network| {
        let relay = net.of(A).relay_state();
        relay.first_kept(B, relay.settled(B))
    };
    net.send(A, [transfer(B, NOBODY, 5)]);
    net.deliver_all(A, B);
    net.confirm(A, B);
    assert_eq!((prunable(&net), first_kept(&net)), (1, 0));
    net.deliver_all(B, A);
    assert_eq!(first_kept(&net), 1);
}

#[test]
fn nothing_is_pruned_while_the_reverse_lane_is_frozen() {
    let mut net = Network::new();
    net.send(A, notices(B, BOB, 5));
    net.deliver_all(A, B);
    net.confirm(A, B);
    assert_eq!(prunable(&net), 5);

    let twin = |time_ms| finalize(&Header { time_ms, ..net.of(B).header().clone() }).into();
    let (first, second, conflict) = (twin(1), twin(2), ConflictKind::SameHeight);
    net.execute(A, Submission::Evidence(Evidence { first, second, conflict, committee: None }));
    assert!(net.of(A).relay_state().light_client(B).unwrap().is_frozen());
    assert_eq!(prunable(&net), 0);
}

/// The quorum forges message 1, and as message 2 the very payment that A sends after its recovery.
#[test]
fn an_adoption_finds_the_forged_leaves_in_the_state_and_must_list_them() {
    let (mut net, payments) = (Network::new(), [1, 20, 300].map(|it| transfer(B, BOB, it)));
    net.send(A, [payments[0].clone()]);
    net.deliver_all(A, B);
    net.confirm(A, B);
    let forged = bodies([&payments[0], &notices(B, BOB, 1)[0], &payments[2]]);
    net.execute(B, Submission::Delivery(net.forge(&forged)));
    let sent = net.send(A, [payments[1].clone()]).header.outbound[B.index()];
    net.confirm(A, B);
    let proof = net.recover(A);

    let unlisted = Resumption::at(sent, ConsistencyProof::default(), Sequence(3));
    let unlisted = Submission::Adoption(adoption(B, &proof, unlisted));
    assert_eq!(
        net.would_apply(B, &unlisted),
        Err(VerifyError::CannotReopen { cursor: Sequence(2) })
    );
    let (start, applied) = unconfirmed(&net);
    assert_eq!((start, applied.head()), (1, net.of(B).header().applied[A.index()]));
    net.execute(B, Submission::Adoption(adoption(B, &proof, net.resumption(1, &applied))));
    assert_eq!(net.sent(B, A), 0, "nothing is disclaimed");
    net.send(A, [payments[2].clone()]);
    net.deliver_all(A, B);
    assert_eq!(net.balance(B, BOB), OPENING + 321);

    // The reopened leaves stay until the source's own header has passed them.
    let is_reopened = |net: &Network| {
        net.of(B).relay_state().light_client(A).unwrap().was_applied(Sequence(2), &forged[2])
    };
    assert!(is_reopened(&net));
    net.confirm(A, B);
    assert!(!is_reopened(&net));
}

#[test]
fn a_source_that_never_signs_pauses_its_own_lane_before_its_leaves_fill_the_state() {
    let mut keys = testing::Testnet::new(4, 3);
    testing::edit_register(&mut keys.genesis, |it| {
        it.ledgers[B.index()].kind = LedgerKind::Connector
    });
    let mut net = Network::of_keys(keys, |_| {});
    // Each is an answer, so that none is refused.
    let (mut source, answer) = (net.keys.source(A), Body::disclaiming(Sequence(0)).to_bytes());
    (0..1 << 19).for_each(|_| _ = source.send(B, &answer));
    let (header, b) = (source.cut(), &mut net.ledgers[B.index()]);
    let mut pause_after = |submission: Submission| {
        b.execute(1000, true, &[submission.into()]);
        b.host.pause(A)
    };
    let delivery = |range| Submission::Delivery(source.delivery(&header.checkpoint(), B, range));
    assert_eq!(pause_after(delivery(0..500_000)), None);
    assert_eq!(pause_after(delivery(500_000..1 << 19)), Some(Pause::Unconfirmed));
    let (lane, head) = (Lane { source: A, destination: B }, header.lane_head(B));
    let (signed_header, proof) = (finalize(&header), ConsistencyProof::default());
    let confirmation = Confirmation { lane, signed_header, head, proof };
    assert_eq!(pause_after(Submission::Confirmation(confirmation)), None);
}

/// Every certificate arrives 100 checkpoints before the cursor passes its head.
#[test]
fn a_source_settles_while_a_relayer_keeps_the_cursor_far_behind_its_certificates() {
    let mut net = Network::new();
    net.send(B, notices(A, BOB, 100));
    for cursor in 0..100 {
        net.send(A, notices(B, BOB, 1));
        net.deliver_all(A, B);
        net.send(B, notices(A, BOB, 1));
        net.execute(A, net.delivery(B, A, cursor..cursor + 1));
    }
    assert_eq!(net.of(A).relay_state().settled(B), 0);
    net.execute(A, net.delivery(B, A, 100..101));
    assert_eq!(net.of(A).relay_state().settled(B), 1);
}

/// The quorum shows A the very refusal that B will send, and the lane is recovered before A sends.
#[test]
fn an_early_refusal_withholds_no_other_outcome_after_an_adoption_and_is_not_forgotten() {
    for (recipient, is_delivered) in [(BOB, true), (NOBODY, false)] {
        let (mut net, mut rehearsal) = (Network::new(), Network::new());
        rehearsal.send(A, [transfer(B, NOBODY, 5)]);
        let refusal = rehearsal.deliver_all(A, B).sent.remove(0);
        net.execute(A, rehearsal.delivery(B, A, 0..1));
        let proof = net.recover(B);
        adopt_at_start(&mut net, &proof, &MemoryTree::from_iter(refusal.leaf_hashes()));
        net.send(A, [transfer(B, recipient, 5)]);
        net.deliver_all(A, B);
        if !is_delivered {
            net.deliver_all(B, A);
        }
        acknowledge(&mut net, B, A);
        let events = net.settled.iter().filter_map(|it| it.outcome(Sequence(0)));
        assert_eq!(Vec::from_iter(events), Vec::from_iter(is_delivered.then_some(Ok(()))));
    }
}

/// B forgets that it had applied the payment, and refuses it after its recovery.
#[test]
fn a_refusal_in_a_later_era_freezes_nothing() {
    let mut net = Network::new();
    let backup = net.ledgers[B.index()].host.clone();
    net.send(A, [SendRequest { expires_ms: Some(net.time_ms), ..transfer(B, BOB, 5) }]);
    net.deliver_all(A, B);
    acknowledge(&mut net, B, A);
    assert_eq!(net.of(A).relay_state().settled(B), 1);
    net.ledgers[B.index()].host = backup;
    net.time_ms += 1;
    let proof = net.recover(B);
    assert_eq!(reasons(&net.deliver_all(A, B)), [MessageError::Expired]);
    let adopted = Submission::Adoption(adoption(A, &proof, Resumption::default()));
    net.execute_block(A, true, vec![adopted.into(), net.delivery(B, A, 0..1).into()]);
    let client = net.of(A).relay_state().light_client(B).unwrap();
    assert_eq!((client.cursor(), client.is_frozen()), (Sequence(1), false));
}
