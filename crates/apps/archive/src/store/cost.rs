//! Measures the store alone. It writes about 5 GB to the temporary folder:
//!
//!     ./test.sh --lib --run-ignored only --no-capture a_search_among_twenty_million

use std::process::Command;
use std::time::{Duration, Instant};

use tidewater_ledger_state::AssetId;
use tidewater_protocol::testing::{Testnet, finalize};
use tidewater_protocol::{Era, Header, MessageBatchBuilder, Sequence};

use super::*;
use crate::Query;

const BLOCKS: u64 = 2000;
const PER_BLOCK: u64 = 10_000;

fn reference(number: u64) -> String {
    format!("INV-{number}")
}

/// One of two million accounts, of which the first few are far busier than the rest.
fn payer(number: u64) -> String {
    let uniform = (number.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 11) as f64 / (1u64 << 53) as f64;
    (2e6f64.powf(uniform) as u64).to_string()
}

fn fill(store: &Store, keys: &Testnet) {
    let (header, mut cursor) = (keys.source(store.ledger).cut(), Cursor::default());
    for block in 0..BLOCKS {
        let (first, time_ms) = (cursor.rows, 500 * block);
        let mut batch = MessageBatchBuilder::new(store.lane_to(LedgerId(1)), Sequence(first));
        for (from, text) in (first..first + PER_BLOCK).map(|it| (payer(it), reference(it))) {
            let content =
                Content::Transfer { asset: AssetId(0), amount: 5, reference: text.as_bytes() };
            let to = b"DE89370400440532013000";
            batch.push(&Body { from: from.as_bytes(), to, expires_ms: None, content }.to_bytes());
        }
        let mut writer = store.writer();
        writer.add_rows(&mut cursor, (&batch.finish(), Era(0)), time_ms, |_| None);
        writer.end_block(&mut cursor, &finalize(&Header { time_ms, ..header.clone() }), first);
        writer.commit_with(&cursor).unwrap();
    }
}

/// The median and the longest time of 200 searches for a page of 100, each of which finds something.
fn time(store: &Store, query: impl Fn(u64) -> Query) -> [Duration; 2] {
    let mut times = Vec::from_iter((0..200).map(|it| {
        let (query, began) = (query(it * 99_991), Instant::now());
        let found = store.reader().search(&Query { limit: 100, ..query }).unwrap();
        assert!(!found.entries.is_empty());
        began.elapsed()
    }));
    times.sort();
    [times[100], times[199]]
}

#[test]
#[ignore = "it takes minutes"]
fn a_search_among_twenty_million_messages_takes_under_50_ms() {
    let (folder, keys, began) = (tempfile::tempdir().unwrap(), Testnet::new(4, 2), Instant::now());
    let open = || Store::open(folder.path(), keys.genesis.network, LedgerId(0), 0).unwrap();
    let store = open();
    fill(&store, &keys);
    println!("{:?} to write", began.elapsed());
    Command::new("du")
        .args(["--max-depth=2", "--block-size=1M"])
        .arg(folder.path())
        .status()
        .unwrap();
    drop(store);
    let began = Instant::now();
    let store = open();
    println!("{:?} to open again", began.elapsed());
    let all = Query::default;
    let times = [
        time(&store, |it| Query { reference: Some(reference(it).into()), ..all() }),
        time(&store, |it| Query { account: Some(payer(it).parse().unwrap()), ..all() }),
        time(&store, |it| Query { period: it / PER_BLOCK * 500..u64::MAX, ..all() }),
    ];
    println!("by reference, account and time: {times:?}");
    assert!(times.iter().all(|[_, longest]| *longest < Duration::from_millis(50)));
}
