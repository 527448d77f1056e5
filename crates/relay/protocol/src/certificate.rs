//! A quorum's votes, with a bitmap that says who signed. Any two certificates of one committee, of
//! either kind, share more signers than may be faulty. Assumes that the caller knows the committee.

use alloc::collections::BTreeMap;
use alloc::sync::Arc;
use alloc::vec;
use alloc::vec::Vec;

use crate::batch_vote::{self, Claim};
use crate::{
    Checkpoint, CheckpointSignature, Committee, CompactSignature, Decode, DecodeError, Digest,
    Encode, MAX_MEMBERS, PublicKey, Reader, SignatureGroup, ValidatorIndex, VerifyError,
    VoteSignature, canonical,
};

/// A set of seats: seat `i` is bit `i % 8` of byte `i / 8`, counted from the least significant.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SignerBitmap(pub Vec<u8>);

canonical!(struct SignerBitmap { 0 <= MAX_MEMBERS / 8 });

impl SignerBitmap {
    /// No seats, out of `seats`.
    pub fn none(signers: usize) -> Self {
        Self(vec![0; signers.div_ceil(8)])
    }

    /// Adds `seat`. Says whether it fits and was not there before.
    pub fn insert(&mut self, signer: ValidatorIndex) -> bool {
        let fresh = !self.contains(signer);
        self.0.get_mut(signer.index() / 8).map(|byte| *byte |= 1 << (signer.0 % 8)).is_some()
            && fresh
    }

    /// Whether `seat` is in the set.
    pub fn contains(&self, signer: ValidatorIndex) -> bool {
        self.0.get(signer.index() / 8).is_some_and(|byte| byte >> (signer.0 % 8) & 1 == 1)
    }

    /// How many seats are in the set.
    pub fn count(&self) -> usize {
        self.0.iter().map(|byte| byte.count_ones() as usize).sum()
    }

    /// Checks that this is a bitmap for `committee`, with a quorum's bits set.
    pub(crate) fn check_quorum(&self, committee: &Committee) -> Result<(), VerifyError> {
        let (found, expected) = (self.0.len(), committee.len().div_ceil(8));
        if found != expected {
            return Err(VerifyError::BitmapLength { found, expected });
        }
        let (found, needed) = (self.count(), committee.quorum());
        (found >= needed).then_some(()).ok_or(VerifyError::TooFewSigners { found, needed })
    }

    /// The seats, ascending.
    pub fn iter(&self) -> impl Iterator<Item = ValidatorIndex> {
        (0..=u16::MAX)
            .take(self.0.len() * 8)
            .map(ValidatorIndex)
            .filter(|&signer| self.contains(signer))
    }
}

/// A claim that a quorum signed a checkpoint.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Certificate {
    /// What was signed.
    pub checkpoint: Checkpoint,
    /// Who signed.
    pub signers: SignerBitmap,
    /// Their signatures.
    pub signature: CertificateSignature,
}

canonical!(struct Certificate { checkpoint, signers, signature });

/// The signatures of a certificate, which are all of one kind.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum CertificateSignature {
    /// The sum of BLS votes.
    Aggregate(CompactSignature),
    /// Batch votes, grouped by the batch that was signed.
    Batch(Vec<SignatureGroup>),
}

impl Encode for CertificateSignature {
    fn encode(&self, out: &mut Vec<u8>) {
        match self {
            Self::Aggregate(signature) => (0u8, signature).encode(out),
            Self::Batch(groups) => (1u8, groups).encode(out),
        }
    }
}

impl Decode for CertificateSignature {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        match reader.read::<u8>()? {
            0 => reader.read().map(Self::Aggregate),
            1 => {
                let groups: Vec<SignatureGroup> = reader.list(MAX_MEMBERS)?;
                match groups.iter().map(|group| group.signatures.len()).sum() {
                    ..=MAX_MEMBERS => Ok(Self::Batch(groups)),
                    found => Err(DecodeError::TooLong { found, limit: MAX_MEMBERS }),
                }
            }
            tag => Err(DecodeError::UnknownTag(tag)),
        }
    }
}

/// The signature checks that remain to be made, for one certificate or several.
#[derive(Default)]
struct Claims<'a> {
    aggregates: Vec<(VoteSignature, Digest, Vec<&'a PublicKey>)>,
    batch_votes: Vec<Claim>,
}

impl Certificate {
    /// Combines votes without checking them or their number. A seat's first vote is the one counted,
    /// and votes of another kind than the very first are left out.
    pub fn from_votes<'a>(
        checkpoint: Checkpoint,
        committee: &Committee,
        votes: impl IntoIterator<Item = (ValidatorIndex, &'a CheckpointSignature)>,
    ) -> Result<Self, VerifyError> {
        let mut votes = votes.into_iter().peekable();
        if votes.peek().is_none_or(|(_, first)| first.bls().is_some()) {
            let votes = votes.filter_map(|(signer, signature)| Some((signer, signature.bls()?)));
            return Self::aggregate(checkpoint, committee, votes);
        }
        let (mut signers, mut groups) = (SignerBitmap::none(committee.len()), BTreeMap::new());
        for (signer, signature) in votes {
            committee.member(signer).ok_or(VerifyError::NoSuchSeat { signer })?;
            if let CheckpointSignature::Batch(path, signature) = signature
                && signers.insert(signer)
            {
                groups.entry(path).or_insert_with(BTreeMap::new).insert(signer, *signature);
            }
        }
        let groups = groups.into_iter().map(|(path, signatures)| SignatureGroup {
            path: path.clone(),
            signatures: signatures.into_iter().collect(),
        });
        Ok(Self { checkpoint, signers, signature: CertificateSignature::Batch(groups.collect()) })
    }

    /// Adds up BLS votes without checking them or their number. A seat's first vote is the one counted.
    pub fn aggregate<'a>(
        checkpoint: Checkpoint,
        committee: &Committee,
        votes: impl IntoIterator<Item = (ValidatorIndex, &'a VoteSignature)>,
    ) -> Result<Self, VerifyError> {
        let mut signers = SignerBitmap::none(committee.len());
        let mut signatures = Vec::new();
        for (signer, signature) in votes {
            committee.member(signer).ok_or(VerifyError::NoSuchSeat { signer })?;
            signatures.extend(signers.insert(signer).then_some(signature));
        }
        let sum = VoteSignature::sum(signatures)
            .ok_or(VerifyError::TooFewSigners { found: 0, needed: committee.quorum() })?;
        Ok(Self { checkpoint, signers, signature: CertificateSignature::Aggregate(sum.compact()) })
    }

    /// Whether its signature is one BLS aggregate.
    pub fn is_aggregate(&self) -> bool {
        matches!(self.signature, CertificateSignature::Aggregate(_))
    }

    /// A digest of every byte: the only safe key for remembering that a certificate was valid.
    pub fn id(&self) -> Digest {
        Digest::tagged("tidewater/certificate/1", &self.to_bytes())
    }

    /// Checks that the checkpoint names `committee`, and that a quorum of it signed.
    pub fn verify(&self, committee: &Committee) -> Result<VerifiedCertificate, VerifyError> {
        let mut claims = Claims::default();
        self.add_claims(committee, &mut claims)?;
        for (signature, digest, keys) in claims.aggregates {
            signature.verify(&digest.0, keys)?;
        }
        batch_vote::verify_claims(claims.batch_votes)?;
        Ok(VerifiedCertificate(Arc::new(self.clone())))
    }

    /// Verifies several at once, unless any is invalid. `secret` must be random, and kept from
    /// whoever makes certificates.
    pub fn verify_all(
        all: &[(&Self, &Committee)],
        secret: &Digest,
    ) -> Option<Vec<VerifiedCertificate>> {
        let mut claims = Claims::default();
        all.iter().try_for_each(|(it, committee)| it.add_claims(committee, &mut claims)).ok()?;
        batch_vote::verify_claims(claims.batch_votes).ok()?;
        let certified = all.iter().map(|&(it, _)| VerifiedCertificate(Arc::new(it.clone())));
        (claims.aggregates.is_empty() || VoteSignature::all_hold(&claims.aggregates, secret))
            .then(|| certified.collect())
    }

    /// Makes every check but those of the signatures, and adds what they must show to `claims`.
    fn add_claims<'a>(
        &self,
        committee: &'a Committee,
        claims: &mut Claims<'a>,
    ) -> Result<(), VerifyError> {
        self.checkpoint.check_committee(committee)?;
        self.signers.check_quorum(committee)?;
        let digest = self.checkpoint.digest();
        match &self.signature {
            CertificateSignature::Aggregate(signature) => {
                let signature = signature.expand()?;
                let keys = committee.possessed_keys(self.signers.iter())?;
                claims.aggregates.push((signature, digest, keys));
            }
            CertificateSignature::Batch(groups) => {
                let votes = batch_vote::claims(groups, &digest, &self.signers, committee)?;
                claims.batch_votes.extend(votes);
            }
        }
        Ok(())
    }
}

/// A checkpoint that a quorum of the committee which it names is known to have signed.
/// Cloning is cheap.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedCertificate(Arc<Certificate>);

impl VerifiedCertificate {
    /// The checkpoint.
    pub fn checkpoint(&self) -> &Checkpoint {
        &self.0.checkpoint
    }

    /// The certificate, for passing on.
    pub fn certificate(&self) -> &Certificate {
        &self.0
    }
}
