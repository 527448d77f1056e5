//! What to offer the node for one nonce. It makes no request, and reads no clock.
//!
//! | the transaction | the next offer |
//! | --- | --- |
//! | is in the node's pool | none |
//! | is not in the pool | the same again, or at the market's fees after a refusal |
//! | is passed over by three blocks, or for 30 s | higher fees |
//! | fails three offers, fits no block, or is first in line for two minutes | an empty transaction, which cancels it |
//!
//! No rule reads an error's text. The empty transaction is offered at ever other fees until the nonce is used.

use std::time::Duration;

use tokio::time::Instant;

use crate::transaction::Fees;

/// The least time between two offers of a transaction that is missing or refused.
pub(super) const RETRY_INTERVAL: Duration = Duration::from_secs(1);
const PATIENCE_BLOCKS: u64 = 3;
const PATIENCE: Duration = Duration::from_secs(30);
const MAX_FAILURES: u32 = 3;
const LIFETIME: Duration = Duration::from_secs(120);
/// A cancellation doubles the market's fees up to so many times, since what it replaces may have any.
const MAX_DOUBLINGS: u32 = 6;

/// What the node shows now.
#[derive(Clone, Copy)]
pub(super) struct View {
    pub market: Fees,
    pub block_gas: u64,
    /// Whether its pool has a transaction with this nonce, and with each before it.
    pub is_pooled: bool,
    /// Whether every earlier nonce is used.
    pub is_first: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Offer {
    Wanted(Fees),
    Empty(Fees),
}

/// How the node met an offer.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Answer {
    Taken,
    Refused,
    Unknown,
}

#[derive(Clone, Copy)]
enum Goal {
    Mine {
        gas: u64,
    },
    /// It has the fees of what it replaces, if those are known, and counts the empty transactions offered.
    Cancel {
        rival: Fees,
        offers: u32,
    },
}

pub(super) struct Slot {
    goal: Goal,
    /// The fees of the last offer that was not refused, when that was first made, and the blocks since.
    fees: Fees,
    priced_at: Instant,
    blocks: u64,
    /// When the node is next worth asking.
    due_at: Instant,
    last_answer: Answer,
    /// How many offers in a row were not taken.
    failures: u32,
    was_taken: bool,
    first_since: Option<Instant>,
}

impl Slot {
    /// The slot of a transaction whose first offer was not refused.
    pub fn new(gas: u64, fees: Fees, answer: Answer, now: Instant) -> Self {
        let was_taken = answer == Answer::Taken;
        Self {
            goal: Goal::Mine { gas },
            fees,
            priced_at: now,
            blocks: 0,
            due_at: now + RETRY_INTERVAL,
            last_answer: answer,
            failures: u32::from(!was_taken),
            was_taken,
            first_since: None,
        }
    }

    /// The slot of an earlier process's transaction, which gets the usual time before it is cancelled.
    pub fn inherited(now: Instant) -> Self {
        Self {
            goal: Goal::Cancel { rival: Fees::default(), offers: 0 },
            ..Self::new(0, Fees::default(), Answer::Taken, now)
        }
    }

    pub fn on_block(&mut self, now: Instant) {
        self.blocks += 1;
        if self.blocks == PATIENCE_BLOCKS {
            self.due_at = now;
        }
    }

    pub fn is_due(&self, now: Instant) -> bool {
        now >= self.due_at
    }

    fn is_passed_over(&self, now: Instant) -> bool {
        self.blocks >= PATIENCE_BLOCKS || now >= self.priced_at + PATIENCE
    }

    pub fn next_offer(&mut self, view: View, now: Instant) -> Option<Offer> {
        if view.is_first {
            self.first_since.get_or_insert(now);
        }
        if !self.is_due(now) {
            return None;
        }
        self.due_at = now + RETRY_INTERVAL;
        let is_passed_over = self.is_passed_over(now);
        match self.goal {
            Goal::Mine { gas } if gas > view.block_gas || self.is_hopeless(now) => {
                Some(self.cancel(self.fees, 0, view.market))
            }
            Goal::Mine { .. } => {
                let fees = if !view.is_pooled && self.last_answer == Answer::Refused {
                    view.market
                } else if is_passed_over {
                    self.fees.raised(view.market)
                } else {
                    self.fees
                };
                (!view.is_pooled || fees != self.fees).then_some(Offer::Wanted(fees))
            }
            Goal::Cancel { rival, offers } => {
                let is_waiting = view.is_pooled && self.last_answer == Answer::Taken;
                (is_passed_over || !is_waiting).then(|| self.cancel(rival, offers, view.market))
            }
        }
    }

    fn is_hopeless(&self, now: Instant) -> bool {
        // A node that hides its pool refuses the repeat of a transaction that it will mine.
        let is_refused =
            self.failures >= MAX_FAILURES && (!self.was_taken || self.is_passed_over(now));
        is_refused || self.first_since.is_some_and(|it| now >= it + LIFETIME)
    }

    fn cancel(&mut self, rival: Fees, offers: u32, market: Fees) -> Offer {
        self.goal = Goal::Cancel { rival, offers: offers.wrapping_add(1) };
        Offer::Empty(match offers % (MAX_DOUBLINGS + 2) {
            doublings @ ..=MAX_DOUBLINGS => market.times(1 << doublings),
            _ => rival.outbid(market),
        })
    }

    pub fn on_answer(&mut self, offer: Offer, answer: Answer, now: Instant) {
        let (Offer::Wanted(fees) | Offer::Empty(fees)) = offer;
        let is_taken = answer == Answer::Taken;
        if answer != Answer::Refused
            && (fees != self.fees || (is_taken && self.is_passed_over(now)))
        {
            (self.fees, self.priced_at, self.blocks) = (fees, now, 0);
        }
        self.last_answer = answer;
        self.failures = if is_taken { 0 } else { self.failures.saturating_add(1) };
        self.was_taken |= is_taken;
    }
}

#[cfg(test)]
mod tests {
    use super::Answer::{Refused, Taken, Unknown};
    use super::Offer::{Empty, Wanted};
    use super::*;

    const MARKET: Fees = Fees { max: 800, tip: 8 };
    const POOLED: View = View { market: MARKET, block_gas: 100, is_pooled: true, is_first: true };
    const LOST: View = View { is_pooled: false, ..POOLED };

    struct Trial(Slot, Instant);

    impl Trial {
        fn new(fees: Fees, answer: Answer) -> Self {
            let now = Instant::now();
            Self(Slot::new(100, fees, answer, now), now)
        }

        /// The offer a second later, which gets `answer`.
        fn step(&mut self, view: View, answer: Answer) -> Option<Offer> {
            self.1 += RETRY_INTERVAL;
            let offer = self.0.next_offer(view, self.1)?;
            self.0.on_answer(offer, answer, self.1);
            Some(offer)
        }
    }

    #[test]
    fn a_lost_transaction_is_offered_again_without_any_block() {
        for first in [Taken, Unknown] {
            let mut trial = Trial::new(MARKET, first);
            assert_eq!(trial.step(LOST, Taken), Some(Wanted(MARKET)));
            assert_eq!(trial.step(POOLED, Taken), None);
        }
    }

    #[test]
    fn fees_come_down_after_a_refusal() {
        let mut trial = Trial::new(MARKET.times(100), Taken);
        assert_eq!(trial.step(LOST, Refused), Some(Wanted(MARKET.times(100))));
        assert_eq!(trial.step(LOST, Taken), Some(Wanted(MARKET)));
    }

    #[test]
    fn a_transaction_that_never_arrives_or_fits_no_block_gives_up_its_nonce() {
        let mut trial = Trial::new(MARKET, Unknown);
        let offers = [(); 3].map(|()| trial.step(LOST, Unknown));
        assert_eq!(offers, [Wanted(MARKET), Wanted(MARKET), Empty(MARKET)].map(Some));
        let smaller = View { block_gas: 99, ..POOLED };
        assert_eq!(Trial::new(MARKET, Taken).step(smaller, Taken), Some(Empty(MARKET)));
    }

    #[test]
    fn a_transaction_that_is_never_mined_is_outbid_and_then_cancelled_by_the_clock() {
        let mut trial = Trial::new(MARKET, Taken);
        let offers = (0..=LIFETIME.as_secs()).filter_map(|_| trial.step(POOLED, Taken));
        let offers = Vec::from_iter(offers);
        assert_eq!(offers[0], Wanted(MARKET.raised(MARKET)));
        assert_eq!(offers.last(), Some(&Empty(MARKET)));

        let (mut later, behind) = (Trial::new(MARKET, Taken), View { is_first: false, ..POOLED });
        assert!((0..1000).all(|_| !matches!(later.step(behind, Taken), Some(Empty(_)))));
    }

    #[test]
    fn a_refused_cancellation_tries_every_price_and_begins_again() {
        let (peak, smaller) = (MARKET.times(1000), View { block_gas: 0, ..POOLED });
        let mut trial = Trial::new(peak, Taken);
        let offers = [(); 9].map(|()| trial.step(smaller, Refused).unwrap());
        assert_eq!(offers[6..], [MARKET.times(64), peak.outbid(MARKET), MARKET].map(Empty));
    }

    #[test]
    fn a_halted_chain_does_not_raise_the_fees_without_a_bound() {
        let mut trial = Trial::new(MARKET, Taken);
        for offer in (0..100_000).filter_map(|_| trial.step(POOLED, Taken)) {
            let (Wanted(fees) | Empty(fees)) = offer;
            assert!(fees.max <= 64 * MARKET.max && fees.tip <= 64 * MARKET.tip);
        }
    }

    #[test]
    fn a_node_that_hides_its_pool_has_the_usual_time_to_mine() {
        let mut trial = Trial::new(MARKET, Taken);
        assert!((1..PATIENCE.as_secs()).all(|_| trial.step(LOST, Refused) == Some(Wanted(MARKET))));
    }
}
