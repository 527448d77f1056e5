//! The `Checkpoints` stream, which publishes each checkpoint as soon as it is final.
//!
//! Validators subscribe to the compact form and are served first, since relayers can do nothing with the
//! messages until the votes arrive.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::stream::BoxStream;
use parking_lot::Mutex;
use tidewater_connector::pb;
use tidewater_net::{Rights, Scope};
use tidewater_protocol::{
    ConsistencyProof, Encode, Growth, Header, Height, LedgerId, Sequence, SignedHeader,
};
use tokio::sync::broadcast;
use tokio_stream::StreamExt;

use super::compact_updates::{CompactSubscriber, CompactUpdate};
use super::subscription::{BUFFER, final_blocks, newest_then_later};
use crate::ledger::{FinalBlock, FinalChain};

/// The most bytes attached for one lane. More is a backlog, which relayers share through `Claim`.
const MAX_BATCH_BYTES: usize = 512 << 10;
/// The most messages attached for one lane.
const MAX_BATCH_MESSAGES: u64 = 8192;
/// How many blocks are searched for the newest checkpoint. Each restart causes one, so it is recent.
const MAX_SEARCH_BLOCKS: usize = 4096;

/// An update without messages, and by destination the batches from which each subscriber gets those
/// that it may read.
type Update = (pb::CheckpointUpdate, Vec<Option<Bytes>>);

pub struct CheckpointPublisher {
    ledger: LedgerId,
    newest: Mutex<Option<pb::CheckpointUpdate>>,
    newest_compact: Mutex<Option<Arc<CompactUpdate>>>,
    compact: broadcast::Sender<Arc<CompactUpdate>>,
    without_messages: broadcast::Sender<Update>,
    with_messages: broadcast::Sender<Update>,
}

impl CheckpointPublisher {
    /// Spawns the task that publishes `ledger`'s checkpoints.
    pub fn start(ledger: impl FinalChain) -> Arc<Self> {
        let [without_messages, with_messages] = [(); 2].map(|()| broadcast::Sender::new(BUFFER));
        let publisher = Arc::new(Self {
            ledger: ledger.id(),
            newest: Mutex::default(),
            newest_compact: Mutex::default(),
            compact: broadcast::Sender::new(BUFFER),
            without_messages,
            with_messages,
        });
        tokio::spawn(publisher.clone().run(ledger));
        publisher
    }

    /// Returns a stream of updates. With `read_rights` they have the messages that those allow. With
    /// `destinations` they have no others, and only the consistency proof of the trail.
    pub fn subscribe(
        &self,
        destinations: Option<BTreeSet<LedgerId>>,
        read_rights: Option<impl Fn() -> Rights + Send + 'static>,
    ) -> BoxStream<'static, pb::CheckpointUpdate> {
        let channel =
            if read_rights.is_some() { &self.with_messages } else { &self.without_messages };
        let later = channel.subscribe();
        let first = self.newest.lock().clone().map(|update| (update, Vec::new()));
        let updates = newest_then_later(first, later, |(update, _)| update.height);
        let (mut rights, mut lanes, trail) = (Rights::default(), 0, self.ledger.index());
        Box::pin(updates.map(move |(mut update, batches)| {
            // Rights change only when a ledger joins.
            if let Some(read) = read_rights.as_ref().filter(|_| batches.len() != lanes) {
                (rights, lanes) = (read(), batches.len());
            }
            if destinations.is_some() {
                update.consistency_proofs =
                    Vec::from_iter(update.consistency_proofs.get(trail).cloned());
            }
            let is_wanted = |to: &LedgerId| destinations.as_ref().is_none_or(|it| it.contains(to));
            let batches = (0..).map(LedgerId).zip(batches).filter(|(to, _)| is_wanted(to));
            let readable = batches.filter(|(to, _)| rights.allow(Scope::MessagesTo(*to)));
            update.batches.extend(readable.filter_map(|(_, batch)| batch));
            update
        }))
    }

    /// Returns a stream of updates in the compact form.
    pub fn subscribe_compact(&self) -> BoxStream<'static, pb::CheckpointUpdate> {
        let (later, mut subscriber) = (self.compact.subscribe(), CompactSubscriber::default());
        let first = self.newest_compact.lock().clone();
        Box::pin(
            newest_then_later(first, later, |it| it.height()).map(move |it| subscriber.next(&it)),
        )
    }

    async fn run(self: Arc<Self>, ledger: impl FinalChain) {
        let (mut seen, mut previous) = (Height(0), None);
        let mut blocks = final_blocks(&ledger).await;
        while let Some(block) = blocks.next().await {
            let Header { height, is_checkpoint, .. } = *block.header().header();
            let skipped = std::mem::replace(&mut seen, height).0 + 1..height.0;
            if !is_checkpoint && skipped.is_empty() {
                continue;
            }
            let (publisher, ledger) = (self.clone(), ledger.clone());
            let published = tokio::task::spawn_blocking(move || {
                let signed = is_checkpoint.then(|| block.header().proof().clone());
                let Some(signed) = signed.or_else(|| last_checkpoint(&ledger, skipped)) else {
                    return previous;
                };
                publisher.publish(&ledger, &signed, previous.as_ref());
                Some(signed.header)
            });
            previous = published.await.ok().flatten();
        }
    }

    fn publish(&self, ledger: &impl FinalChain, signed: &SignedHeader, previous: Option<&Header>) {
        let header = &signed.header;
        let mut update = pb::CheckpointUpdate {
            era: header.era.0,
            height: header.height.0,
            finality: signed.to_bytes(),
            ..Default::default()
        };
        let lanes = previous.iter().flat_map(|before| {
            let heads = (0..).map(LedgerId).zip(&header.outbound);
            heads.map(|(to, new)| (to, before.lane_head(to).size, new.size))
        });
        let lanes = Vec::from_iter(lanes);
        let moved = lanes.iter().filter(|(_, old, new)| old != new);
        let growth = moved.map(|&(to, old, new)| Some((to, ledger.growth(to, old, new).ok()?)));
        // Without the growth of every lane, subscribers ask for the proofs.
        let growth: Option<BTreeMap<_, _>> = growth.collect();
        let since = previous.zip(growth.as_ref());
        update.previous = since.map(|(before, _)| before.height.0);
        let compact = Arc::new(CompactUpdate::new(&update, since));
        *self.newest_compact.lock() = Some(compact.clone());
        _ = self.compact.send(compact);

        update.consistency_proofs = since.map(consistency_proofs).unwrap_or_default();
        *self.newest.lock() = Some(update.clone());
        _ = self.without_messages.send((update.clone(), Vec::new()));
        if self.with_messages.receiver_count() > 0 {
            let batches = lanes.iter().map(|&(to, old, new)| new_messages(ledger, to, old, new));
            _ = self.with_messages.send((update, batches.collect()));
        }
    }
}

fn last_checkpoint(ledger: &impl FinalChain, heights: Range<u64>) -> Option<SignedHeader> {
    let headers = heights.rev().take(MAX_SEARCH_BLOCKS).map(|it| ledger.header_at(Height(it)));
    headers.map_while(Result::ok).find(|signed| signed.header.is_checkpoint)
}

/// Returns the attachments that prove the growth of each lane since `previous`.
fn consistency_proofs((previous, moved): (&Header, &BTreeMap<LedgerId, Growth>)) -> Vec<Bytes> {
    let unmoved = ConsistencyProof::default().to_bytes();
    let proof = |to| Some(moved.get(&to)?.consistency_proof()?.to_bytes());
    let lanes = (0..).map(LedgerId).take(previous.outbound.len());
    lanes.map(|to| proof(to).unwrap_or_else(|| unmoved.clone())).collect()
}

/// Returns the attachment with all messages that a lane gained, if they are few enough.
fn new_messages(ledger: &impl FinalChain, to: LedgerId, old: u64, new: u64) -> Option<Bytes> {
    (1..=MAX_BATCH_MESSAGES).contains(&(new - old)).then_some(())?;
    let batch =
        ledger.read_messages(to, Sequence(old)..Sequence(new), new, MAX_BATCH_BYTES).ok()?;
    (batch.messages.end() == Sequence(new)).then(|| batch.to_bytes())
}
