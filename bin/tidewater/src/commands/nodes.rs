//! `tidewater nodes`: lists, stops and starts the processes that `tidewater up` runs on this
//! machine.

use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use serde::Serialize;
use tidewater_cli::Output;
use tidewater_deploy::{Host, Names};
use tidewater_net::NodeName;

use crate::network_dir::NetworkDirArg;
use crate::table::Table;

const TIMEOUT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    subcommand: Option<Subcommand>,

    /// The host's name, if the directory holds several hosts
    #[arg(long, value_name = "NAME", global = true)]
    host: Option<String>,

    #[command(flatten)]
    dir_arg: NetworkDirArg,
}

#[derive(clap::Subcommand)]
enum Subcommand {
    /// Kill nodes, as a crash would, and leave them down. A local chain is saved first
    Stop(NodeNames),
    /// Restart stopped nodes from their stored data
    Start(NodeNames),
}

#[derive(clap::Args)]
struct NodeNames {
    /// The nodes, like validator/0..12, ledger/2/1, ledger/0..5/3, relayer/0, database/1 or chain/1.
    /// A range a..b includes both ends
    #[arg(required = true)]
    names: Vec<Names>,
}

#[derive(Serialize)]
struct Row {
    name: NodeName,
    role: &'static str,
    state: &'static str,
    pid: Option<u32>,
    listen: Option<std::net::SocketAddr>,
    metrics: Option<std::net::SocketAddr>,
    log: std::path::PathBuf,
}

pub fn run(args: Args, out: Output) -> Result<ExitCode> {
    let dir = args.dir_arg.open()?;
    let host = args.host.map_or_else(|| dir.own_host(), |name| dir.host(&name))?;
    let shown = match args.subcommand {
        Some(Subcommand::Stop(which)) => set_stopped(&host, which, true)?,
        Some(Subcommand::Start(which)) => set_stopped(&host, which, false)?,
        None => host.nodes(),
    };

    let pids = host.pids().context(NOT_UP)?;
    let mut table =
        Table::new(["node", "role", "state", "pid", "listens on", "metrics on"]).left_aligned();
    let mut rows = Vec::new();
    for name in shown {
        let pid = pids.get(&name).copied();
        let state = match pid {
            Some(_) => "running",
            None if host.is_stopped(name) => "stopped",
            None => "restarting",
        };
        let (role, listen, metrics) = (host.role(name), host.listen(name), host.metrics(name));
        table.row([
            name.to_string(),
            role.into(),
            state.into(),
            or_dash(pid),
            or_dash(listen),
            or_dash(metrics),
        ]);
        rows.push(Row { name, role, state, pid, listen, metrics, log: host.log(name) });
    }
    out.result(&serde_json::json!({ "nodes": rows }), table)?;
    Ok(ExitCode::SUCCESS)
}

const NOT_UP: &str = "`tidewater up` is not running this network here: start it first";

/// Asks `up` to stop or start the nodes, and waits until it has.
fn set_stopped(host: &Host, which: NodeNames, stop: bool) -> Result<Vec<NodeName>> {
    let (names, known): (Vec<_>, _) =
        (which.names.into_iter().flat_map(|it| it.0).collect(), host.nodes());
    if let Some(unknown) = names.iter().find(|name| !known.contains(name)) {
        bail!("{unknown} does not run here: `tidewater nodes` lists those that do");
    }
    ensure!(host.is_running(), NOT_UP);
    names.iter().try_for_each(|&name| host.set_stopped(name, stop))?;
    let deadline = Instant::now() + TIMEOUT;
    loop {
        let pids = host.pids().context(NOT_UP)?;
        let is_late = |name: &&NodeName| {
            pids.contains_key(name) == stop || (stop && !host.is_stop_confirmed(**name))
        };
        let Some(&late) = names.iter().find(is_late) else {
            return Ok(names);
        };
        ensure!(
            Instant::now() < deadline,
            "{late} did not stop or start in time: see {}",
            host.log(late).display()
        );
        std::thread::sleep(POLL_INTERVAL);
    }
}

fn or_dash(value: Option<impl ToString>) -> String {
    value.map_or("-".into(), |value| value.to_string())
}
