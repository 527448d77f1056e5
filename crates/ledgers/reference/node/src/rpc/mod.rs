//! The replica's public `Ledger` service; `ledger.proto` documents each call.
//!
//! Promises to show nothing until the replica has caught up, and then only what is sealed.
//! It takes deliveries before that, so a ledger that comes back finds its backlog waiting.
//! Live streams share frames that are encoded once. Whatever reads the disk or the books runs
//! within its caller's quota.

mod blocking;
mod blocks;
#[path = "../api/checkpoints.rs"]
mod checkpoints;
mod connection;
pub mod diagnostics;
#[path = "../api/history.rs"]
mod history;
#[path = "../api/inbound.rs"]
mod inbound;
#[path = "../api/intake.rs"]
mod intake;
#[path = "../api/lanes.rs"]
mod lanes;
#[path = "../api/limits.rs"]
mod limits;
#[path = "../api/live.rs"]
mod live;
mod notices;
mod state;

use std::sync::Arc;

use futures::stream::BoxStream;
use tidewater_ledger_rpc::pb::{
    self,
    ledger_server::{Ledger, LedgerServer},
    relay_server::{Relay, RelayServer},
};
use tidewater_ledger_store::Lookup;
use tidewater_net::tonic::{Request, Response, Status, Streaming, service::Routes};
use tidewater_net::{Caller, MAX_MESSAGE, async_trait};
use tidewater_protocol::{Encode, LedgerId};
use tokio::sync::watch;

use crate::{Replica, Sealed};
use blocks::Blocks;
use checkpoints::Checkpoints;
use connection::{Connection, Connections};
use history::{Pages, Provers};
use inbound::Inbound;

type Answer<T> = Result<T, Status>;
type Reply<T> = Answer<Response<T>>;
type Frames<T> = BoxStream<'static, Answer<T>>;

/// The service of one replica. Cloning is cheap.
#[derive(Clone)]
pub struct Api(Arc<RpcState>);

struct RpcState {
    replica: Replica,
    tip: watch::Receiver<Option<Arc<Sealed>>>,
    visitors: Connections,
    /// The same replica, with the public's own permits for checking submissions.
    for_public: Replica,
    pages: Pages,
    provers: Provers,
    blocks: Blocks,
    checkpoints: Checkpoints,
    inbound: Inbound,
}

/// The service of `replica`, ready to be routed to. Call it inside a tokio runtime.
pub fn service(replica: Replica) -> Routes {
    let api = Api::start(replica);
    Routes::new(LedgerServer::new(api.clone()).max_decoding_message_size(MAX_MESSAGE))
        .add_service(RelayServer::new(api).max_decoding_message_size(MAX_MESSAGE))
}

impl Api {
    /// Starts the tasks that feed the live streams.
    pub fn start(replica: Replica) -> Self {
        let parts = Arc::new(RpcState {
            tip: replica.tip(),
            for_public: replica.for_public(),
            replica,
            visitors: Connections::default(),
            pages: Pages::default(),
            provers: Provers::default(),
            blocks: Blocks::default(),
            checkpoints: Checkpoints::default(),
            inbound: Inbound::default(),
        });
        tokio::spawn(parts.clone().publish_checkpoints());
        tokio::spawn(parts.clone().publish_outcomes());
        let batching = parts.clone();
        tokio::spawn(async move { batching.inbound.send_batches().await });
        Self(parts)
    }

    /// Who is asking, and what, if this replica is fit to answer.
    fn greet<T>(&self, request: Request<T>) -> Answer<(Arc<Connection>, T)> {
        self.0.tip()?;
        Ok((self.0.visitors.of(&request), request.into_inner()))
    }
}

impl RpcState {
    fn tip(&self) -> Answer<Arc<Sealed>> {
        self.tip.borrow().clone().ok_or_else(behind)
    }

    /// The ledger with this number, if there is a lane to it and from it.
    fn other_ledger(&self, number: u32) -> Answer<LedgerId> {
        let charter = self.replica.charter();
        let mut others = charter.genesis.ledger_ids().filter(|ledger| *ledger != charter.ledger);
        let other = others.find(|ledger| u32::from(ledger.0) == number);
        other.ok_or_else(|| {
            Status::invalid_argument(format!(
                "ledger {} has no lane with ledger {number}",
                charter.ledger
            ))
        })
    }
}

fn behind() -> Status {
    Status::unavailable("this replica is catching up; ask another")
}

/// For replies that have no `Held` field of their own.
fn here<T>(held: Lookup<T>) -> Answer<T> {
    match held {
        Lookup::Found(value) => Ok(value),
        Lookup::Pruned => Err(Status::not_found("it is older than what this replica keeps")),
        Lookup::NotYet => Err(Status::out_of_range("this replica has not come that far")),
    }
}

#[async_trait]
impl Ledger for Api {
    type SubmitTransactionsStream = Frames<pb::Declines>;
    type FollowStream = Frames<pb::FinalBlock>;

    async fn submit_transactions(
        &self,
        request: Request<Streaming<pb::Transactions>>,
    ) -> Reply<Self::SubmitTransactionsStream> {
        let (visitor, batches) = self.greet(request)?;
        self.0.clone().submit(visitor, batches).map(Response::new)
    }

    async fn follow(&self, request: Request<pb::FollowRequest>) -> Reply<Self::FollowStream> {
        let (visitor, request) = self.greet(request)?;
        self.0.clone().follow(visitor, request).map(Response::new)
    }

    async fn lookup(&self, request: Request<pb::LookupRequest>) -> Reply<pb::LookupReply> {
        let (visitor, request) = self.greet(request)?;
        self.0.lookup(&visitor, request).await.map(Response::new)
    }

    async fn account(&self, request: Request<pb::AccountRequest>) -> Reply<pb::AccountReply> {
        let (visitor, request) = self.greet(request)?;
        self.0.account(&visitor, request).await.map(Response::new)
    }

    async fn balances(&self, request: Request<pb::BalancesRequest>) -> Reply<pb::BalancesReply> {
        let (visitor, request) = self.greet(request)?;
        self.0.balances(&visitor, request).await.map(Response::new)
    }

    async fn contract(&self, request: Request<pb::ContractRequest>) -> Reply<pb::ContractReply> {
        let (visitor, request) = self.greet(request)?;
        self.0.contract(&visitor, request).await.map(Response::new)
    }

    async fn notices(&self, request: Request<pb::NoticesRequest>) -> Reply<pb::NoticesReply> {
        let (visitor, request) = self.greet(request)?;
        self.0.notices(&visitor, request).await.map(Response::new)
    }
}

#[async_trait]
impl Relay for Api {
    type CheckpointsStream = Frames<pb::CheckpointUpdate>;
    type SubmitStream = Frames<pb::SubmitReply>;
    type InboundStream = Frames<pb::InboundUpdate>;

    async fn latest_header(&self, _: Request<pb::LatestHeaderRequest>) -> Reply<pb::HeaderReply> {
        self.0.tip()?;
        let signed = self.0.replica.progress.executed().height;
        self.0.sealed_through(signed).await?;
        Ok(Response::new(pb::HeaderReply { finality: self.0.tip()?.finality.proof().to_bytes() }))
    }

    async fn status(&self, _: Request<pb::StatusRequest>) -> Reply<pb::StatusReply> {
        self.0.status().map(Response::new)
    }

    async fn checkpoints(
        &self,
        request: Request<pb::CheckpointsRequest>,
    ) -> Reply<Self::CheckpointsStream> {
        let (_, request) = self.greet(request)?;
        Ok(Response::new(self.0.checkpoints.subscribe(request.with_messages)))
    }

    async fn header_at(&self, request: Request<pb::HeaderAtRequest>) -> Reply<pb::HeaderReply> {
        let (visitor, request) = self.greet(request)?;
        self.0.header_at(&visitor, request).await.map(Response::new)
    }

    async fn consistency(
        &self,
        request: Request<pb::ConsistencyRequest>,
    ) -> Reply<pb::ConsistencyReply> {
        let (visitor, request) = self.greet(request)?;
        self.0.consistency(&visitor, request).await.map(Response::new)
    }

    async fn read_messages(
        &self,
        request: Request<pb::ReadMessagesRequest>,
    ) -> Reply<pb::ReadMessagesReply> {
        let (visitor, request) = self.greet(request)?;
        self.0.read(&visitor, request).await.map(Response::new)
    }

    async fn handovers(&self, request: Request<pb::HandoversRequest>) -> Reply<pb::HandoversReply> {
        let (visitor, request) = self.greet(request)?;
        self.0.handovers(&visitor, request).await.map(Response::new)
    }

    async fn submit(
        &self,
        request: Request<Streaming<pb::SubmitRequest>>,
    ) -> Reply<Self::SubmitStream> {
        let visitor = self.0.visitors.of(&request);
        self.0.clone().relay(visitor, request.into_inner()).map(Response::new)
    }

    async fn inbound(&self, request: Request<pb::InboundRequest>) -> Reply<Self::InboundStream> {
        let (_, request) = self.greet(request)?;
        Ok(Response::new(self.0.inbound(&request)))
    }

    async fn claim(&self, request: Request<pb::ClaimRequest>) -> Reply<pb::ClaimReply> {
        if !self.0.replica.knows_its_lanes() || self.0.replica.is_lagging() {
            return Err(behind());
        }
        let relayer = Caller::of(&request).and_then(Caller::listed_key);
        let pb::ClaimRequest { source, size } = request.into_inner();
        let granted = self.0.replica.claim(self.0.other_ledger(source)?, size, relayer);
        Ok(Response::new(pb::ClaimReply { granted: granted.map(Into::into) }))
    }

    async fn limits(&self, request: Request<pb::LimitsRequest>) -> Reply<pb::LimitsReply> {
        let (visitor, _) = self.greet(request)?;
        self.0.limits(&visitor).await.map(Response::new)
    }

    async fn trusted_certificates(
        &self,
        request: Request<pb::TrustedCertificatesRequest>,
    ) -> Reply<pb::TrustedCertificatesReply> {
        let (visitor, request) = self.greet(request)?;
        self.0.trusted_certificates(&visitor, request).await.map(Response::new)
    }

    async fn chain_link(
        &self,
        request: Request<pb::ChainLinkRequest>,
    ) -> Reply<pb::ChainLinkReply> {
        let (visitor, request) = self.greet(request)?;
        self.0.chain_link(&visitor, request).await.map(Response::new)
    }

    async fn evidence(&self, request: Request<pb::EvidenceRequest>) -> Reply<pb::EvidenceReply> {
        let (visitor, request) = self.greet(request)?;
        self.0.evidence(&visitor, request).await.map(Response::new)
    }
}
