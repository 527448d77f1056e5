//! Byzantine ledger replicas. Each is a whole honest replica, with its key and its disk, behind a
//! front that changes what it says to its peers or to the world.

mod bad_leader;
mod booth;
mod censor;
mod equivocate;
mod flood;
mod leading;
mod lie;

use std::path::Path;
use std::time::Duration;

use anyhow::{Result, bail};
use bad_leader::BadLeader;
use censor::Censor;
use equivocate::Equivocator;
use flood::Flooder;
use leading::{Handover, Leading};
use lie::Liar;
use tidewater_replica::{Config, run_with};
use tidewater_wire::{Network, keyfile};

use super::Tally;
use crate::scenario::Behaviour;

/// Takes the place of the replica that `config` describes, until it fails.
/// With a `term_length`, its ledger changes its leader that often.
pub fn run(
    file: &Path,
    behaviour: Behaviour,
    term_length: Option<Duration>,
    tally: &Path,
) -> Result<()> {
    let (config, tally) = (Config::load(file)?, Tally::start(tally));
    let (network, key) = (Network::load(&config.network)?, keyfile::read_signing_key(&config.key)?);
    let genesis = network.genesis();
    let leads = !matches!(behaviour, Behaviour::Lie | Behaviour::Flood) || term_length.is_some();
    let handover = leads.then(|| Handover::new(file, &network, &key, term_length)).transpose()?;
    let failure = match behaviour {
        Behaviour::Equivocate => {
            let front = Equivocator::new(genesis, config.ledger, &key, tally)?;
            run_with(&config, &Leading { front, handover })
        }
        Behaviour::Lie => run_with(&config, &Leading { front: Liar::new(key, tally), handover }),
        Behaviour::Censor => run_with(&config, &Leading { front: Censor(tally), handover }),
        Behaviour::Flood => {
            let replicas = genesis.ledger(config.ledger)?.replicas.len().try_into()?;
            run_with(&config, &Leading { front: Flooder::new(replicas, &key, tally)?, handover })
        }
        Behaviour::Omit => run_with(&config, &Leading { front: BadLeader::omit(tally), handover }),
        Behaviour::Clock => {
            run_with(&config, &Leading { front: BadLeader::clock(tally), handover })
        }
        Behaviour::Oversize => {
            run_with(&config, &Leading { front: BadLeader::oversize(tally), handover })
        }
        other => bail!("a replica cannot behave as `{other}`"),
    };
    Err(failure.into())
}
