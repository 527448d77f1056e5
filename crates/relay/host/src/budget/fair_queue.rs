//! A weighted max-min fair share of one rate among sponsors. Nothing is queued: a refused caller
//! retries.
//!
//! A leaky bucket bounds the total. Its level is counted in *steps*, and gives the *fair rate*, as
//! in core-stateless fair queueing (Stoica, Shenker and Zhang, 1998): up to [`FREE_STEPS`] anything
//! is admitted, and each further step halves the fair rate. Every sponsor has a token bucket whose
//! rate is its weight times the fair rate, and whose depth is [`BURST_S`] seconds. Greedy sponsors
//! raise the level until their rates add up to the total, and a sponsor below its share is still
//! admitted.
//!
//! An amount can be several steps. The part that would lift the level above its sponsor's ceiling is
//! *deferred*: it enters the bucket as that drains, as if it had been sent in small parts.
//!
//! Nothing is admitted above the last step, so the bound holds for any number of sponsors. While
//! the level is within the free steps, no sponsor's use is recorded.

use hashbrown::HashMap;
use tidewater_protocol::{Decode, DecodeError, Encode, Reader};

/// A step is this many milliseconds of the rate, or more if the largest amount requires it.
const STEP_MS: u64 = 64;
/// The steps in which anything is admitted. The largest amount fits in them, so a lone sponsor gets
/// the whole rate.
const FREE_STEPS: u64 = 8;
const LAST_STEP: u64 = 28;
/// The peak falls this many times more slowly than the level.
const PEAK_LAG: u64 = 16;
/// A sponsor may take this many seconds of its share at once.
const BURST_S: u64 = 64;
/// Debts are divided by weights, and stored in fixed point with this many fractional bits.
const FRACTION_BITS: u32 = 16;

/// The most that a queue with this rate and largest amount admits at once.
pub(super) fn burst(per_s: u64, largest: u64) -> u64 {
    LAST_STEP * step(per_s, largest)
}

fn step(per_s: u64, largest: u64) -> u64 {
    (per_s * STEP_MS / 1000).max(largest.div_ceil(FREE_STEPS))
}

#[derive(Clone)]
pub(super) struct FairQueue {
    /// The rate: at least 1, and at most `Budget::MAX_PER_S`.
    pub per_s: u64,
    largest: u64,
    /// The leaky bucket's level, in thousandths: what was admitted and has not yet drained.
    level: u64,
    /// The highest recent level, which sets the fair rate. The level itself falls too far between
    /// two large amounts, and would clear their senders' debts too quickly.
    peak: u64,
    /// By sponsor: the amount admitted beyond its fair rate, divided by its weight. No result
    /// depends on the map's order.
    debts: HashMap<u64, u64>,
    /// What was admitted and is not in the level yet, in thousandths, and the level at which it
    /// enters. Both are 0, or neither.
    deferred: (u64, u64),
}

impl FairQueue {
    pub fn new(per_s: u64, largest: u64) -> Self {
        Self { per_s, largest, level: 0, peak: 0, debts: HashMap::new(), deferred: (0, 0) }
    }

    /// The size of a step, in thousandths like the level.
    fn step(&self) -> u64 {
        1000 * step(self.per_s, self.largest)
    }

    /// The depth of a sponsor's bucket at the last free step.
    fn deepest(&self) -> u64 {
        (BURST_S * self.per_s.max(self.largest)) << FRACTION_BITS
    }

    /// All that has not drained, with `amount` more.
    fn total_with(&self, amount: u64) -> u64 {
        self.level.saturating_add(self.deferred.0).saturating_add(amount.saturating_mul(1000))
    }

    /// Makes `total` the level, but defers what exceeds `limit`. That enters at `floor`.
    fn fill(&mut self, total: u64, limit: u64, floor: u64) {
        self.level = total.min(limit);
        self.deferred = if total > limit { (total - limit, floor) } else { (0, 0) };
    }

    fn is_free(&self, amount: u64) -> bool {
        amount == 0 || self.total_with(amount) <= FREE_STEPS * self.step()
    }

    fn debt_with(&self, sponsor: u64, weight: u16, amount: u64) -> u64 {
        let share = amount.saturating_mul(1 << FRACTION_BITS).div_ceil(weight.max(1).into());
        self.debts.get(&sponsor).map_or(share, |debt| debt.saturating_add(share))
    }

    /// Advances the time by `ms`.
    pub fn advance(&mut self, ms: u64) {
        let drained = self.per_s.saturating_mul(ms);
        self.peak = self.peak.max(self.level).saturating_sub(drained / PEAK_LAG);
        let (total, floor) = (self.total_with(0).saturating_sub(drained), self.deferred.1);
        self.fill(total, self.level.saturating_sub(drained).max(floor), floor);
        if !self.debts.is_empty() {
            let halvings = (self.peak / self.step()).clamp(FREE_STEPS, LAST_STEP);
            let depth = self.deepest() >> (halvings - FREE_STEPS);
            let paid = (depth / (BURST_S * 1000)).max(1).saturating_mul(ms);
            self.debts.retain(|_, debt| {
                *debt = debt.saturating_sub(paid);
                *debt > 0
            });
            self.debts.shrink_to(4 * self.debts.len());
        }
    }

    /// The milliseconds until `amount` would be admitted if nobody else sent anything: 0 if it is now.
    #[inline]
    pub fn wait_ms(&self, sponsor: u64, weight: impl FnOnce() -> u16, amount: u64) -> u64 {
        if self.is_free(amount) {
            return 0;
        }
        let weight = weight().max(1);
        let ceiling = self.ceiling(self.debt_with(sponsor, weight, amount));
        // The level after admission is compared, so each admission leaves room for every sponsor
        // with less debt. What is deferred drains first wherever it holds the level up.
        let (deferred, floor) = self.deferred;
        let excess =
            |level: u64| level.saturating_add(amount.saturating_mul(1000)).saturating_sub(ceiling);
        let is_held = excess(floor) > 0;
        let at_once = excess(self.level.saturating_add(if is_held { deferred } else { 0 }));
        // Each step stands for a halving, so that alone would take a large amount for a debt of up
        // to 256 times its size. All but what its sponsor already owes may therefore be deferred.
        let owed =
            self.debt_with(sponsor, weight, 0).saturating_mul(weight.into()) >> FRACTION_BITS;
        let in_parts = self.total_with(amount.min(owed)).saturating_sub(ceiling);
        let over_burst = self.total_with(amount).saturating_sub(LAST_STEP * self.step());
        at_once.min(in_parts).max(over_burst).div_ceil(self.per_s)
    }

    /// The highest level at which a sponsor's bucket is deep enough for `debt`, which must not be
    /// 0.
    fn ceiling(&self, debt: u64) -> u64 {
        let (deepest, step) = (self.deepest(), self.step());
        let Some(halvings) = (deepest / debt).checked_ilog2() else { return FREE_STEPS * step };
        // The logarithm is interpolated linearly between two halvings.
        let rest = u128::from((deepest >> halvings) - debt) * u128::from(step) / u128::from(debt);
        ((FREE_STEPS + u64::from(halvings)) * step + rest as u64).min(LAST_STEP * step)
    }

    /// Charges `amount`, for which [`wait_ms`](Self::wait_ms) must be 0.
    #[inline]
    pub fn charge(&mut self, sponsor: u64, weight: impl FnOnce() -> u16, amount: u64) {
        let mut level = self.level.saturating_add(amount.saturating_mul(1000));
        let mut floor = self.deferred.1;
        if !self.is_free(amount) {
            let debt = self.debt_with(sponsor, weight(), amount);
            self.debts.insert(sponsor, debt);
            let ceiling = self.ceiling(debt);
            if level > ceiling {
                (level, floor) = (ceiling, ceiling);
            }
        }
        self.fill(self.total_with(amount), level, floor);
    }
}

impl Encode for FairQueue {
    fn encode(&self, out: &mut Vec<u8>) {
        let mut debts = Vec::from_iter(&self.debts);
        debts.sort_unstable();
        // No rate is 0, so that marks the field which an earlier release did not have.
        if self.deferred != (0, 0) {
            (0u64, self.deferred).encode(out);
        }
        (self.per_s, self.largest, self.level, self.peak, debts).encode(out);
    }
}

impl Decode for FairQueue {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let (deferred, per_s) = match reader.read()? {
            0 => reader.read()?,
            per_s => ((0, 0), per_s),
        };
        let (largest, level, peak, debts): (_, _, _, Vec<(u64, u64)>) = reader.read()?;
        let valid = 1..=super::Budget::MAX_PER_S;
        if !valid.contains(&per_s) || !valid.contains(&largest) {
            return Err(DecodeError::Invalid("budget"));
        }
        Ok(Self { per_s, largest, level, peak, debts: debts.into_iter().collect(), deferred })
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const RATE: u64 = 4 << 20;
    const LARGEST: u64 = 6 << 20;

    fn offer(queue: &mut FairQueue, sponsor: u64, weight: u16, amount: u64) -> bool {
        let is_admitted = queue.wait_ms(sponsor, || weight, amount) == 0;
        if is_admitted {
            queue.charge(sponsor, || weight, amount);
        }
        is_admitted
    }

    /// The rate that each greedy sponsor (a weight and an amount) gets, after ten minutes of
    /// warm-up.
    fn shares(sponsors: &[(u16, u64)]) -> Vec<u64> {
        let (mut queue, mut got) = (FairQueue::new(RATE, LARGEST), vec![0; sponsors.len()]);
        for tick in 0..24_000 {
            queue.advance(50);
            for (sponsor, &(weight, amount)) in sponsors.iter().enumerate() {
                while offer(&mut queue, sponsor as u64, weight, amount) {
                    got[sponsor] += if tick < 12_000 { 0 } else { amount };
                }
            }
        }
        got.into_iter().map(|it| it / 600).collect()
    }

    fn is_near(found: u64, expected: u64) -> bool {
        found.abs_diff(expected) < expected / 8
    }

    #[test]
    fn a_sponsor_who_is_alone_gets_the_whole_rate() {
        for amount in [10_000, 1 << 20, LARGEST] {
            let got = shares(&[(1, amount)]);
            assert!(is_near(got[0], RATE), "{got:?} in amounts of {amount}");
        }
    }

    #[test]
    fn greedy_sponsors_get_shares_by_their_weights_whatever_their_sizes() {
        let sponsors = [(1, 5000), (1, 1 << 20), (2, 60_000), (4, 9000), (12, 200_000)];
        let got = shares(&sponsors);
        let is_fair = |(&(weight, _), &got)| is_near(got, RATE * u64::from(weight) / 20);
        assert!(sponsors.iter().zip(&got).all(is_fair), "{got:?}");
    }

    #[test]
    fn a_sponsor_below_its_share_never_waits_behind_thousands_of_greedy_ones() {
        for amount in [400, 20_000, 1 << 20] {
            let mut queue = FairQueue::new(RATE, LARGEST);
            for tick in 0..1200 {
                queue.advance(50);
                (1..=3000).for_each(|sponsor| _ = offer(&mut queue, sponsor, 1, amount));
                assert!(tick % 20 > 0 || offer(&mut queue, 0, 1, 500), "{amount} at {tick}");
                assert!(offer(&mut queue, 3001, 1000, 20_000), "{amount} at {tick}");
            }
        }
    }

    /// Sixteen sponsors share the rate in turn, so that none of them ever owes much.
    #[test]
    fn senders_who_hold_the_level_at_any_height_do_not_keep_out_the_largest_amount() {
        for steps in 1..=12 {
            let (mut queue, mut turn) = (FairQueue::new(RATE, LARGEST), 0);
            for _ in 0..2000 {
                queue.advance(50);
                while queue.level < steps * queue.step() && offer(&mut queue, 1 + turn, 1, 10_000) {
                    turn = (turn + 1) % 16;
                }
            }
            assert!(offer(&mut queue, 0, 1, LARGEST), "at {steps} steps");
            assert!(offer(&mut queue, 17, 1, 500_000), "a smaller one need not wait for it");
            let copy = FairQueue::from_bytes(queue.to_bytes()).unwrap();
            assert_eq!((copy.level, copy.deferred), (queue.level, queue.deferred));
        }
    }

    #[test]
    fn nothing_is_remembered_of_sponsors_while_the_rate_is_not_contended() {
        let mut queue = FairQueue::new(RATE, LARGEST);
        for sponsor in 0..100_000 {
            queue.advance(u64::from(sponsor % 250 == 0) * 40);
            assert!(offer(&mut queue, sponsor, 1, 500));
        }
        assert!(queue.debts.is_empty());
    }

    proptest! {
        #[test]
        fn no_interval_has_more_than_the_rate_and_one_burst(
            per_s in prop_oneof![1..2000u64, 1..1u64 << 26],
            offers in prop::collection::vec((0..3u64, any::<u64>(), any::<u16>(), 0..=LARGEST, 0..20u32), 0..2000),
        ) {
            let (mut queue, mut ahead) = (FairQueue::new(per_s, LARGEST), 0u64);
            for (ms, sponsor, weight, amount, halvings) in offers {
                queue.advance(ms);
                ahead = ahead.saturating_sub(per_s * ms);
                let (mut later, asked) = (queue.clone(), amount >> halvings);
                later.advance(queue.wait_ms(sponsor, || weight, asked));
                prop_assert!(offer(&mut later, sponsor, weight, asked), "the wait that was told");
                if offer(&mut queue, sponsor, weight, amount >> halvings) {
                    ahead += 1000 * (amount >> halvings);
                }
                prop_assert!(ahead <= 1000 * burst(per_s, LARGEST));
            }
        }
    }
}
