//! A hostile courier keeps a payment that a peer's backup lacks, and delivers it as late as it can.

use tidewater_connector::connect_all;
use tidewater_evm::{Account, AccountKey, Transaction, calls};
use tidewater_protocol::*;

use crate::driver::eventually;
use crate::network::{CHAIN, Network, PEER, certify};

/// The delivery of the peer's second message.
async fn second_delivery(network: &Network) -> Transaction {
    let source = connect_all(network.dir.network(), network.dir.dialer(), 0).0.remove(PEER.index());
    let checkpoint = source.newest().await.unwrap().header().checkpoint();
    let head = *checkpoint.lane(CHAIN).unwrap();
    let batch = source.read(CHAIN, Sequence(1)..Sequence(2), head, 0).await.unwrap();
    let delivery = Delivery { certificate: certify(&network.workspace, &checkpoint), batch };
    calls::deliver(network.node().file().deployed().unwrap().gateway, &delivery, 2_000_000).unwrap()
}

#[test]
fn a_payment_that_arrives_while_its_source_refuses_an_old_backup_is_debited() {
    let network = &Network::start();
    let workspace = &network.workspace;
    network.pay_both_ways();
    workspace.run("backup copy --ledger 1");
    workspace.run("nodes stop ledger/0/0..3");
    network.pay(1, 0, 1000);
    let kept = network.runtime.block_on(second_delivery(network));

    let restore = |backup: &str| {
        for index in 0..4 {
            let data = workspace.path(format!(".tidewater/hosts/local/data/ledger-1-{index}"));
            std::fs::remove_dir_all(data).unwrap();
        }
        workspace.run(&format!("restore {backup} --ledger 1"));
        workspace.run("nodes start ledger/1/0..3");
    };
    workspace.run("nodes stop ledger/1/0..3");
    workspace.run("backup newest --ledger 1");
    restore("copy");
    eventually(|| {
        let (is_taken, said) = workspace.attempt("vouch --ledger 1");
        assert!(!is_taken, "{said}");
        said["error"].as_str().unwrap().contains("no word overrides that")
    });

    let deliver =
        async { Account::start(network.node(), AccountKey::random()).execute(kept).await };
    network.runtime.block_on(deliver).unwrap();
    network.await_gain("0/5", 1009);

    workspace.run("nodes stop ledger/1/0..3");
    restore("newest");
    workspace.vouch(1);
    workspace.run("nodes start ledger/0/0..3");
    network.pay_both_ways();
    network.await_gain("0/5", 1018);
    network.await_gain("1/5", -1018);
    network.assert_no_evidence();
}
