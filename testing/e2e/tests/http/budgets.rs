//! Waiting clients, and a ledger that is down, take nothing from the gateway's other users.
#![allow(clippy::unwrap_used)]

use std::sync::{Mutex, MutexGuard, PoisonError};
use std::{io::Write, net::TcpStream, thread::sleep, time::Duration};

use rustix::process::{Resource, Rlimit, Signal, getrlimit, setrlimit};
use serde_json::json;
use tidewater_deploy::NetworkDir;
use tidewater_ledger_client::Wallet;
use tidewater_ledger_state::{AccountId, Action, MAX_FUEL, Payload, SendRequest};
use tidewater_protocol::LedgerId;

use crate::client::{Gateway, Response};
use crate::driver::{SMALL, Workspace, eventually, signal};

/// Raises the limit on open files. Tests that need 10,000 sockets take turns, since they share that limit.
fn many_sockets() -> MutexGuard<'static, ()> {
    static TURN: Mutex<()> = Mutex::new(());
    let files = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files }).unwrap();
    TURN.lock().unwrap_or_else(PoisonError::into_inner)
}

#[test]
fn ten_thousand_long_polls_leave_room_for_everything_else_and_are_all_answered() {
    let _sockets = many_sockets();
    let workspace = Workspace::new();
    let up = workspace.up(SMALL);
    let gateway = Gateway::of(&up);
    let poll = "GET /v1/messages/0/1/0/receipt?wait_ms=30000";
    let waiting = Vec::from_iter((0..10_000).map(|_| gateway.begin(poll, "", "")));

    assert_eq!(gateway.get("/metrics").status, 200);
    gateway.get("/v1/ledgers/1/accounts/2").ok();
    let transfer = json!({ "source": 0, "from": 1, "destination": 1, "to": 2, "amount": "0.05" });
    gateway.post("/v1/faucet/transfers", &transfer).ok();
    for socket in waiting {
        assert_eq!(Response::read(socket).ok()["end"], 1);
    }
}

#[test]
fn requests_that_wait_on_a_frozen_ledger_fill_only_that_ledgers_budget() {
    let workspace = Workspace::new();
    let up = workspace.up(SMALL);
    let gateway = Gateway::of(&up);
    let replicas =
        [0, 1, 2, 3].map(|it| up.ready["pids"][format!("ledger/1/{it}")].as_u64().unwrap());
    replicas.iter().for_each(|pid| signal(*pid, Signal::STOP));

    let mut stuck = Vec::new();
    eventually(|| {
        stuck =
            Vec::from_iter((0..600).map(|_| gateway.begin("GET /v1/ledgers/1/accounts/2", "", "")));
        let refused = gateway.get("/v1/ledgers/1/accounts/2");
        refused.head.contains("retry-after: 1")
            && refused.text().contains("requests about ledger 1")
    });
    let others = ["/v1/ledgers/0/accounts/2", "/metrics", "/"].map(|it| gateway.get(it).status);
    replicas.iter().for_each(|pid| signal(*pid, Signal::CONT));
    assert_eq!(others, [200; 3]);
}

#[test]
fn polls_that_need_lookups_on_a_frozen_ledger_fill_only_their_lanes_budget() {
    let workspace = Workspace::new();
    let up = workspace.up(SMALL);
    let gateway = Gateway::of(&up);
    let replicas =
        [0, 1, 2, 3].map(|it| up.ready["pids"][format!("ledger/1/{it}")].as_u64().unwrap());
    replicas.iter().for_each(|pid| signal(*pid, Signal::STOP));

    let (poll, mut stuck) = ("/v1/messages/0/1/0/receipt", Vec::new());
    eventually(|| {
        stuck = Vec::from_iter((0..600).map(|_| gateway.begin(&format!("GET {poll}"), "", "")));
        gateway.get(poll).text().contains("limit of 256 requests about lane")
    });
    let other = gateway.get("/v1/ledgers/0/accounts/2").status;
    replicas.iter().for_each(|pid| signal(*pid, Signal::CONT));
    assert_eq!(other, 200);
}

#[test]
fn a_transaction_over_a_rate_is_told_the_limit_and_when_to_try_again() {
    let workspace = Workspace::new();
    let up = workspace.up(SMALL);
    let (gateway, dir, ledger) = (Gateway::of(&up), workspace.network_dir(), LedgerId(0));
    let key = dir.faucet().unwrap().key(ledger, 7);
    let mut wallet =
        Wallet { network: dir.network().id(), ledger, account: AccountId(7), key, nonce: 0 };
    let payload = Payload::Call { fuel: MAX_FUEL, input: Default::default() };
    let call = SendRequest {
        destination: LedgerId(1),
        to: AccountId(1).into(),
        expires_ms: None,
        payload,
    };
    // Each takes two seconds of the budget.
    let requests = Vec::from_iter((0..20).map(|_| {
        let signed = wallet.sign(Action::Send(vec![call.clone(); 16])).unwrap();
        let body = json!({ "transaction": hex::encode(signed.bytes()) }).to_string();
        gateway.begin("POST /v1/transactions", "Content-Type: application/json\r\n", &body)
    }));
    let refused = requests.into_iter().map(Response::read).find(|it| it.status == 503).unwrap();
    assert!(refused.head.contains("retry-after: "));
    let text = refused.text();
    assert!(text.contains("fuel a second that ledger 1 takes: try again in"), "{text}");
}

#[test]
fn uploads_that_never_end_stop_no_payment() {
    let workspace = Workspace::new();
    let up = workspace.up(SMALL);
    let gateway = Gateway::of(&up);
    // The first `Content-Length` promises a body that never comes.
    let stall = |_| gateway.begin("POST /v1/transactions", "Content-Length: 100\r\n\r\n", "");
    let _stalled = Vec::from_iter((0..600).map(stall));
    let transfer = json!({ "source": 0, "from": 1, "destination": 1, "to": 2, "amount": "0.05" });
    for _ in 0..3 {
        gateway.post("/v1/faucet/transfers", &transfer).ok();
    }
}

#[test]
fn downloads_that_fill_their_budget_leave_lookups_theirs() {
    let workspace = Workspace::new();
    let up = workspace.up(SMALL);
    let gateway = Gateway::of(&up);
    let replicas =
        [0, 1, 2, 3].map(|it| up.ready["pids"][format!("ledger/1/{it}")].as_u64().unwrap());
    replicas.iter().for_each(|pid| signal(*pid, Signal::STOP));
    let (notices, mut stuck) = ("/v1/ledgers/1/accounts/2/notices", Vec::new());
    let is_full = |path| gateway.get(path).text().contains("at its limit");
    eventually(|| {
        stuck = Vec::from_iter((0..600).map(|_| gateway.begin(&format!("GET {notices}"), "", "")));
        is_full(notices)
    });
    let is_lookup_refused = is_full("/v1/ledgers/1/accounts/2");
    replicas.iter().for_each(|pid| signal(*pid, Signal::CONT));
    assert!(!is_lookup_refused);
}

fn wallet(dir: &NetworkDir, account: u64) -> Wallet {
    let (network, ledger) = (dir.network().id(), LedgerId(0));
    let key = dir.faucet().unwrap().key(ledger, account);
    Wallet { network, ledger, account: AccountId(account), key, nonce: 0 }
}

/// A request that posts the wallet's next transaction. It lacks its last byte, which is a space.
fn request(wallet: &mut Wallet, payload: Payload) -> String {
    let order = SendRequest {
        destination: LedgerId(1),
        to: AccountId(1).into(),
        expires_ms: None,
        payload,
    };
    let signed = wallet.sign(Action::Send(vec![order])).unwrap();
    let body = json!({ "transaction": hex::encode(signed.bytes()) }).to_string();
    let head = "POST /v1/transactions HTTP/1.0\r\nContent-Type: application/json";
    format!("{head}\r\nContent-Length: {}\r\n\r\n{body}", body.len() + 1)
}

/// Sends all of such a request, and does not wait for the response.
fn post(gateway: &Gateway, wallet: &mut Wallet, payload: Payload) -> TcpStream {
    let mut socket = gateway.connect();
    socket.write_all((request(wallet, payload) + " ").as_bytes()).unwrap();
    socket
}

fn notice(bytes: usize) -> Payload {
    Payload::Notice { text: vec![0; bytes].into() }
}

#[test]
fn what_was_told_to_try_again_costs_the_replicas_nothing_more() {
    let _sockets = many_sockets();
    let workspace = Workspace::new();
    let up = workspace.up(SMALL);
    let (gateway, dir) = (Gateway::of(&up), workspace.network_dir());
    let [mut greedy, mut other] = [7, 1].map(|account| wallet(&dir, account));
    let call = Payload::Call { fuel: MAX_FUEL, input: Default::default() };
    std::thread::scope(|scope| {
        let attack = scope.spawn(|| {
            let calls = Vec::from_iter((0..200).map(|_| post(&gateway, &mut greedy, call.clone())));
            let statuses = Vec::from_iter(calls.into_iter().map(|it| Response::read(it).status));
            assert!(statuses.contains(&503));
            let [refusals, later] = [(); 2].map(|()| {
                sleep(Duration::from_secs(2));
                let name = r#"transactions_rate_limited_total{reason="Fuel"}"#;
                (0..4)
                    .filter_map(|it| workspace.metric(&format!("ledger/0/{it}"), name))
                    .sum::<i64>()
            });
            assert!(refusals > 0 && later == refusals, "{refusals}, and then {later}");
        });
        // Requests that overlap keep one session open, as on any busy gateway.
        let mut sockets = Vec::new();
        while !attack.is_finished() {
            sockets.push(post(&gateway, &mut other, notice(0)));
            sleep(Duration::from_millis(2));
        }
    });
}

#[test]
fn transactions_that_can_never_be_final_hold_up_no_payment() {
    let _sockets = many_sockets();
    let workspace = Workspace::new();
    let up = workspace.up(SMALL);
    let (gateway, dir) = (Gateway::of(&up), workspace.network_dir());
    Response::read(post(&gateway, &mut wallet(&dir, 7), notice(0))).ok();
    // These have the nonce that was just used. The last byte of each is kept back, so that all arrive at once.
    let mut hostile = wallet(&dir, 7);
    let mut waiting = Vec::from_iter((0..12_000u32).map(|number| {
        hostile.nonce = 0;
        let text = number.to_be_bytes().repeat(400).into();
        let mut socket = gateway.connect();
        socket.write_all(request(&mut hostile, Payload::Notice { text }).as_bytes()).unwrap();
        socket
    }));
    waiting.iter_mut().for_each(|socket| socket.write_all(b" ").unwrap());
    sleep(Duration::from_secs(2));
    Response::read(post(&gateway, &mut wallet(&dir, 1), notice(100))).ok();
}
