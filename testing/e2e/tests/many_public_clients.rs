//! Thousands of funded customers with many addresses and no listed key, against honest nodes with
//! the default limits.
#![allow(clippy::unwrap_used)]

mod driver;

use std::net::{IpAddr, Ipv4Addr};
use std::ops::Range;
use std::time::Duration;

use driver::{SMALL, Up, Workspace};
use futures::{StreamExt, future::join_all, stream};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tidewater_connector::replicas::Stub;
use tidewater_deploy::NetworkDir;
use tidewater_ledger_client::{Client, Event};
use tidewater_ledger_rpc::LedgerStub;
use tidewater_ledger_rpc::pb;
use tidewater_ledger_state::{
    AccountId, Action, AssetId, Payload, SendRequest, Transaction, assemble,
};
use tidewater_net::{Contact, Dialer, Limits};
use tidewater_protocol::LedgerId;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

const HOME: LedgerId = LedgerId(0);
const BANK: u64 = 7;
const CROWD: Range<u64> = 1000..4000;

fn sign(dir: &NetworkDir, account: u64, nonce: u64, action: Action) -> Transaction {
    let key = dir.faucet().unwrap().key(HOME, account);
    Transaction::sign(dir.network().id(), HOME, AccountId(account), nonce, action, &key).unwrap()
}

fn order(payload: Payload) -> SendRequest {
    SendRequest { destination: LedgerId(1), to: AccountId(1).into(), expires_ms: None, payload }
}

fn payments(count: usize) -> Action {
    let payload = Payload::Transfer { asset: AssetId(0), amount: 1, reference: Default::default() };
    Action::Send(vec![order(payload); count])
}

/// Sends them in one session, and returns the events that end them.
async fn outcomes(dir: &NetworkDir, dialer: &Dialer, all: Vec<Transaction>) -> Vec<Event> {
    let (session, mut events) = Client::new(dir.network(), dialer).session(HOME).unwrap();
    let (count, mut outcomes) = (all.len(), Vec::new());
    (0..).zip(all).for_each(|(tag, transaction)| session.submit(transaction, tag).unwrap());
    while outcomes.len() < count {
        let batch = timeout(Duration::from_secs(120), events.recv()).await.unwrap().unwrap();
        outcomes.extend(batch.events.into_iter().filter(|event| event.tag().is_some()));
    }
    outcomes
}

fn address(number: u32) -> IpAddr {
    Ipv4Addr::from_bits(u32::from(Ipv4Addr::new(127, 1, 0, 1)) + number % (1 << 22)).into()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_payroll_that_must_wait_is_paid_in_full_though_a_crowd_has_borrowed_all_spare_state() {
    let workspace = Workspace::new();
    // As many as a ledger has by default, which decides each one's quota.
    let _up = workspace.up("--ledgers 2 --validators 4 --relayers 1 --accounts 666668");
    let (dir, mut crowd) = (workspace.network_dir(), CROWD);
    let deploy = |instructions| {
        let body = "nop ".repeat(instructions);
        let text =
            format!(r#"(module (memory (export "memory") 0) (func (export "handle") {body}))"#);
        Action::Deploy { code: assemble(text.as_bytes()).unwrap() }
    };
    let open = Action::Open { key: dir.faucet().unwrap().key(HOME, 0).verifying_key() };
    for (action, accounts, each) in [(deploy(28_000), 70, 1), (deploy(0), 16, 1), (open, 1, 600)] {
        let senders = crowd.by_ref().take(accounts);
        let all = senders.flat_map(|account| (0..each).map(move |nonce| (account, nonce)));
        let all = all.map(|(account, nonce)| sign(&dir, account, nonce, action.clone()));
        let outcomes = outcomes(&dir, &Dialer::anonymous(), all.collect()).await;
        assert!(outcomes.iter().any(|it| matches!(it, Event::Failed { .. })), "state is left");
    }

    // Nine seconds of the lane's budget, so most of it is told to try again.
    let payroll = (0..2000).map(|nonce| sign(&dir, BANK, nonce, payments(50)));
    let mut unpaid = outcomes(&dir, dir.dialer(), payroll.collect()).await;
    unpaid.retain(|it| !matches!(it, Event::Accepted { .. }));
    assert!(unpaid.is_empty(), "{} of 2000 are unpaid, such as {:?}", unpaid.len(), unpaid[0]);
}

/// Calls from ever new addresses, and abandons each call after its handshake has begun.
async fn flood(node: Contact, first: u32) {
    for number in (first..).step_by(1000) {
        let channel = Dialer::anonymous().from_address(address(number)).channel(&node);
        let mut client = Stub::new(channel).ledger();
        let call = client.balances(pb::BalancesRequest::default());
        _ = timeout(Duration::from_millis(300), call).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_listed_key_connects_from_a_new_address_while_a_crowd_floods_the_handshakes() {
    let files = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files }).unwrap();
    let workspace = Workspace::new();
    let _up = workspace.up(SMALL);
    let dir = workspace.network_dir();
    let replica = dir.network().replica_contacts(HOME).remove(0);
    let status = async |host| {
        let dialer = dir.dialer().clone().from_address([127, 200, 0, host].into());
        Stub::new(dialer.channel(&replica)).relay().status(pb::StatusRequest {}).await
    };
    while status(0).await.is_err() {
        sleep(Duration::from_millis(100)).await;
    }
    let _flood = JoinSet::from_iter((0..1000).map(|first| flood(replica.clone(), first)));
    sleep(Duration::from_secs(2)).await;
    let mut failures = Vec::new();
    for host in 1..=20 {
        failures.extend(status(host).await.err());
    }
    assert!(failures.is_empty(), "{} of 20 failed, such as {:?}", failures.len(), failures[0]);
}

fn resident_mib(pid: u64) -> u64 {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmRSS:")).unwrap();
    line.split_whitespace().next().unwrap().parse::<u64>().unwrap() >> 10
}

/// Makes `count` calls that never end, on connections whose windows are closed, and checks the replica's memory.
/// The `pause` between them lets the replica answer pings, without which our own end would hang up.
async fn leave_unread<F: Future<Output: Send> + Send + 'static>(
    (dir, up): (&NetworkDir, &Up),
    (count, pause): (u32, Duration),
    call: impl Fn(Stub) -> F,
) {
    let replica = dir.network().replica_contacts(HOME).remove(0);
    let pid = up.ready["pids"][&replica.name].as_u64().unwrap();
    let (before, mut calls, mut channels) = (resident_mib(pid), JoinSet::new(), Vec::new());
    for number in 0..count {
        if number % 16 == 0 {
            let dialer = Dialer::anonymous().from_address(address(number)).with_window(0);
            channels.push(dialer.channel(&replica));
        }
        calls.spawn(call(Stub::new(channels.last().unwrap().clone())));
        sleep(pause).await;
        // Buffers grow by doubling, and the allocator is slow to give them back.
        let (grown, most) =
            (resident_mib(pid).saturating_sub(before), Limits::default().public.bytes >> 20);
        assert!(grown < 3 * most as u64, "{grown} MiB more after {number} calls");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn blocks_that_wait_behind_an_unread_one_count_against_the_publics_memory() {
    let workspace = Workspace::new();
    let up = workspace.up(SMALL);
    let dir = workspace.network_dir();
    let notice = Action::Send(vec![order(Payload::Notice { text: vec![1; 1 << 20].into() })]);
    let sent = outcomes(&dir, &Dialer::anonymous(), vec![sign(&dir, 1, 0, notice)]).await;
    let Event::Accepted { height, .. } = sent[0] else { panic!("{sent:?}") };
    let request = pb::FollowRequest {
        from_height: height.0 - 1,
        with_blocks: true,
        before_gap: false,
        or_lane_from: None,
    };
    let follow = |client: Stub| async move { client.ledger().follow(request).await };
    leave_unread((&dir, &up), (1200, Duration::from_millis(15)), follow).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn refusals_that_wait_behind_an_unread_one_count_against_the_publics_memory() {
    let workspace = Workspace::new();
    let up = workspace.up(SMALL);
    let dir = workspace.network_dir();
    workspace.send("transfer --from 0/1 --to 1/2 --amount 0.01");
    // An empty transaction takes two bytes, and its refusal about two hundred.
    let batch = async |count| {
        sleep(Duration::from_millis(500)).await;
        pb::Transactions { transactions: vec![Default::default(); count] }
    };
    let counts = [1, 8000, 8000, 8000, 8000, 8000, 8000];
    let batches = move || stream::iter(counts).then(batch).chain(stream::pending());
    let submit = |client: Stub| async move { client.ledger().submit_transactions(batches()).await };
    leave_unread((&dir, &up), (160, Duration::from_millis(150)), submit).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn calls_that_stay_open_count_against_the_publics_memory() {
    let workspace = Workspace::new();
    let up = workspace.up(SMALL);
    workspace.send("transfer --from 0/1 --to 1/2 --amount 0.01");
    let replica = workspace.network_dir().network().replica_contacts(HOME).remove(0);
    let pid = up.ready["pids"][&replica.name].as_u64().unwrap();
    let (before, mut open) = (resident_mib(pid), Vec::new());
    for number in 0..600 {
        let client = Stub::new(Dialer::anonymous().from_address(address(number)).channel(&replica));
        let calls = vec![client.clone(); 128]
            .into_iter()
            .map(async |it| it.relay().inbound(pb::InboundRequest::default()).await);
        open.push((join_all(calls).await, client));
    }
    let grown = resident_mib(pid).saturating_sub(before);
    assert!(grown < 2 * (Limits::default().public.bytes as u64 >> 20), "{grown} MiB more");
}
