//! The position, cap, rate limit and held transfers for one source and asset.
//! The rate limit is a token bucket.

use std::collections::VecDeque;
use std::sync::Arc;

use tidewater_proof::{Bytes, Digest, MAX_LIMIT, Rate, Sequence, canonical};

/// A transfer or refund that has taken its number and has not been credited.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HeldTransfer {
    /// Its number on the lane.
    pub sequence: Sequence,
    /// The leaf hash of its message.
    pub leaf: Digest,
    /// Its asset.
    pub asset: u16,
    /// Its amount.
    pub amount: u128,
    /// Whether it is a refund, which cannot be returned.
    pub is_refund: bool,
    /// The last block time at which it may be credited.
    pub expires_ms: Option<u64>,
    /// What the ledger needs in order to credit or return it.
    pub data: Bytes,
}

canonical!(struct HeldTransfer { sequence, leaf, asset, amount, is_refund, expires_ms, data });

/// The limits for one source and asset.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AssetLimits {
    position: i128,
    cap: u128,
    rate: Rate,
    /// What the rate limit allows now.
    available: u128,
    /// The part of a unit that has been replenished, in units of 1 / `rate.period_ms`.
    remainder: u32,
    /// Oldest first. Clones share it.
    held: Arc<VecDeque<HeldTransfer>>,
}

canonical!(struct AssetLimits { position, cap, rate, available, remainder, held });

impl AssetLimits {
    pub(super) fn new(cap: u128, rate: Rate) -> Self {
        Self { position: 0, cap, rate, available: rate.amount, remainder: 0, held: Arc::default() }
    }

    pub(super) fn is_valid(&self) -> bool {
        self.cap <= MAX_LIMIT && self.rate.is_valid()
    }

    /// All that was credited from the source, less all that was debited here and sent to it.
    pub fn position(&self) -> i128 {
        self.position
    }

    /// The highest position that a credit may lead to.
    pub fn cap(&self) -> u128 {
        self.cap
    }

    /// The rate limit.
    pub fn rate(&self) -> Rate {
        self.rate
    }

    /// What the rate limit allows now.
    pub fn available(&self) -> u128 {
        self.available
    }

    /// The held transfers, oldest first.
    pub fn held(&self) -> &VecDeque<HeldTransfer> {
        &self.held
    }

    /// Whether crediting `amount` would keep within both the rate limit and the cap.
    #[inline]
    pub(super) fn allows(&self, amount: u128) -> bool {
        // An amount within the rate limit is below 2^96, so neither conversion loses anything.
        amount <= self.available && self.position.saturating_add(amount as i128) <= self.cap as i128
    }

    /// Assumes that the limits [allow](Self::allows) `amount`.
    #[inline]
    pub(super) fn record_credit(&mut self, amount: u128) {
        self.available -= amount;
        self.position += amount as i128;
    }

    pub(super) fn record_debit(&mut self, amount: u128) {
        self.position = self.position.saturating_sub_unsigned(amount);
    }

    pub(super) fn replenish(&mut self, elapsed_ms: u64) {
        if self.available < self.rate.amount {
            let period = u128::from(self.rate.period_ms);
            let gained =
                self.rate.amount * period.min(elapsed_ms.into()) + u128::from(self.remainder);
            self.available = self.rate.amount.min(self.available + gained / period);
            self.remainder = (gained % period) as u32;
        }
    }

    /// What has been used of the old rate limit counts against the new one.
    pub(super) fn set(&mut self, cap: u128, rate: Rate) {
        let used = self.rate.amount.saturating_sub(self.available);
        (self.cap, self.rate) = (cap, rate);
        (self.available, self.remainder) = (rate.amount.saturating_sub(used), 0);
    }

    pub(super) fn held_mut(&mut self) -> &mut VecDeque<HeldTransfer> {
        Arc::make_mut(&mut self.held)
    }
}
