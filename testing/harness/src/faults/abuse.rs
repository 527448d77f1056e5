//! Plays the `abuse` episodes, with one process of hostile users for each ledger that they attack.

use std::{
    collections::BTreeMap,
    path::Path,
    time::{Duration, Instant},
};

use anyhow::Result;
use tidewater_byzantine::user::Accounts;
use tidewater_deploy::NetworkDir;
use tidewater_net::NodeName;
use tidewater_protocol::LedgerId;
use tokio::task::block_in_place;

use super::cluster::{Cluster, turning_points};
use super::hostile_process::{Attack, HostileProcess, Order, Plan};
use crate::scenario::{Abuse, Action, Episode};

const CHECK_EVERY: Duration = Duration::from_millis(50);

/// The processes, by the ledger that each attacks.
pub type HostileProcesses = BTreeMap<LedgerId, HostileProcess>;

/// Each such episode, with its number and its abuse.
fn abuses(episodes: &[Episode]) -> impl Iterator<Item = (usize, &Episode, &Abuse)> {
    episodes.iter().enumerate().filter_map(|(number, episode)| match &episode.action {
        Action::Abuse(abuse) => Some((number, episode, abuse)),
        _ => None,
    })
}

/// Deploys the contracts that the episodes call, and starts the processes of `harness`. It returns once
/// those are ready. The hostile users' accounts are the last ones that are funded.
pub async fn prepare(
    cluster: &Cluster,
    dir: &NetworkDir,
    harness: &Path,
) -> Result<HostileProcesses> {
    let (network, mut attacks) = (dir.network(), BTreeMap::<_, BTreeMap<_, _>>::new());
    let mut end = network.file().ledgers[0].accounts;
    for (number, episode, abuse) in Vec::from_iter(abuses(&cluster.episodes)) {
        let numbers = end - abuse.accounts..end;
        end = numbers.start;
        let accounts = Accounts::new(network, &dir.faucet()?, numbers.clone());
        accounts.deploy(network, &abuse.to, &abuse.behaviours).await;
        let attack =
            Attack { abuse: abuse.clone(), accounts: numbers, deployment: accounts.deployment() };
        for ledger in episode.ledgers() {
            attacks.entry(ledger).or_default().insert(number, attack.clone());
        }
    }
    let start = |(ledger, attacks)| {
        let (dir, gateways) = (dir.folder().into(), cluster.gateways.addresses.clone());
        Ok((ledger, HostileProcess::start(harness, &Plan { dir, ledger, gateways, attacks })?))
    };
    block_in_place(|| {
        let mut processes = attacks.into_iter().map(start).collect::<Result<HostileProcesses>>()?;
        processes.values_mut().try_for_each(HostileProcess::await_ready)?;
        Ok(processes)
    })
}

/// Plays every such episode until it ends, or until the hostile users are told to stop.
pub fn play(cluster: &Cluster, mut processes: HostileProcesses, start: Instant) -> Result<()> {
    let episodes = || abuses(&cluster.episodes);
    for time in turning_points(episodes().map(|(_, episode, _)| episode)) {
        if !cluster.wait_until(start + time) {
            break;
        }
        for (number, episode, abuse) in episodes() {
            if episode.start == time {
                order(&mut processes, episode, |ledger| {
                    let name = NodeName::Replica(ledger, 0);
                    let file = |&behaviour| cluster.attackers.user_counters(name, behaviour);
                    Order::Begin {
                        episode: number,
                        counters: abuse.behaviours.iter().map(file).collect(),
                    }
                })?;
                cluster.began(number);
            }
            if episode.end == Some(time) {
                order(&mut processes, episode, |_| Order::End { episode: number })?;
                cluster.released(number, episode.who.len());
            }
        }
    }
    let endless = Vec::from_iter(episodes().filter(|(_, episode, _)| episode.end.is_none()));
    while !endless.is_empty()
        && !cluster.is_load_done()
        && cluster.wait_until(Instant::now() + CHECK_EVERY)
    {}
    processes.into_values().try_for_each(HostileProcess::finish)?;
    for (number, episode, _) in endless {
        cluster.released(number, episode.who.len());
    }
    Ok(())
}

/// Gives an order to the process of each ledger that `episode` attacks.
fn order(
    processes: &mut HostileProcesses,
    episode: &Episode,
    order: impl Fn(LedgerId) -> Order,
) -> Result<()> {
    let mut own =
        processes.iter_mut().filter(|(ledger, _)| episode.ledgers().any(|it| it == **ledger));
    own.try_for_each(|(&ledger, process)| process.send(&order(ledger)))
}
