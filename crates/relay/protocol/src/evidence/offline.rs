//! Evidence for a verifier that has only genesis (protocol.md, section 8).
//!
//! It includes the handovers that lead to the accused committee. A Byzantine quorum can make that
//! chain as long as it likes, so no ledger accepts this form.

use alloc::vec::Vec;

use super::{Attestation, ConflictKind, Evidence, VerifiedEvidence};
use crate::{
    BatchWithProof, Chain, DecodeError, EpochState, Genesis, Handover, VerifyError, canonical,
};

/// [`Evidence`], with a chain in place of its committee.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OfflineEvidence {
    /// The attestation at the lower height, or either if the heights are equal.
    pub first: Attestation,
    /// The other attestation.
    pub second: Attestation,
    /// How the two attestations conflict.
    pub conflict: ConflictKind,
    /// The handovers that lead to the committee that signed. For two signed headers, only the
    /// source's admission.
    pub chain: Chain,
}

canonical!(struct OfflineEvidence { first, second, conflict, chain });

impl OfflineEvidence {
    /// Adds to `evidence` the chain that leads to its committee. Verifies nothing.
    pub fn new(Evidence { first, second, conflict, .. }: Evidence, chain: Chain) -> Self {
        Self { first, second, conflict, chain }
    }

    /// Verifies the chain and the evidence, and names the offenders.
    pub fn verify(&self, genesis: &Genesis) -> Result<VerifiedEvidence, VerifyError> {
        let evidence = self.resolve_committee(genesis)?;
        evidence.verify(&genesis.at(self.chain.admission.start(genesis).1))
    }

    /// Checks the chain, and returns the evidence against the committee that it leads to.
    pub fn resolve_committee(&self, genesis: &Genesis) -> Result<Evidence, VerifyError> {
        let (first, second, conflict) =
            (self.first.clone(), self.second.clone(), self.conflict.clone());
        let mut evidence = Evidence { first, second, conflict, committee: None };
        // Section 8, offline evidence: the admission gives the keys of a source that joined.
        evidence.check_conflict(&self.chain.admission.verify(genesis, evidence.source())?)?;
        // Section 8, offline evidence: evidence of a fork accuses replicas and no committee, so its
        // chain must be empty.
        if evidence.is_fork() {
            let needless = DecodeError::Invalid("handovers in evidence against replicas");
            let is_empty = self.chain.recovery.is_none() && self.chain.handovers.is_empty();
            return is_empty.then_some(evidence).ok_or(needless.into());
        }
        // Section 8, offline evidence: the chain is valid, and ends in the validators' era and
        // epoch.
        let subject = evidence.subject();
        let epoch_state = EpochState::from_chain(genesis, subject.source, &self.chain)?;
        if (epoch_state.era(), epoch_state.epoch()) != (subject.era, subject.epoch) {
            return Err(DecodeError::Invalid("handovers that end in another era or epoch").into());
        }
        evidence.committee = Some(epoch_state.committee().clone());
        Ok(evidence)
    }

    /// As [`Evidence::find`], for attestations of any committees. Those of different committees are
    /// reduced to two of one (protocol.md, section 9, promise 5).
    ///
    /// `known` should hold the handovers, in any order, that lead to each committee, forged or not.
    pub fn find(
        genesis: &Genesis,
        a: impl Into<Attestation>,
        b: impl Into<Attestation>,
        known: &Chain,
        batches: &[BatchWithProof],
    ) -> Option<(Self, VerifiedEvidence)> {
        let (a, b) = (a.into(), b.into());
        let judge = |a: &Attestation, b: &Attestation| {
            let evidence = Evidence::build_unverified(a, b, batches)?;
            let chain = match evidence.is_fork() {
                true => known.admission.clone().into(),
                false => known.leading_to(&evidence.subject())?,
            };
            let evidence = Self::new(evidence, chain);
            evidence.verify(genesis).ok().map(|verified| (evidence, verified))
        };
        let ancestors = |attestation: &Attestation| -> Vec<_> {
            let chain = known.leading_to(&attestation.checkpoint());
            chain.iter().flat_map(|chain| &chain.handovers).map(Handover::attestation).collect()
        };
        judge(&a, &b).or_else(|| {
            let known: Vec<_> = known.handovers.iter().map(Handover::attestation).collect();
            let (before_a, before_b) = (ancestors(&a), ancestors(&b));
            let direct = known.iter().flat_map(|handover| [(&a, handover), (&b, handover)]);
            let parted = before_a.iter().flat_map(|a| before_b.iter().map(move |b| (a, b)));
            direct.chain(parted).find_map(|(a, b)| judge(a, b))
        })
    }
}
