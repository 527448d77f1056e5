//! What one replica of a captured ledger serves: its branch to validators and relayers, and nothing to users.

use futures::{StreamExt, stream::BoxStream};
use tidewater_ledger_rpc::pb::{
    self,
    relay_server::{Relay, RelayServer},
};
use tidewater_net::async_trait;
use tidewater_net::tonic::{Request, Response, Status, Streaming, service::Routes};
use tidewater_protocol::{Encode, Height};
use tokio_stream::wrappers::WatchStream;

use super::{Branch, Branches};

const READ_MESSAGES: u64 = 64;

type Frames<T> = BoxStream<'static, Result<T, Status>>;
type Reply<T> = Result<Response<T>, Status>;

#[derive(Clone)]
pub struct Service {
    pub index: usize,
    pub branches: Branches,
}

impl Service {
    pub fn routes(self) -> Routes {
        Routes::new(RelayServer::new(self))
    }

    fn answer<T>(&self, read: impl FnOnce(&Branch) -> Option<T>) -> Reply<T> {
        let branches = self.branches.lock().clone();
        let branch = branches.iter().cycle().nth(self.index).ok_or_else(unavailable)?;
        read(&branch.lock()).map(Response::new).ok_or_else(|| Status::not_found("pruned"))
    }
}

fn unavailable() -> Status {
    Status::unavailable("this ledger has been captured")
}

macro_rules! service {
    (refused { $($call:ident($question:ty) -> $answer:ty;)+ }) => {
        #[async_trait]
        impl Relay for Service {
            type CheckpointsStream = Frames<pb::CheckpointUpdate>;
            type SubmitStream = Frames<pb::SubmitReply>;
            type InboundStream = Frames<pb::InboundUpdate>;

            async fn checkpoints(&self, request: Request<pb::CheckpointsRequest>) -> Reply<Self::CheckpointsStream> {
                let with_messages = request.get_ref().with_messages;
                let trim = move |mut frame: pb::CheckpointUpdate| {
                    frame.batches.retain(|_| with_messages);
                    Ok(frame)
                };
                self.answer(|branch| Some(WatchStream::new(branch.frames.subscribe()).map(trim).boxed()))
            }

            async fn header_at(&self, request: Request<pb::HeaderAtRequest>) -> Reply<pb::HeaderReply> {
                let height = Height(request.get_ref().height);
                self.answer(|branch| Some(pb::HeaderReply { finality: branch.finalities.get(&height)?.to_bytes() }))
            }

            async fn consistency(&self, request: Request<pb::ConsistencyRequest>) -> Reply<pb::ConsistencyReply> {
                let pb::ConsistencyRequest { destination, old_size, new_size } = request.into_inner();
                self.answer(|branch| {
                    let proof = branch.consistency(destination as usize, old_size, new_size)?;
                    Some(pb::ConsistencyReply { proof: proof.to_bytes() })
                })
            }

            async fn read_messages(&self, request: Request<pb::ReadMessagesRequest>) -> Reply<pb::ReadMessagesReply> {
                let pb::ReadMessagesRequest { destination, sequences, size, .. } = request.into_inner();
                let pb::Span { start, end } = sequences.unwrap_or_default();
                let range = start..end.min(size).min(start.saturating_add(READ_MESSAGES));
                self.answer(|branch| {
                    let excerpt = branch.excerpt(destination as usize, range, size)?;
                    Some(pb::ReadMessagesReply { batch: excerpt.to_bytes() })
                })
            }

            async fn handovers(&self, _: Request<pb::HandoversRequest>) -> Reply<pb::HandoversReply> {
                self.answer(|branch| Some(branch.handovers.clone()))
            }

            $(async fn $call(&self, _: Request<$question>) -> Reply<$answer> {
                Err(unavailable())
            })+
        }
    };
}

service! {
    refused {
        latest_header(pb::LatestHeaderRequest) -> pb::HeaderReply;
        status(pb::StatusRequest) -> pb::StatusReply;
        submit(Streaming<pb::SubmitRequest>) -> Frames<pb::SubmitReply>;
        inbound(pb::InboundRequest) -> Frames<pb::InboundUpdate>;
        claim(pb::ClaimRequest) -> pb::ClaimReply;
        limits(pb::LimitsRequest) -> pb::LimitsReply;
        evidence(pb::EvidenceRequest) -> pb::EvidenceReply;
        trusted_certificates(pb::TrustedCertificatesRequest) -> pb::TrustedCertificatesReply;
        read_lanes(pb::ReadLanesRequest) -> pb::ReadLanesReply;
        past_certificates(pb::PastCertificatesRequest) -> pb::PastCertificatesReply;
        chain_link(pb::ChainLinkRequest) -> pb::ChainLinkReply;
        outcome(pb::OutcomeRequest) -> pb::OutcomeReply;
    }
}
