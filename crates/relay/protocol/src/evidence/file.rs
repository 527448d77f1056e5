//! The contents of an evidence file, and its making from any two conflicting certificates
//! (protocol.md, section 8, and promise 5 in section 9).

use alloc::vec::Vec;

use super::{Offender, OfflineEvidence, RivalChanges};
use crate::proof_file::OTHER_KIND;
use crate::{
    BatchWithProof, Certificate, Chain, Decode, DecodeError, Encode, Epoch, Genesis, Proof, Reader,
    VerifyError,
};

/// Unverified evidence of either kind, for a verifier that has no ledger's state.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(clippy::large_enum_variant, reason = "both kinds are large, and neither is common")]
pub enum EvidenceFile {
    /// Two attestations about one source.
    Attestations(OfflineEvidence),
    /// Two changes of one committee.
    Changes(RivalChanges),
}

impl EvidenceFile {
    /// Verifies the evidence, and returns the validators that it names.
    pub fn verify(&self, genesis: &Genesis) -> Result<Vec<Offender>, VerifyError> {
        match self {
            Self::Attestations(it) => Ok(it.verify(genesis)?.offenders().into()),
            Self::Changes(it) => it.verify(genesis),
        }
    }

    /// Whether its committee changes begin at a trust anchor, so that genesis alone cannot verify it.
    pub fn is_anchored(&self, genesis: &Genesis) -> bool {
        match self {
            Self::Attestations(it) => it.chain.admission.is_anchored(genesis),
            Self::Changes(it) => {
                !it.path.first().unwrap_or(&it.first).ends(Epoch(0), &genesis.committee)
            }
        }
    }

    /// Makes verified evidence from two certificates of one source and era that conflict.
    ///
    /// `chains` should lead to each certificate's committee. Where two of them part, a committee
    /// signed twice, and the evidence is against that one. For `batches`, see [`super::Evidence::find`].
    pub fn from_certificates(
        genesis: &Genesis,
        [a, b]: [&Certificate; 2],
        chains: &[Chain],
        batches: &[BatchWithProof],
    ) -> Option<Self> {
        let handovers = Vec::from_iter(chains.iter().flat_map(|it| &it.handovers).cloned());
        let attestations = chains.iter().chain([const { &Chain::EMPTY }]).find_map(|start| {
            let known = Chain { handovers: handovers.clone(), ..start.clone() };
            OfflineEvidence::find(genesis, a.clone(), b.clone(), &known, batches)
        });
        attestations.map(|(it, _)| Self::Attestations(it)).or_else(|| {
            let admissions = chains.iter().map(|it| &it.admission.0);
            let pairs = admissions.clone().flat_map(|a| admissions.clone().map(move |b| (a, b)));
            let mut rivals = pairs.filter_map(|(a, b)| RivalChanges::find(a, b));
            rivals.find(|it| it.verify(genesis).is_ok()).map(Self::Changes)
        })
    }
}

impl Encode for EvidenceFile {
    fn encode(&self, out: &mut Vec<u8>) {
        match self {
            Self::Attestations(it) => it.encode(out),
            Self::Changes(it) => it.encode_file(out),
        }
    }
}

impl Decode for EvidenceFile {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let start = reader.clone();
        match RivalChanges::decode_file(reader) {
            Err(OTHER_KIND) => {
                *reader = start;
                reader.read().map(Self::Attestations)
            }
            changes => changes.map(Self::Changes),
        }
    }
}
