//! `tidewater up`: runs a local network, or one host of a larger one, until it is interrupted.
//!
//! It creates the network if there is none, and otherwise resumes from the stored data. The nodes
//! end with this process, however it ends.

mod chain_load;
mod database_load;
mod external_ledgers;
mod load;
mod local_network;
mod status_display;

use std::collections::BTreeMap;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use serde_json::json;
use tidewater_cli::{Output, block_on_threads, shutdown_signal};
use tidewater_deploy::{HostRunner, NetworkDir};
use tidewater_gateway::{Lanes, LedgerHealth, Observer};
use tidewater_net::NodeName;
use tidewater_protocol::{AssetId, LedgerId, LedgerKind, faults};
use tokio::signal::unix::SignalKind;
use tokio::sync::watch;

use self::external_ledgers::ExternalLedgers;
use self::local_network::LocalNetworkArgs;
use self::status_display::StatusDisplay;
use crate::http_listener::HttpArg;
use crate::lane_tables::reachable_ledgers;
use crate::network_dir::NetworkDirArg;

/// Enough threads to follow the receipts of a full load.
const THREADS: usize = 2;
const RECONCILE_INTERVAL: Duration = Duration::from_millis(200);
const POLL_INTERVAL: Duration = Duration::from_secs(1);
const STARTUP_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// How often a ledger's node may exit before `up` counts it as failed.
const RESUME_TRIES: u32 = 3;

#[derive(clap::Args)]
pub struct Args {
    /// Generate this many messages a second: transfers, notices and calls between the funded
    /// accounts
    #[arg(long, value_name = "RATE", value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    load: Option<u32>,

    /// Run this host of a network that `tidewater init` created, instead of a local network
    #[arg(long, value_name = "NAME", conflicts_with_all = ["LocalNetworkArgs", "fresh", "load"])]
    host: Option<String>,

    // Gives a new local network in the same folder. It gains nothing that could be measured. It is
    // off because it erases keys and data, which nothing else may do. Turn it on to throw a trial
    // network away. See journal/bugs/bug-postgres-1.md.
    /// Erase the local network in --dir, including its keys, and create a new one
    #[arg(long)]
    fresh: bool,

    /// Whether each ledger of a new local network gets an archive, whose folder grows with the traffic
    #[arg(long, env = "TIDEWATER_ARCHIVES", value_name = "BOOL", default_value_t = true, action = clap::ArgAction::Set)]
    archives: bool,

    #[command(flatten)]
    gateway: HttpArg,

    #[command(flatten)]
    dir_arg: NetworkDirArg,

    #[command(flatten, next_help_heading = "A new local network")]
    local: LocalNetworkArgs,
}

pub fn run(args: Args, out: Output) -> Result<ExitCode> {
    let began = Instant::now();
    let display = StatusDisplay::new(out);
    let (dir, host) = match &args.host {
        Some(name) => {
            let dir = args.dir_arg.open()?;
            let host = dir.host(name)?;
            (dir, host)
        }
        None => args.local.local_network(&args.dir_arg, args.fresh, args.archives, &display)?,
    };
    if !host.databases().is_empty() {
        display.progress("Preparing the PostgreSQL servers".into());
    }
    if !host.chains().is_empty() {
        display.progress("Preparing the EVM chains".into());
    }
    let is_resuming = host.has_run();
    let runner = HostRunner::start(host, dir.network(), &std::env::current_exe()?)?;
    let mut up = Up { args, dir, runner, display, out, began, is_resuming };
    let ended = block_on_threads(THREADS, async {
        let interrupted = shutdown_signal([SignalKind::interrupt(), SignalKind::terminate()])?;
        tokio::select! {
            failed = up.supervise() => failed,
            () = interrupted => Ok(()),
        }
    });
    drop(up.runner);
    ended?;
    up.display.finish("Stopped. Run the same command to resume.");
    Ok(ExitCode::SUCCESS)
}

struct Up {
    args: Args,
    dir: NetworkDir,
    runner: HostRunner,
    display: StatusDisplay,
    out: Output,
    began: Instant,
    is_resuming: bool,
}

impl Up {
    /// Serves the gateway, restarts nodes that exit, and updates the display. Returns only on
    /// failure.
    async fn supervise(&mut self) -> Result<()> {
        let (listener, url) = self.args.gateway.listen().await?;
        let faucet = self.args.host.is_none().then(|| self.dir.faucet()).transpose()?;
        let audience = match self.args.host {
            Some(_) => self.args.gateway.audience()?,
            None => self.args.gateway.local_audience(self.dir.network())?,
        };
        tokio::spawn(tidewater_gateway::serve(
            listener,
            self.args.gateway.names.clone(),
            audience,
            self.dir.network().clone(),
            self.dir.dialer().clone(),
            faucet,
        ));
        let mut lanes = poll_lanes(self.dir.clone());
        // One host of a larger network must not wait for the ledgers, because the other hosts may
        // start much later.
        if self.args.host.is_none() {
            self.wait_for_ledgers(&lanes).await?;
        }
        if let Some(rate) = self.args.load {
            load::start(&self.dir, self.runner.host(), rate).await?;
        }
        self.print_ready(&url)?;
        loop {
            for exit in self.runner.reconcile()? {
                self.display.report_exit(&exit);
            }
            if lanes.has_changed()? {
                self.display.show(&lanes.borrow_and_update(), &self.runner);
            }
            tokio::time::sleep(RECONCILE_INTERVAL).await;
        }
    }

    async fn wait_for_ledgers(&mut self, lanes: &watch::Receiver<Lanes>) -> Result<()> {
        // A third party's connector may be started later, on the socket that `up` prints. A ledger that
        // an upgrade has left out has no nodes.
        let host = self.runner.host();
        let awaited = host.nodes().into_iter().filter_map(|name| match name {
            NodeName::Replica(ledger, _) if host.socket(name).is_none() => Some(ledger),
            _ => None,
        });
        let awaited = Vec::from_iter(awaited);
        let (nodes, ledgers) = (self.runner.pids().len(), self.dir.network().ledgers().len());
        let mut exits = BTreeMap::new();
        loop {
            for exit in self.runner.reconcile()? {
                // A network that has run can do without some validators, relayers and replicas.
                *exits.entry(exit.name).or_insert(0) += 1;
                if !self.is_resuming || self.leaves_no_quorum(exit.name, &exits) {
                    let log = self.runner.host().log(exit.name);
                    bail!("{exit}\nThe whole log is {}", log.display());
                }
                self.display.report_exit(&exit);
            }
            // One replica can show a block, but a client needs a quorum that is ready.
            let is_ready = |it: &&LedgerHealth| {
                it.height.is_some() && it.margin >= 0
                    || it.gone
                    || !awaited.contains(&LedgerId(it.ledger))
            };
            // A ledger that has joined runs elsewhere, and stands in for no founder.
            let ready = lanes.borrow().ledgers.iter().take(ledgers).filter(is_ready).count();
            if ready == ledgers {
                return Ok(());
            }
            self.display
                .progress(format!("Started {nodes} nodes; {ready} of {ledgers} ledgers are ready"));
            tokio::time::sleep(STARTUP_POLL_INTERVAL).await;
        }
    }

    /// Whether `node` has failed, with more of its ledger's nodes than that ledger can do without.
    fn leaves_no_quorum(&self, node: NodeName, exits: &BTreeMap<NodeName, u32>) -> bool {
        let has_failed = |it: &NodeName| exits.get(it).is_some_and(|&count| count >= RESUME_TRIES);
        match node {
            NodeName::Replica(ledger, _) if has_failed(&node) => {
                let mut replicas = self.runner.host().nodes();
                replicas.retain(|it| matches!(it, NodeName::Replica(of, _) if *of == ledger));
                replicas.iter().filter(|it| has_failed(it)).count() > faults(replicas.len())
            }
            NodeName::Database(_) | NodeName::Chain(_) => has_failed(&node),
            _ => false,
        }
    }

    fn print_ready(&self, url: &str) -> Result<()> {
        let (network, host, pids) = (self.dir.network(), self.runner.host(), self.runner.pids());
        let (id, logs) = (network.id(), host.folder().join("logs"));
        let mut text = format!(
            "Network {id:.16} is up: {} nodes here, after {:.1} s. Their logs are in {}\n\
             The explorer and the HTTP API are at {url}\n\n",
            pids.len(),
            self.began.elapsed().as_secs_f64(),
            logs.display(),
        );
        let contract = network.ledger(LedgerId(1)).map_or(0, |ledger| ledger.accounts);
        let [first, second] = [0, 1].map(|id| network.register().ledger_name(LedgerId(id)));
        let asset = network.register().asset_name(AssetId(0));
        let pay = format!("send transfer --amount 100 --asset {asset} --to {second}/0 --wait");
        let call = format!("send call --to {second}/{contract} --hex 02 --wait");
        let (balance, notices) = (format!("balance {second}/0"), format!("notices {first}/0"));
        let external = ExternalLedgers::of(network, host)?;
        text += &external.to_string();
        let has = |kind| network.file().ledgers[..2].iter().any(|it| it.kind == kind);
        let nodes = self.args.host.as_ref().map(|name| format!("nodes --host {name}"));
        let tips: &[&str] = match &nodes {
            Some(nodes) => &[nodes, "lanes"],
            None if has(LedgerKind::Connector) => {
                &["lanes", "nodes", "nodes stop validator/0", "health"]
            }
            None if has(LedgerKind::Evm) => &[&pay, &balance, "nodes stop validator/0", "health"],
            None => &[&pay, &balance, &call, &notices, "nodes stop validator/0", "health"],
        };
        text += "In another terminal, try:\n";
        text.extend(tips.iter().map(|tip| format!("  {}\n", self.args.dir_arg.suggest(tip))));
        text += "Ctrl-C stops every node.";
        let result = json!({ "network": id, "dir": self.dir.folder(), "logs": logs, "pids": pids, "http": url, "ledgers": external });
        let out = self.out;
        self.display.print_above(move || out.announce(&result, text));
        Ok(())
    }
}

/// Polls the lanes in a background task, so that an unreachable ledger does not delay the
/// supervision of nodes.
fn poll_lanes(dir: NetworkDir) -> watch::Receiver<Lanes> {
    let (latest, lanes) = watch::channel(Lanes::default());
    tokio::spawn(async move {
        let mut network = dir.network().clone();
        let mut observer = Observer::new(&network, dir.dialer());
        let mut pause = STARTUP_POLL_INTERVAL;
        loop {
            // The gateway, which runs in this process, learns of the ledgers that join.
            if !network.is_latest() {
                network = network.latest();
                crate::names::set_register(network.register());
                observer = Observer::new(&network, dir.dialer());
            }
            let lanes = observer.lanes().await;
            if reachable_ledgers(&lanes) > 0 {
                pause = POLL_INTERVAL;
            }
            latest.send_replace(lanes);
            tokio::time::sleep(pause).await;
        }
    });
    lanes
}
