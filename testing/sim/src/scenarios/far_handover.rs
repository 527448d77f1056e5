//! The far handover scenario. While no relayer runs, 27 validators forge a handover to their own
//! keys, at a height that the source never reaches.
//!
//! One relayer then starts with no state. The lane must freeze, whether or not the source sends
//! anything more, and the evidence must name 14 or more of the 27.

use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use commonware_runtime::deterministic::Context;
use tidewater_protocol::testing::certify_by;
use tidewater_protocol::{Checkpoint, Epoch, Handover, Height, LedgerId, Offence, Submission};

use super::assemble;
use crate::cluster::{Cluster, FOR_GOOD};
use crate::invariants::QUORUM;
use crate::net::{LinkConditions, Name};
use crate::nodes::client;
use crate::rng::SimRng;
use crate::world::{NETWORK, Setup, World};

const SOURCE: LedgerId = LedgerId(0);
const DESTINATION: LedgerId = LedgerId(1);
const LIMIT: Duration = Duration::from_secs(10);

pub async fn play(context: Context, rng: SimRng) -> Result<Cluster> {
    let byzantine_validators = Vec::from_iter(rng.shuffled(0..40).into_iter().take(QUORUM));
    let setup = Setup {
        joins: false,
        snapshot_blocks: 20,
        lane_limit: 1 << 20,
        retention_ms: 60_000,
        segment_bytes: 16 << 10,
        byzantine_validators: byzantine_validators.iter().copied().collect(),
        byzantine_replicas: Default::default(),
    };
    let mut cluster = Cluster::new(context, rng, setup);
    let world = cluster.world.clone();
    let (lost, jitter_ms) = (world.rng.one_of([0, 2]), world.rng.one_of([0, 10, 30]));
    world.net.lock().conditions = LinkConditions { lost, repeated: 5, late: 0, jitter_ms };
    assemble(&mut cluster, false);
    cluster.spawn(|world| client::pay(world, Name::Client(0), SOURCE, 3));
    let has_arrived = |cluster: &Cluster| {
        let applied =
            cluster.world.invariants.lock().chains[DESTINATION.index()].applied[SOURCE.index()];
        (applied > 0).then_some(()).context("nothing arrives")
    };
    cluster.reach(LIMIT, has_arrived).await?;
    (0..2).for_each(|number| cluster.stop(Name::Relayer(number), FOR_GOOD));

    let truth = world.invariants.lock().chains[SOURCE.index()].header().checkpoint();
    let puppets = NETWORK.committee(100..140);
    let forged = Checkpoint {
        height: Height(1 << 60),
        time_ms: truth.time_ms + world.rng.within(0..3000),
        next: Some(puppets.digest()),
        ..truth
    };
    let certificate = certify_by(&forged, &world.genesis.committee, byzantine_validators);
    let handover =
        Submission::Handover(Handover::certified(certificate, &world.genesis.committee, &puppets));
    // The audit of blocks holds only within the fault model.
    world.invariants.lock().forked = Some(SOURCE);
    let is_followed = |cluster: &Cluster| {
        cluster.world.submit(Name::Client(0), DESTINATION, handover.clone());
        let replicas = cluster.world.replicas.lock();
        let mut ours = replicas.iter().filter(|it| it.0.is_replica_of(DESTINATION));
        let has_followed =
            ours.any(|it| it.1.state().light_clients()[SOURCE.index()].epoch() == Epoch(1));
        has_followed.then_some(()).context("the destination does not follow")
    };
    cluster.reach(LIMIT, is_followed).await?;
    world.note("usurpations", forged.time_ms);

    if world.rng.percent(50) {
        cluster.spawn(|world| client::pay(world, Name::Client(0), SOURCE, 1));
    }
    cluster.wait(world.rng.ms(0..3000)).await?;
    cluster.revive(Name::Relayer(0));
    cluster.reach(LIMIT, |cluster| is_convicted(&cluster.world)).await?;
    Ok(cluster)
}

/// Checks that the evidence exists. The invariants already refuse evidence that names an honest
/// validator.
fn is_convicted(world: &World) -> Result<()> {
    let invariants = world.invariants.lock();
    let is_named = invariants.convictions.iter().any(|it| it.offence() == Offence::GuiltyCommittee);
    ensure!(is_named, "nobody has evidence from two certificates");
    for (name, replica) in world.replicas.lock().iter().filter(|it| it.0.is_replica_of(DESTINATION))
    {
        let is_frozen = replica.state().light_clients()[SOURCE.index()].is_frozen();
        ensure!(is_frozen, "{name:?} has not frozen");
    }
    Ok(())
}
