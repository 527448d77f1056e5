//! A quorum tells a ledger that its messages were applied, so that it prunes them undelivered.

use std::net::Ipv4Addr;

use tidewater_deploy::{Shape, Topology};
use tidewater_ledger_client::Client;
use tidewater_ledger_state::{AccountId, Action, Payload, SendRequest, Transaction};
use tidewater_protocol::*;

use crate::colluding_validators::ColludingValidators;
use crate::cut::Cut;
use crate::driver::{OPENING_BALANCE, Workspace, eur, eventually};
use crate::pay;

/// Notices of 16,000 bytes that fill a 32 MiB file of a lane, which is the least that is ever pruned.
const NOTICES: u64 = 2400;

/// Sends that many notices from ledger 1, and waits until they are final.
fn fill(workspace: &Workspace, destination: u16, nonce: &mut u64) {
    let (dir, runtime) = (workspace.network_dir(), tokio::runtime::Runtime::new().unwrap());
    let key = dir.faucet().unwrap().key(LedgerId(1), 1);
    let payload = Payload::Notice { text: vec![7; 16_000].into() };
    let (destination, to) = (LedgerId(destination), AccountId(2));
    let notices = vec![SendRequest { destination, to: to.into(), expires_ms: None, payload }; 12];
    runtime.block_on(async {
        let client = Client::new(dir.network(), dir.dialer());
        for _ in 0..NOTICES / 12 {
            let (network, action) = (dir.network().id(), Action::Send(notices.clone()));
            let sent = Transaction::sign(network, LedgerId(1), AccountId(1), *nonce, action, &key);
            client.send(sent.unwrap()).await.unwrap();
            *nonce += 1;
        }
    });
}

#[test]
fn messages_under_a_forged_acknowledgement_outlive_the_retention_and_arrive_after_a_recovery() {
    let workspace = &Workspace::new();
    let shape = Shape { ledgers: 3, replicas: 4, validators: 4, relayers: 1, accounts: 300 };
    let mut topology = Topology::local(shape, Ipv4Addr::LOCALHOST.into()).unwrap();
    (topology.retention_s, topology.parameters.snapshot_ms) = (Some(1), 500);
    topology.keep_bytes = Some(0);
    (topology.parameters.recovery_delay_ms, topology.parameters.limits.bytes_per_s) = (0, 64 << 20);
    tidewater_deploy::init(&topology, &workspace.path(".tidewater")).unwrap();
    let _up = workspace.up("");
    let _cut = Cut::of(workspace, "");
    workspace.run("nodes stop relayer/0");
    let (colluders, nonce) = (ColludingValidators::of(workspace), &mut 0);
    pay(workspace, 1, 0, 10, "");
    fill(workspace, 0, nonce);

    // The root is the true one, which must be that of a checkpoint. A dispute names nobody, so it does
    // not make ledger 1 keep its whole history for a day.
    eventually(|| colluders.header_of(1).outbound[0].size == 1 + NOTICES);
    std::thread::sleep(std::time::Duration::from_secs(1));
    let truth = colluders.truth();
    let mut forged = truth.clone();
    forged.edit_rows(|rows| rows.applied[1] = colluders.header_of(1).outbound[0]);
    let (certificate, header) = (colluders.certify(&forged), colluders.header_at(truth.height));
    let genesis = workspace.network_dir().network().genesis().clone();
    let committee = Some(&genesis.committee);
    let dispute = Evidence::find(&genesis, certificate.clone(), header, committee, &[]).unwrap().0;
    colluders.show_until_accepted(&Submission::Acknowledgement(certificate.narrowed(LedgerId(1))));
    let mut outlive_the_retention = || {
        let now = colluders.header_of(1).height;
        eventually(|| {
            fill(workspace, 2, nonce);
            colluders.has_pruned(1, now)
        });
    };
    // Until the lane freezes, nothing but the lack of a signed header keeps the messages.
    outlive_the_retention();
    colluders.show_until_accepted(&Submission::Evidence(dispute));
    workspace.wait_for("lanes", "/lanes/0/frozen", true);
    colluders.recover(workspace, &genesis.committee, Epoch(0));
    workspace.wait_for("lanes", "/lanes/0/frozen", false);
    outlive_the_retention();

    workspace.run("nodes start relayer/0");
    workspace.wait_for("balance 0/5", "/balances/EUR", eur(OPENING_BALANCE + 10));
}
