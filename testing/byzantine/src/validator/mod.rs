//! Byzantine validators, one to a file. None keeps a journal, so each votes sooner than an honest one.

mod equivocate;
mod flood;
mod forge;
mod garbage;
mod impostor;
mod premature;
mod pulpit;
mod selective;
mod silent;
mod slow;
mod usurp;

use std::path::Path;

use anyhow::{Result, bail};
use impostor::Impostor;
use tidewater_connector::pb::validator_server::ValidatorServer;
use tidewater_net::{keyfile, listen, serve, tonic::service::Routes};
use tidewater_validator::Config;

use super::{Conspiracy, Tally, feign_health};
use crate::Behaviour;

/// Takes the place of the validator that `config` describes, for ever.
pub async fn run(
    config: &Path,
    behaviour: Behaviour,
    conspiracy: &Path,
    tally: &Path,
) -> Result<()> {
    let config = Config::load(config)?;
    let identity = keyfile::read_signing_key(&config.identity_key)?;
    let impostor = Impostor::new(&config, Conspiracy::watch(conspiracy)?, Tally::start(tally))?;
    feign_health(config.metrics)?;
    let routes = Routes::new(ValidatorServer::new(impostor.pulpit.clone()));
    let serving = serve(listen(config.listen)?, &identity, routes);
    tokio::select! {
        Err(error) = serving => Err(error.into()),
        result = attack(&impostor, behaviour) => result,
    }
}

async fn attack(impostor: &Impostor, behaviour: Behaviour) -> Result<()> {
    match behaviour {
        Behaviour::Silent => silent::attack(impostor).await,
        Behaviour::Slow => slow::attack(impostor).await,
        Behaviour::Selective => selective::attack(impostor).await,
        Behaviour::Equivocate => equivocate::attack(impostor).await,
        Behaviour::Forge => forge::attack(impostor).await,
        Behaviour::Premature => premature::attack(impostor).await,
        Behaviour::Garbage => garbage::attack(impostor).await,
        Behaviour::Flood => flood::attack(impostor).await,
        Behaviour::Usurp => usurp::attack(impostor).await?,
        other => bail!("a validator cannot behave as `{other}`"),
    }
    Ok(())
}
