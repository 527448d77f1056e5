//! Credits that were parsed ahead, and instances that are reused, change no result of execution.

use std::sync::Arc;

use proptest::prelude::*;
use tidewater_host::{ParsedBatch, Stamp};
use tidewater_ledger_state::*;
use tidewater_protocol::testing::Testnet;
use tidewater_protocol::*;

const OWN: LedgerId = LedgerId(0);
const SOURCE: LedgerId = LedgerId(1);
const ACCOUNTS: u64 = 3;

/// Handlers that read some part of their instance, and then change it. The result is their reply.
const PROBES: [&str; 11] = [
    "(i32.load (i32.const 9000)) (i32.store (i32.const 9000) (i32.const 7))",
    "(i32.load (i32.const 100)) (i32.store (i32.const 100) (i32.const 7))",
    "(memory.grow (i32.const 1))",
    "(global.get $g) (global.set $g (i32.const 7))",
    "(ref.is_null (table.get (i32.const 1))) (table.set (i32.const 1) (ref.func $f))",
    "(table.grow (ref.null func) (i32.const 1))",
    "(ref.is_null (table.get (i32.const 1))) (table.fill (i32.const 1) (ref.func $f) (i32.const 1))",
    "(ref.is_null (table.get (i32.const 1))) (table.copy (i32.const 1) (i32.const 0) (i32.const 1))",
    "(ref.is_null (table.get (i32.const 1))) (table.init $e (i32.const 1) (i32.const 0) (i32.const 1))",
    "(memory.init $d (i32.const 0) (i32.const 0) (i32.const 1)) (data.drop $d) (i32.const 0)",
    // This one traps half-way if it has an input.
    "(i32.load (i32.const 8)) (i32.store (i32.const 8) (i32.const 7)) (if (call $input_size) (then unreachable))",
];

fn probe(handler: &str) -> Bytes {
    let source = format!(
        r#"(module
            (import "tidewater" "reply" (func $reply (param i32 i32)))
            (import "tidewater" "input_size" (func $input_size (result i32)))
            (memory (export "memory") 1) (global $g (mut i32) (i32.const 3)) (table 2 funcref)
            (elem (i32.const 0) $f) (elem $e func $f)
            (data (i32.const 100) "abcd") (data (i32.const 102) "x") (data $d "e")
            (func $f (result i32) {handler})
            (func (export "handle")
                (i32.store (i32.const 0) (call $f)) (call $reply (i32.const 0) (i32.const 4))))"#
    );
    assemble(source.as_bytes()).expect("a valid contract")
}

/// A verifier that may have a parsed batch with all of the lane's messages.
struct Parsed(Option<Arc<ParsedBatch>>);

impl Verifier for Parsed {
    fn parsed(&mut self, _: &ProvenDelivery) -> Option<Arc<ParsedBatch>> {
        self.0.clone()
    }
}

impl TransactionVerifier for Parsed {
    fn is_signed(&mut self, _: &Transaction, _: NetworkId) -> bool {
        false
    }
}

/// Transfers, refunds, notices and calls, of which many fail, each for one of many reasons.
fn body() -> impl Strategy<Value = Vec<u8>> {
    let account = prop_oneof![
        6 => (0..ACCOUNTS).prop_map(|it| it.to_string()),
        1 => prop::sample::select(&["3", "99", "01", "named", "unknown", ""][..]).prop_map(String::from),
    ];
    let contract = (ACCOUNTS..=ACCOUNTS + PROBES.len() as u64).prop_map(|it| it.to_string());
    let amount = prop_oneof![20 => 0..200u128, 1 => Just((1 << 64) + 1), 1 => Just(u128::MAX)];
    let expires_ms = prop::option::weighted(0.3, 0..4u64);
    let fields = (0..16, account, contract, 0..6u32, amount, expires_ms, any::<bool>(), 0..40usize);
    fields.prop_map(|(kind, account, contract, asset, amount, expires_ms, is_stamped, len)| {
        let (asset, data) = (AssetId(asset), netting::declare(1, &vec![0; len]));
        let (of, root, reason) = (Sequence(0), Digest::of(b""), MessageError::Expired);
        let (to, content) = match kind {
            0 => (account, Content::Notice { text: &data }),
            1 => (
                account,
                Content::Refusal {
                    of,
                    root,
                    reason,
                    refund: Some((asset, amount)),
                    refunded: None,
                },
            ),
            2..4 => (contract, Content::Call { fuel: netting::FUEL, hops: 1, input: &data }),
            4..6 => (contract, Content::Call { fuel: 200 * len as u32, hops: 1, input: &[] }),
            _ => (account, Content::Transfer { asset, amount, reference: &data }),
        };
        let (body, mut bytes) =
            (Body { from: b"1", to: to.as_bytes(), expires_ms, content }, Vec::new());
        match is_stamped {
            true => body.encode_stamped(Stamp { era: Era(0), salt: [7; 16] }, &mut bytes),
            false => body.encode(&mut bytes),
        }
        bytes.truncate(if kind == 6 { len } else { usize::MAX });
        bytes
    })
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(24))]

    /// The serial execution has a block for each message, each on a new thread, which has no instances.
    #[test]
    fn a_backlog_has_the_same_result_as_in_serial_execution(
        bodies in prop::collection::vec(body(), 100..200),
        opening_balance in prop::sample::select(&[100, 1_000_000, u128::MAX - 300][..]),
        cap in 0..3000u64,
        (overlap, middle) in (0..30u64, 30..90u64),
    ) {
        let net = Testnet::new(4, 2);
        let mut config = LedgerConfig::new(net.genesis.clone(), OWN, vec![0; 32 * ACCOUNTS as usize].into());
        config.contracts.extend(PROBES.map(probe));
        config.names = [(AccountAddress::new(b"named").expect("an address"), 1)].into_iter().collect();
        (config.opening_balance, config.limits.cap) = (opening_balance, cap.into());
        let mut source = net.source(SOURCE);
        bodies.iter().for_each(|body| _ = source.send(OWN, body));
        let (checkpoint, count) = (source.cut().checkpoint(), bodies.len() as u64);
        let whole = source.delivery(&checkpoint, OWN, 0..count);
        let block = |range| {
            let delivery = Delivery { batch: source.batch(OWN, range, count), ..whole.clone() };
            Block { time_ms: 2, items: vec![Submission::Delivery(delivery).into()], ..Block::default() }
        };
        let [mut fast, mut unparsed, mut serial] = [&LedgerState::new(config); 3].map(Clone::clone);

        let parsed = &mut Parsed(Some(ParsedBatch::new(&whole.batch.messages).into()));
        let mut executed = Vec::new();
        for block in [0..middle, middle - overlap..count].map(block) {
            let (ours, theirs) = (fast.execute(&block, parsed), unparsed.execute(&block, &mut Parsed(None)));
            prop_assert_eq!(&ours.header, &theirs.header);
            prop_assert_eq!(fast.snapshot(), unparsed.snapshot());
            executed.push(ours);
        }
        prop_assert_eq!(fast.header().cursor(SOURCE), count);

        let one_by_one = Vec::from_iter((0..count).map(|it| block(it..it + 1)).map(|block| {
            let execute = || serial.execute(&block, &mut Parsed(None));
            std::thread::scope(|scope| scope.spawn(execute).join()).expect("no panic")
        }));
        prop_assert_eq!(outcomes(&executed), outcomes(&one_by_one));
        prop_assert_eq!(fast.header().lane_head(SOURCE), serial.header().lane_head(SOURCE));
        prop_assert_eq!(fast.totals(), serial.totals());
    }
}

/// The messages that failed, and the fuel that each successful call burned.
fn outcomes(blocks: &[ExecutedBlock]) -> (Vec<MessageFailure>, Vec<(Sequence, u32)>) {
    let applied = || blocks.iter().map(crate::network::applied);
    (
        applied().flat_map(|it| it.failures.clone()).collect(),
        applied().flat_map(|it| it.burned.clone()).collect(),
    )
}
