//! The expensive checks of execution, behind a trait so that a node can cache their results.
//!
//! Every implementation must give the same results as the default methods.

use std::sync::Arc;

use tidewater_protocol::{
    Certificate, Committee, Delivery, ProvenDelivery, VerifiedCertificate, VerifyError,
};

use crate::ParsedBatch;

/// Verifies certificates and range proofs, or recalls that they were verified.
pub trait Verifier {
    /// The result of [`Certificate::verify`].
    fn verify_certificate(
        &mut self,
        certificate: &Certificate,
        committee: &Committee,
    ) -> Result<VerifiedCertificate, VerifyError> {
        certificate.verify(committee)
    }

    /// The result of [`Delivery::prove`].
    fn verify_delivery(&mut self, delivery: &Delivery) -> Result<ProvenDelivery, VerifyError> {
        delivery.clone().prove()
    }

    /// The result of [`ParsedBatch::new`] for a batch that has all of the delivery's messages, if it is
    /// at hand. Execution is faster with it, and has the same result.
    fn parsed(&mut self, _delivery: &ProvenDelivery) -> Option<Arc<ParsedBatch>> {
        None
    }
}

/// A verifier that caches nothing.
#[derive(Clone, Copy, Debug)]
pub struct UncachedVerifier;

impl Verifier for UncachedVerifier {}
