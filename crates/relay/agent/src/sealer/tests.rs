//! A replay of made-up logs, and the actions that it makes due.

use tidewater_host::budget::Cost;
use tidewater_host::limits::AssetLimits;
use tidewater_host::{
    Body, Content, HostConfig, MessageError, MessageFailure, RecordedDelivery, UncachedVerifier,
};
use tidewater_protocol::testing::{
    Testnet, adding, adoption, certify, endorse, governor_key, ledger_info, reseating, revise,
    spare_key,
};
use tidewater_protocol::*;

use super::action::{Action, ActionCall};
use super::chain::{BlockId, ChainBlock, LaneView, Recorded};
use super::contract_state::ContractState;
use super::proposals::{due_actions, has_ended};
use super::replay::Replay;

const OWN: LedgerId = LedgerId(0);
const B: LedgerId = LedgerId(1);
const C: LedgerId = LedgerId(2);
const NEWCOMER: LedgerId = LedgerId(3);
const FIRST: AssetId = AssetId(0);
const ADDED: AssetId = AssetId(4);
const SUCCESSOR: AssetId = AssetId(5);

struct Sealer {
    keys: Testnet,
    replay: Replay,
    contracts: ContractState,
}

impl Sealer {
    fn new() -> Self {
        let keys = Testnet::under(Rules::TWO, 4, 3);
        let replay = Replay::new(HostConfig {
            genesis: keys.genesis.clone(),
            ledger: OWN,
            admission: Default::default(),
            genesis_state: Default::default(),
            opening_locked: 0,
            lane_limit: 1000,
            limits: Default::default(),
            max_local_cost: Cost::LARGEST,
        });
        let lane = LaneView {
            exists: true,
            state: LaneState::Open,
            outbound: TreeHead::empty(),
            applied: TreeHead::empty(),
            epoch: Default::default(),
            is_installed: true,
            is_stopped: false,
            stop_round: 0,
            nonce: 0,
        };
        let lanes = [B, C, NEWCOMER].map(|it| (it, lane.clone())).into();
        Self { keys, replay, contracts: ContractState { lanes, listed: [(ADDED, false)].into() } }
    }

    /// Executes a block, a whole delay of a recovery after the last.
    fn log(&mut self, event: Recorded) {
        let parent = self.replay.host.header();
        let block = ChainBlock {
            id: BlockId { number: parent.height.0, hash: Digest::default() },
            parent: Digest::default(),
            time_ms: parent.time_ms + self.keys.genesis.recovery_delay_ms + 1000,
            events: vec![(parent.height.0, event)],
        };
        self.replay.execute(&block, &mut UncachedVerifier).unwrap();
    }

    fn note(&mut self, note: Submission) {
        self.log(Recorded::Noted(note.to_bytes()));
    }

    #[track_caller]
    fn due<const N: usize>(&self) -> [Action; N] {
        due_actions(&self.replay, &self.contracts).try_into().unwrap()
    }

    fn act(&mut self, action: Action) {
        action.lanes.iter().for_each(|it| self.contracts.lanes.get_mut(it).unwrap().nonce += 1);
        self.log(Recorded::Acted(action));
    }

    /// Executes the one action that is due, and returns its calls after any deadline.
    #[track_caller]
    fn approve(&mut self) -> Vec<ActionCall> {
        let [action] = self.due();
        self.act(action.clone());
        action.split_deadline().1.into()
    }

    fn stop(&mut self, source: LedgerId) {
        self.contracts.lanes.get_mut(&source).unwrap().is_stopped = true;
        self.log(Recorded::LaneStopped(source));
    }

    /// The era of `source` that this ledger knows to have begun.
    fn newest_era(&self, source: LedgerId) -> Era {
        self.replay.host.relay_state().era_log(source).newest
    }

    fn order_cap(&mut self, peers: &[LedgerId], asset: AssetId, cap: u128) {
        self.note(self.cap_order(peers, asset, cap, Deadline::LATEST));
    }

    fn cap_order(
        &self,
        peers: &[LedgerId],
        asset: AssetId,
        cap: u128,
        deadline: Deadline,
    ) -> Submission {
        let next = |peer| self.replay.host.limits().inbound(peer).unwrap().next_order();
        let mut order = LaneOrder {
            deadline,
            destination: OWN,
            lanes: peers.iter().map(|it| (*it, next(*it))).collect(),
            changes: vec![LimitChange::SetCap { asset, cap }],
            revision: 0,
            approvals: Vec::new(),
        };
        let digest = order.digest(self.keys.genesis.network);
        order.approvals.extend((0..2).map(|it| (it, governor_key(OWN, it).sign_digest(&digest))));
        Submission::LaneOrder(order)
    }

    fn limits(&self, peer: LedgerId, asset: AssetId) -> AssetLimits {
        self.replay.host.limits().inbound(peer).unwrap().assets()[asset.index()]
    }

    fn with_assets(&self, names: &[&str]) -> Committee {
        let assets =
            names.iter().map(|&it| AssetInfo { name: it.into(), home: Some(OWN), decimals: 2 });
        adding(&self.keys.genesis.committee, &[], &Vec::from_iter(assets))
    }

    fn hand_over(&mut self, next: &Committee) {
        let change = self.keys.change(Epoch(0), &self.keys.genesis.committee, next);
        self.note(Submission::CommitteeChange(change));
    }

    /// Orders a recovery to the register of `next`, lets its delay pass, and returns the era then.
    fn recover(&mut self, next: &Committee) -> Era {
        let recovery = self.keys.recovery(OWN, Era(1), Epoch(2), &reseating(next, 4..8));
        self.note(Submission::Recovery { recovery, lost: None });
        self.log(Recorded::Noted(Bytes::new()));
        self.replay.host.header().era
    }
}

#[test]
fn an_orders_action_checks_its_deadline_first_and_is_not_due_after_it() {
    let mut sealer = Sealer::new();
    let deadline_ms = sealer.keys.genesis.recovery_delay_ms + 1000;
    sealer.note(sealer.cap_order(&[B], FIRST, 7, Deadline(Some(deadline_ms))));
    let [action] = sealer.due();
    let change = ActionCall::SetCap { peer: B, asset: FIRST, cap: 7 };
    assert_eq!(action.calls, [ActionCall::CheckDeadline { deadline_ms }, change]);
    sealer.log(Recorded::Noted(Bytes::new()));
    let [] = sealer.due();
}

#[test]
fn an_order_without_a_deadline_gets_no_vote_and_replays_if_it_was_executed() {
    let mut sealer = Sealer::new();
    let order = sealer.cap_order(&[B], FIRST, 7, Deadline::NONE);
    sealer.note(order.clone());
    let [] = sealer.due();
    let calls = vec![ActionCall::SetCap { peer: B, asset: FIRST, cap: 7 }];
    sealer.act(Action { lanes: vec![B], nonce: 0, submission: order.to_bytes(), calls });
    assert_eq!(sealer.limits(B, FIRST).cap, 7);
}

#[test]
fn an_order_for_several_lanes_takes_the_nonce_of_each() {
    let mut sealer = Sealer::new();
    sealer.order_cap(&[C], FIRST, 1);
    sealer.approve();
    sealer.order_cap(&[B, C], FIRST, 2);
    sealer.order_cap(&[C], FIRST, 3);
    let [both, rival] = sealer.due();
    assert_eq!((both.lanes, both.nonce), (vec![B, C], 1));
    sealer.act(rival);
    let [] = sealer.due();
}

#[test]
fn an_order_that_the_contracts_execute_just_after_its_governors_were_replaced_is_shown() {
    let mut sealer = Sealer::new();
    sealer.order_cap(&[B, C], FIRST, 7);
    let ([voted], genesis) = (sealer.due(), &sealer.keys.genesis);
    let revisions = revise(genesis, OWN, |it| it.keys.governors[0] = spare_key(0).verifying_key());
    let (change, committee) = endorse(genesis.network, Epoch(0), &genesis.committee, &revisions);
    sealer.note(Submission::KeyProof(KeyProof::new(revisions, [&change], &committee)));
    let [] = sealer.due();
    sealer.act(voted);
    assert_eq!([B, C].map(|it| sealer.limits(it, FIRST).cap), [7, 7]);
}

#[test]
fn a_recovery_waits_until_a_replaced_assets_token_is_retired_and_its_successor_then_gets_it() {
    let mut sealer = Sealer::new();
    sealer.hand_over(&sealer.with_assets(&["TIN"]));
    sealer.order_cap(&[B], ADDED, 9);
    sealer.approve();
    let content = Content::Transfer { asset: ADDED, amount: 5, reference: b"" };
    let payment = Body { from: &[1; 20], to: b"1", expires_ms: None, content };
    sealer.log(Recorded::Sent { destination: B, sequence: Sequence(0), body: payment.to_bytes() });

    assert_eq!(sealer.recover(&sealer.with_assets(&["GOLD", "TIN"])), Era(0));
    assert_eq!(sealer.limits(B, ADDED).cap, 9);
    assert_eq!(sealer.approve(), [ActionCall::RetireAsset(ADDED)]);
    assert_eq!((sealer.replay.host.header().era, sealer.limits(B, ADDED).cap), (Era(1), 0));

    sealer.order_cap(&[C], ADDED, 1);
    sealer.order_cap(&[B], SUCCESSOR, 1);
    let moving = ActionCall::MoveAsset { asset: ADDED, successor: SUCCESSOR, ledgers: 3 };
    assert_eq!(sealer.approve(), [moving]);
    assert_eq!(sealer.approve(), [ActionCall::SetCap { peer: B, asset: SUCCESSOR, cap: 1 }]);

    let mut peer = sealer.keys.source(B);
    let refusal =
        Body::refusing(Some(payment), Sequence(0), Digest([1; 32]), MessageError::OverCap);
    peer.send(OWN, &refusal.unwrap().to_bytes());
    let checkpoint = peer.cut().checkpoint();
    let (sequence, reason) = (Sequence(0), MessageError::Suspended);
    sealer.log(Recorded::Delivered(Box::new(RecordedDelivery {
        delivery: peer.delivery(&checkpoint, OWN, 0..1),
        end: Sequence(1),
        failures: vec![MessageFailure { sequence, reason, refusal: None, is_refunded: false }],
        replies: Vec::new(),
        burned: Vec::new(),
    })));
    let held =
        [ADDED, SUCCESSOR].map(|it| sealer.limits(B, it)).map(|it| (it.position, it.suspense));
    assert_eq!(held, [(0, 0), (-5, 5)]);
}

#[test]
fn a_replaced_asset_without_a_token_holds_up_no_recovery_and_leaves_its_id_usable() {
    let mut sealer = Sealer::new();
    sealer.hand_over(&sealer.with_assets(&["TIN"]));
    assert_eq!(sealer.recover(&sealer.with_assets(&["GOLD", "TIN"])), Era(1));
    sealer.order_cap(&[B], ADDED, 9);
    assert!(matches!(&sealer.approve()[0], ActionCall::ListAsset(it) if it.name == "GOLD"));
}

#[test]
fn an_order_that_was_signed_for_a_replaced_asset_never_opens_the_new_one() {
    let mut sealer = Sealer::new();
    sealer.hand_over(&sealer.with_assets(&["TIN"]));
    sealer.order_cap(&[B], ADDED, 9);
    assert_eq!(sealer.recover(&sealer.with_assets(&["GOLD"])), Era(0));
    let [retirement, order] = sealer.due();
    assert!(matches!(
        retirement.calls[..],
        [ActionCall::ListAsset(_), ActionCall::RetireAsset(ADDED)]
    ));
    assert!(retirement.is_rival_of(&order));
    sealer.act(retirement);
    sealer.log(Recorded::Noted(Bytes::new()));
    assert_eq!((sealer.replay.host.header().era, sealer.due()), (Era(1), []));
}

#[test]
fn a_lane_must_stop_while_its_source_has_another_asset_under_one_id() {
    let mut sealer = Sealer::new();
    sealer.hand_over(&sealer.with_assets(&["TIN"]));
    for (peer, name) in [(B, "GOLD"), (C, "TIN")] {
        let handover = sealer.keys.source(peer).hand_over(&sealer.with_assets(&[name]));
        sealer.note(Submission::Handover(handover));
    }
    assert_eq!([B, C].map(|it| has_ended(&sealer.replay, it)), [true, false]);
    sealer.recover(&sealer.with_assets(&["GOLD"]));
    assert_eq!([B, C].map(|it| has_ended(&sealer.replay, it)), [false, true]);
}

#[test]
fn an_order_about_a_replaced_ledger_waits_until_its_lanes_have_begun_again() {
    let mut sealer = Sealer::new();
    let entry = ledger_info(NEWCOMER);
    let impostor = LedgerInfo { name: entry.name.clone(), ..ledger_info(LedgerId(9)) };
    let [forged, real] =
        [impostor, entry].map(|it| adding(&sealer.keys.genesis.committee, &[it], &[]));
    sealer.hand_over(&forged);
    assert_eq!(sealer.recover(&real), Era(1));
    sealer.order_cap(&[NEWCOMER], FIRST, 7);
    let [] = sealer.due();
    sealer.contracts.lanes.get_mut(&NEWCOMER).unwrap().is_stopped = true;
    assert!(matches!(sealer.approve()[..], [ActionCall::OpenLane { .. }]));
    assert_eq!(sealer.approve(), [ActionCall::SetCap { peer: NEWCOMER, asset: FIRST, cap: 7 }]);
}

#[test]
fn a_delivery_under_a_false_certificate_is_recorded_and_ends_its_lane() {
    let mut sealer = Sealer::new();
    let outsiders = sealer.keys.committee(4..8);
    for (source, signers) in [(B, outsiders), (C, sealer.keys.genesis.committee.clone())] {
        let (mut peer, content) = (sealer.keys.source(source), Content::Notice { text: b"" });
        peer.send(OWN, &Body { from: b"1", to: &[1; 20], expires_ms: None, content }.to_bytes());
        let checkpoint = peer.cut().checkpoint();
        let (certificate, batch) = (certify(&checkpoint, &signers), peer.batch(OWN, 0..1, 1));
        let (delivery, end) = (Delivery { certificate, batch }, Sequence(1));
        let (failures, replies, burned) = Default::default();
        let recorded = RecordedDelivery { delivery, end, failures, replies, burned };
        sealer.log(Recorded::Delivered(recorded.into()));
        assert_eq!(sealer.replay.host.header().cursor(source), 1);
    }
    assert_eq!([B, C].map(|it| has_ended(&sealer.replay, it)), [true, false]);
}

#[test]
fn an_era_is_not_said_to_have_ended_while_the_contracts_take_its_deliveries() {
    let mut sealer = Sealer::new();
    let ended = Submission::EraEnded(sealer.keys.source(B).recover(&sealer.keys.genesis.committee));
    let is_new =
        |it: &Sealer| it.replay.host.relay_state().would_apply(&ended, &mut UncachedVerifier);
    sealer.note(ended.clone());
    assert_eq!((sealer.newest_era(B), is_new(&sealer), sealer.due()), (Era(0), Ok(true), []));
    assert!(has_ended(&sealer.replay, B));

    sealer.stop(B);
    let [fence] = sealer.due();
    assert!(!fence.needs_owner());
    sealer.act(fence);
    assert_eq!((sealer.newest_era(B), is_new(&sealer), sealer.due()), (Era(1), Ok(false), []));
}

#[test]
fn an_era_is_not_said_to_have_ended_while_an_action_could_still_resume_its_lane() {
    for exists in [true, false] {
        let mut sealer = Sealer::new();
        let lane = sealer.contracts.lanes.get_mut(&B).unwrap();
        lane.epoch = sealer.replay.host.relay_state().light_client(B).unwrap().into();
        (lane.exists, lane.is_stopped) = (exists, exists);
        if !exists {
            sealer.order_cap(&[B], FIRST, 1);
        }
        let [voted] = sealer.due();
        assert!(matches!(
            voted.split_deadline().1[0],
            ActionCall::LiftStop { .. } | ActionCall::OpenLane { .. }
        ));

        let proof = sealer.keys.source(B).recover(&sealer.keys.genesis.committee);
        sealer.note(Submission::EraEnded(proof));
        assert_eq!(sealer.newest_era(B), Era(0));
        assert_eq!(sealer.approve(), []);
        assert_eq!(sealer.newest_era(B), Era(1));
        assert!(voted.nonce < sealer.contracts.lanes[&B].nonce);
    }
}

#[test]
fn a_later_era_needs_another_fence_only_if_an_adoption_was_due() {
    let mut sealer = Sealer::new();
    let mut peer = sealer.keys.source(B);
    let [first, second, third] = [(); 3].map(|()| peer.recover(&sealer.keys.genesis.committee));
    sealer.note(Submission::EraEnded(first));
    sealer.stop(B);
    assert_eq!(sealer.approve(), []);
    sealer.note(Submission::EraEnded(second.clone()));
    let [] = sealer.due();
    sealer.log(Recorded::Noted(Bytes::new()));
    assert_eq!(sealer.newest_era(B), Era(2));

    sealer.note(Submission::Adoption(adoption(OWN, &second, Resumption::default())));
    assert!(sealer.due::<1>()[0].needs_owner());
    sealer.note(Submission::EraEnded(third));
    sealer.log(Recorded::Noted(Bytes::new()));
    assert_eq!(sealer.newest_era(B), Era(2));
    assert_eq!(sealer.approve(), []);
    assert_eq!((sealer.newest_era(B), sealer.due()), (Era(3), []));
}

#[test]
fn a_false_proof_that_an_era_has_ended_stops_no_lane() {
    let mut sealer = Sealer::new();
    let mut proof = sealer.keys.source(B).recover(&sealer.keys.genesis.committee);
    proof.recovery.approvals.clear();
    sealer.note(Submission::EraEnded(proof));
    assert!(!has_ended(&sealer.replay, B));
}
