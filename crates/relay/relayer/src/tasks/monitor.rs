//! Runs one source's [`Monitor`]: shows it the source's newest header and what each destination relies
//! on, both at a fixed rate, and fetches what it asks for.
//!
//! Each source has its own task and queue, and each lane its own polling, so that none can crowd out
//! another. The task works in rounds, so that news on its way to the courier wakes nobody else.

use std::{collections::BTreeMap, sync::Arc};

use futures::future::join_all;
use parking_lot::Mutex;
use tidewater_connector::{Destination, Handovers, LedgerError, Source, SubmitResult};
use tidewater_protocol::{
    Epoch, Era, Evidence, Lane, LedgerId, RecoveryProof, Submission, VerifiedHeader,
};
use tokio::{
    sync::mpsc,
    task::JoinSet,
    time::{Instant, sleep},
};

use super::{Context, Event, Progress, evidence_submit, lane_poll};
use crate::timing::TIMERS;
use crate::{Detection, EvidenceInputs, EvidenceRequest, Monitor};

pub(super) async fn run(context: Arc<Context>, source: LedgerId, event: mpsc::Receiver<Event>) {
    let monitor = &context.progress[source.index()].monitor;
    let destinations = context.genesis.ledger_ids().filter(|it| *it != source);
    let lanes =
        destinations.map(|destination| lane_poll::run(&context, Lane { source, destination }));
    let poll_source = poll_source(&context, source);
    tokio::join!(work(&context, source, monitor, event), join_all(lanes), poll_source);
}

/// Shows the monitor the source's newest header and newest recovery, and tells the destinations of
/// that recovery. Neither waits for the source's handovers to be read.
async fn poll_source(context: &Context, source: LedgerId) {
    let Progress { monitor, history } = &context.progress[source.index()];
    let (mut era, mut announcing) = (Era(0), JoinSet::new());
    loop {
        if let Ok(newest) = context.source(source).newest().await {
            let mut known = history.borrow().recovery().filter(|it| it.recovery.era > era).cloned();
            if known.is_none() && newest.header().era > era {
                let shown = context.source(source).handovers(Epoch(u64::MAX)).await;
                known = shown.unwrap_or_default().recoveries.pop();
            }
            if let Some(proof) = known.filter(|it| it.recovery.era > era) {
                era = proof.recovery.era;
                monitor.lock().on_recovery(era);
                announcing.shutdown().await;
                for ledger in context.genesis.ledger_ids().filter(|it| *it != source) {
                    let destination = context.destination(ledger).clone();
                    announcing.spawn(announce_recovery(destination, proof.clone()));
                }
            }
            monitor.lock().on_newest(&newest);
        }
        sleep(TIMERS.source_poll).await;
    }
}

/// Tells `destination` that a source has left its era, until it knows that or has adopted the new one.
async fn announce_recovery(destination: Arc<dyn Destination>, proof: RecoveryProof) {
    while destination.submit(Submission::EraEnded(proof.clone())).await != SubmitResult::Redundant {
        sleep(TIMERS.idle_handover_poll).await;
    }
}

async fn work(
    context: &Arc<Context>,
    source: LedgerId,
    monitor: &Mutex<Monitor>,
    mut event: mpsc::Receiver<Event>,
) {
    let mut history = context.progress[source.index()].history.subscribe();
    history.mark_changed();
    let (started, mut requests) = (Instant::now(), JoinSet::new());
    // For each destination, the task that offers it the newest evidence against what it relies on.
    let mut offers = BTreeMap::new();
    loop {
        let found = {
            let (now, mut monitor) = (started.elapsed(), monitor.lock());
            if history.has_changed().unwrap_or(false) {
                monitor.on_history(history.borrow_and_update().clone());
            }
            for _ in 0..event.len() {
                match event.try_recv() {
                    Ok(Event::Finalized(it)) => monitor.on_finalized(&it),
                    Ok(Event::Certified(it)) => monitor.on_certified(now, it),
                    Ok(Event::Accepted(it)) => monitor.on_accepted(now, *it),
                    _ => {}
                }
            }
            while let Some(Ok((request, inputs))) = requests.try_join_next() {
                monitor.on_inputs(now, &request, inputs);
            }
            for request in monitor.poll(now) {
                requests.spawn(fetch(context.source(source).clone(), request));
            }
            monitor.take_evidence()
        };
        for Detection { evidence, conviction, destination } in found {
            // A freeze must not depend on the store, which may be full, or not know the committee.
            if let Some(destination) = destination {
                let mut task = JoinSet::new();
                task.spawn(evidence_submit::offer(context, destination, &evidence, &conviction));
                offers.insert(destination, task);
            }
            file(context, evidence).await;
        }
        sleep(TIMERS.monitor_interval).await;
    }
}

/// Passes `evidence` to the store, unless a ledger may have invented its committee.
pub(super) async fn file(context: &Context, evidence: Evidence) {
    let progress = context.progress.get(evidence.source().index());
    if progress.is_some_and(|it| it.monitor.lock().vouches_for(&evidence)) {
        context.evidence.send(evidence).await.ok();
    }
}

async fn fetch(
    source: Arc<dyn Source>,
    request: EvidenceRequest,
) -> (EvidenceRequest, EvidenceInputs) {
    let reads = request.reads.iter().cloned();
    let reads = reads.map(|(to, sequences, head)| source.read(to, sequences, head, 0));
    let height = request.suspect.checkpoint().height;
    let (finality, read) = tokio::join!(source.header_at(height), join_all(reads));
    let is_last_word = |read: &Result<_, _>| matches!(read, Ok(_) | Err(LedgerError::Pruned));
    // Nobody signs height 0.
    let never_comes = finality == Err(LedgerError::Pruned) || height.0 == 0;
    let needs_ending = never_comes && request.needs_ending;
    let ending = match needs_ending {
        true => ending(&*source, request.suspect.checkpoint().epoch).await,
        false => None,
    };
    let inputs = EvidenceInputs {
        pruned: never_comes && read.iter().all(is_last_word) && ending.is_some() == needs_ending,
        ending,
        finality: finality.ok(),
        read: read.into_iter().flatten().collect(),
    };
    (request, inputs)
}

/// The header that ended `epoch` in the source's current era. A source keeps it for ever.
async fn ending(source: &dyn Source, epoch: Epoch) -> Option<VerifiedHeader> {
    let Handovers { certified, awaited, .. } = source.handovers(epoch).await.ok()?;
    match certified.iter().find(|it| it.epoch() == epoch) {
        Some(handover) => source.header_at(handover.height()).await.ok(),
        None => awaited.into_iter().map(|it| it.finality).find(|it| it.header().epoch == epoch),
    }
}
