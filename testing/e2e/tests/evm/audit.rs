//! The audit of an EVM ledger can fail.

use serde_json::{Value, json};
use tidewater_evm::abi::Token;
use tidewater_evm::{Account, Node, Transaction, U256};

use crate::driver::{SMALL, Workspace};

#[test]
fn the_audit_finds_a_send_that_no_record_has_and_a_balance_that_no_message_explains() {
    let workspace = Workspace::new();
    let _up = workspace.up(&format!("{SMALL} --kinds evm --replicas 1"));
    let scenario = "network = { ledgers = 2, kinds = ['evm'] }
                    traffic = { accounts = 200, lane_skew = 0, refused = 0.2 }
                    phase = [{ seconds = 2, rate = 30 }]";
    std::fs::write(workspace.path("load.toml"), scenario).unwrap();
    workspace.run("load load.toml --record load.record");
    let broken = || {
        let result = workspace.attempt("audit --whole load.record").1;
        assert_eq!(result["audit"]["unread"], json!([]), "{result:#}");
        let violations = result["audit"]["violations"].as_array().unwrap().iter();
        Value::from_iter(violations.map(|it| it["promise"].clone()))
    };
    assert_eq!(broken(), json!([]));

    workspace.send("transfer --from london/0 --to frankfurt/0 --amount 1");
    assert_eq!(broken(), json!(["nothing_else"]));

    let (dir, ledger) = (workspace.network_dir(), 0.into());
    let euro = workspace.run("evm show london")["tokens"]["EUR"].as_str().unwrap().parse().unwrap();
    let transfer =
        Token::transferCall { to: dir.genesis_accounts(ledger).unwrap()[2], value: U256::ONE };
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let node = Node::new(dir.chain_file(ledger).unwrap()).unwrap();
        let account = Account::start(node, dir.faucet().unwrap().evm_key(ledger, 1));
        account.execute(Transaction::call(euro, &transfer, 100_000)).await.unwrap();
    });
    assert_eq!(broken(), json!(["nothing_else", "conserved"]));
}
