//! Signs only a handover to a puppet committee, at a height that the source never reaches.

use anyhow::Result;
use futures::StreamExt;

use super::Impostor;
use crate::usurpation;

pub async fn attack(impostor: &Impostor) -> Result<()> {
    let genesis = impostor.network.genesis();
    // Making the puppets' keys is slow, so connecting to the ledgers does not wait for it.
    let size = genesis.committee.len();
    let puppets = tokio::task::spawn_blocking(move || usurpation::puppets(size));
    let mut duties = impostor.duties().inspect(|_| impostor.tally.withheld(1));
    let (puppets, first) = tokio::join!(puppets, duties.next());
    let (puppets, mut duties) = (puppets??, futures::stream::iter(first).chain(duties));
    while let Some(duty) = duties.next().await {
        if let Some(time_ms) = impostor.conspiracy.usurpation_ms(genesis) {
            let handover = usurpation::checkpoint(&duty.truth, time_ms, &puppets);
            impostor.pulpit.announce([impostor.sign(&duty, handover)]);
        }
    }
    Ok(())
}
