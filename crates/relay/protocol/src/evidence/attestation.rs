//! Attestations: the four kinds of signed statement that evidence can compare (protocol.md,
//! section 8).

use alloc::vec::Vec;

use super::Halt;
use crate::{
    Bare, Certificate, Checkpoint, Decode, DecodeError, Encode, Genesis, Handover, LedgerId,
    Narrow, Reader, Rules, SignedHeader, Signers, ValidatorIndex, VerifiedCertificate,
    VerifiedHeader, VerifyError, Versioned, Vote,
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
    /// The source's governors' statement that it made no higher block for a time.
    Halt(Halt),
}

/// What a tag has added if the attestation has the form of rules 2.
const SECOND_FORM: u8 = 4;
/// The tag of a halt, which only rules 2 have.
const HALT: u8 = 3 + SECOND_FORM;

/// The bytes within evidence. Of the rows under a root, they hold only one that it was narrowed to.
impl Encode for Attestation {
    fn encode(&self, out: &mut Vec<u8>) {
        fn write(kind: u8, it: &impl Narrow, out: &mut Vec<u8>) {
            match it.rules() {
                Rules::ONE => (kind, Bare(it)).encode(out),
                _ => (kind + SECOND_FORM, Bare(it), it.opening()).encode(out),
            }
        }
        match self {
            Self::Vote(vote) => write(0, vote, out),
            Self::Certificate(certificate) => write(1, certificate, out),
            Self::Header(signed_header) => write(2, signed_header, out),
            Self::Halt(halt) => (HALT, halt).encode(out),
        }
    }
}

impl Decode for Attestation {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        fn read<T: Narrow>(tag: u8, reader: &mut Reader) -> Result<T, DecodeError> {
            match tag & SECOND_FORM {
                0 => reader.bare(Rules::ONE),
                _ => Ok(reader.bare::<T>(Rules::TWO)?.with_opening(reader.read()?)),
            }
        }
        let tag: u8 = reader.read()?;
        match tag & !SECOND_FORM {
            0 => read(tag, reader).map(Self::Vote),
            1 => read(tag, reader).map(Self::Certificate),
            2 => read(tag, reader).map(Self::Header),
            _ if tag == HALT => reader.read().map(Self::Halt),
            _ => Err(DecodeError::UnknownTag(tag)),
        }
    }
}

impl Attestation {
    /// The checkpoint that is attested.
    pub fn checkpoint(&self) -> Checkpoint {
        match self {
            Self::Vote(vote) => vote.checkpoint.clone(),
            Self::Certificate(certificate) => certificate.checkpoint.clone(),
            Self::Header(signed_header) => signed_header.header.checkpoint(),
            Self::Halt(halt) => halt.checkpoint(),
        }
    }

    /// Whether replicas signed it, and not validators.
    pub fn is_header(&self) -> bool {
        matches!(self, Self::Header(_))
    }

    /// Whether the source's replicas or governors signed it, and not validators.
    pub fn is_by_source(&self) -> bool {
        matches!(self, Self::Header(_) | Self::Halt(_))
    }

    /// As [`Narrow::narrowed`].
    pub(super) fn narrowed(&self, peer: LedgerId) -> Self {
        match self {
            Self::Vote(vote) => vote.narrowed(peer).into(),
            Self::Certificate(certificate) => certificate.narrowed(peer).into(),
            Self::Header(signed_header) => signed_header.narrowed(peer).into(),
            Self::Halt(_) => self.clone(),
        }
    }

    /// The same attestation with none of the rows under its root.
    pub(super) fn without_rows(self) -> Self {
        match self {
            Self::Vote(vote) => vote.with_opening(None).into(),
            Self::Certificate(certificate) => certificate.with_opening(None).into(),
            Self::Header(signed_header) => signed_header.with_opening(None).into(),
            Self::Halt(_) => self,
        }
    }

    /// Whether validators signed both, and `later` claims the epoch and the rules that a switch at the
    /// end of this one's epoch would begin (rule 10.4).
    pub(super) fn is_before_switch(&self, later: &Self) -> bool {
        if self.is_by_source() || later.is_by_source() {
            return false;
        }
        let (a, b) = (self.checkpoint(), later.checkpoint());
        (a.epoch.0.checked_add(1), a.rules().next()) == (Some(b.epoch.0), b.rules())
    }

    /// Whether a conflict between the two attestations would be evidence (section 8, rules 1 and
    /// 3).
    pub(super) fn is_comparable(&self, other: &Self) -> bool {
        let (a, b) = (self.checkpoint(), other.checkpoint());
        let same_committee = (a.epoch, a.committee) == (b.epoch, b.committee);
        (a.network, a.source, a.era) == (b.network, b.source, b.era)
            && match (self, other) {
                (Self::Halt(_), it) | (it, Self::Halt(_)) => matches!(it, Self::Certificate(_)),
                // A forked source may have signed both sides, and one validator must not be able to
                // freeze it.
                (Self::Header(_), Self::Vote(_)) | (Self::Vote(_), Self::Header(_)) => false,
                (Self::Header(_), _) | (_, Self::Header(_)) => true,
                // The signing rules bind a validator only within one committee, and across a switch.
                _ => same_committee || self.is_before_switch(other) || other.is_before_switch(self),
            }
    }

    /// Whether the attestation includes the signature of `signer`.
    pub(super) fn is_signed_by(&self, signer: ValidatorIndex) -> bool {
        match self {
            Self::Vote(vote) => vote.signer == signer,
            Self::Certificate(certificate) => certificate.signers.contains(signer),
            Self::Header(_) | Self::Halt(_) => false,
        }
    }

    pub(super) fn verify(&self, genesis: &Genesis, committee: &Signers) -> Result<(), VerifyError> {
        match self {
            Self::Vote(vote) => vote.verify(committee)?,
            Self::Certificate(certificate) => drop(certificate.verify(committee)?),
            Self::Header(signed_header) => return signed_header.verify_narrowed(genesis).map(drop),
            Self::Halt(halt) => return halt.verify(genesis),
        }
        // Section 8, rule 3: validators sign only lists of their own register's length.
        self.checkpoint().check_lane_count(committee.lane_count(genesis.founding_ledgers()))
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

impl From<Halt> for Attestation {
    fn from(halt: Halt) -> Self {
        Self::Halt(halt)
    }
}
