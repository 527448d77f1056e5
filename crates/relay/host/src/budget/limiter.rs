//! The source's rate limiter, which keeps it within its destinations' budgets and its own.
//!
//! There is one budget for each destination. The entry for the source itself limits the local work
//! that its users cause. Each budget has one fair queue for bytes and one for fuel.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tidewater_protocol::{Budget, Decode, DecodeError, Encode, LedgerId, Reader};

use super::{Cost, fair_queue::FairQueue};

/// The most borrowed time that must be repaid. No leader can date a block this far ahead, and
/// without this bound a ledger whose clocks were set back by hours would wait for hours.
const MAX_BORROWED_MS: u64 = 2000;

/// The retry delay for a limit whose end cannot be predicted.
const DEFAULT_RETRY_MS: u64 = 1000;

/// A limit that a sender can wait out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message is its documentation")]
pub enum Limit {
    #[error("its sponsor's share of the {per_s} bytes a second that ledger {ledger} takes")]
    Bytes { ledger: LedgerId, per_s: u64 },
    #[error("its sponsor's share of the {per_s} fuel a second that ledger {ledger} takes")]
    Fuel { ledger: LedgerId, per_s: u64 },
    #[error("the share of disk for the backlog that may wait for ledger {ledger}")]
    Backlog { ledger: LedgerId },
    #[error("the backlog that may wait for ledger {ledger} until it has caught up")]
    Window { ledger: LedgerId },
    #[error("the fuel of the calls that may wait for ledger {ledger}")]
    QueuedFuel { ledger: LedgerId },
    #[error("the room that transfers in flight leave under the cap of ledger {ledger}")]
    Room { ledger: LedgerId },
    #[error("what ledger {ledger} takes, which is nothing, since it is gone")]
    Gone { ledger: LedgerId },
    /// A limit of the embedding ledger, with its description.
    #[error("{0}")]
    Ledger(&'static str),
}

/// The error for a send that must wait. Nothing was charged, and the sender may retry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("it exceeds {limit}: try again in {retry_after_ms} ms")]
pub struct OverLimit {
    /// The limit that was reached.
    pub limit: Limit,
    /// The wait after which the send would be admitted, if nobody else sent anything.
    pub retry_after_ms: u64,
}

impl OverLimit {
    /// The error for a limit whose end cannot be predicted, such as a full backlog.
    pub fn indefinitely(limit: Limit) -> Self {
        Self { limit, retry_after_ms: DEFAULT_RETRY_MS }
    }
}

/// A source's budgets and their current use.
#[derive(Clone)]
pub struct Limiter {
    /// The queues for bytes and for fuel, by ledger.
    queues: Vec<(FairQueue, FairQueue)>,
    /// The sponsors whose weight is not 1.
    weights: Arc<BTreeMap<u64, u16>>,
    /// The time credited to blocks while block time stood still, which later blocks must repay.
    borrowed_ms: u64,
    /// The destinations that are behind, and whose budgets therefore do not refill. The host derives
    /// this from its backlogs before each block, so it is not stored.
    pub(crate) congested: BTreeSet<LedgerId>,
}

impl Limiter {
    /// A limiter for `source` in a network of this many `ledgers`, each of which starts with
    /// `budget`. One transaction costs the source itself at most `max_local_cost`.
    pub fn new(source: LedgerId, ledgers: usize, budget: Budget, max_local_cost: Cost) -> Self {
        let mut queues = vec![Self::queues(budget, Cost::LARGEST); ledgers];
        queues[source.index()] = Self::queues(budget, max_local_cost);
        Self { queues, weights: Arc::default(), borrowed_ms: 0, congested: BTreeSet::new() }
    }

    fn queues(budget: Budget, largest: Cost) -> (FairQueue, FairQueue) {
        let bytes = FairQueue::new(budget.bytes_per_s, largest.bytes);
        (bytes, FairQueue::new(budget.fuel_per_s, largest.fuel))
    }

    /// Adds destinations with this `budget`, up to so many `ledgers`.
    pub(crate) fn grow(&mut self, ledgers: usize, budget: Budget) {
        self.queues.resize(ledgers, Self::queues(budget, Cost::LARGEST));
    }

    /// The number of ledgers.
    pub fn ledgers(&self) -> usize {
        self.queues.len()
    }

    /// The budget that `ledger` last announced to this source.
    ///
    /// # Panics
    ///
    /// If there is no such ledger.
    pub fn budget(&self, ledger: LedgerId) -> Budget {
        let (bytes, fuel) = &self.queues[ledger.index()];
        Budget { bytes_per_s: bytes.per_s, fuel_per_s: fuel.per_s }
    }

    /// The budget that bounds the backlog of the lane to `ledger` (see
    /// [`BACKLOG_S`](super::BACKLOG_S)).
    ///
    /// The backlog is on the disk of `source`, so a destination's announcement cannot raise this
    /// above the larger of the `genesis` budget and the source's own.
    pub fn backlog_budget(&self, source: LedgerId, ledger: LedgerId, genesis: Budget) -> Budget {
        let (announced, own) = (self.budget(ledger), self.budget(source));
        Budget {
            bytes_per_s: announced.bytes_per_s.min(own.bytes_per_s.max(genesis.bytes_per_s)),
            fuel_per_s: announced.fuel_per_s.min(own.fuel_per_s.max(genesis.fuel_per_s)),
        }
    }

    /// Sets a ledger's budget. `None` if the budget is invalid, or there is no such ledger.
    pub fn set_budget(&mut self, ledger: LedgerId, budget: Budget) -> Option<()> {
        let (bytes, fuel) = self.queues.get_mut(ledger.index()).filter(|_| budget.is_valid())?;
        (bytes.per_s, fuel.per_s) = (budget.bytes_per_s, budget.fuel_per_s);
        Some(())
    }

    /// The number of shares that `sponsor` gets of a contended budget.
    pub fn weight(&self, sponsor: u64) -> u16 {
        weight(&self.weights, sponsor)
    }

    /// Sets a sponsor's weight.
    pub fn set_weight(&mut self, sponsor: u64, weight: u16) {
        match weight {
            ..=1 => Arc::make_mut(&mut self.weights).remove(&sponsor),
            _ => Arc::make_mut(&mut self.weights).insert(sponsor, weight),
        };
    }

    /// Copies the budgets and weights of `other`, and keeps this limiter's record of use.
    pub fn copy_settings(&mut self, other: &Self) {
        self.weights = other.weights.clone();
        self.congested = other.congested.clone();
        self.queues.extend(other.queues.iter().skip(self.queues.len()).cloned());
        for (own, other) in self.queues.iter_mut().zip(&other.queues) {
            (own.0.per_s, own.1.per_s) = (other.0.per_s, other.1.per_s);
        }
    }

    /// The time credited to a block. Block time stands still after fast clocks are corrected. Each
    /// block is then credited 10 ms, so that the budgets still refill.
    pub fn block_duration_ms(parent_time_ms: u64, time_ms: u64) -> u64 {
        if time_ms > parent_time_ms { time_ms - parent_time_ms } else { 10 }
    }

    /// Advances the time by one block. Time that is credited while block time stands still is
    /// deducted from the next advance. Otherwise a leader could count it twice by dating its blocks
    /// ahead.
    pub fn begin_block(&mut self, parent_time_ms: u64, time_ms: u64) {
        let ms = Self::block_duration_ms(parent_time_ms, time_ms);
        if time_ms > parent_time_ms {
            self.advance(ms.saturating_sub(self.borrowed_ms));
            self.borrowed_ms = self.borrowed_ms.saturating_sub(ms);
        } else {
            self.advance(ms);
            self.borrowed_ms = self.borrowed_ms.saturating_add(ms).min(MAX_BORROWED_MS);
        }
    }

    /// Advances the time by `ms`.
    pub fn advance(&mut self, ms: u64) {
        for (ledger, (bytes, fuel)) in (0..).map(LedgerId).zip(&mut self.queues) {
            if !self.congested.contains(&ledger) {
                bytes.advance(ms);
                fuel.advance(ms);
            }
        }
    }

    /// Checks that `sponsor` may spend all of `costs` now, and changes nothing. `costs` must name
    /// each ledger at most once. Unknown ledgers are ignored.
    pub fn check(&self, sponsor: u64, costs: &[(LedgerId, Cost)]) -> Result<(), OverLimit> {
        let (weight, mut longest) = (|| self.weight(sponsor), None::<OverLimit>);
        for &(ledger, cost) in costs {
            let Some((bytes, fuel)) = self.queues.get(ledger.index()) else { continue };
            for (queue, amount, limit) in [
                (bytes, cost.bytes, Limit::Bytes { ledger, per_s: bytes.per_s }),
                (fuel, cost.fuel, Limit::Fuel { ledger, per_s: fuel.per_s }),
            ] {
                let retry_after_ms = queue.wait_ms(sponsor, weight, amount);
                if retry_after_ms > 0 && self.congested.contains(&ledger) {
                    return Err(OverLimit::indefinitely(Limit::Window { ledger }));
                }
                if retry_after_ms > longest.map_or(0, |it| it.retry_after_ms) {
                    longest = Some(OverLimit { limit, retry_after_ms });
                }
            }
        }
        longest.map_or(Ok(()), Err)
    }

    /// Like [`check`](Self::check), but the wait is in block time, which first repays what was borrowed.
    pub fn check_in_block_time(
        &self,
        sponsor: u64,
        costs: &[(LedgerId, Cost)],
    ) -> Result<(), OverLimit> {
        self.check(sponsor, costs).map_err(|over| OverLimit {
            retry_after_ms: over.retry_after_ms.saturating_add(self.borrowed_ms),
            ..over
        })
    }

    /// Charges `costs` if [`check`](Self::check) allows them.
    pub fn admit(&mut self, sponsor: u64, costs: &[(LedgerId, Cost)]) -> Result<(), OverLimit> {
        self.check(sponsor, costs)?;
        let weight = || weight(&self.weights, sponsor);
        for (ledger, cost) in costs {
            if let Some((bytes, fuel)) = self.queues.get_mut(ledger.index()) {
                bytes.charge(sponsor, weight, cost.bytes);
                fuel.charge(sponsor, weight, cost.fuel);
            }
        }
        Ok(())
    }
}

fn weight(weights: &BTreeMap<u64, u16>, sponsor: u64) -> u16 {
    weights.get(&sponsor).copied().unwrap_or(1)
}

impl Encode for Limiter {
    fn encode(&self, out: &mut Vec<u8>) {
        (&self.queues, Vec::from_iter(&*self.weights), self.borrowed_ms).encode(out);
    }
}

impl Decode for Limiter {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let (queues, weights, borrowed_ms): (_, Vec<(u64, u16)>, _) = reader.read()?;
        let weights = Arc::new(weights.into_iter().collect());
        Ok(Self { queues, weights, borrowed_ms, congested: BTreeSet::new() })
    }
}
