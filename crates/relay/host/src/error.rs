//! The reasons why a message is invalid, fails on its source, or fails on its destination.

use tidewater_protocol::{LedgerId, canonical};

use crate::AssetId;

/// Why a message can never be sent, whatever the ledger's state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message is its documentation")]
pub enum InvalidSend {
    #[error("there is no lane from here to ledger {destination}")]
    NoLane { destination: LedgerId },
    #[error("there is no asset {asset}")]
    UnknownAsset { asset: AssetId },
    #[error("an amount must be below 2^96 minor units")]
    AmountTooLarge,
    #[error("the recipient's address is empty")]
    NoRecipient,
    #[error("{found} bytes are too many for a message: the limit is {limit}")]
    TooLarge { found: usize, limit: usize },
    #[error("a call may have {limit} fuel, not {found}")]
    TooMuchFuel { found: u32, limit: u32 },
    #[error(
        "one transaction may cost {limit} bytes on the lane to ledger {destination}, not {found}: split it"
    )]
    TooMuchAtOnce { destination: LedgerId, found: u64, limit: u64 },
}

/// Why valid messages failed on their source. None of them was sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message is its documentation")]
pub enum SendError {
    #[error("the lane to ledger {destination} is full")]
    LaneFull { destination: LedgerId },
    #[error(
        "the cap of ledger {destination} leaves room for only {room} minor units of asset {asset}"
    )]
    OverCap { destination: LedgerId, asset: AssetId, room: u128 },
    #[error("the lane to ledger {destination} is closing or closed")]
    Leaving { destination: LedgerId },
}

/// Why a destination refused a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message is its documentation")]
pub enum MessageError {
    #[error("the body is malformed")]
    Malformed,
    #[error("the message expired")]
    Expired,
    #[error("the recipient is unknown")]
    UnknownRecipient,
    #[error("only a contract takes calls, and it takes no transfers or notices")]
    WrongRecipient,
    #[error("the asset is unknown")]
    UnknownAsset,
    #[error("the recipient's balance would overflow")]
    Overflow,
    #[error("the contract trapped")]
    Trapped,
    #[error("the contract ran out of fuel")]
    OutOfFuel,
    #[error("the transfer would exceed the destination's cap on its source")]
    OverCap,
    #[error(
        "its value could not be credited, so it went to the suspense account, which governors pay out"
    )]
    Suspended,
    #[error("the transfer exceeds what the destination, which is the asset's home, has locked")]
    OverLocked,
    #[error("the message was applied before a recovery, and only that receipt has its outcome")]
    AppliedEarlier,
    #[error("the destination declined the message, as for a closed or blocked account")]
    Declined,
    #[error("the contract's own message found its lane or its budget full: call again later")]
    SendOverLimit,
}

canonical!(enum MessageError {
    0 => Malformed, 1 => Expired, 2 => UnknownRecipient, 3 => WrongRecipient, 4 => UnknownAsset,
    5 => Overflow, 6 => Trapped, 7 => OutOfFuel, 8 => OverCap, 9 => Suspended, 10 => OverLocked,
    12 => AppliedEarlier,
    11 => Declined,
    13 => SendOverLimit,
});
