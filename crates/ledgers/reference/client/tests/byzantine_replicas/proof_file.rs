//! Proof files that are made while a ledger's keys are revised.

use tidewater_aggregator::CommitteeChain;
use tidewater_connector::LedgerError;
use tidewater_ledger_client::{Client, Error};
use tidewater_ledger_state::{Item, OutcomeProof};
use tidewater_net::Dialer;
use tidewater_protocol::testing::{endorse, finalize_under, revise, spare_key};
use tidewater_protocol::{BatchWithProof, Decode, Encode, Epoch, LedgerId, WithAdmission};

use crate::network::TestNetwork;
use crate::replica::Behaviour;

/// A network of rules 2 with one message, and a chain of committees that revises its source's keys.
fn before_a_revision() -> (TestNetwork, Client, CommitteeChain) {
    let network = TestNetwork::start(Behaviour::HidesRows);
    network.chains[0].finalize(vec![Item::Transaction(network.transfer(0, 0, 0, 1))]);
    let (genesis, key) = (network.file.genesis(), spare_key(0).verifying_key());
    let revisions = revise(genesis, LedgerId(0), |it| it.keys.replicas[0] = key);
    let (change, _) = endorse(genesis.network, Epoch(0), &genesis.committee, &revisions);
    let mut committees = CommitteeChain::from_genesis(genesis);
    assert_eq!(committees.extend(&change), Ok(true));
    let client = Client::new(&network.file, &Dialer::anonymous());
    (network, client, committees)
}

/// The proof of that message, under the keys that the process knows now.
fn sent(TestNetwork { file, chains: [source, _], .. }: &TestNetwork) -> OutcomeProof {
    OutcomeProof::Sent {
        signed_header: finalize_under(&file.latest_genesis(), &source.tip().header),
        batch: BatchWithProof::build(&source.tree(), source.run(0, 1), 1).expect("a message"),
    }
}

#[tokio::test]
async fn a_proof_whose_keys_are_retired_while_it_is_read_is_read_again() {
    let (network, client, committees) = before_a_revision();
    let read = async || {
        let proof = sent(&network);
        committees.publish_to(&network.file);
        Ok(proof)
    };
    let bytes = client.proof_file(read).await.unwrap().to_bytes();
    let file = WithAdmission::<OutcomeProof>::from_bytes(bytes).unwrap();
    let offline = file.genesis(network.file.genesis()).unwrap();
    assert_eq!(offline.ring.number(LedgerId(0)), 1);
    file.proof.verify(&offline).unwrap();
}

#[tokio::test]
async fn no_file_is_made_with_keys_whose_endorsement_cannot_be_shown() {
    let (network, client, committees) = before_a_revision();
    network.file.revise(committees.ring());
    let made = client.proof_file(async || Ok(sent(&network))).await;
    assert!(matches!(made, Err(Error::Ledger(LedgerError::Unavailable(_)))), "{made:?}");
}
