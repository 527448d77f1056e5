//! An account gets each transaction mined once, whatever the node's pool does with it.

use std::time::Duration;

use serde_json::{Value, json};
use tidewater_evm::{Account, AccountKey, Address, Error, Ticket, Transaction};

use crate::proxy::{self, BAD_GATEWAY};
use crate::test_chain::{CHAIN_ID, TestChain};

fn transaction() -> Transaction {
    Transaction { to: Some(Address::repeat_byte(7)), input: [1].into(), gas: 30_000 }
}

fn start() -> (TestChain, AccountKey, Account) {
    let (chain, key) = (TestChain::start("--no-mining"), AccountKey::random());
    let account = chain.runtime.block_on(async { Account::start(chain.node.clone(), key.clone()) });
    (chain, key, account)
}

/// Mines blocks whose base fee is a hundred times the first one, until the transaction is in one.
fn mine_dear_blocks_for(chain: &TestChain, ticket: Ticket) {
    let mining = async {
        for _ in 0..3000 {
            let fee = json!([format!("{:#x}", 100_000_000_000u64)]);
            chain.node.request::<Value>("anvil_setNextBlockBaseFeePerGas", fee).await.unwrap();
            chain.node.request::<Value>("evm_mine", json!([])).await.unwrap();
            tokio::time::sleep(Duration::from_millis(60)).await;
        }
    };
    chain.runtime.block_on(async {
        tokio::select! {
            receipt = ticket.receipt() => assert!(receipt.unwrap().is_success()),
            () = mining => panic!("the transaction was never mined"),
        }
    });
}

fn mined(chain: &TestChain, key: &AccountKey) -> u64 {
    chain.runtime.block_on(chain.node.mined_nonces(key.address())).unwrap()
}

#[test]
fn a_refused_transaction_takes_no_nonce_and_dropped_or_underpriced_ones_are_replaced() {
    let (chain, key, account) = start();
    let submit = || chain.runtime.block_on(account.submit(transaction()));
    assert!(matches!(submit(), Err(Error::NoGas(poor)) if poor == key.address()));
    chain.fund(key.address());
    let dropped = submit().unwrap();
    chain.ask("anvil_dropAllTransactions", json!([]));
    let underpriced = submit().unwrap();
    mine_dear_blocks_for(&chain, dropped);
    mine_dear_blocks_for(&chain, underpriced);
    assert_eq!(mined(&chain, &key), 2);
}

#[test]
fn a_stuck_transaction_of_an_earlier_process_holds_nothing_up() {
    let (chain, key, account) = start();
    chain.fund(key.address());
    let ticket = chain.runtime.block_on(async {
        let left = transaction().sign(&key, CHAIN_ID, 0, chain.node.fees().await.unwrap());
        chain.node.broadcast(key.address(), &left).await.unwrap();
        account.submit(transaction()).await.unwrap()
    });
    mine_dear_blocks_for(&chain, ticket);
    assert_eq!(mined(&chain, &key), 2);
}

#[test]
fn a_transaction_that_never_reaches_the_chain_gives_up_its_nonce_without_any_block() {
    let (chain, key) = (TestChain::start(""), AccountKey::random());
    chain.fund(key.address());
    let address = chain.address;
    let node = proxy::node(move |request| match proxy::transaction_bytes(request) {
        1000.. => Err(BAD_GATEWAY),
        _ => proxy::forward(address, request),
    });
    chain.runtime.block_on(async {
        let account = Account::start(node, key);
        let large = Transaction { input: [1; 1000].into(), gas: 100_000, ..transaction() };
        let large = account.submit(large).await.unwrap();
        account.execute(transaction()).await.unwrap();
        assert!(matches!(large.receipt().await, Err(Error::Cancelled { nonce: 0, .. })));
    });
}

#[test]
fn an_account_without_gas_is_named_whatever_the_nodes_words() {
    let (chain, key) = (TestChain::start(""), AccountKey::random());
    let (address, poor) = (chain.address, key.address());
    let node = proxy::node(move |request| match proxy::transaction_bytes(request) {
        0 => proxy::forward(address, request),
        _ => proxy::refusal(-32004),
    });
    let refused =
        chain.runtime.block_on(async { Account::start(node, key).submit(transaction()).await });
    assert!(matches!(refused, Err(Error::NoGas(named)) if named == poor));
}
