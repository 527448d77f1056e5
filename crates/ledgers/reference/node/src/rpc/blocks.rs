//! The `Follow` stream, which sends every sealed block's events without gaps.
//!
//! A subscriber that keeps up gets frames that are encoded once for all. One that is behind is
//! served from the disk, and one that stops reading is disconnected.

use std::sync::Arc;

use bytes::Bytes;
use tidewater_ledger_rpc::pb;
use tidewater_ledger_state::{LaneExcerpt, LedgerEvents};
use tidewater_ledger_store::Lookup;
use tidewater_protocol::{Encode, Height, LedgerId, SignedHeader};
use tidewater_server::rpc::subscription::{final_blocks, newest_then_later};

use tidewater_server::rpc::Connection;
use tokio_stream::StreamExt;

use super::context::{ReplyStream, RpcResult, RpcState};
use super::reply_queue::reply_queue;

use crate::timing::TIMERS;

/// Encodes a block's events into one shared buffer.
fn encode(finality: &SignedHeader, entries: &LedgerEvents) -> pb::FinalBlock {
    let mut all = Vec::with_capacity(entries.len() * 80);
    let spans = Vec::from_iter(entries.salted().map(|entry| {
        let start = all.len();
        entry.encode(&mut all);
        start..all.len()
    }));
    let all = Bytes::from(all);
    let entries = spans.into_iter().map(|span| all.slice(span)).collect();
    pb::FinalBlock { finality: finality.to_bytes(), entries, ..Default::default() }
}

/// The approximate memory that a frame uses.
fn size(frame: &pb::FinalBlock) -> usize {
    let parts = frame.entries.iter().chain([&frame.finality, &frame.block]).chain(&frame.lane);
    parts.map(|part| part.len() + size_of::<Bytes>()).sum()
}

impl RpcState {
    pub(super) async fn publish_blocks(self: Arc<Self>) {
        let mut blocks = final_blocks(&self.replica).await;
        while let Some(block) = blocks.next().await {
            if self.blocks.receiver_count() > 0 {
                let frame = encode(block.finality.proof(), &block.executed.events);
                _ = self.blocks.send((block.block.height, Some(Arc::new(frame))));
            }
        }
    }

    /// Streams whole blocks, or with a `source` only what they applied from it.
    pub(super) fn follow(
        self: Arc<Self>,
        connection: Arc<Connection>,
        request: pb::FollowRequest,
        source: Option<LedgerId>,
    ) -> RpcResult<ReplyStream<pb::FinalBlock>> {
        let permit = connection.stream_permit()?;
        let later = self.blocks.subscribe();
        let tip = self.frontend.tip()?.block.height;
        let mut next = if request.from_height == 0 { tip } else { Height(request.from_height) };
        let store = self.replica.store();
        if next < if request.before_gap { store.oldest() } else { store.oldest_without_gap() } {
            return self.found(Lookup::Pruned);
        }
        let mut sealed = newest_then_later(Some((tip, None)), later, |(height, _)| height.0);
        let takes_shared = !request.with_blocks && source.is_none();
        let (frames, sent) = reply_queue(1);
        connection.quota.clone().spawn(async move {
            let _permit = permit;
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
                    let frame = match shared.take_if(|_| next == height && takes_shared) {
                        Some(frame) => Ok(Arc::unwrap_or_clone(frame)),
                        None => {
                            self.read_block(&connection, next, request.with_blocks, source).await
                        }
                    };
                    let has_failed = frame.is_err();
                    slot.send(frame.map(|frame| {
                        let charge = connection.quota.charge(size(&frame));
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
        connection: &Connection,
        height: Height,
        with_items: bool,
        source: Option<LedgerId>,
    ) -> RpcResult<pb::FinalBlock> {
        let read = self.query(connection, move |rpc| -> RpcResult<_> {
            let (finality, entries) = rpc.found(rpc.outcomes(height)?)?;
            let read_items = || rpc.found(rpc.read_store(|store| store.block_at(height))?);
            let block = with_items.then(read_items).transpose()?;
            let Some(source) = source else {
                let block = block.map(|it| it.to_bytes()).unwrap_or_default();
                return Ok(pb::FinalBlock { block, ..encode(&finality, &entries) });
            };
            let deliveries = block.iter().flat_map(|it| it.deliveries());
            let lane = Some(LaneExcerpt::build(source, &entries, deliveries).to_bytes());
            Ok(pb::FinalBlock { lane, ..encode(&finality, &LedgerEvents::default()) })
        });
        let mut block = read.await??;
        self.frontend.renew_encoded(&mut block.finality).await;
        Ok(block)
    }
}
