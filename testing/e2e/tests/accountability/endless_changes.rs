//! Guilty validators answer each question about their committee with one more valid change.

use std::collections::HashSet;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tidewater_aggregator::{Reply, Request};
use tidewater_connector::pb::{RotationMessage, rotation_server};
use tidewater_net::tonic::{self, Response, Status, service::Routes};
use tidewater_net::{Caller, async_trait, keyfile, listen, serve};
use tidewater_protocol::*;
use tokio::runtime::Runtime;

use crate::THREE_LEDGERS;
use crate::byzantine_quorum::Quorum;
use crate::driver::{Workspace, eventually, holds_in_time};

/// Whom the guilty validator answers.
#[derive(Clone, Copy, PartialEq)]
enum Answers {
    Everybody,
    /// Only a caller that asks again on one connection, as a relayer does to extend its chain. A search
    /// for revised keys asks once, and begins by a timer when replicas have been unreachable for a while.
    Polls,
}

struct Decider {
    answers: Answers,
    connections: Mutex<HashSet<u64>>,
    founders: Quorum,
    genesis: Arc<Genesis>,
    /// How many epochs it has been asked to end.
    asked: Arc<AtomicU64>,
}

#[async_trait]
impl rotation_server::Rotation for Decider {
    async fn exchange(
        &self,
        request: tonic::Request<RotationMessage>,
    ) -> Result<Response<RotationMessage>, Status> {
        let is_first =
            self.connections.lock().unwrap().insert(Caller::of(&request).unwrap().connection);
        if is_first && self.answers == Answers::Polls {
            return Err(Status::unavailable("ask again"));
        }
        let Request { epoch, .. } = Request::from_bytes(request.into_inner().message).unwrap();
        self.asked.fetch_max(epoch.0 + 1, Ordering::Relaxed);
        let Genesis { network, committee, addresses, .. } = &*self.genesis;
        let change = self.founders.decide(*network, epoch, committee, addresses.clone());
        Ok(Response::new(RotationMessage { message: Reply::Decided(change).to_bytes() }))
    }
}

/// Stops every ledger and validator, and serves in validator 0's place for as long as the runtime lives.
fn decide_without_end(workspace: &Workspace, answers: Answers) -> (Runtime, Arc<AtomicU64>) {
    workspace.run("nodes stop validator/0..3 ledger/0/0..3 ledger/1/0..3 ledger/2/0..3");
    let (genesis, asked) =
        (workspace.network_dir().network().genesis().clone(), Arc::<AtomicU64>::default());
    let address = genesis.addresses.validators[0].endpoint.parse().unwrap();
    let key = workspace.path(".tidewater/hosts/local/keys/validator-0.identity.key");
    let key = keyfile::read_signing_key(&key).unwrap();
    let (founders, connections) = (Quorum::of_founders(workspace), Mutex::default());
    let decider = Decider { answers, connections, founders, genesis, asked: asked.clone() };
    let routes = Routes::new(rotation_server::RotationServer::new(decider));
    let runtime = Runtime::new().unwrap();
    runtime.spawn(async move { serve(listen(address).unwrap(), &key, routes).await });
    (runtime, asked)
}

#[test]
fn a_relayer_takes_no_second_change_until_a_ledger_has_carried_out_the_first() {
    let workspace = &Workspace::new();
    let _up = workspace.up(THREE_LEDGERS);
    let (_runtime, asked) = decide_without_end(workspace, Answers::Polls);

    eventually(|| asked.load(Ordering::Relaxed) > 0);
    // Three seconds, and one more for the poll that is turned away.
    std::thread::sleep(Duration::from_secs(4));
    assert_eq!(asked.load(Ordering::Relaxed), 1);
    workspace.run("nodes start validator/1..3 ledger/2/0..3");
    eventually(|| asked.load(Ordering::Relaxed) > 1);
}

#[test]
#[should_panic(expected = "the search went on")]
fn guilty_validators_cannot_prolong_a_search_for_revised_keys() {
    let workspace = &Workspace::new();
    let _up = workspace.up(THREE_LEDGERS);
    workspace.run("nodes stop relayer/0");
    let (_runtime, asked) = decide_without_end(workspace, Answers::Everybody);
    // It has then reached no replica, so it searches.
    workspace.run("nodes start relayer/0");
    assert!(!holds_in_time(|| asked.load(Ordering::Relaxed) > 10), "the search went on");
}
