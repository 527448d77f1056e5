//! [`RelayService`], which routes each call of `relay.proto` to its handler.

use std::sync::Arc;

use futures::StreamExt;
use futures::stream::BoxStream;
use tidewater_connector::chosen_sources;
use tidewater_connector::pb::{self, relay_server::Relay};
use tidewater_net::tonic::{Request, Response, Status, Streaming};
use tidewater_net::{Caller, Scope, async_trait};
use tidewater_protocol::Sequence;
use tokio_stream::wrappers::ReceiverStream;

use super::checkpoints::CheckpointPublisher;
use super::frontend::{Frontend, catching_up};
use super::inbound::{InboundPublisher, with_time};
use super::submit::SubmitStream;
use crate::intake::Intake;
use crate::ledger::FinalChain;
use crate::runtime::Runtime;

type Reply<T> = Result<Response<T>, Status>;
type Replies<T> = BoxStream<'static, Result<T, Status>>;

/// The `Relay` service of one replica. Cloning is cheap.
#[derive(Clone)]
pub struct RelayService<L: FinalChain> {
    frontend: Arc<Frontend<L>>,
    listed_intake: Arc<Intake>,
    /// The intake for unauthenticated clients, so that they share no queue with a listed key.
    public_intake: Arc<Intake>,
    checkpoints: Arc<CheckpointPublisher>,
    inbound: Arc<InboundPublisher>,
}

impl<L: FinalChain> RelayService<L> {
    /// Creates the service, and spawns the tasks that feed its streams on the current tokio runtime.
    /// `intake` verifies the submissions of listed keys.
    pub fn start(frontend: Arc<Frontend<L>>, intake: Arc<Intake>) -> Self {
        Self {
            listed_intake: intake,
            public_intake: Arc::new(Intake::for_public()),
            checkpoints: CheckpointPublisher::start(frontend.ledger.clone()),
            inbound: InboundPublisher::start(frontend.ledger.clone()),
            frontend,
        }
    }
}

#[async_trait]
impl<L: FinalChain> Relay for RelayService<L> {
    type CheckpointsStream = Replies<pb::CheckpointUpdate>;
    type SubmitStream = Replies<pb::SubmitReply>;
    type InboundStream = Replies<pb::InboundUpdate>;

    async fn status(&self, _: Request<pb::StatusRequest>) -> Reply<pb::StatusReply> {
        let relayers = self.inbound.relayers() as u32;
        Ok(Response::new(pb::StatusReply { relayers, ..self.frontend.status().await? }))
    }

    async fn latest_header(
        &self,
        request: Request<pb::LatestHeaderRequest>,
    ) -> Reply<pb::HeaderReply> {
        self.frontend.tip()?;
        if request.get_ref().reads_chain {
            self.frontend.read_chain().await?;
        }
        self.frontend.latest_header().await.map(Response::new)
    }

    async fn checkpoints(
        &self,
        request: Request<pb::CheckpointsRequest>,
    ) -> Reply<Self::CheckpointsStream> {
        let (connection, request) = self.frontend.accept(Scope::Public, request)?;
        if request.compact && !request.with_messages {
            return Ok(Response::new(self.checkpoints.subscribe_compact().map(Ok).boxed()));
        }
        let frontend = self.frontend.clone();
        let rights = request.with_messages.then_some(move || frontend.rights(&connection));
        let named = Some(&request.destinations[..]).filter(|it| !it.is_empty());
        Ok(Response::new(
            self.checkpoints.subscribe(named.map(chosen_sources), rights).map(Ok).boxed(),
        ))
    }

    async fn inbound(&self, request: Request<pb::InboundRequest>) -> Reply<Self::InboundStream> {
        self.frontend.tip()?;
        let mut sources = chosen_sources(&request.get_ref().sources);
        sources.retain(|_| request.get_ref().with_certificates);
        let mut updates = self.inbound.subscribe(sources);
        if request.get_ref().with_time {
            updates = with_time(updates, self.frontend.ledger.clone());
        }
        Ok(Response::new(updates.map(Ok).boxed()))
    }

    async fn submit(
        &self,
        request: Request<Streaming<pb::SubmitRequest>>,
    ) -> Reply<Self::SubmitStream> {
        let connection = self.frontend.connections.of(&request);
        let intake = match &connection.address {
            Some(address) => self.public_intake.charged_to(address.cpu.clone()).into(),
            None => self.listed_intake.clone(),
        };
        let stream = SubmitStream { frontend: self.frontend.clone(), connection, intake };
        Ok(Response::new(ReceiverStream::new(stream.start(request.into_inner())?).boxed()))
    }

    async fn claim(&self, request: Request<pb::ClaimRequest>) -> Reply<pb::ClaimReply> {
        let ledger = &self.frontend.ledger;
        if !ledger.has_current_cursors() || ledger.is_lagging() {
            return Err(catching_up());
        }
        let relayer = Caller::of(&request).and_then(Caller::listed_key);
        let pb::ClaimRequest { source, size, max_messages } = request.into_inner();
        let (source, now) = (self.frontend.other_ledger(source)?, ledger.runtime().now());
        let granted =
            ledger.with_pool(|pool| pool.claim(now, source, Sequence(size), max_messages, relayer));
        Ok(Response::new(pb::ClaimReply { granted: granted.map(Into::into) }))
    }

    async fn limits(&self, request: Request<pb::LimitsRequest>) -> Reply<pb::LimitsReply> {
        // The handler authorizes each ledger that the request names.
        let (connection, request) = self.frontend.accept(Scope::Public, request)?;
        self.frontend.limits(&connection, request).await.map(Response::new)
    }

    async fn header_at(&self, request: Request<pb::HeaderAtRequest>) -> Reply<pb::HeaderReply> {
        let (connection, request) = self.frontend.accept(Scope::Public, request)?;
        self.frontend.header_at(&connection, request).await.map(Response::new)
    }

    async fn consistency(
        &self,
        request: Request<pb::ConsistencyRequest>,
    ) -> Reply<pb::ConsistencyReply> {
        let (connection, request) = self.frontend.accept(Scope::Public, request)?;
        self.frontend.consistency(&connection, request).await.map(Response::new)
    }

    async fn read_messages(
        &self,
        request: Request<pb::ReadMessagesRequest>,
    ) -> Reply<pb::ReadMessagesReply> {
        let scope = match request.get_ref().destination {
            // The ledger's own id names its trail, which holds only digests, and which evidence needs.
            own if own == u32::from(self.frontend.ledger.id().0) => Scope::Public,
            other => Scope::MessagesTo(self.frontend.peer(other)?),
        };
        let (connection, request) = self.frontend.accept(scope, request)?;
        self.frontend.read_messages(&connection, request).await.map(Response::new)
    }

    async fn read_lanes(
        &self,
        request: Request<pb::ReadLanesRequest>,
    ) -> Reply<pb::ReadLanesReply> {
        // The handler authorizes each lane that the request names.
        let (connection, request) = self.frontend.accept(Scope::Public, request)?;
        self.frontend.read_lanes(&connection, request).await.map(Response::new)
    }

    async fn outcome(&self, request: Request<pb::OutcomeRequest>) -> Reply<pb::OutcomeReply> {
        let scope = Scope::LanesWith(self.frontend.peer(request.get_ref().destination)?);
        let (connection, request) = self.frontend.accept(scope, request)?;
        self.frontend.outcome(&connection, request).await.map(Response::new)
    }

    async fn handovers(&self, request: Request<pb::HandoversRequest>) -> Reply<pb::HandoversReply> {
        if request.get_ref().changes_only {
            return self.frontend.stored_changes(request).await.map(Response::new);
        }
        let (connection, request) = self.frontend.accept(Scope::Public, request)?;
        self.frontend.handovers(&connection, request).await.map(Response::new)
    }

    async fn evidence(&self, request: Request<pb::EvidenceRequest>) -> Reply<pb::EvidenceReply> {
        let (connection, request) = self.frontend.accept(Scope::Public, request)?;
        self.frontend.evidence(&connection, request).await.map(Response::new)
    }

    async fn trusted_certificates(
        &self,
        request: Request<pb::TrustedCertificatesRequest>,
    ) -> Reply<pb::TrustedCertificatesReply> {
        let (connection, request) = self.frontend.accept(Scope::Public, request)?;
        self.frontend.trusted_certificates(&connection, request).await.map(Response::new)
    }

    async fn past_certificates(
        &self,
        request: Request<pb::PastCertificatesRequest>,
    ) -> Reply<pb::PastCertificatesReply> {
        let (connection, request) = self.frontend.accept(Scope::Public, request)?;
        self.frontend.past_certificates(&connection, request).await.map(Response::new)
    }

    async fn chain_link(
        &self,
        request: Request<pb::ChainLinkRequest>,
    ) -> Reply<pb::ChainLinkReply> {
        let (connection, request) = self.frontend.accept(Scope::Public, request)?;
        self.frontend.chain_link(&connection, request).await.map(Response::new)
    }
}
