//! The outbound lanes during a block. Each message takes its lane's next sequence number and
//! becomes a leaf of the lane's Merkle tree. The host keeps only the trees' frontiers, and the
//! ledger stores the bodies.

use tidewater_protocol::{
    Digest, Encode, Lane, LedgerId, MessageBatch, MessageBatchBuilder, MessageId, Sequence,
};

use super::BlockExecution;
use crate::{Body, Host, Stamp, budget::MessageCost};

/// An empty batch for each destination.
pub(super) fn open(host: &Host) -> Vec<(MessageBatchBuilder, MessageCost)> {
    let lanes = host.config.genesis.ledger_ids().zip(&host.frontiers);
    let batches = lanes.map(|(destination, frontier)| {
        let lane = Lane { source: host.config.ledger, destination };
        (MessageBatchBuilder::new(lane, Sequence(frontier.size())), MessageCost::default())
    });
    batches.collect()
}

impl<T> BlockExecution<'_, T> {
    /// Whether there is a lane to `destination`, with room for this many more `messages`.
    pub(super) fn has_room(&self, destination: LedgerId, messages: u64) -> bool {
        let queued = self.host.unacknowledged(destination);
        queued.is_some_and(|queued| queued + messages <= self.host.message_limit(destination))
    }

    /// Appends a message unconditionally. The lane must exist, and the body must be short enough.
    pub(super) fn append(&mut self, destination: LedgerId, body: &Body) -> MessageId {
        self.append_salted(destination, body, self.seed)
    }

    /// Like [`append`](Self::append), with another `seed` than the block's.
    pub(super) fn append_salted(
        &mut self,
        destination: LedgerId,
        body: &Body,
        seed: Option<Digest>,
    ) -> MessageId {
        let (batch, cost) = &mut self.outbox[destination.index()];
        let lane = Lane { source: self.host.config.ledger, destination };
        let (id, era) =
            (MessageId { lane, sequence: batch.end() }, self.host.relay_state.restored_era());
        // In a recorded block, the contracts send the announcement or the disclaimer.
        if self.unannounced.is_some() {
            return id;
        }
        let (_, bytes) = batch.push_with(|out| match seed {
            Some(seed) => body.encode_stamped(Stamp::new(era, &seed, id), out),
            None => body.encode(out),
        });
        self.host.frontiers[destination.index()].append(id.leaf_hash(bytes));
        *cost += body.content.cost();
        id
    }

    /// Returns the new messages, and adds their cost to each lane's backlog. The refunds and
    /// replies that they paid for are added to the budget of the reverse lane.
    pub(super) fn close_outbox(&mut self) -> Vec<MessageBatch> {
        let (host, mut sent) = (&mut *self.host, Vec::new());
        for (ledger, (batch, cost)) in host.config.genesis.ledger_ids().zip(self.outbox.drain(..)) {
            host.update_backlog(ledger, cost.total, batch.end().0);
            let budget = host.backlog_budget(ledger);
            host.limits.inbound_mut(ledger).meter.refill(0, cost.response, budget);
            host.limits.inbound_mut(ledger).record_settled(host.relay_state.settled(ledger));
            sent.extend((!batch.is_empty()).then(|| batch.finish()));
        }
        host.update_congestion();
        sent
    }
}
