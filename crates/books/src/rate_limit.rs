//! The source's limits on the rate of bytes and fuel, as leaky buckets (GCRA).
//!
//! Every sponsor has an *allowance* of its own. A transaction that fits in it is never refused,
//! whatever others do. Any other draws on the ledger's *shared* capacity.
//! Part of that is reserved for moderate transactions of sponsors who have not drawn on it lately.
//! Fuel is counted for all lanes together, because contracts can pass it on to any one of them.
//! Allowances together get the same rate once more. Beyond it they all refill more slowly, so the
//! heaviest sponsors get equal parts and the light ones notice nothing (max-min fairness).
//! A shared bucket admits a transaction of any size while it is not full, so small ones cannot starve
//! large ones, and its long-run rate still holds.
//!
//! Execution holds the limiter that decides. A replica runs copies ahead of it, to refuse early.

use hashbrown::HashMap;
use tidewater_proof::{Encode, LedgerId, Malformed, Reader, canonical};

use crate::sponsors::Sponsors;
use crate::{AccountId, Cost, MAX_DATA, MAX_TRANSACTION, MAX_TRANSACTION_FUEL, Transaction};

const MILLISECOND: u64 = 1_000_000;
const SECOND: u64 = 1000 * MILLISECOND;
/// How far ahead of its rate a shared bucket may run. Whoever is behind a burst on a lane waits for it.
const SHARED_BURST: u64 = SECOND / 2;
/// A sponsor's use of shared capacity is forgotten at one part in so many of the shared rate, so
/// fewer sponsors than this cannot use up the reserve.
const RESERVE_SHARES: u64 = 128;
/// It is forgotten after this long in any case, which bounds the limiter's state.
const LONGEST_MEMORY: u64 = 60 * SECOND;
/// How many times more slowly allowances refill while their use together exceeds the shared rate.
/// The default rates then hold against 512 sponsors.
const CONGESTION_FACTOR: u64 = 32;
/// By this time an allowance is full even at that speed.
const LONGEST_CONGESTION: u64 = 8 * SECOND;

/// The rates at which a ledger lets work out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SharedRates {
    /// Bytes a second beyond the accounts' own allowances, on all lanes together.
    pub bytes_per_s: u64,
    /// Fuel a second beyond those allowances, on all lanes and for deploying together.
    pub fuel_per_s: u64,
}

impl Default for SharedRates {
    fn default() -> Self {
        Self { bytes_per_s: 16 << 20, fuel_per_s: 16_000_000 }
    }
}

impl SharedRates {
    /// The fuel a second that one source's calls may pass on to third ledgers. An honest source lets
    /// out twice its rate with the allowances, and the third part drains its bursts.
    pub(crate) fn forwarded_fuel_per_s(self) -> u64 {
        self.fuel_per_s.saturating_mul(3)
    }
}

/// The fixed limits on one kind of work.
struct Resource {
    allowance_per_s: u64,
    allowance_burst: u64,
    /// The largest cost that may use the reserve.
    moderate: u64,
    /// The largest cost of one transaction, roughly.
    largest: u64,
}

const BYTES: Resource = Resource {
    allowance_per_s: 512 << 10,
    allowance_burst: 128 << 10,
    moderate: MAX_DATA as u64 * 9 / 8,
    largest: MAX_TRANSACTION as u64 * 3 / 2,
};
const FUEL: Resource = Resource {
    allowance_per_s: 1_000_000,
    allowance_burst: 250_000,
    moderate: 2_000_000,
    largest: MAX_TRANSACTION_FUEL,
};

/// A limit that passes with time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message is its documentation")]
pub enum Limit {
    #[error("the ledger's shared rate of {per_s} bytes a second")]
    Bytes { per_s: u64 },
    #[error("the ledger's shared rate of {per_s} fuel a second")]
    Fuel { per_s: u64 },
    #[error("the shared part of the backlog for ledger {destination}")]
    Backlog { destination: LedgerId },
    /// Only a replica's admission says this. Execution never does.
    #[error("the ledger's spare capacity")]
    SpareCapacity,
}

/// A transaction must wait. Its nonce is unused, and the same bytes may be sent again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "it is beyond the account's own allowance, and {limit} is used up: try again in {retry_after_ms} ms"
)]
pub struct OverLimit {
    /// The limit that was met.
    pub limit: Limit,
    /// When it would be admitted, if nobody else sent anything.
    pub retry_after_ms: u64,
}

/// A leaky bucket, kept as the time in nanoseconds at which it will be empty.
#[derive(Clone, Copy, Default)]
struct Bucket(u64);

canonical!(struct Bucket(_));

/// How long `per_s` takes to pay for `amount`.
fn duration(amount: u64, per_s: u64) -> u64 {
    amount.saturating_mul(SECOND) / per_s.max(1)
}

impl Bucket {
    fn level(self, now: u64) -> u64 {
        self.0.saturating_sub(now)
    }

    fn add(&mut self, now: u64, duration: u64) {
        self.0 = self.0.max(now).saturating_add(duration);
    }
}

/// One sponsor's recent use of one resource.
#[derive(Clone, Copy, Default)]
struct Usage {
    /// On the clock of allowances.
    allowance: Bucket,
    shared: Bucket,
}

canonical!(struct Usage { allowance, shared });

/// A whole ledger's recent use of one resource.
#[derive(Clone, Copy, Default)]
struct Totals {
    /// The limiter's own clock, in nanoseconds.
    now: u64,
    /// The clock by which allowances refill. It runs slowly during congestion.
    allowance_now: u64,
    shared: Bucket,
    /// What all allowances together have covered.
    allowances: Bucket,
}

canonical!(struct Totals { now, allowance_now, shared, allowances });

impl Totals {
    /// For how much longer allowances together are more than a burst ahead of the rate.
    fn congestion(&self) -> u64 {
        self.allowances.level(self.now).saturating_sub(SHARED_BURST)
    }

    fn advance(&mut self, elapsed: u64) {
        let congested = self.congestion().min(elapsed);
        self.allowance_now += elapsed - congested + congested / CONGESTION_FACTOR;
        self.now += elapsed;
    }

    fn remembers(&self, usage: &Usage) -> bool {
        usage.allowance.0 > self.allowance_now || usage.shared.0 > self.now
    }
}

impl Resource {
    /// How long until the sponsor's own allowance covers `amount`, if it ever can.
    fn allowance_wait(&self, totals: &Totals, usage: Usage, amount: u64) -> Option<u64> {
        let room = duration(self.allowance_burst.checked_sub(amount)?, self.allowance_per_s);
        let wait = usage.allowance.level(totals.allowance_now).saturating_sub(room);
        Some(wait.saturating_mul(CONGESTION_FACTOR).min(wait.saturating_add(totals.congestion())))
    }

    fn is_covered(&self, totals: &Totals, usage: Usage, amount: u64) -> bool {
        amount == 0 || self.allowance_wait(totals, usage, amount) == Some(0)
    }

    fn may_use_reserve(&self, totals: &Totals, usage: Usage, amount: u64) -> bool {
        amount <= self.moderate && usage.shared.level(totals.now) == 0
    }

    /// How long until `amount` is admitted, by the allowance or by the shared bucket.
    fn wait(&self, totals: &Totals, usage: Usage, amount: u64, per_s: u64) -> u64 {
        if self.is_covered(totals, usage, amount) {
            return 0;
        }
        let may_use_reserve = self.may_use_reserve(totals, usage, amount);
        // The reserve begins above the level that the largest transaction can leave.
        let reserve =
            if may_use_reserve { duration(self.largest, per_s) + SHARED_BURST } else { 0 };
        let wait = totals.shared.level(totals.now).saturating_sub(SHARED_BURST + reserve);
        self.allowance_wait(totals, usage, amount).map_or(wait, |own| own.min(wait))
    }

    /// Charges the allowance if it covers `amount`, and otherwise the shared bucket.
    fn charge(&self, totals: &mut Totals, usage: &mut Usage, amount: u64, per_s: u64) {
        let (now, time) = (totals.now, duration(amount, per_s));
        if self.is_covered(totals, *usage, amount) {
            usage.allowance.add(totals.allowance_now, duration(amount, self.allowance_per_s));
            totals.allowances.add(now, time);
            totals.allowances.0 = totals.allowances.0.min(now + LONGEST_CONGESTION);
        } else {
            usage.shared.add(now, time.saturating_mul(RESERVE_SHARES));
            usage.shared.0 = usage.shared.0.min(now + LONGEST_MEMORY);
            totals.shared.add(now, time);
        }
    }
}

/// One ledger's rate limits, and how much of them is in use.
#[derive(Clone)]
pub struct RateLimiter {
    rates: SharedRates,
    pub(crate) sponsors: Sponsors,
    bytes: Totals,
    fuel: Totals,
    /// Bytes and fuel, for the sponsors that have anything in a bucket. Nothing depends on its order.
    usage: HashMap<AccountId, (Usage, Usage)>,
}

impl RateLimiter {
    pub(crate) fn new(rates: SharedRates, sponsors: Sponsors) -> Self {
        let (bytes, fuel, usage) = Default::default();
        Self { rates, sponsors, bytes, fuel, usage }
    }

    /// The time that a block counts for. While the ledger's time stands still, as it does after fast
    /// clocks were corrected, blocks still count for something, so that the ledger goes on.
    pub fn block_duration_ms(parent_time_ms: u64, time_ms: u64) -> u64 {
        if time_ms > parent_time_ms { time_ms - parent_time_ms } else { 10 }
    }

    /// Lets time pass.
    pub fn advance(&mut self, ms: u64) {
        let elapsed = ms.saturating_mul(MILLISECOND).min(LONGEST_MEMORY);
        self.bytes.advance(elapsed);
        self.fuel.advance(elapsed);
        self.usage.retain(|_, it| self.bytes.remembers(&it.0) || self.fuel.remembers(&it.1));
        self.usage.shrink_to(4 * self.usage.len() + 1024);
    }

    /// Learns of the accounts that have been opened since this copy was made.
    pub fn learn_accounts(&mut self, from: &Self) {
        self.sponsors = from.sponsors.clone();
    }

    /// Whose allowance each account uses.
    pub fn sponsors(&self) -> &Sponsors {
        &self.sponsors
    }

    fn usage(&self, transaction: &Transaction) -> (Usage, Usage) {
        self.usage.get(&self.sponsors.of(transaction.account())).copied().unwrap_or_default()
    }

    /// Whether the transaction fits in its sponsor's own allowance of bytes.
    pub(crate) fn is_within_allowance(&self, transaction: &Transaction) -> bool {
        BYTES.is_covered(&self.bytes, self.usage(transaction).0, transaction.cost().bytes)
    }

    /// Whether the transaction is too large for any allowance.
    pub fn is_large(transaction: &Transaction) -> bool {
        transaction.cost().bytes > BYTES.allowance_burst
    }

    /// Whether it is large, and not the occasional single message for which the reserve is kept.
    pub fn is_bulk(&self, transaction: &Transaction) -> bool {
        let is_occasional = || {
            let (usage, bytes) = (self.usage(transaction).0, transaction.cost().bytes);
            transaction.orders().len() <= 1 && BYTES.may_use_reserve(&self.bytes, usage, bytes)
        };
        Self::is_large(transaction) && !is_occasional()
    }

    /// Whether the transaction is within the limits now. This reads a few numbers and changes nothing,
    /// so it is safe to call before the signature is checked.
    pub fn check(&self, transaction: &Transaction) -> Result<(), OverLimit> {
        let ((bytes, fuel), cost) = (self.usage(transaction), transaction.cost());
        let SharedRates { bytes_per_s, fuel_per_s } = self.rates;
        let for_bytes = BYTES.wait(&self.bytes, bytes, cost.bytes, bytes_per_s);
        let for_fuel = FUEL.wait(&self.fuel, fuel, cost.fuel, fuel_per_s);
        let limit = match for_fuel > for_bytes {
            true => Limit::Fuel { per_s: fuel_per_s },
            false => Limit::Bytes { per_s: bytes_per_s },
        };
        match for_bytes.max(for_fuel) {
            0 => Ok(()),
            wait => Err(OverLimit { limit, retry_after_ms: wait.div_ceil(MILLISECOND) }),
        }
    }

    /// Counts the transaction if it is within the limits. Assumes that its account has signed it.
    pub fn admit(&mut self, transaction: &Transaction) -> Result<(), OverLimit> {
        self.check(transaction)?;
        self.charge(transaction.account(), transaction.cost());
        Ok(())
    }

    pub(crate) fn charge(&mut self, account: AccountId, cost: &Cost) {
        let (bytes, fuel) = self.usage.entry(self.sponsors.of(account)).or_default();
        BYTES.charge(&mut self.bytes, bytes, cost.bytes, self.rates.bytes_per_s);
        FUEL.charge(&mut self.fuel, fuel, cost.fuel, self.rates.fuel_per_s);
    }

    pub(crate) fn save(&self, out: &mut Vec<u8>) {
        let mut usage = Vec::from_iter(&self.usage);
        usage.sort_unstable_by_key(|(sponsor, _)| **sponsor);
        (self.bytes, self.fuel, usage).encode(out);
        Vec::from_iter(self.sponsors.iter()).encode(out);
    }

    /// Reads what [`save`](Self::save) wrote into a new limiter.
    pub(crate) fn load(mut self, reader: &mut Reader) -> Result<Self, Malformed> {
        let (bytes, fuel, usage): (Totals, Totals, Vec<_>) = reader.read()?;
        if [bytes, fuel].iter().any(|it| it.now.max(it.allowance_now) > u64::MAX / 2) {
            return Err(Malformed::Invalid("rate limiter"));
        }
        reader.read::<Vec<_>>()?.into_iter().for_each(|sponsor| self.sponsors.push(sponsor));
        Ok(Self { bytes, fuel, usage: usage.into_iter().collect(), ..self })
    }
}
