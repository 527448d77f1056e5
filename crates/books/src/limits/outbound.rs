//! How an honest source keeps within a destination's rate limit, and shares it among its senders.
//!
//! The source uses fixed windows, each a quarter of the period long, with a budget of an eighth of
//! the amount. That is half of the rate, in bursts of at most a quarter of the amount. The rest is
//! left for refunds, which cannot be refused, and for messages that a delay has bunched together.
//!
//! A window's budget is shared by a dynamic threshold (Choudhury and Hahne, 1998): a sender may use
//! `budget * free^3 / 2`, where `free` is the fraction that the other senders have left. With the
//! cube, n greedy senders in turn leave about `1 / sqrt(n)` of the budget, instead of `2^-n`.

use std::collections::BTreeMap;

use tidewater_proof::{Rate, canonical};

/// How many senders' usage is remembered. Beyond it, the lighter half are forgotten.
const MAX_SENDERS: usize = 4096;
/// Senders are not counted until one part in so many of the budget is used, so that a lane far below
/// its limit keeps no state for them.
const UNCOUNTED_PART: u128 = 16;
/// The precision of `free`.
const FRACTION_BITS: u32 = 24;

/// What has been sent of one asset to one destination in the current window.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OutboundRate {
    rate: Rate,
    window_start_ms: u64,
    sent: u128,
    by_sender: BTreeMap<u64, u128>,
}

canonical!(struct OutboundRate { rate, window_start_ms, sent, by_sender });

impl OutboundRate {
    pub(super) fn new(rate: Rate) -> Self {
        Self { rate, window_start_ms: 0, sent: 0, by_sender: BTreeMap::new() }
    }

    /// The destination's rate limit, as it last announced it.
    pub fn rate(&self) -> Rate {
        self.rate
    }

    /// The most that `sender` may send now.
    pub fn allowance(&self, sender: u64) -> u128 {
        let (budget, own) = (self.budget(), self.by_sender.get(&sender).copied().unwrap_or(0));
        let left_by_others = budget.saturating_sub(self.sent.saturating_sub(own));
        let free = (left_by_others << FRACTION_BITS).checked_div(budget).unwrap_or(0);
        let share = (((left_by_others * free) >> FRACTION_BITS) * free) >> (FRACTION_BITS + 1);
        share.saturating_sub(own)
    }

    fn budget(&self) -> u128 {
        self.rate.amount / 8
    }

    pub(super) fn set_rate(&mut self, rate: Rate) {
        self.rate = rate;
    }

    pub(super) fn advance(&mut self, time_ms: u64) {
        if time_ms.saturating_sub(self.window_start_ms) >= self.rate.period_ms.div_ceil(4).into() {
            *self = Self { window_start_ms: time_ms, ..Self::new(self.rate) };
        }
    }

    /// Assumes that `amount` is within the sender's [`allowance`](Self::allowance).
    pub(super) fn record(&mut self, sender: u64, amount: u128) {
        self.sent += amount;
        if self.sent > self.budget() / UNCOUNTED_PART {
            *self.by_sender.entry(sender).or_default() += amount;
        }
        if self.by_sender.len() > MAX_SENDERS {
            let mut senders = Vec::from_iter(std::mem::take(&mut self.by_sender));
            senders.sort_by_key(|&(_, sent)| sent);
            self.by_sender.extend(senders.split_off(MAX_SENDERS / 2));
        }
    }
}
