//! A hostile courier keeps a payment of a peer's lost history, and delivers it as late as it can.

use tidewater_connector::connect_all;
use tidewater_evm::{Account, AccountKey, Transaction, calls};
use tidewater_protocol::*;

use crate::driver::eventually;
use crate::faulty_node::{Fault, TestSealer};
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
fn a_lost_payment_that_arrives_before_a_slow_stop_is_debited() {
    let network = &Network::start();
    let workspace = &network.workspace;
    network.pay_both_ways();
    workspace.run("backup copy --ledger 1");
    workspace.run("nodes stop ledger/0/0..3");
    network.pay(1, 0, 1000);
    let kept = network.runtime.block_on(second_delivery(network));

    workspace.run("nodes stop ledger/1/0..3");
    for index in 0..4 {
        let data = workspace.path(format!(".tidewater/hosts/local/data/ledger-1-{index}"));
        std::fs::remove_dir_all(data).unwrap();
    }
    workspace.run("restore copy --ledger 1");
    // One vote stops no lane.
    workspace.run("nodes start ledger/0/0");
    let slow = [1, 2].map(|it| TestSealer::start(network, it, Fault::LosesStops));
    workspace.run("nodes start ledger/1/0..3");
    for replica in (0..4).map(|it| format!("ledger/1/{it}")) {
        eventually(|| workspace.metric(&replica, "ledger_blocks_lost") == Some(1));
    }
    let take = |step, ledger| {
        eventually(|| [0, 1].map(|it| workspace.govern(step, ledger, it))[1]["in_effect"] == true);
    };
    workspace.run("recovery propose plan.toml");
    take("order", 1);
    network.await_gain("1/5", -9);

    let early = [0, 1].map(|it| {
        let key = format!("--key .tidewater/faucet/governor-1-{it}.key");
        workspace.attempt(&format!("recovery reconcile plan.toml --timeout 5 {key}")).1
    });
    let deliver =
        async { Account::start(network.node(), AccountKey::random()).execute(kept).await };
    network.runtime.block_on(deliver).unwrap();
    network.await_gain("0/5", 1009);
    assert_ne!(early[1]["in_effect"], true, "reconciled without a payment that then arrived");

    slow.iter().for_each(|it| it.set_fault(Fault::None));
    take("reconcile", 1);
    network.with_approval(0, || take("adopt", 0));
    network.pay_both_ways();
    network.await_gain("0/5", 1018);
    network.await_gain("1/5", -1018);
}
