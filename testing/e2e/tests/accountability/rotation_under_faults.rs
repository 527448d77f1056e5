//! A change of committee under every fault that is tolerated, all at the same time.

use std::net::Ipv4Addr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use serde_json::json;
use tidewater_aggregator::{Offer, Request};
use tidewater_ledger_rpc::pb::{
    self, RotationMessage, relay_client::RelayClient, rotation_client::RotationClient,
    validator_client::ValidatorClient,
};
use tidewater_net::{Dialer, keyfile};
use tidewater_protocol::{
    CommitteeChange, Digest, Encode, Epoch, NextCommittee, Proposal, QuorumSignature,
};
use tokio::{runtime::Runtime, time::sleep};

use crate::driver::{OPENING_BALANCE, Workspace, eur, eventually};
use crate::rotation::{Attacker, approval, propose, takes_effect};
use crate::{pay, vote_key};

const PAUSE: Duration = Duration::from_millis(100);

/// From 40 addresses, holds every validator's live streams of votes, keeps it busy with requests to
/// sign and malformed offers, and asks every replica for its handovers. Counts its rounds.
fn flood_unauthenticated(workspace: &Workspace, rounds: &Arc<AtomicUsize>) {
    let contacts = workspace.network_dir().network().contacts();
    for (host, node) in (1..=40).flat_map(|host| contacts.iter().map(move |it| (host, it))) {
        let dialer = Dialer::anonymous().from_address(Ipv4Addr::new(127, host, 0, 1).into());
        let (channel, rounds) = (dialer.channel(node), rounds.clone());
        let is_replica = node.name.starts_with("ledger");
        tokio::spawn(async move {
            let mut validator = ValidatorClient::new(channel.clone());
            let (mut replica, mut rotation) =
                (RelayClient::new(channel.clone()), RotationClient::new(channel));
            let _stream = validator.votes(pb::VotesRequest::default()).await;
            for height in 1.. {
                if is_replica {
                    _ = replica.handovers(pb::HandoversRequest::default()).await;
                } else {
                    let source = u32::from(host % 3);
                    _ = validator.sign(pb::SignRequest { source, height, bls: true }).await;
                    _ = rotation.exchange(RotationMessage { message: vec![0].into() }).await;
                }
                rounds.fetch_add(1, Relaxed);
                sleep(PAUSE).await;
            }
        });
    }
}

/// Offers every member a decision that only a signature check shows to be false, again and again.
fn offer_false_changes(workspace: &Workspace, liar: u16) {
    let network = workspace.network_dir().network().clone();
    let (committee, addresses) = (&network.genesis().committee, &network.genesis().addresses);
    let signature = keyfile::read_vote_key(&workspace.path(vote_key(liar))).unwrap();
    let signature = signature.sign(&Digest::default());
    let commits =
        QuorumSignature::aggregate(committee, committee.indices().map(|it| (it, &signature)));
    let (epoch, sitting) = (Epoch(0), committee.digest());
    let proposal = Proposal {
        revisions: Vec::new(),
        epoch,
        current: sitting,
        next: NextCommittee::between(committee, committee),
        addresses: addresses.clone(),
    };
    let offer = Offer::Change(CommitteeChange { proposal, attempt: 0, commits: commits.unwrap() });
    let message = Request { epoch, committee: sitting, offer: Some(offer) }.to_bytes();
    let identity = workspace.path(vote_key(liar).replace("vote", "identity"));
    let dialer = Dialer::new(&keyfile::read_signing_key(&identity).unwrap());
    for member in &network.file().validators {
        let mut client = RotationClient::new(dialer.channel(&member.contact()));
        let request = RotationMessage { message: message.clone() };
        tokio::spawn(async move {
            loop {
                if client.exchange(request.clone()).await.is_err() {
                    sleep(PAUSE).await;
                }
            }
        });
    }
}

#[test]
fn a_committee_changes_and_a_key_is_erased_despite_f_byzantine_validators_a_dead_ledger_a_flood_and_a_bad_relayer()
 {
    let (workspace, runtime) = (&Workspace::new(), Runtime::new().unwrap());
    let _up = workspace
        .up("--ledgers 3 --validators 7 --relayers 2 --accounts 300 --handover-deadline 20");
    workspace.run("nodes stop ledger/0/0..3");
    let mut attackers = [
        ("validator/0", "garbage"),
        ("validator/1", "equivocate"),
        ("ledger/1/0", "lie"),
        ("ledger/2/0", "starve"),
        ("relayer/1", "tamper"),
    ]
    .map(|(name, behaviour)| Attacker::node(workspace, name.parse().unwrap(), behaviour));
    let (_inside, rounds) = (runtime.enter(), Arc::default());
    flood_unauthenticated(workspace, &rounds);
    (0..2).for_each(|liar| offer_false_changes(workspace, liar));
    eventually(|| rounds.load(Relaxed) > 4000);
    // The honest relayer connects only now, when the unauthenticated client has every place that it can get.
    workspace.run("nodes stop relayer/0");
    workspace.run("nodes start relayer/0");

    // Every honest member is needed, and afterwards the newcomer is.
    propose(workspace, "next.toml", "2", &[7]);
    assert!(takes_effect(&workspace.run(&approval("next.toml", &[2, 3, 4, 5, 6]))));
    for ledger in [1, 2] {
        workspace.wait_for("committee show", &format!("/ledgers/{ledger}/epoch"), 1);
        workspace.wait_for("committee show", &format!("/ledgers/{ledger}/outstanding"), json!([]));
    }
    eventually(|| !workspace.path(vote_key(2)).exists());
    pay(workspace, 1, 2, 10, "--wait");
    pay(workspace, 2, 1, 1, "--wait");
    assert_eq!(workspace.run("balance 2/5")["balances"]["EUR"], eur(OPENING_BALANCE + 9));
    assert!((3..8).all(|member| workspace.path(vote_key(member)).exists()));
    assert!(attackers.iter_mut().all(|it| it.0.try_wait().unwrap().is_none()));
}
