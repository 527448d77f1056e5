//! The bytes are read as one frame. If the first is 255, the rest are edits to what one of four
//! running replicas sends: each four bytes name a frame, a place in it, and the bits to flip there.

#![no_main]

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use bytes::Bytes;
use commonware_runtime::deterministic::{Context, Runner};
use commonware_runtime::{Clock, Runner as _, Supervisor};
use futures::FutureExt;
use tidewater_ledger_node::Replica;
use tidewater_ledger_node::hooks::message::Frame;
use tidewater_ledger_node::hooks::{ConsensusWal, Links, Setup};
use tidewater_ledger_rpc::Class;
use tidewater_ledger_state::LedgerConfig;
use tidewater_ledger_store::{MemoryDisk, Options, Store};
use tidewater_protocol::testing::{Testnet, replica_key};
use tidewater_protocol::{Decode, Encode, Height, LedgerId};
use tokio::sync::mpsc;

const LEDGER: LedgerId = LedgerId(0);
const GARBLER: u16 = 3;
/// By then each replica has had its turn to lead.
const HEIGHT: Height = Height(5);

static CONFIG: LazyLock<LedgerConfig> = LazyLock::new(|| LedgerConfig {
    contracts: Vec::new(),
    ..LedgerConfig::new(Testnet::new(1, 2).genesis, LEDGER, Bytes::new())
});

struct Wires {
    me: u16,
    inboxes: Vec<mpsc::Sender<(u16, Bytes)>>,
    edits: Vec<[u8; 4]>,
    sent: AtomicUsize,
}

impl Links for Wires {
    fn send(&self, peer: u16, _: Class, frame: Bytes) {
        let (number, mut bytes) = (self.sent.fetch_add(1, Ordering::Relaxed), frame.to_vec());
        for &[_, high, low, change] in self.edits.iter().filter(|edit| edit[0] == number as u8) {
            bytes[usize::from(u16::from_be_bytes([high, low])) % frame.len()] ^= change;
        }
        _ = self.inboxes[usize::from(peer)].try_send((self.me, bytes.into()));
    }
}

async fn play(context: Context, edits: &[[u8; 4]]) {
    let (inboxes, receivers): (Vec<_>, Vec<_>) = (0..4).map(|_| mpsc::channel(1024)).unzip();
    let start = |(me, inbox)| {
        let edits = if me == GARBLER { edits.to_vec() } else { Vec::new() };
        let options = Options::new(CONFIG.genesis.network, LEDGER, 2);
        let wal = ConsensusWal::with_laps_of(64 << 10, &MemoryDisk::new()).unwrap();
        wal.record_first_start().unwrap();
        let setup = Setup {
            has_current_store: false,
            config: CONFIG.clone(),
            key: replica_key(LEDGER, me),
            store: Store::open(Arc::new(MemoryDisk::new()), options).unwrap(),
            wal,
            links: Arc::new(Wires { me, inboxes: inboxes.clone(), edits, sent: 0.into() }),
            inbox,
            validators: None,
            waives_silence: false,
            timings: Box::new(|_, _, _| {}),
        };
        let (replica, failure) = Replica::start(context.child("replica"), setup).unwrap();
        (replica, failure.boxed())
    };
    let mut replicas = Vec::from_iter((0..).zip(receivers).map(start));
    for (replica, failure) in &mut replicas[..GARBLER.into()] {
        while replica.tip().borrow().as_ref().is_none_or(|tip| tip.block.height < HEIGHT) {
            context.sleep(Duration::from_millis(50)).await;
            assert!(failure.now_or_never().is_none());
        }
    }
}

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    if let [255, edits @ ..] = data {
        Runner::timed(Duration::from_secs(30)).start(|context| play(context, edits.as_chunks().0));
    } else if let Ok(frame) = Frame::from_bytes(Bytes::copy_from_slice(data)) {
        assert_eq!(frame.to_bytes(), data);
    }
});
