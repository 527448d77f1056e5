//! Signs for one account, with a fresh nonce each time.
//! Assumes that nobody else signs for the account meanwhile. If somebody does, one of the two
//! transactions is turned away, and nothing is paid twice.

use tidewater_ledger_state::{AccountId, Action, Transaction};
use tidewater_protocol::{LedgerId, NetworkId, SigningKey};

use crate::Error;

/// A new key, from a secure generator that the operating system seeds.
pub fn new_key() -> SigningKey {
    SigningKey::from_seed(rand::random())
}

/// An account, its key, and where its nonces have got to.
#[derive(Debug)]
pub struct Wallet {
    /// The network that its signatures are valid on.
    pub network: NetworkId,
    /// The account's ledger.
    pub ledger: LedgerId,
    /// The account.
    pub account: AccountId,
    /// Its key.
    pub key: SigningKey,
    /// The nonce of the next transaction.
    pub nonce: u64,
}

impl Wallet {
    /// Signs `action`. To retry, send the same transaction again: signing again would pay again.
    pub fn sign(&mut self, action: Action) -> Result<Transaction, Error> {
        self.sign_with_deadline(action, None)
    }

    /// The same, with a [deadline](Transaction::deadline_ms) after which it can only be rejected.
    pub fn sign_with_deadline(
        &mut self,
        action: Action,
        deadline_ms: Option<u64>,
    ) -> Result<Transaction, Error> {
        let Self { network, ledger, account, nonce, .. } = *self;
        let transaction = Transaction::sign_with_deadline(
            network,
            ledger,
            account,
            nonce,
            deadline_ms,
            action,
            &self.key,
        )?;
        self.nonce = nonce.wrapping_add(1);
        Ok(transaction)
    }
}
