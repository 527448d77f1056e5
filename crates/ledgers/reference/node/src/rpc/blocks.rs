//! The `Follow` stream, which sends every sealed block's events without gaps.
//!
//! A subscriber that keeps up gets frames that are encoded once for all. One that is behind is
//! served from the disk, and one that stops reading is disconnected.

use std::sync::Arc;

use bytes::Bytes;
use tidewater_ledger_rpc::pb;
use tidewater_ledger_state::LedgerEvent;
use tidewater_ledger_store::Lookup;
use tidewater_protocol::{Encode, Height, SignedHeader};
use tidewater_server::rpc::subscription::{BUFFER, final_blocks, newest_then_later};
use tokio::sync::broadcast;
use tokio_stream::StreamExt;

use super::reply_queue::reply_queue;
use super::{Answer, Connection, Frames, RpcState, here};
use crate::Sealed;
use crate::timing::TIMERS;

type Frame = (Height, Option<Arc<pb::FinalBlock>>);

pub struct Blocks(broadcast::Sender<Frame>);

impl Default for Blocks {
    fn default() -> Self {
        Self(broadcast::Sender::new(BUFFER))
    }
}

impl Blocks {
    pub fn publish(&self, sealed: &Sealed) {
        if self.0.receiver_count() > 0 {
            let frame = encode(sealed.finality.proof(), &sealed.executed.events);
            _ = self.0.send((sealed.block.height, Some(Arc::new(frame))));
        }
    }
}

/// Encodes a block's events into one shared buffer.
fn encode(finality: &SignedHeader, entries: &[LedgerEvent]) -> pb::FinalBlock {
    let mut all = Vec::with_capacity(entries.len() * 80);
    let spans = Vec::from_iter(entries.iter().map(|entry| {
        let start = all.len();
        entry.encode(&mut all);
        start..all.len()
    }));
    let all = Bytes::from(all);
    let entries = spans.into_iter().map(|span| all.slice(span)).collect();
    pb::FinalBlock { finality: finality.to_bytes(), entries, block: Bytes::new() }
}

/// The approximate memory that a frame uses.
fn size(frame: &pb::FinalBlock) -> usize {
    let parts = frame.entries.iter().chain([&frame.finality, &frame.block]);
    parts.map(|part| part.len() + size_of::<Bytes>()).sum()
}

impl RpcState {
    pub(super) async fn publish_blocks(self: Arc<Self>) {
        let mut blocks = final_blocks(&self.replica).await;
        while let Some(block) = blocks.next().await {
            self.blocks.publish(&block);
        }
    }

    pub(super) fn follow(
        self: Arc<Self>,
        visitor: Arc<Connection>,
        request: pb::FollowRequest,
    ) -> Answer<Frames<pb::FinalBlock>> {
        let room = visitor.stream_permit()?;
        let later = self.blocks.0.subscribe();
        let tip = self.frontend.tip()?.block.height;
        let mut next = if request.from_height == 0 { tip } else { Height(request.from_height) };
        if next < self.replica.store().oldest() {
            return here(Lookup::Pruned);
        }
        let mut sealed = newest_then_later(Some((tip, None)), later, |(height, _)| height.0);
        let (frames, sent) = reply_queue(1);
        visitor.quota.clone().spawn(async move {
            let _room = room;
            while let Some((height, mut shared)) = tokio::select! {
                newer = sealed.next() => newer,
                () = frames.closed() => None,
            } {
                while next <= height {
                    let Ok(Ok(slot)) =
                        tokio::time::timeout(TIMERS.slow_reader_timeout, frames.reserve()).await
                    else {
                        return;
                    };
                    let frame = match shared.take_if(|_| next == height && !request.with_blocks) {
                        Some(frame) => Ok(Arc::unwrap_or_clone(frame)),
                        None => self.read_block(&visitor, next, request.with_blocks).await,
                    };
                    let has_failed = frame.is_err();
                    slot.send(frame.map(|frame| {
                        let charge = visitor.quota.charge(size(&frame));
                        (frame, charge)
                    }));
                    if has_failed {
                        return;
                    }
                    next = next.next();
                }
            }
        });
        Ok(sent)
    }

    async fn read_block(
        self: &Arc<Self>,
        visitor: &Connection,
        height: Height,
        with_items: bool,
    ) -> Answer<pb::FinalBlock> {
        let read = self.query(visitor, move |parts| {
            let (finality, entries) = here(parts.outcomes(height)?)?;
            let mut frame = encode(&finality, &entries);
            if with_items {
                frame.block = here(parts.stored(|store| store.block_at(height))?)?.to_bytes();
            }
            Ok(frame)
        });
        read.await?
    }
}
