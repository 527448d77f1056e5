//! Handovers: the certified checkpoints that end an epoch and name the next committee (protocol.md,
//! section 6).
//!
//! A handover is unverified until [`crate::EpochState::apply_handover`] accepts it.

use alloc::vec::Vec;

use crate::{
    Admission, Certificate, Checkpoint, Committee, Epoch, Era, Height, LedgerId, RecoveryProof,
    canonical,
};

/// An unverified proof that `next` certifies a source's checkpoints from the following height on.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Handover {
    /// The outgoing committee's certificate of the epoch's last checkpoint.
    pub certificate: Certificate,
    /// The incoming committee.
    pub next: Committee,
}

canonical!(struct Handover { certificate, next });

impl Handover {
    /// The handover to `next` that `certificate` certifies.
    pub fn certified(certificate: Certificate, next: Committee) -> Self {
        Self { certificate, next }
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
    /// The recovery that began the era, or `None` in era 0. With a recovery, the verifier trusts
    /// the source's governors.
    pub recovery: Option<RecoveryProof>,
    /// The era's handovers, oldest first.
    pub handovers: Vec<Handover>,
}

canonical!(struct Chain { admission, recovery, handovers });

impl Chain {
    /// The chain to the genesis committee.
    pub const EMPTY: Self =
        Self { admission: Admission::NONE, recovery: None, handovers: Vec::new() };

    /// The committees that the admission, the recovery and the handovers install, in order.
    pub fn committees(&self) -> impl Iterator<Item = &Committee> {
        let recovered = self.recovery.iter().map(|proof| &proof.recovery.committee);
        let admitted = self.admission.0.last().map(|change| &change.proposal.next);
        admitted
            .into_iter()
            .chain(recovered)
            .chain(self.handovers.iter().map(|handover| &handover.next))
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
        Some(Self { admission: self.admission.clone(), recovery: recovery.cloned(), handovers })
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
