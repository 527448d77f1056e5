//! The actions of one poll, with each destination's small deliveries gathered into bundles.
//!
//! Each bundle causes a block, and the certificates of many sources arrive over some time. So in a wide
//! network the bundles that follow others wait briefly for more. A first one waits only for the
//! certificates that are being aggregated from the same votes.

use std::{collections::BTreeMap, time::Duration};

use tidewater_protocol::{BatchPath, Certificate, CertificateSignature, Delivery, LedgerId};

use super::action::{Action, CHUNK_BYTES};
use crate::timing::TIMERS;

/// With no more lanes than this into each ledger, no bundle waits.
pub(super) const FEW_LANES: usize = 8;

#[derive(Debug, Default)]
pub(super) struct Outbox {
    pub actions: Vec<Action>,
    deliveries: BTreeMap<LedgerId, Vec<Delivery>>,
    /// When bundles may next be sent.
    open_at: Duration,
    siblings: Siblings,
}

/// The other certificates that the newest votes should complete. Many take a while to assemble, so they are
/// awaited while they keep coming.
#[derive(Debug, Default)]
struct Siblings {
    missing: usize,
    /// Until when the next is awaited.
    until: Duration,
    /// The end of the whole wait.
    limit: Duration,
}

/// How many checkpoints most signers of `certificate` signed together.
fn batch_size(certificate: &Certificate) -> usize {
    let CertificateSignature::Batch(groups) = &certificate.signature else { return 1 };
    match groups.iter().max_by_key(|it| it.signatures.len()).map(|it| &it.path) {
        Some(BatchPath::Indexed { count, .. }) => usize::from(*count),
        _ => 1,
    }
}

/// The least time between two rounds of bundles, with so many `lanes` into each ledger.
fn spacing(lanes: usize) -> Duration {
    TIMERS.bundle_spacing * lanes.saturating_sub(FEW_LANES) as u32
}

impl Outbox {
    pub fn on_certified(&mut self, now: Duration, certificate: &Certificate, lanes: usize) {
        let next = now + TIMERS.sibling_wait;
        match &mut self.siblings {
            Siblings { missing: missing @ 1.., until, limit } if now < *until => {
                (*missing, *until) = (*missing - 1, next.min(*limit));
            }
            // No delivery waits twice.
            _ if !self.deliveries.is_empty() => {}
            siblings => {
                let missing = batch_size(certificate).saturating_sub(1);
                *siblings =
                    Siblings { missing, until: next, limit: next.max(now + spacing(lanes)) };
            }
        }
    }

    pub fn bundle(&mut self, delivery: Delivery) {
        self.deliveries.entry(delivery.lane().destination).or_default().push(delivery);
    }

    /// When the deliveries that wait may be taken.
    pub fn due_at(&self) -> Option<Duration> {
        let Siblings { missing, until, .. } = self.siblings;
        let due_at = if missing > 0 { self.open_at.max(until) } else { self.open_at };
        (!self.deliveries.is_empty()).then_some(due_at)
    }

    /// Takes the bundles if they are due, and then the other actions. A destination gets several bundles only if one
    /// would exceed a chunk's size, or have more deliveries than it has `lanes`.
    pub fn take(&mut self, now: Duration, lanes: usize) -> Vec<Action> {
        if self.due_at().is_none_or(|at| now < at) {
            return std::mem::take(&mut self.actions);
        }
        self.open_at = now + spacing(lanes);
        let mut all = Vec::new();
        for (destination, mut rest) in std::mem::take(&mut self.deliveries) {
            while !rest.is_empty() {
                let mut bytes = 0;
                let fitting = rest.iter().take(lanes).take_while(|delivery| {
                    bytes += delivery.batch.messages.packed().len();
                    bytes <= CHUNK_BYTES
                });
                let later = rest.split_off(fitting.count().max(1));
                let deliveries = std::mem::replace(&mut rest, later);
                all.push(Action::Bundle { destination, deliveries });
            }
        }
        all.append(&mut self.actions);
        all
    }
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::SignatureGroup;
    use tidewater_protocol::testing::Testnet;

    use super::*;

    /// A delivery whose votes sign `count` checkpoints.
    fn delivery_in_batch_of(count: u16) -> Delivery {
        let mut source = Testnet::new(4, 2).source(LedgerId(1));
        source.send(LedgerId(0), b"any");
        let checkpoint = source.cut().checkpoint();
        let mut delivery = source.delivery(&checkpoint, LedgerId(0), 0..1);
        let path = BatchPath::Indexed { count, index: 0, path: Default::default() };
        delivery.certificate.signature =
            CertificateSignature::Batch(vec![SignatureGroup { path, signatures: Vec::new() }]);
        delivery
    }

    #[test]
    fn a_wide_round_is_one_bundle_but_no_batch_delays_it_beyond_the_spacing() {
        let first_sent_at = |count| {
            let (delivery, mut outbox) = (delivery_in_batch_of(count), Outbox::default());
            (0..).map(|step| Duration::from_micros(100) * step).find(|&now| {
                outbox.on_certified(now, &delivery.certificate, 127);
                outbox.bundle(delivery.clone());
                !outbox.take(now, 127).is_empty()
            })
        };
        assert_eq!(first_sent_at(127), Some(Duration::from_micros(12_600)));
        assert_eq!(first_sent_at(1024), Some(spacing(127)));
    }

    #[test]
    fn a_bundle_waits_briefly_for_the_certificates_of_the_same_votes() {
        let (delivery, mut outbox) = (delivery_in_batch_of(3), Outbox::default());
        let sent = [0, 0, 0, 40, 41, 42].map(Duration::from_millis).map(|now| {
            outbox.on_certified(now, &delivery.certificate, FEW_LANES);
            outbox.bundle(delivery.clone());
            outbox.take(now, FEW_LANES).len()
        });
        assert_eq!(sent, [0, 0, 1, 0, 0, 1]);
        let now = Duration::from_millis(80);
        outbox.on_certified(now, &delivery.certificate, FEW_LANES);
        outbox.bundle(delivery);
        assert_eq!(outbox.due_at(), Some(now + TIMERS.sibling_wait));
    }
}
