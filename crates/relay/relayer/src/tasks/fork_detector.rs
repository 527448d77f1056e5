//! Detects that a source's checkpoints do not continue each other, and proves the fork
//! (protocol.md, section 8).
//!
//! If the stream switches from one branch to another, this makes evidence against the replicas,
//! provided that a replica of the second branch answers within some seconds. Checkpoints that come
//! with consistency proofs cost nothing. Only the last checkpoint is remembered, and nothing
//! survives a restart.
//!
//! A ledger may also show two branches side by side, so that the stream never switches. [`poll`]
//! finds those.

use std::sync::Arc;

use crate::timing::TIMERS;
use tidewater_connector::{CheckpointUpdate, LedgerError, Source};
use tidewater_protocol::{Evidence, Genesis, Sequence, VerifiedHeader};
use tokio::{sync::mpsc, task::JoinSet, time::sleep};

const MAX_CONCURRENT_CHECKS: usize = 16;
const ATTEMPTS: usize = 20;

/// Compares each checkpoint on a source's stream with the one before.
pub(super) struct ForkDetector {
    genesis: Arc<Genesis>,
    source: Arc<dyn Source>,
    found: mpsc::Sender<Evidence>,
    last: Option<VerifiedHeader>,
    checks: JoinSet<()>,
}

impl ForkDetector {
    /// Creates a detector that sends its evidence to `found`.
    pub fn new(
        genesis: Arc<Genesis>,
        source: Arc<dyn Source>,
        found: mpsc::Sender<Evidence>,
    ) -> Self {
        Self { genesis, source, found, last: None, checks: JoinSet::new() }
    }

    /// Handles the stream's next checkpoint, without waiting.
    pub fn on_checkpoint(&mut self, item: &CheckpointUpdate) {
        let last = self.last.replace(item.finality.clone());
        let (Some(old), None) = (last, &item.consistency_proofs) else { return };
        while self.checks.try_join_next().is_some() {}
        if self.checks.len() < MAX_CONCURRENT_CHECKS {
            let fork = fork(self.genesis.clone(), self.source.clone(), old, item.finality.clone());
            let found = self.found.clone();
            self.checks.spawn(async move {
                if let Some(evidence) = fork.await {
                    found.send(evidence).await.ok();
                }
            });
        }
    }
}

/// Compares the replicas of `source` with each other, for ever, and sends its evidence to `found`.
pub(super) async fn poll(genesis: &Genesis, source: &dyn Source, found: &mpsc::Sender<Evidence>) {
    loop {
        if let Some([a, b]) = source.find_fork().await
            && let Some((evidence, _)) = Evidence::find(genesis, &a, &b, None, &[])
        {
            found.send(evidence).await.ok();
        }
        sleep(TIMERS.source_poll).await;
    }
}

/// Looks for evidence that `new` does not descend from `old`. It compares the older trail with the
/// same length of the newer one, which only a replica on the newer branch can prove.
async fn fork(
    genesis: Arc<Genesis>,
    source: Arc<dyn Source>,
    old: VerifiedHeader,
    new: VerifiedHeader,
) -> Option<Evidence> {
    let find = |batches: &[_]| Some(Evidence::find(&genesis, &old, &new, None, batches)?.0);
    if let Some(evidence) = find(&[]) {
        return Some(evidence);
    }
    let ledger = source.ledger();
    let trail = |block: &VerifiedHeader| block.header().outbound.get(ledger.index()).copied();
    let (size, head) = (trail(&old)?.size, trail(&new)?);
    let last = Sequence(size.checked_sub(1)?)..Sequence(size);
    for _ in 0..ATTEMPTS {
        match source.read(ledger, last.clone(), head, 0).await {
            Ok(batch) => return find(&[batch]),
            Err(LedgerError::Pruned) => break,
            Err(_) => sleep(TIMERS.longest_suspect_pause).await,
        }
    }
    None
}
