//! A deployment and a network behind a node that refuses, loses and lags as production nodes do.

use std::collections::HashSet;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Mutex};

use serde_json::json;

use crate::driver::{LONG_TIMEOUT, eventually};
use crate::own_chain::{COURIER_KEY, SEALER_KEY, address, init, use_finalized_blocks};
use crate::proxy::{self, BAD_GATEWAY};
use crate::test_chain::TestChain;

#[test]
fn contracts_are_deployed_in_blocks_that_just_hold_them_although_estimates_come_from_a_late_node() {
    let chain = TestChain::start("--hardfork prague --gas-limit 8000000");
    let (anvil, asked) = (chain.address, Mutex::new(HashSet::new()));
    let (workspace, deploy) = init(proxy::start(move |request| {
        let mut request = request.clone();
        if request["method"] == "eth_estimateGas" {
            let question = json!({ "jsonrpc": "2.0", "id": 1, "method": "eth_blockNumber" });
            let head = proxy::forward(anvil, &question)?["result"].as_str().unwrap().to_owned();
            let head = u64::from_str_radix(&head[2..], 16).unwrap();
            if asked.lock().unwrap().insert(head) {
                let late = format!("{:#x}", head.saturating_sub(1));
                request["params"] = json!([request["params"][0], late]);
            }
        }
        proxy::forward(anvil, &request)
    }));
    chain.fund(address(&workspace, "owner.key"));
    workspace.run(&deploy);
}

#[test]
fn a_chain_that_mines_only_on_demand_reaches_finality_and_takes_a_backlog_in_smaller_deliveries() {
    // A block is `finalized` when two more follow it.
    let chain = TestChain::start("--hardfork prague --slots-in-an-epoch 1");
    let (anvil, counters) = (chain.address, Arc::new([usize::MAX, 0].map(AtomicUsize::new)));
    let ([most_bytes, to_lose], shared) = (&*counters, counters.clone());
    let (workspace, deploy) = init(proxy::start(move |request| {
        let (bytes, [most_bytes, to_lose]) = (proxy::transaction_bytes(request), &*shared);
        if bytes > most_bytes.load(SeqCst) {
            proxy::refusal(-32000)
        } else if bytes > 0 && to_lose.swap(0, SeqCst) > 0 {
            Err(BAD_GATEWAY)
        } else {
            proxy::forward(anvil, request)
        }
    }));
    use_finalized_blocks(&workspace);
    let [owner, ..] = ["owner.key", SEALER_KEY, COURIER_KEY].map(|key| {
        let account = address(&workspace, key);
        chain.fund(&account);
        account
    });
    workspace.run(&deploy);
    let _up = workspace.up("--host one");
    to_lose.store(1, SeqCst);
    eventually(|| to_lose.load(SeqCst) == 0);

    most_bytes.store(10_000, SeqCst);
    let notice =
        format!("notice --from frankfurt/0 --to london/{owner} --text {}", "x".repeat(10_000));
    for _ in 0..3 {
        workspace.run(&format!("send {notice} {LONG_TIMEOUT}"));
    }
    most_bytes.store(19_000, SeqCst);
    workspace.send(&notice);
}
