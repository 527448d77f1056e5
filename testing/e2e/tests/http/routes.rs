//! A client that has only HTTP, its own key and the genesis.

use serde_json::{Value, json};
use tidewater_ledger_client::{Client, MessageStatus};
use tidewater_ledger_state::{
    AccountId, Action, LedgerEvent, OutcomeProof, Payload, ProvenOutcome, Receipt, SendRequest,
    Transaction, TransactionEvent,
};
use tidewater_net::{Dialer, Network};
use tidewater_protocol::{Decode, LedgerId, SigningKey};

use crate::client::Gateway;
use crate::driver::{SMALL, Workspace, eur, eventually};

fn decode<T: Decode>(field: &Value) -> T {
    T::from_bytes(hex::decode(field.as_str().expect("hex")).expect("hex").into()).expect("a value")
}

fn notice(network: &Network, account: u64, nonce: u64, text: &str, key: &SigningKey) -> Value {
    let payload = Payload::Notice { text: text.to_owned().into() };
    let order = SendRequest {
        destination: LedgerId(1),
        to: AccountId(9).into(),
        expires_ms: None,
        payload,
    };
    let (account, action) = (AccountId(account), Action::Send(vec![order]));
    let signed = Transaction::sign(network.id(), LedgerId(0), account, nonce, action, key);
    json!({ "transaction": hex::encode(signed.expect("it fits").bytes()) })
}

#[test]
fn every_outcome_can_be_checked_without_trusting_the_gateway() {
    let workspace = Workspace::new();
    let up = workspace.up(SMALL);
    let (gateway, key) = (Gateway::of(&up), SigningKey::from_seed([7; 32]));
    let network = workspace.network_dir().network().clone();
    let applicant = json!({ "ledger": 0, "key": key.verifying_key() });
    let account = gateway.post("/v1/faucet/accounts", &applicant).ok()["account"].as_u64().unwrap();
    let own = format!("/v1/ledgers/0/accounts/{account}");
    assert_eq!(gateway.get(&own).ok()["balances"]["EUR"], eur(1_000_000));

    let signed = notice(&network, account, 0, "hello", &key);
    let sent = gateway.post("/v1/transactions", &signed).ok();
    assert_eq!(sent["spans"], json!([{ "destination": 1, "start": 0, "end": 1 }]));
    let proven = decode::<Receipt>(&sent["receipt"]).verify(network.genesis()).unwrap();
    let id = decode::<Transaction>(&signed["transaction"]).id();
    assert!(
        matches!(proven.event(), LedgerEvent::Transaction(TransactionEvent { id: found, .. }) if *found == id)
    );
    for again in [
        gateway.post("/v1/transactions", &signed),
        gateway.get(&format!("/v1/transactions/0/{id}")),
        gateway.get(&format!("{own}/transactions/0")),
    ] {
        let again = again.ok();
        assert_eq!((&again["height"], &again["spans"]), (&sent["height"], &sent["spans"]));
    }

    let rival = notice(&network, account, 0, "another", &key);
    gateway.post("/v1/transactions", &rival).refused(409, "nonce-used");
    let theft = notice(&network, 3, 0, "hello", &key);
    gateway.post("/v1/transactions", &theft).refused(422, "invalid");
    let unopened = notice(&network, 9999, 0, "hello", &key);
    gateway.post("/v1/transactions", &unopened).refused(503, "unavailable");
    let nobody = notice(&network, u64::MAX, 0, "hello", &key);
    gateway.post("/v1/transactions", &nobody).refused(422, "invalid");

    let batch = [&theft, &json!({ "transaction": "00" }), &signed, &rival, &signed];
    let batch = json!({ "transactions": batch.map(|it| &it["transaction"]) });
    let results = gateway.post("/v1/batches", &batch).ok()["results"].take();
    let statuses = [0, 1, 2, 3, 4].map(|it| results[it]["problem"]["status"].as_u64());
    assert_eq!(statuses, [Some(422), Some(400), None, Some(409), None], "{results}");
    assert!([2, 4].iter().all(|&it| results[it]["receipt"]["spans"] == sent["spans"]));
    let too_many = json!({ "transactions": vec!["00"; 1025] });
    gateway.post("/v1/batches", &too_many).refused(400, "malformed");

    let receipt = gateway.get("/v1/messages/0/1/0/receipt?wait_ms=30000").ok();
    decode::<Receipt>(&receipt["receipt"]).verify(network.genesis()).unwrap();
    let proof = decode::<OutcomeProof>(&gateway.get("/v1/messages/0/1/0/proof").ok()["proof"]);
    let proven = proof.verify(network.genesis()).unwrap();
    assert!(
        tidewater_ledger_state::Body::parse(&proven.message.body).unwrap().content.data()
            == b"hello"
            && proven.outcome == ProvenOutcome::Delivered
    );
    let aggregate = gateway.get("/v1/messages/0/1/0/proof?aggregate=true").ok();
    let aggregate = decode::<OutcomeProof>(&aggregate["proof"]);
    assert_eq!(aggregate.verify(network.genesis()).unwrap().message, proven.message);
    assert!(
        matches!(aggregate, OutcomeProof::Certified(it) if it.delivery.certificate.is_aggregate())
    );
    assert_eq!(gateway.get("/v1/messages/0/1/0").ok()["body"]["data"], hex::encode("hello"));
}

#[test]
fn a_reader_that_is_behind_gets_many_receipts_in_one_round_trip() {
    let workspace = Workspace::new();
    let _up = workspace.up(SMALL);
    (0..5).for_each(|_| _ = workspace.send("transfer --from 0/1 --to 1/2 --amount 0.01"));
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = runtime
        .block_on(async { Client::new(workspace.network_dir().network(), &Dialer::anonymous()) });
    // A replica may be a block behind.
    eventually(|| {
        let found = runtime.block_on(client.lane_receipts("0/1/1".parse().unwrap()));
        matches!(found, Ok(MessageStatus::Applied(receipts)) if receipts.len() == 4)
    });
}

#[test]
fn a_stream_tells_its_cursor_before_its_first_receipt_and_forbids_buffering() {
    let workspace = Workspace::new();
    let up = workspace.up(SMALL);
    let gateway = Gateway::of(&up);
    let stream = gateway.get("/v1/lanes/0/1/receipts");
    assert!(stream.head.contains("x-accel-buffering: no"), "{}", stream.head);
    assert_eq!(
        Vec::from_iter(stream.lines().take(4)),
        ["event: cursor", "id: 0", r#"data: {"from":0}"#, ""]
    );
    let chosen = gateway.get("/v1/lanes/0/1/receipts?from=0");
    assert_eq!(Vec::from_iter(chosen.lines().take(2)), ["id: 0", ""]);
    workspace.send("notice --from 0/1 --to 1/2 --text missed");
    let resumed = gateway.send("GET /v1/lanes/0/1/receipts", "Last-Event-ID: 0\r\n", "");
    assert_eq!(resumed.events().next().unwrap()["start"], 0);
}

#[test]
fn pages_and_streams_resume_where_they_left_off() {
    let workspace = Workspace::new();
    let up = workspace.up(SMALL);
    let gateway = &Gateway::of(&up);
    let dir = workspace.network_dir();
    let key = dir.faucet().unwrap().key(LedgerId(0), 3);
    let send = |nonces: std::ops::Range<u64>| {
        let signed = nonces.map(|nonce| notice(dir.network(), 3, nonce, "hello", &key));
        std::thread::scope(|scope| {
            signed
                .for_each(|it| _ = scope.spawn(move || gateway.post("/v1/transactions", &it).ok()))
        })
    };
    let follow = |headers: &str, mut next: u64, end: u64| {
        let mut receipts = gateway.send("GET /v1/lanes/0/1/receipts?from=0", headers, "").events();
        while next < end {
            let receipt = receipts.next().unwrap();
            assert_eq!(receipt["start"], next);
            next = receipt["end"].as_u64().unwrap();
        }
    };
    send(0..40);
    follow("", 0, 40);
    // One by one, and more of them than a replica allows streams: each must give its own back.
    (40..60).for_each(|nonce| send(nonce..nonce + 1));
    follow("Last-Event-ID: 40\r\n", 40, 60);

    for list in ["/v1/lanes/0/1/messages", "/v1/ledgers/1/accounts/9/notices"] {
        let (mut seen, mut after) = (Vec::new(), String::new());
        eventually(|| {
            let page = gateway.get(&format!("{list}?limit=7{after}")).ok();
            seen.extend(page["items"].as_array().unwrap().iter().map(|it| it["message"].clone()));
            after = format!("&after={}", page["next"].as_str().unwrap());
            seen.len() >= 60 && page["items"] == json!([])
        });
        assert_eq!(seen, Vec::from_iter((0..60).map(|number| format!("0/1/{number}"))));
    }
}

#[test]
fn every_error_has_one_shape_and_no_foreign_page_reaches_the_faucet() {
    let workspace = Workspace::new();
    let up = workspace.up(SMALL);
    let gateway = Gateway::of(&up);
    for (path, status, kind) in [
        ("/nowhere", 404, "not-found"),
        ("/v1/messages/0/0/0", 404, "not-found"),
        ("/v1/messages/london/paris/0", 404, "not-found"),
        ("/v1/messages/london/frankfurt/0/proof", 404, "not-yet"),
        ("/v1/ledgers/london/accounts/DE89370400440532013000", 404, "not-found"),
        ("/v1/ledgers/0/accounts/999", 404, "not-found"),
        ("/v1/messages/0/1/18446744073709551615", 404, "not-yet"),
        ("/v1/messages/0/1/0/receipt?wait_ms=1", 404, "not-yet"),
        ("/v1/messages/0/1/0/proof", 404, "not-yet"),
        ("/v1/messages/0/1/x", 400, "malformed"),
        ("/v1/evidence?limit=0", 400, "malformed"),
        ("/v1/transactions", 405, "method"),
    ] {
        gateway.get(path).refused(status, kind);
    }
    gateway.post("/v1/transactions", &json!({ "transaction": "00" })).refused(400, "malformed");

    let theft =
        json!({ "source": 0, "from": 1, "destination": 1, "to": 2, "amount": "0.05" }).to_string();
    let post = |headers| gateway.send("POST /v1/faucet/transfers", headers, &theft);
    post("Host: evil.example\r\nContent-Type: application/json\r\n").refused(403, "forbidden");
    for proxied in [
        "Host: localhost\r\nContent-Type: application/json\r\nX-Forwarded-For: 203.0.113.7\r\n",
        "Host: localhost\r\nContent-Type: application/json\r\nVia: 1.1 proxy\r\n",
    ] {
        post(proxied).refused(403, "forbidden");
    }
    post("Host: localhost\r\nContent-Type: text/plain\r\n").refused(400, "malformed");

    assert!(gateway.get("/openapi.json").ok()["paths"]["/v1/transactions"]["post"].is_object());
}

#[test]
fn the_api_takes_names_and_decimal_strings_and_refuses_dust() {
    let workspace = Workspace::new();
    let up = workspace.up(SMALL);
    let (gateway, iban) = (Gateway::of(&up), "DE89370400440532013000");
    let network = gateway.get("/v1/network").ok();
    assert_eq!(network["assets"][0], json!({ "name": "EUR", "home": "frankfurt", "decimals": 2 }));
    assert_eq!(network["ledgers"][1]["addresses"][iban], 0);
    let pay = |field: &str, value: serde_json::Value| {
        let mut transfer = json!({
            "source": "london", "from": "1", "destination": "frankfurt", "to": iban,
            "asset": "EUR", "amount": "12.50", "reference": "INV-7",
        });
        transfer[field] = value;
        gateway.post("/v1/faucet/transfers", &transfer)
    };
    pay("amount", json!("12.505")).refused(422, "invalid");
    pay("amount", json!(1250)).refused(400, "malformed");
    pay("asset", json!("CHF")).refused(422, "invalid");
    pay("to", json!("x".repeat(65))).refused(422, "invalid");
    pay("asset", json!(0)).ok();
    gateway.get("/v1/messages/london/frankfurt/0/receipt?wait_ms=30000").ok();
    let body = &gateway.get("/v1/messages/london/frankfurt/0").ok()["body"];
    assert_eq!([&body["to"], &body["asset"], &body["amount"]], [iban, "EUR", "12.50"]);
    let account = gateway.get(&format!("/v1/ledgers/frankfurt/accounts/{iban}")).ok();
    assert_eq!(account["balances"]["EUR"], "10000000012.50");
}

#[test]
fn equal_faucet_requests_each_pay_and_their_nonces_leave_no_gap() {
    let workspace = Workspace::new();
    let up = workspace.up(SMALL);
    let gateway = Gateway::of(&up);
    workspace.send("transfer --from 0/1 --to 1/2 --amount 0.01");
    let transfer = json!({ "source": 0, "from": 1, "destination": 1, "to": 2, "amount": "0.05" });
    let pay = || gateway.post("/v1/faucet/transfers", &transfer).ok()["nonce"].as_u64();
    let mut nonces = std::thread::scope(|scope| {
        [(); 4].map(|()| scope.spawn(pay)).map(|request| request.join().unwrap().unwrap())
    });
    nonces.sort_unstable();
    assert_eq!(nonces, [1, 2, 3, 4]);
}

#[test]
fn a_load_with_only_http_passes_the_audit_beside_invalid_transactions_and_held_connections() {
    let report = crate::driver::play(
        "network = { ledgers = 2, replicas = 1, validators = 4, relayers = 1, gateways = 2 }
        traffic = { accounts = 100, polls = 0.1, invalid = 0.1, resubmitted = 0.1, refused = 0.1 }
        phase = [{ seconds = 3, rate = 300 }]
        fault = [{ at = 0, do = 'abuse', who = ['ledger/0'], behaviour = ['connections'], rate = 10 }]",
    );
    assert!(report["load"]["applied"].as_u64() > Some(700), "{report:#}");
    assert!(report["usage"]["gateways"]["cores"].as_f64() > Some(0.0), "{report:#}");
}
