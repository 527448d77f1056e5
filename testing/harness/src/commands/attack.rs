//! `tidewater-harness attack`: runs a Byzantine node in place of an honest one. `bench` starts it.

use std::{path::PathBuf, process::ExitCode};

use serde::{Deserialize, de::value::StrDeserializer};
use tidewater_byzantine::{Behaviour, relayer, replica, validator};
use tidewater_cli::{Output, block_on};
use tidewater_protocol::LedgerId;

#[derive(clap::Args)]
pub struct Args {
    /// The node's role
    role: Role,
    /// The configuration file of the honest node that it replaces
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// How to misbehave: see testing/scenarios/README.md
    #[arg(long, value_parser = behaviour)]
    behaviour: Behaviour,
    /// A TOML file whose `validators` lists the configuration files of the colluding validators
    #[arg(long, value_name = "FILE")]
    conspiracy: PathBuf,
    /// The file for its counters of what it sent, withheld and had refused
    #[arg(long, value_name = "FILE")]
    tally: PathBuf,
    /// For a relayer's `forge`: forge only the lanes from this ledger [default: all]
    #[arg(long, value_name = "NUMBER")]
    only_from: Option<u16>,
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
    let Args { role, config, behaviour, conspiracy, tally, only_from } = args;
    match role {
        Role::Relayer => block_on(relayer::run(
            &config,
            behaviour,
            &conspiracy,
            &tally,
            only_from.map(LedgerId),
        ))?,
        Role::Replica => replica::run(&config, behaviour, &tally)?,
        Role::Validator => block_on(validator::run(&config, behaviour, &conspiracy, &tally))?,
    }
    Ok(ExitCode::SUCCESS)
}
