//! The absence scenario: one honest replica, the *absentee*, is down or cut off, often for longer than
//! the retention. So are 13 validators and a relayer. Meanwhile the ledger needs its Byzantine
//! replica, which prepares a halt.
//!
//! Then those nodes return, and as many others stop for good, so every one that was away is needed.
//! The ledger must go on within the promised time.

use std::time::Duration;

use anyhow::Result;
use commonware_runtime::deterministic::Context;
use tidewater_protocol::{Epoch, Height};

use super::assemble;
use super::lost_disks::{LEDGER, holds, send, tip};
use super::random_faults::{is_at_rest, is_delivered};
use crate::attack::Stall;
use crate::cluster::{Cluster, FOR_GOOD};
use crate::net::{LinkConditions, Name, Side};
use crate::rng::SimRng;
use crate::world::{Setup, World};

const PROMISED: Duration = Duration::from_secs(10);
const NO_SIGNATURES: Stall = Stall::NoSignaturesBelow(Height(u64::MAX));

pub async fn play(context: Context, rng: SimRng) -> Result<Cluster> {
    let seats = rng.shuffled(0..4);
    let replicas @ [keeper, _, absentee, byzantine] =
        [0, 1, 2, 3].map(|it| Name::Replica { ledger: LEDGER, index: seats[it], twin: false });
    let setup = Setup {
        joins: false,
        snapshot_blocks: rng.one_of([8, 20, 10_000]),
        lane_limit: 1 << 20,
        retention_ms: rng.one_of([1000, 3000, 60_000]),
        segment_bytes: rng.one_of([2 << 10, 16 << 10]),
        byzantine_validators: [].into(),
        byzantine_replicas: [(LEDGER, seats[3])].into(),
    };
    let mut cluster = Cluster::new(context, rng, setup);
    let world = cluster.world.clone();
    let rng = &world.rng;
    assemble(&mut cluster, false);
    send(&cluster);
    let has_tip = |name: &Name| tip(&world, *name).is_some();
    cluster
        .reach(PROMISED, |_| holds(replicas.iter().all(has_tip), "a replica has no tip"))
        .await?;
    let (lost, jitter_ms) = (rng.one_of([0, 0, 2]), rng.one_of([0, 10]));
    world.net.lock().conditions = LinkConditions { lost, repeated: 2, late: 0, jitter_ms };
    cluster.wait(rng.ms(0..1000)).await?;

    let validators = rng.shuffled((0..40).map(|number| Name::Validator { number, twin: false }));
    let away = [&validators[..13], &[absentee, Name::Relayer(0)]].concat();
    if rng.percent(70) {
        away.iter().for_each(|name| cluster.stop(*name, FOR_GOOD));
    } else {
        let place = |name| (name, if away.contains(&name) { Side::Right } else { Side::Left });
        world.net.lock().sides = cluster.names().into_iter().map(place).collect();
    }
    let (event, stall) = rng.one_of([
        ("absences beside a replica that approves only its own blocks", Stall::OwnBlocksOnly),
        ("absences beside a replica that delays all decisions", Stall::NoDecisions),
        ("absences beside a replica that withholds its signatures", NO_SIGNATURES),
        ("absences beside a replica that only serves nothing", Stall::NoSignaturesBelow(Height(0))),
    ]);
    let longest_ms = rng.one_of([1000, 6000, 25_000]);
    let absence = rng.ms(longest_ms / 2..longest_ms);
    world.note(event, absence);
    if absence.as_millis() > world.setup.retention_ms.into() {
        world.note("absences longer than the retention", absentee);
    }
    *world.stall.lock() = Some(stall);
    keep_sending(&mut cluster, absence, longest_ms / 10).await?;

    // One late vote decides the whole chain, or one late proof lets the others skip the earlier ones.
    let last_step = match stall {
        Stall::NoDecisions => NO_SIGNATURES,
        NO_SIGNATURES => Stall::NoSignaturesBelow(committed(&world, keeper)),
        same => same,
    };
    *world.stall.lock() = Some(last_step);
    // Only an absentee that is far behind a gap in the proofs depends on crossing it.
    let pause_ms = if stall == NO_SIGNATURES { 80 } else { 2000 };
    keep_sending(&mut cluster, rng.ms(500..4000), pause_ms).await?;
    if world.replicas.lock()[&keeper].store().oldest() > Height(1) {
        world.note("absences after which blocks were pruned", absentee);
    }

    // The replica that rules alone has no reason to leave.
    let leaver = (stall != Stall::OwnBlocksOnly).then_some(byzantine);
    let leaving = validators[13..26].iter().copied().chain([Name::Relayer(1)]).chain(leaver);
    leaving.for_each(|name| cluster.stop(name, FOR_GOOD));
    away.iter().for_each(|name| cluster.revive(*name));
    world.net.lock().sides.clear();
    world.net.lock().conditions = LinkConditions { jitter_ms, ..LinkConditions::default() };
    let heights =
        Vec::from_iter(world.invariants.lock().chains.iter().map(|chain| chain.header().height));
    send(&cluster);
    cluster.reach(PROMISED, |cluster| is_delivered(cluster, Epoch(0))).await?;
    cluster.stop(byzantine, FOR_GOOD);
    cluster.reach(PROMISED, |cluster| is_at_rest(cluster, &heights)).await?;
    Ok(cluster)
}

/// Sends transfers for some time, with pauses of up to `pause_ms`.
async fn keep_sending(cluster: &mut Cluster, time: Duration, pause_ms: u64) -> Result<()> {
    let end = cluster.world.now() + time;
    while cluster.world.now() < end {
        send(cluster);
        cluster.wait(cluster.world.rng.ms(1..pause_ms)).await?;
    }
    Ok(())
}

fn committed(world: &World, name: Name) -> Height {
    world.replicas.lock()[&name].store().committed()
}
