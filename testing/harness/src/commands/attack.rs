//! `tidewater-harness attack`: a Byzantine node in an honest one's place. `tidewater bench` starts these.

use std::{path::PathBuf, process::ExitCode};

use serde::{Deserialize, de::value::StrDeserializer};
use tidewater_byzantine::{Behaviour, relayer, replica, validator};

use tidewater_cli::{Output, block_on};

#[derive(clap::Args)]
pub struct Args {
    /// What the honest node was
    role: Role,
    /// The honest node's own configuration
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// How to misbehave: see testing/scenarios/README.md
    #[arg(long, value_parser = behaviour)]
    behaviour: Behaviour,
    /// A TOML file whose `validators` lists the configurations of all who collude
    #[arg(long, value_name = "FILE")]
    conspiracy: PathBuf,
    /// Where to count what it sent, withheld and saw refused
    #[arg(long, value_name = "FILE")]
    tally: PathBuf,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Role {
    Validator,
    Relayer,
    Replica,
}

fn behaviour(name: &str) -> Result<Behaviour, serde::de::value::Error> {
    Behaviour::deserialize(StrDeserializer::new(name))
}

pub fn run(args: Args, _: Output) -> anyhow::Result<ExitCode> {
    let Args { role, config, behaviour, conspiracy, tally } = args;
    match role {
        Role::Relayer => block_on(relayer::run(&config, behaviour, &conspiracy, &tally))?,
        Role::Replica => replica::run(&config, behaviour, &tally)?,
        Role::Validator => block_on(validator::run(&config, behaviour, &conspiracy, &tally))?,
    }
    Ok(ExitCode::SUCCESS)
}
