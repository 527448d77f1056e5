//! What the lanes from one source share: its newest certificate and its handovers.

use std::{collections::BTreeMap, time::Duration};

use tidewater_connector::InboundLane;
use tidewater_protocol::{Epoch, Era, Handover, LedgerId, VerifiedCertificate};

use super::acknowledger::{applied_count, new_count};
use super::pending_certificates::PendingCertificates;

#[derive(Debug, Default)]
pub(super) struct SourceState {
    pub pending: PendingCertificates,
    /// The newest certificate that is no longer pending.
    pub newest: Option<VerifiedCertificate>,
    /// How far its certificates' time may be ahead of a destination's.
    pub max_clock_skew_ms: u64,
    /// The source's handovers, by the era and epoch that each ends.
    pub handovers: BTreeMap<(Era, Epoch), Handover>,
}

impl SourceState {
    /// Moves on to the newest certificate that need not wait. If there is one, returns a test of
    /// whether it tells a destination anything that the one before did not.
    pub fn release(&mut self, now: Duration) -> Option<impl Fn(LedgerId) -> bool + use<>> {
        let new = self.pending.release(now)?;
        let term = |it: &VerifiedCertificate| {
            (it.checkpoint().era, it.checkpoint().epoch, it.checkpoint().next)
        };
        let old = self.newest.replace(new.clone()).filter(|old| term(old) == term(&new));
        Some(move |to| {
            let row = |it: &VerifiedCertificate| {
                (it.checkpoint().lane(to).map(|head| head.root), applied_count(it, to))
            };
            old.as_ref().is_none_or(|old| row(old) != row(&new))
        })
    }

    /// Whether the newest certificate has messages or an acknowledgement for the ledger `to`.
    pub fn has_news_for(&self, to: LedgerId, inbound: &InboundLane) -> bool {
        self.newest.as_ref().filter(|_| !inbound.is_closed()).is_some_and(|newest| {
            newest.checkpoint().lane(to).is_some_and(|head| head.size > inbound.cursor.0)
                || new_count(newest, to, inbound).is_some()
        })
    }

    /// Whether the lane's destination has yet to follow a handover that is known here.
    pub fn has_handover_for(&self, inbound: &InboundLane) -> bool {
        !inbound.is_stopped() && self.handovers.contains_key(&(inbound.era, inbound.epoch))
    }
}
