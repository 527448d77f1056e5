//! The two listeners, on real processes: the public's can be flooded, moved or closed, and listed keys go on.
#![allow(clippy::unwrap_used)]

mod driver;

use std::fs;
use std::net::{Ipv4Addr, SocketAddr};

use driver::{SMALL, Workspace};
use tidewater_connector::replicas::Stub;
use tidewater_ledger_rpc::LedgerStub;
use tidewater_ledger_rpc::pb::{self, validator_client::ValidatorClient};
use tidewater_net::{Contact, Dialer, NodeName};
use tidewater_protocol::{LedgerId, SigningKey};

/// Starts a network in which each replica's and validator's configuration has the `public` that is given.
fn with_public(workspace: &Workspace, public: impl Fn(NodeName) -> String) -> driver::Up {
    drop(workspace.up(SMALL));
    let host = workspace.network_dir().local().unwrap();
    for name in host.nodes().into_iter().filter(|it| !matches!(it, NodeName::Relayer(_))) {
        let config = fs::read_to_string(host.config(name)).unwrap();
        fs::write(host.config(name), format!("{config}public = '{}'\n", public(name))).unwrap();
    }
    workspace.up("")
}

fn answers(dialer: &Dialer, node: &Contact) -> bool {
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let channel = dialer.channel(node);
        match node.name.starts_with("ledger") {
            true => {
                Stub::new(channel).ledger().account(pb::AccountRequest::default()).await.is_ok()
            }
            false => ValidatorClient::new(channel)
                .status(pb::ValidatorStatusRequest::default())
                .await
                .is_ok(),
        }
    })
}

#[test]
fn a_closed_network_carries_a_listed_clients_payment_and_shows_the_public_nothing() {
    let workspace = Workspace::new();
    let _up = with_public(&workspace, |_| "closed".into());
    workspace.send("transfer --from 0/1 --to 1/2 --amount 0.01");
    workspace.run("health");
    let dir = workspace.network_dir();
    let unlisted = Dialer::new(&SigningKey::from_seed([7; 32]));
    for node in dir.network().contacts() {
        driver::eventually(|| answers(dir.dialer(), &node));
        assert!(!answers(&Dialer::anonymous(), &node) && !answers(&unlisted, &node), "{node:?}");
    }
}

#[test]
fn a_public_listener_of_its_own_is_the_only_way_in_for_the_public() {
    let workspace = Workspace::new();
    let name = NodeName::Replica(LedgerId(0), 0);
    // The same port on another loopback address is as reserved as the node's own.
    let public = || {
        let port = workspace.network_dir().local().unwrap().listen(name).unwrap().port();
        SocketAddr::from((Ipv4Addr::new(127, 0, 0, 2), port)).to_string()
    };
    let _up = with_public(&workspace, |it| if it == name { public() } else { "shared".into() });
    let [guarded, open, ..] = &workspace.network_dir().network().replica_contacts(LedgerId(0))[..]
    else {
        panic!("too few replicas")
    };
    let behind_proxy = Contact { address: public(), ..guarded.clone() };
    for node in [open, &behind_proxy] {
        driver::eventually(|| answers(&Dialer::anonymous(), node));
    }
    assert!(!answers(&Dialer::anonymous(), guarded));
}

#[test]
fn the_public_cannot_have_a_large_committee_decoded() {
    let workspace = Workspace::new();
    let _up = workspace.up(SMALL);
    let dir = workspace.network_dir();
    // One more than any proposal of this network may have.
    let members = Vec::from_iter((0..65).map(tidewater_protocol::testing::member));
    let change = (4u8, 0u64, tidewater_protocol::Digest::default(), members);
    let submission = tidewater_protocol::Encode::to_bytes(&change);
    let replica = &dir.network().replica_contacts(LedgerId(0))[0];
    let verdict = |dialer: &Dialer| {
        let request = pb::SubmitRequest { submission: submission.clone(), ..Default::default() };
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            let client = Stub::new(dialer.channel(replica));
            let verdicts = client.relay().submit(futures::stream::iter([request])).await;
            verdicts.unwrap().into_inner().message().await.unwrap().unwrap().detail
        })
    };
    driver::eventually(|| answers(dir.dialer(), replica));
    assert!(verdict(&Dialer::anonymous()).contains("too many keys"));
    assert!(!verdict(dir.dialer()).contains("too many keys"));
}
