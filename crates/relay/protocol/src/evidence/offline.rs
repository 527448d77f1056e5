//! Evidence for a verifier that has only genesis (protocol.md, section 8).
//!
//! It includes the handovers that lead to the accused committee. A Byzantine quorum can make that
//! chain as long as it likes, so no ledger accepts this form.

use alloc::vec::Vec;

use super::{Attestation, ConflictKind, Evidence, VerifiedEvidence, encode_clash, rules_of};
use crate::current_keys::last_terms;
use crate::{
    BatchWithProof, Chain, DecodeError, Encode, EpochState, Genesis, Handover, Proof, Proved,
    Reader, Revision, Rules, VerifyError,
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
    /// source's admission and keys.
    pub chain: Chain,
    /// In a dispute, the revisions of the source's keys that no committee may have endorsed (rule 10.6).
    pub revisions: Vec<Revision>,
}

impl Proof for OfflineEvidence {
    const PROVED: Proved = Proved::Evidence;

    fn latest_rules(&self) -> Rules {
        let least = if self.revisions.is_empty() { Rules::ONE } else { Rules::TWO };
        rules_of(&self.first, &self.second).max(self.chain.latest_rules()).max(least)
    }

    fn encode_in(&self, rules: Rules, out: &mut Vec<u8>) {
        encode_clash([&self.first, &self.second], &self.conflict, out);
        self.chain.encode_in(rules, out);
        if rules != Rules::ONE {
            self.revisions.encode(out);
        }
    }

    fn decode_in(rules: Rules, reader: &mut Reader) -> Result<Self, DecodeError> {
        let (first, second, conflict) = reader.read()?;
        if rules_of(&first, &second) > rules {
            return Err(DecodeError::Invalid("form of evidence"));
        }
        let chain = Chain::decode_in(rules, reader)?;
        let revisions = if rules == Rules::ONE { Vec::new() } else { reader.read()? };
        Ok(Self { first, second, conflict, chain, revisions })
    }
}

crate::proof_file!(OfflineEvidence);

impl OfflineEvidence {
    /// Adds to `evidence` the chain that leads to its committee. Verifies nothing.
    pub fn new(Evidence { first, second, conflict, .. }: Evidence, chain: Chain) -> Self {
        Self { first, second, conflict, chain, revisions: Vec::new() }
    }

    /// Verifies the chain and the evidence, and names the offenders.
    pub fn verify(&self, genesis: &Genesis) -> Result<VerifiedEvidence, VerifyError> {
        let evidence = self.resolve_committee(genesis)?;
        evidence.verify(&self.genesis(genesis)?)
    }

    /// Verifies the keys and the revisions, and returns the genesis against which to verify the
    /// evidence. The caller must also [check the chain](Self::resolve_committee).
    pub fn genesis(&self, genesis: &Genesis) -> Result<Genesis, VerifyError> {
        let Chain { admission, keys, .. } = &self.chain;
        let genesis = genesis.for_proof((admission.epoch(), &admission.resolve(genesis)?), keys)?;
        if self.revisions.is_empty() {
            return Ok(genesis);
        }
        // Rule 10.6: only a dispute may rest on its source's governors alone.
        if self.first.is_by_source() == self.second.is_by_source() {
            return Err(
                DecodeError::Invalid("revisions beside other evidence than a dispute").into()
            );
        }
        let (found, expected) =
            (last_terms(&self.revisions)?.ledger, self.first.checkpoint().source);
        if found != expected {
            return Err(VerifyError::WrongLedger { found, expected });
        }
        genesis.revised(&self.revisions)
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
        evidence.committee = Some(epoch_state.committee().signers().clone());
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
                true => Chain { keys: known.keys.clone(), ..known.admission.clone().into() },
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
