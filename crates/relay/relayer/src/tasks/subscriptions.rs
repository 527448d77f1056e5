//! Subscribes to the validators' votes and to each ledger's streams, and forwards their events to
//! the scheduler and the monitors.

use std::sync::Arc;

use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use tidewater_aggregator::{AggregatorEvent, CommitteeHistory, subscribe};
use tidewater_connector::InboundEvent;
use tidewater_net::Dialer;
use tidewater_protocol::{Epoch, LedgerId, Submission};
use tokio::{
    sync::{Notify, watch},
    time::{sleep, timeout},
};

use super::context::{Context, Event};
use super::{evidence_submit, fork_detector::ForkDetector};
use crate::timing::TIMERS;

/// Aggregates the validators' votes, and forwards the resulting certificates, handovers and evidence.
pub(super) async fn to_committee(context: Arc<Context>, dialer: Dialer) {
    let sources = context.served.iter().map(|&it| context.source(it).clone()).collect();
    let mut aggregator = subscribe(context.chain.clone(), dialer, sources);
    let mut sends = FuturesUnordered::new();
    loop {
        let event = tokio::select! {
            Some(()) = sends.next() => continue,
            event = aggregator.next() => event,
        };
        match event {
            Some(AggregatorEvent::Certified(it)) => context.notify_both(Event::Certified(it)).await,
            Some(AggregatorEvent::Handover(handover)) => {
                context.notify_scheduler(Event::Handover(Box::new(handover.clone()))).await;
                let source = context.destination(handover.source());
                sends.push(source.submit(Submission::Handover(handover)).map(drop).boxed());
            }
            Some(AggregatorEvent::Evidence(it)) => {
                sends.push(context.evidence.send(it).map(drop).boxed())
            }
            // There is nothing to aggregate until one of the relayer's sources has joined.
            None if context.served.is_empty() => std::future::pending().await,
            None => return,
        }
    }
}

/// Forwards a source's checkpoints if it is served, and keeps its committee history up to date.
pub(super) async fn to_source(context: Arc<Context>, ledger: LedgerId) {
    let (shown, epochs) = watch::channel(Epoch(0));
    let view = &context.views[ledger.index()];
    let checkpoints = async {
        let source = context.source(ledger);
        let mut forks =
            ForkDetector::new(context.genesis.clone(), source.clone(), context.evidence.clone());
        let mut checkpoints = source.checkpoints(true);
        while let Some(finalized) = checkpoints.next().await {
            forks.on_checkpoint(&finalized);
            *view.header.lock() = Some(finalized.finality.clone());
            let header = finalized.finality.header();
            let epoch = header.next_epoch();
            shown.send_if_modified(|known| std::mem::replace(known, epoch) != epoch);
            context.notify_both(Event::Finalized(finalized)).await;
        }
    };
    tokio::select! {
        () = checkpoints, if context.served.contains(&ledger) => {}
        () = follow_handovers(&context, &view.history, epochs) => {}
    }
}

/// Fetches the source's recovery, and those of its handovers that are on the relayer's own chain of
/// committees.
async fn follow_handovers(
    context: &Context,
    history: &watch::Sender<CommitteeHistory>,
    mut epochs: watch::Receiver<Epoch>,
) {
    loop {
        timeout(
            TIMERS.idle_handover_poll,
            epochs.wait_for(|shown| is_behind(&history.borrow(), *shown)),
        )
        .await
        .ok();
        let known = history.borrow().clone();
        let (source, forwarded) = (context.source(known.source()), known.handovers());
        let era = known.era();
        if let Ok(newer) = context.chain.read_committees(known, &**source).await {
            if let Some(proof) = newer.recovery().filter(|_| newer.era() > era) {
                // It concerns the lanes into that ledger too, so it is sent even if the ledger is not served.
                context.scheduler.send(Event::Recovery(Box::new(proof.clone()))).await.ok();
            }
            for handover in newer.handovers().into_iter().filter(|it| !forwarded.contains(it)) {
                context.notify_scheduler(Event::Handover(Box::new(handover))).await;
            }
            history.send_replace(newer);
        }
        sleep(TIMERS.handover_poll).await;
    }
}

/// Whether the source's headers show a handover that `history` lacks. A source whose committee is
/// not on the chain never counts as ahead.
fn is_behind(history: &CommitteeHistory, shown: Epoch) -> bool {
    history.is_on_chain() && shown > history.oldest_active_epoch()
}

/// Forwards a destination's cursors and accepted certificates, and polls it for evidence.
pub(super) async fn to_destination(context: Arc<Context>, destination: LedgerId) {
    let froze = Notify::new();
    let inbound = async {
        let mut inbound = context.destination(destination).inbound(&context.served);
        while let Some(event) = inbound.next().await {
            match event {
                InboundEvent::Lane(inbound) => {
                    if inbound.frozen {
                        froze.notify_one();
                    }
                    context.scheduler.send(Event::Lane(destination, inbound)).await.ok();
                }
                InboundEvent::Time(time_ms) => {
                    context.scheduler.send(Event::Time(destination, time_ms)).await.ok();
                }
                InboundEvent::Accepted(certificate) => {
                    context.notify_monitor(Event::Accepted(certificate))
                }
            }
        }
    };
    tokio::select! {
        () = inbound => {}
        () = evidence_submit::poll_ledger_evidence(&context, destination, &froze) => {}
    }
}
