//! The captured ledger scenario. An attacker holds every replica key of one ledger. It mints, and
//! then shows each validator and relayer any headers that it likes, while validators restart and
//! the committee changes.
//!
//! The other ledger must lose no more than its cap, freeze the lane, change its committee and keep
//! getting certificates. No honest validator may sign a malformed or conflicting checkpoint, or be
//! named.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use commonware_runtime::deterministic::Context;
use tidewater_ledger_state::{AccountId, AssetId, Body, Content, LedgerState, MessageError};
use tidewater_protocol::testing::{committee, finalize};
use tidewater_protocol::{
    BatchWithProof, ConflictKind, Digest, Encode, Epoch, Era, Header, Height, Lane, LedgerId,
    MAX_LEDGERS, MemoryTree, MessageBatchBuilder, Sequence, TreeHead,
};

use super::assemble;
use crate::cluster::{Cluster, FOR_GOOD};
use crate::invariants::QUORUM;
use crate::net::{LinkConditions, Name, Packet};
use crate::nodes::client;
use crate::rng::SimRng;
use crate::world::{LEDGERS, SUCCESSORS, Setup, World};

const CAPTURED: LedgerId = LedgerId(0);
const HONEST: LedgerId = LedgerId(1);
const LIMIT: Duration = Duration::from_secs(10);
const FALSE_HEADERS: usize = 40;

pub async fn play(context: Context, rng: SimRng) -> Result<Cluster> {
    let (byzantine_validators, byzantine_replicas) = Default::default();
    let setup = Setup {
        joins: false,
        snapshot_blocks: 20,
        lane_limit: 1 << 20,
        retention_ms: 60_000,
        segment_bytes: 16 << 10,
        byzantine_validators,
        byzantine_replicas,
    };
    let mut cluster = Cluster::new(context, rng, setup);
    let world = cluster.world.clone();
    let (lost, jitter_ms) = (world.rng.one_of([0, 2]), world.rng.one_of([0, 10, 30]));
    world.net.lock().conditions = LinkConditions { lost, repeated: 5, late: 0, jitter_ms };
    assemble(&mut cluster, true);
    cluster.reach(LIMIT, |cluster| is_tip_certified(&cluster.world)).await?;
    (0..4).for_each(|index| {
        cluster.stop(Name::Replica { ledger: CAPTURED, index, twin: false }, FOR_GOOD)
    });
    world.invariants.lock().forked = Some(CAPTURED);
    world.note("captures", CAPTURED);

    let (minting, excerpt) = mint(&world)?;
    // A stream passes on only rising heights.
    let height = AtomicU64::new(minting.height.0);
    let next = || Header { height: Height(height.fetch_add(1, Relaxed)), ..minting.clone() };
    let has_met_the_cap = |cluster: &Cluster| {
        show(&cluster.world, &next(), vec![excerpt.clone()], 100);
        on_honest_ledger(&cluster.world, |books| {
            (books.limit_summaries()[0].assets[0].suspense > 0)
                .then_some(())
                .context("nothing is in suspense")
        })
    };
    cluster.reach(LIMIT, has_met_the_cap).await?;

    cluster.spawn(|world| client::propose(world, Name::Client(1), &SUCCESSORS));
    let forged_committee = committee(100..140).digest();
    for _ in 0..FALSE_HEADERS {
        show(
            &world,
            &falsify(&world.rng, &next(), forged_committee),
            Vec::new(),
            world.rng.one_of([50, 100]),
        );
        let number = world.rng.within(0..40) as u16;
        cluster.stop(Name::Validator { number, twin: false }, world.rng.ms(0..200));
        cluster.wait(world.rng.ms(0..100)).await?;
    }
    let is_frozen = |cluster: &Cluster| {
        let mut header = next();
        header.outbound[HONEST.index()].root = Digest::of(&header.height.to_bytes());
        show(&cluster.world, &header, Vec::new(), 100);
        on_honest_ledger(&cluster.world, |books| {
            books.light_clients()[CAPTURED.index()]
                .is_frozen()
                .then_some(())
                .context("the lane has not frozen")
        })
    };
    cluster.reach(LIMIT, is_frozen).await?;
    cluster.reach(LIMIT, |cluster| is_certified(&cluster.world, HONEST, Epoch(1))).await?;
    on_honest_ledger(&world, check_loss)?;
    check_votes(&world)?;
    Ok(cluster)
}

/// A header whose lane, empty until now, holds transfers and refunds of every magnitude.
fn mint(world: &World) -> Result<(Header, BatchWithProof)> {
    let mut run =
        MessageBatchBuilder::new(Lane { source: CAPTURED, destination: HONEST }, Sequence(0));
    for amount in (0..64).map(|bit| 1 << bit) {
        let transfer = Content::Transfer { asset: AssetId(0), amount, reference: b"" };
        for content in [
            transfer,
            Content::Refusal {
                of: Sequence(0),
                root: Default::default(),
                reason: MessageError::Expired,
                refund: Some((AssetId(0), amount)),
                refunded: None,
            },
        ] {
            run.push(&Body { from: b"0", to: b"0", expires_ms: None, content }.to_bytes());
        }
    }
    let run = run.finish();
    let tree = MemoryTree::from_iter(run.leaf_hashes());
    let mut header = world.invariants.lock().chains[CAPTURED.index()].header().clone();
    (header.height, header.is_checkpoint) = (Height(header.height.0 + 100), true);
    header.outbound[HONEST.index()] = tree.head();
    Ok((
        header,
        BatchWithProof::build(&tree, run, tree.size()).context("the run is not in its tree")?,
    ))
}

/// Returns `base` with another block, perhaps at a height that was used before, and perhaps with
/// one more false field.
fn falsify(rng: &SimRng, base: &Header, forged_committee: Digest) -> Header {
    let mut header = base.clone();
    header.height.0 -= rng.within(0..3);
    header.block = Digest::of(&rng.within(0..u64::MAX).to_bytes());
    match rng.within(0..9) {
        0 => header.next = Some(forged_committee),
        1 => (header.epoch, header.committee) = (Epoch(1), forged_committee),
        2 => header.next = Some(SUCCESSORS.digest()),
        3 => header.era = Era(rng.within(1..u64::MAX)),
        4 => header.outbound.resize(MAX_LEDGERS, TreeHead::empty()),
        5 => {
            header.outbound[HONEST.index()] =
                TreeHead { size: rng.within(0..256), root: header.block }
        }
        6 => header.time_ms = rng.within(0..2 * base.time_ms + 2),
        7 => header.applied[HONEST.index()].size = rng.within(0..3),
        _ => {}
    }
    header
}

/// Signs `header` with the stolen keys, and shows it to about `percent` of the validators and
/// relayers.
fn show(world: &World, header: &Header, batches: Vec<BatchWithProof>, percent: u64) {
    world.check_invariants(|invariants| invariants.on_final(header));
    let is_shown =
        |to: Name| (to.is_validator() || to.is_relayer()) && world.rng.percent(percent as _);
    let from = Name::Replica { ledger: CAPTURED, index: 0, twin: false };
    world.post(from, is_shown, Packet::Checkpoint(finalize(header), batches));
}

fn on_honest_ledger(world: &World, check: impl Fn(&LedgerState) -> Result<()>) -> Result<()> {
    let replicas = world.replicas.lock();
    replicas.iter().filter(|it| it.0.is_replica_of(HONEST)).try_for_each(|it| check(&it.1.state()))
}

/// The attacker serves no consistency proofs, so it starts from lanes that a quorum has signed.
fn is_tip_certified(world: &World) -> Result<()> {
    let invariants = world.invariants.lock();
    let tip = invariants.chains[CAPTURED.index()].header();
    let found = invariants.votes.cast.iter().any(|(it, votes)| {
        it.source == CAPTURED
            && it.lanes().map(|(_, head)| head).eq(tip.outbound.iter().copied())
            && votes.len() >= QUORUM
    });
    found.then_some(()).context("the newest checkpoint has no certificate")
}

fn is_certified(world: &World, source: LedgerId, epoch: Epoch) -> Result<()> {
    let cast = &world.invariants.lock().votes.cast;
    let found = cast
        .iter()
        .any(|(it, votes)| (it.source, it.epoch) == (source, epoch) && votes.len() >= QUORUM);
    found
        .then_some(())
        .with_context(|| format!("ledger {source} has no certificate in epoch {epoch}"))
}

/// The loss is read from the balance, and not from the ledger's own count of its position.
fn check_loss(books: &LedgerState) -> Result<()> {
    let balance = books.account(AccountId(0)).context("no account")?.balances[0];
    let (lost, cap) =
        (balance - books.config().opening_balance, books.limit_summaries()[0].assets[0].cap);
    ensure!((1..=cap).contains(&lost), "the honest ledger credited {lost}, with a cap of {cap}");
    Ok(())
}

fn check_votes(world: &World) -> Result<()> {
    let cast = &world.invariants.lock().votes.cast;
    let signed = || cast.iter().filter(|(it, _)| it.source == CAPTURED);
    for (checkpoint, seats) in signed() {
        let is_sound = checkpoint.ledgers() == LEDGERS.len()
            && checkpoint.era == Era(0)
            && checkpoint.next.is_none_or(|next| next == SUCCESSORS.digest())
            && [world.genesis.committee.digest(), SUCCESSORS.digest()]
                .contains(&checkpoint.committee);
        ensure!(is_sound, "a validator signed {checkpoint:?}");
        for (other, _) in signed().filter(|(it, theirs)| {
            it.epoch == checkpoint.epoch && theirs.keys().any(|it| seats.contains_key(it))
        }) {
            let clash = ConflictKind::between(checkpoint, other);
            ensure!(clash.is_none(), "a validator signed two checkpoints that conflict: {clash:?}");
        }
    }
    Ok(())
}
