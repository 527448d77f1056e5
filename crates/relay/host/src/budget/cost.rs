//! What a message costs. Its source and its destination use this one function.

use std::ops::{Add, AddAssign};

use tidewater_protocol::{Budget, canonical};

/// What a message counts for beside its data: its fields, its place in a tree and its receipt.
const MESSAGE_BYTES: u64 = 192;
/// The fuel that a destination must charge for each byte of a reply, so that a call bounds its reply.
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
    /// The most that one indivisible send may cost on one lane. Every budget lets so much out at once.
    pub const LARGEST: Self = Self { bytes: 6 << 20, fuel: 16_000_000 };

    /// What `budget` allows in so many seconds.
    pub fn of_seconds(budget: Budget, seconds: u64) -> Self {
        Self { bytes: budget.bytes_per_s * seconds, fuel: budget.fuel_per_s * seconds }
    }

    /// Whether either part is above that of `limit`.
    pub fn exceeds(self, limit: Self) -> bool {
        self.bytes > limit.bytes || self.fuel > limit.fuel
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

/// The one message that a destination may send back without a budget of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Response {
    /// There is none.
    None,
    /// A refund, which has no data.
    Refund,
    /// A reply, whose data is paid for with the call's fuel, and which has the fuel that is left.
    Reply,
}

/// What a message costs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct MessageCost {
    /// What counts against its lane's budget. It includes the answer.
    pub total: Cost,
    /// The most that the answer can cost on the reverse lane.
    pub response: Cost,
}

impl MessageCost {
    /// The cost of a message with `data` bytes of the sender's choice, which grants `fuel`.
    #[inline]
    pub fn new(data: u64, fuel: u64, response: Response) -> Self {
        let response = match response {
            Response::None => Cost::default(),
            Response::Refund => Cost { bytes: MESSAGE_BYTES, fuel: 0 },
            Response::Reply => Cost { bytes: MESSAGE_BYTES + fuel / REPLY_BYTE_FUEL, fuel },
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
