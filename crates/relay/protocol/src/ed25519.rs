//! Ed25519 signatures, for accounts, replicas, governors and batch votes (protocol.md, section 1).
//!
//! Validity follows ZIP-215, under which single and batch verification agree on every input. So no
//! signature can make replicas disagree. Every signed message ends in a tagged [`Digest`].

use alloc::vec::Vec;
use core::fmt;

use ed25519_zebra as zebra;
use rand_chacha::ChaCha20Rng;
use rand_chacha::rand_core::SeedableRng;

use crate::text::hexadecimal;
use crate::{Digest, Encode, VerifyError, canonical};

/// A secret Ed25519 key.
#[derive(Clone)]
pub struct SigningKey(zebra::SigningKey);

impl SigningKey {
    /// The key with this RFC 8032 seed.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self(seed.into())
    }

    /// The secret seed.
    pub fn seed(&self) -> [u8; 32] {
        self.0.into()
    }

    /// The public key.
    pub fn verifying_key(&self) -> VerifyingKey {
        VerifyingKey(zebra::VerificationKeyBytes::from(&self.0).into())
    }

    /// Signs `Digest::tagged(tag, message)`.
    pub fn sign(&self, tag: impl AsRef<[u8]>, message: &[u8]) -> Signature {
        self.sign_digest(&Digest::tagged(tag, message))
    }

    /// Signs a digest that is already tagged.
    pub fn sign_digest(&self, digest: &Digest) -> Signature {
        self.sign_raw(&digest.0)
    }

    /// Signs exactly `message`.
    pub fn sign_raw(&self, message: &[u8]) -> Signature {
        Signature(self.0.sign(message).to_bytes())
    }
}

impl fmt::Debug for SigningKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "SigningKey(for {:?})", self.verifying_key())
    }
}

/// A public Ed25519 key. If its bytes are not a curve point, no signature verifies.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct VerifyingKey(pub [u8; 32]);

canonical!(struct VerifyingKey(_));
hexadecimal!(VerifyingKey, "an Ed25519 key of 64 hexadecimal digits");

impl VerifyingKey {
    /// Whether these bytes are a point of the curve, as every real key is.
    pub fn is_on_curve(&self) -> bool {
        zebra::VerificationKey::try_from(self.0).is_ok()
    }

    /// Checks a signature from [`SigningKey::sign`].
    pub fn verify(
        &self,
        tag: impl AsRef<[u8]>,
        message: &[u8],
        signature: &Signature,
    ) -> Result<(), VerifyError> {
        self.verify_raw(&Digest::tagged(tag, message).0, signature)
    }

    /// Checks a signature over exactly `message`, such as a digest.
    pub fn verify_raw(&self, message: &[u8], signature: &Signature) -> Result<(), VerifyError> {
        zebra::VerificationKey::try_from(self.0)
            .and_then(|key| key.verify(&signature.0.into(), message))
            .map_err(|_| VerifyError::BadSignature)
    }
}

/// An Ed25519 signature.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Signature(pub [u8; 64]);

canonical!(struct Signature(_));
hexadecimal!(Signature, "an Ed25519 signature of 128 hexadecimal digits");

/// Returns whether each signature is valid. When all are, batch verification takes about half the
/// time of verifying them one by one.
pub fn verify_batch<M: AsRef<[u8]>>(signed: &[(VerifyingKey, M, Signature)]) -> Vec<bool> {
    let all_valid = signed.len() > 1 && verify_together(signed);
    let valid = |(key, message, signature): &(VerifyingKey, M, Signature)| {
        all_valid || key.verify_raw(message.as_ref(), signature).is_ok()
    };
    signed.iter().map(valid).collect()
}

pub(crate) fn verify_together<M: AsRef<[u8]>>(signed: &[(VerifyingKey, M, Signature)]) -> bool {
    let mut batch = zebra::batch::Verifier::new();
    let mut transcript = Vec::with_capacity(signed.len() * 132);
    for (key, message, signature) in signed {
        let message = message.as_ref();
        batch.queue((zebra::VerificationKeyBytes::from(key.0), signature.0.into(), &message));
        (key, signature, message.len() as u64).encode(&mut transcript);
        transcript.extend_from_slice(message);
    }
    // The weights derive from the whole batch (Fiat-Shamir), so a forger cannot adapt to them.
    let seed = Digest::tagged("tidewater/batch/1", &transcript);
    batch.verify(ChaCha20Rng::from_seed(seed.0)).is_ok()
}
