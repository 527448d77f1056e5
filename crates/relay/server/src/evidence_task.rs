//! The task that turns detected conflicts into evidence for the ledger's next block. The ledger keeps
//! that evidence for ever, and relayers pass it on to the other ledgers.

use tidewater_protocol::{Evidence, Submission};

use crate::conflict_detector::Conflict;
use crate::ledger::LiveState;
use crate::runtime::Runtime;
use crate::timing::EVIDENCE_RETRY;

/// Submits evidence for each conflict among the certificates that the ledger verifies. It never returns.
pub async fn submit_conflicts(ledger: impl LiveState) {
    loop {
        let conflict = ledger.certificates().conflicts.next_conflict().await;
        let handle = ledger.clone();
        let evidence = ledger.runtime().run_blocking(move || new_evidence(&handle, &conflict));
        let Some(evidence) = evidence.await else { continue };
        tracing::warn!(id = %evidence.id(), source = %evidence.source(), "evidence: {}", evidence.conflict);
        let submission = Submission::Evidence(evidence);
        while !ledger.with_pool(|pool| pool.insert(submission.clone())) {
            ledger.runtime().sleep(EVIDENCE_RETRY).await;
        }
        ledger.on_pool_grew();
    }
}

/// Builds the evidence, unless it would add nothing to the ledger's evidence log.
fn new_evidence(ledger: &impl LiveState, ([a, b], committee): &Conflict) -> Option<Evidence> {
    let state = ledger.with_host(|host| host.relay_state().clone());
    let (evidence, _) = Evidence::find(state.genesis(), a, b, Some(committee), &[])?;
    let submission = Submission::Evidence(evidence.clone());
    (state.would_apply(&submission, &mut ledger.certificates()) == Ok(true)).then_some(evidence)
}
