//! The replica's gRPC services: `Ledger` for clients, which `ledger.proto` documents, and
//! [`RelayService`] for validators and relayers.
//!
//! They show nothing until the replica has caught up, and then only what is sealed. Every read of the
//! state or the disk is charged to its caller's quota.

mod blocking;
mod blocks;
pub mod diagnostics;
mod lookup;
mod notices;
mod reply_queue;
mod state;
mod submit;

use std::sync::Arc;

use futures::stream::BoxStream;
use tidewater_ledger_rpc::pb::{
    self,
    ledger_server::{Ledger, LedgerServer},
    relay_server::RelayServer,
};
use tidewater_ledger_store::Lookup;
use tidewater_net::tonic::{Request, Response, Status, Streaming, service::Routes};
use tidewater_net::{MAX_MESSAGE, async_trait};
use tidewater_server::RelayService;
use tidewater_server::rpc::{Connection, Frontend, to_status};

use crate::relay_server::found;
use crate::replica::Replica;
use blocks::Blocks;
use lookup::{Pages, Provers};

type Answer<T> = Result<T, Status>;
type Reply<T> = Answer<Response<T>>;
type Frames<T> = BoxStream<'static, Answer<T>>;

/// The `Ledger` service of one replica. Cloning is cheap.
#[derive(Clone)]
pub struct Api(Arc<RpcState>);

struct RpcState {
    replica: Replica,
    frontend: Arc<Frontend<Replica>>,
    pages: Pages,
    provers: Provers,
    blocks: Blocks,
}

/// Returns the routes to both services of `replica`. Call it inside a tokio runtime.
pub fn service(replica: Replica) -> Routes {
    let (api, relay) = Api::start(replica);
    Routes::new(LedgerServer::new(api).max_decoding_message_size(MAX_MESSAGE))
        .add_service(RelayServer::new(relay).max_decoding_message_size(MAX_MESSAGE))
}

impl Api {
    /// Creates both services, and spawns the tasks that feed their streams.
    pub fn start(replica: Replica) -> (Self, RelayService<Replica>) {
        let frontend = Frontend::new(replica.clone());
        let relay = RelayService::start(frontend.clone(), replica.intake.clone());
        let (pages, provers, blocks) = Default::default();
        let state = Arc::new(RpcState { replica, frontend, pages, provers, blocks });
        tokio::spawn(state.clone().publish_blocks());
        (Self(state), relay)
    }
}

/// Turns a missing value into a status code, for replies that have no `Held` field.
fn here<T>(lookup: Lookup<T>) -> Answer<T> {
    found(lookup).map_err(to_status)
}

#[async_trait]
impl Ledger for Api {
    type SubmitTransactionsStream = Frames<pb::Declines>;
    type FollowStream = Frames<pb::FinalBlock>;

    async fn submit_transactions(
        &self,
        request: Request<Streaming<pb::Transactions>>,
    ) -> Reply<Self::SubmitTransactionsStream> {
        let (visitor, batches) = self.0.frontend.accept(request)?;
        self.0.clone().submit(visitor, batches).map(Response::new)
    }

    async fn follow(&self, request: Request<pb::FollowRequest>) -> Reply<Self::FollowStream> {
        let (visitor, request) = self.0.frontend.accept(request)?;
        self.0.clone().follow(visitor, request).map(Response::new)
    }

    async fn lookup(&self, request: Request<pb::LookupRequest>) -> Reply<pb::LookupReply> {
        let (visitor, request) = self.0.frontend.accept(request)?;
        self.0.lookup(&visitor, request).await.map(Response::new)
    }

    async fn account(&self, request: Request<pb::AccountRequest>) -> Reply<pb::AccountReply> {
        let (visitor, request) = self.0.frontend.accept(request)?;
        self.0.account(&visitor, request).await.map(Response::new)
    }

    async fn balances(&self, request: Request<pb::BalancesRequest>) -> Reply<pb::BalancesReply> {
        let (visitor, request) = self.0.frontend.accept(request)?;
        self.0.balances(&visitor, request).await.map(Response::new)
    }

    async fn contract(&self, request: Request<pb::ContractRequest>) -> Reply<pb::ContractReply> {
        let (visitor, request) = self.0.frontend.accept(request)?;
        self.0.contract(&visitor, request).await.map(Response::new)
    }

    async fn notices(&self, request: Request<pb::NoticesRequest>) -> Reply<pb::NoticesReply> {
        let (visitor, request) = self.0.frontend.accept(request)?;
        self.0.notices(&visitor, request).await.map(Response::new)
    }
}
