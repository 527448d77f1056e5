//! Tries every route of the OpenAPI document: at london's gateway with and without its token, and at
//! a gateway of each outsider's own.

use serde_json::{Value, json};
use tidewater_ledger_state::{AccountId, Action, Transaction};
use tidewater_protocol::{LedgerId, SigningKey};

use crate::client::Gateway;
use crate::driver::{Up, Workspace};
use crate::network::{OUTSIDERS, Payments, PrivateNetwork, has_a_secret};

const PUBLIC: [&str; 10] = [
    "/v1/network",
    "/v1/health",
    "/v1/history",
    "/v1/evidence",
    "/v1/ledgers/london/header",
    "/",
    "/openapi.json",
    "/metrics",
    "/healthz",
    "/readyz",
];
const TOKEN: &str = "0123456789abcdef";
/// The user `me`, with the token as the password.
const BASIC: &str = "Authorization: Basic bWU6MDEyMzQ1Njc4OWFiY2RlZg==\r\n";

fn explorer(network: &PrivateNetwork, flags: &str) -> (Gateway, Up) {
    let line = format!("explorer --json --http 127.0.0.1:0 {flags}");
    let process = Workspace::start(network.workspace.command(&line));
    (Gateway::of(&process), process)
}

/// The method and path of every route that is not [`PUBLIC`], about london's payment.
fn private_routes(gateway: &Gateway, payments: &Payments) -> Vec<String> {
    let sequence = payments.sequences[0].to_string();
    let value = |part| match part {
        "{ledger}" | "{source}" => "london",
        "{destination}" => "frankfurt",
        "{account}" => "1",
        "{nonce}" => "0",
        "{sequence}" => &sequence,
        "{hash}" => &payments.transaction,
        "storage" => "storage?key=00",
        "statement.csv" => "statement.csv?partial=true",
        "receipts" => "receipts?from=0",
        _ => Some(part).filter(|it| !it.contains('{')).expect("a value for each parameter"),
    };
    let (document, mut routes) = (gateway.get("/openapi.json").ok(), Vec::new());
    for (template, methods) in document["paths"].as_object().unwrap() {
        let path = Vec::from_iter(template.split('/').map(value)).join("/");
        let methods = methods.as_object().unwrap().keys().filter(|_| !PUBLIC.contains(&&*path));
        routes.extend(methods.map(|it| format!("{} {path}", it.to_uppercase())));
    }
    routes
}

/// Asks each route, checks that the public ones show no secret, and returns the others' answers.
fn ask<'a>(
    gateway: &Gateway,
    routes: &'a [String],
    headers: &str,
    body: &Value,
) -> Vec<(&'a str, u16, String)> {
    for path in PUBLIC {
        let response = gateway.get(path);
        assert_eq!(response.status, 200, "{path}");
        assert!(!has_a_secret(response.text().as_bytes()), "{path}");
    }
    let headers = format!("Host: localhost\r\nContent-Type: application/json\r\n{headers}");
    let answer = |route: &'a String| {
        let body = if route.starts_with("POST") { body.to_string() } else { String::new() };
        let response = gateway.send(route, &headers, &body);
        let status = response.status;
        let text = match response.head.contains("text/event-stream") {
            true => response.events().next().unwrap().to_string(),
            false if response.head.contains("json") => response.text(),
            false => String::new(),
        };
        (route.as_str(), status, text)
    };
    routes.iter().map(answer).collect()
}

pub fn try_all(network: &PrivateNetwork, payments: &Payments) {
    let routes = private_routes(&Gateway::of(&network.up), payments);
    let (id, key) = (network.folder("london").network().id(), SigningKey::from_seed([1; 32]));
    let action = Action::Open { key: key.verifying_key() };
    let transaction = Transaction::sign(id, LedgerId(0), AccountId(1), 0, action, &key).unwrap();
    let body = json!({ "transaction": hex::encode(transaction.bytes()) });

    for caller in OUTSIDERS {
        let (gateway, _process) = explorer(network, &format!("--dir {caller} --http-open"));
        for (route, status, text) in ask(&gateway, &routes, "", &body) {
            let about = format!("{caller} asked {route}, and got {status}: {text}");
            assert!(!has_a_secret(text.as_bytes()), "{about}");
            match route {
                "GET /v1/limits" => {
                    let limits: Value = text.parse().unwrap();
                    let lanes = limits["lanes"].as_array().unwrap();
                    assert!(
                        lanes.iter().all(|it| it["source"] == 2 || it["destination"] == 2),
                        "{about}"
                    );
                    assert_eq!(lanes.is_empty(), text.contains("[access.london]"), "{about}");
                }
                _ if route.starts_with("POST") => assert!((400..500).contains(&status), "{about}"),
                _ => assert!(
                    text.contains("/problems/forbidden") && text.contains("[access."),
                    "{about}"
                ),
            }
        }
    }

    // A proxy can publish any gateway, though it listens on loopback and has no other name.
    let london = "--dir london";
    std::fs::write(network.workspace.path("token"), format!("{TOKEN}\n")).unwrap();
    let wrong = "Authorization: Bearer 0123456789abcdeg\r\n";
    for (flags, expected) in [("", 403), ("--http-token-file token", 401)] {
        let (gateway, _process) = explorer(network, &format!("{london} {flags}"));
        for (route, status, text) in
            ["", wrong].iter().flat_map(|it| ask(&gateway, &routes, it, &body))
        {
            assert!(status == expected && text.contains("token"), "{route} gave {status}: {text}");
        }
    }
    let bearer = format!("Authorization: Bearer {TOKEN}\r\n");
    for (flags, headers) in [
        ("--http-token-file token", &*bearer),
        ("--http-token-file token", BASIC),
        ("--http-open", ""),
    ] {
        let (gateway, _process) = explorer(network, &format!("{london} {flags}"));
        let answers = ask(&gateway, &routes, headers, &body);
        assert!(answers.iter().any(|(.., text)| has_a_secret(text.as_bytes())));
        for (route, status, text) in answers {
            let is_valid = route.starts_with("GET") && !route.contains("storage");
            assert!(status != 401 && (status == 200) == is_valid, "{route} gave {status}: {text}");
        }
    }
}
