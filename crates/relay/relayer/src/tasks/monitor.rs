//! The task that drives one source's [`Monitor`](crate::Monitor). It answers the monitor's requests, and asks for the
//! source's newest header when the stream of checkpoints is not enough.
//!
//! Each source has its own task, so no source can starve another. The task sleeps while its monitor is
//! idle, and otherwise works in periodic rounds.

use std::{collections::BTreeMap, sync::Arc};

use futures::future::join_all;
use tidewater_connector::{Destination, Handovers, LedgerError, Source, SubmitResult};
use tidewater_protocol::{
    Epoch, Era, KeyRing, Lane, LedgerId, RecoveryProof, Submission, VerifiedHeader,
};
use tokio::{
    task::JoinSet,
    time::{sleep, timeout},
};

use super::context::Context;
use super::{evidence_submit, fork_detector};
use crate::monitor::{Detection, EvidenceInputs, EvidenceRequest};
use crate::timing::TIMERS;

pub(super) async fn run(context: Arc<Context>, source: LedgerId) {
    let forks = fork_detector::poll(&context.genesis, &**context.source(source), &context.evidence);
    tokio::join!(run_rounds(&context, source), poll_source(&context, source), forks);
}

/// Passes the source's newest header and newest recovery to the monitor, and announces that
/// recovery to the destinations. Neither waits for the source's handovers to be read.
///
/// It goes on while there are suspects, and while the source is silent or behind what it has signed
/// before, since its next headers may then prove a fork.
async fn poll_source(context: &Context, source: LedgerId) {
    let view = &context.views[source.index()];
    let (mut era, mut announcing) = (Era(0), JoinSet::new());
    loop {
        let (signed, mut is_settled) = (view.monitor.lock().position(), false);
        if let Ok(newest) = context.source(source).newest().await {
            let mut known =
                view.history.borrow().recovery().filter(|it| it.recovery.era > era).cloned();
            if known.is_none() && newest.header().era > era {
                let shown = context.source(source).handovers(Epoch(u64::MAX)).await;
                known = shown.unwrap_or_default().recoveries.pop();
            }
            if let Some(proof) = known.filter(|it| it.recovery.era > era) {
                era = proof.recovery.era;
                view.tell_monitor(|it| it.on_recovery(era));
                announcing.shutdown().await;
                for ledger in context.present.iter().copied().filter(|it| *it != source) {
                    let destination = context.destination(ledger).clone();
                    announcing.spawn(announce_recovery(
                        destination,
                        proof.clone(),
                        context.genesis.ring.clone(),
                    ));
                }
            }
            view.tell_monitor(|it| _ = it.on_newest(&newest));
            is_settled = newest.header().era == era && Some(newest.header().position()) >= signed;
        }
        sleep(TIMERS.source_poll).await;
        if is_settled {
            timeout(TIMERS.idle_source_poll, view.needs_header.notified()).await.ok();
        }
    }
}

/// Tells `destination` that a source has left its era, until the destination knows that or has
/// adopted the new era.
async fn announce_recovery(destination: Arc<dyn Destination>, proof: RecoveryProof, ring: KeyRing) {
    let (source, end) = (proof.recovery.source, Submission::EraEnded(proof));
    while super::key_proofs::submit_about(source, end.clone(), &ring, &*destination).await
        != SubmitResult::Redundant
    {
        sleep(TIMERS.idle_handover_poll).await;
    }
}

/// Runs the monitor's rounds: passes it responses, starts its requests, and submits its evidence.
async fn run_rounds(context: &Arc<Context>, source: LedgerId) {
    let (view, mut requests) = (&context.views[source.index()], JoinSet::new());
    // For each destination, the task that submits the newest evidence against a certificate that it
    // relies on.
    let mut submissions = BTreeMap::new();
    loop {
        if requests.is_empty() && view.monitor.lock().is_idle() {
            view.has_work.notified().await;
        }
        let (found, rechecks) = {
            let (now, mut monitor) = (context.now(), view.monitor.lock());
            while let Some(Ok((request, inputs))) = requests.try_join_next() {
                monitor.on_inputs(now, &request, inputs);
            }
            for request in monitor.poll(now) {
                requests.spawn(fetch(context.source(source).clone(), request));
            }
            if monitor.has_suspects() {
                view.needs_header.notify_one();
            }
            (monitor.take_evidence(), monitor.take_rechecks())
        };
        rechecks.into_iter().for_each(|destination| context.doubt(Lane { source, destination }));
        for Detection { evidence, verified, destination } in found {
            // A freeze must not depend on the evidence store, which may be full or may not know the
            // committee.
            if let Some(destination) = destination {
                let mut task = JoinSet::new();
                task.spawn(evidence_submit::submit_until_recorded(
                    context,
                    destination,
                    &evidence,
                    &verified,
                ));
                submissions.insert(destination, task);
            }
            context.store_evidence(evidence).await;
        }
        sleep(TIMERS.monitor_interval).await;
    }
}

/// Asks the source for everything in `request`.
async fn fetch(
    source: Arc<dyn Source>,
    request: EvidenceRequest,
) -> (EvidenceRequest, EvidenceInputs) {
    let reads = request.reads.iter().cloned();
    let reads = reads.map(|(to, sequences, head)| source.read(to, sequences, head, 0));
    let height = request.suspect.checkpoint().height;
    let (finality, read) = tokio::join!(source.header_at(height), join_all(reads));
    // A lane that this relayer may not read is left to its own relayers. Waiting for it would fill the
    // monitor's queue with true certificates.
    let is_definitive = |read: &Result<_, _>| {
        matches!(read, Ok(_) | Err(LedgerError::Pruned | LedgerError::Refused(_)))
    };
    // A forged certificate may claim height 0, which no header has, so that counts as pruned.
    let is_pruned = finality == Err(LedgerError::Pruned) || height.0 == 0;
    let needs_ending = is_pruned && request.needs_ending;
    let ending = match needs_ending {
        true => ending(&*source, request.suspect.checkpoint().epoch).await,
        false => None,
    };
    let inputs = EvidenceInputs {
        pruned: is_pruned && read.iter().all(is_definitive) && ending.is_some() == needs_ending,
        ending,
        finality: finality.ok(),
        read: read.into_iter().flatten().collect(),
    };
    (request, inputs)
}

/// Fetches the header that ended `epoch` in the source's current era. A source keeps that header
/// for ever.
async fn ending(source: &dyn Source, epoch: Epoch) -> Option<VerifiedHeader> {
    let Handovers { certified, awaited, .. } = source.handovers(epoch).await.ok()?;
    match certified.iter().find(|it| it.epoch() == epoch) {
        Some(handover) => source.header_at(handover.height()).await.ok(),
        None => awaited.into_iter().map(|it| it.finality).find(|it| it.header().epoch == epoch),
    }
}
