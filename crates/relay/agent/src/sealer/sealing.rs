//! The signing of new headers, and the `Sealing` service through which sealers get each other's signatures.
//!
//! A sealer signs a header only once it has synced that header, or a later one, to `last_signed`. Each
//! header covers its parent, so a sealer whose chain has changed finds that out before it signs again.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::fs::File;
use std::io::Write;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use tidewater_connector::LedgerError;
use tidewater_connector::pb::{SealReply, SealRequest, sealing_server};
use tidewater_net::tonic::{Request, Response, Status};
use tidewater_net::{Caller, async_trait};
use tidewater_protocol::{Encode, Header, Height, SignedHeader};
use tidewater_server::rpc::to_status;
use tidewater_server::{LiveState, Runtime};
use tokio::sync::{Semaphore, watch};
use tokio::time::{sleep, timeout};

use super::error::SealerError;
use crate::AgentError;
use crate::last_signed::{LastSigned, Signed};
use crate::ledger::{AgentLedger, Executed};
use crate::seals::SEAL_TIMEOUT;
use crate::sends::SendQueues;

/// The most blocks that wait for their signatures. Older ones are passed over, and signed when they are read.
const MAX_UNSEALED: usize = 64;
/// The reads of headers for other sealers that run at once.
const CONCURRENT_READS: usize = 4;

/// A header with this sealer's signature alone.
#[derive(Clone)]
struct OwnHeader(SignedHeader);

impl Signed for OwnHeader {
    fn proof(&self) -> &SignedHeader {
        &self.0
    }
}

pub struct Sealing {
    ledger: AgentLedger,
    last_signed: Mutex<LastSigned<OwnHeader>>,
    /// The last header that an earlier run signed.
    signed_before: Option<Header>,
    /// The greatest height whose header may be signed.
    signable: watch::Sender<Height>,
    unsealed: Mutex<VecDeque<(Header, Executed)>>,
    reads: Arc<Semaphore>,
}

impl Sealing {
    pub fn new(ledger: AgentLedger, last_signed: PathBuf) -> Result<Self, AgentError> {
        let (mut last_signed, seals) = (LastSigned::new(last_signed), &ledger.agent.seals);
        let is_own = |it: SignedHeader| {
            let (index, signature) =
                it.signatures.first().filter(|(by, _)| *by == seals.index())?;
            let mut keys = ledger
                .genesis()
                .key_history(ledger.id())
                .map(|(_, it)| it.replicas[usize::from(*index)]);
            keys.any(|key| it.header.verify(&key, signature).is_ok()).then_some(OwnHeader(it))
        };
        let signed_before = match last_signed.read_with(is_own) {
            // As with an empty disk, the validators must then confirm the chain's history.
            Err(AgentError::LastSignedDamaged(path)) => {
                tracing::warn!("{} is damaged, or is another key's", path.display());
                None
            }
            read => read?.map(|it| it.0.header),
        };
        Ok(Self {
            ledger,
            last_signed: last_signed.into(),
            signed_before,
            signable: watch::Sender::default(),
            unsealed: Mutex::default(),
            reads: Arc::new(Semaphore::new(CONCURRENT_READS)),
        })
    }

    /// Takes the next block. It is not signed until [`Self::allow`] is called with it or a later one.
    pub fn push(&self, (header, executed): (Header, Executed)) -> Result<(), SealerError> {
        if self.signed_before.as_ref().is_some_and(|it| it.height == header.height && *it != header)
        {
            return Err(SealerError::SignedOtherHeader(header.height));
        }
        let mut unsealed = self.unsealed.lock();
        unsealed.push_back((header, executed));
        if unsealed.len() > MAX_UNSEALED {
            unsealed.pop_front();
        }
        Ok(())
    }

    /// Lets every header up to this one be signed, unless an earlier run has signed a later one.
    pub fn allow(&self, header: &Header) -> Result<(), AgentError> {
        let has_caught_up = self.signed_before.as_ref().is_none_or(|it| it.height <= header.height);
        if has_caught_up && *self.signable.borrow() < header.height {
            self.last_signed
                .lock()
                .set(&OwnHeader(self.ledger.agent.seals.sign(header.clone())))?;
            self.signable.send_replace(header.height);
        }
        Ok(())
    }

    /// Gathers the signatures of each block in turn, and shows it. It adds a line for each to `timings`.
    pub async fn run(&self, timings: Option<&File>) -> Result<Infallible, AgentError> {
        let (ledger, mut signable) = (&self.ledger, self.signable.subscribe());
        loop {
            let allowed = *signable.borrow_and_update();
            let next = self.unsealed.lock().pop_front_if(|(header, _)| header.height <= allowed);
            let Some((header, executed)) = next else {
                _ = signable.changed().await;
                continue;
            };
            let signed = match ledger.agent.seals.gather(header.clone()).await {
                Ok(signed) => signed,
                Err(error) => {
                    self.retry((header, executed), error).await;
                    continue;
                }
            };
            let verified = signed.verify(ledger.genesis());
            ledger.publish(verified.map_err(|_| AgentError::ForeignKey(ledger.id()))?, executed);
            let metrics = &ledger.agent.metrics;
            ledger.with_host(|host| metrics.on_step(host, &SendQueues::default(), Duration::ZERO));
            if let Some(mut file) = timings {
                let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros();
                _ = file.write_all(format!("{} {now} {now}\n", header.height).as_bytes());
            }
        }
    }

    /// Puts back a block that lacks its quorum, unless the other sealers are too far ahead to have it.
    async fn retry(&self, block: (Header, Executed), error: LedgerError) {
        let metrics = &self.ledger.agent.metrics;
        metrics
            .registry
            .set_problem(Some(format!("block {} is not sealed: {error}", block.0.height)));
        if metrics.set_active(false) {
            tracing::warn!(height = %block.0.height, %error, "a block is not sealed");
        }
        if error == LedgerError::Pruned {
            return sleep(SEAL_TIMEOUT / MAX_UNSEALED as u32).await;
        }
        let mut unsealed = self.unsealed.lock();
        if unsealed.len() < MAX_UNSEALED {
            unsealed.push_front(block);
        }
    }
}

#[async_trait]
impl sealing_server::Sealing for Sealing {
    async fn seal(&self, request: Request<SealRequest>) -> Result<Response<SealReply>, Status> {
        let (caller, ledger) =
            (Caller::of(&request).and_then(Caller::listed_key), self.ledger.clone());
        let entry = ledger.genesis().keys(ledger.id());
        if !caller.is_some_and(|key| entry.is_ok_and(|it| it.replicas.contains(&key))) {
            return Err(Status::permission_denied("only this ledger's sealers may ask for that"));
        }
        let (request, mut signable) = (request.into_inner(), self.signable.subscribe());
        let reached = signable.wait_for(|it| it.0 >= request.height.max(1));
        if !matches!(timeout(SEAL_TIMEOUT, reached).await, Ok(Ok(_))) {
            return Err(to_status(LedgerError::NotYet));
        }
        let permit = self.reads.clone().acquire_owned().await;
        let sign = move || {
            let _permit = permit;
            ledger.read_header(Height(request.height)).map(|header| header.sign(&ledger.agent.key))
        };
        let signature = self.ledger.runtime().run_blocking(sign).await.map_err(to_status)?;
        Ok(Response::new(SealReply { signature: signature.to_bytes() }))
    }
}
