//! Some seconds of faults and attacks, under traffic. Then the network heals, the attackers and 13
//! validators go for good, and one relayer has ten seconds to deliver everything.
//!
//! It keeps to the limits: 13 corrupt validators at most, and in a ledger either one traitor or one
//! lost disk at a time. Any number of nodes may be down or cut off.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use commonware_runtime::deterministic::Context;
use tidewater_ledger_store::Fault;
use tidewater_protocol::{Epoch, Era, Height, LedgerId};

use super::assemble;
use crate::dice::Dice;
use crate::net::{Name, Side, Weather};
use crate::nodes::{client, governors};
use crate::referee::QUORUM;
use crate::stage::{FOR_GOOD, Stage};
use crate::world::{LEDGERS, Rules, STAYING, other};

const PROMISED: Duration = Duration::from_secs(10);
const RECOVERED: LedgerId = LedgerId(0);
const CLIENT: Name = Name::Client(0);

/// If it `recovers`, the governors take ledger 0 into a new era meanwhile, and nobody rotates.
pub async fn play(context: Context, dice: Dice, recovers: bool) -> Result<Stage> {
    let validators = dice.shuffled(STAYING);
    let (survivors, others) = validators.split_at(QUORUM);
    let others = dice.shuffled(others.iter().copied().chain(crate::world::LEAVING));
    let traitors =
        LEDGERS.map(|ledger| dice.percent(50).then(|| (ledger, dice.within(0..4) as u16)));
    let rules = Rules {
        snapshot_blocks: dice.one_of([3, 8, 20]),
        lane_limit: dice.one_of([20, 1 << 20, 1 << 20]),
        retention_ms: dice.one_of([0, 1000, 60_000]),
        segment_bytes: dice.one_of([2 << 10, 16 << 10]),
        corrupt: others[..dice.one_of([0, 4, 13, 13])].iter().copied().collect(),
        traitors: traitors.into_iter().flatten().collect(),
    };
    let rotates = dice.percent(25) && !recovers;
    let mut stage = Stage::new(context, dice, rules);
    let world = stage.world.clone();
    world.withholds_handovers.store(rotates, Relaxed);
    assemble(&mut stage, rotates);
    stage.add(Name::Forger);
    for &number in world.rules.corrupt.iter().take(3) {
        stage.add(Name::Validator { number, twin: true });
    }
    for &(ledger, index) in world.rules.traitors.iter().filter(|_| world.dice.percent(60)) {
        stage.add(Name::Replica { ledger, index, twin: true });
    }

    let (steps, pause_ms) = world.dice.one_of([(20, 700), (40, 350), (60, 150)]);
    let rotation = rotates.then(|| world.dice.within(0..steps));
    let recovery = recovers.then(|| world.dice.within(0..steps));
    for step in 0..steps {
        stage.wait(world.dice.ms(0..pause_ms)).await?;
        if recovery == Some(step) {
            stage.spawn(|world| governors::recover(world, CLIENT, RECOVERED));
        }
        if rotation == Some(step) {
            stage.spawn(|world| client::propose(world, CLIENT));
        }
        if world.dice.within(0..steps) < 10 {
            send(&stage, world.dice.one_of(LEDGERS));
        }
        strike(&mut stage);
        if world.dice.within(0..steps) < 2 {
            strike_journals(&mut stage);
        }
    }

    heal(&mut stage, &survivors.iter().copied().collect());
    LEDGERS.into_iter().for_each(|ledger| send(&stage, ledger));
    if recovers {
        stage.reach(PROMISED, is_adopted).await?;
    }
    let (healed, epoch) = (world.now(), Epoch(rotates.into()));
    let heights = world.referee.lock().chains.each_ref().map(|chain| chain.header().height);
    stage.reach(PROMISED, |stage| is_delivered(stage, epoch)).await?;
    world
        .tally
        .lock()
        .add("milliseconds from healing to delivery", (world.now() - healed).as_millis() as u64);
    stage.reach(PROMISED, |stage| is_at_rest(stage, heights)).await?;
    Ok(stage)
}

/// A few transfers, or now and then enough for a backlog.
fn send(stage: &Stage, ledger: LedgerId) {
    let dice = &stage.world.dice;
    let sizes = if dice.percent(2) { vec![1000; 3] } else { vec![dice.within(1..12)] };
    sizes
        .into_iter()
        .for_each(|size| stage.spawn(|world| client::pay(world, CLIENT, ledger, size)));
}

fn strike(stage: &mut Stage) {
    let world = stage.world.clone();
    let (dice, ledger) = (&world.dice, world.dice.one_of(LEDGERS));
    let role = dice.within(0..10);
    let names = dice.shuffled(stage.names().into_iter().filter(|name| match role {
        0..6 => name.is_replica_of(ledger),
        6..9 => name.is_validator(),
        _ => name.is_relayer(),
    }));
    let some = dice.within(1..names.len() as u64) as usize;
    let victims = &names[..dice.one_of([1, 1, 1, 1, some, names.len()])];
    match dice.within(0..14) {
        0 | 1 => {
            let [lost, repeated, late] = [0; 3].map(|_| dice.one_of([0, 0, 2, 5, 20]));
            let weather = Weather { lost, repeated, late, jitter_ms: dice.one_of([0, 5, 20, 80]) };
            world.note("changes of weather", weather);
            world.net.lock().weather = weather;
        }
        2 => {
            let side = |name| (name, dice.one_of([Side::Left, Side::Right]));
            world.net.lock().sides = stage.names().into_iter().map(side).collect();
            world.note("partitions", Vec::from_iter(world.net.lock().sides.iter().take(10)));
        }
        3 => {
            let side = dice.one_of([Side::Right, Side::Right, Side::Deaf, Side::Mute]);
            world.note("nodes cut off", (side, victims));
            let place = |name| (name, if victims.contains(&name) { side } else { Side::Left });
            world.net.lock().sides = stage.names().into_iter().map(place).collect();
        }
        4..7 => {
            world.note("partitions healed", ());
            world.net.lock().sides.clear();
        }
        7 | 8 => {
            let outage = dice.one_of([50, 500, 3000]);
            world.note("crashes", victims);
            victims.iter().for_each(|name| stage.stop(*name, dice.ms(0..outage)));
        }
        9 | 10 => victims.iter().for_each(|it| stage.doom(*it, dice.within(0..12), fault(dice))),
        _ => {
            let Some(&victim) = victims.iter().find(|name| may_lose_disk(stage, **name)) else {
                return;
            };
            let outage = dice.one_of([20, 20, 1500]);
            stage.stop(victim, dice.ms(0..outage));
            stage.lose_disk(victim, dice.percent(60));
        }
    }
}

/// Stops some of a ledger's replicas as they end a view, with their votes for its block unrecorded.
fn strike_journals(stage: &mut Stage) {
    let world = stage.world.clone();
    let (dice, ledger) = (&world.dice, world.dice.one_of(LEDGERS));
    let mut victims =
        dice.shuffled(stage.names().into_iter().filter(|it| it.is_replica_of(ledger)));
    victims.truncate(dice.one_of([1, 2, 3, 5]));
    world.note("failing journals", &victims);
    victims.iter().for_each(|it| stage.doom_journal(*it, dice.within(0..4), fault(dice)));
}

fn fault(dice: &Dice) -> Fault {
    dice.one_of([Fault::Crash, Fault::Crash, Fault::Full, Fault::Broken])
}

/// A replica may if it is its ledger's traitor, or if there is none and all four have caught up.
fn may_lose_disk(stage: &Stage, name: Name) -> bool {
    let Name::Replica { ledger, index, .. } = name else { return name.is_validator() };
    match stage.world.rules.traitors.iter().find(|traitor| traitor.0 == ledger) {
        Some(traitor) => traitor.1 == index,
        None => {
            let replicas = stage.world.replicas.lock();
            let peers = replicas.iter().filter(|(peer, _)| peer.is_replica_of(ledger));
            peers.filter(|(_, peer)| peer.tip().borrow().is_some()).count() == 4
        }
    }
}

fn heal(stage: &mut Stage, survivors: &BTreeSet<u16>) {
    let world = stage.world.clone();
    let relayer = world.dice.within(0..2) as u16;
    for name in stage.names() {
        let stays = match name {
            Name::Replica { ledger, index, .. } => !world.rules.traitors.contains(&(ledger, index)),
            Name::Validator { number, .. } => survivors.contains(&number),
            name => name == Name::Relayer(relayer),
        };
        if stays { stage.revive(name) } else { stage.stop(name, FOR_GOOD) }
    }
    world.note("storms", "healed");
    let mut net = world.net.lock();
    net.weather = Weather { jitter_ms: 10, ..Weather::default() };
    net.sides.clear();
}

fn is_adopted(stage: &Stage) -> Result<()> {
    let chains = &stage.world.referee.lock().chains;
    let adopted = chains[other(RECOVERED).index()].header().adopted[RECOVERED.index()];
    ensure!(adopted == Era(1), "the recovery has not been adopted");
    Ok(())
}

fn is_delivered(stage: &Stage, epoch: Epoch) -> Result<()> {
    let chains = &stage.world.referee.lock().chains;
    for ledger in LEDGERS {
        let (source, destination) = (&chains[ledger.index()], &chains[other(ledger).index()]);
        let (sent, applied) = (source.sent.len() as u64, destination.applied);
        ensure!(
            source.pending.is_empty(),
            "ledger {ledger} has not taken nonces {:?}",
            source.pending
        );
        ensure!(sent == applied, "ledger {ledger} sent {sent} messages, and {applied} are applied");
        let followed = destination.books.light_clients()[ledger.index()].epoch();
        ensure!(followed == epoch, "the handover of ledger {ledger} has not been followed");
    }
    Ok(())
}

/// Every replica has caught up, every message is acknowledged, and no value was made or lost.
fn is_at_rest(stage: &Stage, heights: [Height; 2]) -> Result<()> {
    let (replicas, chains) = (stage.world.replicas.lock(), &stage.world.referee.lock().chains);
    for name in stage.names().into_iter().filter(|name| stage.is_up(*name)) {
        let Name::Replica { ledger, .. } = name else { continue };
        let tip = replicas.get(&name).and_then(|replica| replica.tip().borrow().clone());
        let tip = tip.filter(|tip| tip.block.height > heights[ledger.index()]);
        let lane = tip.with_context(|| format!("{name:?} has not caught up"))?.inbound
            [other(ledger).index()];
        let sent = chains[ledger.index()].sent.len() as u64;
        ensure!(
            lane.acknowledged == sent,
            "{name:?} has {} of {sent} acknowledged",
            lane.acknowledged
        );
    }
    let totals = chains.each_ref().map(|chain| chain.books.totals().remove(0));
    let [opening, held] = [totals[0].opening + totals[1].opening, totals[0].held + totals[1].held];
    ensure!(opening == held, "the ledgers began with {opening}, and hold {held}");
    Ok(())
}
