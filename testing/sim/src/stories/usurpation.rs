//! While no relayer runs, 27 validators hand a source over to puppets at a height that never comes.
//!
//! One relayer then starts with no memory. The lane must freeze, whether or not the source sends
//! anything more, and the evidence must name 14 or more of the 27.

use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use commonware_runtime::deterministic::Context;
use tidewater_protocol::testing::{certify_by, committee};
use tidewater_protocol::{Checkpoint, Epoch, Handover, Height, LedgerId, Offence, Submission};

use super::assemble;
use crate::dice::Dice;
use crate::net::{Name, Weather};
use crate::nodes::client;
use crate::referee::QUORUM;
use crate::stage::{FOR_GOOD, Stage};
use crate::world::{Rules, World};

const SOURCE: LedgerId = LedgerId(0);
const DESTINATION: LedgerId = LedgerId(1);
const LIMIT: Duration = Duration::from_secs(10);

pub async fn play(context: Context, dice: Dice) -> Result<Stage> {
    let corrupt = Vec::from_iter(dice.shuffled(0..40).into_iter().take(QUORUM));
    let rules = Rules {
        snapshot_blocks: 20,
        lane_limit: 1 << 20,
        retention_ms: 60_000,
        segment_bytes: 16 << 10,
        corrupt: corrupt.iter().copied().collect(),
        traitors: Default::default(),
    };
    let mut stage = Stage::new(context, dice, rules);
    let world = stage.world.clone();
    let (lost, jitter_ms) = (world.dice.one_of([0, 2]), world.dice.one_of([0, 10, 30]));
    world.net.lock().weather = Weather { lost, repeated: 5, late: 0, jitter_ms };
    assemble(&mut stage, false);
    stage.spawn(|world| client::pay(world, Name::Client(0), SOURCE, 3));
    let has_arrived = |stage: &Stage| {
        let applied = stage.world.referee.lock().chains[DESTINATION.index()].applied;
        (applied > 0).then_some(()).context("nothing arrives")
    };
    stage.reach(LIMIT, has_arrived).await?;
    (0..2).for_each(|number| stage.stop(Name::Relayer(number), FOR_GOOD));

    let truth = world.referee.lock().chains[SOURCE.index()].header().checkpoint();
    let puppets = committee(100..140);
    let forged = Checkpoint {
        height: Height(1 << 60),
        time_ms: truth.time_ms + world.dice.within(0..3000),
        next: Some(puppets.digest()),
        ..truth
    };
    let certificate = certify_by(&forged, &world.genesis.committee, corrupt);
    let handover = Submission::Handover(Handover::certified(certificate, puppets));
    // The audit of blocks holds only within the fault model.
    world.referee.lock().forked = Some(SOURCE);
    let is_followed = |stage: &Stage| {
        stage.world.submit(Name::Client(0), DESTINATION, handover.clone());
        let replicas = stage.world.replicas.lock();
        let mut ours = replicas.iter().filter(|it| it.0.is_replica_of(DESTINATION));
        let has_followed =
            ours.any(|it| it.1.books().light_clients()[SOURCE.index()].epoch() == Epoch(1));
        has_followed.then_some(()).context("the destination does not follow")
    };
    stage.reach(LIMIT, is_followed).await?;
    world.note("usurpations", forged.time_ms);

    if world.dice.percent(50) {
        stage.spawn(|world| client::pay(world, Name::Client(0), SOURCE, 1));
    }
    stage.wait(world.dice.ms(0..3000)).await?;
    stage.revive(Name::Relayer(0));
    stage.reach(LIMIT, |stage| is_convicted(&stage.world)).await?;
    Ok(stage)
}

/// The referee itself refuses evidence that names an honest validator.
fn is_convicted(world: &World) -> Result<()> {
    let referee = world.referee.lock();
    let is_named = referee.convictions.iter().any(|it| it.offence() == Offence::GuiltyCommittee);
    ensure!(is_named, "nobody has evidence from two certificates");
    for (name, replica) in world.replicas.lock().iter().filter(|it| it.0.is_replica_of(DESTINATION))
    {
        let is_frozen = replica.books().light_clients()[SOURCE.index()].is_frozen();
        ensure!(is_frozen, "{name:?} has not frozen");
    }
    Ok(())
}
