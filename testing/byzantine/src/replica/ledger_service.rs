//! The public gRPC service of a Byzantine replica that lies, censors or answers slowly.

use futures::{StreamExt, TryStreamExt, stream::BoxStream};
use tidewater_connector::pb::relay_server::{Relay, RelayServer};
use tidewater_ledger_node::Replica;
use tidewater_ledger_node::hooks::Api;
use tidewater_ledger_rpc::pb::{
    self,
    ledger_server::{Ledger, LedgerServer},
};
use tidewater_net::tonic::{Request, Response, Status, Streaming, service::Routes};
use tidewater_net::{MAX_MESSAGE, async_trait};
use tidewater_server::RelayService;

use super::censor::Censor;
use super::lie::{Falsifier, Falsify};
use super::starve::Starver;

pub type Frames<T> = BoxStream<'static, Result<T, Status>>;
type Reply<T> = Result<Response<T>, Status>;

#[derive(Clone)]
#[expect(clippy::large_enum_variant, reason = "an attacker has only one")]
pub enum ServiceBehaviour {
    Liar(Falsifier),
    Censor(Censor),
    Starver(Starver),
}

impl ServiceBehaviour {
    pub fn serving(self, replica: Replica) -> Routes {
        let (api, relay) = Api::start(replica);
        let service = LedgerService { api, relay, behaviour: self };
        Routes::new(LedgerServer::new(service.clone()).max_decoding_message_size(MAX_MESSAGE))
            .add_service(RelayServer::new(service).max_decoding_message_size(MAX_MESSAGE))
    }

    fn says<T: Falsify>(&self, mut truth: T) -> T {
        if let Self::Liar(falsifier) = self {
            falsifier.retell(&mut truth);
        }
        truth
    }

    fn streams<T: Falsify + Send + 'static>(&self, truths: Reply<Frames<T>>) -> Reply<Frames<T>> {
        let behaviour = self.clone();
        Ok(truths?.map(|truths| truths.map_ok(move |truth| behaviour.says(truth)).boxed()))
    }
}

#[derive(Clone)]
struct LedgerService {
    api: Api,
    relay: RelayService<Replica>,
    behaviour: ServiceBehaviour,
}

macro_rules! retold {
    (ledger { $($ledger_call:ident($request:ty) -> $reply:ty;)+ }
     relay { $($call:ident($question:ty) -> $answer:ty;)+ }) => {
        #[async_trait]
        impl Ledger for LedgerService {
            type SubmitTransactionsStream = Frames<pb::Declines>;
            type FollowStream = Frames<pb::FinalBlock>;

            async fn submit_transactions(
                &self,
                request: Request<Streaming<pb::Transactions>>,
            ) -> Reply<Self::SubmitTransactionsStream> {
                Ok(Response::new(match &self.behaviour {
                    ServiceBehaviour::Censor(censor) => censor.swallow_transactions(request.into_inner()),
                    ServiceBehaviour::Liar(falsifier) => falsifier.decline_all(request.into_inner()),
                    ServiceBehaviour::Starver(_) => self.api.submit_transactions(request).await?.into_inner(),
                }))
            }

            async fn follow(&self, request: Request<pb::FollowRequest>) -> Reply<Self::FollowStream> {
                self.behaviour.streams(self.api.follow(request).await)
            }

            $(async fn $ledger_call(&self, request: Request<$request>) -> Reply<$reply> {
                Ok(self.api.$ledger_call(request).await?.map(|truth| self.behaviour.says(truth)))
            })+
        }

        #[async_trait]
        impl Relay for LedgerService {
            type CheckpointsStream = Frames<pb::CheckpointUpdate>;
            type SubmitStream = Frames<pb::SubmitReply>;
            type InboundStream = Frames<pb::InboundUpdate>;

            async fn submit(
                &self,
                request: Request<Streaming<pb::SubmitRequest>>,
            ) -> Reply<Self::SubmitStream> {
                match &self.behaviour {
                    ServiceBehaviour::Censor(censor) => {
                        Ok(Response::new(censor.swallow_submissions(request.into_inner())))
                    }
                    _ => self.behaviour.streams(self.relay.submit(request).await),
                }
            }

            async fn read_messages(&self, mut request: Request<pb::ReadMessagesRequest>) -> Reply<pb::ReadMessagesReply> {
                if let ServiceBehaviour::Starver(starver) = &self.behaviour {
                    starver.narrow(request.get_mut()).await;
                }
                Ok(self.relay.read_messages(request).await?.map(|truth| self.behaviour.says(truth)))
            }

            async fn claim(&self, request: Request<pb::ClaimRequest>) -> Reply<pb::ClaimReply> {
                match &self.behaviour {
                    ServiceBehaviour::Starver(starver) => Ok(Response::new(starver.grant(request.into_inner()))),
                    behaviour => Ok(self.relay.claim(request).await?.map(|truth| behaviour.says(truth))),
                }
            }

            async fn checkpoints(
                &self,
                request: Request<pb::CheckpointsRequest>,
            ) -> Reply<Self::CheckpointsStream> {
                let truths = self.relay.checkpoints(request).await;
                match self.behaviour.clone() {
                    ServiceBehaviour::Starver(starver) => {
                        Ok(truths?.map(|it| it.map_ok(move |it| starver.strip(it)).boxed()))
                    }
                    behaviour => behaviour.streams(truths),
                }
            }

            $(async fn $call(&self, request: Request<$question>) -> Reply<$answer> {
                Ok(self.relay.$call(request).await?.map(|truth| self.behaviour.says(truth)))
            })+

            async fn inbound(&self, request: Request<pb::InboundRequest>) -> Reply<Self::InboundStream> {
                self.behaviour.streams(self.relay.inbound(request).await)
            }
        }
    };
}

retold! {
    ledger {
        lookup(pb::LookupRequest) -> pb::LookupReply;
        account(pb::AccountRequest) -> pb::AccountReply;
        balances(pb::BalancesRequest) -> pb::BalancesReply;
        contract(pb::ContractRequest) -> pb::ContractReply;
        notices(pb::NoticesRequest) -> pb::NoticesReply;
    }
    relay {
        latest_header(pb::LatestHeaderRequest) -> pb::HeaderReply;
        status(pb::StatusRequest) -> pb::StatusReply;
        header_at(pb::HeaderAtRequest) -> pb::HeaderReply;
        consistency(pb::ConsistencyRequest) -> pb::ConsistencyReply;
        handovers(pb::HandoversRequest) -> pb::HandoversReply;
        limits(pb::LimitsRequest) -> pb::LimitsReply;
        evidence(pb::EvidenceRequest) -> pb::EvidenceReply;
        trusted_certificates(pb::TrustedCertificatesRequest) -> pb::TrustedCertificatesReply;
        read_lanes(pb::ReadLanesRequest) -> pb::ReadLanesReply;
        past_certificates(pb::PastCertificatesRequest) -> pb::PastCertificatesReply;
        chain_link(pb::ChainLinkRequest) -> pb::ChainLinkReply;
        outcome(pb::OutcomeRequest) -> pb::OutcomeReply;
    }
}
