//! Reads a ledger's history in bulk and from any kind of ledger, as an archive does.

use std::cell::LazyCell;
use std::mem::take;
use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream::BoxStream};
use parking_lot::Mutex;
use tidewater_connector::pb::{BlockReply, BlockRequest};
use tidewater_connector::replicas::{ReplicaError, Replicas, Route, Stub};
use tidewater_connector::{Destination, GrpcLedger, LedgerError, Source};
use tidewater_ledger_rpc::{LedgerStub, pb};
use tidewater_ledger_state::{Applied, BoundReceipt, EventSalt, LedgerEvent, Receipt};
use tidewater_net::MAX_FRAME;
use tidewater_net::tonic::Status;
use tidewater_protocol::{
    BatchWithProof, Bytes, Certificate, Chain, Checkpoint, Decode, Delivery, Epoch, Header, Height,
    Lane, LedgerId, MemoryTree, MessageId, RangeProof, Sequence, TreeHead, VerifiedHeader,
    Versioned, leaf_hash,
};
use tokio::time::Instant;

use crate::blocks::verify_with_deliveries;
use crate::lookup::Lookups;
use crate::{Client, Error, FinalBlock};

/// A page of blocks ends once it has so many, or so many bytes, or has taken this long.
const PAGE_BLOCKS: usize = 512;
const PAGE_BYTES: usize = 32 << 20;
const PAGE_TIME: Duration = Duration::from_secs(1);

/// A final block with all its events and deliveries.
#[derive(Clone, Debug)]
pub struct WholeBlock {
    /// The verified header and events.
    pub block: FinalBlock,
    /// The deliveries, unless an agent has pruned them. Their messages are verified against their
    /// certificates, whose signatures may be invalid.
    pub deliveries: Vec<Delivery>,
    /// By the replica's word, no block that it has passed over from this height on had an event or a message.
    pub kept_from: Height,
}

impl WholeBlock {
    /// The block's header.
    pub fn header(&self) -> &Header {
        self.block.finality.header()
    }

    /// The deliveries that hold the messages of one of the block's events.
    pub fn carriers<'a>(&'a self, event: &'a Applied) -> impl Iterator<Item = &'a Delivery> {
        self.deliveries.iter().filter(move |it| event.is_carried_by(it, self.header().ledger))
    }

    /// The receipts of the events with these `indexes`.
    ///
    /// # Panics
    ///
    /// If the block has no such event.
    pub fn receipts(&self, indexes: &[usize]) -> Vec<Receipt> {
        let FinalBlock { finality, leaves, .. } = &self.block;
        let tree = LazyCell::new(|| MemoryTree::from_iter(leaves.iter().map(|it| leaf_hash(it))));
        let receipt = |&index: &usize| {
            let (signed_header, leaf) = (finality.proof().clone(), leaves[index].clone());
            let (salt, event) =
                EventSalt::split(signed_header.rules(), leaf).expect("it was verified");
            let index = index as u64;
            let path =
                RangeProof::build(&*tree, index..index + 1, tree.size()).expect("it is a leaf");
            Receipt { signed_header, index, salt, event, path }
        };
        indexes.iter().map(receipt).collect()
    }
}

impl Client {
    /// Returns at least one block, and the first of `heights` that fit in a page. A reference ledger's
    /// are consecutive. Any other ledger shows only those that it has kept, of which the last may be
    /// beyond `heights`. A replica whose page `is_complete` rejects counts as one that has pruned it.
    ///
    /// The only replica that has the first block may lack a later one, or be too slow to finish its page
    /// once the others have said "pruned". The page then ends with the last block that it has shown.
    pub async fn whole_blocks(
        &self,
        ledger: LedgerId,
        heights: RangeInclusive<Height>,
        is_complete: impl Fn(&[WholeBlock]) -> bool,
    ) -> Result<Vec<WholeBlock>, Error> {
        let (replicas, heights, is_complete) = (self.ledger(ledger)?, &heights, &is_complete);
        let unfinished = &Mutex::new(Vec::<Vec<WholeBlock>>::new());
        let request_fn = |stub| async move {
            let attempt = {
                let mut pages = unfinished.lock();
                pages.push(Vec::new());
                pages.len() - 1
            };
            read_page(replicas, stub, heights, |it| unfinished.lock()[attempt].push(it)).await?;
            let page = take(&mut unfinished.lock()[attempt]);
            is_complete(&page).then_some(page).ok_or(ReplicaError::Pruned)
        };
        match replicas.ask(Route::Backlog, request_fn).await {
            Err(LedgerError::Pruned) => {}
            read => return Ok(read?),
        }
        let pages = take(&mut *unfinished.lock());
        let usable = pages.into_iter().filter(|it| !it.is_empty() && is_complete(it));
        Ok(usable.max_by_key(Vec::len).ok_or(LedgerError::Pruned)?)
    }

    /// Returns the header of `ledger` at exactly this height.
    pub async fn header_at(
        &self,
        ledger: LedgerId,
        height: Height,
    ) -> Result<VerifiedHeader, Error> {
        Ok(GrpcLedger::new(self.ledger(ledger)?.clone()).header_at(height).await?)
    }

    /// Returns the first of the `sequences` of `lane`, in about `max_bytes`, verified under `head`.
    pub async fn sent_run(
        &self,
        lane: Lane,
        sequences: Range<Sequence>,
        head: TreeHead,
        max_bytes: usize,
    ) -> Result<BatchWithProof, Error> {
        let source = GrpcLedger::new(self.ledger(lane.source)?.clone());
        let read = source.read_backlog(lane.destination, sequences, head, max_bytes).await;
        read.map_err(Error::of_sent_message)
    }

    /// Returns message `id` with its receipt, which has this `event`, and with a certificate that covers
    /// it. The certificate's signatures are not verified.
    pub async fn receipt_with_certificate(
        &self,
        id: MessageId,
        event: &LedgerEvent,
    ) -> Result<(BoundReceipt, Certificate), Error> {
        let destination = self.ledger(id.lane.destination)?;
        let request_fn = |stub| async move {
            let (bound, certificate) = destination.bound_receipt(stub, id, true).await?;
            ReplicaError::unless(bound.receipt.event == *event, "another receipt of that number")?;
            let certificate = Certificate::from_bytes(certificate)?;
            bound.batch.verify_under(&certificate.checkpoint)?;
            Ok((bound, certificate))
        };
        Ok(destination.ask(Route::RoundRobin, request_fn).await?)
    }

    /// Returns the chain to the committee of `checkpoint` as far as its source shows it, unverified.
    pub async fn chain_to(&self, checkpoint: &Checkpoint) -> Result<Chain, Error> {
        Ok(GrpcLedger::chain_to(self.ledger(checkpoint.source)?, checkpoint).await?)
    }

    /// Like [`chain_to`](Self::chain_to), from a `follower` of that source. The handovers are in no order.
    pub async fn followed_chain(
        &self,
        follower: LedgerId,
        checkpoint: &Checkpoint,
    ) -> Result<Chain, Error> {
        let Checkpoint { source, era, epoch, .. } = *checkpoint;
        let follower = GrpcLedger::new(self.ledger(follower)?.clone());
        let mut chain = Chain::from(self.network.latest().admission(source).unwrap_or_default());
        for epoch in (0..=epoch.0).rev().map(Epoch) {
            let Some(link) = follower.chain_link(source, era, epoch).await? else { break };
            if link.handovers.is_empty() {
                chain.recovery = link.recovery;
                break;
            }
            chain.handovers.extend(link.handovers);
        }
        Ok(chain)
    }
}

/// Gives each block of a page to `keep`, as soon as it is verified.
async fn read_page(
    replicas: &Replicas,
    stub: Stub,
    heights: &RangeInclusive<Height>,
    keep: impl Fn(WholeBlock),
) -> Result<(), ReplicaError> {
    let (began, mut next) = (Instant::now(), *heights.start());
    let (mut replies, mut count, mut bytes) = (open(replicas, stub, next).await?, 0, 0);
    loop {
        let reply = replies.try_next().await?.ok_or(ReplicaError::NotYet)?;
        let BlockParts { header, events, items, kept_from } = reply;
        bytes += header.len() + items.len() + events.iter().map(Bytes::len).sum::<usize>();
        let (block, deliveries) =
            verify_with_deliveries(replicas, next, (header, events, items)).await?;
        next = block.finality.header().height.next();
        keep(WholeBlock { block, deliveries, kept_from: Height(kept_from) });
        count += 1;
        let is_full = count == PAGE_BLOCKS || bytes >= PAGE_BYTES || began.elapsed() >= PAGE_TIME;
        if is_full || next > *heights.end() {
            return Ok(());
        }
    }
}

/// A block as a replica of any kind has sent it.
struct BlockParts {
    header: Bytes,
    events: Vec<Bytes>,
    items: Bytes,
    kept_from: u64,
}

/// Streams each block from `first` on.
async fn open(
    replicas: &Replicas,
    stub: Stub,
    Height(from_height): Height,
) -> Result<BoxStream<'static, Result<BlockParts, Status>>, Status> {
    let (stub, or_lane_from) = (stub.max_decoding_message_size(MAX_FRAME), None);
    Ok(if replicas.is_reference() {
        let request =
            pb::FollowRequest { from_height, with_blocks: true, before_gap: true, or_lane_from };
        let replies = stub.ledger().follow(request).await?.into_inner();
        let parts = |it: pb::FinalBlock| BlockParts {
            header: it.finality,
            events: it.entries,
            items: it.block,
            kept_from: 0,
        };
        replies.map_ok(parts).boxed()
    } else {
        let request = BlockRequest { from_height, with_deliveries: true, or_lane_from };
        let replies = stub.history().blocks(request).await?.into_inner();
        let parts = |it: BlockReply| BlockParts {
            header: it.finality,
            events: it.events,
            items: it.deliveries,
            kept_from: it.kept_from.unwrap_or(u64::MAX),
        };
        replies.map_ok(parts).boxed()
    })
}
