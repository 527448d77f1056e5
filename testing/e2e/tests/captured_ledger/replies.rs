//! A captured ledger answers with what is costliest to read.

use std::sync::Arc;
use std::sync::atomic::{AtomicU16, Ordering::Relaxed};
use std::time::{Duration, Instant, SystemTime};

use axum::body::Bytes;
use futures::{StreamExt, stream};
use tidewater_ledger_rpc::pb;
use tidewater_ledger_state::{
    AccountId, Action, Applied, LedgerEvent, LedgerEvents, MessageError, MessageFailure,
    Transaction,
};
use tidewater_net::MAX_ITEMS;
use tidewater_protocol::*;

use crate::capture::{Capture, encode, finalize, memory, processor_time};
use crate::client::Gateway;
use crate::driver::eventually;

/// The part of a core and the most memory that `pid` takes while honest payments go on.
fn usage(capture: &Capture, pid: u64) -> (f64, u64) {
    let (began, before) = (Instant::now(), processor_time(pid));
    let (mut payments, mut most) = (Vec::new(), 0);
    while began.elapsed() < Duration::from_secs(8) {
        payments.push(capture.honest_payment());
        most = most.max(memory(pid));
    }
    let cores = (processor_time(pid) - before).div_duration_f64(began.elapsed());
    payments.sort();
    let (median, slowest) = (payments[payments.len() / 2], payments[payments.len() - 1]);
    println!("{cores:.2} cores, {most} MiB; payments: median {median:.2?}, slowest {slowest:.2?}");
    (cores, most)
}

#[test]
fn a_ledger_gets_only_a_part_of_a_validators_thread() {
    let capture = Capture::after(|_| {});
    usage(&capture, capture.pid("validator/0"));
    // A header of an unknown epoch makes a validator ask for the handovers.
    let (keys, header) =
        (capture.keys.clone(), Header { epoch: Epoch(9), ..capture.next_header() });
    let began = Instant::now();
    capture.stream("Checkpoints", move |_| {
        let (keys, header) = (keys.clone(), header.clone());
        stream::repeat(()).then(|()| tokio::time::sleep(Duration::from_millis(21))).map(move |()| {
            let height = header.height.0 + began.elapsed().as_millis() as u64;
            let finality = finalize(&keys, Header { height: Height(height), ..header.clone() });
            encode(pb::CheckpointUpdate {
                height,
                finality: finality.to_bytes(),
                ..Default::default()
            })
        })
    });
    // It has as many fields as may be, and a last one that is false, so it is read and then dropped.
    let mut reply = [0x0a, 0].repeat(MAX_ITEMS);
    prost::encoding::bytes::encode(2, &[0x0a, 0].repeat(2_000_000), &mut reply);
    capture.answer("Handovers", [&reply[..], &[0x08, 0]].concat());
    let (cores, _) = usage(&capture, capture.pid("validator/0"));
    assert!(cores < 0.5, "{cores:.2} cores");
}

#[test]
fn a_ledger_that_floods_a_relayer_with_cursors_takes_little_of_it() {
    let capture = Capture::after(|_| {});
    usage(&capture, capture.pid("relayer/0"));
    let lane = |number: usize| pb::InboundLane {
        source: 1 + number as u32 % 2,
        frozen: number % 4 < 2,
        cursor: number as u64,
        ..Default::default()
    };
    let lanes = (0..MAX_ITEMS).map(lane).collect();
    let update = encode(pb::InboundUpdate { height: 1, lanes, ..Default::default() });
    capture.stream("Inbound", move |_| stream::repeat(update.clone()));
    let large = vec![Bytes::from(vec![0; 60 << 20])];
    capture.answer(
        "TrustedCertificates",
        encode(pb::TrustedCertificatesReply { certificates: large }),
    );
    let (cores, memory) = usage(&capture, capture.pid("relayer/0"));
    assert!(cores < 0.75 && memory < 400, "{cores:.2} cores and {memory} MiB");
}

#[test]
fn lists_within_a_reply_are_bounded_as_well() {
    let capture = Capture::after(|_| {});
    // One of the `following` receipts has a million of its own, all empty.
    let mut reply = Vec::new();
    prost::encoding::bytes::encode(21, &[0xaa, 1, 0].repeat(1 << 20), &mut reply);
    capture.answer("Lookup", reply);
    let (gateway, pid) = (Gateway::of(&capture.up), capture.up.process.id().into());
    let (before, path) = (memory(pid), format!("/v1/transactions/0/{}", Digest::default()));
    let most = std::thread::scope(|scope| {
        let requests = [(); 4].map(|()| scope.spawn(|| gateway.get(&path).status));
        let is_asking = || requests.iter().any(|it| !it.is_finished());
        std::iter::from_fn(|| is_asking().then(|| memory(pid))).max().unwrap_or(before)
    });
    assert!(most < before + 128, "replies of 3 MiB took it from {before} to {most} MiB");
}

#[test]
fn receipts_for_messages_that_nobody_sent_do_not_pile_up_in_a_session() {
    let capture = Capture::after(|_| {});
    let refused = |number| MessageFailure {
        sequence: Sequence(number),
        reason: MessageError::Malformed,
        refusal: None,
        is_refunded: false,
    };
    let entry = move |source| {
        LedgerEvent::Applied(Applied {
            source: LedgerId(source),
            sequences: Sequence(0)..Sequence(100_000),
            certified: Height(1),
            head: TreeHead { size: u64::MAX, root: Digest::default() },
            failures: (0..100_000).map(refused).collect(),
            replies: Vec::new(),
            burned: Vec::new(),
        })
    };
    // A session takes no block until a quorum has shown the ledger's era.
    let finality = finalize(&capture.keys, capture.tip.clone()).to_bytes();
    capture.answer("LatestHeader", encode(pb::HeaderReply { finality }));
    // Every other block is about a ledger that does not exist, and each time another.
    let (keys, tip, sent) =
        (capture.keys.clone(), capture.tip.clone(), Arc::new(AtomicU16::new(0)));
    let count = sent.clone();
    capture.stream("Follow", move |_| {
        let (keys, tip, count) = (keys.clone(), tip.clone(), count.clone());
        let blocks = stream::iter(1..=300).map(move |number: u16| {
            let entries = [entry(if number.is_multiple_of(2) { 1 } else { 2 + number })];
            let height = Height(tip.height.0 + u64::from(number));
            let entries = LedgerEvents::new(tip.rules(), Default::default(), entries.to_vec());
            let header = Header { height, entries: entries.head(), ..tip.clone() };
            count.fetch_max(number, Relaxed);
            let (finality, entries) = (
                finalize(&keys, header).to_bytes(),
                entries.salted().map(|it| it.to_bytes()).collect(),
            );
            encode(pb::FinalBlock { finality, entries, ..Default::default() })
        });
        blocks.chain(stream::pending())
    });
    let (gateway, pid) = (Gateway::of(&capture.up), capture.up.process.id().into());
    let (key, action) = (SigningKey::from_seed([1; 32]), Action::Send(Vec::new()));
    let signed =
        Transaction::sign(capture.network.id(), LedgerId(0), AccountId(0), 0, action, &key);
    let body = serde_json::json!({ "transaction": hex::encode(signed.unwrap().to_bytes()) });
    let headers = "Host: localhost\r\nContent-Type: application/json\r\n";
    let before = memory(pid);
    let _waiting = gateway.begin("POST /v1/transactions", headers, &body.to_string());
    eventually(|| sent.load(Relaxed) == 300);
    let after = memory(pid);
    assert!(after < before + 384, "the gateway went from {before} to {after} MiB");
}

#[test]
fn a_destination_cannot_have_the_same_messages_read_from_their_source_without_end() {
    let capture = Capture::after(|_| {});
    let text = "a".repeat(100_000);
    (0..30).for_each(|_| {
        _ = capture.workspace.run(&format!("send notice --from 1/6 --to 0/6 --text {text}"))
    });
    // Whenever a pause ends, a relayer takes its uploads for lost.
    capture.stream("Inbound", |_| {
        stream::repeat(()).then(|()| tokio::time::sleep(Duration::from_millis(2))).map(|()| {
            let paused = SystemTime::UNIX_EPOCH.elapsed().unwrap().subsec_millis() % 40 / 36;
            let lanes = vec![pb::InboundLane { source: 1, paused, ..Default::default() }];
            encode(pb::InboundUpdate { height: 1, lanes, ..Default::default() })
        })
    });
    let read = || capture.workspace.metric("relayer/0", "relayer_reads_total").unwrap();
    eventually(|| read() > 0);
    let (before, began) = (read(), Instant::now());
    usage(&capture, capture.pid("ledger/1/0"));
    usage(&capture, capture.pid("relayer/0"));
    let rate = (read() - before) as f64 / began.elapsed().as_secs_f64();
    assert!(rate < 10.0, "{rate:.0} reads a second");
}
