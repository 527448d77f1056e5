//! Requests to a node are few at a time, slow down when it says so, and leave dead connections behind.

use std::collections::HashSet;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use futures::future::try_join_all;
use serde_json::json;
use tidewater_evm::{Node, Result};

use crate::proxy::{self, Reply, TOO_MANY_REQUESTS};
use crate::test_chain::CHAIN_ID;

/// The reply to `eth_chainId`, after a pause in which other requests arrive.
fn slow_reply() -> Reply {
    thread::sleep(Duration::from_millis(20));
    Ok(json!({ "result": format!("{CHAIN_ID:#x}") }))
}

async fn ask_at_once(node: &Node, requests: usize) -> Result<()> {
    try_join_all((0..requests).map(|_| node.check_chain())).await.map(drop)
}

#[tokio::test]
async fn a_node_gets_at_most_sixteen_requests_at_once() {
    let serving = AtomicUsize::new(0);
    let node = proxy::node(move |_| {
        let reply = if serving.fetch_add(1, SeqCst) < 16 { slow_reply() } else { Err(503) };
        serving.fetch_sub(1, SeqCst);
        reply
    });
    ask_at_once(&node, 200).await.unwrap();
}

#[tokio::test]
async fn requests_slow_down_to_a_nodes_rate_limit() {
    let next_turn = Mutex::new(Instant::now());
    let node = proxy::node(move |_| {
        let mut next_turn = next_turn.lock().unwrap();
        if Instant::now() < *next_turn {
            return Err(TOO_MANY_REQUESTS);
        }
        *next_turn = Instant::now() + Duration::from_millis(50);
        drop(next_turn);
        slow_reply()
    });
    ask_at_once(&node, 40).await.unwrap();
}

#[tokio::test]
async fn one_timeout_ends_every_connection_that_was_open() {
    let (old, has_died) = (Mutex::new(HashSet::new()), Arc::new(AtomicBool::new(false)));
    let is_dead = has_died.clone();
    let node = proxy::node(move |_| {
        let connection = thread::current().id();
        if !is_dead.load(SeqCst) {
            old.lock().unwrap().insert(connection);
        }
        while is_dead.load(SeqCst) && old.lock().unwrap().contains(&connection) {
            thread::park();
        }
        slow_reply()
    });
    ask_at_once(&node, 64).await.unwrap();
    has_died.store(true, SeqCst);
    // The pool may also hold connections that were never used, and so still work.
    let mut requests = 1;
    while ask_at_once(&node, requests).await.is_ok() {
        requests += 1;
    }
    ask_at_once(&node, 16).await.unwrap();
}
