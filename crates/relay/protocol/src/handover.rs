//! Handovers: the certified checkpoints that end an epoch and name the next committee (protocol.md,
//! section 6).
//!
//! A handover is unverified until [`crate::EpochState::apply_handover`] accepts it.

use alloc::vec::Vec;

use crate::{
    Admission, Any, AppliedChange, Bare, Certificate, Checkpoint, Committee, Decode, DecodeError,
    Encode, Epoch, Era, Genesis, Height, KeyProof, LedgerId, NextCommittee, Reader, RecoveryProof,
    Rules, VerifyError, Versioned, self_describing,
};

/// An unverified proof that `next` certifies a source's checkpoints from the following height on.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Handover {
    /// The outgoing committee's certificate of the epoch's last checkpoint.
    pub certificate: Certificate,
    /// The incoming committee.
    pub next: NextCommittee,
}

impl Versioned for Handover {
    fn rules(&self) -> Rules {
        self.next.rules()
    }

    fn encode_bare(&self, out: &mut Vec<u8>) {
        match self.rules() {
            Rules::ONE => (Bare(&self.certificate), Bare(&self.next)).encode(out),
            _ => (Any(&self.certificate), Bare(&self.next)).encode(out),
        }
    }

    fn decode_bare(rules: Rules, reader: &mut Reader) -> Result<Self, DecodeError> {
        let certificate = if rules == Rules::ONE { reader.bare(rules)? } else { reader.any()? };
        Ok(Self { certificate, next: reader.bare(rules)? })
    }
}

self_describing!(Handover);

impl Handover {
    /// The handover from `current` to `next` that `certificate` certifies.
    pub fn certified(certificate: Certificate, current: &Committee, next: &Committee) -> Self {
        Self { certificate, next: NextCommittee::between(current, next) }
    }

    /// The last checkpoint of the epoch.
    pub fn checkpoint(&self) -> Checkpoint {
        self.certificate.checkpoint.clone()
    }

    /// The ledger that hands over.
    pub fn source(&self) -> LedgerId {
        self.certificate.checkpoint.source
    }

    /// The era of the handover.
    pub fn era(&self) -> Era {
        self.certificate.checkpoint.era
    }

    /// The epoch that ends.
    pub fn epoch(&self) -> Epoch {
        self.certificate.checkpoint.epoch
    }

    /// The last height of that epoch.
    pub fn height(&self) -> Height {
        self.certificate.checkpoint.height
    }
}

/// The admission, the recovery and the handovers that lead a verifier from genesis to one of a source's
/// committees.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Chain {
    /// The proof that the source joined, unless it is a ledger of genesis.
    pub admission: Admission,
    /// The proofs of the revised keys that have signed anything in a proof file. Only such a file holds
    /// them: nodes have their own rings, so their encoding of a chain leaves these out.
    pub keys: Vec<KeyProof>,
    /// The recovery that began the era, or `None` in era 0. With a recovery, the verifier trusts
    /// the source's governors.
    pub recovery: Option<RecoveryProof>,
    /// The era's handovers, oldest first.
    pub handovers: Vec<Handover>,
}

impl Encode for Chain {
    fn encode(&self, out: &mut Vec<u8>) {
        (&self.admission, &self.recovery, &self.handovers).encode(out);
    }
}

impl Decode for Chain {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let (admission, recovery, handovers) = reader.read()?;
        Ok(Self { admission, keys: Vec::new(), recovery, handovers })
    }
}

impl Chain {
    /// The chain to the genesis committee.
    pub const EMPTY: Self = Self {
        admission: Admission::NONE,
        keys: Vec::new(),
        recovery: None,
        handovers: Vec::new(),
    };

    /// The committee that the chain leads to. No signature is verified.
    pub fn resolve(&self, genesis: &Genesis) -> Result<Committee, VerifyError> {
        let first = match &self.recovery {
            Some(proof) => proof.recovery.committee.clone(),
            None => self.admission.resolve(genesis)?,
        };
        self.handovers.iter().try_fold(first, |current, it| it.next.resolve(genesis, &current))
    }

    /// The era and epoch in which the chain begins.
    pub fn start(&self) -> (Era, Epoch) {
        self.recovery
            .as_ref()
            .map_or((Era(0), self.admission.epoch()), |it| (it.recovery.era, it.recovery.epoch))
    }

    /// The handover that ends `epoch` of `era`.
    pub fn ending(&self, era: Era, epoch: Epoch) -> Option<&Handover> {
        let first = self.handovers.first().filter(|first| first.era() == era)?;
        let index = epoch.0.checked_sub(first.epoch().0)?;
        self.handovers.get(usize::try_from(index).ok()?)
    }

    /// The part of this chain that leads to the committee of `checkpoint`. The handovers in `self`
    /// may be in any order, and of several branches. This verifies nothing.
    pub fn leading_to(&self, checkpoint: &Checkpoint) -> Option<Self> {
        let Checkpoint { source, era, mut epoch, mut committee, .. } = *checkpoint;
        let recovery = match era {
            Era(0) => None,
            _ => Some(self.recovery.as_ref().filter(|proof| proof.recovery.era == era)?),
        };
        let mut handovers = Vec::new();
        while epoch > recovery.map_or(self.admission.epoch(), |proof| proof.recovery.epoch) {
            epoch.0 -= 1;
            let handover = self.handovers.iter().find(|handover| {
                handover.next.digest() == committee
                    && (handover.source(), handover.era(), handover.epoch()) == (source, era, epoch)
            })?;
            committee = handover.certificate.checkpoint.committee;
            handovers.push(handover.clone());
        }
        handovers.reverse();
        let (admission, keys) = (self.admission.clone(), self.keys.clone());
        Some(Self { admission, keys, recovery: recovery.cloned(), handovers })
    }
}

impl From<Vec<Handover>> for Chain {
    fn from(handovers: Vec<Handover>) -> Self {
        Self { handovers, ..Self::EMPTY }
    }
}

impl From<RecoveryProof> for Chain {
    fn from(recovery: RecoveryProof) -> Self {
        Self { recovery: Some(recovery), ..Self::EMPTY }
    }
}

impl From<Admission> for Chain {
    fn from(admission: Admission) -> Self {
        Self { admission, ..Self::EMPTY }
    }
}

impl From<Admission<AppliedChange>> for Chain {
    fn from(admission: Admission<AppliedChange>) -> Self {
        admission.to_proof().into()
    }
}
