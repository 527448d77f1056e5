//! A chain of headers that the attacker writes and signs, with the lanes' Merkle trees, so that it
//! can give every proof that an honest source would.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use anyhow::{Context, Result};
use bytes::Bytes;
use tidewater_connector::pb;
use tidewater_ledger_node::SealedBlock;
use tidewater_ledger_store::Store;
use tidewater_protocol::{
    BatchWithProof, ConsistencyProof, Digest, Encode, Header, Height, Lane, LedgerId, MemoryTree,
    MessageBatchBuilder, MessageId, Sequence, SignedHeader, SigningKey, quorum,
};
use tokio::sync::watch;

use crate::unix_us;

/// How many messages before the first unacknowledged one are copied, for validators that lag.
const MARGIN: u64 = 4096;
const HEADERS_KEPT: usize = 1 << 16;

#[derive(Clone)]
pub struct Branch {
    keys: Arc<[SigningKey]>,
    lanes: Vec<LaneTree>,
    /// The newest header that validators may sign.
    pub tip: Header,
    pub finalities: BTreeMap<Height, SignedHeader>,
    pub frames: watch::Sender<pb::CheckpointUpdate>,
    pub handovers: pb::HandoversReply,
}

#[derive(Clone)]
struct LaneTree {
    lane: Lane,
    tree: MemoryTree,
    first: u64,
    bodies: Vec<Bytes>,
}

impl LaneTree {
    /// Copies the end of a lane from `store`, from about `first` up to `size`.
    fn copy(store: &Store, lane: Lane, first: u64, size: u64) -> Result<Self> {
        let mut copy = Self { lane, tree: MemoryTree::new(), first, bodies: Vec::new() };
        while copy.end() < size {
            let wanted = Sequence(copy.end())..Sequence(size);
            let excerpt = store.read_messages(lane.destination, wanted, size, 1 << 20)?.found();
            let BatchWithProof { messages: run, proof } =
                excerpt.context("the messages are pruned")?;
            if copy.bodies.is_empty() {
                copy.tree = MemoryTree::resume(proof.frontier(first).context("a false proof")?);
            }
            run.iter().for_each(|(_, body)| copy.append(run.packed().slice_ref(body)));
        }
        Ok(copy)
    }

    fn end(&self) -> u64 {
        self.first + self.bodies.len() as u64
    }

    fn append(&mut self, body: Bytes) {
        let id = MessageId { lane: self.lane, sequence: Sequence(self.end()) };
        self.tree.append(id.leaf_hash(&body));
        self.bodies.push(body);
    }
}

impl Branch {
    /// Starts a branch from the honest ledger's `tip`.
    pub fn resume(store: &Store, tip: &SealedBlock, keys: Arc<[SigningKey]>) -> Result<Self> {
        let header = tip.finality.header();
        let heads = (0..).map(LedgerId).zip(header.outbound.iter().zip(&tip.executed.acknowledged));
        let lanes = heads.map(|(destination, (head, &acknowledged))| {
            let lane = Lane { source: header.ledger, destination };
            let copy = |margin| {
                LaneTree::copy(store, lane, acknowledged.saturating_sub(margin), head.size)
            };
            copy(MARGIN).or_else(|_| copy(1))
        });
        let mut branch = Self {
            keys,
            lanes: lanes.collect::<Result<_>>()?,
            tip: header.clone(),
            finalities: BTreeMap::new(),
            frames: watch::Sender::default(),
            handovers: pb::HandoversReply::default(),
        };
        branch.cut();
        Ok(branch)
    }

    /// A second branch with the same history.
    pub fn fork(&self) -> Self {
        Self { frames: watch::Sender::new(self.frames.borrow().clone()), ..self.clone() }
    }

    /// Appends a message to every lane.
    pub fn broadcast(&mut self, body: Bytes) {
        let lanes = self.lanes.iter_mut().filter(|it| it.lane.source != it.lane.destination);
        lanes.for_each(|lane| lane.append(body.clone()));
    }

    /// Finalizes and shows a well-formed checkpoint over all that was sent.
    pub fn cut(&mut self) {
        let block = Digest(rand::random());
        self.lanes[self.tip.ledger.index()].append(block.to_bytes());
        let outbound = self.lanes.iter().map(|lane| lane.tree.head()).collect();
        let header = Header { block, outbound, ..self.successor() };
        let mut frame = self.frame(&header);
        frame.previous = Some(self.tip.height.0);
        for (destination, (old, new)) in (0..).zip(self.tip.outbound.iter().zip(&header.outbound)) {
            let growth = self.consistency(destination, old.size, new.size).unwrap_or_default();
            frame.consistency_proofs.push(growth.to_bytes());
            let is_lane = destination != usize::from(header.ledger.0);
            let excerpt = self.excerpt(destination, old.size..new.size, new.size);
            frame.batches.extend(excerpt.filter(|_| is_lane).map(|it| it.to_bytes()));
        }
        self.frames.send_replace(frame);
        self.tip = header;
    }

    /// Finalizes and shows the next header after `change` has altered it. The branch does not build on it.
    pub fn show(&mut self, change: impl FnOnce(&mut Header)) -> SignedHeader {
        let mut header = self.successor();
        change(&mut header);
        let frame = self.frame(&header);
        self.frames.send_replace(frame);
        self.finalize(header)
    }

    /// Signs `header` with a quorum of the stolen keys.
    pub fn finalize(&self, header: Header) -> SignedHeader {
        let signatures = (0..).zip(self.keys.iter().map(|key| header.sign(key)));
        SignedHeader {
            revision: 0,
            signatures: signatures.take(quorum(self.keys.len())).collect(),
            header,
        }
    }

    pub fn consistency(&self, destination: usize, old: u64, new: u64) -> Option<ConsistencyProof> {
        ConsistencyProof::build(&self.lanes.get(destination)?.tree, old, new)
    }

    pub fn excerpt(
        &self,
        destination: usize,
        range: Range<u64>,
        size: u64,
    ) -> Option<BatchWithProof> {
        let LaneTree { lane, tree, first, bodies } = self.lanes.get(destination)?;
        let mut run = MessageBatchBuilder::new(*lane, Sequence(range.start));
        for sequence in range {
            run.push(bodies.get(usize::try_from(sequence.checked_sub(*first)?).ok()?)?);
        }
        BatchWithProof::build(tree, run.finish(), size)
    }

    fn successor(&self) -> Header {
        let newest =
            self.finalities.last_key_value().map_or(self.tip.height, |(height, _)| *height);
        Header {
            height: newest.next(),
            parent: self.tip.digest(),
            time_ms: self.tip.time_ms.max(unix_us() / 1000),
            is_checkpoint: true,
            next: None,
            ..self.tip.clone()
        }
    }

    fn frame(&mut self, header: &Header) -> pb::CheckpointUpdate {
        let finality = self.finalize(header.clone());
        let (height, bytes) = (header.height.0, finality.to_bytes());
        self.finalities.insert(header.height, finality);
        if self.finalities.len() > HEADERS_KEPT {
            self.finalities.pop_first();
        }
        pb::CheckpointUpdate { height, finality: bytes, ..Default::default() }
    }
}
