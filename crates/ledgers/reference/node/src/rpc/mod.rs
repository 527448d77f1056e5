//! The replica's gRPC services: `Ledger` for clients, which `ledger.proto` documents, and
//! [`RelayService`] for validators and relayers.
//!
//! They show nothing until the replica has caught up, and then only what is sealed. Every read of the
//! state or the disk is charged to its caller's quota.

mod blocks;
mod context;
pub mod diagnostics;
mod lookup;
mod notices;
mod receipt_cache;
mod reply_queue;
mod state;
mod submit;

use std::sync::Arc;

use tidewater_ledger_rpc::pb::{
    self,
    accounts_server::{Accounts, AccountsServer},
    ledger_server::{Ledger, LedgerServer},
    relay_server::RelayServer,
};

use tidewater_net::tonic::{Request, Response, Streaming, service::Routes};
use tidewater_net::{MAX_MESSAGE, Scope, async_trait};
use tidewater_server::RelayService;
use tidewater_server::rpc::{ArchiveService, Frontend, subscription};

use crate::replica::Replica;
use context::{ReplyStream, RpcResult, RpcState};

type Reply<T> = RpcResult<Response<T>>;

/// The `Ledger` service of one replica. Cloning is cheap.
#[derive(Clone)]
pub struct Api(Arc<RpcState>);

/// Returns the routes to the services of `replica`. Call it inside a tokio runtime.
pub fn service(replica: Replica) -> Routes {
    let (api, relay) = Api::start(replica);
    let archive = ArchiveService::start(api.0.frontend.clone());
    Routes::new(LedgerServer::new(api.clone()).max_decoding_message_size(MAX_MESSAGE))
        .add_service(AccountsServer::new(api))
        .add_service(archive)
        .add_service(RelayServer::new(relay).max_decoding_message_size(MAX_MESSAGE))
}

impl Api {
    /// Creates both services, and spawns the tasks that feed their streams.
    pub fn start(replica: Replica) -> (Self, RelayService<Replica>) {
        let frontend = Frontend::new(replica.clone(), replica.read_policy.clone());
        let relay = RelayService::start(frontend.clone(), replica.intake.clone());
        let (trees, provers) = Default::default();
        let blocks = tokio::sync::broadcast::Sender::new(subscription::BUFFER);
        let state = Arc::new(RpcState { replica, frontend, trees, provers, blocks });
        tokio::spawn(state.clone().publish_blocks());
        (Self(state), relay)
    }
}

#[async_trait]
impl Ledger for Api {
    type SubmitTransactionsStream = ReplyStream<pb::Declines>;
    type FollowStream = ReplyStream<pb::FinalBlock>;

    async fn submit_transactions(
        &self,
        request: Request<Streaming<pb::Transactions>>,
    ) -> Reply<Self::SubmitTransactionsStream> {
        let (connection, batches) = self.0.frontend.accept(Scope::Public, request)?;
        self.0.clone().submit(connection, batches).map(Response::new)
    }

    async fn follow(&self, request: Request<pb::FollowRequest>) -> Reply<Self::FollowStream> {
        let (connection, request, source) =
            self.0.frontend.accept_for_blocks(request.get_ref().or_lane_from, request)?;
        self.0.clone().follow(connection, request, source).map(Response::new)
    }

    async fn lookup(&self, request: Request<pb::LookupRequest>) -> Reply<pb::LookupReply> {
        let subject = self.0.subject(request.get_ref().subject.clone())?;
        let (connection, request) = self.0.frontend.accept(subject.scope(), request)?;
        self.0.lookup(&connection, subject, request).await.map(Response::new)
    }

    async fn account(&self, request: Request<pb::AccountRequest>) -> Reply<pb::AccountReply> {
        let (connection, request) = self.0.frontend.accept(Scope::Ledger, request)?;
        self.0.account(&connection, request).await.map(Response::new)
    }

    async fn balances(&self, request: Request<pb::BalancesRequest>) -> Reply<pb::BalancesReply> {
        let (connection, request) = self.0.frontend.accept(Scope::Ledger, request)?;
        self.0.balances(&connection, request).await.map(Response::new)
    }

    async fn contract(&self, request: Request<pb::ContractRequest>) -> Reply<pb::ContractReply> {
        let (connection, request) = self.0.frontend.accept(Scope::Ledger, request)?;
        self.0.contract(&connection, request).await.map(Response::new)
    }

    async fn notices(&self, request: Request<pb::NoticesRequest>) -> Reply<pb::NoticesReply> {
        let (connection, request) = self.0.frontend.accept(Scope::Ledger, request)?;
        self.0.notices(&connection, request).await.map(Response::new)
    }
}

#[async_trait]
impl Accounts for Api {
    async fn names(&self, request: Request<pb::NamesRequest>) -> Reply<pb::NamesReply> {
        let (connection, request) = self.0.frontend.accept(Scope::Ledger, request)?;
        self.0.names(&connection, request).await.map(Response::new)
    }
}
