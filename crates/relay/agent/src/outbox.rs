//! One outbound lane's messages and Merkle tree, in pages.
//!
//! Only the open page and a few full ones are in memory, whatever the backlog. A full page is stored
//! as two records, its messages and its leaves, so that they can be pruned separately. The open page
//! is part of the snapshot.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use tidewater_connector::LedgerError;
use tidewater_connector::api::Record;
use tidewater_protocol::{
    BatchWithProof, ConsistencyProof, Decode, DecodeError, Digest, Encode, Frontier, Lane,
    MemoryTree, MessageBatch, MessageBatchBuilder, MessageId, Nodes, Reader, Sequence, TreeHead,
};

use crate::AgentError;
use crate::records::{Log, Records};

/// A page is full at this many messages, or at [`PAGE_BYTES`].
const PAGE_MESSAGES: u64 = 256;
const PAGE_BYTES: usize = 256 << 10;
/// The stored pages that stay in memory, so that live traffic is served without the connector.
const CACHED_PAGES: usize = 8;

/// Consecutive messages, with the tree's peaks before them and every node that they complete.
#[derive(Clone)]
struct Page {
    before: Frontier,
    tree: MemoryTree,
    messages: MessageBatchBuilder,
    bytes: usize,
}

impl Page {
    fn new(lane: Lane, before: Frontier) -> Self {
        let messages = MessageBatchBuilder::new(lane, Sequence(before.size()));
        Self { tree: MemoryTree::resume(before.clone()), before, messages, bytes: 0 }
    }

    fn range(&self) -> Range<u64> {
        self.before.size()..self.tree.size()
    }

    fn batch(&self) -> MessageBatch {
        self.messages.clone().finish()
    }
}

/// The part of a lane that is in memory. Cloning is cheap.
#[derive(Clone)]
pub struct Outbox {
    lane: Lane,
    full: VecDeque<Arc<Page>>,
    open: Arc<Page>,
    /// The numbers from which the store must still have every message, and every leaf.
    kept_messages: u64,
    kept_leaves: u64,
}

impl Outbox {
    pub fn new(lane: Lane, before: Frontier) -> Self {
        let open = Page::new(lane, before).into();
        Self { lane, full: VecDeque::new(), open, kept_messages: 0, kept_leaves: 0 }
    }

    /// Records the end of the `released` prefix of each of the lane's logs.
    pub fn set_released(&mut self, released: impl Fn(Log) -> u64) {
        self.kept_messages = released(Log::Messages(self.lane.destination));
        self.kept_leaves = released(Log::Leaves(self.lane.destination));
    }

    /// How many messages the ledger's owner may prune.
    pub fn released(&self) -> u64 {
        self.kept_messages
    }

    /// Fails for a page that was written and not released, since nobody may have pruned that.
    fn check_absence(&self, log: Log, sequence: u64) -> Result<(), AgentError> {
        let kept = if let Log::Leaves(_) = log { self.kept_leaves } else { self.kept_messages };
        match (kept..self.open.range().start).contains(&sequence) {
            true => Err(log.error(sequence, "is in a page that is missing")),
            false => Ok(()),
        }
    }

    /// Builds the tree of the first stored page at or after `leaf`.
    fn tree_from(
        &self,
        leaf: u64,
        page: Option<(u64, LeafPage)>,
    ) -> Result<Option<MemoryTree>, AgentError> {
        if page.as_ref().is_none_or(|(_, (before, _))| before.size() > leaf) {
            self.check_absence(Log::Leaves(self.lane.destination), leaf)?;
        }
        Ok(page.map(|(_, (before, leaves))| {
            let mut tree = MemoryTree::resume(before);
            leaves.into_iter().for_each(|leaf| tree.append(leaf));
            tree
        }))
    }

    /// Returns the answer to a caller who asks for a message that the store lacks.
    fn absent(&self, sequence: u64) -> LedgerError {
        let checked = self.check_absence(Log::Messages(self.lane.destination), sequence);
        checked.map_or_else(unavailable, |()| LedgerError::Pruned)
    }

    /// Appends one block's messages, and returns the records of the pages that they filled. Those
    /// must be stored before the next call.
    pub fn append(&mut self, batch: &MessageBatch, records: &Records) -> Vec<Record> {
        self.full.drain(..self.full.len().saturating_sub(CACHED_PAGES));
        let (destination, mut filled) = (self.lane.destination, Vec::new());
        for (sequence, body) in batch.iter() {
            let page = self.push(sequence, body);
            if page.range().count() as u64 == PAGE_MESSAGES || page.bytes >= PAGE_BYTES {
                let next = Page::new(self.lane, self.open.tree.frontier().clone());
                let page = std::mem::replace(&mut self.open, next.into());
                let leaves = Vec::from_iter(page.range().filter_map(|it| page.tree.node(0, it)));
                filled.extend([
                    records.encode(Log::Messages(destination), sequence.0, &page.batch()),
                    records.encode(Log::Leaves(destination), sequence.0, &(&page.before, leaves)),
                ]);
                self.full.push_back(page);
            }
        }
        filled
    }

    fn push(&mut self, sequence: Sequence, body: &[u8]) -> &Page {
        let page = Arc::make_mut(&mut self.open);
        page.tree.append(MessageId { lane: self.lane, sequence }.leaf_hash(body));
        page.messages.push(body);
        page.bytes += body.len();
        page
    }

    fn page(&self, sequence: u64) -> Option<&Page> {
        let mut pages = self.full.iter().chain([&self.open]);
        pages.find(|page| page.range().contains(&sequence)).map(Arc::as_ref)
    }

    /// Returns the head that the lane had at `size`, unless that is pruned. `loaded` caches one page.
    pub async fn head_at(
        &self,
        size: u64,
        loaded: &mut Option<(Lane, MemoryTree)>,
        records: &Records,
    ) -> Result<Option<TreeHead>, AgentError> {
        let last = size.saturating_sub(1);
        let cached = loaded.as_ref().filter(|(lane, _)| *lane == self.lane).map(|(_, tree)| tree);
        let tree = self.page(last).map(|page| &page.tree).or(cached);
        if let Some(head) = tree.and_then(|tree| tree.head_at(size)) {
            return Ok(Some(head));
        }
        let page = records.load(Log::Leaves(self.lane.destination), last, 1).await?.pop();
        *loaded = self.tree_from(last, page)?.map(|tree| (self.lane, tree));
        Ok(loaded.as_ref().and_then(|(_, tree)| tree.head_at(size)))
    }

    /// Implements `FinalChain::read_messages`. It may block.
    pub fn read_messages(
        &self,
        sequences: Range<Sequence>,
        size: u64,
        max_bytes: usize,
        records: &Records,
    ) -> Result<BatchWithProof, LedgerError> {
        let end = sequences.end.min(Sequence(size));
        let (mut batch, mut bytes) = (MessageBatchBuilder::new(self.lane, sequences.start), 0);
        'pages: while batch.end() < end {
            let (next, room) = (batch.end(), max_bytes.saturating_sub(bytes));
            for page in self.messages_from(next.0..end.0, room, records)? {
                if !page.range().contains(&batch.end()) {
                    return Err(self.absent(batch.end().0));
                }
                for (sequence, body) in page.skip_to(batch.end()).iter() {
                    bytes += size_of::<u32>() + body.len();
                    if sequence == end || (bytes > max_bytes && !batch.is_empty()) {
                        break 'pages;
                    }
                    batch.push(body);
                }
            }
        }
        self.prove(sequences.start.0, records, |nodes| {
            BatchWithProof::build(nodes, batch.finish(), size)
        })
    }

    /// Returns at least one page, and about as many as hold `sequences` or fill `room`.
    fn messages_from(
        &self,
        sequences: Range<u64>,
        room: usize,
        records: &Records,
    ) -> Result<Vec<MessageBatch>, LedgerError> {
        if let Some(page) = self.page(sequences.start) {
            return Ok(vec![page.batch()]);
        }
        let pages = ((sequences.end - sequences.start) / PAGE_MESSAGES).min(room as u64 >> 14) + 1;
        let log = Log::Messages(self.lane.destination);
        let pages =
            records.load_blocking(log, sequences.start, pages as u32).map_err(unavailable)?;
        match pages.is_empty() {
            true => Err(self.absent(sequences.start)),
            false => Ok(pages.into_iter().map(|(_, page)| page).collect()),
        }
    }

    /// Implements `FinalChain::consistency_proof`. It may block.
    pub fn consistency_proof(
        &self,
        old: u64,
        new: u64,
        records: &Records,
    ) -> Result<ConsistencyProof, LedgerError> {
        if old == 0 || old == new {
            return Ok(ConsistencyProof::default());
        }
        self.prove(old - 1, records, |nodes| ConsistencyProof::build(nodes, old, new))
    }

    /// Builds a proof that needs no node before leaf `first`, except for the peaks there.
    fn prove<T>(
        &self,
        first: u64,
        records: &Records,
        build: impl FnOnce(&PagedNodes) -> Option<T>,
    ) -> Result<T, LedgerError> {
        let nodes =
            PagedNodes { outbox: self, records, first, loaded: RefCell::new(Ok(Vec::new())) };
        let proof = build(&nodes);
        nodes.loaded.into_inner()?;
        proof.ok_or(LedgerError::Pruned)
    }
}

/// A lane's nodes for one proof, which loads a logarithmic number of pages.
struct PagedNodes<'a> {
    outbox: &'a Outbox,
    records: &'a Records,
    first: u64,
    /// The trees of the pages loaded so far, or the first failure.
    loaded: RefCell<Result<Vec<MemoryTree>, LedgerError>>,
}

impl Nodes for PagedNodes<'_> {
    fn node(&self, level: u8, index: u64) -> Option<Digest> {
        // A node is in the page of its last leaf, and in each later page before which it is a peak.
        let leaf = (((index + 1) << level) - 1).max(self.first);
        if let Some(page) = self.outbox.page(leaf) {
            return page.tree.node(level, index);
        }
        let mut loaded = self.loaded.borrow_mut();
        let trees = loaded.as_mut().ok()?;
        if let Some(node) = trees.iter().find_map(|tree| tree.node(level, index)) {
            return Some(node);
        }
        let log = Log::Leaves(self.outbox.lane.destination);
        let pages = self.records.load_blocking(log, leaf, 1);
        match pages.and_then(|mut pages| self.outbox.tree_from(leaf, pages.pop())) {
            Ok(tree) => {
                trees.push(tree?);
                trees.last()?.node(level, index)
            }
            Err(error) => {
                *loaded = Err(unavailable(error));
                None
            }
        }
    }
}

/// A record of [`Log::Leaves`].
type LeafPage = (Frontier, Vec<Digest>);

/// The connector's own message is logged, and is not shown to callers.
pub fn unavailable(error: AgentError) -> LedgerError {
    tracing::warn!(%error, "cannot answer from the connector's store");
    LedgerError::Unavailable("this ledger cannot read its store".into())
}

impl Encode for Outbox {
    fn encode(&self, out: &mut Vec<u8>) {
        (self.lane, &self.open.before, self.open.batch().packed()).encode(out);
    }
}

impl Decode for Outbox {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let (lane, before, packed): (Lane, Frontier, Bytes) = reader.read()?;
        let batch = MessageBatch::from_packed(lane, Sequence(before.size()), packed)?;
        let mut outbox = Self::new(lane, before);
        batch.iter().for_each(|(sequence, body)| _ = outbox.push(sequence, body));
        Ok(outbox)
    }
}

#[cfg(test)]
mod tests {
    use tidewater_connector::api::socket;
    use tidewater_protocol::{LedgerId, testing::replica_key};

    use super::*;

    #[tokio::test]
    async fn a_missing_page_is_an_error_unless_it_was_released() {
        let lane = Lane { source: LedgerId(0), destination: LedgerId(1) };
        let key = replica_key(lane.source, 0);
        let records = Records::new(Arc::new(socket::connect("unused")), &key, Digest::default());
        let mut batch = MessageBatchBuilder::new(lane, Sequence(0));
        (0..600).for_each(|_| _ = batch.push(b"a"));
        let mut outbox = Outbox::new(lane, Frontier::new());
        outbox.append(&batch.finish(), &records);
        outbox.set_released(|_| 256);
        for (sequence, is_lost) in [(255, false), (256, true), (511, true), (600, false)] {
            assert_eq!(outbox.tree_from(sequence, None).is_err(), is_lost);
            assert_eq!(matches!(outbox.absent(sequence), LedgerError::Unavailable(_)), is_lost);
        }
    }
}
