//! The `Inbound` stream: the inbound lanes that each block changed, and the checkpoints that it accepted.
//!
//! Relayers learn from it what to deliver, and monitors compare the checkpoints' digests with their
//! sources. A subscriber that misses an update starts again with the state of every lane, and is told so.
//!
//! No live delivery waits for a cursor, so [routine](is_routine) updates are sent in batches, each one
//! write to each subscriber. Any other update is sent at once.

use std::collections::BTreeSet;
use std::{sync::Arc, time::Duration};

use futures::stream::{self, BoxStream};
use parking_lot::Mutex;
use tidewater_connector::{CheckpointId, InboundLane, pb};
use tidewater_protocol::{Encode, LedgerId, Submission};
use tokio::sync::{Notify, broadcast};
use tokio_stream::StreamExt;

use super::subscription::{BUFFER, final_blocks};
use crate::certificate_cache::CertificateCache;
use crate::ledger::{FinalBlock, FinalChain};
use crate::pool::limits::is_large;
use crate::timing::{INBOUND_BATCH_INTERVAL, TIME_REPORT_INTERVAL};

pub struct InboundPublisher {
    state: Mutex<State>,
    updates: broadcast::Sender<Arc<Update>>,
    has_unsent: Notify,
    /// A token of which each subscriber to certificates holds a copy.
    relayers: Arc<()>,
}

#[derive(Default)]
struct State {
    height: u64,
    lanes: Vec<InboundLane>,
    unsent: Vec<Update>,
}

/// An update without checkpoints, and the checkpoints from which each subscriber picks its sources'.
type Update = (pb::InboundUpdate, BTreeSet<CheckpointId>);

impl State {
    fn first_update(&self) -> pb::InboundUpdate {
        let (height, lanes) = (self.height, encode_lanes(&self.lanes));
        pb::InboundUpdate { height, lanes, is_first: true, ..Default::default() }
    }
}

/// One subscriber's position in the stream.
struct Subscriber {
    publisher: Arc<InboundPublisher>,
    sources: BTreeSet<LedgerId>,
    /// The later updates and the height after which they count, unless a first update is due.
    later: Option<(broadcast::Receiver<Arc<Update>>, u64)>,
    _relayer: Option<Arc<()>>,
}

impl Subscriber {
    async fn next(&mut self) -> pb::InboundUpdate {
        loop {
            let Some((later, seen)) = &mut self.later else {
                let state = self.publisher.state.lock();
                self.later = Some((self.publisher.updates.subscribe(), state.height));
                match state.height {
                    0 => continue,
                    _ => return state.first_update(),
                }
            };
            match later.recv().await.as_deref() {
                Ok((update, accepted)) if update.height > *seen => {
                    let accepted = accepted.iter().filter(|it| self.sources.contains(&it.source));
                    let accepted = Vec::from_iter(accepted.map(Encode::to_bytes)).concat().into();
                    return pb::InboundUpdate { accepted, ..update.clone() };
                }
                Ok(_) => {}
                Err(_) => self.later = None,
            }
        }
    }
}

impl InboundPublisher {
    /// Spawns the tasks that publish `ledger`'s inbound lanes.
    pub fn start(ledger: impl FinalChain) -> Arc<Self> {
        let (state, has_unsent, relayers) = Default::default();
        let updates = broadcast::Sender::new(BUFFER);
        let publisher = Arc::new(Self { state, updates, has_unsent, relayers });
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

    /// Returns a stream of updates that includes the checkpoints of `sources`.
    pub fn subscribe(
        self: &Arc<Self>,
        sources: BTreeSet<LedgerId>,
    ) -> BoxStream<'static, pb::InboundUpdate> {
        let _relayer = (!sources.is_empty()).then(|| self.relayers.clone());
        let subscriber = Subscriber { publisher: self.clone(), sources, later: None, _relayer };
        Box::pin(stream::unfold(subscriber, async |mut it| Some((it.next().await, it))))
    }

    /// How many subscribers follow the accepted certificates.
    pub fn relayers(&self) -> usize {
        Arc::strong_count(&self.relayers) - 1
    }

    fn on_block(&self, block: &impl FinalBlock, cache: &CertificateCache) {
        let (mut state, height) = (self.state.lock(), block.header().header().height.0);
        let has_skipped = std::mem::replace(&mut state.height, height) + 1 != height;
        if state.lanes == block.inbound() {
            return;
        }
        let before = std::mem::replace(&mut state.lanes, block.inbound().into());
        let old = |lane: &InboundLane| before.get(lane.source.index());
        let changed =
            Vec::from_iter(block.inbound().iter().copied().filter(|it| old(it) != Some(it)));
        let is_urgent =
            block.submissions().any(|it| matches!(it, Submission::Delivery(it) if is_large(it)))
                || !changed.iter().all(|new| old(new).is_some_and(|old| is_routine(old, new)));
        let update = match has_skipped || before.is_empty() {
            true => state.first_update(),
            false => {
                pb::InboundUpdate { height, lanes: encode_lanes(&changed), ..Default::default() }
            }
        };
        state.unsent.push((update, accepted_checkpoints(block, &before, cache)));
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
        state.unsent.drain(..).for_each(|update| _ = self.updates.send(Arc::new(update)));
    }
}

/// Adds a regular report of the ledger's time to `updates`. Relayers hold back the certificates that
/// would come too early.
pub fn with_time(
    updates: BoxStream<'static, pb::InboundUpdate>,
    ledger: impl FinalChain,
) -> BoxStream<'static, pb::InboundUpdate> {
    let times = stream::unfold((ledger, Duration::ZERO), async |(ledger, pause)| {
        tokio::time::sleep(pause).await;
        let time_ms = Some(ledger.next_block_time_ms());
        Some((pb::InboundUpdate { time_ms, ..Default::default() }, (ledger, TIME_REPORT_INTERVAL)))
    });
    Box::pin(updates.merge(times))
}

/// Returns whether a lane accepts the same deliveries as before.
fn is_routine(old: &InboundLane, new: &InboundLane) -> bool {
    (old.era, old.epoch, old.frozen, old.paused) == (new.era, new.epoch, new.frozen, new.paused)
}

/// Returns the checkpoints of the block's valid certificates. A Byzantine leader can pad a block with
/// forged ones, so each must have verified. Handovers bypass the cache, and count if their lane's epoch
/// differs from the one `before` the block.
fn accepted_checkpoints(
    block: &impl FinalBlock,
    before: &[InboundLane],
    cache: &CertificateCache,
) -> BTreeSet<CheckpointId> {
    let valid = block.submissions().filter_map(|submission| {
        let certificate = submission.certificate()?;
        let epoch = |lanes: &[InboundLane]| {
            lanes.get(certificate.checkpoint.source.index()).map(|it| (it.era, it.epoch))
        };
        let is_valid = match submission {
            Submission::Handover(_) => epoch(before) != epoch(block.inbound()),
            _ => cache.has_verified(certificate),
        };
        is_valid.then(|| CheckpointId::from(&certificate.checkpoint))
    });
    valid.collect()
}

pub fn encode_lanes(lanes: &[InboundLane]) -> Vec<pb::InboundLane> {
    let lanes = lanes.iter().map(|lane| pb::InboundLane {
        source: lane.source.0.into(),
        cursor: lane.cursor.0,
        era: lane.era.0,
        epoch: lane.epoch.0,
        acknowledged: lane.acknowledged,
        settled: lane.settled,
        confirmed: lane.confirmed,
        confirmed_sent: lane.confirmed_sent,
        awaits_acknowledgement: lane.awaits_acknowledgement,
        awaits_confirmation: lane.awaits_confirmation,
        closing: lane.closing,
        frozen: lane.frozen,
        paused: lane.paused.map_or(0, |pause| pause as u32 + 1),
    });
    lanes.collect()
}
