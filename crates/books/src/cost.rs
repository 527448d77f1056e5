//! What a transaction counts for against the rate limits. It follows from the transaction alone.

use crate::contracts::{SENT_BYTE, deploy_fuel};
use crate::{Action, Payload};

/// The most fuel that one transaction's calls may have together.
pub const MAX_TRANSACTION_FUEL: u64 = 16_000_000;
/// What a message counts for beside its memo, text or input.
const MESSAGE_BYTES: u64 = 48;
/// What any other action counts for beside its code.
const ACTION_BYTES: u64 = 256;

/// The most work that a transaction can cause, here and on its destinations.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Cost {
    /// The bytes that it sends, and the most that contracts can send in answer.
    pub bytes: u64,
    /// The fuel that it burns or grants.
    pub fuel: u64,
}

impl Cost {
    /// What a transaction that sends messages counts for beside them: its key, signature and receipt.
    pub const ENVELOPE_BYTES: u64 = 128;

    /// The cost of `action`.
    pub fn of(action: &Action) -> Self {
        match action {
            Action::Send(orders) => {
                let (mut bytes, mut fuel) = (Self::ENVELOPE_BYTES, 0);
                for order in orders {
                    let granted = match order.payload {
                        Payload::Call { fuel, .. } => u64::from(fuel),
                        Payload::Transfer { .. } | Payload::Notice { .. } => 0,
                    };
                    bytes += Self::message_bytes(order.payload.data().len() as u64, granted);
                    fuel += granted;
                }
                Self { bytes, fuel }
            }
            Action::Deploy { code } => {
                Self { bytes: ACTION_BYTES + code.len() as u64, fuel: deploy_fuel(code.len()) }
            }
            Action::Open { .. } | Action::Remove { .. } => Self { bytes: ACTION_BYTES, fuel: 0 },
        }
    }

    /// What a message with so many bytes of data and so much fuel counts for.
    pub fn message_bytes(data: u64, fuel: u64) -> u64 {
        MESSAGE_BYTES + data + fuel / SENT_BYTE
    }
}
