//! Committees: the validators that certify a source's checkpoints during one epoch (protocol.md,
//! section 3).
//!
//! No key appears twice, and no signature is verified against a committee until all of its proofs
//! of possession are. The light client decides whether a committee is the *right* one.

use alloc::collections::BTreeSet;
use alloc::sync::Arc;
use alloc::vec::Vec;
use core::fmt;
use core::sync::atomic::{AtomicBool, Ordering};

use crate::{
    CompactSignature, Decode, DecodeError, Digest, Encode, MAX_ADDED_BYTES, PublicKey, Reader,
    RegisterEntries, ValidatorIndex, VerifyError, VerifyingKey, VoteKey, VoteSignature, canonical,
};

/// The most members that a committee may have.
pub const MAX_MEMBERS: usize = 1024;

/// The fault threshold `f`: how many of `n` may be Byzantine. It is 13 of 40.
pub const fn faults(n: usize) -> usize {
    n.saturating_sub(1) / 3
}

/// The quorum `n - f`: how many of `n` must sign. It is 27 of 40.
pub const fn quorum(n: usize) -> usize {
    n - faults(n)
}

/// One validator's public keys. It includes no name, because whoever forges a committee could
/// choose any.
#[derive(Clone, Debug, PartialEq, Eq)]
#[cfg_attr(
    feature = "serde",
    derive(serde::Serialize, serde::Deserialize),
    serde(deny_unknown_fields)
)]
pub struct ValidatorInfo {
    /// The BLS key, by which evidence identifies the validator.
    pub key: PublicKey,
    /// The Ed25519 key of the validator's batch votes.
    pub batch_key: VerifyingKey,
    /// The proof of possession of `key`, which also covers `batch_key`.
    pub possession: CompactSignature,
    /// The key that authenticates the validator's TLS connections.
    pub identity: VerifyingKey,
}

canonical!(struct ValidatorInfo { key, batch_key, possession, identity });

impl ValidatorInfo {
    /// The member who holds `key`.
    pub fn new(key: &VoteKey, identity: VerifyingKey) -> Self {
        let batch_key = key.batch_key().verifying_key();
        Self { key: key.public_key(), batch_key, possession: key.possession(), identity }
    }
}

/// An ordered list of validators, with the entries that were added to the register up to their
/// epoch. Its digest covers both. Cloning is cheap.
#[derive(Clone)]
pub struct Committee(Arc<Inner>);

struct Inner {
    members: Vec<ValidatorInfo>,
    added: RegisterEntries,
    digest: Digest,
    /// Which proofs of possession have been verified. Each costs a pairing, so they are verified at
    /// first use. If decoding did it, any unauthenticated input could demand that work.
    possessed: Vec<AtomicBool>,
}

impl Committee {
    /// Makes a committee of `members`, after checking their keys and proofs of possession. It
    /// has the register of genesis: see [`with_added`](Self::with_added).
    pub fn new(members: Vec<ValidatorInfo>) -> Result<Self, VerifyError> {
        let committee = Self::from_parts(members, RegisterEntries::default())?;
        committee.check_possession().map(|()| committee)
    }

    /// The same members, with `added` as all of the register's entries after those of genesis.
    pub fn with_added(&self, added: RegisterEntries) -> Result<Self, VerifyError> {
        let committee = Self::from_parts(self.members().into(), added)?;
        committee.inherit_possession(self);
        Ok(committee)
    }

    fn from_parts(
        members: Vec<ValidatorInfo>,
        added: RegisterEntries,
    ) -> Result<Self, VerifyError> {
        // Section 3: the added entries take at most 64 KiB.
        let found = added.to_bytes().len();
        if found > MAX_ADDED_BYTES {
            return Err(VerifyError::RegisterFull { found });
        }
        // Section 3: a committee has from 1 to 1,024 members.
        if !(1..=MAX_MEMBERS).contains(&members.len()) {
            return Err(VerifyError::CommitteeSize { found: members.len() });
        }
        let (mut keys, mut batch_keys) = (BTreeSet::new(), BTreeSet::new());
        for (signer, member) in (0..).map(ValidatorIndex).zip(&members) {
            // Section 3: no key is repeated or is another's negation, and no batch key is repeated.
            if !keys.insert(member.key.unsigned()) || !batch_keys.insert(member.batch_key) {
                return Err(VerifyError::SeatedTwice { signer });
            }
        }
        let digest = Digest::tagged("tidewater/committee/2", &(&members, &added).to_bytes());
        let possessed = members.iter().map(|_| AtomicBool::new(false)).collect();
        Ok(Self(Arc::new(Inner { members, added, digest, possessed })))
    }

    /// Checks that it has at least the `minimum` number of members that genesis names.
    pub fn check_size(&self, minimum: u16) -> Result<(), VerifyError> {
        let found = self.len();
        (found >= minimum.into())
            .then_some(())
            .ok_or(VerifyError::CommitteeTooSmall { found, minimum })
    }

    /// Verifies every proof of possession (section 3), and caches the result.
    pub fn check_possession(&self) -> Result<(), VerifyError> {
        for (signer, (member, checked)) in self.indices().zip(self.checks()) {
            if !checked.load(Ordering::Relaxed) {
                if !member.key.is_possessed(&member.batch_key, &member.possession) {
                    return Err(VerifyError::NoPossession { signer });
                }
                checked.store(true, Ordering::Relaxed);
            }
        }
        Ok(())
    }

    /// Marks as verified the proofs of possession that `other` has already verified.
    pub fn inherit_possession(&self, other: &Self) {
        let proven = other.checks().filter(|(_, checked)| checked.load(Ordering::Relaxed));
        let claim = |member: &ValidatorInfo| (member.key, member.batch_key, member.possession);
        let proven: BTreeSet<_> = proven.map(|(member, _)| claim(member)).collect();
        for (member, checked) in self.checks() {
            checked.fetch_or(proven.contains(&claim(member)), Ordering::Relaxed);
        }
    }

    fn checks(&self) -> impl Iterator<Item = (&ValidatorInfo, &AtomicBool)> {
        self.members().iter().zip(&self.0.possessed)
    }

    /// Checks that `signature` is the aggregate of the signatures of `signers` over `digest`.
    pub fn verify(
        &self,
        digest: &Digest,
        signers: impl IntoIterator<Item = ValidatorIndex>,
        signature: &VoteSignature,
    ) -> Result<(), VerifyError> {
        signature.verify(&digest.0, self.possessed_keys(signers)?)
    }

    /// The keys of `signers`, once all proofs of possession are verified. They are then safe to
    /// aggregate.
    pub(crate) fn possessed_keys(
        &self,
        signers: impl IntoIterator<Item = ValidatorIndex>,
    ) -> Result<Vec<&PublicKey>, VerifyError> {
        let key =
            |signer| self.member(signer).map(|m| &m.key).ok_or(VerifyError::NoSuchSeat { signer });
        let keys = signers.into_iter().map(key).collect::<Result<Vec<_>, _>>()?;
        self.check_possession()?;
        Ok(keys)
    }

    /// The digest by which checkpoints refer to this committee.
    pub fn digest(&self) -> Digest {
        self.0.digest
    }

    /// The number of members.
    #[expect(clippy::len_without_is_empty, reason = "a committee is never empty")]
    pub fn len(&self) -> usize {
        self.0.members.len()
    }

    /// How many members must sign.
    pub fn quorum(&self) -> usize {
        quorum(self.len())
    }

    /// How many members may be faulty.
    pub fn faults(&self) -> usize {
        faults(self.len())
    }

    /// The members, in order.
    pub fn members(&self) -> &[ValidatorInfo] {
        &self.0.members
    }

    /// The register's entries after those of genesis. [`Genesis::at`](crate::Genesis::at) gives the
    /// whole register.
    pub fn added(&self) -> &RegisterEntries {
        &self.0.added
    }

    /// Every member's index.
    pub fn indices(&self) -> impl Iterator<Item = ValidatorIndex> + use<> {
        (0..self.len() as u16).map(ValidatorIndex)
    }

    /// The member with this index.
    pub fn member(&self, signer: ValidatorIndex) -> Option<&ValidatorInfo> {
        self.members().get(signer.index())
    }

    /// The index of the member with `key`.
    pub fn index_of(&self, key: &PublicKey) -> Option<ValidatorIndex> {
        self.members()
            .iter()
            .position(|member| member.key == *key)
            .map(|signer| ValidatorIndex(signer as u16))
    }
}

impl PartialEq for Committee {
    fn eq(&self, other: &Self) -> bool {
        self.digest() == other.digest()
    }
}

impl Eq for Committee {}

impl fmt::Debug for Committee {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Committee({:?}, {} members)", self.digest(), self.len())
    }
}

impl Encode for Committee {
    fn encode(&self, out: &mut Vec<u8>) {
        self.members().encode(out);
        self.added().encode(out);
    }
}

impl Decode for Committee {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Self::from_parts(reader.list(MAX_MEMBERS)?, reader.read()?)
            .map_err(|_| DecodeError::Invalid("committee"))
    }
}

/// A committee in JSON or TOML.
#[cfg(feature = "serde")]
#[derive(serde::Serialize, serde::Deserialize)]
struct Fields {
    members: Vec<ValidatorInfo>,
    #[serde(default, skip_serializing_if = "RegisterEntries::is_empty")]
    added: RegisterEntries,
}

#[cfg(feature = "serde")]
impl serde::Serialize for Committee {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Fields { members: self.members().into(), added: self.added().clone() }.serialize(serializer)
    }
}

#[cfg(feature = "serde")]
impl<'de> serde::Deserialize<'de> for Committee {
    fn deserialize<D: serde::Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let Fields { members, added } = Fields::deserialize(from)?;
        Self::from_parts(members, added).map_err(serde::de::Error::custom)
    }
}
