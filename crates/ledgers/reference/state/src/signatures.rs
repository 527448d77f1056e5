//! Fast Ed25519 signing and batch verification of transactions. Signatures are most of a
//! transaction's cost.
//!
//! The results are always those of [`Transaction::verify`]. With AVX-512 this uses a second
//! library, which handles eight signatures at once. Both libraries must follow ZIP-215. The second
//! is used only for the reference ledger's accounts. See journal/measurements/throughput.md.

use commonware_codec::{Copying, DecodeExt, EncodeFixed};
use commonware_cryptography::{BatchEntry, BatchVerifier};
use commonware_cryptography_curve25519::signing::{self, Signature, VerifyingKey};
use commonware_parallel::Sequential;
use rand_chacha::ChaCha20Rng;
use rand_chacha::rand_core::SeedableRng;
use tidewater_protocol::{self as protocol, Digest, NetworkId, SigningKey, verify_batch};

use crate::transaction::framed;
use crate::{AccountKey, Transaction};

/// The library prefixes the message with the namespace's length, which gives the leading zero byte.
const NAMESPACE: &[u8] = b"";
/// The smallest batch that is faster than verifying its signatures one by one.
const MIN_BATCH: usize = 6;

impl AccountKey for SigningKey {
    fn public(&self) -> protocol::VerifyingKey {
        self.verifying_key()
    }

    fn sign_transaction(&self, digest: Digest) -> protocol::Signature {
        self.sign_raw(&framed(digest))
    }
}

/// A key that makes the same signatures as the [`SigningKey`] of its seed, in half the time with
/// AVX-512.
#[derive(Clone)]
pub struct FastSigningKey(signing::SigningKey);

impl FastSigningKey {
    /// The key with this RFC 8032 seed.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self(signing::SigningKey::decode(Copying(&seed)).expect("any 32 bytes decode"))
    }
}

impl AccountKey for FastSigningKey {
    fn public(&self) -> protocol::VerifyingKey {
        protocol::VerifyingKey(self.0.verifying_key().encode_fixed())
    }

    fn sign_transaction(&self, digest: Digest) -> protocol::Signature {
        protocol::Signature(self.0.sign(NAMESPACE, &digest.0).encode_fixed())
    }
}

/// A key, a digest and an unverified signature.
struct SignedDigest {
    key: VerifyingKey,
    digest: Digest,
    signature: Signature,
}

impl SignedDigest {
    fn of(network: NetworkId, transaction: &Transaction) -> Self {
        let (key, digest, signature) = transaction.claim(network);
        Self {
            key: VerifyingKey::decode(Copying(&key.0)).expect("any 32 bytes decode"),
            digest,
            signature: Signature::decode(Copying(&signature.0)).expect("any 64 bytes decode"),
        }
    }

    fn is_valid(&self) -> bool {
        self.key.verify(NAMESPACE, &self.digest.0, &self.signature)
    }

    fn entry(&self) -> BatchEntry<'_, VerifyingKey> {
        let Self { key: public_key, digest, signature } = self;
        BatchEntry { namespace: NAMESPACE, message: &digest.0, public_key, signature }
    }
}

impl Transaction {
    /// Whether [`verify`](Self::verify) accepts each transaction. This is much faster than calling
    /// it for each.
    pub fn verify_batch(network: NetworkId, transactions: &[Self]) -> Vec<bool> {
        if !has_avx512() {
            let claims = transactions.iter().map(|each| each.claim(network));
            let claims = claims.map(|(key, digest, signature)| (key, framed(digest), signature));
            return verify_batch(&Vec::from_iter(claims));
        }
        let claims =
            Vec::from_iter(transactions.iter().map(|each| SignedDigest::of(network, each)));
        let all_valid = claims.len() >= MIN_BATCH && {
            let mut weights = weights(network, transactions);
            VerifyingKey::verify_batch(&mut weights, &claims, |_, it| it.entry(), &Sequential)
        };
        claims.iter().map(|claim| all_valid || claim.is_valid()).collect()
    }
}

/// Whether the processor has the AVX-512 extensions without which the second library is slower.
fn has_avx512() -> bool {
    #[cfg(target_arch = "x86_64")]
    return is_x86_feature_detected!("avx512ifma") && is_x86_feature_detected!("avx512vl");
    #[cfg(not(target_arch = "x86_64"))]
    false
}

/// The batch's random weights. They are derived from all its bytes, so a forger must fix the batch
/// before learning them.
fn weights(network: NetworkId, transactions: &[Transaction]) -> ChaCha20Rng {
    let ids = transactions.iter().flat_map(|transaction| transaction.id().0);
    let transcript = Vec::from_iter(network.0.0.into_iter().chain(ids));
    ChaCha20Rng::from_seed(Digest::tagged("tidewater/transactions/1", &transcript).0)
}
