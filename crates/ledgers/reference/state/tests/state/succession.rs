//! Successions of real ledgers, against a twin that has lost nothing.
//!
//! A seed plays transfers and refunds among three ledgers, and copies are taken on the way. The ended
//! ledger's last state is the twin: it knows the fate of every message that it has applied.

use std::collections::{BTreeMap, BTreeSet};

use proptest::prelude::*;
use tidewater_governance::succession::*;
use tidewater_ledger_state::limits::Cause;
use tidewater_ledger_state::{
    AccountId, Action, Applied, ExecutedBlock, LedgerEvent, LedgerState, SendRequest,
};
use tidewater_protocol::testing::{Testnet, governor_key};
use tidewater_protocol::{
    AssetId, Deadline, Delivery, Lane, LaneOrder, LedgerId, LimitChange, LimitOrder, MessageId,
    Rules, Sequence, Standing, Status, Submission,
};

use crate::network::{A, B, C, NOBODY, Network, OPENING, transfer};

const LEDGERS: [LedgerId; 3] = [A, B, C];
const ACCOUNTS: u64 = 4;

#[derive(Clone, Debug)]
enum Step {
    /// Account `from` pays `to`, which is nobody if it is not below [`ACCOUNTS`].
    Pay {
        lane: Lane,
        from: u64,
        to: u64,
        amount: u128,
        expires: bool,
    },
    Deliver {
        lane: Lane,
        most: u64,
    },
    Acknowledge(Lane),
    Copy(LedgerId),
}

fn steps() -> impl Strategy<Value = Vec<Step>> {
    let lane = || {
        let of = |(source, by): (u16, u16)| Lane {
            source: LedgerId(source),
            destination: LedgerId((source + by) % 3),
        };
        (0..3u16, 1..3u16).prop_map(of)
    };
    let pay = (lane(), 0..ACCOUNTS, 0..ACCOUNTS + 2, 1..700u128, any::<bool>()).prop_map(
        |(lane, from, to, amount, expires)| Step::Pay { lane, from, to, amount, expires },
    );
    let step = prop_oneof![
        6 => pay,
        5 => (lane(), 1..4u64).prop_map(|(lane, most)| Step::Deliver { lane, most }),
        1 => lane().prop_map(Step::Acknowledge),
        1 => (0..3u16).prop_map(|it| Step::Copy(LedgerId(it))),
    ];
    prop::collection::vec(step, 20..90)
}

struct Play {
    net: Network,
    copies: Vec<LedgerState>,
    /// Each delivery, with its destination and its events.
    deliveries: Vec<(Delivery, Vec<Applied>)>,
}

fn applied_in(block: &ExecutedBlock) -> Vec<Applied> {
    let applied =
        |it: &LedgerEvent| if let LedgerEvent::Applied(it) = it { Some(it.clone()) } else { None };
    block.events.iter().filter_map(applied).collect()
}

fn euros(amounts: &BTreeMap<String, i128>) -> i128 {
    *amounts.get("EUR").unwrap_or(&0)
}

impl Play {
    fn new(steps: &[Step]) -> Self {
        let net = Network::under(Testnet::under(Rules::TWO, 4, 3), |_| {});
        let mut play = Self { copies: net.state.clone(), net, deliveries: Vec::new() };
        steps.iter().for_each(|it| play.step(it));
        play
    }

    fn step(&mut self, step: &Step) {
        let net = &mut self.net;
        net.time_ms += 100;
        match *step {
            Step::Pay { lane, from, to, amount, expires } => {
                let (from, to) =
                    (AccountId(from), if to < ACCOUNTS { AccountId(to) } else { NOBODY });
                let expires_ms = expires.then_some(net.time_ms + 1000);
                let request = SendRequest { expires_ms, ..transfer(lane.destination, to, amount) };
                let nonce = net.of(lane.source).account(from).unwrap().next_nonce;
                net.execute(
                    lane.source,
                    net.sign(lane.source, from, nonce, Action::Send(vec![request])),
                );
            }
            Step::Deliver { lane: Lane { source, destination }, most } => {
                let first = net.cursor(source, destination);
                let range = first..net.sent(source, destination).min(first + most);
                if !range.is_empty() {
                    let submission = net.delivery(source, destination, range);
                    let events = applied_in(&net.execute(destination, submission.clone()));
                    let Submission::Delivery(delivery) = submission else { unreachable!() };
                    self.deliveries.push((delivery, events));
                }
            }
            Step::Acknowledge(Lane { source, destination })
                if net.cursor(destination, source) > 0 =>
            {
                net.execute(destination, Submission::Acknowledgement(net.certificate(source)));
            }
            Step::Acknowledge(_) => {}
            Step::Copy(ledger) => self.copies[ledger.index()] = net.of(ledger).clone(),
        }
    }

    /// The payments that `state` has sent to `other` from message `first` on.
    fn payments(
        &self,
        state: &LedgerState,
        other: LedgerId,
        first: u64,
    ) -> BTreeMap<Sequence, Payment> {
        let range = first..state.header().lane_head(other).size;
        if range.is_empty() {
            return BTreeMap::new();
        }
        let Submission::Delivery(it) = self.net.delivery(state.config().ledger, other, range)
        else {
            unreachable!()
        };
        Payment::among(&it.batch.messages).collect()
    }

    /// The end that `state` has of its lanes with `other`, of which it has pruned the first `pruned` messages.
    fn end(&self, state: &LedgerState, other: &LedgerState, pruned: u64) -> LaneEnd {
        let [own, others] = [state, other].map(|it| it.config().ledger);
        let mut end = LaneEnd::in_host(state.host(), others);
        let first = end.first_needed(&LaneEnd::in_host(other.host(), own)).0;
        end.payments = self.payments(state, others, first.max(pruned));
        end
    }

    /// What `peer` shows of its lanes with the ledger of `copy`, if it has pruned so many messages each way.
    fn records(&self, peer: &LedgerState, copy: &LedgerState, pruned: u64) -> PeerRecords {
        let lane = Lane { source: copy.config().ledger, destination: peer.config().ledger };
        let (mut applied, cursor) = (AppliedPayments::default(), peer.header().cursor(lane.source));
        let committees = std::slice::from_ref(&self.net.keys.genesis.committee);
        for (delivery, events) in self.deliveries.iter().filter(|it| it.0.lane() == lane) {
            for event in
                events.iter().filter(|it| (pruned + 1..=cursor).contains(&it.sequences.end.0))
            {
                assert!(applied.add(lane, event, std::slice::from_ref(delivery), committees));
            }
        }
        PeerRecords { end: self.end(peer, copy, pruned), applied }
    }

    fn plan(&self, ended: LedgerId, peers: &BTreeMap<LedgerId, Peer>) -> Plan {
        let (copy, genesis) = (&self.copies[ended.index()], &self.net.keys.genesis);
        let named = |amount: &dyn Fn(AssetId) -> i128| {
            genesis
                .register
                .asset_ids()
                .map(|it| (genesis.register.asset_name(it), amount(it)))
                .collect()
        };
        let account = |it: tidewater_ledger_state::CarriedAccount| Account {
            address: it.number.into(),
            is_contract: it.key.is_none(),
            balances: named(&|asset| {
                copy.account(it.number).unwrap().balances[asset.index()] as i128
            }),
            ..Account::default()
        };
        let (accounts, issued) =
            (copy.all_accounts().map(account).collect(), named(&|it| copy.issued(it)));
        let lane = |(&id, peer): (&LedgerId, &Peer)| {
            let other = if matches!(peer, Peer::Ended(_)) {
                &self.copies[id.index()]
            } else {
                self.net.of(id)
            };
            (id, self.end(copy, other, 0))
        };
        let copy = EndedCopy {
            ledger: ended,
            height: copy.header().height,
            books: Books { accounts, issued: Some(issued), unsent: Vec::new() },
            lanes: peers.iter().map(lane).collect(),
            moved_assets: BTreeMap::new(),
        };
        plan_succession(genesis, copy, peers, "madrid", self.net.time_ms).unwrap()
    }

    fn file(&self, ended: LedgerId, peers: &BTreeMap<LedgerId, Peer>) -> Succession {
        match self.plan(ended, peers) {
            Plan::Ready(file) => *file,
            Plan::Waits(waiting) => panic!("{waiting:?}"),
        }
    }

    fn running(
        &self,
        peer: LedgerId,
        ended: LedgerId,
        paid_back: Option<BTreeSet<Sequence>>,
        pruned: u64,
    ) -> Peer {
        let state = self.net.of(peer);
        let records = self.records(state, &self.copies[ended.index()], pruned);
        Peer::Running {
            records,
            awaits_page: state.relay_state().awaited_pages().count() > 0,
            paid_back,
        }
    }

    fn order(&mut self, lane: Lane, change: LimitChange) {
        let (Lane { source, destination }, network) = (lane, self.net.keys.genesis.network);
        let number = self.net.of(destination).limits().inbound(source).unwrap().next_order();
        let sign = |digest| {
            Vec::from_iter(
                (0..2).map(|it| (it, governor_key(destination, it).sign_digest(&digest))),
            )
        };
        let order = if matches!(change, LimitChange::Close { .. }) {
            let (lanes, changes, deadline) =
                (vec![(source, number)], vec![change], Deadline::LATEST);
            let order = LaneOrder {
                destination,
                lanes,
                deadline,
                changes,
                revision: 0,
                approvals: Vec::new(),
            };
            Submission::LaneOrder(LaneOrder { approvals: sign(order.digest(network)), ..order })
        } else {
            let order = LimitOrder::new(lane, number, change);
            Submission::LimitOrder(LimitOrder { approvals: sign(order.digest(network)), ..order })
        };
        assert!(!self.net.execute(destination, order).events.is_empty());
    }

    /// Has `peer` close its lanes with `ended`, and returns the messages that its page has listed.
    fn close(&mut self, peer: LedgerId, ended: LedgerId) -> std::ops::Range<Sequence> {
        let end = LaneEnd::in_host(self.net.of(peer).host(), ended);
        let listed = end.outcomes.decided..end.sent;
        self.order(
            Lane { source: ended, destination: peer },
            LimitChange::Close { from: listed.start },
        );
        if !listed.is_empty() {
            let Submission::Delivery(it) =
                self.net.delivery(peer, ended, listed.start.0..listed.end.0)
            else {
                unreachable!()
            };
            self.net.execute(peer, Submission::ClosePage(it.batch));
        }
        listed
    }

    /// Has `peer` follow the change of committee that marks the `ended` ledgers as gone.
    fn mark_gone(&mut self, peer: LedgerId, ended: &[LedgerId]) {
        let (genesis, gone) =
            (&self.net.keys.genesis, Standing { status: Status::Gone, ..Standing::default() });
        let next = genesis
            .committee
            .clone()
            .with_standings(ended.iter().map(|it| (*it, gone.clone())).collect())
            .unwrap();
        let change = self.net.keys.change(tidewater_protocol::Epoch(0), &genesis.committee, &next);
        assert!(self.net.execute(peer, Submission::CommitteeChange(change)).header.next.is_some());
    }

    /// Closes the lanes between the `ended` ledgers and the others. Those follow the advice on each claim,
    /// unless they `disobey`. Returns the peers of each ended ledger, as its succession finds them.
    fn end_ledgers(
        &mut self,
        ended: &[LedgerId],
        mut disobey: impl FnMut() -> bool,
        pruned: u64,
    ) -> Vec<BTreeMap<LedgerId, Peer>> {
        let running = Vec::from_iter(LEDGERS.into_iter().filter(|it| !ended.contains(it)));
        let pairs = Vec::from_iter(
            running.iter().flat_map(|peer| ended.iter().map(move |it| (*peer, *it))),
        );
        let listed =
            BTreeMap::from_iter(pairs.iter().map(|&(peer, it)| ((peer, it), self.close(peer, it))));
        running.iter().for_each(|peer| self.mark_gone(*peer, ended));
        let peers_of = |&own: &LedgerId| {
            let stand_in = |&it: &LedgerId| {
                (
                    it,
                    Peer::Ended(self.records(
                        &self.copies[it.index()],
                        &self.copies[own.index()],
                        0,
                    )),
                )
            };
            let mut peers =
                BTreeMap::from_iter(ended.iter().filter(|it| **it != own).map(stand_in));
            peers.extend(running.iter().map(|&it| (it, self.running(it, own, None, 0))));
            let waiting =
                if let Plan::Waits(it) = self.plan(own, &peers) { it } else { BTreeMap::new() };
            for &peer in &running {
                let (lane, claims) = (
                    Lane { source: own, destination: peer },
                    peers[&peer].records().unwrap().end.claims.clone(),
                );
                let advice =
                    if let Some(Waiting::Claims(it)) = waiting.get(&peer) { &it[..] } else { &[] };
                assert_eq!(advice.len(), claims.len(), "each claim has its advice");
                let (mut paid, mut transfers) = (BTreeSet::new(), BTreeSet::new());
                for (advice, (claim, it)) in advice.iter().zip(claims) {
                    // An asset's home pays out only what is locked.
                    let can_pay = self
                        .net
                        .of(peer)
                        .host()
                        .locked(it.asset)
                        .is_none_or(|locked| locked >= it.amount);
                    if advice.is_to_pay() != disobey() && can_pay {
                        self.order(
                            lane,
                            LimitChange::PayOut {
                                claim,
                                asset: it.asset,
                                to: it.account,
                                amount: it.amount,
                            },
                        );
                        paid.insert(claim);
                        transfers.extend(if let Cause::Closed(it) = it.cause {
                            Some(it)
                        } else {
                            None
                        });
                    } else {
                        self.order(lane, LimitChange::Dismiss { claims: claim..claim + 1 });
                    }
                }
                let Peer::Running { records, .. } = self.running(peer, own, None, pruned) else {
                    unreachable!()
                };
                let next = self.net.of(peer).limits().inbound(own).unwrap().claims().page(0).next;
                let found = paid_back(
                    &records.end,
                    std::slice::from_ref(&listed[&(peer, own)]),
                    &paid,
                    next,
                );
                assert!(
                    found.iter().eq(transfers.range(Sequence(pruned)..)),
                    "the claims are matched with their transfers"
                );
                peers.insert(peer, self.running(peer, own, Some(found), pruned));
            }
            peers
        };
        ended.iter().map(peers_of).collect()
    }

    /// Checks that the successors and the running ledgers hold all that the network opened with.
    fn assert_conserved(&self, ended: &[LedgerId], files: &[Succession]) {
        let running = Vec::from_iter(LEDGERS.into_iter().filter(|it| !ended.contains(it)));
        let mut total: i128 =
            files.iter().map(|it| it.totals["EUR"].balances + it.totals["EUR"].suspense).sum();
        for &ledger in &running {
            let state = self.net.of(ledger);
            total += state.totals()[0].held as i128;
            for other in LEDGERS.into_iter().filter(|it| *it != ledger) {
                let limits = state.limits().inbound(other).unwrap().assets()[0];
                total += limits.suspense as i128;
                // What is in flight between two running ledgers is the sum of their positions.
                total -= if running.contains(&other) {
                    limits.position + limits.suspense as i128
                } else {
                    0
                };
            }
        }
        assert_eq!(total, 3 * i128::from(ACCOUNTS) * OPENING as i128);
        for file in files {
            let ids =
                Vec::from_iter(file.lanes.iter().flat_map(|it| &it.entries).map(|it| &it.message));
            assert_eq!(BTreeSet::from_iter(&ids).len(), ids.len(), "an id has two entries");
        }
    }

    /// Whether the destination's last state has credited or refused message `id`, if it has applied it.
    fn fate(&self, id: MessageId) -> Option<bool> {
        let events =
            self.deliveries.iter().filter(|it| it.0.lane() == id.lane).flat_map(|it| &it.1);
        events
            .into_iter()
            .find(|it| it.sequences.contains(&id.sequence))
            .map(|it| it.failure(id.sequence).is_none())
    }

    /// The balances of the twin of `ended`, once every transfer in flight has ended as the peers decided.
    fn twin(&self, ended: LedgerId, peers: &BTreeMap<LedgerId, Peer>) -> Vec<i128> {
        let state = self.net.of(ended);
        let mut balances =
            Vec::from_iter((0..ACCOUNTS).map(|it| self.net.balance(ended, AccountId(it)) as i128));
        let mut credit = |address: &[u8], amount| {
            balances[AccountId::from_address(address).unwrap().index()] += amount
        };
        for (&peer, found) in peers {
            let Peer::Running { paid_back: Some(paid), .. } = found else { unreachable!() };
            let lane = Lane { source: ended, destination: peer };
            for (sequence, it) in self.payments(state, peer, 0) {
                if it.refund_of.is_none() && self.fate(MessageId { lane, sequence }).is_none() {
                    credit(&it.from, it.amount);
                }
            }
            let refunds = self.payments(state, peer, 0).into_iter();
            let taken =
                refunds.filter(|it| self.fate(MessageId { lane, sequence: it.0 }).is_some());
            let refunded = BTreeSet::from_iter(taken.filter_map(|it| it.1.refund_of));
            for (sequence, it) in self.payments(self.net.of(peer), ended, 0) {
                let is_credited =
                    self.fate(MessageId { lane: lane.reverse(), sequence }) == Some(true);
                let is_back = paid.contains(&sequence) || refunded.contains(&sequence);
                if is_credited == is_back {
                    credit(&it.to, if is_credited { -it.amount } else { it.amount });
                }
            }
        }
        balances
    }
}

/// Each account's opening balance, with any overdraft that the suspense account shows for it.
fn balances(file: &Succession) -> Vec<i128> {
    let balance = |account: &Account| {
        let is_overdraft = |it: &&SuspenseLine| {
            it.cause == SuspenseCause::Overdrawn && it.subject == account.address.to_string()
        };
        euros(&account.balances)
            + file.suspense.iter().filter(is_overdraft).map(|it| it.amount).sum::<i128>()
    };
    file.accounts.iter().flatten().take(ACCOUNTS as usize).map(balance).collect()
}

fn has_unexplained(file: &Succession) -> bool {
    file.suspense.iter().any(|it| it.cause == SuspenseCause::Unexplained)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    /// Ledger A is the asset's home.
    #[test]
    fn a_successor_has_its_twins_balances_and_no_receipt_that_a_peer_saw_becomes_false(steps in steps(), ended in 0..3u16) {
        let (mut play, ended) = (Play::new(&steps), LedgerId(ended));
        let peers = play.end_ledgers(&[ended], || false, 0).remove(0);
        let file = play.file(ended, &peers);
        prop_assert!(file.suspense.iter().all(|it| it.cause == SuspenseCause::Overdrawn), "{:?}", file.suspense);
        prop_assert_eq!(balances(&file), play.twin(ended, &peers));
        for (&peer, found) in &peers {
            let Peer::Running { paid_back: Some(paid), records, .. } = found else { unreachable!() };
            let lane = Lane { source: peer, destination: ended };
            for &sequence in paid {
                let may_be_unseen = sequence >= records.end.acknowledged && records.end.payments[&sequence].expires_ms.is_some();
                let fate = play.fate(MessageId { lane, sequence });
 prop_assert!(may_be_unseen || fate != Some(true));
            }
            // Whatever a peer has credited, and the copy has no outcome of, must not be repeated.
            let copy = &play.copies[ended.index()];
            let decided = LaneEnd::in_host(copy.host(), peer).outcomes.decided;
            let sent = play.payments(play.net.of(ended), peer, decided.0);
            let ids = sent.iter().filter(|it| it.1.refund_of.is_none()).map(|it| MessageId { lane: lane.reverse(), sequence: *it.0 });
            let register = &play.net.keys.genesis.register;
            let made = ids.filter(|it| play.fate(*it) == Some(true)).map(|it| register.message_name(it));
            let listed = file.made.iter().filter(|it| it.destination == register.ledger_name(peer));
            prop_assert_eq!(Vec::from_iter(made), Vec::from_iter(listed.map(|it| it.message.clone())));
        }
        play.assert_conserved(&[ended], &[file]);
    }

    #[test]
    fn every_cent_is_explained_whatever_the_peers_decide(steps in steps(), ended in 0..3u16, mut choices: u64) {
        let (mut play, ended) = (Play::new(&steps), LedgerId(ended));
        let disobey = || { choices = choices.rotate_left(1); choices % 2 == 1 };
        let peers = play.end_ledgers(&[ended], disobey, 0).remove(0);
        let file = play.file(ended, &peers);
        prop_assert!(!has_unexplained(&file), "{:?}", file.suspense);
        play.assert_conserved(&[ended], &[file]);
    }

    #[test]
    fn pruning_costs_names_and_no_total(steps in steps(), ended in 0..3u16, pruned in 1..8u64, keeps_decisions: bool) {
        let (mut play, ended) = (Play::new(&steps), LedgerId(ended));
        let mut peers = play.end_ledgers(&[ended], || false, pruned).remove(0);
        for peer in peers.values_mut().filter(|_| !keeps_decisions) {
            let Peer::Running { paid_back, .. } = peer else { unreachable!() };
            *paid_back = None;
        }
        let file = play.file(ended, &peers);
        let mut whole = Play::new(&steps);
        let peers = whole.end_ledgers(&[ended], || false, 0).remove(0);
        for (lane, true_lane) in file.lanes.iter().zip(&whole.file(ended, &peers).lanes) {
            prop_assert!(lane.entries.iter().all(|it| true_lane.entries.contains(it)), "an entry is a guess");
        }
        play.assert_conserved(&[ended], &[file]);
    }

    #[test]
    fn the_copies_of_ledgers_that_end_together_stand_in_for_each_other(steps in steps(), count in 2..=3usize, first in 0..3usize) {
        let (mut play, ended) = (Play::new(&steps), Vec::from_iter((0..count).map(|it| LEDGERS[(first + it) % 3])));
        let peers = play.end_ledgers(&ended, || false, 0);
        let files = Vec::from_iter(ended.iter().zip(&peers).map(|(it, peers)| play.file(*it, peers)));
        prop_assert!(!files.iter().any(has_unexplained), "{files:?}");
        play.assert_conserved(&ended, &files);
    }
}

/// B's copy is from before it paid C 300, which C has credited.
fn with_a_lost_payment() -> Play {
    let lane = Lane { source: B, destination: C };
    let pay = Step::Pay { lane, from: 1, to: 2, amount: 300, expires: false };
    Play::new(&[pay, Step::Deliver { lane, most: 1 }])
}

#[test]
fn no_file_is_made_while_a_peer_is_silent_or_its_records_can_change() {
    let mut play = with_a_lost_payment();
    play.step(&Step::Pay {
        lane: Lane { source: C, destination: B },
        from: 0,
        to: 0,
        amount: 5,
        expires: false,
    });
    let waits = |play: &Play| {
        let peers = BTreeMap::from([(A, Peer::Silent), (C, play.running(C, B, None, 0))]);
        let Plan::Waits(mut waiting) = play.plan(B, &peers) else { panic!("a file was made") };
        assert_eq!(waiting[&A], Waiting::Answer);
        waiting.remove(&C)
    };
    assert_eq!(waits(&play), Some(Waiting::Closing));
    play.order(Lane { source: B, destination: C }, LimitChange::Close { from: Sequence(0) });
    assert_eq!(waits(&play), Some(Waiting::Page));
    play.close(C, B);
    let advice = Advice { claim: 0, reason: AdviceReason::WillBeCredited };
    assert_eq!(waits(&play), Some(Waiting::Claims(vec![advice])));
}

#[test]
fn a_false_position_lands_in_suspense_and_debits_no_account() {
    let mut play = with_a_lost_payment();
    let mut peers = play.end_ledgers(&[B], || false, 0).remove(0);
    let Some(Peer::Running { records, .. }) = peers.get_mut(&C) else { unreachable!() };
    records.end.assets[0].position += 77;
    let file = play.file(B, &peers);
    assert_eq!(balances(&file), [1000, 700, 1000, 1000]);
    let [line] = &file.suspense[..] else { panic!("{:?}", file.suspense) };
    assert_eq!((line.cause, line.amount), (SuspenseCause::Unexplained, -77));

    let mut edited = file.clone();
    edited.accounts.as_mut().unwrap()[1].balances.insert("EUR".into(), 701);
    assert!(file.check().is_ok() && edited.check().is_err());
}

#[test]
fn a_payment_without_a_valid_certificate_is_no_debit() {
    let play = with_a_lost_payment();
    let ((delivery, events), committee) = (&play.deliveries[0], &play.net.keys.genesis.committee);
    let mut forged = delivery.clone();
    forged.certificate.checkpoint.time_ms += 1;
    let adds = |it: &Delivery| {
        AppliedPayments::default().add(
            it.lane(),
            &events[0],
            std::slice::from_ref(it),
            std::slice::from_ref(committee),
        )
    };
    assert_eq!([delivery, &forged].map(adds), [true, false]);
}
