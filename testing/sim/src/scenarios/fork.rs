//! The fork scenario. Two of a source's four replicas run as twins, and fork it. Some validators
//! are twins too and sign both branches. The others are split evenly, and each branch has a relayer
//! and a client.
//!
//! With 14 twins, evidence must name exactly those and freeze the lane. With 13, the honest
//! validators then change sides, and all the votes ever cast must still not make a certificate on
//! both branches.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use commonware_runtime::deterministic::Context;
use tidewater_ledger_store::Lookup;
use tidewater_protocol::testing::vote_key;
use tidewater_protocol::{Certificate, Checkpoint, ConflictKind, Epoch, LedgerId, Offence, Vote};

use super::assemble;
use crate::cluster::{Cluster, FOR_GOOD};
use crate::invariants::{QUORUM, committee_of};
use crate::net::{LinkConditions, Name, Side};
use crate::nodes::client;
use crate::rng::SimRng;
use crate::world::{JOINING, LEAVING, STAYING, Setup, World};

const SOURCE: LedgerId = LedgerId(0);
const DESTINATION: LedgerId = LedgerId(1);
const SIDES: [Side; 2] = [Side::Left, Side::Right];
const LIMIT: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Handover {
    Never,
    BeforeTheFork,
    OnOneBranch(u16),
    OnBothBranches,
}

pub async fn play(context: Context, rng: SimRng, twins: usize) -> Result<Cluster> {
    use Handover::{BeforeTheFork, Never, OnBothBranches, OnOneBranch};
    let handover =
        rng.one_of([Never, Never, BeforeTheFork, OnOneBranch(0), OnOneBranch(1), OnBothBranches]);
    let setup = Setup {
        joins: false,
        snapshot_blocks: 20,
        lane_limit: 1 << 20,
        retention_ms: 60_000,
        segment_bytes: 16 << 10,
        byzantine_validators: rng.shuffled(STAYING).into_iter().take(twins).collect(),
        byzantine_replicas: [(SOURCE, 0), (SOURCE, 1)].into(),
    };
    let mut cluster = Cluster::new(context, rng, setup);
    let world = cluster.world.clone();
    let (lost, jitter_ms) = (world.rng.one_of([0, 2]), world.rng.one_of([0, 10, 30]));
    world.net.lock().conditions = LinkConditions { lost, repeated: 5, late: 0, jitter_ms };
    assemble(&mut cluster, handover != Never);
    send(&cluster, 0);
    if handover == BeforeTheFork {
        cluster.spawn(|world| client::rotate(world, Name::Client(0)));
    }
    let epoch = Epoch((handover == BeforeTheFork).into());
    cluster.reach(LIMIT, |cluster| is_quiet(&cluster.world, epoch)).await?;
    let trunk = world.invariants.lock().chains[SOURCE.index()].header().checkpoint();

    split(&mut cluster).await?;
    world.note(if twins > 13 { "forks with 14 twins" } else { "forks with 13 twins" }, handover);
    for client in 0..2 {
        send(&cluster, client);
        if handover == OnOneBranch(client) || handover == OnBothBranches {
            cluster.wait(world.rng.ms(0..400)).await?;
            cluster.spawn(|world| client::rotate(world, Name::Client(client)));
        }
    }
    if twins > 13 {
        cluster.reach(LIMIT, |cluster| is_convicted(&cluster.world)).await?;
        return Ok(cluster);
    }

    let has_left_the_trunk = |it: &Checkpoint| {
        (it.source, it.epoch) == (SOURCE, epoch) && (size(it) > size(&trunk) || it.next.is_some())
    };
    let is_certified = |cluster: &Cluster| {
        let cast = &cluster.world.invariants.lock().votes.cast;
        let certified =
            cast.iter().find(|(it, votes)| has_left_the_trunk(it) && votes.len() >= QUORUM);
        certified.map(drop).context("the larger side has certified nothing")
    };
    cluster.reach(LIMIT, is_certified).await?;
    for _ in 0..2 {
        change_sides(&mut cluster);
        (0..2).for_each(|client| send(&cluster, client));
        cluster.wait(Duration::from_millis(1200)).await?;
    }
    check_one_branch_is_certified(&world, &trunk)?;
    Ok(cluster)
}

fn size(checkpoint: &Checkpoint) -> u64 {
    checkpoint.lane(DESTINATION).map_or(0, |head| head.size)
}

fn send(cluster: &Cluster, client: u16) {
    let transfers = cluster.world.rng.within(1..6);
    cluster.spawn(|world| client::pay(world, Name::Client(client), SOURCE, transfers));
}

/// Checks that no message is in flight, so that the first messages of the two branches will differ.
fn is_quiet(world: &World, epoch: Epoch) -> Result<()> {
    let chains = &world.invariants.lock().chains;
    let (source, destination) = (&chains[SOURCE.index()], &chains[DESTINATION.index()]);
    ensure!(
        source.pending.is_empty()
            && source.sent[DESTINATION.index()].len() as u64 == destination.applied[SOURCE.index()],
        "nothing arrives"
    );
    ensure!(destination.books.light_clients()[SOURCE.index()].epoch() == epoch, "no handover");
    Ok(())
}

async fn split(cluster: &mut Cluster) -> Result<()> {
    let world = cluster.world.clone();
    let replica = |index, twin| Name::Replica { ledger: SOURCE, index, twin };
    let validator = |number, twin| Name::Validator { number, twin };
    let twins = [0, 1].map(|index| [false, true].map(|twin| replica(index, twin)));
    let byzantine_validators = world
        .setup
        .byzantine_validators
        .iter()
        .map(|&it| [false, true].map(|twin| validator(it, twin)));
    let twins = Vec::from_iter(twins.into_iter().chain(byzantine_validators));
    let honest =
        STAYING.chain(LEAVING).filter(|number| !world.setup.byzantine_validators.contains(number));
    let honest = world.rng.shuffled(honest).into_iter().map(|number| validator(number, false));

    let mut sides: BTreeMap<Name, Side> = honest.zip(SIDES.into_iter().cycle()).collect();
    for (leaving, coming) in LEAVING.zip(JOINING) {
        // Only an even split needs each newcomer where its predecessor was.
        let is_even = world.setup.byzantine_validators.len() > 13;
        let side =
            if is_even { sides[&validator(leaving, false)] } else { world.rng.one_of(SIDES) };
        sides.insert(validator(coming, false), side);
    }
    let pairs =
        [[2, 3].map(|it| replica(it, false)), [0, 1].map(Name::Relayer), [0, 1].map(Name::Client)];
    sides.extend(twins.iter().chain(&pairs).flat_map(|pair| pair.iter().copied().zip(SIDES)));

    twins.iter().for_each(|[original, _]| cluster.stop(*original, FOR_GOOD));
    cluster.wait(Duration::from_millis(20)).await?;
    world.net.lock().sides = sides;
    world.invariants.lock().forked = Some(SOURCE);
    for [original, twin] in twins {
        cluster.add_twin(twin, original);
        cluster.revive(original);
    }
    Ok(())
}

/// Each honest validator may cross over, and may lose its power on the way, but not its disk.
fn change_sides(cluster: &mut Cluster) {
    let world = cluster.world.clone();
    for name in cluster.names() {
        if matches!(name, Name::Validator { number, .. } if !world.setup.byzantine_validators.contains(&number))
        {
            world.net.lock().sides.insert(name, world.rng.one_of(SIDES));
            if world.rng.percent(50) {
                cluster.stop(name, world.rng.ms(0..200));
            }
        }
    }
}

fn is_convicted(world: &World) -> Result<()> {
    let invariants = world.invariants.lock();
    // Evidence of a guilty committee names exactly the twins: the invariants allow no other names,
    // and it needs 14.
    let conviction =
        invariants.convictions.iter().find(|it| it.offence() == Offence::GuiltyCommittee);
    let guilty = conviction.context("nobody has evidence from two certificates")?.offenders();
    let named = BTreeSet::from_iter(guilty.iter().map(|culprit| culprit.name.clone()));
    ensure!(named == invariants.byzantine_validators, "the evidence names {named:?}");
    for (name, replica) in world.replicas.lock().iter().filter(|it| it.0.is_replica_of(DESTINATION))
    {
        let tip = replica.tip().borrow().clone();
        ensure!(
            tip.is_some_and(|tip| tip.inbound[SOURCE.index()].frozen),
            "{name:?} has not frozen"
        );
    }
    Ok(())
}

/// Adds the twins' signatures to every checkpoint that anybody signed, and sees which then verify.
fn check_one_branch_is_certified(world: &World, trunk: &Checkpoint) -> Result<()> {
    let invariants = world.invariants.lock();
    let mut certified = Vec::new();
    for (checkpoint, votes) in invariants.votes.cast.iter().filter(|(it, _)| it.source == SOURCE) {
        let (committee, mut votes) = (committee_of(checkpoint), votes.clone());
        for key in world.setup.byzantine_validators.iter().map(|&number| vote_key(number)) {
            let seat = committee.index_of(&key.public_key()).context("a twin has no seat")?;
            let vote = || match checkpoint.next {
                Some(_) => Vote::sign(checkpoint.clone(), seat, &key),
                None => Vote::sign_batch(&[(checkpoint.clone(), seat)], &key).remove(0),
            };
            votes.entry(seat).or_insert_with(|| vote().signature);
        }
        let votes = votes.iter().map(|(seat, signature)| (*seat, signature));
        let certificate = Certificate::from_votes(checkpoint.clone(), committee, votes)?;
        certified.extend(certificate.verify(committee).is_ok().then_some(checkpoint));
    }
    // No light client accepts an epoch's certificates unless the handover into it has a certificate.
    let is_acceptable = |it: &&&Checkpoint| {
        let hands_over = |to: &&Checkpoint| {
            to.next.is_some() && to.epoch.next() == it.epoch && to.height < it.height
        };
        it.epoch <= trunk.epoch || certified.iter().any(hands_over)
    };
    let heights = Vec::from_iter(certified.iter().filter(is_acceptable).map(|it| it.height));
    ensure!(
        BTreeSet::from_iter(&heights).len() == heights.len(),
        "two certificates formed for one height"
    );
    for (a, b) in certified.iter().flat_map(|a| certified.iter().map(move |b| (a, b))) {
        let clash = ConflictKind::between(a, b).filter(|_| a.epoch == b.epoch);
        ensure!(clash.is_none(), "two certificates formed that clash: {clash:?}");
    }

    // Whether one of the two honest replicas has that block, unless it has pruned the height.
    let holds = |index, it: &Checkpoint| {
        let name = Name::Replica { ledger: SOURCE, index, twin: false };
        match world.replicas.lock()[&name].store().header(it.height).ok()? {
            Lookup::Found(header) => Some(header.digest() == it.block),
            Lookup::NotYet => Some(false),
            Lookup::Pruned => None,
        }
    };
    let certified_on = |(own, other)| {
        let is_new = |it: &Checkpoint| {
            size(it) > size(trunk)
                || (it.next.is_some() && it.height > trunk.height)
                || holds(other, it) == Some(false)
        };
        let on_branch = certified.iter().filter(|it| is_new(it) && holds(own, it) == Some(true));
        Vec::from_iter(on_branch.map(|it| (it.height, it.epoch, size(it), it.next)))
    };
    // A validator's signing history binds within an epoch, so the next may follow the other branch.
    let branches = [(2, 3), (3, 2)].map(certified_on);
    ensure!(
        branches[0].iter().all(|left| branches[1].iter().all(|right| left.1 != right.1)),
        "two certificates of one epoch formed, one for each branch, from {} messages: {branches:?}",
        size(trunk)
    );
    Ok(())
}
