//! The time that execution takes on one core, with a third of a million accounts. Deliveries are
//! already verified and parsed, as they are when a replica executes a block.

use std::sync::Arc;

use criterion::{BatchSize, Criterion, Throughput};
use tidewater_host::ParsedBatch;
use tidewater_ledger_state::*;
use tidewater_protocol::{NetworkId, testing::Testnet, *};

const ACCOUNTS: u64 = 333_334;
const MESSAGES: u64 = 100_000;
const SOURCE: LedgerId = LedgerId(0);
const DESTINATION: LedgerId = LedgerId(1);

struct Checked(VerifiedCertificate, ProvenDelivery, Arc<ParsedBatch>);

impl TransactionVerifier for Checked {
    fn is_signed(&mut self, _: &Transaction, _: NetworkId) -> bool {
        false
    }
}

impl Verifier for Checked {
    fn verify_certificate(
        &mut self,
        _: &Certificate,
        _: &Committee,
    ) -> Result<VerifiedCertificate, VerifyError> {
        Ok(self.0.clone())
    }

    fn verify_delivery(&mut self, _: &Delivery) -> Result<ProvenDelivery, VerifyError> {
        Ok(self.1.clone())
    }

    fn parsed(&mut self, _: &ProvenDelivery) -> Option<Arc<ParsedBatch>> {
        Some(self.2.clone())
    }
}

/// Two blocks of `count` messages. The first copies the pages that a fresh clone shares.
fn backlog(
    net: &Testnet,
    count: u64,
    message: impl Fn(u64) -> (u64, Payload),
) -> [(Block, Checked); 2] {
    let mut source = net.source(SOURCE);
    for (to, payload) in (0..2 * count).map(message) {
        let order = SendRequest {
            destination: DESTINATION,
            to: AccountId(to).into(),
            expires_ms: None,
            payload,
        };
        source.send(DESTINATION, &order.body(&AccountId(0).address()).to_bytes());
    }
    let checkpoint = source.cut().checkpoint();
    [0..count, count..2 * count].map(|range| {
        let delivery = source.delivery(&checkpoint, DESTINATION, range);
        let certified = delivery.certificate.verify(&net.genesis.committee).expect("certified");
        let block = Block {
            items: vec![Submission::Delivery(delivery.clone()).into()],
            ..Block::default()
        };
        let parsed = ParsedBatch::new(&delivery.batch.messages).into();
        (block, Checked(certified, delivery.prove().expect("proven"), parsed))
    })
}

fn main() {
    let mut criterion = Criterion::default().sample_size(20).configure_from_args();
    let net = Testnet::new(4, 2);
    let state = LedgerState::new(LedgerConfig::new(
        net.genesis.clone(),
        DESTINATION,
        vec![0; 32 * ACCOUNTS as usize].into(),
    ));
    let reference = Bytes::from(vec![0; 64]);
    let transfer = |n| {
        (
            n * 7919 % ACCOUNTS,
            Payload::Transfer {
                asset: AssetId(n as u32 % 4),
                amount: 1,
                reference: reference.clone(),
            },
        )
    };
    let call = |fuel| (ACCOUNTS, Payload::Call { fuel, input: netting::declare(1, &reference) });

    let mut group = criterion.benchmark_group("apply");
    let mut busy = state.clone();
    for (name, [mut first, mut second]) in
        [
            ("transfers", backlog(&net, MESSAGES, transfer)),
            ("calls", backlog(&net, MESSAGES / 10, |_| call(netting::FUEL))),
            ("calls without fuel", backlog(&net, MESSAGES, |_| call(1))),
            (
                "one call in twenty",
                backlog(&net, MESSAGES, |n| {
                    if n % 20 == 0 { call(netting::FUEL) } else { transfer(n) }
                }),
            ),
        ]
    {
        busy = state.clone();
        busy.execute(&first.0, &mut first.1);
        let count = busy.header().applied[SOURCE.index()].size;
        let mut warm = || {
            let mut state = state.clone();
            state.execute(&first.0, &mut first.1);
            state
        };
        group.throughput(Throughput::Elements(count)).bench_function(name, |bencher| {
            let execute = |state: &mut LedgerState| state.execute(&second.0, &mut second.1);
            bencher.iter_batched_ref(&mut warm, execute, BatchSize::PerIteration);
        });
    }
    group.finish();
    criterion.bench_function("clone", |bencher| bencher.iter(|| busy.clone()));
    criterion.bench_function("snapshot", |bencher| bencher.iter(|| busy.snapshot()));
    criterion.final_summary();
}
