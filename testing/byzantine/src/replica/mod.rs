//! Byzantine ledger replicas. Each is a whole honest replica, with its key and its disk, wrapped in
//! hooks that alter what it sends to its peers or clients.

mod bad_leader;
mod censor;
mod equivocate;
mod flood;
mod forge;
mod ledger_service;
mod lie;
mod starve;

use std::path::Path;

use anyhow::{Result, bail};
use bad_leader::BadLeader;
use censor::Censor;
use equivocate::Equivocator;
use flood::Flooder;
use forge::Forger;
use lie::Falsifier;
use starve::Starve;
use tidewater_ledger_node::Config;
use tidewater_ledger_node::hooks::run_with;
use tidewater_net::keyfile;

use super::Counters;
use crate::Behaviour;

/// Takes the place of the replica that `config` describes, until it fails.
pub fn run(file: &Path, behaviour: Behaviour, counters: &Path) -> Result<()> {
    let (config, counters) = (Config::load(file)?, Counters::start(counters));
    let (network, key) = (config.await_admission()?, keyfile::read_signing_key(&config.key)?);
    let genesis = network.genesis();
    let failure = match behaviour {
        Behaviour::Equivocate => {
            run_with(&config, &Equivocator::new(&config.ledger_config(&network)?, &key, counters)?)
        }
        Behaviour::Lie => run_with(&config, &Falsifier::new(key, counters)),
        Behaviour::Censor => run_with(&config, &Censor(counters)),
        Behaviour::Starve => run_with(&config, &Starve(counters)),
        Behaviour::Flood => {
            let replicas = genesis.ledger(config.ledger)?.replica_count().try_into()?;
            run_with(&config, &Flooder::new(replicas, &key, counters)?)
        }
        Behaviour::Forge => run_with(&config, &Forger::new(counters)),
        Behaviour::Garbage => run_with(&config, &BadLeader::garbage(counters)),
        Behaviour::Omit => run_with(&config, &BadLeader::omit(counters)),
        Behaviour::Clock => run_with(&config, &BadLeader::clock(counters)),
        Behaviour::Oversize => run_with(&config, &BadLeader::oversize(counters)),
        other => bail!("a replica cannot behave as `{other}`"),
    };
    Err(failure.into())
}
