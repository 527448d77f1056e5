//! Guilty validators answer each question about their committee with one more valid change.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tidewater_aggregator::{Reply, Request};
use tidewater_connector::pb::{RotationMessage, rotation_server};
use tidewater_net::tonic::{self, Response, Status, service::Routes};
use tidewater_net::{async_trait, keyfile, listen, serve};
use tidewater_protocol::*;

use crate::THREE_LEDGERS;
use crate::byzantine_quorum::Quorum;
use crate::driver::{Workspace, eventually};

struct Decider {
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
        let Request { epoch, .. } = Request::from_bytes(request.into_inner().message).unwrap();
        self.asked.fetch_max(epoch.0 + 1, Ordering::Relaxed);
        let Genesis { network, committee, addresses, .. } = &*self.genesis;
        let change = self.founders.decide(*network, epoch, committee, addresses.clone());
        Ok(Response::new(RotationMessage { message: Reply::Decided(change).to_bytes() }))
    }
}

#[test]
fn a_relayer_takes_no_second_change_until_a_ledger_has_carried_out_the_first() {
    let workspace = &Workspace::new();
    let _up = workspace.up(THREE_LEDGERS);
    workspace.run("nodes stop validator/0..3 ledger/0/0..3 ledger/1/0..3 ledger/2/0..3");
    let (genesis, asked) =
        (workspace.network_dir().network().genesis().clone(), Arc::<AtomicU64>::default());
    let address = genesis.addresses.validators[0].endpoint.parse().unwrap();
    let key = workspace.path(".tidewater/hosts/local/keys/validator-0.identity.key");
    let key = keyfile::read_signing_key(&key).unwrap();
    let decider =
        Decider { founders: Quorum::of_founders(workspace), genesis, asked: asked.clone() };
    let routes = Routes::new(rotation_server::RotationServer::new(decider));
    let runtime = tokio::runtime::Runtime::new().unwrap();
    runtime.spawn(async move { serve(listen(address).unwrap(), &key, routes).await });

    eventually(|| asked.load(Ordering::Relaxed) > 0);
    std::thread::sleep(Duration::from_secs(3));
    assert_eq!(asked.load(Ordering::Relaxed), 1);
    workspace.run("nodes start validator/1..3 ledger/2/0..3");
    eventually(|| asked.load(Ordering::Relaxed) > 1);
}
