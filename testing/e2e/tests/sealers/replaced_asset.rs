//! A chain's recovery gives an asset's id to another asset.

use serde_json::Value;
use tidewater_agent::host_config;
use tidewater_agent::sealer::{Call, Chain, Review};
use tidewater_net::NodeName;
use tidewater_protocol::*;

use crate::driver::{LONG_TIMEOUT, eventually};
use crate::network::{CHAIN, Network, PEER, governors, sealer, vote_key};

/// The recovery after which the last asset of `committee` has the next id, and GOLD has its old one.
fn recovery(network: &Network, committee: &Committee) -> Submission {
    let mut entries = committee.entries().clone();
    let gold = AssetInfo { name: "GOLD".into(), home: Some(PEER), decimals: 3 };
    entries.assets.insert(entries.assets.len() - 1, gold);
    let next = committee.with_entries(entries).unwrap();
    let address = |number| {
        let listen = network.workspace.host().listen(NodeName::Validator(number)).unwrap();
        Address { number, endpoint: listen.to_string() }
    };
    let addresses = Addresses { validators: (0..4).map(address).collect(), replicas: Vec::new() };
    let mut recovery = Recovery::new(CHAIN, Era(1), Epoch(2), next, addresses);
    let (id, faucet) = (network.dir.network().id(), network.dir.faucet().unwrap());
    (0..2).for_each(|index| recovery.approve(id, index, &faucet.governor(CHAIN, index)));
    Submission::Recovery { recovery, lost: None }
}

#[test]
fn a_replaced_assets_token_is_retired_before_the_recovery_and_passes_to_its_successor() {
    let network = &Network::start();
    let Network { workspace, runtime, dir, .. } = network;
    workspace.run("committee propose miles.toml --add-asset MILES:frankfurt:0");
    let keys = [1, 2, 3].map(vote_key).join(" ");
    workspace.run(&format!("committee approve miles.toml {LONG_TIMEOUT} --key {keys}"));
    workspace.wait_for("committee show", "/ledgers/0/epoch", 1);
    workspace.wait_for("committee show", "/settled", true);
    let order = format!("limits set 1/0 --asset MILES --cap 100 {} {LONG_TIMEOUT}", governors(0));
    network.with_approval(0, || workspace.run(&order));

    workspace.run("nodes stop ledger/0/0");
    let chain = network.chain_of(sealer(0));
    let config = host_config(dir.network(), CHAIN, Default::default(), chain.deployment().digest());
    let (miles, mut review) = (dir.network().register().asset_count(), Review::new(config));
    let mut replayed = || {
        eventually(|| runtime.block_on(review.due_actions(&chain)).is_ok());
        review.host().clone()
    };
    let note = recovery(network, replayed().relay_state().committee()).to_bytes();
    // The host's era and cap, and the contracts' tokens for the old id and the new.
    let mut state = || {
        let host = replayed();
        let tokens = runtime.block_on(tidewater_evm::Tokens::read(&network.node(), miles + 2));
        let cap = host.limits().inbound(PEER).unwrap().assets()[miles].cap;
        (host.header().era, cap, Vec::from_iter(tokens.unwrap().addresses().skip(miles)))
    };
    let approve = |action: Value, words: &str| {
        assert!(action["calls"][0].as_str().unwrap().starts_with(words), "{action}");
        workspace
            .run(&format!("evm approve 0 {} {LONG_TIMEOUT}", action["hash"].as_str().unwrap()));
    };
    let token = Some(state().2[0].unwrap());
    runtime.block_on(chain.post(Call::Note(vec![note]))).unwrap();
    let retirement = network.await_action();
    assert_eq!(state(), (Era(0), 100, vec![token, None]));
    approve(retirement, "end all payments in MILES");
    assert_eq!(state(), (Era(1), 0, vec![None, None]));
    approve(network.await_action(), "give the token");
    assert_eq!(state(), (Era(1), 0, vec![None, token]));
}
