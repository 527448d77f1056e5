//! A test cluster of four replicas on simulated time, with in-memory disks and faulty links.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use commonware_runtime::deterministic::{Config, Context, Runner};
use commonware_runtime::{Clock, Handle, Runner as _, Spawner, Supervisor};
use parking_lot::Mutex;
use tidewater_ledger_node::Replica;
use tidewater_ledger_node::hooks::message::{Frame, PeerResponse};
use tidewater_ledger_node::hooks::{ConsensusWal, Links, Setup};
use tidewater_ledger_rpc::Class;
use tidewater_ledger_state::{
    AccountId, Action, AssetId, Block, LedgerConfig, Payload, SendRequest, Transaction, netting,
};
use tidewater_ledger_store::{Disk, MemoryDisk, Options, Store};
use tidewater_protocol::testing::{Testnet, replica_key};
use tidewater_protocol::{Decode, Encode, LedgerId, Signature, SigningKey};
use tokio::sync::{mpsc, oneshot};

use crate::validators::Committee;

pub const HERE: LedgerId = LedgerId(0);
pub const THERE: LedgerId = LedgerId(1);
pub const FLOODER: u16 = 3;
const FLOOD: usize = 300;

type Inboxes = Arc<Mutex<[Option<mpsc::Sender<(u16, Bytes)>>; 4]>>;

/// A filter that may alter or drop each message between two replicas.
type Tamper = Box<dyn FnMut(u16, u16, Frame) -> Option<Frame> + Send>;

/// A callback that alters a leader's proposal, given the parent's timestamp.
type Edit = Box<dyn FnMut(u16, &mut Block, u64) + Send>;

/// The latency in milliseconds from one replica to another.
type Delay = Arc<Mutex<Option<fn(u16, u16) -> u64>>>;

struct TestLinks {
    context: Context,
    delay: Delay,
    me: u16,
    inboxes: Inboxes,
    fast_ms: Arc<AtomicU64>,
    is_flooded: Arc<AtomicBool>,
    tamper: Arc<Mutex<Option<Tamper>>>,
    edit: Arc<Mutex<Option<Edit>>>,
}

impl Links for TestLinks {
    fn before_proposing(&self, block: &mut Block, parent_time_ms: u64) {
        if let Some(edit) = &mut *self.edit.lock() {
            edit(self.me, block, parent_time_ms);
        }
    }

    fn send(&self, peer: u16, _class: Class, mut frame: Bytes) {
        if let Ok(Frame::Response(number, PeerResponse::Status(mut status))) =
            Frame::from_bytes(frame.clone())
        {
            status.clock_ms += self.fast_ms.load(Relaxed);
            frame = Frame::Response(number, PeerResponse::Status(status)).to_bytes();
        }
        if let Some(tamper) = &mut *self.tamper.lock() {
            let tampered = tamper(self.me, peer, Frame::from_bytes(frame).unwrap());
            let Some(tampered) = tampered else { return };
            frame = tampered.to_bytes();
        }
        if let Some(inbox) = &self.inboxes.lock()[usize::from(peer)] {
            if self.is_flooded.load(Relaxed)
                && let Some(junk) = false_signature_like(&frame)
            {
                (0..FLOOD).for_each(|_| _ = inbox.try_send((FLOODER, junk.clone())));
            }
            let (inbox, me) = (inbox.clone(), self.me);
            match self.delay.lock().map_or(0, |delay| delay(me, peer)) {
                0 => drop(inbox.try_send((me, frame))),
                ms => drop(self.context.child("link").spawn(move |context| async move {
                    context.sleep(Duration::from_millis(ms)).await;
                    let _ = inbox.try_send((me, frame));
                })),
            }
        }
    }
}

fn false_signature_like(frame: &Bytes) -> Option<Bytes> {
    let Ok(Frame::Signature { height, .. }) = Frame::from_bytes(frame.clone()) else { return None };
    Some(Frame::Signature { height, signature: Signature([0; 64]), again: false }.to_bytes())
}

pub struct Cluster {
    pub context: Context,
    pub network: Testnet,
    /// The offset added to the clocks that the replicas report to each other, and so to the
    /// ledger's time.
    pub fast_ms: Arc<AtomicU64>,
    /// Whether a burst of invalid signatures from the [`FLOODER`] precedes each valid one.
    pub is_flooded: Arc<AtomicBool>,
    /// The validators that replicas consult from their next start on.
    pub committee: Option<Arc<Committee>>,
    /// Whether they then have `skip_validator_checks`.
    pub waives_silence: bool,
    pub config: LedgerConfig,
    delay: Delay,
    inboxes: Inboxes,
    tamper: Arc<Mutex<Option<Tamper>>>,
    edit: Arc<Mutex<Option<Edit>>>,
    /// Each replica's two disks: one for its store, and one for its write-ahead log.
    disks: [[MemoryDisk; 2]; 4],
    running: [Option<(Replica, Handle<()>)>; 4],
    pub has_started: [bool; 4],
    /// Whether each store is a copy, and so is not current.
    pub is_copy: [bool; 4],
    nonce: u64,
}

fn payer() -> SigningKey {
    SigningKey::from_seed([7; 32])
}

/// Runs a test on a cluster whose four replicas have started.
pub fn run_test(test: impl AsyncFnOnce(&mut Cluster)) {
    let config = Config::default().with_timeout(Some(Duration::from_secs(600)));
    Runner::new(config).start(async |context| {
        let network = Testnet::new(4, 2);
        let keys = Bytes::copy_from_slice(&payer().verifying_key().0);
        let mut config = LedgerConfig::new(network.genesis.clone(), HERE, keys);
        // The tests' bounds are for this budget.
        config.limits.budget =
            tidewater_protocol::Budget { bytes_per_s: 4 << 20, fuel_per_s: 8_000_000 };
        config.snapshots.blocks = 40;
        config.state_quota = 16 << 20;
        let (fast_ms, is_flooded, inboxes, tamper, disks, running) = Default::default();
        let mut cluster = Cluster {
            context,
            network,
            fast_ms,
            is_flooded,
            committee: None,
            waives_silence: false,
            config,
            delay: Delay::default(),
            inboxes,
            tamper,
            edit: Arc::default(),
            disks,
            running,
            has_started: [false; 4],
            is_copy: [false; 4],
            nonce: 0,
        };
        for index in 0..4 {
            cluster.start(index).await;
        }
        test(&mut cluster).await;
    });
}

impl Cluster {
    pub async fn start(&mut self, me: u16) {
        let index = usize::from(me);
        let mut options = Options::new(self.config.genesis.network, HERE, 2);
        (options.retention_ms, options.segment_bytes) = (5000, 16 << 10);
        let (inlet, inbox) = mpsc::channel(1024);
        self.inboxes.lock()[index] = Some(inlet);
        let disk = Arc::new(self.disks[index][0].clone());
        let wal = ConsensusWal::with_laps_of(64 << 10, &self.disks[index][1]).unwrap();
        if !std::mem::replace(&mut self.has_started[index], true) {
            wal.record_first_start().unwrap();
        }
        let store = Store::open(disk, options).unwrap();
        let setup = Setup {
            has_current_store: store.committed().0 > 0 && !self.is_copy[index],
            config: self.config.clone(),
            key: replica_key(HERE, me),
            store,
            wal,
            links: Arc::new(TestLinks {
                context: self.context.child("links"),
                delay: self.delay.clone(),
                me,
                inboxes: self.inboxes.clone(),
                fast_ms: self.fast_ms.clone(),
                is_flooded: self.is_flooded.clone(),
                tamper: self.tamper.clone(),
                edit: self.edit.clone(),
            }),
            inbox,
            validators: self.committee.clone().map(|it| it as _),
            waives_silence: self.waives_silence,
            timings: Box::new(|_, _, _| {}),
        };
        let (started, replica) = oneshot::channel();
        let handle = self.context.child("replica").spawn(|context| async move {
            let (replica, failure) = Replica::start(context, setup).unwrap();
            let _ = started.send(replica);
            panic!("{}", failure.await);
        });
        self.running[index] = Some((replica.await.unwrap(), handle));
    }

    /// Simulates a power failure of one replica.
    pub async fn crash(&mut self, index: usize) {
        let (_, handle) = self.running[index].take().unwrap();
        handle.abort();
        self.sleep(10).await;
        self.disks[index].iter().for_each(|disk| disk.crash(self.nonce));
    }

    /// Flips one bit in the newest file of a kind, and quarantines the store as its process would.
    pub fn damage(&self, index: usize, kind: &str, percent: usize) {
        let disk = &self.disks[index][0];
        let names = disk.list().unwrap().into_iter().filter(|name| name.starts_with(kind));
        let name = names.max_by_key(|name| (name.len(), name.clone())).unwrap();
        disk.damage(&name, |bytes| {
            let at = bytes.len() * percent / 100;
            bytes[at] ^= 1;
        });
        Store::quarantine(disk).unwrap();
    }

    pub fn backup(&self, index: usize) -> [MemoryDisk; 2] {
        self.disks[index].each_ref().map(MemoryDisk::copy)
    }

    pub fn restore(&mut self, index: usize, backup: [MemoryDisk; 2]) {
        self.disks[index] = backup;
    }

    pub fn wipe(&mut self, index: usize) {
        self.disks[index] = Default::default();
    }

    /// Passes every later message, with its sender and receiver, to `tamper`, which may alter or
    /// drop it.
    pub fn tamper(&self, tamper: impl FnMut(u16, u16, Frame) -> Option<Frame> + Send + 'static) {
        *self.tamper.lock() = Some(Box::new(tamper));
    }

    /// Passes every later proposal of `leader`, with its parent's timestamp, to `edit`.
    pub fn edit(&self, leader: u16, mut edit: impl FnMut(&mut Block, u64) + Send + 'static) {
        let its_own = move |me, block: &mut Block, parent_time_ms| {
            if me == leader {
                edit(block, parent_time_ms);
            }
        };
        *self.edit.lock() = Some(Box::new(its_own));
    }

    /// Passes every later proposal to `edit`.
    pub fn edit_all(&self, mut edit: impl FnMut(&mut Block) + Send + 'static) {
        *self.edit.lock() = Some(Box::new(move |_, block, _| edit(block)));
    }

    /// Submits a transaction to every running replica, as a client does.
    pub fn submit(&self, transaction: &Transaction) {
        for (replica, _) in self.running.iter().flatten() {
            let (replica, batch) = (replica.clone(), vec![transaction.clone()]);
            self.spawn(async move { drop(replica.submit(batch).await) });
        }
    }

    /// Sets the latency in milliseconds for each sender and receiver.
    pub fn delay(&self, delay: fn(u16, u16) -> u64) {
        *self.delay.lock() = Some(delay);
    }

    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.context.child("task").spawn(|_| task);
    }

    /// Delivers a message from `byzantine` to one replica.
    pub fn send(&self, byzantine: u16, to: usize, frame: &Frame) {
        let _ = self.inboxes.lock()[to].as_ref().unwrap().try_send((byzantine, frame.to_bytes()));
    }

    /// Delivers a message from `byzantine` to all other replicas.
    pub fn inject(&self, byzantine: u16, frame: &Frame) {
        let inboxes = self.inboxes.lock();
        for (_, inbox) in (0..).zip(&*inboxes).filter(|(peer, _)| *peer != byzantine) {
            let _ = inbox.as_ref().unwrap().try_send((byzantine, frame.to_bytes()));
        }
    }

    pub fn replica(&self, index: usize) -> &Replica {
        &self.running[index].as_ref().unwrap().0
    }

    pub fn now_ms(&self) -> u64 {
        self.context.current().duration_since(std::time::UNIX_EPOCH).unwrap().as_millis() as u64
    }

    pub async fn sleep(&self, ms: u64) {
        self.context.sleep(Duration::from_millis(ms)).await;
    }

    pub fn transfer(&mut self) -> Transaction {
        self.transfer_with(Bytes::new())
    }

    pub fn transfer_with(&mut self, reference: Bytes) -> Transaction {
        self.nonce += 1;
        self.transfer_under(self.nonce, reference)
    }

    pub fn transfer_under(&self, nonce: u64, reference: Bytes) -> Transaction {
        let payload = Payload::Transfer { asset: AssetId(0), amount: 1, reference };
        let order =
            SendRequest { destination: THERE, to: AccountId(0).into(), expires_ms: None, payload };
        let (network, action) = (self.config.genesis.network, Action::Send(vec![order]));
        Transaction::sign(network, HERE, AccountId(0), nonce, action, &payer()).unwrap()
    }

    /// A transaction that deploys the example contract, with `padding` extra bytes (16 KiB to 2
    /// MiB).
    pub fn deployment(&mut self, padding: usize) -> Transaction {
        let length = [padding as u8 | 0x80, (padding >> 7) as u8 | 0x80, (padding >> 14) as u8];
        let code = [&netting::code()[..], &[0], &length, &vec![0; padding]].concat().into();
        self.nonce += 1;
        let (network, action) = (self.config.genesis.network, Action::Deploy { code });
        Transaction::sign(network, HERE, AccountId(0), self.nonce, action, &payer()).unwrap()
    }

    /// Sends one more transfer, and waits until every running replica has published all transfers
    /// so far.
    pub async fn pay_through(&mut self, index: usize) {
        let transfer = self.transfer();
        let sent = |replica: &Replica| {
            replica.tip().borrow().as_ref().map(|tip| tip.finality.header().outbound[1].size)
        };
        while !self.running.iter().flatten().all(|(replica, _)| sent(replica) == Some(self.nonce)) {
            self.replica(index).submit(vec![transfer.clone()]).await;
            self.sleep(100).await;
        }
    }
}
