//! The outbound lanes while a block executes. Each message takes its lane's next number and joins
//! its tree. The books keep only the trees' frontiers: the bodies leave with the block's outcome.

use tidewater_protocol::{
    Encode, Frontier, Lane, LedgerId, MessageBatch, MessageBatchBuilder, MessageId, Sequence,
};

use crate::{Body, budget::MessageCost};

pub(crate) struct Outbox<'a> {
    source: LedgerId,
    frontiers: &'a mut [Frontier],
    runs: Vec<MessageBatchBuilder>,
    costs: Vec<MessageCost>,
}

impl<'a> Outbox<'a> {
    pub fn open(source: LedgerId, frontiers: &'a mut [Frontier]) -> Self {
        let runs = frontiers.iter().zip(0..).map(|(frontier, destination)| {
            let lane = Lane { source, destination: LedgerId(destination) };
            MessageBatchBuilder::new(lane, Sequence(frontier.size()))
        });
        let costs = vec![MessageCost::default(); frontiers.len()];
        Self { source, runs: runs.collect(), costs, frontiers }
    }

    /// The number that the next message to `destination` will get.
    pub fn next(&self, destination: LedgerId) -> Sequence {
        self.runs[destination.index()].end()
    }

    /// What this block's messages to `destination` cost.
    pub fn cost(&self, destination: LedgerId) -> MessageCost {
        self.costs[destination.index()]
    }

    /// Assumes that there is a lane to `destination`, and that the body is short enough.
    pub fn send(&mut self, destination: LedgerId, body: &Body) -> MessageId {
        let (sequence, bytes) = self.runs[destination.index()].push_with(|out| body.encode(out));
        let id = MessageId { lane: Lane { source: self.source, destination }, sequence };
        self.frontiers[destination.index()].append(id.leaf_hash(bytes));
        self.costs[destination.index()] += body.content.cost();
        id
    }

    pub fn close(self) -> Vec<MessageBatch> {
        self.runs
            .into_iter()
            .filter(|run| !run.is_empty())
            .map(MessageBatchBuilder::finish)
            .collect()
    }
}
