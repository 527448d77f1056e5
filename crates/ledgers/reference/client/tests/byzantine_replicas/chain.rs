//! A ledger's state and history without consensus: a block is final as soon as it is made.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tidewater_ledger_state::{
    Block, Item, LedgerConfig, LedgerEvents, LedgerState, UncachedVerifier,
};
use tidewater_protocol::{
    BatchWithProof, Era, Genesis, Lane, LedgerId, MemoryTree, MessageBatch, MessageBatchBuilder,
    Sequence, SignedHeader, testing,
};
use tokio::sync::watch;

pub type Record = (SignedHeader, LedgerEvents);

pub struct Chain {
    pub state: Mutex<LedgerState>,
    /// The headers and events of the blocks, from height 1.
    pub history: watch::Sender<Vec<Record>>,
    /// The blocks that the ledger lost in a restore.
    pub lost: Mutex<Vec<Record>>,
    /// The bodies of the messages to the one other ledger.
    outbox: Mutex<Vec<Bytes>>,
    /// Whether those are no longer served.
    pub is_outbox_pruned: Mutex<bool>,
    /// The height below which blocks are no longer served.
    pub pruned_below: Mutex<u64>,
    lane: Lane,
    /// The batches that were delivered to this ledger.
    pub delivered: Mutex<Vec<BatchWithProof>>,
    /// The blocks, from height 1.
    pub blocks: Mutex<Vec<Block>>,
    /// How many late replicas have said "not yet".
    pub denials: watch::Sender<usize>,
}

impl Chain {
    pub fn new(genesis: &Genesis, ledger: LedgerId, keys: Bytes) -> Arc<Self> {
        let chain = Self {
            state: Mutex::new(LedgerState::new(LedgerConfig::new(genesis.clone(), ledger, keys))),
            history: watch::Sender::default(),
            lost: Mutex::default(),
            outbox: Mutex::default(),
            is_outbox_pruned: Mutex::default(),
            pruned_below: Mutex::default(),
            delivered: Mutex::default(),
            blocks: Mutex::default(),
            denials: watch::Sender::default(),
            lane: Lane { source: ledger, destination: LedgerId(1 - ledger.0) },
        };
        chain.finalize(Vec::new());
        Arc::new(chain)
    }

    pub fn finalize(&self, items: Vec<Item>) {
        self.finalize_at(0, items);
    }

    pub fn finalize_at(&self, time_ms: u64, items: Vec<Item>) {
        let mut state = self.state.lock();
        let last = state.header().clone();
        let (parent, height) = (last.block, last.height.next());
        let block = Block {
            parent,
            height,
            time_ms,
            checkpoint_requested: true,
            items,
            seed: Some(Default::default()),
            ..Block::default()
        };
        self.delivered.lock().extend(block.deliveries().map(|it| it.batch.clone()));
        let executed = state.execute(&block, &mut UncachedVerifier);
        let runs = executed.sent.iter().filter(|run| run.lane().destination != last.ledger);
        let bodies = runs.flat_map(MessageBatch::iter);
        self.outbox.lock().extend(bodies.map(|(_, body)| Bytes::copy_from_slice(body)));
        self.blocks.lock().push(block);
        let mut header = executed.header;
        // The state knows nothing of a restore.
        if let Some((tip, _)) = self.history.borrow().last() {
            (header.era, header.height) = (tip.header.era, tip.header.height.next());
        }
        let record = (testing::finalize(&header), executed.events);
        self.history.send_modify(|history| history.push(record));
    }

    /// Loses the blocks above `height`, and begins an era. Only the history shows it, not the state.
    pub fn restore(&self, height: usize) {
        self.history.send_modify(|history| {
            *self.lost.lock() = history.split_off(height);
            let mut header = history[height - 1].0.header.clone();
            (header.era, header.height) = (Era(1), header.height.next());
            history.push((testing::finalize(&header), LedgerEvents::default()));
        });
    }

    pub fn tip(&self) -> SignedHeader {
        self.history.borrow().last().expect("a first block").0.clone()
    }

    pub fn run(&self, start: u64, end: u64) -> MessageBatch {
        let mut run = MessageBatchBuilder::new(self.lane, Sequence(start));
        self.outbox.lock()[start as usize..end as usize].iter().for_each(|body| _ = run.push(body));
        run.finish()
    }

    pub fn tree(&self) -> MemoryTree {
        let size = self.outbox.lock().len() as u64;
        if size == 0 { MemoryTree::new() } else { self.run(0, size).leaf_hashes().collect() }
    }
}
