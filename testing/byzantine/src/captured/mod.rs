//! A captured ledger: one process that holds every replica's key and address.
//!
//! It starts the honest replicas privately, only to learn the ledger's newest header. From that
//! header on, it serves a chain of headers of its own choosing, with valid finality proofs.

mod behaviours;
mod branch;
mod service;

use std::{
    fs,
    path::{Path, PathBuf},
    sync::{Arc, mpsc},
    thread,
    time::Duration,
};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidewater_ledger_node::hooks::{IoHooks, run_with};
use tidewater_ledger_node::{Config, Replica};
use tidewater_net::{keyfile, tonic::service::Routes};

use self::{behaviours::Attacker, branch::Branch, service::Service};
use super::Counters;
use crate::Behaviour;

/// The honest processes that this one replaces may hold their ports and folders for a moment longer.
const RESTART_PAUSE: Duration = Duration::from_millis(50);

/// What the attacker is to do.
#[derive(Serialize, Deserialize)]
pub struct Plan {
    /// The configuration of each of the ledger's replicas, by index.
    pub replicas: Vec<PathBuf>,
    /// The behaviours in their order, each with the file in which it counts what it sent.
    pub steps: Vec<(Behaviour, PathBuf)>,
    /// How long each behaviour lasts. The last never ends.
    pub each: Duration,
}

/// The branch that each replica shows. Empty until the attacker has learnt the ledger's newest
/// header.
type Branches = Arc<Mutex<Vec<Arc<Mutex<Branch>>>>>;

/// Replaces a replica's public service with the attacker's, and hands the replica to the attacker.
struct Capture(Service, mpsc::Sender<Replica>);

impl IoHooks for Capture {
    fn routes(&self, replica: Replica) -> Routes {
        _ = self.1.send(replica);
        self.0.clone().routes()
    }
}

/// Carries out the plan in `file`, until the process is killed.
pub async fn run(file: &Path) -> Result<()> {
    let Plan { replicas, steps, each } = serde_json::from_slice(&fs::read(file)?)?;
    let configs = replicas.iter().map(|it| Config::load(it)).collect::<Result<Vec<_>, _>>()?;
    let keys = configs.iter().map(|it| keyfile::read_signing_key(&it.key));
    let keys = keys.collect::<Result<Arc<[_]>, _>>()?;
    let first = configs.first().context("the plan names no replica")?.clone();
    let network = tokio::task::spawn_blocking(move || first.await_admission()).await??;

    let (branches, (started, replicas)) = (Branches::default(), mpsc::channel());
    for (index, config) in configs.into_iter().enumerate() {
        let front = Capture(Service { index, branches: branches.clone() }, started.clone());
        thread::spawn(move || {
            loop {
                tracing::warn!(failure = %run_with(&config, &front), "a replica stopped");
                thread::sleep(RESTART_PAUSE);
            }
        });
    }
    let replica = replicas.recv()?;
    let tip = replica.tip().wait_for(Option::is_some).await?.clone().context("no tip")?;
    let branch = Branch::resume(replica.store(), &tip, keys.clone())?;
    *branches.lock() = vec![Arc::new(Mutex::new(branch))];

    let attacker = Arc::new(Attacker::new(network, branches));
    if steps.iter().any(|(behaviour, _)| *behaviour == Behaviour::Frame) {
        let attacker = attacker.clone();
        tokio::spawn(async move { attacker.keep_certificates().await });
    }
    let last = steps.len().saturating_sub(1);
    for (step, (behaviour, counters)) in steps.into_iter().enumerate() {
        let (lasts, counters) =
            (if step == last { Duration::MAX } else { each }, Counters::start(&counters));
        tokio::time::timeout(lasts, attacker.behave(behaviour, &counters))
            .await
            .unwrap_or(Ok(()))?;
    }
    Ok(())
}
