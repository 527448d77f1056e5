//! BLS12-381 signatures in Ethereum's ciphersuite: keys in G1, with proofs of possession
//! (protocol.md, section 1).
//!
//! A [`PublicKey`] is always in the subgroup and never the identity. An aggregate signature proves
//! who signed only if every key has a valid proof of possession, which [`crate::Committee`]
//! enforces.

mod once;
mod pop_cache;

use alloc::vec::Vec;
use core::cmp::Ordering;
use core::fmt;
use core::hash::{Hash, Hasher};

use blst::{BLST_ERROR, blst_scalar, min_pk};

use crate::text::hexadecimal;
use crate::{
    Decode, DecodeError, Digest, Encode, Reader, SigningKey, VerifyError, VerifyingKey, canonical,
};

const SIGNING: &[u8] = b"BLS_SIG_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_";
const POSSESSION: &[u8] = b"BLS_POP_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_";
/// The size of the random weights in batch verification. An invalid signature passes with
/// probability 2^-63.
const WEIGHT_BITS: usize = 64;

/// A validator's secret BLS key, and the Ed25519 key of its batch votes. The second is derived
/// from the first and never stored, so erasing one erases both.
#[derive(Clone)]
pub struct VoteKey(min_pk::SecretKey, SigningKey);

impl VoteKey {
    fn new(secret: min_pk::SecretKey) -> Self {
        let seed = Digest::tagged("tidewater/batch-key/1", &secret.to_bytes());
        Self(secret, SigningKey::from_seed(seed.0))
    }

    /// Derives a key from 32 random bytes.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self::new(min_pk::SecretKey::key_gen(&seed, &[]).expect("32 bytes are enough"))
    }

    /// The key with this big-endian scalar, or `None` if the scalar is out of range.
    pub fn from_scalar(scalar: [u8; 32]) -> Option<Self> {
        min_pk::SecretKey::from_bytes(&scalar).ok().map(Self::new)
    }

    /// The secret scalar.
    pub fn scalar(&self) -> [u8; 32] {
        self.0.to_bytes()
    }

    /// The public key.
    pub fn public_key(&self) -> PublicKey {
        let point = self.0.sk_to_pk();
        PublicKey { point, bytes: point.compress() }
    }

    /// The Ed25519 key of the validator's batch votes.
    pub fn batch_key(&self) -> &SigningKey {
        &self.1
    }

    /// The proof of possession, which also covers the batch key.
    pub fn possession(&self) -> CompactSignature {
        let keys = (self.public_key(), self.1.verifying_key()).to_bytes();
        CompactSignature(self.0.sign(&keys, POSSESSION, &[]).compress())
    }

    /// Signs a tagged digest.
    pub fn sign(&self, digest: &Digest) -> VoteSignature {
        VoteSignature(self.0.sign(&digest.0, SIGNING, &[]))
    }
}

impl fmt::Debug for VoteKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "VoteKey(for {:?})", self.public_key())
    }
}

/// A validator's public key.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct PublicKey {
    point: min_pk::PublicKey,
    bytes: [u8; 48],
}

hexadecimal!(PublicKey, "a BLS key of 96 hexadecimal digits");

impl PublicKey {
    /// Whether `proof` is a valid proof of possession for this key and `batch_key`.
    pub fn is_possessed(&self, batch_key: &VerifyingKey, proof: &CompactSignature) -> bool {
        if pop_cache::recall(&self.bytes).is_some_and(|known| known == (*self, *batch_key, *proof))
        {
            return true;
        }
        let check = || {
            proof.expand().is_ok_and(|proof| {
                proof.0.verify(
                    true,
                    &(self, batch_key).to_bytes(),
                    POSSESSION,
                    &[],
                    &self.point,
                    false,
                ) == BLST_ERROR::BLST_SUCCESS
            })
        };
        let claim = Digest::of_parts(&[POSSESSION, &(self, batch_key, proof).to_bytes()]);
        let is_possessed = once::check_once(claim, check);
        if is_possessed {
            pop_cache::remember(self.bytes, (*self, *batch_key, *proof));
        }
        is_possessed
    }

    /// The x coordinate, which a key shares only with its negation.
    pub(crate) fn unsigned(&self) -> [u8; 48] {
        let mut bytes = self.bytes;
        bytes[0] &= !0x20;
        bytes
    }
}

impl Ord for PublicKey {
    fn cmp(&self, other: &Self) -> Ordering {
        self.bytes.cmp(&other.bytes)
    }
}

impl PartialOrd for PublicKey {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Hash for PublicKey {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.bytes.hash(state);
    }
}

impl Encode for PublicKey {
    fn encode(&self, out: &mut Vec<u8>) {
        self.bytes.encode(out);
    }
}

impl Decode for PublicKey {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        reader.allow_key()?;
        let bytes: [u8; 48] = reader.read()?;
        if let Some((key, ..)) = pop_cache::recall(&bytes) {
            return Ok(key);
        }
        let point = min_pk::PublicKey::key_validate(&bytes);
        point.map(|point| Self { point, bytes }).map_err(|_| DecodeError::Invalid("BLS key"))
    }
}

/// A BLS signature as a curve point. It is encoded uncompressed, in 192 bytes, so that an
/// aggregator can add votes without computing a square root for each.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct VoteSignature(min_pk::Signature);

hexadecimal!(VoteSignature, "a BLS signature of 384 hexadecimal digits");

impl VoteSignature {
    /// The aggregate of `signatures`, or `None` if there are none.
    pub fn sum<'a>(signatures: impl IntoIterator<Item = &'a Self>) -> Option<Self> {
        let points: Vec<_> = signatures.into_iter().map(|signature| &signature.0).collect();
        let sum = min_pk::AggregateSignature::aggregate(&points, false).ok()?;
        Some(Self(sum.to_signature()))
    }

    /// Checks that this is the aggregate of the signatures of all `keys` over `message`.
    pub fn verify<'a>(
        &self,
        message: &[u8],
        keys: impl IntoIterator<Item = &'a PublicKey>,
    ) -> Result<(), VerifyError> {
        let points: Vec<_> = keys.into_iter().map(|key| &key.point).collect();
        match self.0.fast_aggregate_verify(true, message, SIGNING, &points) {
            BLST_ERROR::BLST_SUCCESS => Ok(()),
            _ => Err(VerifyError::BadSignature),
        }
    }

    /// Like [`verify`](Self::verify), for a signature that a process is shown many times.
    pub(crate) fn verify_once(
        &self,
        digest: &Digest,
        keys: &[&PublicKey],
    ) -> Result<(), VerifyError> {
        let claim = Digest::of_parts(&[SIGNING, &(self, digest, keys).to_bytes()]);
        let holds =
            once::check_once(claim, || self.verify(&digest.0, keys.iter().copied()).is_ok());
        holds.then_some(()).ok_or(VerifyError::BadSignature)
    }

    /// Batch-verifies aggregate signatures, at about half the cost of [`verify`](Self::verify).
    /// Random weights keep invalid signatures from cancelling out. They derive from `secret`, which
    /// no signer may know.
    pub(crate) fn all_hold(claims: &[(Self, Digest, Vec<&PublicKey>)], secret: &Digest) -> bool {
        let sum = |keys: &[&PublicKey]| {
            let points: Vec<_> = keys.iter().map(|key| &key.point).collect();
            Some(min_pk::AggregatePublicKey::aggregate(&points, false).ok()?.to_public_key())
        };
        let Some(sums): Option<Vec<_>> = claims.iter().map(|(_, _, keys)| sum(keys)).collect()
        else {
            return false;
        };
        let weight = |(index, (signature, digest, _)): (u64, &(Self, Digest, _))| {
            let mut b = Digest::of(&((secret, index), signature, digest).to_bytes()).0;
            b[0] |= 1;
            blst_scalar { b }
        };
        let verdict = min_pk::Signature::verify_multiple_aggregate_signatures(
            &Vec::from_iter(claims.iter().map(|(_, digest, _)| &digest.0[..])),
            SIGNING,
            &Vec::from_iter(&sums),
            false,
            &Vec::from_iter(claims.iter().map(|(signature, ..)| &signature.0)),
            true,
            &Vec::from_iter((0..).zip(claims).map(weight)),
            WEIGHT_BITS,
        );
        verdict == BLST_ERROR::BLST_SUCCESS
    }

    /// The compressed form, in 96 bytes.
    pub fn compact(&self) -> CompactSignature {
        CompactSignature(self.0.compress())
    }
}

impl Encode for VoteSignature {
    fn encode(&self, out: &mut Vec<u8>) {
        self.0.serialize().encode(out);
    }
}

impl Decode for VoteSignature {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let point = min_pk::Signature::deserialize(reader.slice(192)?);
        point.map(Self).map_err(|_| DecodeError::Invalid("BLS signature"))
    }
}

/// A compressed BLS signature. It is decompressed only for verification, so decoding one is cheap.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CompactSignature(pub [u8; 96]);

canonical!(struct CompactSignature(_));
hexadecimal!(CompactSignature, "a BLS signature of 192 hexadecimal digits");

impl CompactSignature {
    /// Decompresses the signature.
    pub fn expand(&self) -> Result<VoteSignature, VerifyError> {
        min_pk::Signature::uncompress(&self.0)
            .map(VoteSignature)
            .map_err(|_| VerifyError::BadSignature)
    }
}
