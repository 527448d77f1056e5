//! The restore scenario. Three ledgers pay and call each other, while their stores, journals and mirrors
//! are lost or rolled back, also during a replay. Their owners do the steps of the runbooks in any order,
//! and their governors order and adopt recoveries. At the end, a ledger that is still refused may be succeeded,
//! and then one of its peers.
//!
//! A ledger is the reference ledger's state machine, or the agent's over a model of a `database`. The
//! product's own rules replay a journal and decide whether a ledger may sign. A seed picks one action
//! after another, so there are no tasks, and consensus is not played.
//!
//! | promise | checked in |
//! | --- | --- |
//! | All headers that a ledger signs form one chain. | `history` |
//! | An outcome that was shown stays true, and a key or a nonce pays once. | `payments` |
//! | A restored ledger signs nothing, or has the state that it had without the fault. | `ledger` |
//! | Balances, suspense accounts and value in flight add up, also with a successor in place of an ended ledger. | `payments` |
//! | A signed block vanishes only by a false word or a rollback of a whole disk, and only if no validator that answers holds its header or a later one. | `owner` |

mod copies;
mod database;
mod governors;
mod history;
mod ledger;
mod network;
mod owner;
mod payments;
mod recoveries;
mod relayer;
mod second_succession;
mod succession;
mod validators;

use anyhow::{Result, bail, ensure};
use tidewater_protocol::{Digest, Encode, Lane, LedgerId};

use crate::Counters;
use crate::rng::SimRng;
use crate::world::{SimRules, rules};
use network::{LEDGERS, Network, lanes};
use payments::{CAP, Payments};

/// The most rounds in which everybody does all that is due, before the network must be at rest.
const SETTLING_ROUNDS: usize = 40;

/// Returns what happened, and a hash of the last headers.
pub fn play(rng: SimRng) -> Result<(Counters, Digest)> {
    ensure!(rules() == SimRules::Two, "a database sends nothing under rules 1");
    // The agent sets a timer on each call to its connector. The model answers at once, so none runs.
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build()?;
    let _timers = runtime.enter();
    let (may_overlap, losses) = (rng.percent(50), rng.within(1..8));
    let (mut net, mut payments) = (Network::new(rng)?, Payments::default());
    for _ in 0..losses {
        act_at_random(&mut net, &mut payments)?;
        if !may_overlap {
            settle(&mut net, &mut payments, false)?;
            act_at_random(&mut net, &mut payments)?;
        }
        let ledger = net.any_lane().source;
        copies::lose(&mut net, ledger)?;
    }
    act_at_random(&mut net, &mut payments)?;
    let may_end = net.rng.percent(80);
    settle(&mut net, &mut payments, may_end)?;
    net.counters.add("runs whose last balances were checked", (!net.has_forked).into());
    let headers = LEDGERS.map(|it| net[it].host().header().digest());
    Ok((net.counters, Digest::of(&headers.to_vec().to_bytes())))
}

fn act_at_random(net: &mut Network, payments: &mut Payments) -> Result<()> {
    // Slow owners leave a runbook half done when the next backup is made, or the next loss comes.
    let diligence = net.rng.one_of([20, 100, 100]);
    for _ in 0..net.rng.one_of([10, 60, 150, 150]) {
        if net.has_forked {
            break;
        }
        let lane @ Lane { source, .. } = net.any_lane();
        match net.rng.within(0..233) {
            0..30 => payments.pay(net, lane)?,
            30..35 => payments.call(net, lane)?,
            35..38 => payments.open_account(net, source)?,
            38..42 => payments.change_books(net, source),
            42..85 => net.make_block(source)?,
            85..110 => net.vote(source, false),
            110..140 => relayer::deliver_some(net, lane),
            140..148 => relayer::acknowledge(net, lane),
            148..154 => relayer::confirm(net, lane),
            154..160 => relayer::replay(net, source),
            160..167 => {
                // In a database, these wait in the backup.
                (0..net.rng.within(0..3)).try_for_each(|_| payments.pay(net, lane))?;
                copies::back_up(net, source);
            }
            167..169 => copies::prune_journal(net, source),
            169..173 => copies::crash(net, source)?,
            173 => net.validators.lose_logs(&net.rng),
            232 => copies::move_network(net)?,
            _ if !net.rng.percent(diligence) => {}
            174..190 => owner::start(net, source, false)?,
            190..204 => owner::replay(net, source, net.rng.one_of([1, 3, 20, u64::MAX]))?,
            204..207 => owner::vouch(net, source),
            207..212 => owner::open_gate(net, source),
            212..216 => governors::pay_claims(net, lane)?,
            216 => recoveries::recover(net, source)?,
            217..228 => recoveries::adopt(net, lane)?,
            _ => governors::set_cap(net, lane, net.rng.one_of([0, 500, CAP]))?,
        }
        payments.check_outcomes(net, source)?;
    }
    Ok(())
}

/// Lets everybody finish, and then checks every payment. A ledger that is refused `may_end`.
fn settle(net: &mut Network, payments: &mut Payments, may_end: bool) -> Result<()> {
    let mut ended = None;
    for id in LEDGERS {
        owner::follow_runbook(net, id)?;
        if may_end && ended.is_none() && !net[id].is_up {
            ended = Some(id);
        } else {
            owner::find_newest_copy(net, id)?;
        }
    }
    if net.has_forked {
        return Ok(());
    }
    come_to_rest(net, payments)?;
    let successor = ended.map(|it| succession::succeed(net, it)).transpose()?;
    payments.check_balances(net, successor.as_ref())?;
    let Some(first) = successor else { return Ok(()) };
    payments.check_successors(&first, &second_succession::succeed_a_peer(net, &first)?)
}

/// Has the ledgers that run do all that is due.
fn come_to_rest(net: &mut Network, payments: &mut Payments) -> Result<()> {
    let running = Vec::from_iter(LEDGERS.into_iter().filter(|it| net[*it].is_up));
    let mut left = Vec::new();
    for _ in 0..SETTLING_ROUNDS {
        for &ledger in &running {
            let scheduled = net[ledger].host().relay_state().scheduled_recovery();
            net.now_ms = net.now_ms.max(scheduled.map_or(0, |it| it.due_ms));
            net[ledger].with_database(database::Tables::mend_books);
            net.make_block(ledger)?;
            net.vote(ledger, true);
            payments.check_outcomes(net, ledger)?;
        }
        for lane in net.rng.shuffled(lanes()) {
            governors::set_cap(net, lane, CAP)?;
            if running.contains(&lane.source) && running.contains(&lane.destination) {
                recoveries::adopt(net, lane)?;
                governors::pay_claims(net, lane)?;
                relayer::deliver_all(net, lane);
                relayer::acknowledge(net, lane);
            }
        }
        left = running.iter().filter_map(|it| unfinished(net, *it)).collect();
        if left.is_empty() {
            return Ok(());
        }
    }
    bail!("the ledgers never come to rest: {left:?}")
}

/// Something that ledger `id` still waits for from itself, or from a ledger that runs.
fn unfinished(net: &Network, id: LedgerId) -> Option<String> {
    let ledger = &net[id];
    let on_lane = |lane @ Lane { source, .. }: Lane| {
        let (sent, applied) = (net[source].host().header(), ledger.host().header());
        let awaited = match () {
            () if applied.adopted[source.index()] != sent.era => "an adoption",
            () if applied.applied[source.index()] != sent.lane_head(id) => "messages",
            () if !ledger.claims(source).is_empty() => "a claim's resolution",
            () => return None,
        };
        Some(format!("lane {lane} waits for {awaited}"))
    };
    let inbound =
        lanes().filter(|it| it.destination == id && net[it.source].is_up).find_map(on_lane);
    let is_busy = ledger.is_busy() || ledger.host().relay_state().scheduled_recovery().is_some();
    inbound.or_else(|| is_busy.then(|| format!("ledger {id} has work left")))
}
