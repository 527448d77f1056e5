//! The costly checks of execution, which a replica has usually made before and need not repeat.
//! Assumes that every verifier gives the answers that [`Afresh`] would.

use tidewater_protocol::{Certificate, Certified, Committee, Delivery, NetworkId, Proven, Refusal};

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
    ) -> Result<Certified, Refusal>;
    /// As [`Delivery::prove`].
    fn prove(&mut self, delivery: &Delivery) -> Result<Proven, Refusal>;
}

/// A verifier for this network that remembers nothing.
#[derive(Clone, Copy, Debug)]
pub struct Afresh(pub NetworkId);

impl Verifier for Afresh {
    fn signed(&mut self, transaction: &Transaction) -> bool {
        transaction.verify(self.0).is_ok()
    }

    fn certify(
        &mut self,
        certificate: &Certificate,
        committee: &Committee,
    ) -> Result<Certified, Refusal> {
        certificate.verify(committee)
    }

    fn prove(&mut self, delivery: &Delivery) -> Result<Proven, Refusal> {
        delivery.clone().prove()
    }
}
