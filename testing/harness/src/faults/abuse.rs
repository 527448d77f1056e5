//! Plays the `abuse` episodes: hostile users, on threads of the player's own process.

use std::{
    io,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use anyhow::Result;
use futures::future::try_join_all;
use tidewater_deploy::NetworkDir;
use tidewater_net::NodeName;
use tokio::{
    runtime::{Builder, Runtime},
    sync::oneshot,
    task::JoinSet,
    time::{sleep, sleep_until},
};

use super::cluster::Cluster;
use crate::scenario::{Abuse, Action, Episode};
use tidewater_byzantine::user::{Accounts, HostileUser};

const CHECK_EVERY: Duration = Duration::from_millis(50);

/// Each such episode's number and abuse.
fn abuses(episodes: &[Episode]) -> impl Iterator<Item = (usize, &Abuse)> {
    episodes.iter().enumerate().filter_map(|(number, episode)| match &episode.action {
        Action::Abuse(abuse) => Some((number, abuse)),
        _ => None,
    })
}

/// Does the hostile users' slow preparations, and returns the accounts of each such episode.
/// They are the last ones that are funded.
pub fn prepare(episodes: &[Episode], dir: &NetworkDir) -> Result<Vec<Arc<Accounts>>> {
    let network = dir.network();
    let mut end = network.file().ledgers[0].accounts;
    let prepared = abuses(episodes).map(|(_, abuse)| {
        abuse.behaviours.iter().copied().for_each(HostileUser::prepare);
        end -= abuse.accounts;
        Ok(Arc::new(Accounts::new(network, &dir.faucet()?, end..end + abuse.accounts)))
    });
    prepared.collect()
}

/// Deploys the contracts that every such episode calls.
pub async fn deploy(episodes: &[Episode], dir: &NetworkDir, accounts: &[Arc<Accounts>]) {
    for ((_, abuse), accounts) in Vec::from_iter(abuses(episodes)).into_iter().zip(accounts) {
        accounts.deploy(dir.network(), &abuse.to, &abuse.behaviours).await;
    }
}

/// Plays every such episode until it ends, or until the hostile users are told to stop.
pub fn play(
    cluster: &Cluster,
    dir: &NetworkDir,
    accounts: Vec<Arc<Accounts>>,
    start: Instant,
) -> Result<()> {
    let episodes = Vec::from_iter(
        abuses(&cluster.episodes)
            .zip(accounts)
            .map(|(abuse, accounts)| play_episode(cluster, dir, start, abuse, accounts)),
    );
    if !episodes.is_empty() {
        runtime()?.block_on(try_join_all(episodes))?;
    }
    Ok(())
}

fn runtime() -> io::Result<Runtime> {
    Builder::new_current_thread().thread_name("hostile-user").enable_all().build()
}

/// Attacks until this is dropped. On a shared runtime one behaviour's thousands of tasks slow the others.
async fn attack_on_own_thread(user: HostileUser, accounts: Arc<Accounts>) -> Result<()> {
    let (mut report, outcome) = oneshot::channel();
    let runtime = runtime()?;
    thread::Builder::new().name("hostile-user".into()).spawn(move || {
        runtime.block_on(async {
            tokio::select! {
                ended = user.attack(&accounts) => drop(report.send(ended)),
                () = report.closed() => {}
            }
        });
    })?;
    outcome.await?
}

async fn play_episode(
    cluster: &Cluster,
    dir: &NetworkDir,
    start: Instant,
    (number, abuse): (usize, &Abuse),
    accounts: Arc<Accounts>,
) -> Result<()> {
    let (episode, network) = (&cluster.episodes[number], dir.network());
    let attack = async {
        sleep_until((start + episode.start).into()).await;
        cluster.began(number);
        let mut users = JoinSet::new();
        for (ledger, &behaviour) in
            episode.ledgers().flat_map(|it| abuse.behaviours.iter().map(move |b| (it, b)))
        {
            let user = HostileUser {
                network: network.clone(),
                destinations: abuse.to.iter().copied().filter(|&it| it != ledger).collect(),
                counters: cluster.attackers.user_counters(NodeName::Replica(ledger, 0), behaviour),
                gateways: cluster.gateways.addresses.clone(),
                rate: abuse.rate,
                opened: 0.into(),
                ledger,
                behaviour,
            };
            users.spawn(attack_on_own_thread(user, accounts.clone()));
        }
        users.join_next().await.map_or(Ok(()), |ended| ended?)
    };
    tokio::select! {
        failed = attack => failed?,
        () = ended(cluster, episode, start) => cluster.released(number, episode.who.len()),
    }
    Ok(())
}

async fn ended(cluster: &Cluster, episode: &Episode, start: Instant) {
    while !cluster.is_closed()
        && episode.end.map_or(!cluster.is_load_done(), |end| start.elapsed() < end)
    {
        sleep(CHECK_EVERY).await;
    }
}
