//! All that anyone may hand a ledger without an account. Each kind proves itself, so who brought
//! it does not matter.

use crate::{
    Adoption, Certificate, CommitteeChange, Delivery, Digest, Encode, Evidence, Genesis, Handover,
    LimitOrder, Recovery, RecoveryProof, SignedHeader, VerifyError, canonical,
};

/// The most bytes that a ledger takes in one submission, unless it is a delivery.
pub const MAX_SUBMISSION_BYTES: usize = 2 << 20;

/// Something for a ledger to check and act on.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(clippy::large_enum_variant, reason = "deliveries, the common kind, are nearly as large")]
pub enum Submission {
    /// Messages to apply.
    Delivery(Delivery),
    /// A certificate alone, for the applied counts in it.
    Acknowledgement(Certificate),
    /// Another ledger's handover to follow, or this ledger's own to keep.
    Handover(Handover),
    /// Evidence to keep, which may freeze a source.
    Evidence(Evidence),
    /// The validators' decision on the next committee, to which this ledger is to hand over.
    CommitteeChange(CommitteeChange),
    /// This ledger's governors order a new era.
    Recovery {
        /// The order.
        recovery: Recovery,
        /// A header that this ledger once finalized and has not reached. It shows that history was
        /// lost, and the order then takes effect at once.
        lost: Option<SignedHeader>,
    },
    /// This ledger's governors accept another's recovery.
    Adoption(Adoption),
    /// The finality proof of one of this ledger's own handovers or recoveries, to keep.
    Header(SignedHeader),
    /// This ledger's governors change its limits on one inbound lane.
    LimitOrder(LimitOrder),
    /// Another ledger has begun a new era, so its old committee is no longer to be believed.
    EraEnded(RecoveryProof),
}

canonical!(enum Submission {
    0 => Delivery(delivery),
    1 => Acknowledgement(certificate),
    2 => Handover(handover),
    3 => Evidence(evidence),
    4 => CommitteeChange(change),
    5 => Recovery { recovery, lost },
    6 => Adoption(adoption),
    7 => Header(signed_header),
    8 => LimitOrder(order),
    9 => EraEnded(proof),
});

impl Submission {
    /// The certificate that it asks a ledger to believe, if any.
    pub fn certificate(&self) -> Option<&Certificate> {
        match self {
            Self::Delivery(delivery) => Some(&delivery.certificate),
            Self::Acknowledgement(certificate) => Some(certificate),
            Self::Handover(handover) => Some(&handover.certificate),
            _ => None,
        }
    }

    /// Checks that its certificate, if any, is not from the future of a block at `now_ms`.
    ///
    /// A ledger checks this before anything else. The source's clock therefore soon passes the time
    /// of any certificate that was accepted, and a forged height that the source has not reached
    /// by then is a [`ConflictKind::TimeFell`](crate::ConflictKind::TimeFell).
    pub fn check_time(&self, genesis: &Genesis, now_ms: u64) -> Result<(), VerifyError> {
        match self.certificate().map(|certificate| certificate.checkpoint.time_ms) {
            Some(found_ms) if found_ms > now_ms.saturating_add(genesis.max_clock_skew_ms) => {
                Err(VerifyError::TimeAhead { found_ms, now_ms })
            }
            _ => Ok(()),
        }
    }

    /// A digest of everything but a delivery's bodies: see [`Delivery::id`].
    pub fn id(&self) -> Digest {
        match self {
            Self::Delivery(delivery) => delivery.id(),
            other => Digest::tagged("tidewater/submission/1", &other.to_bytes()),
        }
    }
}
