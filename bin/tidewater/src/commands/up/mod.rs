//! `tidewater up`: runs a local network, or one host of a larger one, until it is interrupted.
//!
//! It makes the network if there is none, and otherwise goes on from its disks. However this process
//! ends, the nodes end with it.

mod load;
mod sizes;
mod view;

use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use serde_json::json;
use tidewater_deploy::{Keeper, NetworkDir};
use tidewater_gateway::{Lanes, Observer};
use tidewater_protocol::LedgerId;
use tokio::signal::unix::SignalKind;
use tokio::sync::watch;

use self::sizes::Sizes;
use self::view::View;
use crate::gateway::Gateway;
use crate::lanes::answering;
use crate::place::Place;
use tidewater_cli::Output;
use tidewater_cli::{block_on_threads, shutdown_signal};

/// Enough to follow the receipts of a full load.
const THREADS: usize = 2;
const TEND_EVERY: Duration = Duration::from_millis(200);
const SURVEY_EVERY: Duration = Duration::from_secs(1);
const SURVEY_WHILE_STARTING: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct Args {
    /// Add this many messages a second: transfers, notices and calls between the funded accounts
    #[arg(long, value_name = "RATE", value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    load: Option<u32>,

    /// Run this host of a network that `tidewater init` made, in place of a local network
    #[arg(long, value_name = "NAME", conflicts_with_all = ["Sizes", "fresh", "load"])]
    host: Option<String>,

    /// Erase the local network in the folder, keys and all, and make a new one
    #[arg(long)]
    fresh: bool,

    #[command(flatten)]
    gateway: Gateway,

    #[command(flatten)]
    place: Place,

    #[command(flatten, next_help_heading = "A new local network")]
    sizes: Sizes,
}

pub fn run(args: Args, out: Output) -> Result<ExitCode> {
    let began = Instant::now();
    let view = View::new(out);
    let (site, host) = match &args.host {
        Some(name) => {
            let site = args.place.site()?;
            let host = site.host(name)?;
            (site, host)
        }
        None => args.sizes.local_network(&args.place, args.fresh, &view)?,
    };
    let keeper = Keeper::start(host, &std::env::current_exe()?)?;
    let mut up = Up { args, site, keeper, view, out, began };
    let ended = block_on_threads(THREADS, async {
        let interrupted = shutdown_signal([SignalKind::interrupt(), SignalKind::terminate()])?;
        tokio::select! {
            failed = up.keep() => failed,
            () = interrupted => Ok(()),
        }
    });
    drop(up.keeper);
    ended?;
    up.view.say("Stopped. The same command goes on from here.");
    Ok(ExitCode::SUCCESS)
}

struct Up {
    args: Args,
    site: NetworkDir,
    keeper: Keeper,
    view: View,
    out: Output,
    began: Instant,
}

impl Up {
    /// Returns only if it fails.
    async fn keep(&mut self) -> Result<()> {
        let (listener, url) = self.args.gateway.listen().await?;
        let faucet = self.args.host.is_none().then(|| self.site.faucet()).transpose()?;
        tokio::spawn(tidewater_gateway::serve(
            listener,
            self.site.network().clone(),
            self.site.dialer().clone(),
            faucet,
        ));
        let mut surveys = survey(self.site.clone());
        // One host of many cannot wait for the ledgers: the other hosts may start much later.
        if self.args.host.is_none() {
            self.wait_for_ledgers(&surveys).await?;
        }
        if let Some(rate) = self.args.load {
            load::start(&self.site, rate).await?;
        }
        self.announce(&url)?;
        loop {
            for death in self.keeper.tend()? {
                self.view.died(&death);
            }
            if surveys.has_changed()? {
                self.view.show(&surveys.borrow_and_update(), &self.keeper);
            }
            tokio::time::sleep(TEND_EVERY).await;
        }
    }

    async fn wait_for_ledgers(&mut self, surveys: &watch::Receiver<Lanes>) -> Result<()> {
        let (nodes, ledgers) = (self.keeper.pids().len(), self.site.network().ledgers().len());
        loop {
            if let Some(death) = self.keeper.tend()?.first() {
                let log = self.keeper.host().log(death.name);
                bail!("{death}\nThe whole log is {}", log.display());
            }
            let answering = answering(&surveys.borrow());
            if answering == ledgers {
                return Ok(());
            }
            self.view
                .busy(format!("Started {nodes} nodes; {answering} of {ledgers} ledgers answer"));
            tokio::time::sleep(SURVEY_WHILE_STARTING).await;
        }
    }

    fn announce(&self, url: &str) -> Result<()> {
        let (network, host, pids) = (self.site.network(), self.keeper.host(), self.keeper.pids());
        let (id, logs) = (network.id(), host.folder().join("logs"));
        let mut text = format!(
            "Network {id:.16} is up: {} nodes here, after {:.1} s. Their logs are in {}\n\
             The explorer and the HTTP API are at {url}\n\n",
            pids.len(),
            self.began.elapsed().as_secs_f64(),
            logs.display(),
        );
        let contract = network.ledger(LedgerId(1)).map_or(0, |ledger| ledger.accounts);
        let call = format!("send call --from 0/0 --to 1/{contract} --hex 02 --wait");
        let tips: &[_] = match self.args.host {
            Some(_) => &["nodes", "lanes"],
            None => &[
                "send transfer --from 0/0 --to 1/0 --amount 100 --wait",
                "balance 1/0",
                &call,
                "notices 0/0",
                "nodes stop validator/0",
                "health",
            ],
        };
        text += "In another terminal, try:\n";
        text.extend(tips.iter().map(|tip| format!("  {}\n", self.args.place.suggest(tip))));
        text += "Ctrl-C stops every node.";
        let result = json!({ "network": id, "dir": self.site.folder(), "logs": logs, "pids": pids, "http": url });
        self.view.aside(|| self.out.result(&result, text))
    }
}

/// The lanes, kept fresh in the background so that a silent one delays nothing else.
fn survey(site: NetworkDir) -> watch::Receiver<Lanes> {
    let (latest, surveys) = watch::channel(Lanes::default());
    tokio::spawn(async move {
        let observer = Observer::new(site.network(), site.dialer());
        let mut pause = SURVEY_WHILE_STARTING;
        loop {
            let lanes = observer.lanes().await;
            if answering(&lanes) > 0 {
                pause = SURVEY_EVERY;
            }
            latest.send_replace(lanes);
            tokio::time::sleep(pause).await;
        }
    });
    surveys
}
