//! Signs only a handover to the attacker's committee, at a height that the source never reaches.

use anyhow::Result;
use futures::StreamExt;

use super::ByzantineValidator;
use crate::forged_handover;

pub async fn attack(validator: &ByzantineValidator) -> Result<()> {
    let genesis = validator.network.genesis();
    // Making the attackers' keys is slow, so connecting to the ledgers does not wait for it.
    let founders = genesis.committee.clone();
    let attacker_committee = tokio::task::spawn_blocking(move || {
        forged_handover::attacker_committee(&founders, founders.len())
    });
    let mut duties = validator.duties().inspect(|_| validator.counters.withheld(1));
    let (attacker_committee, first) = tokio::join!(attacker_committee, duties.next());
    let (attacker_committee, mut duties) =
        (attacker_committee??, futures::stream::iter(first).chain(duties));
    while let Some(duty) = duties.next().await {
        if let Some(time_ms) = validator.colluding_keys.usurpation_ms(genesis) {
            let handover = forged_handover::checkpoint(&duty.truth, time_ms, &attacker_committee);
            validator.service.announce([validator.sign(&duty, handover)]);
        }
    }
    Ok(())
}
