//! Follows the committee and each ledger, and passes on what they say.

use std::sync::Arc;

use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use tidewater_net::{Dialer, Inbound};
use tidewater_protocol::{Epoch, LedgerId, Submission};
use tidewater_validator::{CommitteeHistory, Finding, follow};
use tokio::{
    sync::{Notify, watch},
    time::{sleep, timeout},
};

use super::{Context, News, filing, fork_detector::ForkDetector};
use crate::timing::TIMERS;

pub(super) async fn to_committee(context: Arc<Context>, dialer: Dialer) {
    let sources = context.served.iter().map(|&it| context.source(it).clone()).collect();
    let mut follower = follow(context.chain.clone(), dialer, sources);
    let mut errands = FuturesUnordered::new();
    loop {
        let finding = tokio::select! {
            Some(()) = errands.next() => continue,
            finding = follower.next() => finding,
        };
        match finding {
            Some(Finding::Certified(it)) => context.tell_both(News::Certified(it)).await,
            Some(Finding::Handover(handover)) => {
                context.tell_courier(News::Handover(Box::new(handover.clone()))).await;
                let source = context.destination(handover.source());
                errands.push(source.submit(Submission::Handover(handover)).map(drop).boxed());
            }
            Some(Finding::Evidence(it)) => {
                errands.push(context.evidence.send(it).map(drop).boxed())
            }
            None => return,
        }
    }
}

pub(super) async fn to_source(context: Arc<Context>, ledger: LedgerId) {
    let (shown, epochs) = watch::channel(Epoch(0));
    let progress = &context.progress[ledger.index()];
    let checkpoints = async {
        let source = context.source(ledger);
        let mut forks =
            ForkDetector::new(context.genesis.clone(), source.clone(), context.evidence.clone());
        let mut checkpoints = source.checkpoints(true);
        while let Some(finalized) = checkpoints.next().await {
            forks.see(&finalized);
            let header = finalized.finality.header();
            let epoch = header.next_epoch();
            shown.send_if_modified(|known| std::mem::replace(known, epoch) != epoch);
            context.tell_both(News::Finalized(finalized)).await;
        }
    };
    tokio::select! {
        () = checkpoints, if context.served.contains(&ledger) => {}
        () = follow_handovers(&context, &progress.roster, epochs) => {}
    }
}

/// Fetches the source's handovers along the relayer's own chain of committees, and any recovery.
async fn follow_handovers(
    context: &Context,
    roster: &watch::Sender<CommitteeHistory>,
    mut epochs: watch::Receiver<Epoch>,
) {
    loop {
        timeout(
            TIMERS.idle_handover_poll,
            epochs.wait_for(|shown| is_behind(&roster.borrow(), *shown)),
        )
        .await
        .ok();
        let known = roster.borrow().clone();
        let (source, told) = (context.source(known.source()), known.handovers());
        let era = known.era();
        if let Ok(newer) = context.chain.read_roster(known, &**source).await {
            if let Some(proof) = newer.recovery().filter(|_| newer.era() > era) {
                context.tell_courier(News::Recovery(Box::new(proof.clone()))).await;
            }
            for handover in newer.handovers().into_iter().filter(|it| !told.contains(it)) {
                context.tell_courier(News::Handover(Box::new(handover))).await;
            }
            roster.send_replace(newer);
        }
        sleep(TIMERS.handover_poll).await;
    }
}

/// A source whose committee is not on the chain is read at the idle pace, whatever its headers show.
fn is_behind(roster: &CommitteeHistory, shown: Epoch) -> bool {
    roster.is_on_chain() && shown > roster.settled()
}

pub(super) async fn to_destination(context: Arc<Context>, destination: LedgerId) {
    let froze = Notify::new();
    let inbound = async {
        let mut inbound = context.destination(destination).inbound(&context.served);
        while let Some(news) = inbound.next().await {
            match news {
                Inbound::Lane(standing) => {
                    if standing.frozen {
                        froze.notify_one();
                    }
                    context.courier.send(News::Lane(destination, standing)).await.ok();
                }
                Inbound::Accepted(certificate) => context.tell_monitor(News::Accepted(certificate)),
            }
        }
    };
    tokio::select! {
        () = inbound => {}
        () = filing::visit_ledger(&context, destination, &froze) => {}
    }
}
