//! The end of an epoch: one height of a source that names the next committee.
//! A handover is only a claim until a [`crate::Term`] has followed it.

use alloc::vec::Vec;

use crate::{
    Addresses, Attestation, Certificate, Checkpoint, Committee, Digest, Epoch, Finality, Height,
    LedgerId, Recovery, Signature, canonical,
};

/// The most handovers that one proof or piece of evidence may carry.
pub const MAX_HANDOVERS: usize = 4096;

/// A claim that `next` answers for a source from the following height on.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Handover {
    /// Who says so.
    pub how: Authority,
    /// The incoming committee.
    pub next: Committee,
}

canonical!(struct Handover { how, next });

/// Who may end an epoch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Authority {
    /// The outgoing committee certified the handover's checkpoint.
    Certified(Certificate),
    /// The source's governors replaced the committee, and the source finalized that.
    Decreed {
        /// The header in which the [`Recovery`] took effect.
        finality: Finality,
        /// That recovery's addresses.
        addresses: Addresses,
        /// That recovery's approvals.
        approvals: Vec<(u16, Signature)>,
    },
}

canonical!(enum Authority { 0 => Certified(certificate), 1 => Decreed { finality, addresses, approvals } });

impl Handover {
    /// An ordinary handover.
    pub fn certified(certificate: Certificate, next: Committee) -> Self {
        Self { how: Authority::Certified(certificate), next }
    }

    /// The handover that `recovery` made in the header of `finality`.
    pub fn decreed(recovery: Recovery, finality: Finality) -> Self {
        let Recovery { next, addresses, approvals, .. } = recovery;
        Self { how: Authority::Decreed { finality, addresses, approvals }, next }
    }

    /// Whether governors made it, and not the outgoing committee.
    pub fn is_decreed(&self) -> bool {
        matches!(self.how, Authority::Decreed { .. })
    }

    /// The outgoing committee's certificate, unless it was decreed.
    pub fn certificate(&self) -> Option<&Certificate> {
        match &self.how {
            Authority::Certified(certificate) => Some(certificate),
            Authority::Decreed { .. } => None,
        }
    }

    /// The last checkpoint of the epoch.
    pub fn checkpoint(&self) -> Checkpoint {
        match &self.how {
            Authority::Certified(certificate) => certificate.checkpoint.clone(),
            Authority::Decreed { finality, .. } => finality.header.checkpoint(),
        }
    }

    /// The ledger that hands over.
    pub fn source(&self) -> LedgerId {
        self.checkpoint().source
    }

    /// The epoch that ends.
    pub fn epoch(&self) -> Epoch {
        self.checkpoint().epoch
    }

    /// The last height of that epoch.
    pub fn height(&self) -> Height {
        self.checkpoint().height
    }

    /// The signatures on the handover's checkpoint, for use as evidence.
    pub fn attestation(&self) -> Attestation {
        match &self.how {
            Authority::Certified(certificate) => certificate.clone().into(),
            Authority::Decreed { finality, .. } => finality.clone().into(),
        }
    }

    /// Picks, from `known` in any order, the handovers that lead to the committee of `checkpoint`,
    /// oldest first. They start at genesis or at the last recovery. Verifies nothing.
    pub fn leading_to(checkpoint: &Checkpoint, known: &[Self]) -> Option<Vec<Self>> {
        let mut chain = Vec::new();
        let (mut epoch, mut committee): (Epoch, Digest) = (checkpoint.epoch, checkpoint.committee);
        while epoch > Epoch(0) && !chain.last().is_some_and(Self::is_decreed) {
            epoch.0 -= 1;
            let fits = |handover: &&Self| {
                handover.next.digest() == committee
                    && (handover.source(), handover.epoch()) == (checkpoint.source, epoch)
            };
            let handover =
                known.iter().filter(fits).min_by_key(|handover| !handover.is_decreed())?;
            committee = handover.checkpoint().committee;
            chain.push(handover.clone());
        }
        chain.reverse();
        Some(chain)
    }
}
