//! A stream of a ledger's final blocks with all their events, each verified against its signed
//! header.
//!
//! A stream that starts at a given height has no gaps. It ends if the next block has been pruned,
//! or if a restore has lost the last one that it gave.
//! That holds for a reference ledger. An agent keeps only some blocks, and is trusted to show all
//! that had an event, since its one key could sign anything. Its stream may end at any new era.

use std::{cell::LazyCell, collections::BTreeSet, sync::Arc, time::Duration};

use futures::{
    StreamExt,
    future::OptionFuture,
    stream::{self, BoxStream},
};
use tidewater_connector::{
    LedgerError,
    pb::{BlockReply, BlockRequest},
    replicas::{DEADLINE, Feed, Opening, Position, ReplicaError, Replicas, Route, Stub, follow},
};
use tidewater_ledger_rpc::{LedgerStub, pb};
use tidewater_ledger_state::{Block, EventSalt, LaneExcerpt, LedgerEvent, Receipt};
use tidewater_net::{MAX_FRAME, RECONNECT_INTERVAL, tonic::Code};
use tidewater_protocol::{
    Bytes, Decode, Delivery, Encode, Era, Frontier, Header, Height, LedgerId, MemoryTree,
    RangeProof, SignedHeader, VerifiedHeader, Versioned, leaf_hash,
};
use tokio::{
    task::spawn_blocking,
    time::{Instant, sleep},
};

/// How many blocks a reader fetches at once. Each takes one of the 16 streams that a replica allows
/// on a connection.
pub const CONCURRENT_BLOCKS: usize = 12;
/// More BLS keys than a block can hold. Decoding them takes about a second, so it gets a thread.
const MAX_KEYS: usize = 1 << 14;
/// After this long without a block, a stream asks whether its ledger was restored.
const SILENCE: Duration = Duration::from_secs(3);
/// How long a wait for a block lasts before the ledger is asked whether it refuses the key.
pub const REFUSAL_CHECK_DELAY: Duration = Duration::from_secs(2);

/// A final block's header and events.
#[derive(Clone, Debug)]
pub struct FinalBlock {
    /// The verified header.
    pub finality: VerifiedHeader,
    /// The events that executing the block produced.
    pub entries: Vec<LedgerEvent>,
    /// Each event after its salt, as the header's tree has it. Empty if only some events were served.
    pub leaves: Vec<Bytes>,
}

impl FinalBlock {
    /// Returns the receipts of the events that are `wanted`. There are none if only some events were served.
    pub fn receipts(&self, wanted: impl Fn(&LedgerEvent) -> bool) -> Vec<Receipt> {
        let tree: LazyCell<MemoryTree, _> =
            LazyCell::new(|| self.leaves.iter().map(|it| leaf_hash(it)).collect());
        let places = self.entries.iter().enumerate().filter(|(_, event)| wanted(event));
        places
            .filter_map(|(place, _)| receipt_at(&self.finality, &self.leaves, &tree, place))
            .collect()
    }
}

/// The receipt of the event at `place` among a block's `leaves`, of which `tree` was made.
pub fn receipt_at(
    finality: &VerifiedHeader,
    leaves: &[Bytes],
    tree: &MemoryTree,
    place: usize,
) -> Option<Receipt> {
    let (signed_header, index) = (finality.proof().clone(), place as u64);
    let (salt, event) = EventSalt::split(signed_header.rules(), leaves.get(place)?.clone()).ok()?;
    let path = RangeProof::build(tree, index..index + 1, tree.size())?;
    Some(Receipt { signed_header, index, salt, event, path })
}

/// Follows a ledger's blocks. Without `from`, the stream starts at the newest block. It may then
/// skip ahead once for each replica, because the first replica to answer may have been behind.
/// It ends if the ledger refuses this key.
pub fn blocks(replicas: Arc<Replicas>, from: Option<Height>) -> BoxStream<'static, FinalBlock> {
    let blocks = blocks_or_excerpts(replicas.clone(), from, None);
    let until_refused = stream::unfold((blocks, replicas), |(mut blocks, replicas)| async move {
        let block = tokio::select! {
            biased;
            block = blocks.next() => block?,
            () = await_refusal(&replicas) => return None,
        };
        Some((block, (blocks, replicas)))
    });
    until_refused.fuse().boxed()
}

/// Waits until the ledger refuses this key its blocks.
async fn await_refusal(replicas: &Replicas) {
    loop {
        sleep(REFUSAL_CHECK_DELAY).await;
        if check_readable(replicas, None).await.is_err() {
            return;
        }
    }
}

/// Like [`blocks`]. With a `source`, a block may have only events that applied messages from that
/// ledger, and a Byzantine replica may have left some of those out.
pub fn blocks_or_excerpts(
    replicas: Arc<Replicas>,
    from: Option<Height>,
    source: Option<LedgerId>,
) -> BoxStream<'static, FinalBlock> {
    let next = from.map(|height| height.max(Height(1)));
    let (ledger, (at_newest, pruned, closed, pruned_since)) =
        (replicas.clone(), Default::default());
    let blocks = match replicas.is_reference() {
        true => follow(
            ledger.clone(),
            Blocks { replicas, source, next, at_newest, pruned, closed, pruned_since },
        ),
        false => {
            follow(ledger.clone(), KeptBlocks { replicas, source, next: next.unwrap_or_default() })
        }
    };
    let until_lost = |(mut blocks, ledger, last): (
        BoxStream<'static, FinalBlock>,
        Arc<Replicas>,
        Option<(VerifiedHeader, Era)>,
    )| async move {
        // The eras that an agent has begun by now cannot have lost a block that it shows later.
        while last.is_none() && !ledger.is_reference() && ledger.era().await.is_err() {
            sleep(RECONNECT_INTERVAL).await;
        }
        let block = tokio::select! {
            biased;
            block = blocks.next() => block?,
            Some(()) = OptionFuture::from(last.as_ref().map(|it| falls_to(&ledger, it.0.header()))) => return None,
        };
        // A restored ledger may have grown past the lost height before it was asked. Where an agent has
        // kept no link to the last block, any era that has begun since may have lost it.
        let header = block.finality.header();
        let is_lost = last.as_ref().is_some_and(|(last, known_era)| {
            let last = last.header();
            match header.height == last.height.next() {
                true => header.era > last.era && header.parent != last.digest(),
                false => header.era > *known_era && !ledger.is_reference(),
            }
        });
        let known_era = last.map_or(ledger.seen_era(), |it| it.1).max(header.era);
        let last = Some((block.finality.clone(), known_era));
        (!is_lost).then_some((block, (blocks, ledger, last)))
    };
    stream::unfold((blocks, ledger, None), until_lost).fuse().boxed()
}

/// Waits until the ledger is in a later era than `header`, and no higher. It has then lost that block.
async fn falls_to(ledger: &Replicas, header: &Header) {
    let has_fallen = |newest: &Header| newest.era > header.era && newest.height <= header.height;
    loop {
        sleep(SILENCE).await;
        if ledger.newest().await.is_ok_and(|it| has_fallen(it.header())) {
            return;
        }
    }
}

struct Blocks {
    replicas: Arc<Replicas>,
    source: Option<LedgerId>,
    next: Option<Height>,
    /// The replicas that were asked for their newest block, and may still make the stream skip
    /// ahead.
    at_newest: BTreeSet<usize>,
    /// The replicas that say that they have pruned the next block.
    pruned: BTreeSet<usize>,
    /// The replicas whose streams have ended before the next block, for any reason.
    closed: BTreeSet<usize>,
    /// When a quorum had said that the next block is pruned.
    pruned_since: Option<Instant>,
}

impl Feed for Blocks {
    type Raw = pb::FinalBlock;
    type Item = FinalBlock;

    fn open(&mut self, replica: usize, stub: Stub) -> Opening<pb::FinalBlock> {
        let mut stub = stub.max_decoding_message_size(MAX_FRAME).ledger();
        if self.next.is_none() {
            self.at_newest.insert(replica);
        }
        let from_height = self.next.unwrap_or_default().0;
        let or_lane_from = self.source.map(|it| it.0.into());
        Box::pin(async move {
            stub.follow(pb::FollowRequest {
                from_height,
                with_blocks: false,
                before_gap: true,
                or_lane_from,
            })
            .await
        })
    }

    fn position(raw: &pb::FinalBlock) -> Result<Position, ReplicaError> {
        Ok(SignedHeader::from_bytes(raw.finality.clone())?.header.position())
    }

    fn verify(&mut self, replica: usize, raw: pb::FinalBlock) -> Result<FinalBlock, ReplicaError> {
        let finality = SignedHeader::from_bytes(raw.finality)?;
        let height = finality.header.height;
        ReplicaError::unless(
            self.at_newest.remove(&replica) || self.next == Some(height),
            "a gap",
        )?;
        let block =
            verify_block(&self.replicas, &finality, raw.entries, self.source.zip(raw.lane))?;
        self.next = Some(height.next());
        (self.pruned, self.closed, self.pruned_since) = Default::default();
        Ok(block)
    }

    fn ends_with(&mut self, replica: usize, error: &ReplicaError) -> bool {
        self.at_newest.remove(&replica);
        if matches!(error, ReplicaError::Pruned) {
            self.pruned.insert(replica);
        }
        self.closed.insert(replica);
        // The replicas that have pruned it are asked again and again, so this call comes in time.
        self.replicas.quorums.is_quorum(self.pruned.len())
            && (!self.replicas.is_exhaustive
                || self.closed.len() == self.replicas.len()
                || self.pruned_since.get_or_insert_with(Instant::now).elapsed() >= DEADLINE)
    }
}

/// The blocks that an agent has kept.
struct KeptBlocks {
    replicas: Arc<Replicas>,
    source: Option<LedgerId>,
    next: Height,
}

impl Feed for KeptBlocks {
    type Raw = BlockReply;
    type Item = FinalBlock;

    fn open(&mut self, _: usize, stub: Stub) -> Opening<BlockReply> {
        let mut stub = stub.max_decoding_message_size(MAX_FRAME).history();
        let or_lane_from = self.source.map(|it| it.0.into());
        let request =
            BlockRequest { from_height: self.next.0, with_deliveries: false, or_lane_from };
        Box::pin(async move { stub.blocks(request).await })
    }

    fn position(raw: &BlockReply) -> Result<Position, ReplicaError> {
        Ok(SignedHeader::from_bytes(raw.finality.clone())?.header.position())
    }

    fn verify(&mut self, _: usize, raw: BlockReply) -> Result<FinalBlock, ReplicaError> {
        let (header, excerpt) = (Decode::from_bytes(raw.finality)?, self.source.zip(raw.lane));
        let block = verify_block(&self.replicas, &header, raw.events, excerpt)?;
        self.next = Height(block.finality.header().height.0.saturating_add(1));
        Ok(block)
    }
}

fn verify_block(
    replicas: &Replicas,
    header: &SignedHeader,
    events: Vec<Bytes>,
    excerpt: Option<(LedgerId, Bytes)>,
) -> Result<FinalBlock, ReplicaError> {
    let (finality, mut tree) = (replicas.verify(header)?, Frontier::new());
    if let Some((source, excerpt)) = excerpt {
        let excerpt = LaneExcerpt::from_bytes(excerpt)?;
        excerpt.verify(source, finality.header())?;
        let entries = excerpt.events.iter().map(|it| LedgerEvent::from_bytes(it.event.to_bytes()));
        return Ok(FinalBlock {
            finality,
            entries: entries.collect::<Result<_, _>>()?,
            leaves: Vec::new(),
        });
    }
    events.iter().for_each(|event| tree.append(leaf_hash(event)));
    ReplicaError::unless(tree.head() == header.header.entries, "entries that are not the block's")?;
    let event = |leaf| EventSalt::split(header.rules(), leaf).map(|(_, event)| event);
    let entries = events.iter().cloned().map(event).collect::<Result<_, _>>()?;
    Ok(FinalBlock { finality, entries, leaves: events })
}

/// Returns the header of the first block at or above `height` that an agent has kept.
pub async fn kept_header(
    replicas: &Replicas,
    height: Height,
) -> Result<VerifiedHeader, LedgerError> {
    let request = pb::HeaderAtRequest { height: height.0.max(1) };
    let request_fn = |stub: Stub| async move {
        let reply = stub.history().header(request).await?.into_inner();
        let header = replicas.verify(&Decode::from_bytes(reply.finality)?)?;
        ReplicaError::unless(header.header().height >= height, "an earlier block")?;
        Ok(header)
    };
    replicas.ask(Route::Bulk, request_fn).await
}

/// Returns the deliveries in the final block at a height. Their messages are verified against their
/// certificates, whose signatures may be invalid.
pub async fn deliveries(replicas: &Replicas, height: Height) -> Result<Vec<Delivery>, LedgerError> {
    Ok(replicas.ask(Route::Bulk, |stub| read_block(replicas, stub, height, None)).await?.1)
}

/// Reads the block at `height` from one replica, with its [`deliveries`]. An agent that has not kept
/// it gives a later one. For `source`, see [`blocks_or_excerpts`].
pub async fn read_block(
    replicas: &Replicas,
    stub: Stub,
    height: Height,
    source: Option<LedgerId>,
) -> Result<(FinalBlock, Vec<Delivery>), ReplicaError> {
    let (shown, part) = read_block_or_excerpt(replicas, stub, height, source).await?;
    Ok((shown, part.deliveries))
}

/// Like [`read_block`]. If only an excerpt was served, the result also has its events' proofs.
pub async fn read_block_or_excerpt(
    replicas: &Replicas,
    stub: Stub,
    height: Height,
    source: Option<LedgerId>,
) -> Result<(FinalBlock, LaneExcerpt), ReplicaError> {
    let (from_height, or_lane_from) = (height.0.max(1), source.map(|it| it.0.into()));
    let stub = stub.max_decoding_message_size(MAX_FRAME);
    let (header, events, items, excerpt) = if replicas.is_reference() {
        let request =
            pb::FollowRequest { from_height, with_blocks: true, before_gap: true, or_lane_from };
        // A replica frees a stream some time after the client has ended it. The caller has a deadline.
        let opened = loop {
            match stub.clone().ledger().follow(request).await {
                Err(it) if it.code() == Code::ResourceExhausted => sleep(RECONNECT_INTERVAL).await,
                opened => break opened?,
            }
        };
        let reply = opened.into_inner().message().await?;
        let reply = reply.ok_or(ReplicaError::NotYet)?;
        (reply.finality, reply.entries, reply.block, source.zip(reply.lane))
    } else {
        let request = BlockRequest { from_height, with_deliveries: true, or_lane_from };
        let reply = stub.history().block(request).await?.into_inner();
        (reply.finality, reply.events, reply.deliveries, source.zip(reply.lane))
    };
    if let Some((source, excerpt)) = excerpt {
        let header = Decode::from_bytes(header)?;
        let shown = verify_block(replicas, &header, events, Some((source, excerpt.clone())))?;
        check_height(replicas, &shown, height)?;
        return Ok((shown, LaneExcerpt::from_bytes(excerpt)?));
    }
    let (shown, deliveries) =
        verify_with_deliveries(replicas, height, (header, events, items)).await?;
    Ok((shown, LaneExcerpt { events: Vec::new(), deliveries }))
}

/// Only an agent may answer with a later block than was asked for.
fn check_height(
    replicas: &Replicas,
    shown: &FinalBlock,
    asked: Height,
) -> Result<(), ReplicaError> {
    let height = shown.finality.header().height;
    ReplicaError::unless(
        height == asked || height > asked && !replicas.is_reference(),
        "another block",
    )
}

/// Verifies a whole block that was asked for at `height`, and takes its [`deliveries`] from its `items`.
pub async fn verify_with_deliveries(
    replicas: &Replicas,
    height: Height,
    (header, events, items): (Bytes, Vec<Bytes>, Bytes),
) -> Result<(FinalBlock, Vec<Delivery>), ReplicaError> {
    let shown = verify_block(replicas, &Decode::from_bytes(header)?, events, None)?;
    check_height(replicas, &shown, height)?;
    let header = shown.finality.header();
    let deliveries: Vec<Delivery> = if replicas.is_reference() {
        let block = spawn_blocking(|| Block::with_keys_up_to(MAX_KEYS, items)).await;
        let block = block.map_err(|_| ReplicaError::NotYet)??;
        ReplicaError::unless(header.block == block.digest(), "another block")?;
        block.deliveries().cloned().collect()
    } else {
        Vec::from_bytes(items)?
    };
    // A block's digest covers its deliveries' bodies only through their proofs.
    for delivery in &deliveries {
        delivery.batch.verify_under(&delivery.certificate.checkpoint)?;
    }
    Ok((shown, deliveries))
}

/// Fails if the ledger refuses this key its blocks, or with a `source` even that lane's part of them.
/// A stream of blocks does not say why it has none.
pub async fn check_readable(
    replicas: &Replicas,
    source: Option<LedgerId>,
) -> Result<(), LedgerError> {
    // The limits are shown to the same keys, and are far smaller than a block.
    let request =
        pb::LimitsRequest { summary_of: source.map(|it| it.0.into()), ..Default::default() };
    let request_fn = |stub: Stub| async move { Ok(stub.relay().limits(request).await?) };
    match replicas.ask(Route::Preferred, request_fn).await {
        Err(refused @ LedgerError::Refused(_)) => Err(refused),
        _ => Ok(()),
    }
}
