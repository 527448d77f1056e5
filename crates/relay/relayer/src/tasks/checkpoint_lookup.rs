//! Compares a checkpoint's digest with the header that its source finalized at that height.
//!
//! All destinations accept the same checkpoints, so each true one is asked about only once.

use tidewater_connector::{CheckpointId, LedgerError, replicas::DEADLINE};
use tokio::time::timeout;

use super::context::Context;

/// The most digests of true checkpoints that are remembered.
const MAX_CONFIRMED: usize = 1 << 17;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    /// The monitor has no use for a certificate of the checkpoint.
    True,
    /// The monitor must see the certificate.
    Suspect,
    /// The source no longer has that header.
    Pruned,
}

/// The verdict on `id`, whose source must be served, if it needs no request.
pub(super) fn known_verdict(context: &Context, id: &CheckpointId) -> Option<Verdict> {
    let needs = context.views[id.source.index()].monitor.lock().needs(id);
    match needs {
        Some(true) => Some(Verdict::Suspect),
        Some(false) => Some(Verdict::True),
        None => context.confirmed.lock().contains(&id.digest).then_some(Verdict::True),
    }
}

/// The verdict on `id`, whose source must be served. It fails if the source does not answer.
pub(super) async fn look_up(context: &Context, id: CheckpointId) -> Result<Verdict, LedgerError> {
    if let Some(verdict) = known_verdict(context, &id) {
        return Ok(verdict);
    }
    let turn = timeout(DEADLINE, context.views[id.source.index()].lookups.acquire()).await;
    if let Some(verdict) = known_verdict(context, &id) {
        return Ok(verdict);
    }
    let _turn =
        turn.map_err(|_| LedgerError::Unavailable("the source is slow to answer".into()))?;
    context.metrics.header_lookups.inc();
    let truth = match context.source(id.source).header_at(id.height).await {
        Err(LedgerError::Pruned) => return Ok(Verdict::Pruned),
        // The source's newest header refutes a height that it has not reached.
        Err(LedgerError::NotYet) => return Ok(Verdict::Suspect),
        truth => CheckpointId::from(truth?.checkpoint()),
    };
    let mut confirmed = context.confirmed.lock();
    if confirmed.len() >= MAX_CONFIRMED {
        confirmed.clear();
    }
    // Section 8: nothing conflicts across eras, so a later era's header can refute nothing.
    let is_settled = truth == id || truth.era > id.era;
    confirmed.extend((truth == id).then_some(id.digest));
    Ok(if is_settled { Verdict::True } else { Verdict::Suspect })
}
