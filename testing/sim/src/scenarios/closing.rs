//! The closing scenario. While payments flow and nodes crash, each ledger's governors close the lanes,
//! at different moments.
//!
//! Each transfer from the order's first message on must then be either refunded or one claim, and never
//! both. Each earlier one must have been applied.

use std::time::Duration;

use anyhow::{Result, ensure};
use commonware_runtime::deterministic::Context;
use tidewater_ledger_state::{Body, Content, limits::Cause};
use tidewater_protocol::{LedgerId, Sequence};

use super::assemble;
use crate::cluster::Cluster;
use crate::net::{LinkConditions, Name};
use crate::nodes::{client, governors};
use crate::rng::SimRng;
use crate::world::{LEDGERS, Setup, SimRules, other, rules};

const CLIENT: Name = Name::Client(0);
const ROUNDS: u64 = 12;
const LIMIT: Duration = Duration::from_secs(60);

pub async fn play(context: Context, rng: SimRng) -> Result<Cluster> {
    ensure!(rules() == SimRules::Two, "only rules 2 can close a lane");
    let setup = Setup {
        joins: false,
        snapshot_blocks: 20,
        lane_limit: 1 << 20,
        retention_ms: 60_000,
        segment_bytes: 16 << 10,
        byzantine_validators: Default::default(),
        byzantine_replicas: Default::default(),
    };
    let mut cluster = Cluster::new(context, rng, setup);
    let world = cluster.world.clone();
    let (lost, jitter_ms) = (world.rng.one_of([0, 2]), world.rng.one_of([0, 10, 30]));
    world.net.lock().conditions = LinkConditions { lost, repeated: 5, late: 0, jitter_ms };
    assemble(&mut cluster, false);

    let closing_rounds = LEDGERS.map(|_| world.rng.within(ROUNDS / 2..ROUNDS));
    let mut first_claimed = [Sequence(0); 2];
    for round in 0..ROUNDS {
        for ledger in LEDGERS {
            let transfers = world.rng.within(1..20);
            cluster.spawn(|world| client::pay(world, CLIENT, ledger, transfers));
            if round == closing_rounds[ledger.index()] {
                let from = decided(&cluster, ledger);
                first_claimed[ledger.index()] = from;
                cluster.spawn(|world| governors::close(world, CLIENT, ledger, from));
            }
            if world.rng.percent(30) {
                let index = world.rng.within(0..4) as u16;
                cluster.stop(Name::Replica { ledger, index, twin: false }, world.rng.ms(10..600));
            }
        }
        cluster.wait(world.rng.ms(100..800)).await?;
    }
    for (ledger, from) in LEDGERS.into_iter().zip(first_claimed) {
        cluster.reach(LIMIT, |cluster| has_every_claim(cluster, ledger, from)).await?;
        let claims =
            world.invariants.lock().chains[ledger.index()].books.limits().open_claims().count();
        world.counters.lock().add("claims of closed lanes", claims as u64);
    }
    Ok(cluster)
}

/// The first message of `ledger` that has no outcome, as the referee has it.
fn decided(cluster: &Cluster, ledger: LedgerId) -> Sequence {
    let books = &cluster.world.invariants.lock().chains[ledger.index()].books;
    books.relay_state().outcome_log(other(ledger), books.header()).decided
}

fn has_every_claim(cluster: &Cluster, ledger: LedgerId, from: Sequence) -> Result<()> {
    let (chains, peer) = (&cluster.world.invariants.lock().chains, other(ledger));
    let (own, theirs) = (&chains[ledger.index()], &chains[peer.index()]);
    ensure!(own.books.relay_state().is_closed(peer), "ledger {ledger} has not closed");
    ensure!(own.pending.is_empty(), "ledger {ledger} has not answered every payer");
    ensure!(from.0 <= theirs.applied[ledger.index()], "ledger {ledger} has passed over a payment");

    let received = theirs.sent[ledger.index()].iter().take(own.applied[peer.index()] as usize);
    let refunded = Vec::from_iter(received.filter_map(|it| match Body::parse(it)?.content {
        Content::Refusal { of, .. } => Some(of),
        _ => None,
    }));
    let sent = (0..).map(Sequence).zip(&own.sent[peer.index()]).skip(from.0 as usize);
    let owed = sent.filter_map(|(sequence, it)| match Body::parse(it)?.content {
        Content::Transfer { amount, .. } if !refunded.contains(&sequence) => {
            Some((Cause::Closed(sequence), amount))
        }
        _ => None,
    });
    let claims = own.books.limits().open_claims().map(|(.., it)| (it.cause, it.amount));
    ensure!(claims.eq(owed), "ledger {ledger} has other claims than it owes");
    Ok(())
}
