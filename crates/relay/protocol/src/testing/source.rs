//! A minimal source ledger for tests, with only lanes, headers and committees.

use alloc::vec::Vec;
use core::ops::Range;

use super::{Testnet, certify, finalize};
use crate::*;

/// A source that remembers everything. Clone it to fork it.
#[derive(Clone, Debug)]
pub struct TestSource {
    /// The newest header. Raise its height to leap ahead.
    pub header: Header,
    /// The applied heads that the next header will carry.
    pub applied: Vec<TreeHead>,
    pub(super) committees: Vec<((Era, Epoch), Committee)>,
    pub(super) net: Testnet,
    pub(super) lanes: Vec<(MemoryTree, Vec<Bytes>)>,
}

impl TestSource {
    /// Appends a message to the lane to `destination`.
    pub fn send(&mut self, destination: LedgerId, body: &[u8]) -> MessageId {
        let (tree, bodies) = &mut self.lanes[destination.index()];
        let lane = Lane { source: self.header.ledger, destination };
        let id = MessageId { lane, sequence: Sequence(tree.size()) };
        tree.append(id.leaf_hash(body));
        bodies.push(Bytes::copy_from_slice(body));
        id
    }

    /// Makes a checkpoint at the next height.
    pub fn cut(&mut self) -> Header {
        let (era, epoch) = self.epoch_state();
        let (mut adopted, mut settled) = (self.header.adopted.clone(), self.header.settled.clone());
        settled.resize(self.lanes.len(), 0);
        adopted.resize(self.lanes.len(), Era(0));
        self.header = Header {
            era,
            epoch,
            committee: self.committee().digest(),
            next: None,
            outbound: self.lanes.iter().map(|(tree, _)| tree.head()).collect(),
            applied: self.applied.clone(),
            adopted,
            settled,
            is_checkpoint: true,
            ..self.header.child()
        };
        self.header.set_rules(self.committee().rules());
        self.header.clone()
    }

    /// Ends the epoch at the next height, with the outgoing committee's certificate.
    pub fn hand_over(&mut self, next: &Committee) -> Handover {
        let current = self.committee().clone();
        let checkpoint = self.end_epoch(next).checkpoint();
        Handover::certified(self.certify(&checkpoint), &current, next)
    }

    /// Begins the next era and the next epoch at the next height, by the governors' order.
    pub fn recover(&mut self, committee: &Committee) -> RecoveryProof {
        let epoch_state = (self.epoch_state().0.next(), self.epoch_state().1.next());
        self.install(epoch_state, committee);
        let header = self.cut();
        let recovery = self.net.recovery(header.ledger, epoch_state.0, epoch_state.1, committee);
        RecoveryProof { recovery, signed_header: finalize(&header) }
    }

    fn end_epoch(&mut self, next: &Committee) -> Header {
        self.cut();
        self.header.next = Some(next.digest());
        self.install((self.header.era, self.header.epoch.next()), next);
        self.header.clone()
    }

    fn install(&mut self, epoch_state: (Era, Epoch), committee: &Committee) {
        let ledgers = self.net.genesis.lane_count(committee);
        self.committees.push((epoch_state, committee.clone()));
        self.lanes.resize(ledgers, Default::default());
        self.applied.resize(ledgers, TreeHead::empty());
    }

    /// The committee that answers for the next height.
    pub fn committee(&self) -> &Committee {
        &self.committees[self.committees.len() - 1].1
    }

    fn epoch_state(&self) -> (Era, Epoch) {
        self.committees[self.committees.len() - 1].0
    }

    /// A certificate by the committee of the checkpoint's epoch.
    pub fn certify(&self, checkpoint: &Checkpoint) -> Certificate {
        let epoch_state =
            self.committees.iter().find(|it| it.0 == (checkpoint.era, checkpoint.epoch));
        certify(checkpoint, &epoch_state.expect("an epoch of this source").1)
    }

    /// The tree of the lane to `destination`.
    pub fn tree(&self, destination: LedgerId) -> &MemoryTree {
        &self.lanes[destination.index()].0
    }

    /// Resumes the lane to `destination` at `from`, where the leaves of `applied` were applied.
    pub fn resumption(&self, destination: LedgerId, from: u64, applied: &MemoryTree) -> Resumption {
        let sent = self.tree(destination);
        let prefix = sent.head_at(from).zip(ConsistencyProof::build(sent, from, sent.size()));
        let (from, proof) = prefix.expect("a number within the lane");
        let pages = Resumption::at(from, proof, Sequence(from.size)).pages(applied, applied.size());
        pages.expect("the whole tree").remove(0)
    }

    /// Some messages to `destination`, proved under the lane's head at `size`.
    pub fn batch(&self, destination: LedgerId, range: Range<u64>, size: u64) -> BatchWithProof {
        let (tree, bodies) = &self.lanes[destination.index()];
        let lane = Lane { source: self.header.ledger, destination };
        let mut messages = MessageBatchBuilder::new(lane, Sequence(range.start));
        for sequence in range {
            messages.push(&bodies[sequence as usize]);
        }
        BatchWithProof::build(tree, messages.finish(), size).expect("a range within the lane")
    }

    /// Some messages to `destination`, certified under `checkpoint`.
    pub fn delivery(
        &self,
        checkpoint: &Checkpoint,
        destination: LedgerId,
        range: Range<u64>,
    ) -> Delivery {
        let batch = self.batch(
            destination,
            range,
            checkpoint.lane(destination).expect("a lane of the checkpoint").size,
        );
        Delivery { certificate: self.certify(checkpoint), batch }
    }
}
