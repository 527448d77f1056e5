//! Keeps evidence on disk, hands it to every ledger, and fetches what ledgers hold.
//! Each piece goes to each ledger on its own, so a ledger that is down holds up no other.

use std::{collections::BTreeSet, sync::Arc};

use futures::{StreamExt, stream::FuturesUnordered};
use tidewater_connector::SubmitResult;
use tidewater_protocol::{Evidence, LedgerId, Submission, VerifiedEvidence};
use tokio::{
    sync::{Notify, mpsc},
    task::{JoinSet, spawn_blocking},
    time::{Instant, sleep, timeout},
};

use super::{Context, Error, monitor};
use crate::EvidencePool;
use crate::timing::TIMERS;

/// How many ids of pieces already judged are remembered.
const REMEMBERED: usize = 16_384;
/// One ledger's evidence may take this fraction of the time. A captured one can list any amount.
const TIME_SHARE: u32 = 8;

pub(super) async fn file(
    context: Arc<Context>,
    mut arrivals: mpsc::Receiver<Evidence>,
) -> Result<(), Error> {
    let (mut evidence_pool, mut judged) = (EvidencePool::default(), BTreeSet::new());
    // A piece that freezes must not wait for the syncs of those before it.
    let (mut offers, mut writes) = (JoinSet::new(), FuturesUnordered::new());
    let mut kept = context.storage.evidence()?;
    loop {
        let next = async { if kept.is_empty() { arrivals.recv().await } else { kept.pop() } };
        let evidence = tokio::select! {
            Some(written) = writes.next() => {
                let () = written?;
                continue;
            }
            evidence = next => evidence.ok_or(Error::Ended)?,
        };
        if judged.len() >= REMEMBERED {
            judged.clear();
        }
        if judged.insert(evidence.id())
            && let Some(conviction) = judge(&context, evidence.clone()).await
            && evidence_pool.file(&evidence, &conviction)
        {
            for ledger in context.genesis.ledger_ids() {
                offers.spawn(offer(&context, ledger, &evidence, &conviction));
            }
            writes.push(keep(&context, evidence, conviction));
        }
    }
}

async fn judge(context: &Context, evidence: Evidence) -> Option<VerifiedEvidence> {
    let genesis = context.genesis.clone();
    spawn_blocking(move || evidence.verify(&genesis)).await.ok()?.ok()
}

async fn keep(
    context: &Context,
    evidence: Evidence,
    conviction: VerifiedEvidence,
) -> Result<(), Error> {
    context.storage.keep(&evidence).await?;
    context.metrics.evidence.inc();
    let (source, guilty) = (conviction.source(), conviction.offenders().len());
    tracing::warn!(%source, offence = %conviction.offence(), guilty, id = %evidence.id(), "evidence: {}", conviction.conflict());
    Ok(())
}

/// Offers a piece until the ledger has it. A ledger refuses it until it has followed the accused
/// committee. One that freezes is offered again now and then. Both end with the source's era.
pub(super) fn offer(
    context: &Context,
    ledger: LedgerId,
    evidence: &Evidence,
    conviction: &VerifiedEvidence,
) -> impl Future<Output = ()> + use<> {
    let (destination, submission) =
        (context.destination(ledger).clone(), Submission::Evidence(evidence.clone()));
    let history = context.progress[conviction.source().index()].history.subscribe();
    let (era, freezes, mut pause) = (conviction.era(), conviction.freezes(), TIMERS.evidence_retry);
    async move {
        loop {
            let result = destination.submit(submission.clone()).await;
            pause = match result {
                SubmitResult::Redundant | SubmitResult::Invalid(_)
                    if history.borrow().era() > era =>
                {
                    return;
                }
                SubmitResult::Redundant if !freezes => return,
                SubmitResult::Redundant => TIMERS.evidence_reminder,
                SubmitResult::Invalid(_) => TIMERS.evidence_reminder.min(pause * 2),
                SubmitResult::Accepted | SubmitResult::NotYet | SubmitResult::TryLater => {
                    TIMERS.evidence_retry
                }
            };
            sleep(pause).await;
        }
    }
}

/// Fetches a ledger's evidence now and then, and at once when it has frozen a lane.
pub(super) async fn visit_ledger(context: &Context, ledger: LedgerId, froze: &Notify) {
    loop {
        let began = Instant::now();
        if let Ok(pieces) = context.destination(ledger).evidence().await {
            for evidence in pieces {
                monitor::file(context, evidence).await;
            }
            sleep(began.elapsed() * TIME_SHARE).await;
        }
        timeout(TIMERS.ledger_evidence_poll, froze.notified()).await.ok();
    }
}
