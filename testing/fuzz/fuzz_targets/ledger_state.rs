//! The first byte chooses what is read. The rest is either its bytes, or edits to a valid one.
//! Signatures all pass here, or no altered transaction or message would reach execution.

#![no_main]

use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use tidewater_ledger_state::{
    AccountId, Action, AssetId, Block, Item, LedgerConfig, LedgerState, Payload, SendRequest,
    Transaction, TransactionVerifier, Verifier, netting,
};
use tidewater_protocol::testing::{Testnet, replica_key};
use tidewater_protocol::{Encode, Height, LedgerId, NetworkId, Submission};

use crate::edits::{altered, canonical};

mod edits;

const HERE: LedgerId = LedgerId(0);
const THERE: LedgerId = LedgerId(1);

static NETWORK: LazyLock<Testnet> = LazyLock::new(|| Testnet::new(1, 2));

static CONFIG: LazyLock<Arc<LedgerConfig>> = LazyLock::new(|| {
    let keys = replica_key(HERE, 0).verifying_key().0.to_vec().into();
    Arc::new(LedgerConfig::new(NETWORK.genesis.clone(), HERE, keys))
});

/// A block with every kind of order, sent and received, and a new contract.
static BLOCK: LazyLock<Block> = LazyLock::new(|| {
    let actions = [Action::Send(orders()), Action::Deploy { code: netting::code() }];
    let sign = |(nonce, action)| {
        let (network, key) = (NETWORK.genesis.network, replica_key(HERE, 0));
        Transaction::sign(network, HERE, AccountId(0), nonce, action, &key).unwrap().into()
    };
    let inbound =
        delivery(orders().iter().map(|order| order.body(&AccountId(0).address()).to_bytes()));
    block((0..).zip(actions).map(sign).chain([inbound]).collect())
});

static STATE: LazyLock<LedgerState> = LazyLock::new(|| LedgerState::new(CONFIG.clone()));
static SNAPSHOT: LazyLock<Bytes> = LazyLock::new(|| execute(&BLOCK).snapshot());

fn orders() -> Vec<SendRequest> {
    let payloads = [
        (0, Payload::Transfer { asset: AssetId(0), amount: 5, reference: "reference".into() }),
        (0, Payload::Notice { text: "text".into() }),
        (1, Payload::Call { fuel: netting::FUEL, input: netting::report() }),
    ];
    let order = |(to, payload)| SendRequest {
        destination: THERE,
        to: AccountId(to).address(),
        expires_ms: Some(9),
        payload,
    };
    payloads.map(order).into()
}

fn block(items: Vec<Item>) -> Block {
    Block { parent: STATE.header().block, height: Height(1), items, ..Block::default() }
}

fn delivery(bodies: impl Iterator<Item = Bytes>) -> Item {
    let mut source = NETWORK.source(THERE);
    let count = bodies.map(|body| source.send(HERE, &body)).count() as u64;
    let checkpoint = source.cut().checkpoint();
    Submission::Delivery(source.delivery(&checkpoint, HERE, 0..count)).into()
}

struct AcceptAllSignatures;

impl TransactionVerifier for AcceptAllSignatures {
    fn is_signed(&mut self, _: &Transaction, _: NetworkId) -> bool {
        true
    }
}

impl Verifier for AcceptAllSignatures {}

fn execute(block: &Block) -> LedgerState {
    let mut state = STATE.clone();
    state.execute(block, &mut AcceptAllSignatures);
    assert!(state.totals().iter().all(|it| it.opening + it.minted == it.held + it.burned));
    let restored = LedgerState::restore(CONFIG.clone(), state.snapshot()).unwrap();
    assert_eq!(restored.snapshot(), state.snapshot());
    state
}

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let [choice, rest @ ..] = data else { return };
    let input = |valid: &[u8]| match choice % 2 {
        0 => Bytes::copy_from_slice(rest),
        _ => altered(valid, rest),
    };
    let order = usize::from(choice / 8);
    match choice / 2 % 4 {
        0 => {
            let Item::Transaction(valid) = &BLOCK.items[order % 2] else { return };
            let transaction = canonical::<Transaction>(input(valid.bytes()));
            transaction.map(|transaction| execute(&block(vec![transaction.into()])));
        }
        1 => drop(canonical(input(&BLOCK.to_bytes())).map(|block| execute(&block))),
        2 => {
            let body = input(&orders()[order % 3].body(&AccountId(0).address()).to_bytes());
            execute(&block(vec![delivery([body].into_iter())]));
        }
        _ => drop(
            LedgerState::restore(CONFIG.clone(), input(&SNAPSHOT)).map(|state| state.snapshot()),
        ),
    }
});
