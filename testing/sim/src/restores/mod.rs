//! The restore scenario. Three ledgers pay and call each other, while their stores, journals and mirrors
//! are lost or rolled back, also during a replay. Their owners do the steps of the runbooks in any order.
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
//! | Balances, suspense accounts and value in flight add up. | `payments` |
//! | A signed block vanishes only by a false word or a rollback of a whole disk, and only if no validator that answers has seen it. | `owner` |

mod copies;
mod database;
mod governors;
mod history;
mod ledger;
mod network;
mod owner;
mod payments;
mod relayer;
mod validators;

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
        if !may_overlap {
            settle(&mut net, &mut payments)?;
            act_at_random(&mut net, &mut payments)?;
        }
        let ledger = net.any_lane().source;
        copies::lose(&mut net, ledger)?;
    }
    act_at_random(&mut net, &mut payments)?;
    settle(&mut net, &mut payments)?;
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
        match net.rng.within(0..220) {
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
            _ if !net.rng.percent(diligence) => {}
            174..190 => owner::start(net, source, false)?,
            190..204 => owner::replay(net, source, net.rng.one_of([1, 3, 20, u64::MAX]))?,
            204..207 => owner::vouch(net, source),
            207..212 => owner::open_gate(net, source),
            212..216 => governors::pay_claims(net, lane)?,
            _ => governors::set_cap(net, lane, net.rng.one_of([0, 500, CAP]))?,
        }
        payments.check_outcomes(net, source)?;
    }
    Ok(())
}

/// Lets everybody finish, and then checks every payment.
fn settle(net: &mut Network, payments: &mut Payments) -> Result<()> {
    LEDGERS.into_iter().try_for_each(|it| owner::bring_back(net, it))?;
    if net.has_forked {
        return Ok(());
    }
    for _ in 0..SETTLING_ROUNDS {
        for ledger in LEDGERS {
            net[ledger].with_database(database::Tables::mend_books);
            net.make_block(ledger)?;
            net.vote(ledger, true);
            payments.check_outcomes(net, ledger)?;
        }
        for lane in net.rng.shuffled(lanes()) {
            governors::set_cap(net, lane, CAP)?;
            governors::pay_claims(net, lane)?;
            relayer::deliver_all(net, lane);
            relayer::acknowledge(net, lane);
        }
        if LEDGERS.iter().all(|it| unfinished(net, *it).is_none()) {
            return payments.check_balances(net);
        }
    }
    bail!("the ledgers never come to rest: {:?}", LEDGERS.map(|it| unfinished(net, it)))
}

/// Something that ledger `id` still waits for.
fn unfinished(net: &Network, id: LedgerId) -> Option<String> {
    let ledger = &net[id];
    let on_lane = |lane @ Lane { source, .. }: Lane| {
        let (sent, applied) = (net[source].host().header(), ledger.host().header());
        let awaited = match () {
            () if applied.applied[source.index()] != sent.lane_head(id) => "messages",
            () if !ledger.claims(source).is_empty() => "a claim's resolution",
            () => return None,
        };
        Some(format!("lane {lane} waits for {awaited}"))
    };
    let inbound = lanes().filter(|it| it.destination == id).find_map(on_lane);
    inbound.or_else(|| ledger.is_busy().then(|| format!("ledger {id} has work left")))
}
