//! The `Inbound` stream: each inbound lane's state, and the certificates that the ledger accepted.
//!
//! Relayers learn from it what to deliver, and monitors compare the certificates with their sources.
//! Every update lists every lane, so a subscriber that misses one loses only certificates.
//!
//! No live delivery waits for a cursor, so [routine](is_routine) updates are sent in batches, each one
//! write to each subscriber. Any other update is sent at once.

use std::collections::{BTreeMap, BTreeSet};
use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::stream::BoxStream;
use parking_lot::Mutex;
use tidewater_connector::{InboundLane, pb};
use tidewater_host::Event;
use tidewater_protocol::{Certificate, Encode, LedgerId, Submission};
use tokio::sync::{Notify, broadcast};
use tokio_stream::StreamExt;

use super::subscription::{BUFFER, final_blocks, newest_then_later};
use crate::certificate_cache::CertificateCache;
use crate::ledger::{FinalBlock, FinalChain};
use crate::pool::limits::is_large;
use crate::timing::{INBOUND_BATCH_INTERVAL, TIME_REPORT_INTERVAL};

pub struct InboundPublisher {
    state: Mutex<State>,
    updates: broadcast::Sender<Update>,
    has_unsent: Notify,
}

#[derive(Default)]
struct State {
    height: u64,
    lanes: Vec<InboundLane>,
    /// The newest accepted certificate of each source.
    certificates: BTreeMap<LedgerId, Bytes>,
    unsent: Vec<Update>,
}

/// An update without certificates, and the certificates from which each subscriber picks its sources'.
type Update = (pb::InboundUpdate, Vec<(LedgerId, Bytes)>);

impl State {
    fn update(&self, certificates: Vec<(LedgerId, Bytes)>) -> Update {
        let (height, lanes) = (self.height, encode_lanes(&self.lanes));
        (pb::InboundUpdate { height, lanes, ..Default::default() }, certificates)
    }
}

impl InboundPublisher {
    /// Spawns the tasks that publish `ledger`'s inbound lanes.
    pub fn start(ledger: impl FinalChain) -> Arc<Self> {
        let (state, updates) = (Mutex::default(), broadcast::Sender::new(BUFFER));
        let publisher = Arc::new(Self { state, updates, has_unsent: Notify::new() });
        let handle = publisher.clone();
        tokio::spawn(async move {
            let mut blocks = final_blocks(&ledger).await;
            while let Some(block) = blocks.next().await {
                handle.on_block(&*block, ledger.certificates());
            }
        });
        tokio::spawn(publisher.clone().send_batches());
        publisher
    }

    /// Returns a stream of updates that includes the certificates of `sources`.
    pub fn subscribe(&self, sources: BTreeSet<LedgerId>) -> BoxStream<'static, pb::InboundUpdate> {
        let later = self.updates.subscribe();
        let state = self.state.lock();
        let first = state.update(state.certificates.clone().into_iter().collect());
        let first = (state.height > 0).then_some(first);
        let updates = newest_then_later(first, later, |(update, _)| update.height);
        Box::pin(updates.map(move |(mut update, certificates)| {
            let certificates = certificates.into_iter().filter(|(of, _)| sources.contains(of));
            update.certificates.extend(certificates.map(|(_, bytes)| bytes));
            update
        }))
    }

    fn on_block(&self, block: &impl FinalBlock, cache: &CertificateCache) {
        let mut state = self.state.lock();
        state.height = block.header().header().height.0;
        if state.lanes == block.inbound() {
            return;
        }
        let is_urgent =
            block.submissions().any(|it| matches!(it, Submission::Delivery(it) if is_large(it)))
                || state.lanes.len() != block.inbound().len()
                || !state.lanes.iter().zip(block.inbound()).all(|(old, new)| is_routine(old, new));
        block.inbound().clone_into(&mut state.lanes);
        let new = accepted_certificates(block, cache).filter_map(|certificate| {
            let (source, bytes) = (certificate.checkpoint.source, certificate.to_bytes());
            let before = state.certificates.insert(source, bytes.clone());
            (before.as_ref() != Some(&bytes)).then_some((source, bytes))
        });
        let certificates = new.collect();
        let update = state.update(certificates);
        state.unsent.push(update);
        if is_urgent || state.unsent.len() >= BUFFER / 4 {
            self.flush(&mut state);
        } else {
            self.has_unsent.notify_one();
        }
    }

    /// Sends the routine updates. The first one after a quiet interval goes at once.
    async fn send_batches(self: Arc<Self>) {
        loop {
            self.has_unsent.notified().await;
            self.flush(&mut self.state.lock());
            tokio::time::sleep(INBOUND_BATCH_INTERVAL).await;
        }
    }

    fn flush(&self, state: &mut State) {
        state.unsent.drain(..).for_each(|update| _ = self.updates.send(update));
    }
}

/// Adds a regular report of the ledger's time to `updates`. Relayers hold back the certificates that
/// would come too early.
pub fn with_time(
    updates: BoxStream<'static, pb::InboundUpdate>,
    ledger: impl FinalChain,
) -> BoxStream<'static, pb::InboundUpdate> {
    let times = futures::stream::unfold((ledger, Duration::ZERO), async |(ledger, pause)| {
        tokio::time::sleep(pause).await;
        let time_ms = Some(ledger.next_block_time_ms());
        Some((pb::InboundUpdate { time_ms, ..Default::default() }, (ledger, TIME_REPORT_INTERVAL)))
    });
    Box::pin(updates.merge(times))
}

/// Returns whether only a lane's counts have changed, and not which deliveries it accepts.
fn is_routine(old: &InboundLane, new: &InboundLane) -> bool {
    let InboundLane { cursor, acknowledged, settled, .. } = *new;
    InboundLane { cursor, acknowledged, settled, ..*old } == *new
}

/// Returns the block's certificates that match its events. A Byzantine leader can pad a block with
/// forged ones that also match, so each must have verified, except in handovers, which are few.
fn accepted_certificates<'a>(
    block: &'a impl FinalBlock,
    cache: &'a CertificateCache,
) -> impl Iterator<Item = &'a Certificate> {
    let own = block.header().header().ledger;
    let events = block.events().iter().filter(|it| !matches!(it, Event::Transaction(_)));
    let events = Vec::from_iter(events);
    block.submissions().filter_map(move |submission| {
        let certificate = match submission {
            Submission::Delivery(delivery) => &delivery.certificate,
            Submission::Acknowledgement(certificate) => certificate,
            Submission::Handover(handover) => &handover.certificate,
            _ => return None,
        };
        let checkpoint = &certificate.checkpoint;
        let applied = checkpoint.applied.get(own.index()).map_or(0, |head| head.size);
        let has_effect = events.iter().any(|event| match (*event, submission) {
            (Event::Applied(it), Submission::Delivery(delivery)) => it.is_carried_by(delivery, own),
            (&Event::HandoverFollowed { source, epoch }, Submission::Handover(_)) => {
                (source, epoch) == (checkpoint.source, checkpoint.epoch.next())
            }
            (&Event::Acknowledged { source, certified, count }, _) => {
                (source, certified, count) == (checkpoint.source, checkpoint.height, applied)
            }
            (Event::Settled(it), Submission::Acknowledgement(_)) => {
                (it.destination, it.head.size) == (checkpoint.source, applied)
            }
            _ => false,
        });
        let is_valid =
            || matches!(submission, Submission::Handover(_)) || cache.has_verified(certificate);
        (has_effect && is_valid()).then_some(certificate)
    })
}

pub fn encode_lanes(lanes: &[InboundLane]) -> Vec<pb::InboundLane> {
    let lanes = lanes.iter().map(|lane| pb::InboundLane {
        source: lane.source.0.into(),
        cursor: lane.cursor.0,
        era: lane.era.0,
        epoch: lane.epoch.0,
        acknowledged: lane.acknowledged,
        settled: lane.settled,
        frozen: lane.frozen,
        paused: lane.paused.map_or(0, |pause| pause as u32 + 1),
    });
    lanes.collect()
}
