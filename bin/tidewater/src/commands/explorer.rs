//! `tidewater explorer`: serves the explorer and the HTTP API for any network.

use std::{process::ExitCode, thread::available_parallelism};

use anyhow::Result;
use serde_json::json;
use tidewater_cli::{Output, block_on_threads};

use crate::http_listener::HttpArg;
use crate::network_dir::NetworkDirArg;

/// The bounds on the worker threads, of which there is one for each core. The most carry a whole network's load.
const FEWEST_THREADS: usize = 2;
const MOST_THREADS: usize = 8;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    gateway: HttpArg,

    #[command(flatten)]
    dir_arg: NetworkDirArg,
}

pub fn run(Args { gateway, dir_arg }: Args, out: Output) -> Result<ExitCode> {
    let dir = dir_arg.open()?;
    let (network, audience) = (dir.network().clone(), gateway.audience()?);
    let threads = available_parallelism()?.get().clamp(FEWEST_THREADS, MOST_THREADS);
    block_on_threads(threads, async {
        let (listener, url) = gateway.listen().await?;
        let text = format!("The explorer of network {:.16} is at {url}", network.id());
        out.announce(&json!({ "network": network.id(), "http": url }), text);
        tidewater_gateway::serve(
            listener,
            gateway.names.clone(),
            audience,
            network,
            dir.dialer().clone(),
            None,
        )
        .await?;
        Ok(ExitCode::SUCCESS)
    })
}
