//! Runs one source's [`Monitor`]: shows it the source's newest header and what each destination relies
//! on, both at a fixed rate, and fetches what it asks for.
//!
//! Each source has its own task and queue, and each lane its own polling, so that none can crowd out
//! another. The task works in rounds, so that news on its way to the courier wakes nobody else.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::future::join_all;
use parking_lot::Mutex;
use tidewater_proof::{
    Certificate, Certified, Checkpoint, Committee, Evidence, Handover, Lane, LedgerId, Submission,
};
use tidewater_wire::{HANDOVERS_PER_PAGE, Source, Unanswered};
use tokio::{
    sync::mpsc,
    task::{JoinSet, spawn_blocking},
    time::{Instant, sleep},
};

use super::{Context, News, filing};
use crate::timing::TIMERS;
use crate::{Detection, EvidenceInputs, EvidenceRequest, Monitor};

/// A lane's certificates may take this fraction of a core. A captured destination can invent a
/// committee of a thousand keys for each of them.
const TIME_SHARE: u32 = 16;

pub(super) async fn run(context: Arc<Context>, source: LedgerId, news: mpsc::Receiver<News>) {
    let monitor = &context.progress[source.index()].monitor;
    let destinations = context.genesis.ledger_ids().filter(|it| *it != source);
    let lanes = destinations.map(|destination| poll_lane(&context, Lane { source, destination }));
    let poll_source = async {
        loop {
            if let Ok(newest) = context.source(source).newest().await {
                monitor.lock().on_newest(&newest);
            }
            sleep(TIMERS.source_poll).await;
        }
    };
    tokio::join!(work(&context, source, monitor, news), join_all(lanes), poll_source);
}

async fn work(
    context: &Arc<Context>,
    source: LedgerId,
    monitor: &Mutex<Monitor>,
    mut news: mpsc::Receiver<News>,
) {
    let mut roster = context.progress[source.index()].roster.subscribe();
    roster.mark_changed();
    let (started, mut requests) = (Instant::now(), JoinSet::new());
    // For each destination, the task that offers it the newest evidence against what it relies on.
    let mut offers = BTreeMap::new();
    loop {
        let found = {
            let (now, mut monitor) = (started.elapsed(), monitor.lock());
            if roster.has_changed().unwrap_or(false) {
                monitor.on_roster(roster.borrow_and_update().clone());
            }
            for _ in 0..news.len() {
                match news.try_recv() {
                    Ok(News::Finalized(it)) => monitor.on_finalized(&it),
                    Ok(News::Certified(it)) => monitor.on_certified(now, it),
                    Ok(News::Accepted(it)) => monitor.on_accepted(now, *it),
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
                task.spawn(filing::offer(context, destination, &evidence, &conviction));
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

/// Shows the monitor, again and again, the certificates that a lane's destination relies on. This is
/// what finds a forgery that no running relayer saw, or that one saw and forgot.
async fn poll_lane(context: &Context, lane @ Lane { source, destination }: Lane) {
    let progress = &context.progress[source.index()];
    for round in 0.. {
        // The first forged handover is no later than the true ones' end, so only those pages are read.
        let pages = progress.roster.borrow().handovers().len() / HANDOVERS_PER_PAGE + 1;
        let trusted = context.destination(destination).trusted_certificates(source, round % pages);
        let mut spent = Duration::ZERO;
        for certificate in trusted.await.unwrap_or_default() {
            complete_handover(context, source, &certificate, &mut spent).await;
            if progress.monitor.lock().wants(Some(destination), &certificate.checkpoint)
                && let Some(committee) = followed(context, lane, &certificate.checkpoint).await
                && let Some(certified) = verify(certificate, committee.clone(), &mut spent).await
            {
                progress.monitor.lock().on_trusted(Some(destination), certified, committee);
            }
        }
        sleep(TIMERS.destination_poll.max(spent * TIME_SHARE)).await;
    }
}

/// The committee that the lane's destination has followed in the era and epoch of `checkpoint`.
async fn followed(context: &Context, lane: Lane, checkpoint: &Checkpoint) -> Option<Committee> {
    let Checkpoint { era, epoch, .. } = *checkpoint;
    let link = context.destination(lane.destination).chain_link(lane.source, era, epoch).await;
    let link = link.ok()?.filter(|it| !it.handovers.is_empty() || it.start() == (era, epoch))?;
    Some(link.committees().next().unwrap_or(&context.genesis.committee).clone())
}

/// Gives the source a certificate that it awaits, and that a quorum has shown only to a destination.
/// The other ledgers can then follow that handover, and judge evidence against its committee.
async fn complete_handover(
    context: &Context,
    source: LedgerId,
    certificate: &Certificate,
    spent: &mut Duration,
) -> Option<()> {
    let checkpoint = &certificate.checkpoint;
    let (committee, next) = {
        let roster = context.progress[source.index()].roster.borrow();
        let awaited = roster.awaited().find(|it| it.finality.header().checkpoint() == *checkpoint);
        (roster.committee(checkpoint.epoch)?.clone(), awaited?.next.clone())
    };
    certificate.is_aggregate().then_some(())?;
    verify(certificate.clone(), committee, spent).await?;
    let handover = Submission::Handover(Handover::certified(certificate.clone(), next));
    context.destination(source).submit(handover).await;
    Some(())
}

/// Verifies on another thread, and adds the time that it took to `spent`.
async fn verify(
    certificate: Certificate,
    committee: Committee,
    spent: &mut Duration,
) -> Option<Certified> {
    let timed = move || (Instant::now(), certificate.verify(&committee), Instant::now());
    let (began, certified, ended) = spawn_blocking(timed).await.ok()?;
    *spent += ended - began;
    certified.ok()
}

async fn fetch(
    source: Arc<dyn Source>,
    request: EvidenceRequest,
) -> (EvidenceRequest, EvidenceInputs) {
    let reads = request.reads.iter().cloned();
    let reads = reads.map(|(to, sequences, head)| source.read(to, sequences, head, 0));
    let height = request.suspect.checkpoint().height;
    let (finality, read) = tokio::join!(source.final_at(height), join_all(reads));
    let is_last_word = |read: &Result<_, _>| matches!(read, Ok(_) | Err(Unanswered::Pruned));
    // Nobody signs height 0.
    let never_comes = finality == Err(Unanswered::Pruned) || height.0 == 0;
    let inputs = EvidenceInputs {
        pruned: never_comes && read.iter().all(is_last_word),
        finality: finality.ok(),
        read: read.into_iter().flatten().collect(),
    };
    (request, inputs)
}
