//! `Inbound`: where each inbound lane stands, and under which certificates it got there, so that
//! relayers know what to bring and can compare what this ledger believed with the source's truth.
//! Every update has every lane, so one who misses an update loses nothing but certificates.
//!
//! No live delivery waits for a cursor, so routine updates are sent in batches, each one write to
//! each subscriber. What relayers act on is sent at once: see [`is_routine`].

use std::collections::BTreeMap;

use bytes::Bytes;
use parking_lot::Mutex;
use tidewater_connector::{InboundLane, chosen_sources};
use tidewater_ledger_rpc::pb;
use tidewater_ledger_state::{Item, LedgerEvent};
use tidewater_protocol::{Certificate, Encode, LedgerId, Submission};
use tokio::sync::{Notify, broadcast};
use tokio_stream::StreamExt;

use super::live::{SLACK, live};
use super::{Frames, RpcState};
use crate::Sealed;
use crate::certificates::Certificates;
use crate::p2p::compact_block::is_large;
use crate::timing::TIMERS;

pub struct Inbound {
    shown: Mutex<Shown>,
    updates: broadcast::Sender<Update>,
    has_unsent: Notify,
}

#[derive(Default)]
struct Shown {
    height: u64,
    lanes: Vec<InboundLane>,
    /// The newest that was accepted from each source.
    certificates: BTreeMap<LedgerId, Bytes>,
    unsent: Vec<Update>,
}

/// An update without certificates, and those from which each subscriber takes its sources'.
type Update = (pb::InboundUpdate, Vec<(LedgerId, Bytes)>);

impl Shown {
    fn update(&self, certificates: Vec<(LedgerId, Bytes)>) -> Update {
        let (height, lanes) = (self.height, lanes(&self.lanes));
        (pb::InboundUpdate { height, lanes, certificates: Vec::new() }, certificates)
    }
}

impl Default for Inbound {
    fn default() -> Self {
        Self {
            shown: Mutex::default(),
            updates: broadcast::Sender::new(SLACK),
            has_unsent: Notify::new(),
        }
    }
}

impl Inbound {
    pub fn publish(&self, sealed: &Sealed, certificates: &Certificates) {
        let mut shown = self.shown.lock();
        shown.height = sealed.block.height.0;
        if shown.lanes == sealed.inbound {
            return;
        }
        let is_urgent = sealed.block.deliveries().any(is_large)
            || !shown.lanes.iter().zip(&sealed.inbound).all(|(old, new)| is_routine(old, new));
        shown.lanes.clone_from(&sealed.inbound);
        let fresh = accepted(sealed, certificates).filter_map(|certificate| {
            let bytes = certificate.to_bytes();
            let source = certificate.checkpoint.source;
            let before = shown.certificates.insert(source, bytes.clone());
            (before.as_ref() != Some(&bytes)).then_some((source, bytes))
        });
        let certificates = fresh.collect();
        let update = shown.update(certificates);
        shown.unsent.push(update);
        if is_urgent || shown.unsent.len() >= SLACK / 4 {
            self.flush(&mut shown);
        } else {
            self.has_unsent.notify_one();
        }
    }

    /// Sends the routine updates, for ever. After a quiet interval the first goes at once.
    pub async fn send_batches(&self) {
        loop {
            self.has_unsent.notified().await;
            self.flush(&mut self.shown.lock());
            tokio::time::sleep(TIMERS.cursor_update_interval).await;
        }
    }

    fn flush(&self, shown: &mut Shown) {
        shown.unsent.drain(..).for_each(|update| _ = self.updates.send(update));
    }
}

/// Whether only a lane's counts have changed, and not which deliveries it admits.
fn is_routine(old: &InboundLane, new: &InboundLane) -> bool {
    let InboundLane { cursor, acknowledged, .. } = *new;
    InboundLane { cursor, acknowledged, ..*old } == *new
}

/// The block's certificates that agree with what it did. A leader can pad a block with false ones
/// that do too, so they must have verified, unless they are in handovers, of which it holds few.
fn accepted<'a>(
    sealed: &'a Sealed,
    known: &'a Certificates,
) -> impl Iterator<Item = &'a Certificate> {
    let Sealed { block, executed, .. } = sealed;
    let outcomes = Vec::from_iter(
        executed.events.iter().filter(|entry| !matches!(entry, LedgerEvent::Transaction(_))),
    );
    block.items.iter().filter_map(move |item| {
        let Item::Submission(submission) = item else { return None };
        let certificate = match &**submission {
            Submission::Delivery(delivery) => &delivery.certificate,
            Submission::Acknowledgement(certificate) => certificate,
            Submission::Handover(handover) => &handover.certificate,
            _ => return None,
        };
        let checkpoint = &certificate.checkpoint;
        let followed =
            LedgerEvent::HandoverFollowed { source: checkpoint.source, epoch: checkpoint.epoch.next() };
        let has_effect = match &**submission {
            Submission::Delivery(delivery) => outcomes.iter().any(
                |entry| matches!(entry, LedgerEvent::Applied(applied) if applied.is_carried_by(delivery, executed.header.ledger)),
            ),
            Submission::Handover(_) => outcomes.contains(&&followed),
            _ => false,
        };
        let count = *checkpoint.applied.get(executed.header.ledger.index()).unwrap_or(&0);
        let (source, certified) = (checkpoint.source, checkpoint.height);
        let has_acknowledged =
            outcomes.contains(&&LedgerEvent::Acknowledged { source, certified, count });
        let is_valid =
            || matches!(**submission, Submission::Handover(_)) || known.has_verified(certificate);
        ((has_effect || has_acknowledged) && is_valid()).then_some(certificate)
    })
}

pub fn lanes(lanes: &[InboundLane]) -> Vec<pb::InboundLane> {
    let lanes = lanes.iter().map(|lane| pb::InboundLane {
        source: lane.source.0.into(),
        cursor: lane.cursor.0,
        era: lane.era.0,
        epoch: lane.epoch.0,
        acknowledged: lane.acknowledged,
        frozen: lane.frozen,
        paused: lane.paused.map_or(0, |pause| pause as u32 + 1),
    });
    lanes.collect()
}

impl RpcState {
    pub(super) fn inbound(&self, request: &pb::InboundRequest) -> Frames<pb::InboundUpdate> {
        let mut wanted = chosen_sources(self.replica.ledger.genesis(), &request.sources);
        wanted.retain(|_| request.with_certificates);
        let later = self.inbound.updates.subscribe();
        let shown = self.inbound.shown.lock();
        let first = shown.update(shown.certificates.clone().into_iter().collect());
        let updates = live((shown.height > 0).then_some(first), later, |(update, _)| update.height);
        Box::pin(updates.map(move |(mut update, certificates)| {
            let certificates = certificates.into_iter().filter(|(of, _)| wanted.contains(of));
            update.certificates.extend(certificates.map(|(_, bytes)| bytes));
            Ok(update)
        }))
    }
}
