//! The mempool for submissions: what relayers have brought, verified and waiting for a block.
//!
//! Deliveries wait in one [`LaneQueue`] for each source. A *control submission* is any other kind
//! except an acknowledgement: a handover, a confirmation, evidence, a change of committee, a governors' order.
//!
//! Everything here is bounded, and nothing is durable: a relayer sends again what does not take effect.
//! A submission leaves when a block that holds it has been executed, or when it has become useless.

mod claims;
mod lane;
pub mod limits;

use std::collections::{BTreeMap, HashSet};
use std::mem::{Discriminant, discriminant};
use std::ops::Range;
use std::time::Duration;

use tidewater_connector::InboundLane;
use tidewater_host::BlockFuel;
use tidewater_protocol::{
    Checkpoint, Delivery, Digest, Era, Header, Height, Lane, LedgerId, MessageBatch,
    ProvenDelivery, Sequence, Submission, VerifyingKey,
};

pub use lane::{Admission, LaneQueue};
use limits::{BLOCK_SUBMISSIONS, BLOCK_WEIGHT, PENDING_WEIGHT, weight};

/// How many control submissions of one [`class`] may wait. Each class has its own capacity, so neither
/// a captured ledger's forks nor a guilty quorum's handovers can keep anything else out.
const CONTROL_PER_CLASS: usize = 8;
/// The rate limit on proofs that one source's era has ended. A captured ledger can end any number.
const ERA_END_BYTES_PER_S: u64 = 4 << 10;

/// The verified submissions that wait for a block.
pub struct SubmissionPool {
    /// The deliveries, indexed by source.
    lanes: Vec<LaneQueue>,
    /// The control submissions except limit orders and confirmations, in order of arrival.
    control: Vec<Submission>,
    /// The furthest confirmation of each lane, with its count. The lanes are in order of arrival.
    confirmations: Vec<(Lane, u64, Submission)>,
    /// The sources that have used up [`ERA_END_BYTES_PER_S`], and until which block time.
    era_ends_due_ms: BTreeMap<LedgerId, u64>,
    /// The newest acknowledgement from each source, with its checkpoint's height.
    acknowledgements: BTreeMap<LedgerId, (Height, Submission)>,
    /// The governors' next limit order for each lane. No other ledger's submissions can displace it.
    limit_orders: BTreeMap<LedgerId, Submission>,
}

impl SubmissionPool {
    /// Creates an empty pool for a ledger whose last executed block has this header.
    pub fn new(header: &Header) -> Self {
        Self {
            lanes: header.applied.iter().map(|head| LaneQueue::new(Sequence(head.size))).collect(),
            control: Vec::new(),
            confirmations: Vec::new(),
            era_ends_due_ms: BTreeMap::new(),
            acknowledgements: BTreeMap::new(),
            limit_orders: BTreeMap::new(),
        }
    }

    /// Returns the queue of deliveries from `source`.
    pub fn lane(&mut self, source: LedgerId) -> Option<&mut LaneQueue> {
        self.lanes.get_mut(source.index())
    }

    /// Returns the size of the messages in all waiting deliveries.
    pub fn delivery_bytes(&self) -> usize {
        self.lanes.iter().map(LaneQueue::bytes).sum()
    }

    /// Grants the next messages from `source` to a relayer that can prove the lane up to `size`.
    /// `relayer` is its key, if the network file lists it.
    pub fn claim(
        &mut self,
        now: Duration,
        source: LedgerId,
        size: Sequence,
        max_messages: Option<u64>,
        relayer: Option<VerifyingKey>,
    ) -> Option<Range<Sequence>> {
        let pool_bytes = self.delivery_bytes();
        self.lane(source)?.claim(now, size, max_messages, relayer, pool_bytes)
    }

    /// Returns the waiting delivery with this id, so that its messages need not be hashed again.
    pub fn proven(&self, id: &Digest) -> Option<ProvenDelivery> {
        self.lanes.iter().find_map(|lane| lane.get(id)).cloned()
    }

    /// Returns some messages from `source`, if a single waiting delivery has them all.
    pub fn messages(&self, source: LedgerId, range: &Range<Sequence>) -> Option<MessageBatch> {
        let batch = self.lanes.get(source.index())?.next(range.start)?.messages();
        (batch.end() >= range.end).then(|| batch.skip_to(range.start).split_at(range.end).0)
    }

    /// Returns the waiting governance recovery that abandons lost blocks, if any. No other may let a ledger go
    /// on without those, even if it would take effect at once.
    pub fn recoveries(&self) -> impl Iterator<Item = &Submission> {
        self.control.iter().filter(|it| matches!(it, Submission::Recovery { lost: Some(_), .. }))
    }

    /// Adds a verified submission other than a delivery. Returns false if there is no room for it.
    pub fn insert(&mut self, submission: Submission) -> bool {
        if let Submission::LimitOrder(order) = &submission {
            self.limit_orders.insert(order.lane.source, submission);
            return true;
        }
        if let Submission::Acknowledgement(certificate) = &submission {
            let (source, height) = (certificate.checkpoint.source, certificate.checkpoint.height);
            if self.acknowledgements.get(&source).is_none_or(|(known, _)| *known < height) {
                self.acknowledgements.insert(source, (height, submission));
            }
            return true;
        }
        if let Submission::Confirmation(confirmation) = &submission {
            let (lane, count) = (confirmation.lane, confirmation.count());
            match self.confirmations.iter_mut().find(|(of, ..)| *of == lane) {
                Some((_, known, _)) if *known > count => {}
                Some(slot) => *slot = (lane, count, submission),
                None => self.confirmations.push((lane, count, submission)),
            }
            return true;
        }
        // Anybody can replay an earlier order that abandons blocks, with any lost header. The host lets
        // the greatest era win, so only that one waits, and it needs no room.
        if let Some(era) = abandoning_era(&submission) {
            if self.control.iter().all(|it| abandoning_era(it) < Some(era)) {
                self.control.retain(|it| abandoning_era(it).is_none());
                self.control.insert(0, submission);
            }
            return true;
        }
        let is_known = self.has_same_handover(&submission)
            || self.control.iter().any(|known| known.id() == submission.id());
        let in_class = self.control.iter().filter(|it| class(it) == class(&submission)).count();
        let has_room = match ended_era_source(&submission) {
            Some(source) => in_class == 0 && !self.era_ends_due_ms.contains_key(&source),
            None => in_class < CONTROL_PER_CLASS,
        };
        if !is_known && has_room {
            self.control.push(submission);
        }
        is_known || has_room
    }

    /// Returns whether this is a handover that already waits, under any certificate. Every relayer
    /// aggregates its own, and a block with dozens of them would be too slow to decode.
    pub(crate) fn has_same_handover(&self, submission: &Submission) -> bool {
        let checkpoint = handover_checkpoint(submission);
        checkpoint.is_some() && self.control.iter().any(|it| handover_checkpoint(it) == checkpoint)
    }

    /// Chooses the submissions of the next block, with at most `max_bytes` of backlog.
    ///
    /// A ledger that orders blocks before it executes them passes what the unexecuted ones hold:
    /// whether a submission `is_pending`, and the batches that they deliver, oldest first. It must
    /// have verified those batches, since a Byzantine leader's block may hold anything.
    pub fn select(
        &self,
        is_pending: impl Fn(&Submission) -> bool,
        pending_batches: &[&MessageBatch],
        max_bytes: usize,
    ) -> Vec<Submission> {
        let confirmations = self.confirmations.iter().map(|(.., submission)| submission);
        let control = self.limit_orders.values().chain(&self.control).chain(confirmations);
        let control = control.filter(|it| !is_pending(it));
        let acknowledgements = self.acknowledgements.values().map(|(_, submission)| submission);
        let others =
            limits::control_prefix(control).chain(acknowledgements.filter(|it| !is_pending(it)));
        let mut selected = Vec::from_iter(others.take(BLOCK_SUBMISSIONS / 2).cloned());

        let mut cursors = Vec::from_iter(self.lanes.iter().map(LaneQueue::cursor));
        let mut pending_weight = 0;
        for batch in pending_batches {
            if let Some(cursor) = cursors.get_mut(batch.lane().source.index())
                && batch.range().contains(cursor)
            {
                pending_weight += weight(batch);
                *cursor = batch.end();
            }
        }
        let room = PENDING_WEIGHT.saturating_sub(pending_weight).min(BLOCK_WEIGHT).min(max_bytes);
        self.select_deliveries(cursors, room, &mut selected);
        selected
    }

    /// Adds deliveries round robin, so that one lane's backlog does not delay another's live traffic.
    /// A lane's first delivery may exceed `room` if it is live, or if the lane has none pending.
    fn select_deliveries(
        &self,
        mut cursors: Vec<Sequence>,
        room: usize,
        selected: &mut Vec<Submission>,
    ) {
        let (mut used, mut fuel) = (0, BlockFuel::new(self.lanes.len()));
        let demands = self.lanes.iter().zip(&cursors).map(|(lane, cursor)| lane.fuel_from(*cursor));
        let share = BlockFuel::fair_share(demands.collect());
        for round in 0.. {
            let before = selected.len();
            for (lane, cursor) in self.lanes.iter().zip(&mut cursors) {
                let Some(proven) = lane.next(*cursor) else { continue };
                let (batch, source) = (proven.messages(), proven.messages().lane().source);
                let is_exempt = proven.delivery().is_complete() || *cursor == lane.cursor();
                let fits = used + weight(batch) <= room
                    || (round == 0 && is_exempt && used <= BLOCK_WEIGHT);
                if fits
                    && selected.len() < BLOCK_SUBMISSIONS
                    && let Some(fuel_room) =
                        fuel.room(source).min(share.checked_sub(fuel.of(source)))
                    && let Some((delivery, granted)) = lane.next_to_propose(*cursor, fuel_room)
                {
                    used += weight(&delivery.batch.messages);
                    fuel.add(source, granted);
                    *cursor = delivery.range().end;
                    selected.push(Submission::Delivery(delivery));
                }
            }
            if selected.len() == before {
                break;
            }
        }
    }

    /// Drops what an executed block held or made useless. `executed` is the block's submissions with
    /// their ids, and `inbound` is the state of the lanes after it.
    pub fn on_executed(
        &mut self,
        executed: &[(&Submission, Digest)],
        header: &Header,
        inbound: &[InboundLane],
    ) {
        let ids: HashSet<Digest> = executed.iter().map(|(_, id)| *id).collect();
        self.control.retain(|it| !ids.contains(&it.id()));
        self.limit_orders.retain(|_, it| !ids.contains(&it.id()));
        self.confirmations.retain(|(.., it)| !ids.contains(&it.id()));
        self.acknowledgements.retain(|_, (_, it)| !ids.contains(&it.id()));

        self.era_ends_due_ms.retain(|_, due_ms| *due_ms > header.time_ms);
        for (submission, _) in executed {
            let Some(source) = ended_era_source(submission) else { continue };
            let pause_ms = limits::bytes_in_block(submission) as u64 * 1000 / ERA_END_BYTES_PER_S;
            let due_ms = self.era_ends_due_ms.entry(source).or_insert(header.time_ms);
            *due_ms = due_ms.saturating_add(pause_ms);
        }

        // The lanes from ledgers that have just joined.
        let added = inbound.iter().skip(self.lanes.len());
        self.lanes.extend(added.map(|lane| LaneQueue::new(lane.cursor)));
        for (lane, state) in self.lanes.iter_mut().zip(inbound) {
            lane.set_paused(state.paused.is_some());
        }
        for (submission, _) in executed {
            let Submission::Delivery(delivery) = submission else { continue };
            let (source, batch) = (delivery.lane().source, &delivery.batch.messages);
            if let Some(lane) = self.lanes.get_mut(source.index()) {
                lane.on_executed(batch, Sequence(header.cursor(source)));
            }
        }
        for (lane, cursor) in self.lanes.iter_mut().zip(header.cursors()) {
            let was_tried = |waiting: &Delivery| {
                executed.iter().any(|(submission, _)| {
                    matches!(submission, Submission::Delivery(it)
                        if it.range().contains(&Sequence(cursor))
                            && (it.lane(), &it.certificate) == (waiting.lane(), &waiting.certificate))
                })
            };
            lane.advance(Sequence(cursor), was_tried);
        }
    }
}

/// Returns a submission's kind, and the source that it concerns if another ledger can cause it.
fn class(submission: &Submission) -> (Discriminant<Submission>, Option<LedgerId>) {
    let source = match submission {
        Submission::Handover(handover) => Some(handover.source()),
        Submission::Evidence(evidence) => Some(evidence.source()),
        _ => ended_era_source(submission),
    };
    (discriminant(submission), source)
}

fn abandoning_era(submission: &Submission) -> Option<Era> {
    let Submission::Recovery { recovery, lost: Some(_) } = submission else { return None };
    Some(recovery.era)
}

fn ended_era_source(submission: &Submission) -> Option<LedgerId> {
    let Submission::EraEnded(proof) = submission else { return None };
    Some(proof.recovery.source)
}

fn handover_checkpoint(submission: &Submission) -> Option<Checkpoint> {
    let Submission::Handover(handover) = submission else { return None };
    Some(handover.checkpoint())
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::testing::{Testnet, finalize};
    use tidewater_protocol::{ConflictKind, Evidence, Pause};

    use super::*;

    fn fork(net: &Testnet, source: u16, time_ms: u64) -> Submission {
        let header = net.source(LedgerId(source)).cut();
        let (first, second) = (finalize(&header), finalize(&Header { time_ms, ..header }));
        let (first, second, clash) = (first.into(), second.into(), ConflictKind::SameHeight);
        Submission::Evidence(Evidence { first, second, conflict: clash, committee: None })
    }

    fn handover(net: &Testnet, source: u16, time_ms: u64) -> Submission {
        let mut source = net.source(LedgerId(source));
        source.header.time_ms = time_ms;
        Submission::Handover(source.hand_over(&net.genesis.committee))
    }

    #[test]
    fn a_captured_ledgers_forks_do_not_keep_out_what_concerns_another_ledger() {
        let net = Testnet::new(4, 3);
        let mut pool = SubmissionPool::new(&net.source(LedgerId(0)).header);
        assert!((1..100).any(|time_ms| !pool.insert(fork(&net, 1, time_ms))));
        assert!(pool.insert(handover(&net, 2, 1)) && pool.insert(fork(&net, 2, 1)));
    }

    /// The source leaves the most refusals unacknowledged, and acknowledges them one at a time.
    #[test]
    fn a_lane_that_pauses_after_every_message_has_no_whole_delivery_stored_for_each() {
        let (net, own, id) = (Testnet::new(4, 2), LedgerId(0), LedgerId(1));
        let (mut header, mut source) = (net.source(own).header, net.source(id));
        (0..1000).for_each(|_| _ = source.send(own, &[0; 1000]));
        let checkpoint = source.cut().checkpoint();
        let proven = source.delivery(&checkpoint, own, 0..1000).prove().unwrap();
        let mut pool = SubmissionPool::new(&header);
        // Returns how many messages a block stores, if it can apply only so many.
        let mut block = |most: u64| {
            pool.lane(id).unwrap().insert(proven.clone());
            let [Submission::Delivery(it)] = &pool.select(|_| false, &[], usize::MAX)[..] else {
                panic!()
            };
            let cursor = it.range().end.0.min(header.cursor(id).saturating_add(most));
            header.applied[id.index()].size = cursor;
            let inbound = |paused| {
                [own, id].map(|source| InboundLane {
                    source,
                    cursor: Sequence(cursor),
                    era: Era(0),
                    epoch: Default::default(),
                    acknowledged: 0,
                    settled: 0,
                    frozen: false,
                    paused,
                })
            };
            let pause = (most == 1).then_some(Pause::UnacknowledgedRefunds);
            let executed = Submission::Delivery(it.clone());
            pool.on_executed(&[(&executed, executed.id())], &header, &inbound(pause));
            pool.on_executed(&[], &header, &inbound(None));
            it.batch.messages.len()
        };
        assert_eq!([1; 4].map(&mut block), [1000, 1, 1, 1]);
        assert_eq!([u64::MAX; 6].map(&mut block), [1, 2, 4, 8, 16, 32]);
    }

    #[test]
    fn a_guilty_quorums_handovers_do_not_keep_out_the_evidence_that_would_stop_them() {
        let net = Testnet::new(4, 3);
        let mut pool = SubmissionPool::new(&net.source(LedgerId(0)).header);
        assert!((1..100).any(|time_ms| !pool.insert(handover(&net, 1, time_ms))));
        assert!(pool.insert(fork(&net, 1, 1)));
    }
}
