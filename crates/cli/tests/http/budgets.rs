//! Waiting clients, and a ledger that is down, take nothing from the gateway's other users.
#![allow(clippy::unwrap_used)]

use rustix::process::{Resource, Rlimit, Signal, getrlimit, setrlimit};
use serde_json::json;
use tidewater_books::{AccountId, Action, MAX_FUEL, Order, Payload};
use tidewater_client::Wallet;
use tidewater_proof::LedgerId;

use crate::client::{Gateway, Response};
use crate::rig::{Desk, SMALL, eventually, signal};

#[test]
fn ten_thousand_long_polls_leave_room_for_everything_else_and_are_all_answered() {
    let files = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files }).unwrap();
    let desk = Desk::new();
    let up = desk.up(SMALL);
    let gateway = Gateway::of(&up);
    let poll = "GET /v1/messages/0/1/0/receipt?wait_ms=30000";
    let waiting = Vec::from_iter((0..10_000).map(|_| gateway.begin(poll, "", "")));

    assert_eq!(gateway.get("/metrics").status, 200);
    gateway.get("/v1/ledgers/1/accounts/2").ok();
    let transfer = json!({ "source": 0, "from": 1, "destination": 1, "to": 2, "amount": 5 });
    gateway.post("/v1/faucet/transfers", &transfer).ok();
    for socket in waiting {
        assert_eq!(Response::read(socket).ok()["end"], 1);
    }
}

#[test]
fn requests_that_wait_on_a_frozen_ledger_fill_only_that_ledgers_budget() {
    let desk = Desk::new();
    let up = desk.up(SMALL);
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
fn a_transaction_over_a_rate_is_told_the_limit_and_when_to_try_again() {
    let desk = Desk::new();
    let up = desk.up(SMALL);
    let (gateway, site, ledger) = (Gateway::of(&up), desk.site(), LedgerId(0));
    let key = site.faucet().unwrap().key(ledger, 7);
    let mut wallet =
        Wallet { network: site.network().id(), ledger, account: AccountId(7), key, nonce: 0 };
    let payload = Payload::Call { fuel: MAX_FUEL, input: Default::default() };
    let call = Order { destination: LedgerId(1), to: AccountId(1), expires_ms: None, payload };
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
    let desk = Desk::new();
    let up = desk.up(SMALL);
    let gateway = Gateway::of(&up);
    // The first `Content-Length` promises a body that never comes.
    let stall = |_| gateway.begin("POST /v1/transactions", "Content-Length: 100\r\n\r\n", "");
    let _stalled = Vec::from_iter((0..600).map(stall));
    let transfer = json!({ "source": 0, "from": 1, "destination": 1, "to": 2, "amount": 5 });
    for _ in 0..3 {
        gateway.post("/v1/faucet/transfers", &transfer).ok();
    }
}

#[test]
fn downloads_that_fill_their_budget_leave_lookups_theirs() {
    let desk = Desk::new();
    let up = desk.up(SMALL);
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
