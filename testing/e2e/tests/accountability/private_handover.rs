//! A Byzantine validator completes a handover's certificate in private, and a faulty replica shows
//! it to a validator that was down, as if the ledger held it.

use axum::Router;
use prost::Message;
use tidewater_connector::pb;
use tidewater_net::tonic::service::Routes;
use tidewater_net::{NodeName, keyfile, listen, serve};
use tidewater_protocol::{Encode, Epoch};

use crate::driver::{OPENING_BALANCE, SMALL, Workspace, eur, eventually};
use crate::stolen_keys::StolenKeys;
use crate::{pay, vote_key};

/// Takes the place of replica 0 of ledger 0, and answers every request for handovers with `reply`.
fn serve_handovers(workspace: &Workspace, attacker: &StolenKeys, reply: &pb::HandoversReply) {
    workspace.run("nodes stop ledger/0/0");
    let key = workspace.path(".tidewater/hosts/local/keys/ledger-0-0.identity.key");
    let key = keyfile::read_signing_key(&key).unwrap();
    let address = workspace.host().listen("ledger/0/0".parse().unwrap()).unwrap();
    let message = reply.encode_to_vec();
    let frame = [&[0][..], &(message.len() as u32).to_be_bytes(), &message].concat();
    let answer = ([("content-type", "application/grpc"), ("grpc-status", "0")], frame);
    let path = "/tidewater.v1.Relay/Handovers";
    let routes = Routes::from(Router::new().route(path, axum::routing::post(answer)));
    let _inside = attacker.runtime.enter();
    let listener = listen(address).unwrap();
    tokio::spawn(async move { serve(listener, &key, routes).await });
}

#[test]
fn a_validator_that_one_replica_shows_a_private_certificate_still_signs_the_handover() {
    let workspace = &Workspace::new();
    let _up = workspace.up(SMALL);
    pay(workspace, 0, 1, 1, "--wait");
    let genesis = workspace.network_dir().network().genesis().clone();
    let keys = [0, 1, 2].map(|it| keyfile::read_vote_key(&workspace.path(vote_key(it))).unwrap());
    let attacker = StolenKeys::new(workspace, genesis.committee.clone(), keys.into());

    // Validator 0 is Byzantine and falls silent, and validator 3 is down. Once 1 and 2 have signed
    // the handover, their keys add nothing to what validator 0 knows.
    workspace.run("nodes stop validator/0");
    workspace.run("nodes stop validator/3");
    let last = attacker.end_epoch(Epoch(0), &genesis.addresses);
    let has_signed =
        |validator, height| attacker.progress(validator).is_some_and(|it| it.signed >= height);
    let height = last.header().height.0;
    eventually(|| has_signed(1, height) && has_signed(2, height));
    pay(workspace, 0, 1, 10, "");
    let certified = vec![attacker.certify(&last).to_bytes()];
    let (awaited, awaited_next) =
        (vec![last.proof().to_bytes()], vec![genesis.committee.to_bytes()]);
    serve_handovers(
        workspace,
        &attacker,
        &pb::HandoversReply { certified, awaited, awaited_next, ..Default::default() },
    );

    // Validator 3 returns while two honest replicas are out of its reach, and begins the next epoch.
    let (host, victim) = (workspace.host(), NodeName::Validator(3));
    let config = std::fs::read(host.config(victim)).unwrap();
    let slow = ["ledger/0/1", "ledger/0/2"].map(|it| it.parse().unwrap());
    host.route(victim, ([127, 0, 0, 1], 1).into(), &slow).unwrap();
    workspace.run("nodes start validator/3");
    eventually(|| has_signed(3, height + 1));

    workspace.run("nodes stop validator/3");
    std::fs::write(host.config(victim), config).unwrap();
    workspace.run("nodes start validator/3");
    workspace.wait_for("balance 1/5", "/balances/EUR", eur(OPENING_BALANCE + 11));
    workspace.wait_for("committee show", "/ledgers/0/outstanding", serde_json::json!([]));
}
