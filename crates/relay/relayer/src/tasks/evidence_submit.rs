//! Stores evidence on disk, submits it to every ledger, and fetches the evidence that ledgers hold.
//!
//! Each piece goes to each ledger in its own task, so a ledger that is down delays no other.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use futures::{StreamExt, stream::FuturesUnordered};
use tidewater_connector::SubmitResult;
use tidewater_net::running_time;
use tidewater_protocol::{Evidence, LedgerId, Submission, VerifiedEvidence};
use tokio::{
    sync::{Notify, mpsc},
    task::{JoinSet, spawn_blocking},
    time::{sleep, timeout},
};

use super::context::Context;
use super::key_proofs::submit_about;
use crate::config::Error;
use crate::evidence_pool::EvidencePool;
use crate::timing::TIMERS;

/// The most ids of checked pieces that are remembered, to avoid verifying a piece twice.
const MAX_CHECKED_IDS: usize = 16_384;
/// After reading a ledger's evidence, the relayer pauses this many times as long. A captured ledger
/// can list any amount.
const PAUSE_FACTOR: u32 = 8;

/// Verifies each stored or arriving piece. If it proves something new, it is stored and submitted to every ledger.
pub(super) async fn run(
    context: Arc<Context>,
    mut arrivals: mpsc::Receiver<Evidence>,
) -> Result<(), Error> {
    let (mut evidence_pool, mut checked) = (EvidencePool::default(), BTreeSet::new());
    // A piece that freezes a lane must not wait for earlier pieces to be synced.
    let (mut submissions, mut writes) = (JoinSet::new(), FuturesUnordered::new());
    // The tasks that submit each reserved piece. It is not stored, so that the disk stays bounded.
    let mut reserved = BTreeMap::new();
    let mut on_disk = context.storage.evidence()?;
    loop {
        let next = async { if on_disk.is_empty() { arrivals.recv().await } else { on_disk.pop() } };
        let evidence = tokio::select! {
            Some(written) = writes.next() => {
                let () = written?;
                continue;
            }
            evidence = next => evidence.ok_or(Error::Ended)?,
        };
        if checked.len() >= MAX_CHECKED_IDS {
            checked.clear();
        }
        let view = context.views.get(evidence.source().index());
        let era = view.map(|it| it.monitor.lock().era()).unwrap_or_default();
        if checked.insert((evidence.id(), era))
            && let Some(verified) = verify(&context, evidence.clone()).await?
        {
            let submit = |ledger| submit_until_recorded(&context, ledger, &evidence, &verified);
            let tasks = context.present.iter().copied().map(submit);
            if evidence_pool.insert(&evidence, &verified) {
                tasks.for_each(|task| _ = submissions.spawn(task));
                writes.push(store(&context, evidence, verified));
            } else if evidence_pool.reserve(&verified, era) {
                reserved.insert((verified.source(), verified.offence()), JoinSet::from_iter(tasks));
            }
        }
    }
}

/// The result of verifying `evidence`, or `None` if it is invalid (protocol.md, section 8).
async fn verify(context: &Context, evidence: Evidence) -> Result<Option<VerifiedEvidence>, Error> {
    let (genesis, id) = (context.genesis.clone(), evidence.id());
    let verified = spawn_blocking(move || evidence.verify(&genesis)).await;
    let verified = verified.map_err(|_| Error::Ended)?;
    Ok(verified.inspect_err(|error| tracing::debug!(%id, %error, "ignored invalid evidence")).ok())
}

async fn store(
    context: &Context,
    evidence: Evidence,
    verified: VerifiedEvidence,
) -> Result<(), Error> {
    context.storage.insert(&evidence).await?;
    context.metrics.evidence.inc();
    let (source, guilty) = (verified.source(), verified.offenders().len());
    tracing::warn!(%source, offence = %verified.offence(), guilty, id = %evidence.id(), "evidence: {}", verified.conflict());
    Ok(())
}

/// Submits a piece until the ledger has recorded it, or the source's era has ended. A ledger finds
/// it invalid until it has followed the accused committee. A piece that freezes a lane is
/// resubmitted periodically.
pub(super) fn submit_until_recorded(
    context: &Context,
    ledger: LedgerId,
    evidence: &Evidence,
    verified: &VerifiedEvidence,
) -> impl Future<Output = ()> + use<> {
    let (destination, submission) =
        (context.destination(ledger).clone(), Submission::Evidence(evidence.clone()));
    let history = context.views[verified.source().index()].history.subscribe();
    let (era, freezes, mut pause) = (verified.era(), verified.freezes(), TIMERS.evidence_retry);
    let (source, ring) = (verified.source(), context.genesis.ring.clone());
    async move {
        loop {
            let result = submit_about(source, submission.clone(), &ring, &*destination).await;
            pause = match result {
                SubmitResult::Redundant | SubmitResult::Invalid(_)
                    if history.borrow().era() > era =>
                {
                    return;
                }
                SubmitResult::Redundant if !freezes => return,
                SubmitResult::Redundant => TIMERS.evidence_reminder,
                SubmitResult::Invalid(_) => TIMERS.evidence_reminder.min(pause * 2),
                SubmitResult::Accepted
                | SubmitResult::NotYet
                | SubmitResult::TryLater
                | SubmitResult::Undecided(_) => TIMERS.evidence_retry,
            };
            sleep(pause).await;
        }
    }
}

/// Fetches a ledger's evidence periodically, and at once when that ledger has frozen a lane.
pub(super) async fn poll_ledger_evidence(context: &Context, ledger: LedgerId, froze: &Notify) {
    loop {
        let reading = async {
            for evidence in context.destination(ledger).evidence().await.ok()? {
                context.store_evidence(evidence).await;
            }
            Some(())
        };
        if let (Some(()), took) = running_time(reading).await {
            sleep(took * PAUSE_FACTOR).await;
        }
        timeout(TIMERS.ledger_evidence_poll, froze.notified()).await.ok();
    }
}
