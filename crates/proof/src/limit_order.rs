//! A destination's limits on one inbound lane, and the signed orders by which its own governors
//! change them. The orders for a lane are numbered, so each takes effect at most once.

use alloc::vec::Vec;
use core::ops::Range;

use crate::genesis::verify_quorum;
use crate::{
    Digest, Encode, Genesis, Lane, MAX_MEMBERS, NetworkId, Refusal, Sequence, Signature,
    SigningKey, canonical,
};

/// The largest cap or rate. Multiplied by a period, it still fits in 128 bits.
pub const MAX_LIMIT: u128 = (1 << 96) - 1;

/// A rate limit on value: `amount` at once, replenished evenly over `period_ms`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Rate {
    /// The most that is credited at once, and the most that is replenished in one period.
    pub amount: u128,
    /// The period, in milliseconds of block time.
    pub period_ms: u32,
}

canonical!(struct Rate { amount, period_ms });

impl Rate {
    /// Whether the period is positive and the amount is at most [`MAX_LIMIT`].
    pub fn is_valid(&self) -> bool {
        self.period_ms > 0 && self.amount <= MAX_LIMIT
    }
}

/// Why a lane takes no messages for now.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message is its documentation")]
pub enum Pause {
    #[error("the destination's governors have paused it")]
    Governors,
    #[error("its list of held transfers is full")]
    HeldListFull,
    #[error(
        "it was frozen or recovered while transfers were held, which the governors must review"
    )]
    Review,
    #[error("its source has not acknowledged the refunds that it caused")]
    UnacknowledgedRefunds,
    #[error("its source has sent more bytes than its rate allows")]
    TrafficLimit,
}

canonical!(enum Pause {
    0 => Governors, 1 => HeldListFull, 2 => Review, 3 => UnacknowledgedRefunds, 4 => TrafficLimit,
});

impl Pause {
    /// Every cause, by its tag.
    pub const ALL: [Self; 5] = [
        Self::Governors,
        Self::HeldListFull,
        Self::Review,
        Self::UnacknowledgedRefunds,
        Self::TrafficLimit,
    ];
}

/// What a [`LimitOrder`] does.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LimitChange {
    /// Sets one asset's limits.
    Set {
        /// The asset.
        asset: u16,
        /// The highest position that a credit may lead to.
        cap: u128,
        /// How fast value may be credited.
        rate: Rate,
    },
    /// Stops applying the lane's messages and releasing its held transfers.
    Pause,
    /// Ends a pause.
    Resume,
    /// Returns the held transfers with these numbers to their senders. Held refunds stay held.
    Cancel(Range<Sequence>),
    /// Drops the held transfers and refunds with these numbers, and returns nothing: for forgeries.
    Discard(Range<Sequence>),
}

canonical!(enum LimitChange {
    0 => Set { asset, cap, rate }, 1 => Pause, 2 => Resume, 3 => Cancel(sequences),
    4 => Discard(sequences),
});

/// An order of the governors of `lane.destination`. The lane's source has no say in it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LimitOrder {
    /// The inbound lane.
    pub lane: Lane,
    /// How many orders for this lane came before it.
    pub number: u64,
    /// What it does.
    pub change: LimitChange,
    /// The destination's governors' indices, ascending, and their signatures.
    pub approvals: Vec<(u16, Signature)>,
}

canonical!(struct LimitOrder { lane, number, change, approvals <= MAX_MEMBERS });

impl LimitOrder {
    /// An order that nobody has approved yet.
    pub fn new(lane: Lane, number: u64, change: LimitChange) -> Self {
        Self { lane, number, change, approvals: Vec::new() }
    }

    /// What a governor signs.
    pub fn digest(&self, network: NetworkId) -> Digest {
        let order = (network, self.lane, self.number, &self.change);
        Digest::tagged("tidewater/limit-order/1", &order.to_bytes())
    }

    /// Adds the approval of the destination's governor number `index`.
    pub fn approve(&mut self, network: NetworkId, index: u16, key: &SigningKey) {
        self.approvals.retain(|(other, _)| *other != index);
        self.approvals.push((index, key.sign_digest(&self.digest(network))));
        self.approvals.sort();
    }

    /// Checks that a quorum of the destination's governors approved.
    pub fn verify(&self, genesis: &Genesis) -> Result<(), Refusal> {
        let keys = genesis.ledger(self.lane.destination)?;
        let needed = keys.governor_quorum.max(2).into();
        verify_quorum(&keys.governors, needed, &self.digest(genesis.network), &self.approvals)
    }
}
