//! Notices when a committee has certified two things that cannot both be true, and puts the
//! evidence in a block, where it is kept for ever and from where relayers pass it on.
//!
//! Compares only the checkpoints that this process has verified lately, and only by their heads.
//! Whatever needs the source or a longer memory is the relayers' to find.

use std::collections::{BTreeMap, VecDeque};

use parking_lot::Mutex;
use tidewater_protocol::{
    Checkpoint, Committee, ConflictKind, Digest, Epoch, Era, Evidence, Height, LedgerId,
    Submission, VerifiedCertificate,
};
use tokio::sync::Notify;

use crate::execution::candidate::Cached;
use crate::replica::Replica;
use crate::timing::TIMERS;

const REMEMBERED: usize = 4096;

/// One committee's term at one source.
type EpochState = (LedgerId, Era, Epoch, Digest);

#[derive(Default)]
pub struct Witness {
    memory: Mutex<Memory>,
    alarm: Notify,
}

#[derive(Default)]
struct Memory {
    /// No two of one term clash, so a newcomer need only be compared with its neighbours.
    seen: BTreeMap<(EpochState, Height), (VerifiedCertificate, Committee)>,
    order: VecDeque<(EpochState, Height)>,
    /// The newest of each source that has not been made into evidence.
    conflicts: BTreeMap<LedgerId, ([VerifiedCertificate; 2], Committee)>,
}

impl Witness {
    /// The committee that would be guilty if it had signed `checkpoint` too. No cryptography.
    pub fn suspects(&self, checkpoint: &Checkpoint) -> Option<Committee> {
        self.memory.lock().contradicting(checkpoint).map(|(_, committee)| committee.clone())
    }

    pub fn see(&self, certified: &VerifiedCertificate, committee: &Committee) {
        let (checkpoint, mut memory) = (certified.checkpoint(), self.memory.lock());
        if let Some((other, _)) = memory.contradicting(checkpoint) {
            let pair = [other.clone(), certified.clone()];
            memory.conflicts.insert(checkpoint.source, (pair, committee.clone()));
            return self.alarm.notify_one();
        }
        let place = (term(checkpoint), checkpoint.height);
        if memory.seen.insert(place, (certified.clone(), committee.clone())).is_none() {
            memory.order.push_back(place);
        }
        if memory.order.len() > REMEMBERED
            && let Some(oldest) = memory.order.pop_front()
        {
            memory.seen.remove(&oldest);
        }
    }

    fn take_conflict(&self) -> Option<([VerifiedCertificate; 2], Committee)> {
        self.memory.lock().conflicts.pop_first().map(|(_, conflict)| conflict)
    }
}

impl Memory {
    fn contradicting(&self, checkpoint: &Checkpoint) -> Option<&(VerifiedCertificate, Committee)> {
        let (term, height) = (term(checkpoint), checkpoint.height);
        let below = self.seen.range((term, Height(0))..(term, height)).next_back();
        let above = self.seen.range((term, height)..=(term, Height(u64::MAX))).next();
        let mut neighbours = above.into_iter().chain(below).map(|(_, seen)| seen);
        neighbours
            .find(|(other, _)| ConflictKind::between(other.checkpoint(), checkpoint).is_some())
    }
}

fn term(checkpoint: &Checkpoint) -> EpochState {
    (checkpoint.source, checkpoint.era, checkpoint.epoch, checkpoint.committee)
}

/// Turns each conflict into evidence for a coming block.
pub async fn testify(node: Replica) {
    loop {
        let Some(([a, b], committee)) = node.ledger.certificates.witness.take_conflict() else {
            node.ledger.certificates.witness.alarm.notified().await;
            continue;
        };
        let its_node = node.clone();
        let Some(evidence) = node.workers.run(move || accuse(&its_node, &a, &b, &committee)).await
        else {
            continue;
        };
        tracing::warn!(id = %evidence.id(), source = %evidence.source(), "evidence: {}", evidence.conflict);
        let submission = Submission::Evidence(evidence);
        while !node.mempool.lock().hold(submission.clone()) {
            node.workers.sleep(TIMERS.evidence_retry).await;
        }
        node.wakeups.work.notify_one();
    }
}

/// The evidence, unless the books know as much already.
fn accuse(
    node: &Replica,
    a: &VerifiedCertificate,
    b: &VerifiedCertificate,
    committee: &Committee,
) -> Option<Evidence> {
    let trust = node.ledger.state.read().relay_state().clone();
    let (evidence, _) = Evidence::find(node.ledger.genesis(), a, b, Some(committee), &[])?;
    let submission = Submission::Evidence(evidence.clone());
    (trust.would_apply(&submission, &mut Cached(&node.ledger.certificates)) == Ok(true))
        .then_some(evidence)
}
