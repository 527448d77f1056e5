//! Brings a source's handovers to one destination, in order, however many it has missed.
//! Assumes that they were verified. Never brings a recovery, which only the destination's own
//! governors can adopt.

use std::{collections::BTreeMap, time::Duration};

use crate::timing::TIMERS;
use tidewater_connector::InboundLane;
use tidewater_protocol::{Epoch, Era, Handover};

#[derive(Debug, Default)]
pub(super) struct HandoverSender {
    /// The epoch whose end was announced last, and when.
    announced: Option<(Epoch, Duration)>,
}

impl HandoverSender {
    /// The handover that the destination needs next, unless it has just been sent.
    pub fn next<'a>(
        &mut self,
        now: Duration,
        inbound: InboundLane,
        handovers: &'a BTreeMap<(Era, Epoch), Handover>,
    ) -> Option<&'a Handover> {
        let handover = handovers.get(&(inbound.era, inbound.epoch))?;
        let pending = |(epoch, at)| epoch == inbound.epoch && now < at + TIMERS.handover_retry;
        if inbound.frozen || self.announced.is_some_and(pending) {
            return None;
        }
        self.announced = Some((inbound.epoch, now));
        Some(handover)
    }
}
