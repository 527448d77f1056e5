//! `tidewater agent`: runs the agent of a ledger whose connector listens on a Unix socket. It exits
//! only on an error that the operator must mend.

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::Context;
use tidewater_agent::Config;
use tidewater_cli::block_on;
use tidewater_connector::api::socket;

#[derive(clap::Args)]
pub struct Args {
    /// The agent's configuration file, as `tidewater init` writes it
    #[arg(long, short, value_name = "FILE")]
    config: PathBuf,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let config = Config::load(&args.config)?;
    let socket = config.connector.clone().with_context(|| {
        format!("{} must give the connector's socket as `connector`", args.config.display())
    })?;
    block_on(async {
        match tidewater_agent::run(&config, Arc::new(socket::connect(socket))).await? {}
    })
}
