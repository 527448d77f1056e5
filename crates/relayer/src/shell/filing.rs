//! Keeps evidence on disk, hands it to every ledger, and fetches what ledgers and validators hold.
//! Each piece goes to each ledger on its own, so a ledger that is down holds up no other.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use tidewater_committee::Roster;
use tidewater_proof::{Conviction, Decode, Era, Evidence, LedgerId, Submission};
use tidewater_wire::{
    Destination, Dialer, Relayed,
    pb::{EvidenceRequest, validator_client::ValidatorClient},
};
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
/// The most pieces that are taken from a validator in one visit.
const PAGE: usize = 8;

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

/// Visits the sitting validators in turn, each over a connection that lasts only for the visit.
pub(super) async fn visit_validators(context: Arc<Context>, dialer: Dialer) {
    let mut taken = BTreeMap::new();
    loop {
        for member in context.sitting() {
            sleep(TIMERS.validator_evidence_poll).await;
            let skip = taken.entry(member.identity).or_insert(0);
            let mut validator = ValidatorClient::new(dialer.channel(&member));
            let asking = validator.evidence(EvidenceRequest { skip: *skip });
            let Ok(Ok(reply)) = timeout(TIMERS.ledger_evidence_poll, asking).await else {
                continue;
            };
            let page: Vec<_> = reply.into_inner().evidence.into_iter().take(PAGE).collect();
            // Start over at the end, since a validator that restarts may number its pieces anew.
            *skip = if page.is_empty() { 0 } else { *skip + page.len() as u64 };
            let keys = context.progress.iter().map(|it| plausible_keys(&it.roster.borrow())).max();
            let decoded = spawn_blocking(move || decode(page, keys.unwrap_or(0))).await;
            for evidence in decoded.unwrap_or_default() {
                context.evidence.send(evidence).await.ok();
            }
        }
    }
}

/// Twice the keys in a source's known handovers and in one more, which no true piece exceeds for long.
fn plausible_keys(roster: &Roster) -> usize {
    let known: usize = roster.chain().committees().map(|committee| committee.len()).sum();
    2 * (known + roster.sitting().len())
}

/// Keys are slow to decode, so a page ends at a piece that has more than `keys`.
fn decode(page: Vec<Bytes>, keys: usize) -> Vec<Evidence> {
    page.into_iter().map_while(|piece| Evidence::with_keys_up_to(keys, piece).ok()).collect()
}

#[cfg(test)]
mod tests {
    use tidewater_proof::{Chain, Encode, testing::Testnet};

    use super::*;

    #[test]
    fn a_validator_cannot_make_a_relayer_decode_a_long_chain_of_invented_committees() {
        let network = Testnet::new(4, 2);
        let [a, b] = [b"a", b"b"].map(|body| {
            let mut source = network.source(LedgerId(0));
            source.send(LedgerId(1), body);
            let checkpoint = source.cut().checkpoint();
            source.certify(&checkpoint)
        });
        let (evidence, _) = Evidence::find(&network.genesis, a, b, &Chain::EMPTY, &[]).unwrap();
        let handover = network.source(LedgerId(0)).hand_over(&network.genesis.committee);
        let padded = Evidence { chain: vec![handover; 50].into(), ..evidence.clone() };
        let keys = plausible_keys(&Roster::new(network.genesis.into(), LedgerId(0)));
        assert_eq!(decode(vec![evidence.to_bytes(), padded.to_bytes()], keys), [evidence]);
    }
}
