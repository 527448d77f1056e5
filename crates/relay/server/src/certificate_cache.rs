//! A cache of certificate checks, so that each certificate is verified once, however often it is
//! seen. Certificates that share batch votes also share the check of those votes, in
//! `tidewater_protocol`.
//!
//! The key covers every byte of the certificate, and the committee, so the same height with another
//! root or other signers is verified anew. Concurrent callers wait for a single check.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use tidewater_host::Verifier;
use tidewater_protocol::{
    Certificate, Committee, Digest, Encode, VerifiedCertificate, VerifyError,
};

use crate::conflict_detector::ConflictDetector;
use crate::unchecked::Unchecked;

const GENERATION_SIZE: usize = 2048;

type Key = (Digest, Digest);
type CachedResult = Arc<OnceLock<Result<VerifiedCertificate, VerifyError>>>;

/// A cache of the results of certificate verification.
pub struct CertificateCache {
    /// The seed for batch verification, whose random weights a forger must not know.
    secret: Digest,
    entries: Mutex<Generations>,
    /// The detector that is shown every certificate that verifies.
    pub(crate) conflicts: ConflictDetector,
    /// The accepted checkpoints that wait for the [audit](crate::audit_checkpoints).
    pub(crate) unchecked: Unchecked,
}

/// Two generations of entries, which approximate an LRU cache. Each use renews an entry, so a flood
/// cannot evict a certificate just after its block is executed.
#[derive(Default)]
struct Generations {
    newer: HashMap<Key, CachedResult>,
    older: HashMap<Key, CachedResult>,
}

impl CertificateCache {
    /// Creates an empty cache. `secret` must be random.
    pub fn new(secret: Digest) -> Self {
        Self {
            secret,
            entries: Mutex::default(),
            conflicts: ConflictDetector::default(),
            unchecked: Unchecked::default(),
        }
    }

    /// Verifies the uncached certificates in one batch, and caches the results for
    /// [`Self::verify`]. If any of them is invalid, it caches nothing.
    pub fn verify_all(&self, all: &[(&Certificate, Committee)]) {
        let mut new = BTreeMap::new();
        for (certificate, committee) in all {
            let entry = self.entry(certificate, committee);
            if entry.get().is_none() {
                new.insert(*certificate, (committee, entry));
            }
        }
        let claims = Vec::from_iter(new.iter().map(|(it, (committee, _))| (*it, *committee)));
        let verified = (claims.len() > 1).then(|| Certificate::verify_all(&claims, &self.secret));
        for (it, (committee, entry)) in verified.flatten().into_iter().flatten().zip(new.values()) {
            entry.get_or_init(|| Ok(it).inspect(|it| self.conflicts.on_verified(it, committee)));
        }
    }

    fn entry(&self, certificate: &Certificate, committee: &Committee) -> CachedResult {
        let key = (Digest::of(&certificate.to_bytes()), committee.digest());
        self.entries.lock().entry(key)
    }

    /// Returns the result of [`Certificate::verify`], from the cache if it is there.
    pub fn verify(
        &self,
        certificate: &Certificate,
        committee: &Committee,
    ) -> Result<VerifiedCertificate, VerifyError> {
        let verify = || {
            certificate.verify(committee).inspect(|it| self.conflicts.on_verified(it, committee))
        };
        self.entry(certificate, committee).get_or_init(verify).clone()
    }

    /// Returns whether the certificate recently verified against the committee that it names. No
    /// cryptography.
    pub fn has_verified(&self, certificate: &Certificate) -> bool {
        let key = (Digest::of(&certificate.to_bytes()), certificate.checkpoint.committee);
        let Generations { newer, older } = &*self.entries.lock();
        newer.get(&key).or(older.get(&key)).and_then(|it| it.get()).is_some_and(Result::is_ok)
    }
}

impl Verifier for &CertificateCache {
    fn verify_certificate(
        &mut self,
        certificate: &Certificate,
        committee: &Committee,
    ) -> Result<VerifiedCertificate, VerifyError> {
        self.verify(certificate, committee)
    }
}

impl Generations {
    fn entry(&mut self, key: Key) -> CachedResult {
        if self.newer.len() == GENERATION_SIZE {
            self.older = std::mem::take(&mut self.newer);
        }
        let renewed = || self.older.remove(&key).unwrap_or_default();
        self.newer.entry(key).or_insert_with(renewed).clone()
    }
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::testing::{Testnet, certify};
    use tidewater_protocol::{LedgerId, SignerBitmap};

    use super::*;

    #[test]
    fn after_a_valid_certificate_another_root_at_its_height_is_verified_afresh() {
        let (network, cache) = (Testnet::new(4, 2), CertificateCache::new(Digest::of(b"secret")));
        let committee = &network.genesis.committee;
        let valid = certify(&network.source(LedgerId(0)).cut().checkpoint(), committee);
        let mut false_root = valid.clone();
        false_root.checkpoint.edit_rows(|rows| rows.outbound[1].root = Digest::of(b"another"));
        assert!(cache.verify(&valid, committee).is_ok());
        assert_eq!(cache.verify(&false_root, committee), Err(VerifyError::BadSignature));
        assert!(cache.has_verified(&valid) && !cache.has_verified(&false_root));
    }

    #[test]
    fn a_flood_cannot_push_out_a_certificate_that_was_just_used() {
        let (network, cache) = (Testnet::new(4, 2), CertificateCache::new(Digest::of(b"secret")));
        let committee = &network.genesis.committee;
        let valid = certify(&network.source(LedgerId(0)).cut().checkpoint(), committee);
        let mut junk = Certificate { signers: SignerBitmap::none(4), ..valid.clone() };
        for _ in 0..5 {
            assert!(cache.verify(&valid, committee).is_ok());
            for _ in 0..GENERATION_SIZE * 3 / 4 {
                junk.checkpoint.height.0 += 1;
                assert!(cache.verify(&junk, committee).is_err());
            }
            assert!(cache.has_verified(&valid));
        }
    }
}
