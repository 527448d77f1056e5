//! The test chain: sixty blocks of ledger 0, one second apart. It exchanges notices with ledger 1,
//! which acknowledges them, and sends to ledger 2, which never does.

use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use tidewater_ledger_state::*;
use tidewater_ledger_store::{Disk, MemoryDisk, Options, Result, Store};
use tidewater_protocol::testing::{Testnet, certify, confirmation, finalize};
use tidewater_protocol::*;

pub const HEIGHTS: u64 = 60;
pub const ACCOUNTS: u64 = 3;
pub const PARTNER: LedgerId = LedgerId(1);
pub const STUCK: LedgerId = LedgerId(2);
pub const RETENTION_MS: u64 = 8_000;

pub static GENESIS: LazyLock<Genesis> = LazyLock::new(|| Testnet::new(1, 3).genesis);

static CHAIN: LazyLock<Vec<Step>> = LazyLock::new(|| {
    let (mut ours, mut partner) = (Ledger::new(LedgerId(0)), Ledger::new(PARTNER));
    let mut inbound = Vec::new();
    let step = |height| {
        let sends = [(PARTNER, height * 37 % 150), (STUCK, height * 5 % 31)];
        let step = ours.step(&sends, std::mem::take(&mut inbound));
        partner.step(&[(LedgerId(0), 1 + height % 7)], Vec::from_iter(ours.delivery(PARTNER)));
        inbound.extend(partner.delivery(LedgerId(0)));
        inbound.push(confirmation(partner.state.header(), LedgerId(0)));
        step
    };
    (1..=HEIGHTS).map(step).collect()
});

pub struct Step {
    pub block: Block,
    pub executed: ExecutedBlock,
    pub finality: SignedHeader,
    /// The state snapshot, at every tenth height.
    pub snapshot: Option<Bytes>,
}

pub fn step(height: u64) -> &'static Step {
    &CHAIN[height as usize - 1]
}

pub fn head(height: u64, destination: LedgerId) -> TreeHead {
    step(height).executed.header.outbound[destination.index()]
}

/// Options with segments so small that a few heights fill one.
pub fn options() -> Options {
    let options = Options::new(GENESIS.network, LedgerId(0), 3);
    Options { segment_bytes: 24 << 10, retention_ms: RETENTION_MS, ..options }
}

/// Opens a store and replays, as a replica does.
pub fn start(disk: &(impl Disk + Clone + 'static)) -> Result<Store> {
    start_with(disk, options())
}

pub fn start_with(disk: &(impl Disk + Clone + 'static), options: Options) -> Result<Store> {
    let store = Store::open(Arc::new(disk.clone()), options)?;
    let snapshot = store.latest_snapshot()?;
    for height in snapshot.map_or(0, |(height, _)| height.0) + 1..=store.committed().0 {
        assert_eq!(store.block_at(Height(height))?.found().unwrap(), step(height).block);
        store.commit(&step(height).executed)?;
    }
    for height in store.first_unsealed().0..=store.committed().0 {
        store.seal(&step(height).finality)?;
    }
    Ok(store)
}

/// Commits the chain up to height `to`, with the clock at 0 so that nothing is pruned.
pub fn play(store: &Store, to: u64) -> Result<()> {
    for height in store.committed().0 + 1..=to {
        let Step { block, executed, finality, snapshot } = step(height);
        store.persist_block(block)?;
        store.commit(executed)?;
        store.seal(finality)?;
        snapshot.iter().try_for_each(|state| store.save_snapshot(block.height, state.clone()))?;
        store.prune(0, &[])?;
    }
    Ok(())
}

pub fn played(to: u64) -> (MemoryDisk, Store) {
    let disk = MemoryDisk::new();
    let store = start(&disk).unwrap();
    play(&store, to).unwrap();
    (disk, store)
}

/// The key of every account.
fn payer() -> SigningKey {
    SigningKey::from_seed([9; 32])
}

struct Ledger {
    state: LedgerState,
    trees: Vec<MemoryTree>,
    sent: Vec<MessageBatch>,
}

impl Ledger {
    fn new(id: LedgerId) -> Self {
        let keys = payer().verifying_key().0.repeat(ACCOUNTS as usize).into();
        let state = LedgerState::new(LedgerConfig::new(GENESIS.clone(), id, keys));
        Self { state, trees: (0..3).map(|_| MemoryTree::new()).collect(), sent: Vec::new() }
    }

    fn step(&mut self, sends: &[(LedgerId, u64)], inbound: Vec<Submission>) -> Step {
        let last = self.state.header();
        let height = last.height.next();
        // Account 3 is a contract, which refuses notices.
        let order = |destination, n: u64| {
            let payload = Payload::Notice { text: vec![height.0 as u8; n as usize % 23].into() };
            SendRequest {
                destination,
                to: AccountId(n % (ACCOUNTS + 1)).into(),
                expires_ms: None,
                payload,
            }
        };
        let orders = sends.iter().flat_map(|&(to, count)| (0..count).map(move |n| order(to, n)));
        let (account, action) = (AccountId(height.0 % ACCOUNTS), Action::Send(orders.collect()));
        let signed =
            Transaction::sign(last.network, last.ledger, account, height.0, action, &payer());
        let mut items = vec![Item::Transaction(signed.unwrap())];
        // A submission's bytes hold fewer rows than its sender has at hand.
        let received = inbound.iter().map(|it| Submission::from_bytes(it.to_bytes()).unwrap());
        items.extend(received.map(|it| Item::Submission(it.into())));
        let (parent, time_ms) = (last.block, height.0 * 1000);
        let block = Block {
            parent,
            height,
            time_ms,
            checkpoint_requested: true,
            items,
            ..Block::default()
        };

        let executed = self.state.execute(&block, &mut UncachedVerifier);
        for batch in &executed.sent {
            batch
                .leaf_hashes()
                .for_each(|leaf| self.trees[batch.lane().destination.index()].append(leaf));
        }
        self.sent = executed.sent.clone();
        let finality = finalize(&executed.header);
        let snapshot = height.0.is_multiple_of(10).then(|| self.state.snapshot());
        Step { block, executed, finality, snapshot }
    }

    /// A delivery of the messages that the last block sent to ledger `to`.
    fn delivery(&self, to: LedgerId) -> Option<Submission> {
        let batch = self.sent.iter().find(|batch| batch.lane().destination == to)?.clone();
        let tree = &self.trees[to.index()];
        let certificate = certify(&self.state.header().checkpoint(), &GENESIS.committee);
        let batch = BatchWithProof::build(tree, batch, tree.size())?;
        Some(Submission::Delivery(Delivery { certificate, batch }))
    }
}
