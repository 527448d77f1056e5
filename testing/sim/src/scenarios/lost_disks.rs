//! The lost disks scenario: a ledger confirms blocks while one replica, the *laggard*, is cut off.
//! Of the three that hold them, one, the *keeper*, is then out of reach for a while. The other two
//! lose their disks, or one does and the other is Byzantine and pretends to be as old as the
//! laggard. Sometimes the laggard loses its disk too.
//!
//! The laggard and those two are a quorum, and must not replace the keeper's blocks. Once the
//! keeper is back, the ledger must go on. It may need an operator only if the Byzantine replica has
//! left for good.

use std::time::Duration;

use anyhow::{Result, ensure};
use commonware_runtime::deterministic::Context;
use tidewater_ledger_node::RestartRefusal;
use tidewater_protocol::{Epoch, Height, LedgerId};

use super::assemble;
use super::random_faults::{is_at_rest, is_delivered};
use crate::cluster::{Cluster, FOR_GOOD};
use crate::net::{LinkConditions, Name, Side};
use crate::nodes::client;
use crate::rng::SimRng;
use crate::world::{Setup, World};

pub(super) const LEDGER: LedgerId = LedgerId(0);
const CLIENT: Name = Name::Client(0);
/// The time for a step that needs no rejoin, which is that of promise 4.
const PROMISED: Duration = Duration::from_secs(10);
/// The time for the replicas to wait for their nonces, and to skip the doubtful views.
const REJOINED: Duration = Duration::from_secs(20);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Loss {
    Two,
    Three,
    BesideByzantine,
}

pub async fn play(context: Context, rng: SimRng) -> Result<Cluster> {
    let loss = rng.one_of([Loss::Two, Loss::Three, Loss::BesideByzantine]);
    let seats = rng.shuffled(0..4);
    let [keeper, laggard, first, second] =
        [0, 1, 2, 3].map(|it| Name::Replica { ledger: LEDGER, index: seats[it], twin: false });
    let is_byzantine = loss == Loss::BesideByzantine;
    let setup = Setup {
        joins: false,
        snapshot_blocks: rng.one_of([8, 20]),
        lane_limit: 1 << 20,
        retention_ms: 120_000,
        segment_bytes: 16 << 10,
        byzantine_validators: [].into(),
        byzantine_replicas: is_byzantine.then_some((LEDGER, seats[3])).into_iter().collect(),
    };
    let mut cluster = Cluster::new(context, rng, setup);
    let (world, names) = (cluster.world.clone(), [keeper, laggard, first, second]);
    let rng = &world.rng;
    assemble(&mut cluster, false);
    send(&cluster);
    let has_tip = |name: &Name| tip(&world, *name).is_some();
    cluster.reach(PROMISED, |_| holds(names.iter().all(has_tip), "a replica has no tip")).await?;

    // The validators may be cut off too, and then cannot tell anybody of the new blocks.
    let are_validators_deaf = rng.percent(70);
    cut_off(&cluster, |name| name == laggard || (are_validators_deaf && name.is_validator()));
    [first, second].into_iter().for_each(|name| cluster.back_up(name));
    send(&cluster);
    let goal = tip(&world, keeper).map(|it| Height(it.0 + 6));
    cluster
        .reach(PROMISED, |_| holds(tip(&world, keeper) >= goal, "the ledger is stalled"))
        .await?;
    cluster.wait(rng.ms(0..400)).await?;

    let absence = rng.ms(0..9000);
    let is_keeper_down = rng.percent(50);
    if is_keeper_down {
        cluster.stop(keeper, absence);
    }
    cut_off(&cluster, |name| name == keeper && !is_keeper_down);
    let (event, victims) = match loss {
        Loss::Two => ("two lost disks", &names[2..]),
        Loss::Three => ("three lost disks", &names[1..]),
        Loss::BesideByzantine => ("lost disks beside a Byzantine replica", &names[2..]),
    };
    world.note(event, victims);
    for &victim in victims {
        cluster.stop(victim, rng.ms(0..500));
        // Nobody could prove an honest replica's copy old while the keeper is away.
        cluster.lose_disk(victim, is_byzantine && victim == second && rng.percent(70));
    }
    let (lost, jitter_ms) = (rng.one_of([0, 0, 5]), rng.one_of([0, 20]));
    world.net.lock().conditions = LinkConditions { lost, repeated: 2, late: 0, jitter_ms };
    send(&cluster);
    cluster.wait(absence).await?;
    world.net.lock().sides.clear();
    // Any of them may crash again while it rejoins.
    for _ in 0..rng.within(0..3) {
        cluster.wait(rng.ms(0..4000)).await?;
        cluster.stop(rng.one_of(names), rng.ms(0..500));
    }

    world.net.lock().conditions = LinkConditions::default();
    let needs_operator = is_byzantine && rng.percent(50);
    if needs_operator {
        cluster.stop(second, FOR_GOOD);
        // The operator does as `health` says, and first lets the replicas that were down answer.
        cluster.wait(Duration::from_secs(3)).await?;
    }
    let heights =
        Vec::from_iter(world.invariants.lock().chains.iter().map(|chain| chain.header().height));
    let has_gone_on = |_: &Cluster| {
        if let Some(replica) = world.replicas.lock().get(&first).filter(|_| needs_operator)
            && replica.restart_refusal() == Some(RestartRefusal::LostVotes)
        {
            world.note("words of an operator", first);
            replica.vote_without_log(&[]);
        }
        holds(tip(&world, first) > Some(heights[LEDGER.index()]), "the ledger has not gone on")
    };
    cluster.reach(REJOINED, has_gone_on).await?;
    send(&cluster);
    cluster.reach(PROMISED, |cluster| is_delivered(cluster, Epoch(0))).await?;
    cluster.reach(PROMISED, |cluster| is_at_rest(cluster, &heights)).await?;
    Ok(cluster)
}

pub(super) fn holds(condition: bool, otherwise: &'static str) -> Result<()> {
    ensure!(condition, otherwise);
    Ok(())
}

pub(super) fn tip(world: &World, name: Name) -> Option<Height> {
    world.replicas.lock().get(&name)?.tip().borrow().as_ref().map(|tip| tip.block.height)
}

pub(super) fn send(cluster: &Cluster) {
    let transfers = cluster.world.rng.within(1..6);
    cluster.spawn(|world| client::pay(world, CLIENT, LEDGER, transfers));
}

fn cut_off(cluster: &Cluster, is_cut: impl Fn(Name) -> bool) {
    let place = |name| (name, if is_cut(name) { Side::Right } else { Side::Left });
    cluster.world.net.lock().sides = cluster.names().into_iter().map(place).collect();
}
