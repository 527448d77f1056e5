//! Submits a source's handovers to one destination, in order, however many the destination has
//! missed.
//!
//! The handovers must have been verified. A recovery is never submitted here, because only the
//! destination's own governors can adopt one.

use std::{collections::BTreeMap, time::Duration};

use crate::timing::TIMERS;
use tidewater_connector::InboundLane;
use tidewater_protocol::{Epoch, Era, Handover};

#[derive(Debug, Default)]
pub(super) struct HandoverSender {
    /// The epoch whose handover was submitted last, and the time of that submission.
    submitted: Option<(Epoch, Duration)>,
}

impl HandoverSender {
    /// Returns the handover that the destination needs next, unless it was sent a moment ago.
    pub fn next<'a>(
        &mut self,
        now: Duration,
        inbound: InboundLane,
        handovers: &'a BTreeMap<(Era, Epoch), Handover>,
    ) -> Option<&'a Handover> {
        let handover = handovers.get(&(inbound.era, inbound.epoch))?;
        let pending = |(epoch, at)| epoch == inbound.epoch && now < at + TIMERS.handover_retry;
        if inbound.is_stopped() || self.submitted.is_some_and(pending) {
            return None;
        }
        self.submitted = Some((inbound.epoch, now));
        Some(handover)
    }
}
