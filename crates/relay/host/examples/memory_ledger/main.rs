//! One payment between two in-memory ledgers, and a restart from the host's snapshot.
//!
//! `ledger.rs` is the embedding. Test keys stand in for the committee, and this file is the relayer.

mod ledger;

use ledger::{Input, MemoryLedger};
use tidewater_host::{budget::Cost, limits::LimitsConfig, *};
use tidewater_protocol::testing::{Testnet, certify};
use tidewater_protocol::{
    BatchWithProof, Decode, Delivery, Encode, LedgerId, MemoryTree, Submission,
};

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let genesis = Testnet::new(4, 2).genesis;
    let config = |ledger| HostConfig {
        genesis: genesis.clone(),
        ledger: LedgerId(ledger),
        admission: Default::default(),
        genesis_state: Default::default(),
        // The other ledger has two accounts, each with 100 of every asset.
        opening_locked: 200,
        lane_limit: 1_000_000,
        limits: LimitsConfig::default(),
        max_local_cost: Cost::LARGEST,
    };
    let [mut source, mut destination] = [0, 1].map(|it| MemoryLedger::new(config(it), 2, 100));

    // Account 0 of ledger 0 pays account 1 of ledger 1, in a block that is a checkpoint.
    let payload = Payload::Transfer { asset: AssetId(0), amount: 25, reference: "rent".into() };
    let request = SendRequest {
        destination: LedgerId(1),
        to: AccountId(1).into(),
        expires_ms: None,
        payload,
    };
    let mut block = source.execute(1000, true, &[Input::Send(AccountId(0), vec![request])]);

    // The committee certifies the checkpoint, and a relayer adds the messages and a range proof.
    let certificate = certify(&block.header.checkpoint(), &genesis.committee);
    let messages = block.sent.remove(0);
    let tree = MemoryTree::from_iter(messages.leaf_hashes());
    let batch = BatchWithProof::build(&tree, messages, tree.size()).ok_or("no such messages")?;
    let delivery = Input::from(Submission::Delivery(Delivery { certificate, batch }));
    destination.execute(1000, true, std::slice::from_ref(&delivery));

    // The destination restarts from its stored state. The same delivery is not applied again.
    let stored = destination.host.snapshot().to_bytes();
    println!("The host's state takes {} bytes.", stored.len());
    destination.host = Host::restore(config(1), HostSnapshot::from_bytes(stored)?)?;
    destination.execute(2000, true, &[delivery]);
    assert_eq!((source.accounts.balances[0][0], destination.accounts.balances[1][0]), (75, 125));
    Ok(())
}

#[test]
fn the_example_pays_once() {
    main().expect("it runs");
}
