//! The signature check of execution, behind a trait so that a replica can cache its results.

use tidewater_protocol::NetworkId;

use crate::{Transaction, UncachedVerifier, Verifier};

/// A [`Verifier`] that also verifies transactions, or recalls that they were verified.
pub trait TransactionVerifier: Verifier {
    /// Whether [`Transaction::verify`] accepts the transaction.
    fn is_signed(&mut self, transaction: &Transaction, network: NetworkId) -> bool;
}

impl TransactionVerifier for UncachedVerifier {
    fn is_signed(&mut self, transaction: &Transaction, network: NetworkId) -> bool {
        transaction.verify(network).is_ok()
    }
}
