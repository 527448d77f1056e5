//! The first byte chooses between a peer's bytes and damage to the store's own files.

#![no_main]

use std::sync::{Arc, LazyLock};

use futures::executor::block_on;
use tidewater_ledger_state::{
    AccountId, Action, Block, LedgerConfig, LedgerState, Payload, SendRequest, Transaction,
    UncachedVerifier,
};
use tidewater_ledger_store::state_sync::{self, Peers, Request, Response};
use tidewater_ledger_store::{Disk, MemoryDisk, Options, Result, Store};
use tidewater_protocol::testing::{Testnet, finalize, replica_key};
use tidewater_protocol::{Decode, Encode, Genesis, Height, LedgerId, Sequence};

const HEIGHTS: u64 = 6;
const LANE: LedgerId = LedgerId(1);

static GENESIS: LazyLock<Genesis> = LazyLock::new(|| Testnet::new(1, 2).genesis);

static DISK: LazyLock<MemoryDisk> = LazyLock::new(|| {
    let (disk, ledger, key) = (MemoryDisk::new(), LedgerId(0), replica_key(LedgerId(0), 0));
    let store = open(&disk).unwrap();
    let keys = key.verifying_key().0.to_vec().into();
    let mut state = LedgerState::new(LedgerConfig::new(GENESIS.clone(), ledger, keys));
    for height in (1..=HEIGHTS).map(Height) {
        let (to, payload) = (AccountId(0), Payload::Notice { text: "hello".into() });
        let send = Action::Send(vec![
            SendRequest {
                destination: LANE,
                to: to.address(),
                expires_ms: None,
                payload
            };
            40
        ]);
        let signed = Transaction::sign(GENESIS.network, ledger, to, height.0, send, &key).unwrap();
        let (parent, items) = (state.header().block, vec![signed.into()]);
        let block = Block { parent, height, time_ms: height.0, items, ..Block::default() };
        let executed = state.execute(&block, &mut UncachedVerifier);
        store.persist_block(&block).and(store.commit(&executed)).unwrap();
        store.seal(&finalize(&executed.header)).unwrap();
        store.save_snapshot(height, state.snapshot()).and(store.prune(0, &[])).unwrap();
    }
    disk
});

static HONEST: LazyLock<Store> = LazyLock::new(|| open(&DISK.copy()).unwrap());

fn open(disk: &MemoryDisk) -> Result<Store> {
    let options = Options::new(GENESIS.network, LedgerId(0), 2);
    Store::open(Arc::new(disk.clone()), Options { segment_bytes: 4_000, ..options })
}

/// Everything that a store holds, as bytes.
fn answers(store: &Store) -> Result<Vec<Vec<u8>>> {
    let mut answers = vec![store.latest_snapshot()?.to_bytes().to_vec()];
    for height in 1..=HEIGHTS {
        let (at, size) = (Height(height), height * 40);
        let record = store.record(at)?.found().map(|record| (record.header, record.events));
        let range = Sequence(size - 40)..Sequence(size);
        let answer = (
            (record, store.block_at(at)?.found()),
            (
                store.find_transaction(AccountId(0), height)?.found(),
                store.find_sent(LANE, range.start)?.found(),
            ),
            (
                store.read_messages(LANE, range, size, usize::MAX)?.found(),
                store.consistency(LANE, 1, size)?.found(),
            ),
        );
        answers.push(answer.to_bytes().to_vec());
    }
    Ok(answers)
}

/// Each three bytes name a place, and what to add to it.
fn alter(bytes: &mut [u8], edits: &[u8]) {
    for &[high, low, change] in edits.as_chunks().0 {
        bytes[usize::from(u16::from_be_bytes([high, low])) % bytes.len()] ^= change;
    }
}

fn canonical<T: Decode + Encode>(bytes: &[u8]) -> Option<T> {
    T::from_bytes(bytes.to_vec().into()).ok().inspect(|value| assert_eq!(value.to_bytes(), bytes))
}

/// The number chooses a peer, and the kind of request whose answers it alters.
struct OneByzantinePeer<'a>(u8, &'a [u8]);

impl Peers for OneByzantinePeer<'_> {
    fn now(&self) -> std::time::Duration {
        std::time::Duration::ZERO
    }

    async fn ask(&self, peer: u16, request: Request) -> Option<Response> {
        let mut bytes = state_sync::serve(&HONEST, &request).unwrap().to_bytes().to_vec();
        if peer == 1 + u16::from(self.0 % 3) && self.0 / 3 % 5 == request.to_bytes()[0] {
            alter(&mut bytes, self.1);
        }
        canonical(&bytes)
    }
}

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let [choice, which, rest @ ..] = data else { return };
    match choice % 3 {
        0 => {
            canonical::<Response>(rest);
            canonical(rest).map(|request| state_sync::serve(&HONEST, &request).unwrap());
        }
        1 => {
            let (store, peers) =
                (open(&MemoryDisk::new()).unwrap(), OneByzantinePeer(*which, rest));
            block_on(state_sync::restore(&store, &peers, &GENESIS, &Default::default(), 0))
                .unwrap();
            block_on(state_sync::backfill(&store, &peers, &GENESIS, &Default::default(), 0, 0))
                .unwrap();
            assert_eq!(answers(&store).unwrap(), answers(&HONEST).unwrap());
        }
        _ => {
            let (disk, names) = (DISK.copy(), DISK.list().unwrap());
            disk.damage(&names[usize::from(*which) % names.len()], |bytes| alter(bytes, rest));
            match open(&disk).and_then(|store| answers(&store)) {
                Ok(found) => assert_eq!(found, answers(&HONEST).unwrap()),
                Err(error) => assert!(error.is_corruption(), "{error}"),
            }
        }
    }
});
