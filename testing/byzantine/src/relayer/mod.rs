//! Byzantine relayers, one to a file. Each limits its rate, so that it does not starve the network
//! of processor time.

mod byzantine_relayer;
mod flood;
mod forge;
mod front_run;
mod junk;
mod misroute;
mod opportunities;
mod reorder;
mod replay;
mod skip;
mod stall;
mod tamper;
mod trickle;

use std::path::Path;

use anyhow::{Result, bail};
use byzantine_relayer::ByzantineRelayer;
use tidewater_protocol::LedgerId;
use tidewater_relayer::Config;

use super::{ColludingKeys, Counters, feign_health};
use crate::Behaviour;

/// Takes the place of the relayer that `config` describes, for ever. With `only_from`, `forge`
/// forges only the lanes from that ledger.
pub async fn run(
    config: &Path,
    behaviour: Behaviour,
    colluding_keys: &Path,
    counters: &Path,
    only_from: Option<LedgerId>,
) -> Result<()> {
    let config = Config::load(config)?;
    let relayer = &ByzantineRelayer::new(&config, Counters::start(counters))?;
    feign_health(config.metrics)?;
    match behaviour {
        Behaviour::Replay => replay::attack(relayer).await,
        Behaviour::Reorder => reorder::attack(relayer).await,
        Behaviour::Skip => skip::attack(relayer).await,
        Behaviour::Tamper => tamper::attack(relayer).await,
        Behaviour::Misroute => misroute::attack(relayer).await,
        Behaviour::Forge => {
            forge::attack(relayer, &ColludingKeys::watch(colluding_keys)?, only_from).await
        }
        Behaviour::Nibble => front_run::attack(relayer).await,
        Behaviour::Stall => stall::attack(relayer).await,
        Behaviour::Trickle => trickle::attack(relayer).await,
        Behaviour::Flood => flood::attack(relayer).await,
        Behaviour::Junk => junk::attack(relayer).await,
        other => bail!("a relayer cannot behave as `{other}`"),
    }
    Ok(())
}
