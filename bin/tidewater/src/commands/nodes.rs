//! `tidewater nodes`: lists, stops and starts the processes that `tidewater up` runs on this
//! machine.

use std::collections::BTreeMap;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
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
/// How long a started node is watched at most. One that waits, as a candidate does, answers nothing.
const WATCH_TIMEOUT: Duration = Duration::from_secs(3);
/// The same for a node without a metrics port. `up` looks for exits five times a second.
const BLIND_WATCH: Duration = Duration::from_millis(500);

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
    listen: Option<SocketAddr>,
    metrics: Option<SocketAddr>,
    log: std::path::PathBuf,
}

pub fn run(args: Args, out: Output) -> Result<ExitCode> {
    let dir = args.dir_arg.open()?;
    let host = args.host.map_or_else(|| dir.own_host(), |name| dir.host(&name))?;
    let mut ended = Vec::new();
    let shown = match args.subcommand {
        Some(Subcommand::Stop(which)) => set_stopped(&host, which, true)?,
        Some(Subcommand::Start(which)) => {
            let names = set_stopped(&host, which, false)?;
            ended = watch_start(&host, &names)?;
            names
        }
        None => host.nodes(),
    };

    let pids = host.pids().context(NOT_UP)?;
    let mut table =
        Table::new(["node", "role", "state", "pid", "listens on", "metrics on"]).left_aligned();
    let mut rows = Vec::new();
    for name in shown {
        let pid = pids.get(&name).copied().filter(|_| !ended.contains(&name));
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

/// Waits until each of these nodes has opened its data or has ended, and returns those that have ended.
fn watch_start(host: &Host, names: &[NodeName]) -> Result<Vec<NodeName>> {
    let (began, first) = (Instant::now(), host.pids().context(NOT_UP)?);
    let mut watched = BTreeMap::from_iter(names.iter().map(|&name| (name, host.metrics(name))));
    let mut ended = Vec::new();
    loop {
        let pids = host.pids().context(NOT_UP)?;
        let has_ended =
            |name: &NodeName| pids.get(name).is_none_or(|it| first.get(name) != Some(it));
        for (name, _) in watched.extract_if(.., |name, _| has_ended(name)) {
            tracing::warn!("{name} ended as soon as it started: see {}", host.log(name).display());
            ended.push(name);
        }
        watched.retain(|_, metrics| match metrics {
            Some(address) => began.elapsed() < WATCH_TIMEOUT && ask_health(address).is_err(),
            None => began.elapsed() < BLIND_WATCH,
        });
        if watched.is_empty() {
            return Ok(ended);
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}

/// Fails unless a node answers at its metrics port, which it may bind before it opens its data.
fn ask_health(address: &SocketAddr) -> std::io::Result<()> {
    let mut socket = TcpStream::connect_timeout(address, POLL_INTERVAL)?;
    socket.set_read_timeout(Some(POLL_INTERVAL))?;
    socket.write_all(b"GET /healthz HTTP/1.0\r\n\r\n")?;
    socket.read_exact(&mut [0])
}

fn or_dash(value: Option<impl ToString>) -> String {
    value.map_or("-".into(), |value| value.to_string())
}
