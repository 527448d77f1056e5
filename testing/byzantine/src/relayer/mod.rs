//! Byzantine relayers, one to a file. Each keeps a pace that leaves the machine to the network.

mod flood;
mod forge;
mod junk;
mod misroute;
mod nibble;
mod openings;
mod reorder;
mod replay;
mod skip;
mod smuggler;
mod stall;
mod tamper;

use std::path::Path;

use anyhow::{Result, bail};
use smuggler::Smuggler;
use tidewater_relayer::Config;

use super::{Conspiracy, Tally, feign_health};
use crate::Behaviour;

/// Takes the place of the relayer that `config` describes, for ever.
pub async fn run(
    config: &Path,
    behaviour: Behaviour,
    conspiracy: &Path,
    tally: &Path,
) -> Result<()> {
    let config = Config::load(config)?;
    let smuggler = &Smuggler::new(&config, Tally::start(tally))?;
    feign_health(config.metrics)?;
    match behaviour {
        Behaviour::Replay => replay::attack(smuggler).await,
        Behaviour::Reorder => reorder::attack(smuggler).await,
        Behaviour::Skip => skip::attack(smuggler).await,
        Behaviour::Tamper => tamper::attack(smuggler).await,
        Behaviour::Misroute => misroute::attack(smuggler).await,
        Behaviour::Forge => forge::attack(smuggler, &Conspiracy::watch(conspiracy)?).await,
        Behaviour::Nibble => nibble::attack(smuggler).await,
        Behaviour::Stall => stall::attack(smuggler).await,
        Behaviour::Flood => flood::attack(smuggler).await,
        Behaviour::Junk => junk::attack(smuggler).await,
        other => bail!("a relayer cannot behave as `{other}`"),
    }
    Ok(())
}
