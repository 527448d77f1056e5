//! Joins: how a ledger's register grows, and what no quorum, ledger or governors can do to it.

use tidewater_host::{Event, InvalidSend, MessageError, Payload, SendRequest, UncachedVerifier};
use tidewater_protocol::testing::{
    adding, adoption, certify, finalize, finalize_by, ledger_info, replica_key,
};
use tidewater_protocol::*;

use crate::limits::signed;
use crate::network::*;

const D: LedgerId = LedgerId(3);
const FRANC: AssetId = AssetId(4);

fn franc() -> AssetInfo {
    AssetInfo { name: "CHF".into(), home: Some(A), decimals: 2 }
}

/// The founders, with ledger D and a new asset.
fn admitting() -> Committee {
    adding(&committee(0..4), &[ledger_info(D)], &[franc()])
}

/// The same, but D's entry has the keys of the test ledger 9.
fn impostor() -> Committee {
    let entry = LedgerInfo { name: ledger_info(D).name, ..ledger_info(LedgerId(9)) };
    adding(&committee(0..4), &[entry], &[franc()])
}

fn notice(destination: LedgerId) -> SendRequest {
    request(destination, BOB, Payload::Notice { text: "hello".into() })
}

impl Network {
    /// A valid change from the ledger's current committee to `next`.
    fn change_to(&self, ledger: LedgerId, next: &Committee) -> CommitteeChange {
        let state = self.of(ledger).relay_state();
        self.keys.change(state.epoch(), state.committee(), next)
    }

    /// The ledger hands over to `next`. Returns the certified handover.
    fn hand_over(&mut self, ledger: LedgerId, next: &Committee) -> Submission {
        self.execute(ledger, Submission::CommitteeChange(self.change_to(ledger, next)));
        Submission::Handover(self.handover_to(ledger, next))
    }

    /// Starts ledger D, and has these `ledgers` hand over to the committee that admits it. D follows them.
    fn admit(&mut self, ledgers: &[LedgerId]) -> Vec<Submission> {
        self.add_ledger(Admission(vec![self.change_to(A, &admitting())]));
        let handovers = Vec::from_iter(ledgers.iter().map(|it| self.hand_over(*it, &admitting())));
        handovers.iter().for_each(|handover| drop(self.execute(D, handover.clone())));
        handovers
    }

    fn order(&mut self, lane: Lane, change: LimitChange) {
        let limits = self.of(lane.destination).limits().inbound(lane.source).expect("a lane");
        let order = LimitOrder::new(lane, limits.next_order(), change);
        self.execute(lane.destination, signed(self, lane.destination, 2, order));
    }

    /// Both ledgers' governors end the pause of their lane from the other.
    fn open(&mut self, source: LedgerId, destination: LedgerId) {
        let lane = Lane { source, destination };
        [lane, lane.reverse()].into_iter().for_each(|it| self.order(it, LimitChange::Resume));
    }

    fn order_recovery(&self, source: LedgerId, committee: &Committee) -> Submission {
        let recovery = self.keys.recovery(source, Era(1), Epoch(1), committee);
        Submission::Recovery { recovery, lost: None }
    }

    /// The ledger's governors recover it to `committee`, and the delay passes.
    fn recover_to(&mut self, source: LedgerId, committee: &Committee) -> RecoveryProof {
        self.execute(source, self.order_recovery(source, committee));
        self.time_ms += self.keys.genesis.recovery_delay_ms;
        let signed_header = finalize(&self.execute_block(source, true, Vec::new()).header);
        let recovery = self.of(source).relay_state().recoveries()[0].recovery.clone();
        RecoveryProof { recovery, signed_header }
    }
}

fn adopt(destination: LedgerId, proof: &RecoveryProof) -> Submission {
    let start = Resumption::at(TreeHead::empty(), ConsistencyProof::default(), Sequence(0));
    Submission::Adoption(adoption(destination, proof, start))
}

/// Evidence that the replicas with the keys of ledger `keys_of` forked ledger D.
fn fork_of_newcomer(net: &Network, keys_of: LedgerId) -> Submission {
    let sign = |time_ms| {
        let header = Header { time_ms, ..net.of(D).header().clone() };
        let signatures = (0..3).map(|index| (index, header.sign(&replica_key(keys_of, index))));
        SignedHeader { signatures: signatures.collect(), ..finalize_by(&header, []) }.into()
    };
    let conflict = ConflictKind::SameHeight;
    Submission::Evidence(Evidence { first: sign(1), second: sign(2), conflict, committee: None })
}

#[test]
fn lists_grow_in_the_first_block_of_the_epoch_that_admits_a_ledger() {
    let mut net = Network::new();
    assert_eq!(
        net.of(A).config().check_send(&notice(D)),
        Err(InvalidSend::NoLane { destination: D })
    );
    net.admit(&[A]);
    assert_eq!(net.of(A).header().check_lane_count(3), Ok(()));
    assert_eq!(net.of(A).register().find_ledger("tokyo"), Some(D));
    assert_eq!(net.of(A).register().find_asset("chf"), Some(FRANC));
    for ledger in [A, D] {
        let header = net.send(ledger, [notice(B)]).header;
        assert_eq!((header.epoch, header.committee), (Epoch(1), admitting().digest()));
        assert_eq!(header.check_lane_count(4), Ok(()));
    }
}

#[test]
fn a_newcomers_lanes_are_paused_and_every_new_cap_is_zero_until_governors_order_otherwise() {
    let mut net = Network::new();
    net.admit(&[A]);
    let caps = |of, source| {
        Vec::from_iter(
            net.of(of).limits().inbound(source).unwrap().assets().iter().map(|it| it.cap > 0),
        )
    };
    assert_eq!(caps(A, B), [true, true, true, true, false]);
    assert_eq!([caps(A, D), caps(D, A)], [[false; 5]; 2]);
    assert_eq!(
        [net.of(A).pause(D), net.of(D).pause(A), net.of(A).pause(B)],
        [Some(Pause::Governors), Some(Pause::Governors), None]
    );

    net.send(D, [notice(A)]);
    net.deliver_all(D, A);
    assert_eq!(net.cursor(D, A), 0);
    net.open(D, A);
    net.deliver_all(D, A);
    assert_eq!(net.cursor(D, A), 1);

    net.send(A, [transfer(D, BOB, 5)]);
    assert_eq!(net.balance(A, ALICE), OPENING);
    net.order(
        Lane { source: A, destination: D },
        LimitChange::SetCap { asset: AssetId(0), cap: 5 },
    );
    net.deliver_all(D, A);
    net.send(A, [transfer(D, BOB, 5)]);
    net.deliver_all(A, D);
    assert_eq!([net.balance(A, ALICE), net.balance(D, BOB)], [OPENING - 5, OPENING + 5]);
}

#[test]
fn no_ledger_can_block_a_join_and_one_that_was_down_catches_up() {
    // B and C do nothing while D joins and the committee changes again.
    let mut net = Network::new();
    let mut handovers = net.admit(&[A]);
    let later = committee(1..5).with_entries(admitting().entries().clone()).unwrap();
    handovers.push(net.hand_over(A, &later));
    let newcomers = net.hand_over(D, &later);
    net.execute(D, handovers[1].clone());
    net.open(A, D);
    net.execute(A, newcomers.clone());
    net.send(D, [notice(A), notice(B)]);
    net.deliver_all(D, A);
    assert_eq!(net.cursor(D, A), 1);

    let waiting = net.delivery(D, B, 0..1);
    assert!(net.would_apply(B, &waiting).is_err_and(|error| error.is_transient()));
    handovers.into_iter().for_each(|handover| drop(net.execute(B, handover)));
    net.hand_over(B, &admitting());
    net.open(B, D);
    net.execute(B, newcomers);
    net.execute(B, waiting);
    assert_eq!(net.cursor(D, B), 1);
    assert_eq!(net.of(B).register(), net.of(D).register());
}

#[test]
fn a_new_asset_holds_up_no_other_message_and_its_cap_is_kept_for_a_ledger_that_is_behind() {
    let mut net = Network::new();
    let handover = net.hand_over(A, &admitting());
    net.execute(B, handover);
    net.order(Lane { source: B, destination: A }, LimitChange::SetCap { asset: FRANC, cap: 7 });
    net.send(A, [transfer(B, BOB, 5)]);
    assert_eq!(reasons(&net.deliver_all(A, B)), []);
    assert_eq!(net.balance(B, BOB), OPENING + 5);
    net.hand_over(B, &admitting());
    assert_eq!(net.of(B).limits().inbound(A).unwrap().assets()[FRANC.index()].announced_cap, 7);
}

#[test]
fn a_forged_cap_for_an_asset_that_the_ledger_lacks_does_not_outlast_a_recovery() {
    let mut net = Network::new();
    let mut forger = net.keys.source(A);
    net.execute(B, Submission::Handover(forger.hand_over(&admitting())));
    let cap = Announcement::Cap { asset: FRANC, cap: 7 };
    forger.send(B, &tidewater_host::Body::announcing(cap).to_bytes());
    let checkpoint = forger.cut().checkpoint();
    let forged = forger.delivery(&checkpoint, B, 0..1);
    let applied = forged.batch.messages.leaf_hashes().collect();
    assert_eq!(reasons(&net.execute(B, Submission::Delivery(forged))), []);

    let proof = crate::evidence::recover(&mut net, A, &committee(4..8));
    net.execute(B, Submission::Adoption(adoption(B, &proof, net.resumption(0, &applied))));
    net.hand_over(B, &admitting());
    assert_eq!(net.of(B).limits().inbound(A).unwrap().assets()[FRANC.index()].announced_cap, 0);
}

#[test]
fn value_in_a_new_asset_waits_until_its_destination_has_that_asset() {
    let mut net = Network::new();
    let behind = net.ledgers[B.index()].host.clone();
    let handovers = [A, B].map(|ledger| net.hand_over(ledger, &admitting()));
    net.execute(A, handovers[B.index()].clone());
    net.order(Lane { source: A, destination: B }, LimitChange::SetCap { asset: FRANC, cap: 7 });
    net.deliver_all(B, A);
    let payload = Payload::Transfer { asset: FRANC, amount: 5, reference: "".into() };
    net.ledgers[A.index()].accounts.balances[ALICE.index()][FRANC.index()] = 5;
    net.send(A, [request(B, BOB, payload)]);

    net.ledgers[B.index()].host = behind;
    net.execute(B, handovers[A.index()].clone());
    let francs = net.delivery(A, B, 0..1);
    assert_eq!(net.would_apply(B, &francs), Err(VerifyError::UnknownAssets));
    net.hand_over(B, &admitting());
    assert_eq!(net.would_apply(B, &francs), Ok(true));
}

#[test]
fn a_transfer_of_nothing_in_an_asset_that_its_destination_lacks_holds_up_no_payment() {
    let mut net = Network::new();
    let handover = net.hand_over(A, &admitting());
    net.execute(B, handover);
    let nothing = Payload::Transfer { asset: FRANC, amount: 0, reference: "".into() };
    net.send(A, [request(B, BOB, nothing)]);
    net.send(A, [transfer(B, BOB, 5)]);
    assert_eq!(net.would_apply(B, &net.delivery(A, B, 0..2)), Ok(true));
    assert_eq!(reasons(&net.deliver_all(A, B)), [MessageError::UnknownAsset]);
    assert_eq!(reasons(&net.deliver_all(B, A)), []);
    assert_eq!((net.balance(B, BOB), net.in_flight()), (OPENING + 5, 0));
}

#[test]
fn in_an_earlier_releases_block_a_transfer_of_nothing_still_waits_for_its_asset() {
    let mut net = Network::new();
    let handover = net.hand_over(A, &admitting());
    net.execute(B, handover);
    let nothing = Payload::Transfer { asset: FRANC, amount: 0, reference: "".into() };
    net.send(A, [request(B, BOB, nothing)]);
    let delivery = net.delivery(A, B, 0..1);
    let MemoryLedger { host, accounts } = &mut net.ledgers[B.index()];
    let mut block = host.begin_stored_block::<()>(net.time_ms, Some(Digest::default()), true);
    let applied = block.apply(&delivery, accounts, &mut UncachedVerifier);
    assert_eq!(applied, Err(VerifyError::UnknownAssets));
}

#[test]
fn nothing_is_delivered_between_ledgers_that_have_different_assets_under_one_id() {
    let mut net = Network::new();
    let handover = net.hand_over(A, &admitting());
    net.execute(B, handover);
    net.hand_over(B, &adding(&committee(0..4), &[], &[AssetInfo { decimals: 3, ..franc() }]));
    net.send(A, [notice(B)]);
    assert_eq!(net.would_apply(B, &net.delivery(A, B, 0..1)), Err(VerifyError::UnknownAssets));
}

#[test]
fn no_quorum_can_alter_drop_or_shadow_an_entry() {
    let mut net = Network::new();
    let handover = net.admit(&[A]).remove(0);
    net.execute(B, handover);
    net.execute_block(A, true, Vec::new());
    let by_quorum = |next: &Committee| Submission::CommitteeChange(net.change_to(A, next));
    let forged = |next: &Committee| {
        let checkpoint =
            Checkpoint { next: Some(next.digest()), ..net.of(A).header().checkpoint() };
        Submission::Handover(Handover::certified(
            certify(&checkpoint, &admitting()),
            &admitting(),
            next,
        ))
    };
    for next in [impostor(), committee(0..4), adding(&committee(0..4), &[ledger_info(D)], &[])] {
        // A step can only append entries, so it does not lead to the committee that was signed.
        for refusal in [net.would_apply(A, &by_quorum(&next)), net.would_apply(B, &forged(&next))] {
            assert!(matches!(refusal, Err(VerifyError::WrongCommittee { .. })), "{refusal:?}");
        }
    }
    for name in ["london", "Tokyo", "1"] {
        let shadow = LedgerInfo { name: name.into(), ..ledger_info(LedgerId(9)) };
        let refusal = net.would_apply(A, &by_quorum(&adding(&admitting(), &[shadow], &[])));
        assert_eq!(refusal, Err(VerifyError::BadName { name: name.into() }));
    }
}

#[test]
fn a_forged_handover_with_a_false_register_chooses_no_keys_and_freezes_its_source() {
    let mut net = Network::new();
    let forged = net.keys.source(A).hand_over(&impostor());
    net.execute(B, Submission::Handover(forged.clone()));
    assert_eq!(net.of(B).register().ledger_count(), 3);

    // The source's true header has longer lists than B's register, and still refutes the forgery.
    net.admit(&[A]);
    let truth = net.execute_block(A, true, Vec::new()).header;
    let mut forger = net.keys.source(A);
    forger.header.height = Height(99);
    let far = forger.hand_over(&impostor());
    net.execute(C, Submission::Handover(far.clone()));
    let founders = Some(net.keys.genesis.committee.clone());
    let at_handover = net.of(A).relay_state().epoch_changes()[0].header.clone();
    for (destination, forged, truth) in [(B, forged, at_handover), (C, far, truth)] {
        let found = Evidence::find(
            &net.keys.genesis,
            forged.attestation(),
            finalize(&truth),
            founders.as_ref(),
            &[],
        );
        let output = net.execute(destination, Submission::Evidence(found.expect("a dispute").0));
        assert!(output.events.contains(&Event::Frozen { source: A }));
    }

    net.hand_over(B, &admitting());
    assert_eq!(
        net.would_apply(B, &fork_of_newcomer(&net, LedgerId(9))),
        Err(VerifyError::BadSignature)
    );
    let output = net.execute(B, fork_of_newcomer(&net, D));
    assert!(output.events.contains(&Event::Frozen { source: D }));
}

#[test]
fn governors_cannot_drop_or_shadow_an_entry_or_alter_their_own_by_a_recovery() {
    let mut net = Network::new();
    net.admit(&[A]);
    let without_asset = adding(&committee(0..4), &[ledger_info(D)], &[]);
    for (ledger, committee) in [(D, impostor()), (A, without_asset), (A, committee(0..4))] {
        let refusal = net.would_apply(ledger, &net.order_recovery(ledger, &committee));
        assert_eq!(refusal, Err(VerifyError::RegisterAltered));
    }
    let shadow = net.order_recovery(A, &adding(&admitting(), &[ledger_info(B)], &[]));
    assert!(matches!(net.would_apply(A, &shadow), Err(VerifyError::BadName { .. })));
}

#[test]
fn another_ledgers_recovery_makes_no_destination_trust_other_keys_for_a_newcomer() {
    // C's governors give their own ledger a false entry for D, before C has carried out the join.
    let mut net = Network::new();
    net.admit(&[A]);
    let proof = net.recover_to(C, &impostor());
    assert_eq!(net.would_apply(A, &adopt(A, &proof)), Err(VerifyError::RegisterAltered));

    // B does not know D yet, so its governors can adopt that. It still takes no entry from it.
    net.execute(B, adopt(B, &proof));
    assert_eq!(
        (net.of(B).header().adopted[C.index()], net.of(B).register().ledger_count()),
        (Era(1), 3)
    );
    net.hand_over(B, &admitting());
    assert_eq!(net.of(B).register().ledger(D), Some(&ledger_info(D)));
}

#[test]
fn a_quorum_cannot_make_a_pending_recovery_invalid_by_adding_an_entry() {
    let mut net = Network::new();
    let (join, order) = (net.change_to(A, &admitting()), net.order_recovery(A, &committee(4..8)));
    let join = Submission::CommitteeChange(join);
    let both = vec![order.clone().into(), join.clone().into()];
    assert_eq!(net.execute_block(A, true, both).header.next, None);
    assert_eq!(net.would_apply(A, &join), Err(VerifyError::AwaitsRecovery));

    // In the other order the join comes first, and the recovery must then keep its entries.
    let both = vec![join.into(), net.order_recovery(B, &committee(4..8)).into()];
    assert!(net.execute_block(B, true, both).header.next.is_some());
    assert_eq!(net.of(B).relay_state().scheduled_recovery(), None);
}

#[test]
fn a_ledger_that_missed_a_join_gains_it_by_a_recovery_which_the_newcomer_can_adopt() {
    let mut net = Network::new();
    net.admit(&[]);
    let proof = net.recover_to(B, &admitting());
    // A monitor learns from B whose certificates it takes for D's.
    net.execute(B, Submission::Header(proof.signed_header.clone()));
    let link = net.of(B).relay_state().chain_link(D, Era(0), Epoch(1)).unwrap();
    assert_eq!((link.start().1, link.resolve(&net.keys.genesis)), (Epoch(1), Ok(admitting())));
    assert_eq!(proof.signed_header.header.check_lane_count(4), Ok(()));
    net.open(B, D);
    net.execute(D, adopt(D, &proof));
    for (source, destination) in [(B, D), (D, B)] {
        net.send(source, [notice(destination)]);
        net.deliver_all(source, destination);
        assert_eq!(net.cursor(source, destination), 1);
    }
}

#[test]
fn a_newcomer_can_adopt_a_recovery_from_before_it_joined() {
    let mut net = Network::new();
    let (founders, rotated) = (committee(0..4), committee(1..5));
    let proof = net.recover_to(A, &rotated);
    let next = rotated.with_entries(admitting().entries().clone()).unwrap();
    net.add_ledger(Admission(vec![
        net.keys.change(Epoch(0), &founders, &rotated),
        net.change_to(A, &next),
    ]));
    let handover = net.hand_over(A, &next);
    net.open(A, D);
    net.send(A, [notice(D)]);
    net.execute(D, adopt(D, &proof));
    net.execute(D, handover);
    net.deliver_all(A, D);
    assert_eq!(net.cursor(A, D), 1);
}

#[test]
fn a_proof_from_before_a_join_stays_valid_with_either_register() {
    let mut net = Network::new();
    let header = finalize(&net.send(A, [notice(B)]).header);
    let Submission::Delivery(delivery) = net.delivery(A, B, 0..1) else { unreachable!() };
    let proof = MessageProof { chain: Chain::EMPTY, delivery };
    net.admit(&[A, B]);
    for genesis in [&net.keys.genesis, net.of(B).relay_state().genesis()] {
        assert_eq!(genesis.to_bytes(), net.keys.genesis.to_bytes());
        assert!(proof.verify(genesis).is_ok() && header.verify(genesis).is_ok());
    }
}

#[test]
fn no_change_ends_an_epoch_to_which_a_pending_recovery_would_return() {
    let mut net = Network::new();
    let sitting = net.of(A).relay_state().committee().clone();
    for (ledger, named, is_held) in [(A, sitting, true), (B, committee(4..8), false)] {
        let change = Submission::CommitteeChange(net.change_to(ledger, &committee(2..6)));
        let both = vec![net.order_recovery(ledger, &named).into(), change.into()];
        assert_eq!(net.execute_block(ledger, true, both).header.next.is_none(), is_held);
    }
}

#[test]
fn a_newcomer_follows_an_older_source_from_its_first_epoch_and_only_through_the_true_committees() {
    let mut net = Network::new();
    let rotated = committee(1..5);
    let next = rotated.with_entries(admitting().entries().clone()).unwrap();
    let (first, rotation) = (net.change_to(A, &rotated), net.hand_over(A, &rotated));
    net.add_ledger(Admission(vec![first, net.change_to(A, &next)]));
    let admitting = net.hand_over(A, &next);
    net.open(A, D);
    net.send(A, [notice(D)]);

    let puppets = committee(4..8).with_entries(next.entries().clone()).unwrap();
    let by_retired_keys = Submission::Handover(net.keys.source(A).hand_over(&puppets));
    let refusal = net.would_apply(D, &by_retired_keys);
    assert!(matches!(refusal, Err(VerifyError::WrongCommittee { .. })), "{refusal:?}");
    for handover in [rotation, admitting] {
        let waiting = net.would_apply(D, &net.delivery(A, D, 0..1));
        assert!(matches!(waiting, Err(VerifyError::EpochAhead { .. })), "{waiting:?}");
        net.execute(D, handover);
    }
    net.deliver_all(A, D);
    assert_eq!(net.cursor(A, D), 1);
    // Its receipts still begin with the lane.
    let chain = net.of(D).relay_state().lane_chain(A).unwrap();
    let lane = Lane { source: A, destination: D };
    assert_eq!(
        EpochState::from_lane_chain(&net.keys.genesis, lane, &chain).unwrap().0.epoch(),
        Epoch(2)
    );
}

#[test]
fn a_recovery_that_replaces_a_ledgers_entry_closes_its_lane_and_trusts_only_the_new_keys() {
    let mut net = Network::new();
    net.admit(&[]);
    net.hand_over(B, &impostor());
    let lane = Lane { source: D, destination: B };
    net.order(lane, LimitChange::Resume);
    net.order(lane, LimitChange::SetCap { asset: AssetId(0), cap: 5 });
    net.execute(B, fork_of_newcomer(&net, LedgerId(9)));

    net.recover_to(B, &admitting());
    assert_eq!(net.of(B).register(), net.of(D).register());
    assert_eq!(net.of(B).pause(D), Some(Pause::Governors));
    assert_eq!(net.of(B).limits().inbound(D).unwrap().assets()[0].cap, 0);
    let by_impostor = fork_of_newcomer(&net, LedgerId(9));
    assert_eq!(net.would_apply(B, &by_impostor), Err(VerifyError::BadSignature));
    net.order(lane, LimitChange::Resume);
    net.send(D, [notice(B)]);
    net.deliver_all(D, B);
    assert_eq!(net.cursor(D, B), 1);
}

#[test]
fn a_replaced_asset_starts_closed_and_never_leaves_a_ledger_that_held_the_earlier_one() {
    let mut net = Network::new();
    let with = |name: &str, members| {
        adding(&committee(members), &[], &[AssetInfo { name: name.into(), ..franc() }])
    };
    let set_cap = LimitChange::SetCap { asset: FRANC, cap: 9 };
    let francs = |to| {
        request(to, ALICE, Payload::Transfer { asset: FRANC, amount: 5, reference: "".into() })
    };
    let handovers = [A, B, C].map(|ledger| net.hand_over(ledger, &with("forged", 0..4)));
    net.execute(B, handovers[A.index()].clone());
    net.execute(A, handovers[B.index()].clone());
    net.order(Lane { source: A, destination: B }, set_cap.clone());
    net.order(Lane { source: A, destination: C }, set_cap.clone());
    net.deliver_all(B, A);
    net.ledgers[A.index()].accounts.balances[ALICE.index()][FRANC.index()] = 5;
    net.send(A, [francs(B)]);
    net.deliver_all(A, B);
    assert_eq!(net.of(B).limits().inbound(A).unwrap().assets()[FRANC.index()].position, 5);

    for (ledger, other, is_retired) in [(A, B, true), (B, A, true), (C, A, false)] {
        net.recover_to(ledger, &with("true", 4..8));
        let limits = net.of(ledger).limits().inbound(other).unwrap();
        let (caps, number) = (limits.assets()[FRANC.index()], limits.next_order());
        assert_eq!((caps.cap, caps.announced_cap), (0, 0));
        let lane = Lane { source: other, destination: ledger };
        let order = LimitOrder::new(lane, number, set_cap.clone());
        net.execute(ledger, signed(&net, ledger, 2, order));
        let cap = net.of(ledger).limits().inbound(other).unwrap().assets()[FRANC.index()].cap;
        assert_eq!(cap == 0, is_retired);
    }
    let before = net.sent(B, A);
    net.send(B, [francs(A)]);
    assert_eq!(net.sent(B, A), before);
}

#[test]
fn no_change_drops_a_key_that_a_pending_recovery_names() {
    let mut net = Network::new();
    net.execute(A, net.order_recovery(A, &committee(1..5)));
    let change = |members| Submission::CommitteeChange(net.change_to(A, &committee(members)));
    assert_eq!(net.would_apply(A, &change(2..6)), Err(VerifyError::AwaitsRecovery));
    assert_eq!(net.would_apply(A, &change(1..6)), Ok(true));
}

#[test]
fn no_recovery_returns_to_an_epoch_whose_leavers_may_have_erased_their_keys() {
    let mut net = Network::new();
    let order = |committee: &Committee| {
        let recovery = net.keys.recovery(A, Era(1), Epoch(0), committee);
        Submission::Recovery { recovery, lost: None }
    };
    let (late, other) = (order(&committee(0..4)), order(&committee(4..8)));
    net.hand_over(A, &committee(2..6));
    let over = VerifyError::EpochOver { found: Epoch(0), current: Epoch(1) };
    assert_eq!(net.would_apply(A, &late), Err(over));
    assert_eq!(net.would_apply(A, &other), Ok(true));
}
