//! Salted Ed25519 signatures, which make two equal payments two transactions.
//!
//! Ed25519 is deterministic, so two signers that choose the same nonce and action would make the
//! same bytes, and each would take the one payment for its own. A salted signature is that of
//! RFC 8032, section 5.1.6, with a `prefix` that is derived from the secret prefix and the salt.
//! It verifies like any other, and the salt need not be secret or unique for the key to be safe.

use std::{fmt, num::ParseIntError, str::FromStr};

use curve25519_dalek::{EdwardsPoint, Scalar, scalar::clamp_integer};
use sha2::{Digest as _, Sha512};
use tidewater_ledger_state::AccountKey;
use tidewater_protocol::{Digest, Signature, SigningKey, VerifyingKey};

/// What tells a transaction from an equal one. The same salt gives the same bytes again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Salt(u64);

impl Salt {
    /// A salt that no other signer will choose.
    pub fn random() -> Self {
        Self(rand::random())
    }
}

impl fmt::Display for Salt {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl FromStr for Salt {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        u64::from_str_radix(text, 16).map(Self)
    }
}

/// An account's key that signs with a salt, or deterministically without one.
pub struct SaltedKey<'a>(pub &'a SigningKey, pub Option<Salt>);

impl AccountKey for SaltedKey<'_> {
    fn public(&self) -> VerifyingKey {
        self.0.verifying_key()
    }

    fn sign_transaction(&self, digest: Digest) -> Signature {
        let Some(Salt(salt)) = self.1 else { return self.0.sign_transaction(digest) };
        let expanded = hash(&[&self.0.seed()]);
        let secret = std::array::from_fn(|index| expanded[index]);
        let secret = Scalar::from_bytes_mod_order(clamp_integer(secret));
        let prefix = hash(&[b"tidewater/salt/1", &expanded[32..], &salt.to_le_bytes()]);
        let scalar = |parts: &[&[u8]]| Scalar::from_bytes_mod_order_wide(&hash(parts));
        let r = scalar(&[&prefix[..32], &[0], &digest.0]);
        let commitment = EdwardsPoint::mul_base(&r).compress().to_bytes();
        let challenge = scalar(&[&commitment, &self.public().0, &[0], &digest.0]);
        let mut signature = [0; 64];
        signature[..32].copy_from_slice(&commitment);
        signature[32..].copy_from_slice((r + challenge * secret).as_bytes());
        Signature(signature)
    }
}

fn hash(parts: &[&[u8]]) -> [u8; 64] {
    parts.iter().fold(Sha512::new(), |hasher, part| hasher.chain_update(part)).finalize().into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn salted_signatures_verify_and_share_no_commitment() {
        let key = SigningKey::from_seed([7; 32]);
        let mut commitments = std::collections::BTreeSet::new();
        for salt in [None, Some(Salt(0)), Some(Salt(1))] {
            for digest in [Digest::of(b"rent"), Digest::of(b"fee")] {
                let signature = SaltedKey(&key, salt).sign_transaction(digest);
                assert_eq!(signature, SaltedKey(&key, salt).sign_transaction(digest));
                key.verifying_key()
                    .verify_raw(&[&[0], &digest.0[..]].concat(), &signature)
                    .unwrap();
                assert!(commitments.insert(signature.0[..32].to_vec()));
            }
        }
    }
}
