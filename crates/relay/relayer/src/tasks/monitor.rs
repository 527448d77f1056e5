//! The task that drives one source's [`Monitor`]. It polls the source's newest header at a fixed
//! rate, and answers the monitor's requests.
//!
//! Each source has its own task and queue, so no source can starve another. The task works in
//! periodic rounds, so an event on its way to the scheduler wakes no other thread.

use std::{collections::BTreeMap, sync::Arc};

use futures::future::join_all;
use parking_lot::Mutex;
use tidewater_connector::{Destination, Handovers, LedgerError, Source, SubmitResult};
use tidewater_protocol::{Epoch, Era, Lane, LedgerId, RecoveryProof, Submission, VerifiedHeader};
use tokio::{
    sync::mpsc,
    task::JoinSet,
    time::{Instant, sleep},
};

use super::context::{Context, Event, SourceView};
use super::{evidence_submit, fork_detector, lane_poll};
use crate::monitor::{Detection, EvidenceInputs, EvidenceRequest, Monitor};
use crate::timing::TIMERS;

pub(super) async fn run(context: Arc<Context>, source: LedgerId, events: mpsc::Receiver<Event>) {
    let monitor = &context.views[source.index()].monitor;
    let destinations = context.genesis.ledger_ids().filter(|it| *it != source);
    let lanes =
        destinations.map(|destination| lane_poll::run(&context, Lane { source, destination }));
    let poll_source = poll_source(&context, source);
    let forks = fork_detector::poll(&context.genesis, &**context.source(source), &context.evidence);
    tokio::join!(
        run_rounds(&context, source, monitor, events),
        join_all(lanes),
        poll_source,
        forks
    );
}

/// Passes the source's newest header and newest recovery to the monitor, and announces that
/// recovery to the destinations. Neither waits for the source's handovers to be read.
async fn poll_source(context: &Context, source: LedgerId) {
    let SourceView { monitor, history, .. } = &context.views[source.index()];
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

/// Tells `destination` that a source has left its era, until the destination knows that or has
/// adopted the new era.
async fn announce_recovery(destination: Arc<dyn Destination>, proof: RecoveryProof) {
    while destination.submit(Submission::EraEnded(proof.clone())).await != SubmitResult::Redundant {
        sleep(TIMERS.idle_handover_poll).await;
    }
}

/// Runs the monitor's rounds: passes it events and responses, starts its requests, and submits its evidence.
async fn run_rounds(
    context: &Arc<Context>,
    source: LedgerId,
    monitor: &Mutex<Monitor>,
    mut events: mpsc::Receiver<Event>,
) {
    let mut history = context.views[source.index()].history.subscribe();
    history.mark_changed();
    let (started, mut requests) = (Instant::now(), JoinSet::new());
    // For each destination, the task that submits the newest evidence against a certificate that it
    // relies on.
    let mut submissions = BTreeMap::new();
    loop {
        let found = {
            let (now, mut monitor) = (started.elapsed(), monitor.lock());
            if history.has_changed().unwrap_or(false) {
                monitor.on_history(history.borrow_and_update().clone());
            }
            for _ in 0..events.len() {
                match events.try_recv() {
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
    let is_definitive = |read: &Result<_, _>| matches!(read, Ok(_) | Err(LedgerError::Pruned));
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
