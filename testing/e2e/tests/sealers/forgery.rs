//! A quorum of validators forges a payment into the chain, and the governors put it right.

use serde_json::json;
use tidewater_connector::connect_all;
use tidewater_evm::{Account, AccountKey, Transaction, calls};
use tidewater_host::{Body, Content, Stamp};
use tidewater_protocol::*;

use crate::driver::eventually;
use crate::network::{CHAIN, Network, PEER, certify, vote_key};

const FORGED_CENTS: i64 = 1_000_000;

/// The delivery of a payment to account 7, as the second message of a lane that has only one. So many
/// notices follow it that the adoption has two pages.
async fn forge(network: &Network) -> Transaction {
    let source = connect_all(network.dir.network(), network.dir.dialer(), 0).0.remove(PEER.index());
    let mut checkpoint = source.newest().await.unwrap().header().checkpoint();
    let head = *checkpoint.lane(CHAIN).unwrap();
    let first = source.read(CHAIN, Sequence(0)..Sequence(1), head, 0).await.unwrap().messages;

    let (id, mut bytes) = (MessageId { lane: first.lane(), sequence: Sequence(1) }, Vec::new());
    let content =
        Content::Transfer { asset: AssetId(0), amount: FORGED_CENTS as u128, reference: b"" };
    let thief = network.dir.genesis_accounts(CHAIN).unwrap()[7];
    let body = Body { from: b"0", to: thief.as_slice(), expires_ms: None, content };
    body.encode_stamped(Stamp::new(Era(0), &Digest::default(), id), &mut bytes);
    let mut forged = MessageBatchBuilder::new(id.lane, id.sequence);
    forged.push(&bytes);
    let notice = Body { content: Content::Notice { text: b"" }, ..body };
    for _ in 0..MAX_EVM_REOPENED {
        forged.push_with(|out| {
            notice.encode_stamped(Stamp::new(Era(0), &Digest::default(), id), out)
        });
    }
    let forged = forged.finish();

    let tree = MemoryTree::from_iter(first.leaf_hashes().chain(forged.leaf_hashes()));
    checkpoint.edit_rows(|rows| rows.outbound[CHAIN.index()] = tree.head());
    let certificate = certify(&network.workspace, &checkpoint);
    let delivery =
        Delivery { certificate, batch: BatchWithProof::build(&tree, forged, tree.size()).unwrap() };
    calls::deliver(network.node().file().deployed().unwrap().gateway, &delivery, 20_000_000)
        .unwrap()
}

/// Replaces validators 0 to 2 on both ledgers.
fn recover(network: &Network) {
    let workspace = &network.workspace;
    (4..7).for_each(|number| _ = workspace.run(&format!("committee candidate validator/{number}")));
    let add = "--add validator-4.member validator-5.member validator-6.member";
    workspace.run(&format!("recovery propose plan.toml {add} --remove validator/0..2"));
    workspace
        .run(&format!("recovery trust plan.toml --key {}", [3, 4, 5, 6].map(vote_key).join(" ")));
    let take = |step, ledger| {
        // A governor signs nothing about a ledger that does not answer, and then repeats the command.
        eventually(|| [0, 1].map(|it| workspace.govern(step, ledger, it))[1]["in_effect"] == true);
    };
    take("order", 0);
    take("order", 1);
    take("adopt", 1);
    network.with_approval(0, || take("adopt", 0));
}

#[test]
fn a_forgery_stops_its_lane_and_after_an_adoption_every_true_payment_arrives_once() {
    let network = &Network::start();
    let workspace = &network.workspace;
    let before = network.pay_both_ways();
    let forged = network.runtime.block_on(forge(network));
    let deliver =
        async || Account::start(network.node(), AccountKey::random()).execute(forged.clone()).await;
    network.runtime.block_on(deliver()).unwrap();
    network.await_gain("0/7", FORGED_CENTS);

    // No true message has to contradict it: the sealers compare each certificate with its source.
    eventually(|| network.lane().is_stopped);
    workspace.wait_for("lanes", "/lanes/1/frozen", true);
    let during = [network.pay(1, 0, 100), network.pay(1, 0, 1000), network.pay(0, 1, 10_000)];
    assert_eq!(workspace.run("evm actions 0")["actions"], json!([]), "nobody can lift this stop");
    let examined = &workspace.run("recovery examine 0")["lanes"][0];
    assert_eq!(examined["worth"], json!({ "EUR": { "forged": "10000.00", "displaced": "11.00" } }));

    recover(network);
    let after = network.pay_both_ways();
    for message in before.iter().chain(&during).chain(&after) {
        network.await_applied(message);
    }
    let gain = 2 * 9 + 100 + 1000 - 10_000;
    network.await_gain("0/5", gain);
    network.await_gain("1/5", -gain);
    _ = network.runtime.block_on(deliver());
    network.await_gain("0/7", FORGED_CENTS);
}
