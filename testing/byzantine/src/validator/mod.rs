//! Byzantine validators, one to a file. None keeps a write-ahead log, so each votes sooner than an
//! honest one.

mod byzantine_validator;
mod equivocate;
mod flood;
mod forge;
mod garbage;
mod premature;
mod selective;
mod silent;
mod slow;
mod usurp;
mod validator_service;

use std::path::Path;

use anyhow::{Result, bail};
use byzantine_validator::ByzantineValidator;
use tidewater_connector::pb::validator_server::ValidatorServer;
use tidewater_net::{keyfile, listen, serve, tonic::service::Routes};
use tidewater_validator::Config;

use super::{ColludingKeys, Counters, feign_health};
use crate::Behaviour;

/// Takes the place of the validator that `config` describes, for ever.
pub async fn run(
    config: &Path,
    behaviour: Behaviour,
    colluding_keys: &Path,
    counters: &Path,
) -> Result<()> {
    let config = Config::load(config)?;
    let identity = keyfile::read_signing_key(&config.identity_key)?;
    let validator = ByzantineValidator::new(
        &config,
        ColludingKeys::watch(colluding_keys)?,
        Counters::start(counters),
    )?;
    feign_health(config.metrics)?;
    let routes = Routes::new(ValidatorServer::new(validator.service.clone()));
    let serving = serve(listen(config.listen)?, &identity, routes);
    tokio::select! {
        Err(error) = serving => Err(error.into()),
        result = attack(&validator, behaviour) => result,
    }
}

async fn attack(validator: &ByzantineValidator, behaviour: Behaviour) -> Result<()> {
    match behaviour {
        Behaviour::Silent => silent::attack(validator).await,
        Behaviour::Slow => slow::attack(validator).await,
        Behaviour::Selective => selective::attack(validator).await,
        Behaviour::Equivocate => equivocate::attack(validator).await,
        Behaviour::Forge => forge::attack(validator).await,
        Behaviour::Premature => premature::attack(validator).await,
        Behaviour::Garbage => garbage::attack(validator).await,
        Behaviour::Flood => flood::attack(validator).await,
        Behaviour::Usurp => usurp::attack(validator).await?,
        other => bail!("a validator cannot behave as `{other}`"),
    }
    Ok(())
}
