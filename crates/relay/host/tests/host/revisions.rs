//! Revisions of a ledger's keys, and what a ledger's key ring then accepts.

use tidewater_host::*;
use tidewater_protocol::testing::{
    Testnet, adding, endorse, finalize, finalize_under, governor_key, ledger_info, reseating,
    revise, spare_key,
};
use tidewater_protocol::*;

use crate::network::*;
use crate::switch::sent;

fn network() -> Network {
    Network::of_keys(Testnet::under(Rules::TWO, 4, 3), |_| {})
}

/// Replaces every key: the replicas by the spare keys 0 to 3, and the governors by 4 to 6.
fn replace_all(terms: &mut Terms) {
    let keys = terms.keys.replicas.iter_mut().chain(&mut terms.keys.governors);
    keys.zip(0..).for_each(|(key, number)| *key = spare_key(number).verifying_key());
}

/// The first revision of A, with the change of epoch 0 that endorses it.
struct Revised {
    revisions: Vec<Revision>,
    change: CommitteeChange,
    committee: Committee,
    proof: Submission,
    genesis: Genesis,
}

fn revised(net: &Network) -> Revised {
    let genesis = &net.keys.genesis;
    let revisions = revise(genesis, A, replace_all);
    let (change, committee) = endorse(genesis.network, Epoch(0), &genesis.committee, &revisions);
    let proof = sent(Submission::KeyProof(KeyProof::new(revisions.clone(), [&change], &committee)));
    Revised {
        genesis: genesis.revised(&revisions).expect("it follows"),
        revisions,
        change,
        committee,
        proof,
    }
}

fn number_of_a(net: &Network, at: LedgerId) -> u32 {
    net.of(at).config().genesis.ring.number(A)
}

fn fork(net: &Network, sign: impl Fn(&Header) -> SignedHeader) -> Submission {
    let header = net.of(A).header();
    let rival = Header { time_ms: header.time_ms + 1, ..header.clone() };
    let (first, second) = (sign(header).into(), sign(&rival).into());
    sent(Submission::Evidence(Evidence {
        first,
        second,
        conflict: ConflictKind::SameHeight,
        committee: None,
    }))
}

/// The dispute of a forged certificate of height 1 by A's `header` of that height.
fn dispute(net: &Network, header: SignedHeader) -> Submission {
    sent(Submission::Evidence(Evidence {
        first: net.forge(&[Bytes::new()]).certificate.into(),
        second: header.into(),
        conflict: ConflictKind::SameHeight,
        committee: Some(net.keys.genesis.committee.signers().clone()),
    }))
}

fn with_revisions(revisions: &[Revision], submission: Submission) -> Submission {
    let (revisions, submission) = (revisions.into(), submission.into());
    sent(Submission::WithRevisions(WithRevisions { revisions, submission }))
}

#[test]
fn a_retired_key_freezes_confirms_and_ends_nothing_and_its_successor_can() {
    let mut net = network();
    let Revised { proof, genesis, .. } = revised(&net);
    let first = net.send(A, [transfer(B, BOB, 1)]).header;
    net.deliver_all(A, B);
    let [_, confirmation] = net.confirmations(A, B);
    let (forked, true_fork) = (fork(&net, finalize), fork(&net, |it| finalize_under(&genesis, it)));
    let era_ended = Submission::EraEnded(net.recover(A));
    let stolen = [confirmation, forked, dispute(&net, finalize(&first)), era_ended];
    stolen.iter().for_each(|it| assert_eq!(net.would_apply(B, it), Ok(true)));

    // The block lists the key proof last.
    let inputs = stolen.iter().chain([&proof]).cloned().map(Input::from).collect();
    assert_eq!(
        net.execute_block(B, true, inputs).events[..],
        [Event::Revised { ledger: A, number: 1 }]
    );
    let retired = Err(VerifyError::RetiredKey { ledger: A, found: 0, current: 1 });
    stolen.iter().for_each(|it| assert_eq!(net.would_apply(B, it), retired));
    assert_eq!(net.would_apply(B, &proof), Ok(false));
    let ahead = VerifyError::RevisionAhead { ledger: A, found: 1, current: 0 };
    assert_eq!(net.would_apply(C, &true_fork), Err(ahead));
    assert!(net.execute(B, true_fork).events.contains(&Event::Frozen { source: A }));
}

#[test]
fn a_change_revises_the_ring_and_only_the_new_governors_give_orders_after_it() {
    let mut net = network();
    let order = |key: &dyn Fn(u16) -> SigningKey| {
        let mut order = LimitOrder::new(Lane { source: B, destination: A }, 0, LimitChange::Pause);
        (0..2).for_each(|index| order.approve(net.keys.genesis.network, index, &key(index)));
        Submission::LimitOrder(order)
    };
    let (old, new) = (order(&|it| governor_key(A, it)), order(&|it| spare_key(4 + it)));
    let change = sent(Submission::CommitteeChange(revised(&net).change));
    net.execute_block(A, true, vec![change.into(), old.into()]);
    assert_eq!((number_of_a(&net, A), net.of(A).pause(B)), (1, None));
    let state = net.of(A).relay_state();
    assert_eq!([net.time_ms - 1, net.time_ms].map(|it| state.own_revision_at(it)), [0, 1]);
    net.execute(A, new);
    assert!(net.of(A).pause(B).is_some());
}

#[test]
fn neither_the_validators_nor_the_governors_alone_can_take_a_ledger() {
    let net = network();
    let (genesis, Revised { mut revisions, .. }) = (&net.keys.genesis, revised(&net));
    let own = net.keys.committee(4..8);
    let (made_up, next) = endorse(genesis.network, Epoch(0), &own, &revisions);
    let proof = |revisions: &[Revision], changes: &[CommitteeChange], next: &Committee| {
        net.would_apply(
            B,
            &sent(Submission::KeyProof(KeyProof::new(revisions.into(), changes, next))),
        )
    };
    assert_eq!(proof(&revisions, &[], &next), Err(VerifyError::NotEndorsed { ledger: A }));
    assert!(matches!(
        proof(&revisions, &[made_up], &next),
        Err(VerifyError::WrongCommittee { .. })
    ));

    revisions[0].approvals.pop();
    let (change, next) = endorse(genesis.network, Epoch(0), &genesis.committee, &revisions);
    let too_few = Err(VerifyError::TooFewSigners { found: 1, needed: 2 });
    assert_eq!(net.would_apply(B, &sent(Submission::CommitteeChange(change.clone()))), too_few);
    assert_eq!(proof(&revisions, &[change], &next), too_few);
}

#[test]
fn a_key_proof_reaches_a_ledger_that_is_behind_a_switch_and_awaits_a_recovery() {
    let mut net = Network::under(Rules::ONE);
    let recovery = net.keys.recovery(B, Era(1), Epoch(1), &net.keys.committee(8..12));
    net.execute(B, Submission::Recovery { recovery, lost: None });
    let (rotation, rotated) = net.step(B, |it| reseating(it, 4..8));
    let switched = net.keys.switched(&rotated);
    let switch = net.keys.change(Epoch(1), &rotated, &switched);
    let revisions = revise(&net.keys.genesis, A, replace_all);
    let (change, next) = endorse(net.keys.genesis.network, Epoch(2), &switched, &revisions);
    let proof = KeyProof::new(revisions, [&rotation, &switch, &change], &next);
    let output = net.execute(B, sent(Submission::KeyProof(proof)));
    assert_eq!((number_of_a(&net, B), output.header.epoch, output.events.len()), (1, Epoch(0), 0));
    assert!(net.of(B).relay_state().scheduled_recovery().is_some());
}

#[test]
fn new_governors_end_a_thiefs_pending_recovery() {
    let mut net = network();
    let recovery = net.keys.recovery(A, Era(1), Epoch(1), &net.keys.committee(8..12));
    let order = Submission::Recovery { recovery, lost: None };
    net.execute(A, order.clone());
    net.execute(A, revised(&net).proof);
    net.time_ms += net.keys.genesis.recovery_delay_ms;
    assert_eq!(net.execute(A, order).header.era, Era(0));
    assert_eq!(net.of(A).relay_state().scheduled_recovery(), None);
}

#[test]
fn a_recovery_that_the_terms_name_outlasts_the_governors_who_signed_it() {
    let mut net = network();
    let mut proof = net.recover(A);
    let (genesis, digest) = (&net.keys.genesis, proof.recovery.digest(net.keys.genesis.network));
    for recovery in [digest, Digest::default()] {
        let edit = |terms: &mut Terms| {
            replace_all(terms);
            terms.recovery = recovery;
        };
        let genesis = genesis.revised(&revise(genesis, A, edit)).unwrap();
        proof.signed_header = finalize_under(&genesis, &proof.signed_header.header);
        assert_eq!(proof.verify(&genesis).is_ok(), recovery == digest);
    }
}

#[test]
fn a_kept_header_names_the_revision_that_signed_it_whatever_its_sender_claimed() {
    let mut net = network();
    let signed = net.recover(A).signed_header;
    let claimed = signed.clone().of_revision(u32::MAX);
    net.execute(A, sent(Submission::Header(claimed)));
    assert_eq!(net.of(A).relay_state().recoveries()[0].signed_header.as_ref(), Some(&signed));
}

#[test]
#[should_panic(expected = "the revision has voided the recovery")]
fn a_recovery_that_overtakes_a_revision_of_governors_stays_valid() {
    let mut net = network();
    let genesis = revised(&net).genesis;
    let mut proof = net.recover(A);
    proof.signed_header = finalize_under(&genesis, &proof.signed_header.header);
    assert_eq!(proof.verify(&genesis), Ok(()), "the revision has voided the recovery");
}

#[test]
fn a_hidden_revision_suffices_for_a_dispute_and_enters_no_ring() {
    let mut net = network();
    let Revised { revisions, genesis, .. } = revised(&net);
    let header = finalize_under(&genesis, &net.send(A, [transfer(B, BOB, 1)]).header);
    let forked = with_revisions(&revisions, fork(&net, |it| finalize_under(&genesis, it)));
    assert!(matches!(net.would_apply(B, &forked), Err(VerifyError::Malformed(_))));

    let wrapped = with_revisions(&revisions, dispute(&net, header));
    assert!(matches!(net.would_apply(A, &wrapped), Err(VerifyError::WrongLedger { .. })));
    assert!(net.execute(B, wrapped).events.contains(&Event::Frozen { source: A }));
    net.execute_block(B, true, Vec::new());
    let state = net.of(B).relay_state();
    assert_eq!(state.revisions_of_dispute(&state.evidence()[0].id()), revisions);
    assert_eq!(number_of_a(&net, B), 0);
}

#[test]
fn retired_governors_bring_no_key_back_even_with_the_validators() {
    let mut net = network();
    let (first, genesis) = (net.send(A, [transfer(B, BOB, 1)]).header, net.keys.genesis.clone());
    net.execute(B, revised(&net).proof);
    let rival = revise(&genesis.revised(&revise(&genesis, A, |_| {})).unwrap(), A, |_| {});
    let wrapped = with_revisions(&rival, dispute(&net, finalize(&first)));
    assert_eq!(net.would_apply(B, &wrapped), Err(VerifyError::BadSignature));

    let (change, next) = endorse(genesis.network, Epoch(0), &genesis.committee, &rival);
    let proof = Submission::KeyProof(KeyProof::new(rival, [&change], &next));
    assert_eq!(net.would_apply(B, &proof), Err(VerifyError::BadSignature));
    assert!(net.execute(B, Submission::CommitteeChange(change)).header.next.is_some());
    assert_eq!(net.of(B).config().genesis.keys(A), revised(&net).genesis.keys(A));
}

#[test]
fn a_recovered_ledger_begins_with_its_peers_keys() {
    let mut net = network();
    let Revised { revisions, committee, .. } = revised(&net);
    let network = net.keys.genesis.network;
    let order = |committee: &Committee| {
        let mut recovery = net.keys.recovery(B, Era(1), Epoch(1), committee);
        recovery.jumped = Jumped::with_revisions(Vec::new(), vec![revisions.clone()]);
        (0..2).for_each(|it| recovery.approve(network, it, &governor_key(B, it)));
        sent(Submission::Recovery { recovery, lost: None })
    };
    let (unendorsed, order) = (order(&net.keys.committee(4..8)), order(&committee));
    assert_eq!(net.would_apply(B, &unendorsed), Err(VerifyError::NotEndorsed { ledger: A }));
    net.execute(B, order);
    assert_eq!(number_of_a(&net, B), 0);
    net.time_ms += net.keys.genesis.recovery_delay_ms;
    assert_eq!(net.execute_block(B, true, Vec::new()).header.era, Era(1));
    assert_eq!(number_of_a(&net, B), 1);
}

#[test]
fn a_newcomer_begins_with_the_revisions_of_its_admission() {
    let (mut net, newcomer) = (network(), LedgerId(3));
    let Revised { change, committee, .. } = revised(&net);
    let joined = adding(&committee, &[ledger_info(newcomer)], &[]);
    net.add_ledger(Admission(vec![change, net.keys.change(Epoch(1), &committee, &joined)]));
    assert_eq!((number_of_a(&net, newcomer), number_of_a(&net, B)), (1, 0));
}
