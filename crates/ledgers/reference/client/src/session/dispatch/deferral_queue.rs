//! The order and pace in which transactions that wait for a rate limit are sent again.
//!
//! Each lane has a token bucket for retries, which its final transactions fill. So a lane whose
//! destination is down costs the client and the replicas a fixed rate of probes, however many wait for
//! it, and one that moves again doubles its retries with each round trip. Within a lane, accounts take
//! turns. See journal/decisions/full-lanes.md.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::time::Instant;

use tidewater_ledger_state::{AccountId, Transaction};
use tidewater_protocol::{Digest, LedgerId};

use super::lookup_queue::LookupQueue;

/// The retries that each second earns a lane, which is also the most that it saves while none is due.
const PROBES_PER_S: f64 = 500.0;
/// The retries that a final transaction earns its lane.
const PER_FINAL: f64 = 2.0;

/// The ledgers whose budgets a transaction needs. Each such set counts as a lane of its own.
type Ledgers = Vec<LedgerId>;

#[derive(Default)]
pub struct DeferralQueue {
    waiting: BinaryHeap<Reverse<(Instant, Digest, AccountId, Ledgers)>>,
    lanes: BTreeMap<Ledgers, Lane>,
}

struct Lane {
    due: LookupQueue,
    retries: f64,
    refilled: Instant,
}

impl DeferralQueue {
    /// Holds a submission back `until` then. It has no `transaction` if its bytes do not decode.
    pub fn push(&mut self, id: Digest, transaction: Option<&Transaction>, until: Instant) {
        let account = transaction.map_or(AccountId(0), Transaction::account);
        self.waiting.push(Reverse((
            until,
            id,
            account,
            transaction.map(ledgers).unwrap_or_default(),
        )));
    }

    pub fn on_final(&mut self, transaction: &Transaction) {
        if !self.lanes.is_empty()
            && let Some(lane) = self.lanes.get_mut(&ledgers(transaction))
        {
            lane.retries += PER_FINAL;
        }
    }

    /// Hands what has waited long enough to its lane, and adds the retries that time has earned.
    pub fn advance(&mut self, now: Instant) {
        while self.waiting.peek().is_some_and(|Reverse((until, ..))| *until <= now)
            && let Some(Reverse((_, id, account, ledgers))) = self.waiting.pop()
        {
            let new = || Lane { due: LookupQueue::default(), retries: PROBES_PER_S, refilled: now };
            self.lanes.entry(ledgers).or_insert_with(new).due.push(account, id);
        }
        self.lanes.retain(|_, lane| {
            let elapsed = now - std::mem::replace(&mut lane.refilled, now);
            let refilled = (lane.retries + PROBES_PER_S * elapsed.as_secs_f64()).min(PROBES_PER_S);
            lane.retries = lane.retries.max(refilled);
            !lane.due.is_empty() || lane.retries < PROBES_PER_S
        });
    }

    /// Returns a transaction that is due, and whose lane has a retry to spend.
    pub fn pop(&mut self) -> Option<Digest> {
        let mut able = self.lanes.values_mut().filter(|lane| lane.retries >= 1.0);
        able.find_map(|lane| lane.due.pop().inspect(|_| lane.retries -= 1.0))
    }
}

fn ledgers(transaction: &Transaction) -> Ledgers {
    transaction.costs().iter().map(|(ledger, _)| *ledger).collect()
}
