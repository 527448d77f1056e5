//! A network whose topology names a chain that runs already.

use std::fs;
use std::net::SocketAddr;
use std::process::Stdio;

use serde_json::{Value, json};
use tidewater_deploy::Shape;
use tidewater_evm::abi::Token;
use tidewater_evm::{Account, AccountKey, Address, SolCall, U256};

use crate::driver::{self, LONG_TIMEOUT, Up, Workspace, cents, eventually};
use crate::proxy::{self, BAD_GATEWAY};
use crate::test_chain::{CHAIN_ID, TestChain};

pub const SEALER_KEY: &str = ".tidewater/hosts/one/keys/ledger-0-0.account.key";
pub const COURIER_KEY: &str = ".tidewater/hosts/one/keys/ledger-0-0.courier.key";

pub fn address(workspace: &Workspace, key: &str) -> String {
    workspace.run(&format!("evm key {key}"))["address"].as_str().unwrap().into()
}

/// Creates a network whose ledger london is at `rpc`, and returns the command that deploys it.
pub fn init(rpc: SocketAddr) -> (Workspace, String) {
    let shape = Shape { ledgers: 2, replicas: 1, validators: 4, relayers: 1, accounts: 20 };
    let (workspace, first_port) = (Workspace::new(), driver::free_run_of_ports(shape));
    let topology = format!(
        "accounts = 20
         single_copy = true
         ledger.0 = {{ kind = 'evm', chain = {{ rpc = 'http://{rpc}/secret', chain_id = {CHAIN_ID}, finality = 'latest' }} }}
         ledger.1.max_clock_skew_ms = 600_000
         [[host]]
         name = 'one'
         address = '127.0.0.1'
         first_port = {first_port}
         nodes = ['ledger/0..1/0', 'validator/0..3', 'relayer/0']"
    );
    fs::write(workspace.path("topology.toml"), topology).unwrap();
    workspace.run("init topology.toml");
    let deploy =
        format!("evm deploy london --key owner.key --owner {}", address(&workspace, "owner.key"));
    (workspace, deploy)
}

pub fn use_finalized_blocks(workspace: &Workspace) {
    for file in
        [".tidewater/evm-0.toml", ".tidewater/hosts/one/evm-0.toml"].map(|it| workspace.path(it))
    {
        let text = fs::read_to_string(&file).unwrap();
        fs::write(&file, text.replace("latest", "finalized").replace("/secret", "")).unwrap();
    }
}

#[test]
fn a_wrong_chain_id_a_chain_without_eip_2537_and_an_account_without_gas_are_each_explained() {
    let [old, chain] = ["cancun", "prague"].map(|it| TestChain::start(&format!("--hardfork {it}")));
    let (workspace, deploy) = init(old.address);
    let on = |chain: &TestChain| format!("{deploy} --rpc http://{}", chain.address);
    let (owner, sealer) = (
        address(&workspace, "owner.key"),
        "evm sealer --config .tidewater/hosts/one/ledger-0-0.toml",
    );
    workspace.assert_fails(
        &format!("{} --chain-id 1", on(&chain)),
        "is on chain 2027, and not on chain 1",
    );
    workspace.assert_fails(&on(&old), "EIP-2537");
    workspace.assert_fails(&on(&chain), "cannot pay for its gas");
    workspace.assert_fails(sealer, "not deployed yet");
    drop(old);
    let unreachable = workspace.attempt(&deploy).1.to_string();
    assert!(unreachable.contains("no answer") && !unreachable.contains("secret"), "{unreachable}");

    chain.fund(owner);
    workspace.run(&on(&chain));
    workspace.assert_fails(&on(&chain), "has its gateway already");
    let file = workspace.path(".tidewater/hosts/one/evm-0.toml");
    fs::write(&file, fs::read_to_string(&file).unwrap().replace("chain_id = 2027", "chain_id = 1"))
        .unwrap();
    workspace.assert_fails(sealer, "and not on chain 1");
}

/// A node in front of `chain` that serves no `eth_getLogs`, and only the first receipt of each block.
fn limiting_node(chain: SocketAddr) -> SocketAddr {
    proxy::start(move |request| match request["method"].as_str() {
        Some("eth_getLogs") => proxy::refusal(-32005),
        Some("eth_getBlockReceipts") => {
            let mut reply = proxy::forward(chain, request)?;
            reply["result"].as_array_mut().ok_or(BAD_GATEWAY)?.truncate(1);
            Ok(reply)
        }
        _ => proxy::forward(chain, request),
    })
}

#[test]
fn racing_couriers_deliver_once_and_a_node_that_limits_its_logs_loses_nothing() {
    let chain = TestChain::start("--hardfork prague");
    let (workspace, deploy) = init(limiting_node(chain.address));
    let keys = ["alice.key", "rival.key", COURIER_KEY, SEALER_KEY, "owner.key"];
    let [alice, rival, courier, ..] = keys.map(|key| {
        let account = address(&workspace, key);
        chain.fund(&account);
        account
    });
    workspace.run(&deploy);
    chain.ask("evm_setIntervalMining", json!([1]));
    let _up = workspace.up("--host one");
    address(&workspace, "poor.key");
    workspace.assert_fails("evm courier london --key poor.key", "cannot pay for its gas");
    let process =
        workspace.command("evm courier london --key rival.key").stderr(Stdio::null()).spawn();
    let _rival = Up { process: process.unwrap(), ready: Value::Null };
    let pay = format!("transfer --from frankfurt/0 --to london/{alice} --amount 5");
    workspace.send(&pay);

    // With no blocks, both couriers' deliveries and three payments gather for the same one.
    let waiting = |account: &str| {
        let pool = chain.ask("txpool_content", json!([])).to_string().to_lowercase();
        pool.matches(&format!("\"from\":\"{}\"", account.to_lowercase())).count()
    };
    chain.ask("evm_setIntervalMining", json!([0]));
    workspace.run(&format!("send {pay} {LONG_TIMEOUT}"));
    eventually(|| [&rival, &courier].iter().all(|it| waiting(it) > 0));
    let pay_back =
        format!("transfer --from london/{alice} --key alice.key --to frankfurt/1 --amount 1");
    std::thread::scope(|scope| {
        for sent in 1..=3 {
            scope.spawn(|| workspace.send(&pay_back));
            eventually(|| waiting(&alice) == sent);
        }
        chain.ask("evm_setIntervalMining", json!([1]));
    });
    workspace.send(&pay);
    assert_eq!(cents(&workspace.run(&format!("balance london/{alice}"))), 1200);
    assert_eq!(cents(&workspace.run("balance frankfurt/1")), driver::OPENING_BALANCE + 300);
}

#[test]
fn an_existing_token_is_locked_and_a_chain_whose_finality_lags_is_healthy() {
    // A block is `finalized` when eight more follow it.
    let chain = TestChain::start("--hardfork prague --slots-in-an-epoch 4");
    let (workspace, deploy) = init(chain.address);
    use_finalized_blocks(&workspace);
    ["owner.key", SEALER_KEY, COURIER_KEY]
        .iter()
        .for_each(|key| chain.fund(address(&workspace, key)));
    let key = AccountKey::read(&workspace.path("owner.key")).unwrap();
    let (owner, token) = (key.address(), key.address().create(0));
    let execute = |to: Option<Address>, input: Vec<u8>| {
        chain.runtime.block_on(async {
            let transaction = chain.node.estimated(owner, to, input).await.unwrap();
            Account::start(chain.node.clone(), key.clone()).execute(transaction).await.unwrap();
        });
    };
    // The constructor's arguments: the empty string at offset 96 as name and symbol, and six decimals.
    let arguments = [96, 96, 6, 0].map(|word| U256::from(word).to_be_bytes::<32>());
    execute(None, [&Token::BYTECODE[..], arguments.as_flattened()].concat());
    let deploy = format!("{deploy} --token GBP={token}");
    workspace.assert_fails(&deploy, "the deployer holds 0");
    workspace.assert_fails(&deploy.replace("GBP", "EUR"), "only the asset's home");
    let units = |pence: u64| U256::from(pence) * U256::from(10_000);
    let elsewhere = 10 * driver::OPENING_BALANCE;
    execute(Some(token), Token::mintCall::new((owner, units(elsewhere + 500))).abi_encode());
    workspace.run(&deploy);
    let escrow: Address =
        workspace.run("evm show london")["escrow"].as_str().unwrap().parse().unwrap();
    execute(Some(token), Token::approveCall::new((escrow, units(200))).abi_encode());

    chain.ask("evm_setIntervalMining", json!([1]));
    let _up = workspace.up("--host one");
    workspace.send(&format!(
        "transfer --from london/{owner} --key owner.key --to frankfurt/1 --amount 2 --asset GBP"
    ));
    assert_eq!(workspace.run(&format!("balance london/{owner}"))["balances"]["GBP"], "3.00");
    let locked = chain.node.view(token, Token::balanceOfCall { account: escrow });
    assert_eq!(chain.runtime.block_on(locked).unwrap(), units(elsewhere + 200));
    workspace.wait_for("health", "/ledgers/0/live", true);
    chain.ask("evm_setIntervalMining", json!([0]));
    workspace.wait_for("health", "/ledgers/0/live", false);
}
