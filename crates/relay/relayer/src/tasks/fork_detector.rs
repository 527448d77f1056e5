//! Notices when a source's own checkpoints do not continue each other, and proves the fork.
//!
//! Promises evidence against the replicas whenever a reader is led from one branch to another, if a
//! replica of the second answers within some seconds. Checkpoints that came with their proofs cost nothing.
//! Remembers only the last checkpoint, and nothing across a restart.

use std::sync::Arc;

use crate::timing::TIMERS;
use tidewater_connector::{CheckpointUpdate, LedgerError, Source};
use tidewater_protocol::{Evidence, Genesis, Sequence, VerifiedHeader};
use tokio::{sync::mpsc, task::JoinSet, time::sleep};

const AT_ONCE: usize = 16;
const ATTEMPTS: usize = 20;

/// Compares each item of one stream of a source's checkpoints with the item before.
pub(super) struct ForkDetector {
    genesis: Arc<Genesis>,
    source: Arc<dyn Source>,
    found: mpsc::Sender<Evidence>,
    last: Option<VerifiedHeader>,
    inquiries: JoinSet<()>,
}

impl ForkDetector {
    /// A detector that sends its evidence to `found`.
    pub fn new(
        genesis: Arc<Genesis>,
        source: Arc<dyn Source>,
        found: mpsc::Sender<Evidence>,
    ) -> Self {
        Self { genesis, source, found, last: None, inquiries: JoinSet::new() }
    }

    /// Takes the stream's next item. Never waits.
    pub fn see(&mut self, item: &CheckpointUpdate) {
        let last = self.last.replace(item.finality.clone());
        let (Some(old), None) = (last, &item.consistency_proofs) else { return };
        while self.inquiries.try_join_next().is_some() {}
        if self.inquiries.len() < AT_ONCE {
            let fork = fork(self.genesis.clone(), self.source.clone(), old, item.finality.clone());
            let found = self.found.clone();
            self.inquiries.spawn(async move {
                if let Some(evidence) = fork.await {
                    found.send(evidence).await.ok();
                }
            });
        }
    }
}

/// Compares the older trail with as much of the newer one, which only the newer's branch can show.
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
            Ok(excerpt) => return find(&[excerpt]),
            Err(LedgerError::Pruned) => break,
            Err(_) => sleep(TIMERS.longest_suspect_pause).await,
        }
    }
    None
}
