//! Submissions: everything that anybody may send to a ledger without an account (protocol.md,
//! section 7). Each kind carries its own proof, so the sender need not be trusted.

use crate::{
    Abandonment, Adoption, Certificate, CommitteeChange, Confirmation, Delivery, Digest, Encode,
    Evidence, Genesis, Handover, LimitOrder, Reconciliation, ReconciliationPage, Recovery,
    RecoveryProof, SignedHeader, VerifyError, canonical,
};

/// The most bytes that a ledger takes in one submission, unless it is a delivery.
pub const MAX_SUBMISSION_BYTES: usize = 2 << 20;

// A ledger takes every decided change.
const _: () = assert!(crate::Proposal::most_bytes(crate::MAX_MEMBERS) <= MAX_SUBMISSION_BYTES);

/// An input for a ledger to verify and apply.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(clippy::large_enum_variant, reason = "deliveries, the common kind, are nearly as large")]
pub enum Submission {
    /// Messages to apply.
    Delivery(Delivery),
    /// A certificate without messages, which acknowledges messages of the reverse lane.
    Acknowledgement(Certificate),
    /// Another ledger's handover to apply, or this ledger's own to store.
    Handover(Handover),
    /// Evidence to keep, which may freeze a source.
    Evidence(Evidence),
    /// The validators' decision on the next committee, to which this ledger is to hand over.
    CommitteeChange(CommitteeChange),
    /// This ledger's governors order a new era.
    Recovery {
        /// The order.
        recovery: Recovery,
        /// A header that this ledger once finalized, beyond its current height. It proves that
        /// history was lost, and the order then takes effect at once.
        lost: Option<Abandonment>,
    },
    /// This ledger's governors accept another's recovery.
    Adoption(Adoption),
    /// The signed header of one of this ledger's own handovers or recoveries, to store.
    Header(SignedHeader),
    /// This ledger's governors change its limits on one inbound lane.
    LimitOrder(LimitOrder),
    /// Another ledger has begun a new era, so its old committee must no longer be trusted.
    EraEnded(RecoveryProof),
    /// Another ledger's own word on a lane between the two, after which this one may forget data.
    Confirmation(Confirmation),
    /// This ledger's governors tell it what another ledger has recorded of its lost history.
    Reconciliation {
        /// The order.
        order: Reconciliation,
        /// The number of the page, counted from 0.
        index: u32,
        /// That page.
        page: ReconciliationPage,
    },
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
    10 => Confirmation(confirmation),
    11 => Reconciliation { order, index, page },
});

impl Submission {
    /// The submission's certificate, if it has one.
    pub fn certificate(&self) -> Option<&Certificate> {
        match self {
            Self::Delivery(delivery) => Some(&delivery.certificate),
            Self::Acknowledgement(certificate) => Some(certificate),
            Self::Handover(handover) => Some(&handover.certificate),
            _ => None,
        }
    }

    /// Checks that the certificate's time is at most its source's clock skew ahead of a block at `now_ms`
    /// (section 7).
    ///
    /// A ledger checks this first. So the source's clock soon passes the time of any accepted
    /// certificate, and a forged height that the source has not reached by then is a
    /// [`ConflictKind::TimeFell`](crate::ConflictKind::TimeFell).
    pub fn check_time(&self, genesis: &Genesis, now_ms: u64) -> Result<(), VerifyError> {
        let Some(Certificate { checkpoint, .. }) = self.certificate() else { return Ok(()) };
        // A certificate of an unknown source fails a later check.
        let Some(source) = genesis.register.ledger(checkpoint.source) else { return Ok(()) };
        let found_ms = checkpoint.time_ms;
        let is_timely = found_ms <= now_ms.saturating_add(source.max_clock_skew_ms);
        is_timely.then_some(()).ok_or(VerifyError::TimeAhead { found_ms, now_ms })
    }

    /// A digest of everything but a delivery's bodies: see [`Delivery::id`].
    pub fn id(&self) -> Digest {
        match self {
            Self::Delivery(delivery) => delivery.id(),
            other => Digest::tagged("tidewater/submission/1", &other.to_bytes()),
        }
    }
}
