//! Guilty validators answer each question about their committee with one more valid change.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tidewater_aggregator::rotation_client::MOST_CHANGES_AHEAD;
use tidewater_aggregator::{Reply, Request, follow_keys};
use tidewater_connector::pb::{RotationMessage, rotation_server};
use tidewater_net::tonic::{self, Response, Status, service::Routes};
use tidewater_net::{async_trait, keyfile, listen, serve};
use tidewater_protocol::*;
use tokio::runtime::Runtime;

use crate::THREE_LEDGERS;
use crate::byzantine_quorum::Quorum;
use crate::driver::{Workspace, eventually, holds_in_time};

/// What the guilty validator has been asked.
#[derive(Default)]
struct Asked {
    /// How many epochs it has been asked to end.
    epochs: AtomicU64,
    /// How often it has been asked to end epoch 2, which each search for changes does once.
    readings: AtomicU64,
}

struct Decider {
    founders: Quorum,
    genesis: Arc<Genesis>,
    asked: Arc<Asked>,
}

#[async_trait]
impl rotation_server::Rotation for Decider {
    async fn exchange(
        &self,
        request: tonic::Request<RotationMessage>,
    ) -> Result<Response<RotationMessage>, Status> {
        let Request { epoch, .. } = Request::from_bytes(request.into_inner().message).unwrap();
        self.asked.epochs.fetch_max(epoch.0 + 1, Ordering::Relaxed);
        self.asked.readings.fetch_add((epoch == Epoch(2)).into(), Ordering::Relaxed);
        let Genesis { network, committee, addresses, .. } = &*self.genesis;
        let change = self.founders.decide(*network, epoch, committee, addresses.clone());
        Ok(Response::new(RotationMessage { message: Reply::Decided(change).to_bytes() }))
    }
}

/// Stops every ledger and validator, and serves in validator 0's place for as long as the runtime lives.
fn decide_without_end(workspace: &Workspace) -> (Runtime, Arc<Asked>) {
    workspace.run("nodes stop validator/0..3 ledger/0/0..3 ledger/1/0..3 ledger/2/0..3");
    let (genesis, asked) =
        (workspace.network_dir().network().genesis().clone(), Arc::<Asked>::default());
    let address = genesis.addresses.validators[0].endpoint.parse().unwrap();
    let key = workspace.path(".tidewater/hosts/local/keys/validator-0.identity.key");
    let key = keyfile::read_signing_key(&key).unwrap();
    let decider =
        Decider { founders: Quorum::of_founders(workspace), genesis, asked: asked.clone() };
    let routes = Routes::new(rotation_server::RotationServer::new(decider));
    let runtime = Runtime::new().unwrap();
    runtime.spawn(async move { serve(listen(address).unwrap(), &key, routes).await });
    (runtime, asked)
}

#[test]
fn a_relayer_takes_no_second_change_until_a_ledger_has_carried_out_the_first() {
    let workspace = &Workspace::new();
    let _up = workspace.up(THREE_LEDGERS);
    let (_runtime, asked) = decide_without_end(workspace);
    let epoch = || workspace.metric("relayer/0", "relayer_epoch");

    eventually(|| epoch() > Some(0));
    // No ledger answers, so it searches for other ledgers and for revised keys, but on copies of its chain.
    eventually(|| asked.epochs.load(Ordering::Relaxed) > MOST_CHANGES_AHEAD);
    std::thread::sleep(Duration::from_secs(3));
    assert_eq!(epoch(), Some(1));
    assert!(asked.epochs.load(Ordering::Relaxed) <= 1 + MOST_CHANGES_AHEAD);
    workspace.run("nodes start validator/1..3 ledger/2/0..3");
    eventually(|| epoch() > Some(1));
}

#[test]
fn guilty_validators_cannot_prolong_a_search_for_revised_keys() {
    let workspace = &Workspace::new();
    let _up = workspace.up(THREE_LEDGERS);
    workspace.run("nodes stop relayer/0");
    let (runtime, asked) = decide_without_end(workspace);
    let (_entered, dir) = (runtime.enter(), workspace.network_dir());
    follow_keys(dir.network(), dir.dialer());

    let search_until = |claim: &dyn Fn() -> bool| {
        holds_in_time(|| {
            dir.network().doubt_keys();
            claim()
        })
    };
    assert!(search_until(&|| asked.epochs.load(Ordering::Relaxed) >= MOST_CHANGES_AHEAD));
    let readings = asked.readings.load(Ordering::Relaxed);
    assert!(
        search_until(&|| asked.readings.load(Ordering::Relaxed) > readings),
        "the search went on"
    );
    assert_eq!(asked.epochs.load(Ordering::Relaxed), MOST_CHANGES_AHEAD);
}
