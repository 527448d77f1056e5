//! Finds the recovery that began a ledger's era, which a revision of its governors must name
//! (protocol.md, rule 5.11).

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use tidewater_connector::replicas::Replicas;
use tidewater_connector::{Destination, GrpcLedger, Source};
use tidewater_protocol::{Epoch, Genesis, LedgerId, Recovery};

use crate::governance::GovernanceClient;

/// The recovery that began the era of `ledger`, or `None` in era 0. `genesis` has the current keys, under
/// which it may be void.
///
/// A silent ledger's is the newest that a peer has adopted. If no peer shows one, this cannot tell.
pub async fn era_recovery(
    governance: &GovernanceClient,
    genesis: &Genesis,
    ledger: LedgerId,
) -> Result<Option<Recovery>> {
    let silence = match own_recovery(governance, genesis, ledger).await {
        Ok(recovery) => return Ok(recovery),
        Err(error) => error,
    };
    let adopted_by = async |peer| {
        let peer = connect(governance, peer);
        let era = *peer.newest().await.ok()?.header().adopted.get(ledger.index())?;
        let proof = peer.chain_link(ledger, era, Epoch(0)).await.ok()??.recovery?;
        // Terms make any order valid that they name, so no retired key counts in a peer's word.
        (proof.recovery.source == ledger && proof.verify_began(genesis).is_ok())
            .then_some(proof.recovery)
    };
    let peers = governance.network.present_ledgers().filter(|it| *it != ledger);
    let adopted = join_all(peers.map(adopted_by)).await;
    adopted.into_iter().flatten().max_by_key(|it| it.era).map(Some).ok_or(silence)
}

async fn own_recovery(
    governance: &GovernanceClient,
    genesis: &Genesis,
    ledger: LedgerId,
) -> Result<Option<Recovery>> {
    let (history, replicas) = (governance.history(ledger).await?, connect(governance, ledger));
    let era = replicas.newest().await?.header().era;
    if era <= history.era() {
        return Ok(history.recovery().map(|it| it.recovery.clone()));
    }
    // A history has no void recovery. This is the word of f + 1 current replicas, and of earlier governors.
    let link = replicas.chain_link(ledger, era, Epoch(0)).await?;
    let unknown = || format!("the ledger does not show the recovery that began its era {era}");
    let recovery = link.and_then(|it| it.recovery).with_context(unknown)?.recovery;
    let was_ordered = (0..=genesis.ring.number(ledger))
        .any(|number| recovery.verify_order(&genesis.at_revision(ledger, number)).is_ok());
    ensure!((recovery.source, recovery.era) == (ledger, era) && was_ordered, unknown());
    Ok(Some(recovery))
}

fn connect(governance: &GovernanceClient, ledger: LedgerId) -> GrpcLedger {
    GrpcLedger::new(Replicas::of(&governance.network.latest(), ledger, &governance.dialer, 0))
}
