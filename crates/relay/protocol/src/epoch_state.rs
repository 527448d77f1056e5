//! Which committee answers for a source, and from which height: exactly one, with no grace period.
//! Assumes that retired committees erased their keys: one who follows handovers from genesis
//! trusts each committee until it has seen that committee's handover.

use crate::{
    Certificate, Chain, Checkpoint, Committee, Epoch, Era, Genesis, Handover, Height, LedgerId,
    NetworkId, RecoveryProof, VerifiedCertificate, VerifyError, canonical,
};

/// One epoch of one source. Its decoder is for reading back one's own state.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EpochState {
    network: NetworkId,
    /// How many ledgers the network has.
    ledgers: u16,
    source: LedgerId,
    min_committee: u16,
    era: Era,
    epoch: Epoch,
    committee: Committee,
    began: Option<Height>,
}

canonical!(struct EpochState { network, ledgers, source, min_committee, era, epoch, committee, began });

impl EpochState {
    /// Epoch 0 of `source`.
    pub fn first(genesis: &Genesis, source: LedgerId) -> Self {
        let (network, committee) = (genesis.network, genesis.committee.clone());
        let min_committee = genesis.min_committee;
        Self {
            network,
            ledgers: genesis.ledgers.len() as u16,
            source,
            min_committee,
            era: Era(0),
            epoch: Epoch(0),
            committee,
            began: None,
        }
    }

    /// The term that `chain` leads to.
    pub fn from_chain(
        genesis: &Genesis,
        source: LedgerId,
        chain: &Chain,
    ) -> Result<Self, VerifyError> {
        genesis.ledger(source)?;
        let first = Self::first(genesis, source);
        let start = chain
            .recovery
            .iter()
            .try_fold(first, |epoch_state, it| epoch_state.recover(it, genesis))?;
        chain
            .handovers
            .iter()
            .try_fold(start, |epoch_state, handover| epoch_state.apply_handover(handover))
    }

    /// The network.
    pub fn network(&self) -> NetworkId {
        self.network
    }

    /// The ledger.
    pub fn source(&self) -> LedgerId {
        self.source
    }

    /// The epoch.
    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// The committee that answers for it.
    pub fn committee(&self) -> &Committee {
        &self.committee
    }

    /// The source's era.
    pub fn era(&self) -> Era {
        self.era
    }

    /// Checks that `checkpoint` belongs to this term. No cryptography.
    pub fn check(&self, checkpoint: &Checkpoint) -> Result<(), VerifyError> {
        self.check_source(checkpoint)?;
        if checkpoint.era != self.era {
            return Err(VerifyError::OtherEra { found: checkpoint.era, current: self.era });
        }
        let (found, current) = (checkpoint.epoch, self.epoch);
        if found < current {
            return Err(VerifyError::EpochOver { found, current });
        }
        if found > current {
            return Err(VerifyError::EpochAhead { found, current });
        }
        checkpoint.check_committee(&self.committee)?;
        match self.began {
            Some(handover) if checkpoint.height <= handover => {
                Err(VerifyError::BeforeHandover { found: checkpoint.height, handover })
            }
            _ => Ok(()),
        }
    }

    /// Checks that `certificate` belongs to this term and that its committee signed.
    pub fn verify_certificate(
        &self,
        certificate: &Certificate,
    ) -> Result<VerifiedCertificate, VerifyError> {
        self.check(&certificate.checkpoint)?;
        certificate.verify(&self.committee)
    }

    /// The next term, if this one's committee certified `handover`.
    pub fn apply_handover(&self, handover: &Handover) -> Result<Self, VerifyError> {
        let Handover { certificate, next } = handover;
        self.verify_certificate(certificate)?;
        let last = &certificate.checkpoint;
        // A handover is kept for ever and travels in every later proof, so it must be an aggregate.
        if !certificate.is_aggregate()
            || last.next != Some(next.digest())
            || last.epoch.next() == last.epoch
        {
            return Err(VerifyError::NotAHandover);
        }
        next.check_size(self.min_committee)?;
        next.inherit_possession(&self.committee);
        next.check_possession()?;
        let (epoch, committee) = (last.epoch.next(), next.clone());
        Ok(Self { epoch, committee, began: Some(last.height), ..*self })
    }

    /// The first term of a later era. It does not depend on this term's epoch, committee or height,
    /// since a guilty committee may have chosen those.
    pub fn recover(&self, proof: &RecoveryProof, genesis: &Genesis) -> Result<Self, VerifyError> {
        self.check_source(&proof.signed_header.header.checkpoint())?;
        let (era, epoch) = (proof.recovery.era, proof.recovery.epoch);
        // Eras only rise, so a recovery works once.
        if era <= self.era {
            return Err(VerifyError::EraReached { found: era, current: self.era });
        }
        proof.verify(genesis)?;
        Ok(Self { era, epoch, committee: proof.recovery.committee.clone(), began: None, ..*self })
    }

    fn check_source(&self, checkpoint: &Checkpoint) -> Result<(), VerifyError> {
        if checkpoint.network != self.network {
            return Err(VerifyError::WrongNetwork { found: checkpoint.network });
        }
        checkpoint.check_lane_count(self.ledgers.into())?;
        let (found, expected) = (checkpoint.source, self.source);
        (found == expected).then_some(()).ok_or(VerifyError::WrongLedger { found, expected })
    }
}
