//! Polls and streams that are answered from the gateway's memory get what the replicas would give.
#![allow(clippy::unwrap_used)]

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use serde_json::{Value, json};
use tidewater_ledger_client::Wallet;
use tidewater_ledger_state::{AccountId, Action, Body, BoundReceipt, Payload, SendRequest};
use tidewater_protocol::{Decode, LedgerId};

use crate::client::{Gateway, Response};
use crate::driver::{SMALL, Workspace, eventually};

const ROUNDS: u64 = 6;
const NOTICES: u64 = 10;

fn decode<T: Decode>(field: &Value) -> T {
    T::from_bytes(hex::decode(field.as_str().unwrap()).unwrap().into()).unwrap()
}

fn receipt_path(number: u64, query: &str) -> String {
    format!("/v1/messages/0/1/{number}/receipt{query}")
}

#[test]
fn every_reader_gets_every_receipt_with_its_own_bytes_and_never_not_yet_after_one() {
    let workspace = Workspace::new();
    let up = workspace.up(SMALL);
    let (gateway, dir) = (&Gateway::of(&up), workspace.network_dir());
    let (network, ledger) = (dir.network(), LedgerId(0));
    let key = dir.faucet().unwrap().key(ledger, 1);
    let mut wallet = Wallet { network: network.id(), ledger, account: AccountId(1), key, nonce: 0 };
    let notice = |number: u64| SendRequest {
        destination: LedgerId(1),
        to: AccountId(2).into(),
        expires_ms: None,
        payload: Payload::Notice { text: number.to_string().into() },
    };
    let mut streams = [(); 3].map(|()| gateway.get("/v1/lanes/0/1/receipts?from=0").events());
    let mut cursors = [0; 3];

    for numbers in (0..ROUNDS).map(|round| round * NOTICES..(round + 1) * NOTICES) {
        let waiting = Vec::from_iter(numbers.clone().map(|number| {
            gateway.get(&receipt_path(number, "")).refused(404, "not-yet");
            gateway.begin(&format!("GET {}", receipt_path(number, "?wait_ms=30000")), "", "")
        }));
        let signed = wallet.sign(Action::Send(numbers.clone().map(notice).collect())).unwrap();
        let signed = json!({ "transaction": hex::encode(signed.bytes()) });
        eventually(|| gateway.post("/v1/transactions", &signed).status == 200);
        for (stream, cursor) in streams.iter_mut().zip(&mut cursors) {
            while *cursor < numbers.end {
                let event = stream.next().unwrap();
                assert_eq!(event["start"], *cursor);
                *cursor = event["end"].as_u64().unwrap();
            }
        }
        for (number, socket) in numbers.zip(waiting) {
            let polls = ["?any_bytes=true", "", "?confirmed=true"]
                .map(|query| gateway.get(&receipt_path(number, query)).ok());
            for shown in polls.into_iter().chain([Response::read(socket).ok()]) {
                let (batch, receipt) = (decode(&shown["excerpt"]), decode(&shown["receipt"]));
                let (message, _) =
                    BoundReceipt { batch, receipt }.verify(network.genesis()).unwrap();
                let text = Body::parse(&message.body).unwrap().content.data().to_vec();
                assert_eq!((message.id.sequence.0, text), (number, number.to_string().into()));
            }
        }
    }
}

#[test]
fn a_lane_that_is_polled_without_pause_has_no_not_yet_once_its_quorum_is_gone() {
    let workspace = Workspace::new();
    let up = workspace.up(SMALL);
    let (gateway, is_done) = (&Gateway::of(&up), AtomicBool::new(false));
    let poll = || gateway.get(&receipt_path(0, "?any_bytes=true"));
    poll().refused(404, "not-yet");
    let answer = std::thread::scope(|scope| {
        scope.spawn(|| eventually(|| poll().status != 404 || is_done.load(Relaxed)));
        workspace.run("nodes stop ledger/1/0..1");
        is_done.store(true, Relaxed);
        poll()
    });
    answer.refused(503, "unavailable");
}
