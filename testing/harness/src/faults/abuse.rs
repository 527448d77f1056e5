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

/// Does the hostile users' slow preparations, before the run's clock starts.
pub fn prepare(episodes: &[Episode]) {
    for episode in episodes {
        if let Action::Abuse(abuse) = &episode.action {
            abuse.behaviours.iter().copied().for_each(HostileUser::prepare);
        }
    }
}

/// Plays every such episode until it ends, or until the hostile users are told to stop.
/// Their accounts are the last ones that are funded, and each episode has its own.
pub fn play(cluster: &Cluster, dir: &NetworkDir, start: Instant) -> Result<()> {
    let abuses =
        cluster.episodes.iter().enumerate().filter_map(|(number, episode)| match &episode.action {
            Action::Abuse(abuse) => Some((number, abuse)),
            _ => None,
        });
    let (network, faucet) = (dir.network(), dir.faucet()?);
    let mut end = network.file().ledgers[0].accounts;
    let episodes = Vec::from_iter(abuses.map(|(number, abuse)| {
        end -= abuse.accounts;
        let accounts = Accounts::new(network, &faucet, end..end + abuse.accounts);
        play_episode(cluster, dir, start, (number, abuse), accounts)
    }));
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
    accounts: Accounts,
) -> Result<()> {
    let (episode, network, accounts) =
        (&cluster.episodes[number], dir.network(), Arc::new(accounts));
    let attack = async {
        sleep_until((start + episode.start).into()).await;
        cluster.began(number);
        accounts.deploy(network, &abuse.to, &abuse.behaviours).await;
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
