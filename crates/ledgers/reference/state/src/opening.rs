//! The accounts with which the successor of an ended ledger opens (docs/operating/succession.md).

use tidewater_protocol::{AssetId, Digest, VerifyingKey, canonical};

use crate::{AccountAddress, AccountId};

/// The name of a successor's suspense account.
pub const SUSPENSE_ACCOUNT: &str = "suspense";

/// An account that the ended ledger had opened after its genesis, or the successor's suspense account.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CarriedAccount {
    /// Its number.
    pub number: AccountId,
    /// Its key. A contract has none, and keeps nothing but its number.
    pub key: Option<VerifyingKey>,
    /// The genesis account whose quota it uses.
    pub sponsor: AccountId,
}

canonical!(struct CarriedAccount { number, key, sponsor });

/// A successor's part of genesis. Its genesis accounts have the ended ledger's keys.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Opening {
    /// The digest of the succession's file.
    pub file: Digest,
    /// The accounts that follow the genesis accounts and contracts. The last is the suspense account.
    pub accounts: Vec<CarriedAccount>,
    /// The accounts' names.
    pub names: Vec<(AccountAddress, u64)>,
    /// The balances that are not 0.
    pub balances: Vec<(AccountId, AssetId, u128)>,
    /// What the suspense account lacks. It can spend only what it receives beyond that.
    pub deficits: Vec<(AssetId, u128)>,
}

canonical!(struct Opening { file, accounts, names, balances, deficits });

impl Opening {
    /// The suspense account's number.
    pub fn suspense_account(&self) -> Option<AccountId> {
        self.accounts.last().map(|it| it.number)
    }
}
