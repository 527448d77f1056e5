//! `tidewater validator`: one member of the committee, on one thread.

use std::path::PathBuf;
use std::process::ExitCode;

use tidewater_committee::Config;
use tidewater_wire::Network;

use crate::process::on_one_thread;

#[derive(clap::Args)]
pub struct Args {
    /// Its TOML file, as `tidewater init` writes it
    #[arg(long, short, value_name = "FILE")]
    config: PathBuf,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let config = Config::load(&args.config)?;
    let (network, dialer) = (Network::load(&config.network)?, config.dialer()?);
    on_one_thread(async {
        let (sources, _) = tidewater_client::stand_ins(&network, &dialer, rand::random());
        tidewater_committee::run(config, sources).await?;
        Ok(ExitCode::SUCCESS)
    })
}
