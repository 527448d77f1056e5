//! The reasons why a transaction is invalid, or fails when it is executed.

use tidewater_host::{InvalidSend, SendError};
use tidewater_protocol::{LedgerId, Register, canonical};

use crate::{AccountId, AssetId, budget::OverLimit};

/// Why a transaction cannot be executed. Its nonce stays unused, and it causes no event.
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
    #[error(
        "cannot tell whether nonce {nonce} was used: the ledger has lost blocks since, and no longer takes it. Check whether the payment was made, and sign anything new with the account's next nonce"
    )]
    NonceInDoubt { nonce: u64 },
    #[error(
        "nonce {nonce} is reserved, and this ledger never takes it. Sign the transaction again with the account's next nonce"
    )]
    NonceReserved { nonce: u64 },
    #[error("its account, a destination or an asset did not exist yet at its deadline")]
    AddedAfterDeadline,
    #[error("it sends no message")]
    Empty,
    #[error(transparent)]
    Send(#[from] InvalidSend),
    #[error("{found} bytes are too many for a contract: the limit is {limit}")]
    CodeTooLarge { found: usize, limit: usize },
    #[error("a transaction's calls may have {limit} fuel together, not {found}: split it")]
    TooMuchTotalFuel { found: u64, limit: u64 },
    /// A temporary limit. Unlike after the other errors, the same transaction may be retried.
    #[error(transparent)]
    OverLimit(#[from] OverLimit),
}

/// Why a transaction failed on the source. It used its nonce and had no other effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message is its documentation")]
pub enum ExecutionError {
    #[error("the account holds only {balance} minor units of asset {asset}")]
    Overdraft { asset: AssetId, balance: u128 },
    #[error("the lane to ledger {destination} is full")]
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
        "the cap of ledger {destination} leaves room for only {room} minor units of asset {asset}"
    )]
    OverCap { destination: LedgerId, asset: AssetId, room: u128 },
    #[error("its deadline had passed")]
    DeadlinePassed,
    #[error("the lane to ledger {destination} is closing or closed")]
    Leaving { destination: LedgerId },
}

canonical!(enum ExecutionError {
    0 => Overdraft { asset, balance }, 1 => LaneFull { destination }, 2 => InvalidContract,
    3 => OverCap { destination, asset, room }, 4 => OverQuota { needed, free }, 5 => NotOwner,
    6 => DeadlinePassed, 7 => Leaving { destination },
});

impl ExecutionError {
    /// The error's message, with names and decimal amounts in place of numbers and minor units.
    pub fn explain(&self, register: &Register) -> String {
        match *self {
            Self::Overdraft { asset, balance } => {
                format!("the account holds only {}", register.money(asset, balance))
            }
            Self::LaneFull { destination } => {
                let name = register.ledger_name(destination);
                format!("the lane to ledger {name} is full: send again later, under a new nonce")
            }
            Self::OverCap { destination, asset, room } => format!(
                "the cap of ledger {} leaves room for only {}: send less under a new nonce, or \
                 wait until value comes back or that ledger's governors raise the cap",
                register.ledger_name(destination),
                register.money(asset, room),
            ),
            Self::Leaving { destination } => {
                let name = register.ledger_name(destination);
                format!("the lane to ledger {name} is closing or closed, and takes nothing more")
            }
            _ => self.to_string(),
        }
    }
}

impl From<SendError> for ExecutionError {
    fn from(error: SendError) -> Self {
        match error {
            SendError::LaneFull { destination } => Self::LaneFull { destination },
            SendError::Leaving { destination } => Self::Leaving { destination },
            SendError::OverCap { destination, asset, room } => {
                Self::OverCap { destination, asset, room }
            }
        }
    }
}
