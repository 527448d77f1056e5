//! The costly checks of execution, which a replica has usually made before and need not repeat.
//! Assumes that every verifier gives the answers that [`UncachedVerifier`] would.

use tidewater_protocol::{
    Certificate, Committee, Delivery, NetworkId, ProvenDelivery, VerifiedCertificate, VerifyError,
};

use crate::Transaction;

/// Checks signatures and hashes, or remembers that they were checked.
pub trait Verifier {
    /// As [`Transaction::verify`].
    fn signed(&mut self, transaction: &Transaction) -> bool;
    /// As [`Certificate::verify`].
    fn certify(
        &mut self,
        certificate: &Certificate,
        committee: &Committee,
    ) -> Result<VerifiedCertificate, VerifyError>;
    /// As [`Delivery::prove`].
    fn prove(&mut self, delivery: &Delivery) -> Result<ProvenDelivery, VerifyError>;
}

/// A verifier for this network that remembers nothing.
#[derive(Clone, Copy, Debug)]
pub struct UncachedVerifier(pub NetworkId);

impl Verifier for UncachedVerifier {
    fn signed(&mut self, transaction: &Transaction) -> bool {
        transaction.verify(self.0).is_ok()
    }

    fn certify(
        &mut self,
        certificate: &Certificate,
        committee: &Committee,
    ) -> Result<VerifiedCertificate, VerifyError> {
        certificate.verify(committee)
    }

    fn prove(&mut self, delivery: &Delivery) -> Result<ProvenDelivery, VerifyError> {
        delivery.clone().prove()
    }
}
