//! The interface through which a [`Host`](crate::Host) asks its ledger to apply a message.
//!
//! The host decides order, trimming, expiry, caps, refunds and budgets. The ledger supplies only
//! the effects. Every method must be deterministic, and one that fails must change nothing.
//!
//! The methods are synchronous. A ledger that learns of failures only when it commits a batch can
//! execute the block on a clone of the host, and execute it again with those failures.

use bytes::Bytes;
use tidewater_protocol::{LedgerId, LimitChange, MessageId, VerifyError};

use crate::{AccountAddress, AccountId, AssetId, Body, Credit, MessageError};

/// A ledger's accounts and contracts, as the relay sees them.
pub trait Ledger {
    /// The uncommitted writes of a contract call.
    type Writes;

    /// The kind of recipient that has this `address`. `None` if there is none.
    fn recipient(&self, address: &[u8]) -> Option<Recipient>;

    /// Notes that `amount` of a claim of `claimant` has been credited to `to`. A ledger whose restore lost
    /// that account takes what the account owes from it.
    fn on_pay_out(&mut self, _claimant: &[u8], _to: &[u8], _asset: AssetId, _amount: u128) {}

    /// If a restore has lost the account `to`, lowers its debt by a checked pay-out of `amount`, and
    /// returns true. Nobody is then credited.
    fn repay_lost_debt(&mut self, _to: &[u8], _asset: AssetId, _amount: u128) -> bool {
        false
    }

    /// If a restore may have lost the account with this `address`: whether it owes any `asset` for the
    /// payments that it made meanwhile.
    fn lost_account_owes(&self, _address: &[u8], _asset: AssetId) -> Option<bool> {
        None
    }

    /// The sponsor whose share of a budget a contract uses.
    fn sponsor(&self, contract: &[u8]) -> AccountId;

    /// Decides on a transfer, a refund or a notice for an account, once the host's own checks have
    /// passed. [`credit`](Self::credit) or [`store_notice`](Self::store_notice) follows.
    fn accept(&mut self, _id: MessageId, _body: &Body) -> Result<(), MessageError> {
        Ok(())
    }

    /// Adds `amount` to a balance, by releasing it if this ledger is the asset's home, and otherwise
    /// by minting it. The account and the asset exist, and the limits allow it.
    ///
    /// On an error, the host refunds a transfer, and puts a refund in the suspense account.
    fn credit(&mut self, to: &[u8], asset: AssetId, amount: u128) -> Result<(), MessageError>;

    /// Stores a notice or a reply for its recipient.
    fn store_notice(&mut self, id: MessageId, body: &Body);

    /// Runs a contract without committing its writes. Returns the fuel burned, even on a failure,
    /// which is at most `call.fuel`.
    fn call(&self, call: Call) -> (u32, Result<CallOutput<Self::Writes>, MessageError>);

    /// Commits a call's writes, once the host has sent the call's outgoing message.
    fn commit_call(&mut self, contract: &[u8], writes: Self::Writes);

    /// Checks the part of a governors' order that concerns the ledger's own state. If this accepts
    /// a pay-out, then [`credit`](Self::credit) must accept it too.
    fn check_limit_change(&self, change: &LimitChange) -> Result<(), VerifyError>;

    /// Sets a sponsor's quota of state, as the governors ordered.
    fn set_quota(&mut self, sponsor: AccountId, quota: u64);

    /// Optionally does at once what [`recipient`](Self::recipient), [`accept`](Self::accept) and
    /// [`credit`](Self::credit) would do for a transfer that succeeds. If it returns false, it has changed
    /// nothing, and the host calls those.
    fn credit_account(&mut self, _credit: &Credit) -> bool {
        false
    }

    /// Optionally warms the cache for the credits among the next [`PREFETCH_MESSAGES`](crate::PREFETCH_MESSAGES).
    fn prefetch(&self, _upcoming: &[Option<Credit>]) {}
}

/// The kinds of recipient.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Recipient {
    /// An account, which accepts transfers, notices and replies.
    Account,
    /// A contract, which accepts calls and replies.
    Contract,
}

/// An inbound call or reply for a contract.
#[derive(Clone, Debug)]
pub struct Call<'a> {
    /// The sender's ledger and address.
    pub caller: (LedgerId, &'a [u8]),
    /// The address of the contract to run.
    pub contract: &'a [u8],
    /// The call's input.
    pub input: Bytes,
    /// The most fuel that the call may burn.
    pub fuel: u32,
    /// The block's time.
    pub time_ms: u64,
}

/// The effects of a call that returned. Both take effect, or neither does.
pub struct CallOutput<W> {
    /// The contract's writes.
    pub writes: W,
    /// The message that the contract wants to send.
    pub outgoing: Option<Outgoing>,
}

/// The one message that a call may send. Its data must be short enough for every destination.
#[expect(missing_docs, reason = "each variant's line explains its fields")]
pub enum Outgoing {
    /// A reply to the caller.
    Reply(Vec<u8>),
    /// A call of `contract` on another `ledger`.
    Call { ledger: LedgerId, contract: AccountAddress, input: Vec<u8> },
}
