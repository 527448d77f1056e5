//! Keeps evidence on disk, hands it to every ledger, and fetches what ledgers hold.
//! Each piece goes to each ledger on its own, so a ledger that is down holds up no other.

use std::{collections::BTreeSet, sync::Arc};

use futures::{StreamExt, stream::FuturesUnordered};
use tidewater_committee::Roster;
use tidewater_proof::{Conviction, Era, Evidence, LedgerId, Submission};
use tidewater_wire::{Destination, Relayed};
use tokio::{
    sync::{Notify, mpsc, watch},
    task::{JoinSet, spawn_blocking},
    time::{sleep, timeout},
};

use super::{Context, Error};
use crate::Dossier;
use crate::timing::TIMERS;

/// How many ids of pieces already judged are remembered.
const REMEMBERED: usize = 16_384;

pub(super) async fn file(
    context: Arc<Context>,
    mut arrivals: mpsc::Receiver<Evidence>,
) -> Result<(), Error> {
    let (mut dossier, mut judged) = (Dossier::default(), BTreeSet::new());
    // A piece that freezes must not wait for the syncs of those before it.
    let (mut offers, mut writes) = (JoinSet::new(), FuturesUnordered::new());
    let mut kept = context.folder.evidence()?;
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
            && dossier.file(&evidence, &conviction)
        {
            let freezes = conviction.freezes().then_some(conviction.era());
            for destination in &context.destinations {
                let roster = context.progress[conviction.source().index()].roster.subscribe();
                offers.spawn(offer(destination.clone(), evidence.clone(), freezes, roster));
            }
            writes.push(keep(&context, evidence, conviction));
        }
    }
}

async fn judge(context: &Context, evidence: Evidence) -> Option<Conviction> {
    let genesis = context.genesis.clone();
    spawn_blocking(move || evidence.verify(&genesis)).await.ok()?.ok()
}

async fn keep(context: &Context, evidence: Evidence, conviction: Conviction) -> Result<(), Error> {
    context.folder.keep(&evidence).await?;
    context.meters.evidence.inc();
    let (source, guilty) = (conviction.source(), conviction.guilty().len());
    tracing::warn!(%source, offence = %conviction.offence(), guilty, id = %evidence.id(), "evidence: {}", conviction.clash());
    Ok(())
}

/// Offers a piece until the ledger has or refuses it. One that `freezes` an era is offered again now
/// and then, but only while that is the source's era.
async fn offer(
    destination: Arc<dyn Destination>,
    evidence: Evidence,
    freezes: Option<Era>,
    mut roster: watch::Receiver<Roster>,
) {
    loop {
        match destination.submit(Submission::Evidence(evidence.clone())).await {
            Relayed::Redundant | Relayed::Refused(_) => {
                let Some(era) = freezes else { return };
                sleep(TIMERS.evidence_reminder).await;
                if roster.wait_for(|roster| roster.era() == era).await.is_err() {
                    return;
                }
            }
            Relayed::Taken | Relayed::NotYet | Relayed::TryLater => {
                sleep(TIMERS.evidence_retry).await
            }
        }
    }
}

/// Fetches a ledger's evidence now and then, and at once when it has frozen a lane.
pub(super) async fn visit_ledger(context: &Context, ledger: LedgerId, froze: &Notify) {
    loop {
        for evidence in context.destination(ledger).evidence().await.unwrap_or_default() {
            context.evidence.send(evidence).await.ok();
        }
        timeout(TIMERS.ledger_evidence_poll, froze.notified()).await.ok();
    }
}
