//! The cost of a message, in bytes and fuel. Source and destination use this same function.

use std::ops::{Add, AddAssign, Sub};

use tidewater_protocol::{Budget, canonical};

/// A message's fixed overhead: its fields, its Merkle leaf and its receipt.
pub(crate) const MESSAGE_BYTES: u64 = 192;
/// The fuel that a destination must charge for each byte of a reply, so that a call's fuel bounds
/// its reply's size.
pub const REPLY_BYTE_FUEL: u64 = 16;

/// An amount of work.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Cost {
    /// Bytes to carry and store.
    pub bytes: u64,
    /// Units of computation.
    pub fuel: u64,
}

canonical!(struct Cost { bytes, fuel });

impl Cost {
    /// The most that one transaction may cost on one lane. Every budget admits a burst of this
    /// size.
    pub const LARGEST: Self = Self { bytes: 6 << 20, fuel: 16_000_000 };

    /// The cost that `budget` allows in this many seconds.
    pub fn of_seconds(budget: Budget, seconds: u64) -> Self {
        Self { bytes: budget.bytes_per_s * seconds, fuel: budget.fuel_per_s * seconds }
    }

    /// Whether the bytes or the fuel exceed those of `limit`.
    pub fn exceeds(self, limit: Self) -> bool {
        self.bytes > limit.bytes || self.fuel > limit.fuel
    }

    /// This cost times `numerator / denominator`, rounded down.
    #[inline]
    pub(crate) fn scaled(self, numerator: u64, denominator: u64) -> Self {
        let scale = |it: u64| {
            let exact = u128::from(it) * u128::from(numerator) / u128::from(denominator);
            u64::try_from(exact).unwrap_or(u64::MAX)
        };
        Self { bytes: scale(self.bytes), fuel: scale(self.fuel) }
    }

    /// The lesser bytes and the lesser fuel.
    pub(crate) fn min(self, other: Self) -> Self {
        Self { bytes: self.bytes.min(other.bytes), fuel: self.fuel.min(other.fuel) }
    }

    /// The greater bytes and the greater fuel.
    pub(crate) fn max(self, other: Self) -> Self {
        Self { bytes: self.bytes.max(other.bytes), fuel: self.fuel.max(other.fuel) }
    }
}

impl Sub for Cost {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        let bytes = self.bytes.saturating_sub(other.bytes);
        Self { bytes, fuel: self.fuel.saturating_sub(other.fuel) }
    }
}

impl Add for Cost {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        let bytes = self.bytes.saturating_add(other.bytes);
        Self { bytes, fuel: self.fuel.saturating_add(other.fuel) }
    }
}

impl AddAssign for Cost {
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

/// The one message that a destination may send back free of charge, because the original paid for
/// it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Response {
    /// No response.
    None,
    /// A refusal, which has no data.
    Refusal,
    /// A refusal, or a reply, whose cost includes its own refusal. The call's fuel pays for the
    /// reply's data, and the reply inherits the fuel that is left.
    Reply,
}

/// The cost of a message and of its possible response.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct MessageCost {
    /// The charge against the lane's budget, including the response.
    pub total: Cost,
    /// The most that the response can cost on the reverse lane.
    pub response: Cost,
}

impl MessageCost {
    /// The cost of a message that carries `data` bytes and grants `fuel`.
    #[inline]
    pub fn new(data: u64, fuel: u64, response: Response) -> Self {
        let response = match response {
            Response::None => Cost::default(),
            Response::Refusal => Cost { bytes: MESSAGE_BYTES, fuel: 0 },
            Response::Reply => Cost { bytes: 2 * MESSAGE_BYTES + fuel / REPLY_BYTE_FUEL, fuel },
        };
        Self { total: Cost { bytes: MESSAGE_BYTES + data + response.bytes, fuel }, response }
    }
}

impl AddAssign for MessageCost {
    fn add_assign(&mut self, other: Self) {
        self.total += other.total;
        self.response += other.response;
    }
}
