//! Sealers that crash, lose their disks or lie, and nodes of the chain that mislead them.

use serde_json::{Value, json};
use tidewater_agent::sealer::{Action, ActionCall, Call, Chain, SealerError};
use tidewater_connector::pb::{SealRequest, sealing_client::SealingClient};
use tidewater_net::tonic::Code;
use tidewater_net::{Dialer, NodeName, keyfile};
use tidewater_protocol::{AssetId, Bytes, Encode, Lane, LimitChange, LimitOrder, Submission};

use crate::driver::eventually;
use crate::faulty_node::{Fault, TestSealer};
use crate::network::{CHAIN, Network, PEER, sealer};

#[test]
fn payments_wait_for_a_quorum_of_sealers_and_survive_the_loss_of_every_sealers_disk() {
    let network = &Network::start();
    let workspace = &network.workspace;
    let early = network.pay_both_ways();
    workspace.run("nodes stop ledger/0/0");
    network.pay_both_ways();

    // The contracts need no sealer to credit an account, only a courier.
    workspace.run("nodes stop ledger/0/1");
    let unsealed = network.pay(1, 0, 100);
    network.await_gain("0/5", 118);
    workspace.run("nodes start ledger/0/0");
    network.await_applied(&unsealed);

    let in_flight = [network.pay(1, 0, 1000), network.pay(0, 1, 10_000)];
    workspace.run("nodes stop ledger/0/0 ledger/0/2..3");
    (0..4).for_each(|index| network.wipe(index));
    workspace.run("nodes start ledger/0/0..3");
    for message in in_flight.iter().chain(&early) {
        network.await_applied(message);
    }
    network.pay_both_ways();
    let gain = 3 * 9 + 100 + 1000 - 10_000;
    network.await_gain("0/5", gain);
    network.await_gain("1/5", -gain);
    network.assert_no_evidence();
}

#[test]
fn a_sealer_signs_the_true_headers_through_a_node_that_lags_or_loses_logs_and_halts_on_false_logs()
{
    let network = &Network::start();
    // No header is final without the signature of sealer 3.
    network.workspace.run("nodes stop ledger/0/2..3");
    let sealer = TestSealer::start(network, 3, Fault::None);
    for fault in [Fault::Lags, Fault::Pages, Fault::LosesLogs] {
        sealer.set_fault(fault);
        network.pay_both_ways();
    }
    network.workspace.run("nodes start ledger/0/2");
    sealer.set_fault(Fault::ChangesMessages);
    network.pay_both_ways();
    let error = sealer.halted();
    assert!(matches!(error, SealerError::Diverged { .. }), "{error}");

    // It has signed nothing false, so it goes on with another node, from the chain's first block.
    network.workspace.run("nodes stop ledger/0/2");
    let _sealer = TestSealer::start(network, 3, Fault::LosesLogs);
    network.pay_both_ways();
    network.await_gain("0/5", 5 * 9);
    network.await_gain("1/5", -5 * 9);
    network.assert_no_evidence();
}

#[test]
fn one_lying_sealer_stops_no_lane_and_changes_no_limit_even_with_the_owner() {
    let network = &Network::start();
    network.workspace.run("nodes stop ledger/0/0");
    let [liar, owner] = [sealer(0), NodeName::Chain(CHAIN)].map(|it| network.chain_of(it));
    let unsigned =
        LimitOrder::new(Lane { source: PEER, destination: CHAIN }, 0, LimitChange::Pause);
    let notes =
        vec![Bytes::new(), vec![0xff; 300].into(), Submission::LimitOrder(unsigned).to_bytes()];
    let calls = vec![ActionCall::SetCap { peer: PEER, asset: AssetId(0), cap: 0 }];
    let action = Action { lanes: vec![PEER], nonce: 0, submission: Bytes::new(), calls };
    network.runtime.block_on(async {
        for call in [Call::Note(notes), Call::Stop(PEER, 0), Call::Vote(action.clone())] {
            liar.post(call).await.unwrap();
        }
        owner.post(Call::Vote(action.clone())).await.unwrap();
        liar.post(Call::Execute(action)).await.unwrap_err();
    });

    network.wipe(0);
    let _liar = TestSealer::start(network, 0, Fault::ChangesTimes);
    let contact = network.dir.network().replica_contacts(CHAIN).remove(0);
    let peer = network.workspace.path(".tidewater/hosts/local/keys/ledger-0-1.identity.key");
    let dialer = Dialer::new(&keyfile::read_signing_key(&peer).unwrap());
    let request = SealRequest { height: 1 };
    let seal = async || SealingClient::new(dialer.channel(&contact)).seal(request).await;
    eventually(|| network.runtime.block_on(seal()).is_ok());
    network.pay_both_ways();
    assert_eq!(network.workspace.run("evm actions 0")["actions"], json!([]));
    assert_eq!((network.lane().is_stopped, network.lane().nonce), (false, 0));
    network.assert_no_evidence();
}

#[test]
fn only_a_ledgers_own_sealers_get_a_sealers_signature() {
    let network = &Network::start();
    let contact = network.dir.network().replica_contacts(CHAIN).remove(0);
    let ask = |dialer: &Dialer| {
        let request = SealRequest { height: 1 };
        let seal = async { SealingClient::new(dialer.channel(&contact)).seal(request).await };
        network.runtime.block_on(seal).map(drop).map_err(|status| status.code())
    };
    let dialer = |node: &str| {
        let file =
            network.workspace.path(format!(".tidewater/hosts/local/keys/{node}.identity.key"));
        Dialer::new(&keyfile::read_signing_key(&file).unwrap())
    };
    eventually(|| ask(&dialer("ledger-0-1")).is_ok());
    let stranger = Dialer::new(&tidewater_protocol::SigningKey::from_seed([7; 32]));
    let nodes = ["ledger-1-0", "validator-0", "relayer-0"].map(dialer);
    for other in nodes.iter().chain([network.dir.dialer(), &stranger]) {
        assert_eq!(ask(other), Err(Code::PermissionDenied));
    }
}

#[test]
fn sealers_halt_when_the_chain_replaces_a_final_block_and_no_lost_file_makes_one_sign_again() {
    let network = &Network::start();
    let node = network.node();
    let request = |method, params| network.runtime.block_on(node.request::<Value>(method, params));
    let snapshot = request("evm_snapshot", json!([])).unwrap();
    network.await_applied(&network.pay(0, 1, 1));
    assert_eq!(request("evm_revert", json!([snapshot])).unwrap(), true);
    for index in 0..4 {
        eventually(|| network.log(sealer(index)).contains("has replaced its final block"));
    }

    network.workspace.run("nodes stop ledger/0/0..3");
    let restart = || TestSealer::start(network, 0, Fault::None).halted();
    let error = restart();
    assert!(matches!(error, SealerError::Reorg(_) | SealerError::SignedOtherHeader(_)), "{error}");
    network.remove_store(0);
    let error = restart();
    assert!(matches!(error, SealerError::SignedOtherHeader(_)), "{error}");
    network.wipe(0);
    let error = restart();
    assert!(matches!(error, SealerError::CertifiedOtherHeader), "{error}");
}
