//! A ledger in memory, for validators that run on real sockets and disks.

use std::{ops::Range, sync::Arc};

use futures::{StreamExt, stream, stream::BoxStream};
use parking_lot::Mutex;
use tidewater_connector::*;
use tidewater_net::*;
use tidewater_protocol::*;
use tokio::sync::watch;
use tokio_stream::wrappers::WatchStream;

use crate::fixtures::History;

#[derive(Clone)]
pub struct Ledger {
    pub history: watch::Sender<History>,
    pub handovers: Arc<Mutex<Vec<Handover>>>,
    pub evidence: Arc<Mutex<Vec<Evidence>>>,
    /// The height at which its stream of checkpoints hangs, if it does.
    pub hangs_at: Option<usize>,
    /// Whether it says that every consistency proof is pruned.
    pub has_pruned: bool,
}

impl Ledger {
    pub fn new(history: History) -> Self {
        let history = watch::Sender::new(history);
        let (handovers, evidence) = Default::default();
        Self { history, handovers, evidence, hangs_at: None, has_pruned: false }
    }

    /// Adds a block, and returns its checkpoint.
    pub fn grow(&self, grow: impl FnOnce(&mut History) -> VerifiedHeader) -> Checkpoint {
        self.history.send_modify(|history| drop(grow(history)));
        self.history.borrow().blocks.last().unwrap().header().checkpoint()
    }
}

#[async_trait]
impl Source for Ledger {
    fn ledger(&self) -> LedgerId {
        self.history.borrow().ledger
    }

    fn checkpoints(&self, _: bool) -> BoxStream<'static, CheckpointUpdate> {
        let item =
            |finality| CheckpointUpdate { finality, consistency_proofs: None, batches: Vec::new() };
        if let Some(height) = self.hangs_at {
            let last = item(self.history.borrow().blocks[height - 1].clone());
            return stream::iter([last]).chain(stream::pending()).boxed();
        }
        let histories = WatchStream::new(self.history.subscribe());
        histories.flat_map(move |mut history| stream::iter(history.blocks.pop().map(item))).boxed()
    }

    async fn header_at(&self, height: Height) -> Result<VerifiedHeader, LedgerError> {
        // A look-up of the greatest height hangs.
        if height == Height(u64::MAX) {
            return std::future::pending().await;
        }
        self.history.borrow().blocks.get(height.0 as usize - 1).cloned().ok_or(LedgerError::NotYet)
    }

    async fn consistency(
        &self,
        _: LedgerId,
        old: TreeHead,
        new: TreeHead,
    ) -> Result<ConsistencyProof, LedgerError> {
        if self.has_pruned {
            return Err(LedgerError::Pruned);
        }
        let proof = ConsistencyProof::build(&self.history.borrow().lane, old.size, new.size);
        proof.filter(|proof| proof.verify(&old, &new).is_ok()).ok_or(LedgerError::NotYet)
    }

    async fn read(
        &self,
        _: LedgerId,
        _: Range<Sequence>,
        _: TreeHead,
        _: usize,
    ) -> Result<BatchWithProof, LedgerError> {
        panic!("message bodies never pass through the committee")
    }

    async fn handovers(&self, from: Epoch) -> Result<Handovers, LedgerError> {
        let certified = self.handovers.lock().clone();
        let awaited = self.history.borrow().awaited[certified.len()..].to_vec();
        let is_asked_for = |it: &Handover| it.epoch() >= from;
        Ok(Handovers {
            certified: certified.into_iter().filter(is_asked_for).collect(),
            awaited,
            ..self.history.borrow().handovers()
        })
    }
}

#[async_trait]
impl Destination for Ledger {
    fn ledger(&self) -> LedgerId {
        Source::ledger(self)
    }

    async fn submit(&self, submission: Submission) -> SubmitResult {
        let era = self.history.borrow().recoveries.last().map_or(Era(0), |it| it.recovery.era);
        let (mut handovers, mut recorded) = (self.handovers.lock(), self.evidence.lock());
        match submission {
            // As on a real ledger, a handover of an earlier era changes nothing.
            Submission::Handover(handover) if handover.certificate.checkpoint.era >= era => {
                // Like a real ledger, this one rejects a handover certificate of another branch or
                // era.
                let history = self.history.borrow();
                let mut own = history.awaited.iter().map(|it| it.finality.header().checkpoint());
                if !own.any(|own| own == handover.certificate.checkpoint) {
                    return SubmitResult::Redundant;
                }
                match (handover.epoch().0 as usize).cmp(&handovers.len()) {
                    std::cmp::Ordering::Less => return SubmitResult::Redundant,
                    std::cmp::Ordering::Equal => handovers.push(handover),
                    std::cmp::Ordering::Greater => return SubmitResult::NotYet,
                }
            }
            Submission::Evidence(evidence) if !recorded.contains(&evidence) => {
                recorded.push(evidence)
            }
            _ => return SubmitResult::Redundant,
        }
        SubmitResult::Accepted
    }

    fn send_bundle(&self, _: Vec<tidewater_protocol::Delivery>) {}

    async fn probe(&self, _: LedgerId, _: Sequence) -> bool {
        false
    }

    async fn kept_checkpoints(
        &self,
    ) -> Result<Vec<tidewater_connector::CheckpointId>, LedgerError> {
        Err(LedgerError::NotYet)
    }

    fn inbound(&self, _: &[LedgerId]) -> BoxStream<'static, InboundEvent> {
        stream::pending().boxed()
    }

    async fn claim(
        &self,
        _: LedgerId,
        _: u64,
        _: Option<u64>,
    ) -> Result<Option<Range<Sequence>>, LedgerError> {
        Ok(None)
    }

    async fn past_checkpoints(
        &self,
        _: Height,
    ) -> Result<(Vec<tidewater_connector::CheckpointId>, Height), LedgerError> {
        Err(LedgerError::NotYet)
    }

    async fn past_certificates(
        &self,
        _: Height,
        _: Digest,
    ) -> Result<Vec<Certificate>, LedgerError> {
        Err(LedgerError::NotYet)
    }

    async fn followed_committee(
        &self,
        _: LedgerId,
        _: Era,
        _: Epoch,
    ) -> Result<Option<tidewater_protocol::Committee>, LedgerError> {
        Ok(None)
    }

    async fn chain_link(
        &self,
        _: LedgerId,
        _: Era,
        _: Epoch,
    ) -> Result<Option<Chain>, LedgerError> {
        Ok(None)
    }

    async fn trusted_certificates(
        &self,
        _: LedgerId,
        _: Range<usize>,
    ) -> Result<Vec<Certificate>, LedgerError> {
        Ok(Vec::new())
    }

    async fn evidence(&self) -> Result<Vec<Evidence>, LedgerError> {
        Ok(self.evidence.lock().clone())
    }

    async fn revisions_of_dispute(&self, _: Digest) -> Result<Vec<Revision>, LedgerError> {
        Ok(Vec::new())
    }
}
