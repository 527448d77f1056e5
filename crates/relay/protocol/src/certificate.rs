//! Quorum certificates: a checkpoint, a bitmap of signers and their signatures (protocol.md,
//! section 5).
//!
//! Any two certificates of one committee share more signers than may be Byzantine. The caller must
//! know which committee to trust.

use alloc::collections::BTreeMap;
use alloc::sync::Arc;
use alloc::vec::Vec;

use crate::batch_vote;
use crate::signature_cache::Claim;
use crate::{
    Checkpoint, CheckpointSignature, Committee, CompactSignature, Decode, DecodeError, Digest,
    Encode, MAX_MEMBERS, PublicKey, Reader, SignatureGroup, SignerBitmap, ValidatorIndex,
    VerifyError, VoteSignature, canonical,
};

/// An unverified quorum certificate for a checkpoint.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Certificate {
    /// The signed checkpoint.
    pub checkpoint: Checkpoint,
    /// The members that signed.
    pub signers: SignerBitmap,
    /// The signers' signatures.
    pub signature: CertificateSignature,
}

canonical!(struct Certificate { checkpoint, signers, signature });

/// The signatures of a certificate, which are all of one kind.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum CertificateSignature {
    /// The aggregate of BLS votes.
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
    /// Combines votes without verifying or counting them. Only a member's first vote is used, and
    /// only votes of the same kind as the first of all.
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

    /// Aggregates BLS votes without verifying or counting them. Only a member's first vote is used.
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

    /// Whether the signature is one BLS aggregate.
    pub fn is_aggregate(&self) -> bool {
        matches!(self.signature, CertificateSignature::Aggregate(_))
    }

    /// A digest of the whole encoding. No other key is safe for caching a certificate's validity.
    pub fn id(&self) -> Digest {
        Digest::tagged("tidewater/certificate/1", &self.to_bytes())
    }

    /// Checks that the checkpoint names `committee`, and that a quorum of it signed.
    pub fn verify(&self, committee: &Committee) -> Result<VerifiedCertificate, VerifyError> {
        let mut claims = Claims::default();
        self.add_claims(committee, &mut claims)?;
        // Section 5: the aggregate, or else every batch vote, is valid.
        for (signature, digest, keys) in claims.aggregates {
            signature.verify(&digest.0, keys)?;
        }
        batch_vote::verify_claims(claims.batch_votes)?;
        Ok(VerifiedCertificate(Arc::new(self.clone())))
    }

    /// Batch-verifies several certificates. Returns `None` if any is invalid, and
    /// [`verify`](Self::verify) then gives the cause. `secret` must be random, and unknown to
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

    /// Checks everything but the signatures, and adds those to `claims`.
    fn add_claims<'a>(
        &self,
        committee: &'a Committee,
        claims: &mut Claims<'a>,
    ) -> Result<(), VerifyError> {
        // Section 5: the checkpoint names this committee.
        self.checkpoint.check_committee(committee)?;
        self.signers.check_quorum(committee)?;
        let digest = self.checkpoint.digest();
        match &self.signature {
            CertificateSignature::Aggregate(signature) => {
                let signature = signature.expand()?;
                // Section 3: every signer is a member, and every key has a proof of possession.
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

/// A certificate that has been verified against the committee that its checkpoint names. Cloning is
/// cheap.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedCertificate(Arc<Certificate>);

impl VerifiedCertificate {
    /// The checkpoint.
    pub fn checkpoint(&self) -> &Checkpoint {
        &self.0.checkpoint
    }

    /// The certificate in its encodable form.
    pub fn certificate(&self) -> &Certificate {
        &self.0
    }
}
