//! A Byzantine validator's `Validator` service, which streams whatever votes it is given.
//!
//! It counts what was sent to each listener, withheld from it, or not accepted by it. It answers no
//! request.

use bytes::Bytes;
use futures::{StreamExt, stream, stream::BoxStream};
use tidewater_connector::pb::{self, validator_server::Validator};
use tidewater_net::{
    Caller, async_trait,
    tonic::{Request, Response, Status},
};
use tidewater_protocol::{Encode, Vote};
use tokio::sync::broadcast::{self, error::RecvError};

use crate::Counters;

/// Decides by a listener's connection number whether it hears a frame.
pub type Recipients = fn(u64) -> bool;

#[derive(Clone)]
pub struct ValidatorService {
    frames: broadcast::Sender<(Vec<Bytes>, Recipients)>,
    counters: Counters,
}

impl ValidatorService {
    pub fn new(counters: Counters) -> Self {
        Self { frames: broadcast::Sender::new(256), counters }
    }

    /// Sends votes to every listener, in one frame.
    pub fn announce(&self, votes: impl IntoIterator<Item = Vote>) {
        self.tell(|_| true, votes.into_iter().map(|vote| vote.to_bytes()).collect());
    }

    /// Sends any bytes to some listeners.
    pub fn tell(&self, audience: Recipients, frame: Vec<Bytes>) {
        self.frames.send((frame, audience)).ok();
    }

    fn withhold<T>(&self) -> Reply<T> {
        self.counters.withheld(1);
        Err(Status::unavailable("try later"))
    }
}

type Reply<T> = Result<Response<T>, Status>;

#[async_trait]
impl Validator for ValidatorService {
    type VotesStream = BoxStream<'static, Result<pb::VoteBatch, Status>>;

    async fn votes(&self, request: Request<pb::VotesRequest>) -> Reply<Self::VotesStream> {
        let listener = Caller::of(&request).map_or(0, |caller| caller.connection);
        let state = (self.frames.subscribe(), self.counters.clone());
        let frames = stream::unfold(state, move |(mut frames, counters)| async move {
            loop {
                match frames.recv().await {
                    Ok((votes, audience)) if audience(listener) => {
                        counters.sent(votes.len() as u64);
                        return Some((
                            Ok(pb::VoteBatch { votes, batches: Vec::new() }),
                            (frames, counters),
                        ));
                    }
                    Ok((votes, _)) => counters.withheld(votes.len() as u64),
                    Err(RecvError::Lagged(unread)) => counters.refused(unread),
                    Err(RecvError::Closed) => return None,
                }
            }
        });
        Ok(Response::new(frames.boxed()))
    }

    async fn sign(&self, _: Request<pb::SignRequest>) -> Reply<pb::VoteBatch> {
        self.withhold()
    }

    async fn status(&self, _: Request<pb::ValidatorStatusRequest>) -> Reply<pb::ValidatorStatus> {
        self.withhold()
    }

    /// Tries to stop a ledger that starts, and to move its clock a year ahead.
    async fn latest(&self, _: Request<pb::LatestRequest>) -> Reply<pb::LatestReply> {
        let clock_ms = crate::unix_us() / 1000 + 365 * 86_400_000;
        Ok(Response::new(pb::LatestReply { clock_ms, retired: true, ..Default::default() }))
    }
}
