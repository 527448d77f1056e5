//! Attestations: the three kinds of signed statement that evidence can compare (protocol.md,
//! section 8).

use crate::{
    Certificate, Checkpoint, Committee, Genesis, Handover, SignedHeader, ValidatorIndex,
    VerifiedCertificate, VerifiedHeader, VerifyError, Vote, canonical,
};

/// A signed statement about a source at one height.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Attestation {
    /// One validator's vote.
    Vote(Vote),
    /// A certificate by a quorum of validators.
    Certificate(Certificate),
    /// A header signed by a quorum of the source's replicas.
    Header(SignedHeader),
}

canonical!(enum Attestation { 0 => Vote(vote), 1 => Certificate(certificate), 2 => Header(signed_header) });

impl Attestation {
    /// The checkpoint that is attested.
    pub fn checkpoint(&self) -> Checkpoint {
        match self {
            Self::Vote(vote) => vote.checkpoint.clone(),
            Self::Certificate(certificate) => certificate.checkpoint.clone(),
            Self::Header(signed_header) => signed_header.header.checkpoint(),
        }
    }

    /// Whether replicas signed it, and not validators.
    pub fn is_header(&self) -> bool {
        matches!(self, Self::Header(_))
    }

    /// Whether a conflict between the two attestations would be evidence (section 8, rules 1 and
    /// 3).
    pub(super) fn is_comparable(&self, other: &Self) -> bool {
        let (a, b) = (self.checkpoint(), other.checkpoint());
        let same_committee = (a.epoch, a.committee) == (b.epoch, b.committee);
        (a.network, a.source, a.era) == (b.network, b.source, b.era)
            && match (self, other) {
                // A forked source may have signed both sides, and one validator must not be able to
                // freeze it.
                (Self::Header(_), Self::Vote(_)) | (Self::Vote(_), Self::Header(_)) => false,
                (Self::Header(_), _) | (_, Self::Header(_)) => true,
                // The signing rules bind a validator only within one committee.
                _ => same_committee,
            }
    }

    /// Whether the attestation includes the signature of `signer`.
    pub(super) fn is_signed_by(&self, signer: ValidatorIndex) -> bool {
        match self {
            Self::Vote(vote) => vote.signer == signer,
            Self::Certificate(certificate) => certificate.signers.contains(signer),
            Self::Header(_) => false,
        }
    }

    pub(super) fn verify(
        &self,
        genesis: &Genesis,
        committee: &Committee,
    ) -> Result<(), VerifyError> {
        match self {
            Self::Vote(vote) => vote.verify(committee)?,
            Self::Certificate(certificate) => drop(certificate.verify(committee)?),
            Self::Header(signed_header) => return signed_header.verify(genesis).map(drop),
        }
        // Section 8, rule 3: validators sign only lists of their own register's length.
        self.checkpoint().check_lane_count(genesis.lane_count(committee))
    }
}

impl Handover {
    /// The signatures on the handover's checkpoint, for use as evidence.
    pub fn attestation(&self) -> Attestation {
        self.certificate.clone().into()
    }
}

impl From<Vote> for Attestation {
    fn from(vote: Vote) -> Self {
        Self::Vote(vote)
    }
}

impl From<Certificate> for Attestation {
    fn from(certificate: Certificate) -> Self {
        Self::Certificate(certificate)
    }
}

impl From<&VerifiedCertificate> for Attestation {
    fn from(certified: &VerifiedCertificate) -> Self {
        certified.certificate().clone().into()
    }
}

impl From<SignedHeader> for Attestation {
    fn from(signed_header: SignedHeader) -> Self {
        Self::Header(signed_header)
    }
}

impl From<&VerifiedHeader> for Attestation {
    fn from(proven: &VerifiedHeader) -> Self {
        proven.proof().clone().into()
    }
}
