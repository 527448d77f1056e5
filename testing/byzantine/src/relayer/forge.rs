//! `forge`: signs a forged checkpoint with every colluding key, and delivers its forged message
//! before the next true one exists. If the colluders are a quorum, that message is applied.
//! Otherwise every second certificate also claims honest signers, so that it must be verified.
//! Certificates are of both kinds: BLS aggregates, and Ed25519 batch votes.
//!
//! While the colluders play `usurp`, it delivers their handover instead, since they sign nothing
//! else.

use std::time::Duration;

use futures::{StreamExt, future::join_all};
use tidewater_aggregator::{CommitteeHistory, read_committees};
use tidewater_connector::Source;
use tidewater_protocol::{
    BatchPath, Certificate, Checkpoint, Committee, Delivery, Handover, LedgerId, SignerBitmap,
    Submission, ValidatorIndex, Versioned, VoteKey,
};
use tokio::time::Instant;

use super::ByzantineRelayer;
use crate::{
    ColludingKeys, forged_handover,
    forgery::{self, Kind},
};

/// For each source. A forgery costs one signature for each colluding validator.
const PAUSE: Duration = Duration::from_millis(250);

pub(super) async fn attack(
    relayer: &ByzantineRelayer,
    colluding_keys: &ColludingKeys,
    only_from: Option<LedgerId>,
) {
    let founders = &relayer.network.genesis().committee;
    let Ok(attacker_committee) = &forged_handover::attacker_committee(founders, founders.len())
    else {
        return;
    };
    let sources = relayer.sources.iter().filter(|it| only_from.is_none_or(|id| it.ledger() == id));
    join_all(sources.map(|it| forge(relayer, colluding_keys, attacker_committee, &**it))).await;
}

async fn forge(
    relayer: &ByzantineRelayer,
    colluding_keys: &ColludingKeys,
    attacker_committee: &Committee,
    source: &dyn Source,
) {
    let mut roster = CommitteeHistory::new(relayer.network.genesis().clone(), source.ledger());
    let (mut checkpoints, mut due) = (source.checkpoints(false), Instant::now());
    while let Some(finalized) = checkpoints.next().await {
        if Instant::now() < due {
            continue;
        }
        due = Instant::now() + PAUSE;
        let truth = finalized.finality.header().checkpoint();
        if truth.epoch > roster.epoch() {
            roster = read_committees(roster.clone(), source).await.unwrap_or(roster);
        }
        let Some(committee) = roster.committee(truth.epoch) else { continue };
        let destinations = relayer.network.ledgers().filter(|ledger| *ledger != truth.source);
        if let Some(time_ms) = colluding_keys.usurpation_ms(relayer.network.genesis()) {
            let last = forged_handover::checkpoint(&truth, time_ms, attacker_committee);
            let handover = Handover::certified(
                certify(colluding_keys, committee, last),
                committee,
                attacker_committee,
            );
            destinations.for_each(|to| relayer.send(to, Submission::Handover(handover.clone())));
            continue;
        }
        let lies = join_all(destinations.map(|to| forgery::continuation(source, &truth, to))).await;
        let (mut checkpoint, mut batches) = (truth.clone(), Vec::new());
        for (lie, excerpt) in lies.into_iter().flatten() {
            let lane = excerpt.messages.lane().destination;
            checkpoint.edit_rows(|rows| {
                rows.outbound[lane.index()] = lie.lane(lane).copied().unwrap_or_default()
            });
            batches.push(excerpt);
        }
        let certificate = certify(colluding_keys, committee, checkpoint);
        for excerpt in batches {
            relayer.deliver(Delivery { certificate: certificate.clone(), batch: excerpt });
        }
    }
}

fn certify(
    colluding_keys: &ColludingKeys,
    committee: &Committee,
    checkpoint: Checkpoint,
) -> Certificate {
    let stranger = [(ValidatorIndex(0), &VoteKey::from_seed(rand::random()))];
    let kind = Kind::random(&checkpoint);
    let signed = colluding_keys.certificate(&checkpoint, committee);
    signed
        .or_else(|| forgery::certificate(&checkpoint, committee, &stranger, kind, rand::random()))
        .unwrap_or_else(|| unsigned(checkpoint, committee))
}

/// A certificate with no signers, and a signature from an unrelated key.
pub(super) fn unsigned(checkpoint: Checkpoint, committee: &Committee) -> Certificate {
    let signature = VoteKey::from_seed(rand::random()).sign(&checkpoint.digest()).compact();
    let signature = tidewater_protocol::CertificateSignature::Aggregate(
        BatchPath::alone(checkpoint.rules()),
        signature,
    );
    Certificate { checkpoint, signers: SignerBitmap::none(committee.len()), signature }
}
