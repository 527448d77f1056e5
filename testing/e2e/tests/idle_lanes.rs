//! What a relayer exchanges with the ledgers of a wide network, counted by a proxy between them.

#![allow(clippy::unwrap_used, dead_code)]

mod driver;

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use driver::{Workspace, eventually, holds_in_time};
use tidewater_net::NodeName;
use tidewater_protocol::LedgerId;

const LEDGERS: u16 = 24;
/// The most that a relayer may send to one idle ledger in a second, and receive from it. One small
/// request for each of its lanes would exceed the first, and one header the second.
const MOST_BYTES_PER_S: [u64; 2] = [400, 800];

static SENT: AtomicU64 = AtomicU64::new(0);
static RECEIVED: AtomicU64 = AtomicU64::new(0);

fn carry(mut from: impl Read, mut to: TcpStream, total: &AtomicU64) {
    let mut buffer = vec![0; 1 << 16];
    while let Ok(count @ 1..) = from.read(&mut buffer)
        && to.write_all(&buffer[..count]).is_ok()
    {
        total.fetch_add(count as u64, Relaxed);
    }
    _ = to.shutdown(Shutdown::Both);
}

/// Serves one HTTP `CONNECT` request, and counts its bytes. Any but one to `source` waits for `delay`.
fn tunnel(near: TcpStream, source: &str, delay: Duration) -> Option<()> {
    let (mut reader, mut request) = (BufReader::new(near.try_clone().ok()?), String::new());
    while !request.ends_with("\r\n\r\n") {
        reader.read_line(&mut request).ok().filter(|count| *count > 0)?;
    }
    let address = request.split(' ').nth(1)?;
    if address != source {
        thread::sleep(delay);
    }
    let far = TcpStream::connect(address).ok()?;
    (&near).write_all(b"HTTP/1.1 200 OK\r\n\r\n").ok()?;
    let replies = far.try_clone().ok()?;
    thread::spawn(|| carry(replies, near, &RECEIVED));
    carry(reader, far, &SENT);
    Some(())
}

#[test]
fn a_relayer_reads_each_source_at_once_and_then_spends_nothing_on_idle_lanes() {
    play(Duration::ZERO);
}

#[test]
fn a_relayer_reads_each_source_at_once_although_its_destinations_answer_one_by_one() {
    play(Duration::from_millis(50));
}

/// Each of the relayer's connections opens `spacing` after the one before.
fn play(spacing: Duration) {
    let (workspace, proxy) = (Workspace::new(), TcpListener::bind("127.0.0.1:0").unwrap());
    let _up = workspace.up(&format!(
        "--ledgers {LEDGERS} --replicas 1 --validators 4 --relayers 1 --accounts 2400"
    ));
    workspace.wait_for("health", "/ledgers/0/relayers", 1);
    workspace.run("nodes stop relayer/0");
    workspace.wait_for("health", "/ledgers/0/relayers", 0);
    for to in 1..LEDGERS {
        workspace.run(&format!(
            "send transfer --from 0/0 --to {to}/0 --amount 0.01 {}",
            driver::LONG_TIMEOUT
        ));
    }
    workspace.wait_for(&format!("status 0/{}/0", LEDGERS - 1), "/stage", "certified");

    let replicas = Vec::from_iter((0..LEDGERS).map(|it| NodeName::Replica(LedgerId(it), 0)));
    workspace.host().route(NodeName::Relayer(0), proxy.local_addr().unwrap(), &replicas).unwrap();
    let source = workspace.network_dir().network().replica_contacts(LedgerId(0)).remove(0).address;
    thread::spawn(move || {
        for (near, turn) in proxy.incoming().flatten().zip((0..LEDGERS.into()).cycle()) {
            let source = source.to_string();
            thread::spawn(move || tunnel(near, &source, spacing * turn));
        }
    });
    workspace.run("nodes start relayer/0");
    for to in 1..LEDGERS {
        workspace.wait_for(&format!("status 0/{to}/0"), "/acknowledged", true);
    }
    let count = |name| {
        let mut value = None;
        eventually(|| {
            value = workspace.metric("relayer/0", &format!("relayer_{name}_total"));
            value.is_some()
        });
        value.unwrap()
    };
    assert!(count("reads") < i64::from(LEDGERS) - 1, "{} reads", count("reads"));

    // The first periods may still hold confirmations, and the scan of the blocks before the start.
    let work =
        || ["lane_visits", "lane_checks", "header_lookups", "confirmations", "reads"].map(count);
    let mut rates = [0; 2];
    let is_quiet = holds_in_time(|| {
        let (before, began) = (work(), Instant::now());
        [&SENT, &RECEIVED].into_iter().for_each(|it| it.store(0, Relaxed));
        thread::sleep(Duration::from_secs(5));
        rates = [&SENT, &RECEIVED]
            .map(|it| it.load(Relaxed) / u64::from(LEDGERS) / began.elapsed().as_secs());
        work() == before
            && rates.iter().zip(MOST_BYTES_PER_S).all(|(rate, most)| (1..=most).contains(rate))
    });
    assert!(is_quiet, "each idle ledger costs {rates:?} bytes a second");
}
