//! A wallet signs one account's transactions, each with a new nonce.
//!
//! It assumes that nobody else signs for the account. If somebody does, one of two transactions
//! with the same nonce is invalid, even if they ask for the same thing, since each is salted.

use tidewater_ledger_state::{AccountId, Action, Transaction};
use tidewater_protocol::{LedgerId, NetworkId, SigningKey};

use crate::{Error, Salt, salt::SaltedKey};

/// Generates a key with a secure generator that the operating system seeds.
pub fn new_key() -> SigningKey {
    SigningKey::from_seed(rand::random())
}

/// An account with its key and its next nonce.
#[derive(Debug)]
pub struct Wallet {
    /// The network on which the signatures are valid.
    pub network: NetworkId,
    /// The account's ledger.
    pub ledger: LedgerId,
    /// The account.
    pub account: AccountId,
    /// The account's key.
    pub key: SigningKey,
    /// The nonce of the next transaction.
    pub nonce: u64,
}

impl Wallet {
    /// Signs `action`. To retry, send the same transaction again: signing again would pay again.
    pub fn sign(&mut self, action: Action) -> Result<Transaction, Error> {
        self.sign_with_deadline(action, None)
    }

    /// Like [`sign`](Self::sign), with a [deadline](Transaction::deadline_ms) after which the
    /// transaction can only fail.
    pub fn sign_with_deadline(
        &mut self,
        action: Action,
        deadline_ms: Option<u64>,
    ) -> Result<Transaction, Error> {
        let transaction =
            self.sign_exactly(self.nonce, action, deadline_ms, Some(Salt::random()))?;
        self.nonce = self.nonce.wrapping_add(1);
        Ok(transaction)
    }

    /// Signs with a given nonce and salt. The same arguments always give the same transaction.
    pub fn sign_exactly(
        &self,
        nonce: u64,
        action: Action,
        deadline_ms: Option<u64>,
        salt: Option<Salt>,
    ) -> Result<Transaction, Error> {
        let (Self { network, ledger, account, .. }, key) = (self, SaltedKey(&self.key, salt));
        Ok(Transaction::sign_with_deadline(
            *network,
            *ledger,
            *account,
            nonce,
            deadline_ms,
            action,
            &key,
        )?)
    }
}
