//! The choice of a block's submissions from the pool.
//!
//! No source has a fixed place. Deliveries are chosen as in fair queueing: the next is always of the lane
//! that has been given the least weight lately, so lanes with a backlog get equal shares, and live lanes
//! go first. Ties are broken by an order that rotates with each block.

use std::{cmp::Reverse, collections::BinaryHeap};

use tidewater_host::BlockFuel;
use tidewater_protocol::{LedgerId, MessageBatch, Sequence, Submission};

use super::limits::{self, BLOCK_SUBMISSIONS, BLOCK_WEIGHT, PENDING_WEIGHT, weight};
use super::{LaneQueue, SubmissionPool};

/// About how many blocks a lane's share is averaged over.
const MEMORY_BLOCKS: usize = 16;

impl SubmissionPool {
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
        let first = LedgerId(self.first_source as u16);
        let acknowledgements =
            self.acknowledgements.range(first..).chain(self.acknowledgements.range(..first));
        let acknowledgements = acknowledgements.map(|(_, (_, submission))| submission);
        let others =
            limits::control_prefix(control).chain(acknowledgements.filter(|it| !is_pending(it)));
        let mut selected = Vec::from_iter(others.take(BLOCK_SUBMISSIONS / 2).cloned());

        let mut cursors = Vec::from_iter(self.lanes.iter().map(LaneQueue::cursor));
        let mut pending_weights = vec![0; cursors.len()];
        for batch in pending_batches {
            let source = batch.lane().source.index();
            if let Some(cursor) = cursors.get_mut(source)
                && batch.range().contains(cursor)
            {
                pending_weights[source] += weight(batch);
                *cursor = batch.end();
            }
        }
        let room = PENDING_WEIGHT.saturating_sub(pending_weights.iter().sum());
        let room = room.min(BLOCK_WEIGHT).min(max_bytes);
        self.select_deliveries(cursors, &pending_weights, room, &mut selected);
        selected
    }

    /// Returns whether a submission may wait for a block that has another cause. That is an
    /// acknowledgement or a confirmation that the ledger does not await.
    pub fn can_wait(&self, submission: &Submission) -> bool {
        let lane = |peer: LedgerId| self.inbound.get(peer.index());
        match submission {
            Submission::Acknowledgement(it) => {
                lane(it.checkpoint.source).is_some_and(|it| !it.awaits_acknowledgement)
            }
            Submission::Confirmation(it) => {
                lane(it.signed_header.header.ledger).is_some_and(|it| !it.awaits_confirmation)
            }
            _ => false,
        }
    }

    /// Adds deliveries. A lane's first one needs no place in the block, and may exceed `room` if it is
    /// live, or if the lane has none pending.
    fn select_deliveries(
        &self,
        mut cursors: Vec<Sequence>,
        pending_weights: &[usize],
        room: usize,
        selected: &mut Vec<Submission>,
    ) {
        let count = self.lanes.len();
        let demands = self.lanes.iter().zip(&cursors).map(|(lane, cursor)| lane.fuel_from(*cursor));
        let demands = Vec::from_iter(demands);
        let (share, mut fuel) = (BlockFuel::fair_share(demands.clone()), BlockFuel::new(count));
        let (mut used, mut places) = (0, BLOCK_SUBMISSIONS - selected.len());
        let mut queue = BinaryHeap::from_iter((0..count).filter_map(|turn| {
            let index = (self.first_source + turn) % count;
            let given = self.recent_weights[index] + pending_weights[index];
            self.lanes[index].next(cursors[index]).map(|_| Reverse((given, turn, index, true)))
        }));
        while let Some(Reverse((given, turn, index, is_first))) = queue.pop() {
            let (lane, cursor, source) =
                (&self.lanes[index], &mut cursors[index], LedgerId(index as u16));
            let Some(proven) = lane.next(*cursor) else { continue };
            let is_exempt = proven.delivery().is_complete() || *cursor == lane.cursor();
            let fits = used + weight(proven.messages()) <= room
                || (is_first && is_exempt && used <= BLOCK_WEIGHT);
            if fits
                && (is_first || places > 0)
                && let Some(fuel_room) = fuel.fair_room(source, demands[index], share)
                && let Some((delivery, granted)) = lane.next_to_propose(*cursor, fuel_room)
            {
                let weight = weight(&delivery.batch.messages);
                (used, places) = (used + weight, places - usize::from(!is_first));
                fuel.add(source, granted);
                *cursor = delivery.range().end;
                selected.push(Submission::Delivery(delivery));
                queue.push(Reverse((given + weight, turn, index, false)));
            }
        }
    }

    /// Counts an executed block's deliveries against their lanes, whose earlier ones fade.
    pub(super) fn record_shares<'a>(&mut self, executed: impl Iterator<Item = &'a Submission>) {
        self.recent_weights.resize(self.lanes.len(), 0);
        self.recent_weights.iter_mut().for_each(|it| *it -= it.div_ceil(MEMORY_BLOCKS));
        for submission in executed {
            if let Submission::Delivery(delivery) = submission
                && let Some(recent) = self.recent_weights.get_mut(delivery.lane().source.index())
            {
                *recent += weight(&delivery.batch.messages);
            }
        }
        self.first_source = (self.first_source + 1) % self.lanes.len().max(1);
    }
}

#[cfg(test)]
mod tests {
    use tidewater_connector::InboundLane;
    use tidewater_protocol::{Header, testing::Testnet};

    use super::*;

    const OWN: LedgerId = LedgerId(0);

    /// A pool in which each source holds `chunks` deliveries of one message, of `bytes(source)`.
    fn pool_of(
        ledgers: u16,
        chunks: u64,
        bytes: impl Fn(u16) -> usize,
    ) -> (SubmissionPool, Header) {
        let net = Testnet::new(1, ledgers);
        let header = net.source(OWN).header;
        let mut pool = SubmissionPool::new(&header);
        for id in (1..ledgers).map(LedgerId) {
            let mut source = net.source(id);
            (0..chunks).for_each(|_| _ = source.send(OWN, &vec![0; bytes(id.0)]));
            let checkpoint = source.cut().checkpoint();
            for first in 0..chunks {
                let delivery = source.delivery(&checkpoint, OWN, first..first + 1);
                pool.lane(id).unwrap().insert(delivery.prove().unwrap());
            }
        }
        (pool, header)
    }

    fn execute_block(pool: &mut SubmissionPool, header: &mut Header) {
        let selected = pool.select(|_| false, &[], usize::MAX);
        for submission in &selected {
            let Submission::Delivery(it) = submission else { panic!("{submission:?}") };
            header.applied[it.lane().source.index()].size = it.range().end.0;
        }
        pool.on_executed(&Vec::from_iter(selected.iter().map(|it| (it, it.id()))), header, &[]);
    }

    #[test]
    fn one_block_takes_a_live_delivery_from_each_of_127_sources() {
        let (mut pool, mut header) = pool_of(128, 1, |_| 100);
        execute_block(&mut pool, &mut header);
        assert_eq!(header.cursors().sum::<u64>(), 127);
    }

    #[test]
    fn more_backlogs_than_a_block_holds_get_equal_bytes_and_a_live_lane_waits_for_none() {
        const LIVE: u16 = 25;
        let bytes = |source| if source == LIVE { 100 } else { 1_usize << (19 + source % 2) };
        let (mut pool, mut header) = pool_of(LIVE + 1, 10, bytes);
        (0..2).for_each(|_| execute_block(&mut pool, &mut header));
        assert_eq!(header.cursor(LedgerId(LIVE)), 10);
        (0..6).for_each(|_| execute_block(&mut pool, &mut header));
        let given =
            (1..LIVE).map(|source| header.cursor(LedgerId(source)) as usize * bytes(source));
        assert!(given.clone().max().unwrap() - given.min().unwrap() <= 1 << 20, "{header:?}");
    }

    #[test]
    fn an_acknowledgement_causes_a_block_only_while_the_ledger_awaits_it() {
        let net = Testnet::new(1, 2);
        let (header, mut source) = (net.source(OWN).header, net.source(LedgerId(1)));
        let (checkpoint, mut pool) = (source.cut().checkpoint(), SubmissionPool::new(&header));
        let acknowledgement = Submission::Acknowledgement(source.certify(&checkpoint));
        for awaits_acknowledgement in [false, true] {
            let lane = InboundLane { awaits_acknowledgement, ..InboundLane::default() };
            pool.on_executed(&[], &header, &[lane; 2]);
            assert_eq!(pool.can_wait(&acknowledgement), !awaits_acknowledgement);
        }
    }
}
