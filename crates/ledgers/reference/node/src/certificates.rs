//! Remembers which certificates verified, so that each is checked once however often it is met.
//! Certificates that share batch votes also share their check: see `memo.rs` in the proof crate.
//!
//! The key is the certificate's every byte and the committee: the same height with another root,
//! or other signers, is verified afresh. A second asker waits for the first instead of repeating it.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use tidewater_protocol::{
    Certificate, Committee, Digest, Encode, VerifiedCertificate, VerifyError,
};

use crate::witness::Witness;

const REMEMBERED: usize = 2048;

type Key = (Digest, Digest);
type Verdict = Arc<OnceLock<Result<VerifiedCertificate, VerifyError>>>;

pub struct Certificates {
    /// Keeps a forger from knowing how certificates that are verified together will be weighted.
    secret: Digest,
    recent: Mutex<Recent>,
    /// Sees each certificate that verifies, wherever it was met.
    pub witness: Witness,
}

/// Each use renews a verdict, so no flood can time it to be forgotten just after its block is executed.
#[derive(Default)]
struct Recent {
    newer: HashMap<Key, Verdict>,
    older: HashMap<Key, Verdict>,
}

impl Certificates {
    pub fn new(secret: Digest) -> Self {
        Self { secret, recent: Mutex::default(), witness: Witness::default() }
    }

    /// Verifies those that are new together, so that [`Self::verify`] finds its answers ready.
    /// If any is false it learns nothing.
    pub fn verify_all(&self, all: &[(&Certificate, Committee)]) {
        let mut new = BTreeMap::new();
        for (certificate, committee) in all {
            let verdict = self.verdict(certificate, committee);
            if verdict.get().is_none() {
                new.insert(*certificate, (committee, verdict));
            }
        }
        let claims = Vec::from_iter(new.iter().map(|(it, (committee, _))| (*it, *committee)));
        let verified = (claims.len() > 1).then(|| Certificate::verify_all(&claims, &self.secret));
        for (it, (committee, verdict)) in verified.flatten().into_iter().flatten().zip(new.values())
        {
            verdict.get_or_init(|| Ok(it).inspect(|it| self.witness.see(it, committee)));
        }
    }

    fn verdict(&self, certificate: &Certificate, committee: &Committee) -> Verdict {
        let key = (Digest::of(&certificate.to_bytes()), committee.digest());
        self.recent.lock().entry(key)
    }

    pub fn verify(
        &self,
        certificate: &Certificate,
        committee: &Committee,
    ) -> Result<VerifiedCertificate, VerifyError> {
        let verify = || certificate.verify(committee).inspect(|it| self.witness.see(it, committee));
        self.verdict(certificate, committee).get_or_init(verify).clone()
    }

    /// Whether it verified lately, against the committee that it names. No cryptography.
    pub fn has_verified(&self, certificate: &Certificate) -> bool {
        let key = (Digest::of(&certificate.to_bytes()), certificate.checkpoint.committee);
        let Recent { newer, older } = &*self.recent.lock();
        newer.get(&key).or(older.get(&key)).and_then(|it| it.get()).is_some_and(Result::is_ok)
    }
}

impl Recent {
    fn entry(&mut self, key: Key) -> Verdict {
        if self.newer.len() == REMEMBERED {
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
        let (network, cache) = (Testnet::new(4, 2), Certificates::new(Digest::of(b"secret")));
        let committee = &network.genesis.committee;
        let valid = certify(&network.source(LedgerId(0)).cut().checkpoint(), committee);
        let mut false_root = valid.clone();
        false_root.checkpoint.outbound[1].root = Digest::of(b"another");
        assert!(cache.verify(&valid, committee).is_ok());
        assert_eq!(cache.verify(&false_root, committee), Err(VerifyError::BadSignature));
        assert!(cache.has_verified(&valid) && !cache.has_verified(&false_root));
    }

    #[test]
    fn a_flood_cannot_push_out_a_certificate_that_was_just_used() {
        let (network, cache) = (Testnet::new(4, 2), Certificates::new(Digest::of(b"secret")));
        let committee = &network.genesis.committee;
        let valid = certify(&network.source(LedgerId(0)).cut().checkpoint(), committee);
        let mut junk = Certificate { signers: SignerBitmap::none(4), ..valid.clone() };
        for _ in 0..5 {
            assert!(cache.verify(&valid, committee).is_ok());
            for _ in 0..REMEMBERED * 3 / 4 {
                junk.checkpoint.height.0 += 1;
                assert!(cache.verify(&junk, committee).is_err());
            }
            assert!(cache.has_verified(&valid));
        }
    }
}
