//! The governors of a chain close its lanes to a dead ledger.

use tidewater_evm::{Account, calls};
use tidewater_host::{AccountId, AssetId, Payload, SendRequest};
use tidewater_protocol::{LaneState, MAX_EVM_PAGE_MESSAGES};

use crate::driver::LONG_TIMEOUT;
use crate::network::{CHAIN, Network, PEER, governors, vote_key};

/// Pays a cent from account 6 so often that the claims need a second page.
async fn fill_a_page(network: &Network) {
    let (node, key) = (network.node(), network.dir.faucet().unwrap().evm_key(CHAIN, 6));
    let payload = Payload::Transfer { asset: AssetId(0), amount: 1, reference: Default::default() };
    let request =
        SendRequest { destination: PEER, to: AccountId(5).into(), expires_ms: None, payload };
    let send = calls::send(node.file().deployed().unwrap().gateway, &request);
    let account = Account::start(node, key);
    let sends = (0..MAX_EVM_PAGE_MESSAGES).map(|_| account.execute(send.clone()));
    futures::future::try_join_all(sends).await.unwrap();
}

#[test]
fn each_transfer_to_a_dead_ledger_becomes_a_claim_and_no_send_follows_the_closing() {
    let network = &Network::start();
    let (workspace, keys) = (&network.workspace, governors(0));
    workspace.run("nodes stop ledger/1/0..3");
    network.pay(0, 1, 100);
    let notice = "send notice --from 0/5 --to 1/5 --text hello";
    workspace.assert_fails(
        &format!("limits close 1/0 --order close.order {keys} --timeout 5"),
        "evm actions",
    );
    // Until the owner approves, the contracts take sends, and the sealers record them.
    network.await_action();
    workspace.run(notice);
    network.runtime.block_on(fill_a_page(network));
    network.pay(0, 1, 20);

    let claims = "limits claims 1/0";
    network.with_approval(0, || {
        workspace.wait_for(claims, "/claims/129/amount", "0.20");
        assert_eq!(network.lane().state, LaneState::Closed);
        assert!(!workspace.attempt(notice).0);
        workspace.run("committee propose gone.toml --gone 1");
        let votes = [0, 1, 2].map(vote_key).join(" ");
        workspace.run(&format!("committee approve gone.toml --key {votes}"));
        workspace.run(&format!("limits pay-out 1/0 --claim 129 {keys} {LONG_TIMEOUT}"));
        workspace.run(&format!("limits dismiss 1/0 --claim 0 {keys} {LONG_TIMEOUT}"));
    });
    workspace.wait_for(claims, "/claims/0/claim", 1);
    assert_eq!(workspace.run(claims)["claims"].as_array().unwrap().len(), MAX_EVM_PAGE_MESSAGES);
    network.await_gain("0/5", -100);
}
