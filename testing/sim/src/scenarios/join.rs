//! The steps that the random faults scenario adds when a third ledger joins, with an asset of its own.
//!
//! The validators agree on the join, and the governors open the four new lanes, while the faults go
//! on. The newcomer's nodes suffer them like any others.

use std::time::Duration;

use anyhow::{Result, ensure};
use tidewater_protocol::{Lane, LedgerId};

use crate::cluster::Cluster;
use crate::net::Name;
use crate::nodes::{client, governors};
use crate::world::{ADMITTING, LEDGERS, NEWCOMER};

/// The lanes to and from the newcomer.
fn new_lanes() -> impl Iterator<Item = Lane> {
    let outbound = LEDGERS.map(|destination| Lane { source: NEWCOMER, destination });
    outbound.into_iter().flat_map(|lane| [lane, lane.reverse()])
}

/// Proposes the join. Sometimes a whole ledger is stopped first, so that it must catch up later.
pub fn begin(cluster: &mut Cluster, client: Name) {
    let world = cluster.world.clone();
    world.note("joins", NEWCOMER);
    if world.rng.percent(40) {
        let stopped: LedgerId = world.rng.one_of(LEDGERS);
        world.note("ledgers that were down during a join", stopped);
        for name in cluster.names().into_iter().filter(|it| it.is_replica_of(stopped)) {
            cluster.stop(name, Duration::from_secs(20));
        }
    }
    cluster.spawn(|world| client::propose(world, client, &ADMITTING));
    new_lanes().for_each(|lane| cluster.spawn(|world| governors::open(world, client, lane)));
}

/// Checks that every new lane is open, and that its source has been told its cap.
pub fn is_open(cluster: &Cluster) -> Result<()> {
    let chains = &cluster.world.invariants.lock().chains;
    for lane in new_lanes() {
        let limits = |of: LedgerId, other| chains[of.index()].books.host().limits().inbound(other);
        let is_resumed =
            limits(lane.destination, lane.source).is_some_and(|it| it.pause().is_none());
        let is_told = limits(lane.source, lane.destination)
            .is_some_and(|it| it.assets()[0].announced_cap > 0);
        ensure!(is_resumed && is_told, "lane {lane} is not open");
    }
    Ok(())
}

/// Sends a few transfers on every new lane.
pub fn send(cluster: &Cluster, client: Name) {
    new_lanes().for_each(|lane| cluster.spawn(|world| client::pay_on(world, client, lane, 3)));
}

/// Checks that every ledger has the same register, and counts the messages on the new lanes.
pub fn check(cluster: &Cluster) -> Result<()> {
    let (world, mut applied) = (&cluster.world, 0);
    let chains = &world.invariants.lock().chains;
    for chain in chains {
        let is_current = *chain.books.host().register() == world.genesis.at(&ADMITTING).register;
        ensure!(is_current, "ledger {} has another register", chain.header().ledger);
    }
    for lane in new_lanes() {
        // The first message of each lane announces a cap.
        applied += chains[lane.destination.index()].applied[lane.source.index()] - 1;
    }
    world.counters.lock().add("messages to and from a newcomer", applied);
    Ok(())
}
