//! The random faults scenario: some seconds of faults and attacks under traffic. Then the network
//! heals, the attackers and 13 validators stop for good, and one relayer has ten seconds to deliver
//! everything.
//!
//! It stays within the fault model: at most 13 Byzantine validators, and in each ledger either one
//! Byzantine replica or one lost disk at a time. Any number of nodes may be down or cut off.
//! [`super::lost_disks`] goes beyond that.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use commonware_runtime::deterministic::Context;
use tidewater_ledger_store::Fault;
use tidewater_protocol::{Epoch, Era, Height, LedgerId};

use super::{assemble, join, revision};
use crate::cluster::{Cluster, FOR_GOOD};
use crate::invariants::QUORUM;
use crate::net::{LinkConditions, Name, Side};
use crate::nodes::{client, governors};
use crate::rng::SimRng;
use crate::world::{LEDGERS, NEWCOMER, STAYING, SUCCESSORS, Setup, World, other};

const PROMISED: Duration = Duration::from_secs(10);
const RECOVERED: LedgerId = LedgerId(0);
const CLIENT: Name = Name::Client(0);

/// A change that takes place during the faults.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Governance {
    /// The governors take ledger 0 into a new era, and the committee does not change.
    Recovery,
    /// A third ledger joins, and the committee changes with it.
    Join,
    /// Two replicas of ledger 0 get new keys, which a change of committee endorses.
    Revision,
}

/// Runs the scenario.
pub async fn play(context: Context, rng: SimRng, change: Option<Governance>) -> Result<Cluster> {
    let (recovers, joins) =
        (change == Some(Governance::Recovery), change == Some(Governance::Join));
    let ledgers = LEDGERS.into_iter().chain(joins.then_some(NEWCOMER));
    let validators = rng.shuffled(STAYING);
    let (survivors, others) = validators.split_at(QUORUM);
    let others = rng.shuffled(others.iter().copied().chain(crate::world::LEAVING));
    let byzantine_replicas = Vec::from_iter(
        ledgers.map(|ledger| rng.percent(50).then(|| (ledger, rng.within(0..4) as u16))),
    );
    let setup = Setup {
        joins,
        snapshot_blocks: rng.one_of([3, 8, 20]),
        lane_limit: rng.one_of([20, 1 << 20, 1 << 20]),
        retention_ms: rng.one_of([0, 1000, 60_000]),
        segment_bytes: rng.one_of([2 << 10, 16 << 10]),
        byzantine_validators: others[..rng.one_of([0, 4, 13, 13])].iter().copied().collect(),
        byzantine_replicas: byzantine_replicas.into_iter().flatten().collect(),
    };
    let revises = change == Some(Governance::Revision);
    let rotates = rng.percent(25) && !recovers || joins || revises;
    let mut cluster = Cluster::new(context, rng, setup);
    let world = cluster.world.clone();
    world.withholds_handovers.store(rotates, Relaxed);
    assemble(&mut cluster, rotates);
    cluster.add(Name::ByzantineRelayer);
    for &number in world.setup.byzantine_validators.iter().take(3) {
        cluster.add(Name::Validator { number, twin: true });
    }
    for &(ledger, index) in world.setup.byzantine_replicas.iter().filter(|_| world.rng.percent(60))
    {
        cluster.add(Name::Replica { ledger, index, twin: true });
    }

    let (steps, pause_ms) = world.rng.one_of([(20, 700), (40, 350), (60, 150)]);
    let rotation = rotates.then(|| world.rng.within(0..steps));
    let recovery = recovers.then(|| world.rng.within(0..steps));
    for step in 0..steps {
        cluster.wait(world.rng.ms(0..pause_ms)).await?;
        if recovery == Some(step) {
            cluster.spawn(|world| governors::recover(world, CLIENT, RECOVERED));
        }
        if rotation == Some(step) && joins {
            join::begin(&mut cluster, CLIENT);
        } else if rotation == Some(step) && revises {
            revision::begin(&cluster, CLIENT);
        } else if rotation == Some(step) {
            cluster.spawn(|world| client::propose(world, CLIENT, &SUCCESSORS));
        }
        if world.rng.within(0..steps) < 10 {
            send(&cluster, any_ledger(&world));
        }
        inject_fault(&mut cluster);
        if world.rng.within(0..steps) < 2 {
            fail_consensus_logs(&mut cluster);
        }
    }

    heal(&mut cluster, &survivors.iter().copied().collect());
    LEDGERS.into_iter().for_each(|ledger| send(&cluster, ledger));
    if recovers {
        cluster.reach(PROMISED, is_adopted).await?;
    }
    if joins {
        cluster.reach(PROMISED, join::is_open).await?;
        join::send(&cluster, CLIENT);
    }
    if revises {
        cluster.reach(PROMISED, revision::is_known).await?;
        revision::fork_with_retired_keys(&cluster, CLIENT);
        LEDGERS.into_iter().for_each(|ledger| send(&cluster, ledger));
    }
    let (healed, epoch) = (world.now(), Epoch(rotates.into()));
    let heights =
        Vec::from_iter(world.invariants.lock().chains.iter().map(|chain| chain.header().height));
    cluster.reach(PROMISED, |cluster| is_delivered(cluster, epoch)).await?;
    world
        .counters
        .lock()
        .add("milliseconds from healing to delivery", (world.now() - healed).as_millis() as u64);
    cluster.reach(PROMISED, |cluster| is_at_rest(cluster, &heights)).await?;
    if joins {
        join::check(&cluster)?;
    }
    Ok(cluster)
}

fn any_ledger(world: &World) -> LedgerId {
    match world.setup.joins {
        true => world.rng.one_of([LEDGERS[0], LEDGERS[1], NEWCOMER]),
        false => world.rng.one_of(LEDGERS),
    }
}

/// Sends a few transfers, or sometimes enough for a backlog.
fn send(cluster: &Cluster, ledger: LedgerId) {
    let rng = &cluster.world.rng;
    let sizes = if rng.percent(2) { vec![1000; 3] } else { vec![rng.within(1..12)] };
    sizes
        .into_iter()
        .for_each(|size| cluster.spawn(|world| client::pay(world, CLIENT, ledger, size)));
}

fn inject_fault(cluster: &mut Cluster) {
    let world = cluster.world.clone();
    let (rng, ledger) = (&world.rng, any_ledger(&world));
    let role = rng.within(0..10);
    let names = rng.shuffled(cluster.names().into_iter().filter(|name| match role {
        0..6 => name.is_replica_of(ledger),
        6..9 => name.is_validator(),
        _ => name.is_relayer(),
    }));
    let some = rng.within(1..names.len() as u64) as usize;
    let victims = &names[..rng.one_of([1, 1, 1, 1, some, names.len()])];
    match rng.within(0..14) {
        0 | 1 => {
            let [lost, repeated, late] = [0; 3].map(|_| rng.one_of([0, 0, 2, 5, 20]));
            let conditions =
                LinkConditions { lost, repeated, late, jitter_ms: rng.one_of([0, 5, 20, 80]) };
            world.note("changes of weather", conditions);
            world.net.lock().conditions = conditions;
        }
        2 => {
            let side = |name| (name, rng.one_of([Side::Left, Side::Right]));
            world.net.lock().sides = cluster.names().into_iter().map(side).collect();
            world.note("partitions", Vec::from_iter(world.net.lock().sides.iter().take(10)));
        }
        3 => {
            let side = rng.one_of([Side::Right, Side::Right, Side::Deaf, Side::Mute]);
            world.note("nodes cut off", (side, victims));
            let place = |name| (name, if victims.contains(&name) { side } else { Side::Left });
            world.net.lock().sides = cluster.names().into_iter().map(place).collect();
        }
        4..7 => {
            world.note("partitions healed", ());
            world.net.lock().sides.clear();
        }
        7 | 8 => {
            let outage = rng.one_of([50, 500, 3000]);
            world.note("crashes", victims);
            victims.iter().for_each(|name| cluster.stop(*name, rng.ms(0..outage)));
        }
        9 | 10 => victims
            .iter()
            .for_each(|it| cluster.fail_disk_after(*it, rng.within(0..12), fault(rng))),
        _ => {
            let Some(&victim) = victims.iter().find(|name| may_lose_disk(cluster, **name)) else {
                return;
            };
            let outage = rng.one_of([20, 20, 1500]);
            cluster.stop(victim, rng.ms(0..outage));
            cluster.lose_disk(victim, rng.percent(60));
        }
    }
}

/// Stops some of a ledger's replicas as they end a view, with their votes for its block unrecorded.
fn fail_consensus_logs(cluster: &mut Cluster) {
    let world = cluster.world.clone();
    let (rng, ledger) = (&world.rng, any_ledger(&world));
    let mut victims =
        rng.shuffled(cluster.names().into_iter().filter(|it| it.is_replica_of(ledger)));
    victims.truncate(rng.one_of([1, 2, 3, 5]));
    world.note("failing journals", &victims);
    victims.iter().for_each(|it| cluster.fail_wal_after(*it, rng.within(0..4), fault(rng)));
}

fn fault(rng: &SimRng) -> Fault {
    rng.one_of([Fault::Crash, Fault::Crash, Fault::Full, Fault::Broken])
}

/// Whether a node may lose its disk. A replica may if it is its ledger's Byzantine one, or if there
/// is none and all four have caught up.
fn may_lose_disk(cluster: &Cluster, name: Name) -> bool {
    let Name::Replica { ledger, index, .. } = name else { return name.is_validator() };
    match cluster.world.setup.byzantine_replicas.iter().find(|byzantine| byzantine.0 == ledger) {
        Some(byzantine) => byzantine.1 == index,
        None => {
            let replicas = cluster.world.replicas.lock();
            let peers = replicas.iter().filter(|(peer, _)| peer.is_replica_of(ledger));
            peers.filter(|(_, peer)| peer.tip().borrow().is_some()).count() == 4
        }
    }
}

fn heal(cluster: &mut Cluster, survivors: &BTreeSet<u16>) {
    let world = cluster.world.clone();
    let relayer = world.rng.within(0..2) as u16;
    for name in cluster.names() {
        let stays = match name {
            Name::Replica { ledger, index, .. } => {
                !world.setup.byzantine_replicas.contains(&(ledger, index))
            }
            Name::Validator { number, .. } => survivors.contains(&number),
            name => name == Name::Relayer(relayer),
        };
        if stays { cluster.revive(name) } else { cluster.stop(name, FOR_GOOD) }
    }
    world.note("storms", "healed");
    let mut net = world.net.lock();
    net.conditions = LinkConditions { jitter_ms: 10, ..LinkConditions::default() };
    net.sides.clear();
}

fn is_adopted(cluster: &Cluster) -> Result<()> {
    let chains = &cluster.world.invariants.lock().chains;
    let adopted = chains[other(RECOVERED).index()].header().adopted[RECOVERED.index()];
    ensure!(adopted == Era(1), "the recovery has not been adopted");
    Ok(())
}

pub(super) fn is_delivered(cluster: &Cluster, epoch: Epoch) -> Result<()> {
    let chains = &cluster.world.invariants.lock().chains;
    for (ledger, source) in (0..).map(LedgerId).zip(chains) {
        ensure!(
            source.pending.is_empty(),
            "ledger {ledger} has not taken nonces {:?}",
            source.pending
        );
        for to in cluster.world.setup.others(ledger) {
            let destination = &chains[to.index()];
            let sent = source.sent[to.index()].len() as u64;
            let applied = destination.applied[ledger.index()];
            ensure!(
                sent == applied,
                "lane {ledger}/{to} has {sent} messages, and {applied} are applied"
            );
            let followed =
                destination.books.light_clients().get(ledger.index()).map(|it| it.epoch());
            ensure!(
                followed == Some(epoch),
                "ledger {to} has not followed the handover of ledger {ledger}"
            );
        }
    }
    Ok(())
}

/// Checks that every replica has caught up, every message is acknowledged, and no value was created
/// or lost.
pub(super) fn is_at_rest(cluster: &Cluster, heights: &[Height]) -> Result<()> {
    let (replicas, chains) =
        (cluster.world.replicas.lock(), &cluster.world.invariants.lock().chains);
    for name in cluster.names().into_iter().filter(|name| cluster.is_up(*name)) {
        let Name::Replica { ledger, .. } = name else { continue };
        let tip = replicas.get(&name).and_then(|replica| replica.tip().borrow().clone());
        let tip = tip.filter(|tip| tip.block.height > heights[ledger.index()]);
        let tip = tip.with_context(|| format!("{name:?} has not caught up"))?;
        for to in cluster.world.setup.others(ledger) {
            let acknowledged = tip.inbound.get(to.index()).map(|lane| lane.acknowledged);
            let sent = chains[ledger.index()].sent[to.index()].len() as u64;
            ensure!(
                acknowledged == Some(sent),
                "{name:?} has {acknowledged:?} of {sent} acknowledged by {to}"
            );
        }
    }
    let totals = Vec::from_iter(chains.iter().map(|chain| chain.books.totals().remove(0)));
    let opening: u128 = totals.iter().map(|it| it.opening).sum();
    let held: u128 = totals.iter().map(|it| it.held).sum();
    ensure!(opening == held, "the ledgers began with {opening}, and hold {held}");
    Ok(())
}
