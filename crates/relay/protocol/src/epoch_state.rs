//! A verifier's trusted committee for one epoch of one source, and the rules that advance it
//! (protocol.md, section 6).
//!
//! Exactly one committee certifies each height, with no grace period. A verifier trusts a committee
//! until it has applied that committee's handover, so retired committees must erase their keys.

use crate::{
    Certificate, Chain, Checkpoint, Committee, Epoch, Era, Genesis, Handover, Height, Lane,
    LedgerId, NetworkId, RecoveryProof, Rules, VerifiedCertificate, VerifyError, canonical,
};

/// The trusted state of one epoch of one source. Decode only what this process stored: decoding
/// verifies nothing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EpochState {
    network: NetworkId,
    /// How many ledgers genesis has.
    founding_ledgers: u16,
    source: LedgerId,
    min_committee: u16,
    era: Era,
    epoch: Epoch,
    committee: Committee,
    began: Option<Height>,
}

canonical!(struct EpochState { network, founding_ledgers, source, min_committee, era, epoch, committee, began });

impl EpochState {
    /// Epoch 0 of `source`.
    pub fn first(genesis: &Genesis, source: LedgerId) -> Self {
        Self::starting(genesis, source, Epoch(0), &genesis.committee)
    }

    /// The first state of a lane that begins with a join: `epoch` of era 0. The caller trusts
    /// `committee` through its own chain of committee changes (section 6, "Joining").
    pub fn starting(
        genesis: &Genesis,
        source: LedgerId,
        epoch: Epoch,
        committee: &Committee,
    ) -> Self {
        Self {
            network: genesis.network,
            founding_ledgers: genesis.founding_ledgers() as u16,
            source,
            min_committee: genesis.min_committee,
            era: Era(0),
            epoch,
            committee: committee.clone(),
            began: None,
        }
    }

    /// Verifies `chain` from genesis, and returns the state that it leads to.
    pub fn from_chain(
        genesis: &Genesis,
        source: LedgerId,
        chain: &Chain,
    ) -> Result<Self, VerifyError> {
        Self::from_lane_chain(genesis, Lane { source, destination: source }, chain).map(|it| it.0)
    }

    /// Like [`Self::from_chain`], for the chain that the destination of `lane` has followed. That
    /// begins with the admission of the newer of the two ledgers, as the lane does. It also returns genesis with the
    /// chain's ledgers and keys.
    pub fn from_lane_chain(
        genesis: &Genesis,
        lane: Lane,
        chain: &Chain,
    ) -> Result<(Self, Genesis), VerifyError> {
        let Lane { source, destination } = lane;
        let committee =
            chain.admission.verify_for(genesis, source.max(destination), &[source, destination])?;
        let genesis = genesis.for_proof((chain.admission.epoch(), &committee), &chain.keys)?;
        let first = Self::starting(&genesis, source, chain.admission.epoch(), &committee);
        let start = chain
            .recovery
            .iter()
            .try_fold(first, |epoch_state, it| epoch_state.recover(it, &genesis))?;
        chain
            .handovers
            .iter()
            .try_fold(start, |epoch_state, handover| epoch_state.apply_handover(handover, &genesis))
            .map(|last| (last, genesis))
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

    /// The epoch's committee.
    pub fn committee(&self) -> &Committee {
        &self.committee
    }

    /// The source's era.
    pub fn era(&self) -> Era {
        self.era
    }

    /// Checks that `checkpoint` belongs to this epoch. No signature is verified.
    pub fn check(&self, checkpoint: &Checkpoint) -> Result<(), VerifyError> {
        // Section 6: the checkpoint has this network and source.
        self.check_source(checkpoint)?;
        // Section 6: it is of this era.
        if checkpoint.era != self.era {
            return Err(VerifyError::OtherEra { found: checkpoint.era, current: self.era });
        }
        // Section 6: it is of exactly this epoch. There is no grace period.
        let (found, current) = (checkpoint.epoch, self.epoch);
        if found < current {
            return Err(VerifyError::EpochOver { found, current });
        }
        if found > current {
            return Err(VerifyError::EpochAhead { found, current });
        }
        // Section 6: it names this epoch's committee.
        checkpoint.check_committee(&self.committee)?;
        // Section 4: it has one entry for each ledger of this epoch's register.
        let unlisted = if self.committee.rules().is_first() { self.founding_ledgers } else { 0 };
        checkpoint
            .check_lane_count(usize::from(unlisted) + self.committee.entries().ledgers.len())?;
        // Section 6: it is above the handover that began this epoch.
        match self.began {
            Some(handover) if checkpoint.height <= handover => {
                Err(VerifyError::BeforeHandover { found: checkpoint.height, handover })
            }
            _ => Ok(()),
        }
    }

    /// Checks that the certificate's checkpoint belongs to this epoch, and that the epoch's
    /// committee signed.
    pub fn verify_certificate(
        &self,
        certificate: &Certificate,
    ) -> Result<VerifiedCertificate, VerifyError> {
        self.check(&certificate.checkpoint)?;
        certificate.verify(&self.committee)
    }

    /// Verifies `handover`, and returns the state of the next epoch.
    pub fn apply_handover(
        &self,
        handover: &Handover,
        genesis: &Genesis,
    ) -> Result<Self, VerifyError> {
        let Handover { certificate, next } = handover;
        // Section 6: the outgoing committee certified the handover.
        self.verify_certificate(certificate)?;
        let last = &certificate.checkpoint;
        // Section 6: the checkpoint names this successor, and the epoch can still rise. The
        // certificate is an aggregate, because it is kept for ever and appears in every later
        // proof.
        if !certificate.is_aggregate()
            || last.next != Some(next.digest())
            || last.epoch.next() == last.epoch
        {
            return Err(VerifyError::NotAHandover);
        }
        let (epoch, committee) = (last.epoch.next(), next.verify(genesis, &self.committee)?);
        // Rule 11.1: a verifier follows no committee whose rules it lacks.
        committee.rules().check_reached(Rules::NEWEST)?;
        Ok(Self { epoch, committee, began: Some(last.height), ..*self })
    }

    /// Verifies a governance recovery, and returns the first state of its era. The result ignores
    /// this state's epoch, committee and height, because a Byzantine quorum may have chosen those.
    pub fn recover(&self, proof: &RecoveryProof, genesis: &Genesis) -> Result<Self, VerifyError> {
        // Section 6: the recovery's header has this network and source.
        self.check_source(&proof.signed_header.header.checkpoint())?;
        let (era, epoch) = (proof.recovery.era, proof.recovery.epoch);
        // Section 6: eras only rise, so a recovery cannot be replayed.
        if era <= self.era {
            return Err(VerifyError::EraReached { found: era, current: self.era });
        }
        // Section 6: the source's governors ordered the recovery, and it has taken effect.
        proof.verify(genesis)?;
        Ok(Self { era, epoch, committee: proof.recovery.committee.clone(), began: None, ..*self })
    }

    fn check_source(&self, checkpoint: &Checkpoint) -> Result<(), VerifyError> {
        if checkpoint.network != self.network {
            return Err(VerifyError::WrongNetwork { found: checkpoint.network });
        }
        let (found, expected) = (checkpoint.source, self.source);
        (found == expected).then_some(()).ok_or(VerifyError::WrongLedger { found, expected })
    }
}
