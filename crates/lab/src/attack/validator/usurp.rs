//! Signs only a handover to a puppet committee, at a height that the source never reaches.

use anyhow::Result;
use futures::StreamExt;

use super::Impostor;
use crate::attack::usurpation;

pub async fn attack(impostor: &Impostor) -> Result<()> {
    let genesis = impostor.network.genesis();
    let puppets = usurpation::puppets(genesis.committee.len())?;
    let mut duties = impostor.duties();
    while let Some(duty) = duties.next().await {
        if let Some(time_ms) = impostor.conspiracy.usurpation_ms(genesis) {
            let handover = usurpation::checkpoint(&duty.truth, time_ms, &puppets);
            impostor.pulpit.announce([impostor.sign(&duty, handover)]);
        }
        impostor.tally.withheld(1);
    }
    Ok(())
}
