//! Runs each source's [`Monitor`], fetches what it asks for, and shows it what the destinations rely on.
//!
//! Each source has its own task and queue, so that none can crowd out another. The tasks work in
//! rounds, so that news on its way to the courier wakes nobody else.

use std::sync::Arc;

use futures::future::join_all;
use tidewater_proof::LedgerId;
use tidewater_wire::{HANDOVERS_PER_PAGE, Source, Unanswered};
use tokio::{
    sync::mpsc,
    task::JoinSet,
    time::{Instant, sleep},
};

use super::{Context, News};
use crate::timing::TIMERS;
use crate::{EvidenceInputs, EvidenceRequest, Monitor};

pub(super) async fn run(context: Arc<Context>, source: LedgerId, mut news: mpsc::Receiver<News>) {
    let mut monitor = Monitor::new(context.genesis.clone());
    let (started, mut requests) = (Instant::now(), JoinSet::new());
    loop {
        let now = started.elapsed();
        for _ in 0..news.len() {
            match news.try_recv() {
                Ok(News::Finalized(it)) => monitor.on_finalized(&it),
                Ok(News::Certified(it)) => monitor.on_certified(now, it),
                Ok(News::Handover(it)) => monitor.on_handover(*it),
                Ok(News::Recovery(it)) => monitor.on_recovery(*it),
                Ok(News::Accepted(it)) => monitor.on_accepted(now, *it),
                Ok(News::Lane(..) | News::NewLeader(_)) | Err(_) => {}
            }
        }
        while let Some(Ok((request, inputs))) = requests.try_join_next() {
            monitor.on_inputs(now, &request, inputs);
        }
        for request in monitor.poll(now) {
            requests.spawn(fetch(context.source(source).clone(), request));
        }
        for (evidence, _) in monitor.take_evidence() {
            context.evidence.send(evidence).await.ok();
        }
        sleep(TIMERS.monitor_interval).await;
    }
}

/// Shows the monitors, again and again, the certificates that `destination` relies on. This is what
/// finds a forgery that no running relayer saw, or that one saw and forgot.
pub(super) async fn poll_destination(context: Arc<Context>, destination: LedgerId) {
    for round in 0.. {
        // The first forged handover is no later than the true ones' end, so only those pages are read.
        let pages = context.progress.iter().map(|source| {
            round % (source.roster.borrow().handovers().len() / HANDOVERS_PER_PAGE + 1)
        });
        let pages = Vec::from_iter(pages);
        let trusted = context.destination(destination).trusted_certificates(&pages).await;
        for certificate in trusted.unwrap_or_default() {
            context.tell_monitor(News::Accepted(Box::new(certificate)));
        }
        sleep(TIMERS.destination_poll).await;
    }
}

async fn fetch(
    source: Arc<dyn Source>,
    request: EvidenceRequest,
) -> (EvidenceRequest, EvidenceInputs) {
    let reads = request.reads.iter().cloned();
    let reads = reads.map(|(to, sequences, head)| source.read(to, sequences, head, 0));
    let height = request.suspect.checkpoint().height;
    let (finality, newest, read) =
        tokio::join!(source.final_at(height), source.newest(), join_all(reads));
    let is_last_word = |read: &Result<_, _>| matches!(read, Ok(_) | Err(Unanswered::Pruned));
    // Nobody signs height 0.
    let never_comes = finality == Err(Unanswered::Pruned) || height.0 == 0;
    let inputs = EvidenceInputs {
        pruned: never_comes && read.iter().all(is_last_word),
        finality: finality.ok(),
        newest: newest.ok(),
        read: read.into_iter().flatten().collect(),
    };
    (request, inputs)
}
