//! The restore scenario. Three ledgers pay each other, and go back to their backups again and again, also
//! while another's restore is under way. Their governors and owners follow the runbooks in any order.
//!
//! A ledger is the reference ledger's state machine, or the agent's over a model of a `database`. The
//! `governors` sign what the product's planners make. A seed picks one action after another, so there are
//! no tasks. Consensus, validators and the restore check are not played here: every block is final and
//! certified, and every loss is found.

mod database;
mod governors;
mod history;
mod ledger;
mod network;
mod payments;
mod records;
mod relayer;

use anyhow::{Result, bail};
use tidewater_protocol::{Digest, Encode, Lane, LedgerId};

use crate::Counters;
use crate::rng::SimRng;
use network::{LEDGERS, Network, lanes};
use payments::{CAP, Payments};

/// The most rounds in which everybody does all that is due, before the network must be at rest.
const SETTLING_ROUNDS: usize = 40;

/// Returns what happened, and a hash of the last headers.
pub fn play(rng: SimRng) -> Result<(Counters, Digest)> {
    // The agent sets a timer on each call to its connector. The model answers at once, so none runs.
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build()?;
    let _timers = runtime.enter();
    let (may_overlap, losses) = (rng.percent(50), rng.within(1..8));
    let (mut net, mut payments) = (Network::new(rng)?, Payments::default());
    for _ in 0..losses {
        act_at_random(&mut net, &mut payments)?;
        if !may_overlap && payments.has_unchecked_loss() {
            settle(&mut net, &mut payments)?;
            act_at_random(&mut net, &mut payments)?;
        }
        let ledger = net.any_lane().source;
        governors::recover_from_loss(&mut net, ledger)?;
        net.make_block(ledger)?;
        payments.on_loss(&net[ledger]);
        net.restore(ledger)?;
    }
    act_at_random(&mut net, &mut payments)?;
    settle(&mut net, &mut payments)?;
    let headers = LEDGERS.map(|it| net[it].host().header().digest());
    Ok((net.counters, Digest::of(&headers.to_vec().to_bytes())))
}

fn act_at_random(net: &mut Network, payments: &mut Payments) -> Result<()> {
    // Slow governors leave a runbook half done when the next backup is made, or the next loss comes.
    let diligence = net.rng.one_of([20, 100, 100]);
    for _ in 0..net.rng.one_of([10, 60, 150, 150]) {
        let lane @ Lane { source, destination } = net.any_lane();
        match net.rng.within(0..200) {
            0..30 => payments.pay(net, lane)?,
            30..80 => net.make_block(source)?,
            80..115 => relayer::deliver_some(net, lane),
            115..123 => relayer::acknowledge(net, lane),
            123..130 => relayer::confirm(net, lane),
            130..138 => relayer::deliver_lost(net, lane),
            138..146 => relayer::replay(net, source),
            146..153 => {
                // In a database, these wait in the backup.
                (0..net.rng.within(0..3)).try_for_each(|_| payments.pay(net, lane))?;
                net.back_up(source);
            }
            153..156 => net.restart(source)?,
            156..160 => payments.block_or_unblock(net, source),
            _ if !net.rng.percent(diligence) => {}
            160..168 => governors::recover_from_loss(net, source)?,
            168..178 => governors::reconcile(net, lane)?,
            178..188 => governors::adopt(net, lane)?,
            188..192 => payments.resolve_doubts(net, source),
            192..195 => governors::resolve_claims(net, lane, false)?,
            195..198 => governors::set_cap(net, lane, net.rng.one_of([0, 500, CAP]))?,
            198 if governors::defer(net, lane)? => payments.on_deferral(destination),
            199 => governors::recover(net, source)?,
            _ => {}
        }
    }
    Ok(())
}

/// Lets everybody finish, and then checks every payment.
fn settle(net: &mut Network, payments: &mut Payments) -> Result<()> {
    for _ in 0..SETTLING_ROUNDS {
        for ledger in LEDGERS {
            governors::recover_from_loss(net, ledger)?;
            net[ledger].with_database(|it| it.blocked.clear());
            payments.resolve_doubts(net, ledger);
            net.make_block(ledger)?;
        }
        for lane in net.rng.shuffled(lanes()) {
            governors::reconcile(net, lane)?;
            governors::adopt(net, lane)?;
            governors::set_cap(net, lane, CAP)?;
            governors::resolve_claims(net, lane, true)?;
            relayer::deliver_all(net, lane);
            relayer::acknowledge(net, lane);
        }
        if LEDGERS.iter().all(|it| unfinished(net, *it).is_none()) {
            return payments.check(net);
        }
    }
    bail!("the ledgers never come to rest: {:?}", LEDGERS.map(|it| unfinished(net, it)))
}

/// Something that ledger `id` still waits for.
fn unfinished(net: &Network, id: LedgerId) -> Option<String> {
    let (ledger, relay) = (&net[id], net[id].host().relay_state());
    let on_lane = |lane @ Lane { source, .. }: Lane| {
        let (sent, applied) = (net[source].host().header(), ledger.host().header());
        let awaited = match () {
            () if relay.loss(source).is_some() => "a reconciliation",
            () if applied.adopted[source.index()] != sent.era => "an adoption",
            () if applied.applied[source.index()] != sent.lane_head(id) => "messages",
            () if !ledger.claims(source).is_empty() => "a claim's resolution",
            () => return None,
        };
        Some(format!("lane {lane} waits for {awaited}"))
    };
    let is_busy = ledger.is_busy() || relay.scheduled_recovery().is_some();
    let inbound = lanes().filter(|it| it.destination == id).find_map(on_lane);
    inbound.or_else(|| is_busy.then(|| format!("ledger {id} has work left")))
}
