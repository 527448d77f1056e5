//! Verified evidence: the offence, and the keys that committed it (protocol.md, section 8).

use alloc::collections::BTreeSet;
use alloc::string::String;
use alloc::vec::Vec;
use core::fmt;

use super::{ConflictKind, Evidence};
use crate::{
    Checkpoint, Digest, Encode, Epoch, Era, Genesis, Height, LedgerId, NetworkId, PublicKey,
    Signers, ValidatorIndex, ValidatorInfo, VerifiedHeader, VerifyError, VerifyingKey,
};

/// A validator that signed both attestations.
#[derive(Clone, Debug, PartialEq, Eq)]
#[cfg_attr(feature = "serde", derive(serde::Serialize))]
pub struct Offender {
    /// The validator's index in the accused committee.
    pub signer: ValidatorIndex,
    /// The display name of its key: see [`Genesis::name_of`].
    pub name: String,
    /// The key that signed.
    pub key: PublicKey,
}

impl Offender {
    /// The members of `committee` that `signed_both` statements.
    pub(super) fn among(
        committee: &Signers,
        genesis: &Genesis,
        signed_both: impl Fn(ValidatorIndex) -> bool,
    ) -> Vec<Self> {
        (committee.indices().zip(committee.members()))
            .filter(|&(signer, _)| signed_both(signer))
            .map(|(signer, &ValidatorInfo { key, .. })| Self {
                signer,
                name: genesis.name_of(&key),
                key,
            })
            .collect()
    }
}

/// The kinds of misbehaviour that evidence can prove, from the least severe to the most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[cfg_attr(feature = "serde", derive(serde::Serialize), serde(rename_all = "kebab-case"))]
pub enum Offence {
    /// At most f validators each signed two conflicting checkpoints. It freezes nothing.
    Equivocation,
    /// A certificate conflicts with a signed header or a halt. Either the source or the validators lied, so
    /// nobody is named.
    Dispute,
    /// The source's replicas finalized two conflicting headers.
    Fork,
    /// More than f members of one committee each signed two conflicting checkpoints.
    GuiltyCommittee,
}

impl fmt::Display for Offence {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Equivocation => "equivocation",
            Self::Dispute => "dispute",
            Self::Fork => "fork",
            Self::GuiltyCommittee => "guilty committee",
        })
    }
}

/// The result of verifying [`Evidence`]. It names only keys that signed both attestations.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedEvidence {
    /// See [`Evidence::subject`].
    subject: Checkpoint,
    /// See [`Evidence::successor`].
    pub(crate) successor: Option<Digest>,
    conflict: ConflictKind,
    offence: Offence,
    offenders: Vec<Offender>,
    replicas: Vec<(u16, VerifyingKey)>,
}

impl VerifiedEvidence {
    pub(super) fn of_validators(
        evidence: &Evidence,
        committee: &Signers,
        genesis: &Genesis,
    ) -> Result<Self, VerifyError> {
        let Evidence { first, second, .. } = evidence;
        // Section 8: only a key's own two signatures name it.
        let signed_both = |it| first.is_signed_by(it) && second.is_signed_by(it);
        let offenders = Offender::among(committee, genesis, signed_both);
        // Section 8: the table of offences.
        let offence = match offenders.len() {
            _ if evidence.is_dispute() => Offence::Dispute,
            0 => return Err(VerifyError::NoCulprit),
            named if named <= committee.faults() => Offence::Equivocation,
            _ => Offence::GuiltyCommittee,
        };
        Ok(Self { offenders, ..Self::of_nobody(evidence, offence) })
    }

    pub(super) fn of_replicas(
        evidence: &Evidence,
        a: &VerifiedHeader,
        b: &VerifiedHeader,
        genesis: &Genesis,
    ) -> Result<Self, VerifyError> {
        let signed =
            |by: &VerifiedHeader, index| by.proof().signatures.iter().any(|(i, _)| *i == index);
        let keys = genesis.keys(a.header().ledger)?.replicas.iter().copied();
        let replicas = (0..=u16::MAX).zip(keys).filter(|&(i, _)| signed(a, i) && signed(b, i));
        Ok(Self { replicas: replicas.collect(), ..Self::of_nobody(evidence, Offence::Fork) })
    }

    fn of_nobody(evidence: &Evidence, offence: Offence) -> Self {
        let (subject, conflict) = (evidence.subject(), evidence.conflict.clone());
        Self {
            subject,
            successor: evidence.successor(),
            conflict,
            offence,
            offenders: Vec::new(),
            replicas: Vec::new(),
        }
    }

    /// The network.
    pub fn network(&self) -> NetworkId {
        self.subject.network
    }

    /// The ledger that the attestations are about.
    pub fn source(&self) -> LedgerId {
        self.subject.source
    }

    /// The epoch of the validators that signed. For a fork, the first header's epoch.
    pub fn epoch(&self) -> Epoch {
        self.subject.epoch
    }

    /// The digest of that epoch's committee.
    pub fn committee(&self) -> Digest {
        self.subject.committee
    }

    /// The kind of misbehaviour.
    pub fn offence(&self) -> Offence {
        self.offence
    }

    /// The lower of the two heights. In a dispute, that of the certificate.
    pub fn height(&self) -> Height {
        self.subject.height
    }

    /// How the two attestations conflict.
    pub fn conflict(&self) -> &ConflictKind {
        &self.conflict
    }

    /// The validators that signed both attestations, in committee order.
    pub fn offenders(&self) -> &[Offender] {
        &self.offenders
    }

    /// The indices and keys of the source's replicas that signed both sides of a fork.
    pub fn replicas(&self) -> &[(u16, VerifyingKey)] {
        &self.replicas
    }

    /// Whether the evidence shows more faults than the protocol tolerates, and so freezes the
    /// source's lanes. A light client that has adopted a later recovery still ignores it.
    pub fn freezes(&self) -> bool {
        self.offence > Offence::Equivocation
    }

    /// The source's era in both attestations.
    pub fn era(&self) -> Era {
        self.subject.era
    }

    /// A digest that identifies the offence, whatever heights and signers show it. A thousand forks
    /// in one era are one offence, whichever epochs their headers claim.
    pub fn summary(&self) -> Digest {
        let is_by_validators = !self.offenders.is_empty();
        let committee = is_by_validators.then(|| (self.epoch(), self.committee()));
        Digest::of(&(self.source(), self.era(), self.offence as u8, committee).to_bytes())
    }

    /// One digest for the offence, and one for each key's part in it. An evidence store can drop
    /// evidence whose findings it already has.
    pub fn findings(&self) -> impl Iterator<Item = Digest> {
        let summary = self.summary();
        let validators = self.offenders.iter().map(move |it| (summary, it.key).to_bytes());
        let replicas = self.replicas.iter().map(move |(_, key)| (summary, key).to_bytes());
        validators.chain(replicas).map(|bytes| Digest::of(&bytes)).chain([summary])
    }

    /// Whether it proves anything beyond the `known` findings. This is every store's rule for duplicates.
    pub fn adds_to(&self, known: &BTreeSet<Digest>) -> bool {
        self.findings().any(|finding| !known.contains(&finding))
    }
}
