//! The network of the tests of successions.
//!
//! A seed plays transfers and refunds among three ledgers, and copies are taken on the way. The ended
//! ledger's last state is the twin: it knows the fate of every message that it has applied.
#![allow(clippy::unwrap_used)]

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

pub const LEDGERS: [LedgerId; 3] = [A, B, C];
pub const ACCOUNTS: u64 = 4;

#[derive(Clone, Debug)]
pub enum Step {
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

pub fn steps() -> impl Strategy<Value = Vec<Step>> {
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

pub struct Play {
    pub net: Network,
    pub copies: Vec<LedgerState>,
    /// Each delivery, with its destination and its events.
    pub deliveries: Vec<(Delivery, Vec<Applied>)>,
    /// The sends without a number that each copy is given, as if it were a database's.
    pub unsent: Vec<Unsent>,
}

fn applied_in(block: &ExecutedBlock) -> Vec<Applied> {
    let applied =
        |it: &LedgerEvent| if let LedgerEvent::Applied(it) = it { Some(it.clone()) } else { None };
    block.events.iter().filter_map(applied).collect()
}

pub fn euros(amounts: &BTreeMap<String, i128>) -> i128 {
    *amounts.get("EUR").unwrap_or(&0)
}

impl Play {
    pub fn new(steps: &[Step]) -> Self {
        let net = Network::under(Testnet::under(Rules::TWO, 4, 3), |_| {});
        let mut play =
            Self { copies: net.state.clone(), net, deliveries: Vec::new(), unsent: Vec::new() };
        steps.iter().for_each(|it| play.step(it));
        play
    }

    pub fn step(&mut self, step: &Step) {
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
    pub fn payments(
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
    pub fn end(&self, state: &LedgerState, other: &LedgerState, pruned: u64) -> LaneEnd {
        let [own, others] = [state, other].map(|it| it.config().ledger);
        let mut end = LaneEnd::in_host(state.host(), others);
        let first = end.first_needed(&LaneEnd::in_host(other.host(), own)).0;
        end.kept_from = Sequence(first.max(pruned)).min(end.sent);
        end.payments = self.payments(state, others, end.kept_from.0);
        end
    }

    /// What `peer` shows of its lanes with the ledger of `copy`, if it has pruned so many messages each way.
    pub fn records(&self, peer: &LedgerState, copy: &LedgerState, pruned: u64) -> PeerRecords {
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

    pub fn plan(&self, ended: LedgerId, peers: &BTreeMap<LedgerId, Peer>) -> Plan {
        self.try_plan(ended, peers).expect("the copy is of the peers' history")
    }

    pub fn try_plan(
        &self,
        ended: LedgerId,
        peers: &BTreeMap<LedgerId, Peer>,
    ) -> Result<Plan, String> {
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
            let other = if matches!(peer, Peer::Ended(_) | Peer::Succeeded(..)) {
                &self.copies[id.index()]
            } else {
                self.net.of(id)
            };
            (id, self.end(copy, other, 0))
        };
        let copy = EndedCopy {
            ledger: ended,
            height: copy.header().height,
            books: Books {
                accounts,
                issued: Some(issued),
                unsent: self.unsent.clone(),
                ..Books::default()
            },
            lanes: peers.iter().map(lane).collect(),
            moved_assets: BTreeMap::new(),
        };
        plan_succession(genesis, copy, peers, "madrid", self.net.time_ms)
            .map_err(|it| it.to_string())
    }

    pub fn file(&self, ended: LedgerId, peers: &BTreeMap<LedgerId, Peer>) -> Succession {
        match self.plan(ended, peers) {
            Plan::Ready(file) => *file,
            Plan::Waits(waiting) => panic!("{waiting:?}"),
        }
    }

    pub fn running(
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

    pub fn order(&mut self, lane: Lane, change: LimitChange) {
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
    pub fn close(&mut self, peer: LedgerId, ended: LedgerId) -> std::ops::Range<Sequence> {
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
    pub fn mark_gone(&mut self, peer: LedgerId, ended: &[LedgerId]) {
        let (genesis, gone) =
            (&self.net.keys.genesis, Standing { status: Status::Gone, ..Standing::default() });
        let next = genesis
            .committee
            .clone()
            .with_standings(ended.iter().map(|it| (*it, gone)).collect())
            .unwrap();
        let change = self.net.keys.change(tidewater_protocol::Epoch(0), &genesis.committee, &next);
        assert!(self.net.execute(peer, Submission::CommitteeChange(change)).header.next.is_some());
    }

    /// Closes the lanes between the `ended` ledgers and the others. Those follow the advice on each claim,
    /// unless they `disobey`. Returns the peers of each ended ledger, as its succession finds them.
    pub fn end_ledgers(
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
                let mut events = vec![ClaimEvent::Listed(listed[&(peer, own)].clone())];
                let mut transfers = BTreeSet::new();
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
                        events.push(ClaimEvent::Paid { claim, to: it.account, amount: it.amount });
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
                let found = paid_back(&records.end, &events, next);
                // The pay-out of a pruned transfer's claim can look like one that has left a remainder.
                let may_be_unknown = transfers.first().is_some_and(|it| it.0 < pruned);
                let kept = BTreeSet::from_iter(transfers.range(Sequence(pruned)..).copied());
                assert!(
                    found.as_ref().map_or(may_be_unknown, |it| *it == kept),
                    "the claims are matched with their transfers"
                );
                peers.insert(peer, self.running(peer, own, found, pruned));
            }
            peers
        };
        ended.iter().map(peers_of).collect()
    }

    /// Checks that the successors and the running ledgers hold all that the network opened with.
    pub fn assert_conserved(&self, ended: &[LedgerId], files: &[Succession]) {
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
    pub fn fate(&self, id: MessageId) -> Option<bool> {
        let events =
            self.deliveries.iter().filter(|it| it.0.lane() == id.lane).flat_map(|it| &it.1);
        events
            .into_iter()
            .find(|it| it.sequences.contains(&id.sequence))
            .map(|it| it.failure(id.sequence).is_none())
    }

    /// The balances of the twin of `ended`, once every transfer in flight has ended as the peers decided.
    pub fn twin(&self, ended: LedgerId, peers: &BTreeMap<LedgerId, Peer>) -> Vec<i128> {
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
