//! The `Validator` gRPC service. Anybody may call it, and no input from a caller is trusted.
//!
//! Only `Sign` causes real work: for each source one look-up at a time, and one more for each listed
//! key, and one BLS signature for each vote.

use std::{sync::Arc, time::SystemTime};

use futures::{StreamExt, stream::BoxStream};
use tidewater_connector::pb::{self, validator_server::Validator};
use tidewater_net::{
    Caller, async_trait,
    tonic::{Request, Response, Status},
};
use tidewater_protocol::{Encode, Height, LedgerId, Rules, VerifyingKey};

use super::{Node, WatchedSource};
use crate::Voting;
use crate::timing::TIMERS;
use tidewater_aggregator::CommitteeHistory;

/// How many pauses a request waits for the source's stream to reach its height. Together they are
/// shorter than an aggregator's timeout.
const PAUSES_FOR_THE_STREAM: usize = 3;

pub(super) struct Service(pub Arc<Node>);

type Reply<T> = Result<Response<T>, Status>;

impl Service {
    fn source(&self, ledger: u32) -> Result<WatchedSource, Status> {
        let source = self.0.sources.lock().get(ledger as usize).cloned();
        source.ok_or_else(|| Status::invalid_argument("no such ledger"))
    }
}

fn connection<T>(request: &Request<T>) -> u64 {
    Caller::of(request).map_or(0, |caller| caller.connection)
}

fn listed_key<T>(request: &Request<T>) -> Option<VerifyingKey> {
    Caller::of(request)?.listed_key()
}

fn one_stream() -> Status {
    Status::resource_exhausted("this connection has that stream open already")
}

#[async_trait]
impl Validator for Service {
    type VotesStream = BoxStream<'static, Result<pb::VoteBatch, Status>>;

    async fn votes(&self, request: Request<pb::VotesRequest>) -> Reply<Self::VotesStream> {
        let (connection, listed) = (connection(&request), listed_key(&request));
        let frames = self.0.voter.votes.read(connection, listed, request.get_ref());
        Ok(Response::new(frames.ok_or_else(one_stream)?.map(Ok).boxed()))
    }

    async fn sign(&self, request: Request<pb::SignRequest>) -> Reply<pb::VoteBatch> {
        let listed = listed_key(&request);
        let pb::SignRequest { source, height, bls } = request.into_inner();
        let WatchedSource { source, signing: place, cpu } = self.source(source)?;
        let (voter, ledger, height) = (&self.0.voter, source.ledger(), Height(height));
        let answer = async || {
            let vote = match voter.votes.find(ledger, height) {
                Some(posted) if bls => voter.bls_vote(posted).await,
                posted => posted.map(|it| it.encoded()),
            };
            Response::new(pb::VoteBatch { votes: Vec::from_iter(vote), batches: Vec::new() })
        };
        // The wait is bounded, because the stream may stop before that height or skip it, and the
        // caller asks only once.
        let mut pauses = 0..PAUSES_FOR_THE_STREAM;
        while voter.will_hear_of(ledger, height) && pauses.next().is_some() {
            tokio::time::sleep(tidewater_aggregator::TIMERS.missing_vote_pause).await;
        }
        if voter.votes.find(ledger, height).is_some() {
            return Ok(answer().await);
        }
        let is_coming = voter.will_hear_of(ledger, height);
        let place = (!is_coming).then(|| place.try_take(listed));
        let is_busy = matches!(place, Some(None));
        if let Some(Some(place)) = place {
            let node = self.0.clone();
            // This runs in its own task, so that a caller that disconnects does not release the
            // permit early.
            self.0.runtime.spawn(cpu.run(async move {
                if let Ok(block) = source.header_at(height).await {
                    node.voter.vote(&*source, Voting::requested(block)).await;
                }
                let pause = if place.is_reserved {
                    TIMERS.reserved_sign_pause
                } else {
                    TIMERS.sign_request_pause
                };
                tokio::time::sleep(pause).await;
                drop(place);
            }));
        }
        tokio::time::sleep(tidewater_aggregator::TIMERS.missing_vote_pause).await;
        if is_busy {
            Err(Status::resource_exhausted("busy: try later"))
        } else {
            Ok(answer().await)
        }
    }

    async fn status(
        &self,
        request: Request<pb::ValidatorStatusRequest>,
    ) -> Reply<pb::ValidatorStatus> {
        let Node { network, voter, .. } = &*self.0;
        let progress = |source: LedgerId| pb::SourceProgress {
            source: source.0.into(),
            signed: voter.votes.height(source).unwrap_or_default().0,
            epoch: voter.with_committees(source, CommitteeHistory::epoch).unwrap_or_default().0,
        };
        let retired = voter.with_signer(|_| Some(())).is_none();
        let sources = network.latest().ledgers().map(progress).collect();
        let voted_ms =
            request.into_inner().block.and_then(|pb::SignRequest { source, height, .. }| {
                voter.timestamps.lock().voted_ms(LedgerId(source.try_into().ok()?), Height(height))
            });
        Ok(Response::new(pb::ValidatorStatus {
            sources,
            retired,
            voted_ms,
            rules: Rules::NEWEST.0.into(),
        }))
    }

    async fn latest(&self, request: Request<pb::LatestRequest>) -> Reply<pb::LatestReply> {
        let source = self.source(request.get_ref().source)?.source.ledger();
        let newest = self.0.voter.with_signer(|it| Some(it.newest(source).cloned()));
        let vote = newest.as_ref().and_then(|it| it.as_ref().map(|it| (it.era, it.height)));
        let signed = newest.map(|it| it.as_ref().map(Encode::to_bytes));
        // This is read before the header, which it vouches for.
        let memory = self.0.coverage.memory(source, vote).into();
        let network = self.0.network.latest();
        let joined = network.ledgers().skip(network.genesis().founding_ledgers()).map(|ledger| {
            let replicas = network.replica_contacts(ledger).into_iter();
            Vec::from_iter(replicas.map(|it| (it.identity, it.address))).to_bytes()
        });
        Ok(Response::new(pb::LatestReply {
            memory,
            joined: joined.collect(),
            retired: signed.is_none(),
            signed: signed.flatten(),
            finality: self.0.latest.of(source).map(|it| it.proof().to_bytes()),
            clock_ms: SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64,
        }))
    }
}
