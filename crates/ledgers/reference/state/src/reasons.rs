//! The three ways to hear no: at the door, in the source's books, and in the destination's.

use tidewater_protocol::{LedgerId, canonical};

use crate::{AccountId, Asset, budget::OverLimit};

/// Why a transaction cannot enter a block. Its nonce stays as it was, and no entry is made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message is its documentation")]
pub enum InvalidTransaction {
    #[error("it is for ledger {found}, and this is ledger {expected}")]
    WrongLedger { found: LedgerId, expected: LedgerId },
    #[error("there is no account {account}")]
    UnknownAccount { account: AccountId },
    #[error("that is not the key of account {account}")]
    WrongKey { account: AccountId },
    #[error("nonce {nonce} is used")]
    NonceUsed { nonce: u64 },
    #[error("it sends no message")]
    Empty,
    #[error("there is no lane from here to ledger {destination}")]
    NoLane { destination: LedgerId },
    #[error("there is no asset {asset}")]
    UnknownAsset { asset: Asset },
    #[error("{found} bytes are too many for a message or a contract: the limit is {limit}")]
    TooLarge { found: usize, limit: usize },
    #[error("a call may have {limit} fuel, not {found}")]
    TooMuchFuel { found: u32, limit: u32 },
    #[error("a transaction's calls may have {limit} fuel together, not {found}: split it")]
    TooMuchTotalFuel { found: u64, limit: u64 },
    /// Unlike the others, this passes with time.
    #[error(transparent)]
    OverLimit(#[from] OverLimit),
}

/// Why a transaction in a final block did nothing but use up its nonce.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message is its documentation")]
pub enum ExecutionError {
    #[error("the account holds only {balance} of asset {asset}")]
    Overdraft { asset: Asset, balance: u64 },
    #[error("the lane to ledger {destination} is full: send again later, under a new nonce")]
    LaneFull { destination: LedgerId },
    #[error("the code is not a valid contract")]
    InvalidContract,
    #[error(
        "it needs {needed} bytes of state, and {free} are left of the quota: remove a contract, or ask the ledger's governors for more"
    )]
    OverQuota { needed: u64, free: u64 },
    #[error("this account has deployed no such contract")]
    NotOwner,
    #[error(
        "the cap of ledger {destination} leaves room for only {room} of asset {asset}: send less \
         under a new nonce, or wait until value comes back or that ledger's governors raise the cap"
    )]
    OverCap { destination: LedgerId, asset: Asset, room: u64 },
    #[error("its deadline had passed")]
    DeadlinePassed,
}

canonical!(enum ExecutionError {
    0 => Overdraft { asset, balance }, 1 => LaneFull { destination }, 2 => InvalidContract,
    3 => OverCap { destination, asset, room }, 4 => OverQuota { needed, free }, 5 => NotOwner,
    6 => DeadlinePassed,
});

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
        "the refund is over a cap, so it went to the suspense account, which governors pay out"
    )]
    Suspended,
}

canonical!(enum MessageError {
    0 => Malformed, 1 => Expired, 2 => UnknownRecipient, 3 => WrongRecipient, 4 => UnknownAsset,
    5 => Overflow, 6 => Trapped, 7 => OutOfFuel, 8 => OverCap, 9 => Suspended,
});
