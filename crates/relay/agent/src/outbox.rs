//! One outbound lane's messages and Merkle tree, in pages.
//!
//! Only the open page and a few full ones are in memory, whatever the backlog. A full page is stored
//! as two records, its messages and its leaves, so that they can be pruned separately. The open page
//! is part of the snapshot.
//!
//! Messages are shared, or copied into a buffer of their exact size. The allocator would keep megabytes
//! for each size that a growing buffer has had, on each thread (journal/bugs/bug-checks-20.md).

use std::cell::RefCell;
use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use tidewater_connector::LedgerError;
use tidewater_connector::api::Record;
use tidewater_protocol::{
    BatchWithProof, Decode, DecodeError, Digest, Encode, Frontier, Growth, Lane, MemoryTree,
    MessageBatch, MessageId, Nodes, Reader, Sequence, TreeHead,
};

use crate::AgentError;
use crate::records::{Log, Records};

/// A page is full at this many messages, or at [`PAGE_BYTES`].
pub const PAGE_MESSAGES: u64 = 256;
const PAGE_BYTES: usize = 256 << 10;
/// The stored pages that stay in memory, so that live traffic is served without the connector.
const CACHED_PAGES: usize = 8;

/// Consecutive messages, with the tree's peaks before them and every node that they complete.
#[derive(Clone)]
struct Page {
    before: Frontier,
    tree: MemoryTree,
    /// Consecutive batches, none empty. A full page has one.
    parts: Vec<MessageBatch>,
    bytes: usize,
}

impl Page {
    fn new(before: Frontier) -> Self {
        Self { tree: MemoryTree::resume(before.clone()), before, parts: Vec::new(), bytes: 0 }
    }

    fn range(&self) -> Range<u64> {
        self.before.size()..self.tree.size()
    }

    fn batch(&self, lane: Lane) -> MessageBatch {
        concatenate(lane, Sequence(self.before.size()), &self.parts)
    }

    /// Adds the first of `messages`, until the page is full, and returns the rest.
    fn fill(&mut self, messages: &MessageBatch) -> MessageBatch {
        for (sequence, body) in messages.iter() {
            if self.is_full() {
                break;
            }
            self.tree.append(MessageId { lane: messages.lane(), sequence }.leaf_hash(body));
            self.bytes += body.len();
        }
        let (part, rest) = messages.split_at(Sequence(self.tree.size()));
        self.parts.extend((!part.is_empty()).then_some(part));
        rest
    }

    fn is_full(&self) -> bool {
        self.range().count() as u64 == PAGE_MESSAGES || self.bytes >= PAGE_BYTES
    }
}

/// Copies consecutive batches into one.
fn concatenate(lane: Lane, first: Sequence, parts: &[MessageBatch]) -> MessageBatch {
    let packed = Vec::from_iter(parts.iter().map(|it| &it.packed()[..])).concat();
    MessageBatch::from_packed(lane, first, packed.into()).expect("each part holds whole messages")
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
        let open = Page::new(before).into();
        Self { lane, full: VecDeque::new(), open, kept_messages: 0, kept_leaves: 0 }
    }

    /// Records the end of what is `released` of each of the lane's logs.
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
        let mut rest = batch.clone();
        while !rest.is_empty() {
            let open = Arc::make_mut(&mut self.open);
            rest = open.fill(&rest);
            if open.is_full() {
                let next = Page::new(open.tree.frontier().clone());
                let page = std::mem::replace(open, next);
                let (messages, last) = (page.batch(self.lane), page.range().end - 1);
                let leaves = Vec::from_iter(page.range().filter_map(|it| page.tree.node(0, it)));
                filled.extend([
                    records.encode(Log::Messages(destination), last, &messages),
                    records.encode(Log::Leaves(destination), last, &(&page.before, leaves)),
                ]);
                self.full.push_back(Page { parts: vec![messages], ..page }.into());
            }
        }
        filled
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
        let (first, mut end) = (sequences.start, sequences.end.min(Sequence(size)));
        let (mut parts, mut next, mut bytes) = (Vec::new(), first, 0);
        while next < end {
            for page in
                self.messages_from(next.0..end.0, max_bytes.saturating_sub(bytes), records)?
            {
                if !page.range().contains(&next) {
                    return Err(self.absent(next.0));
                }
                let part = page.skip_to(next);
                for (sequence, body) in part.iter() {
                    bytes += size_of::<u32>() + body.len();
                    if sequence == end || (bytes > max_bytes && sequence > first) {
                        end = sequence;
                        break;
                    }
                }
                next = part.end().min(end);
                parts.push(part.split_at(next).0);
                if next == end {
                    break;
                }
            }
        }
        let batch = concatenate(self.lane, first, &parts);
        self.prove(first.0, records, |nodes| BatchWithProof::build(nodes, batch, size))
    }

    /// Returns the parts of a page in memory, or else at least one stored page, and about as many
    /// as hold `sequences` or fill `room`.
    fn messages_from(
        &self,
        sequences: Range<u64>,
        room: usize,
        records: &Records,
    ) -> Result<Vec<MessageBatch>, LedgerError> {
        if let Some(page) = self.page(sequences.start) {
            let parts = page.parts.iter().filter(|it| it.end().0 > sequences.start);
            return Ok(parts.cloned().collect());
        }
        let pages = ((sequences.end - sequences.start) / PAGE_MESSAGES).min(room as u64 >> 14) + 1;
        let log = Log::Messages(self.lane.destination);
        let pages = records
            .load_blocking_within(log, sequences.start, pages as u32, room)
            .map_err(unavailable)?;
        match pages.is_empty() {
            true => Err(self.absent(sequences.start)),
            false => Ok(pages.into_iter().map(|(_, page)| page).collect()),
        }
    }

    /// Implements `FinalChain::growth`. It may block.
    pub fn growth(&self, old: u64, new: u64, records: &Records) -> Result<Growth, LedgerError> {
        self.prove(old.saturating_sub(1), records, |nodes| Growth::build(nodes, old, new))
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
        // If the node's own page is pruned, the later ones may all be in memory.
        let mut in_memory = self.outbox.full.iter().chain([&self.outbox.open]);
        if let Some(peak) = in_memory.find_map(|page| page.tree.node(level, index)) {
            return Some(peak);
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
        (self.lane, &self.open.before, self.open.batch(self.lane).packed()).encode(out);
    }
}

impl Decode for Outbox {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let (lane, before, packed): (Lane, Frontier, Bytes) = reader.read()?;
        let batch = MessageBatch::from_packed(lane, Sequence(before.size()), packed)?;
        let mut outbox = Self::new(lane, before);
        let rest = Arc::make_mut(&mut outbox.open).fill(&batch);
        rest.is_empty().then_some(outbox).ok_or(DecodeError::Invalid("open page"))
    }
}

#[cfg(test)]
mod tests {
    use tidewater_connector::api::socket;
    use tidewater_protocol::{LedgerId, MessageBatchBuilder, testing::replica_key};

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

    #[tokio::test]
    async fn pages_and_reads_do_not_depend_on_how_the_messages_were_appended() {
        let lane = Lane { source: LedgerId(0), destination: LedgerId(1) };
        let key = replica_key(lane.source, 0);
        let records = Records::new(Arc::new(socket::connect("unused")), &key, Digest::default());
        let mut all = MessageBatchBuilder::new(lane, Sequence(0));
        (0..600).for_each(|it| _ = all.push(&vec![it as u8; if it < 300 { 6 } else { 1996 }]));
        let all = all.finish();
        let between = |first, end| all.split_at(Sequence(end)).0.skip_to(Sequence(first));
        for step in [1, 7, 256, 600] {
            let (mut outbox, mut filled) = (Outbox::new(lane, Frontier::new()), Vec::new());
            for first in (0..600).step_by(step) {
                filled.extend(outbox.append(&between(first, first + step as u64), &records));
            }
            let pages = [(0, 256), (256, 432), (432, 564)].map(|(first, end)| {
                records.encode(Log::Messages(lane.destination), end - 1, &between(first, end))
            });
            assert!(filled.iter().step_by(2).eq(&pages));
            let restored = Outbox::from_bytes(outbox.to_bytes()).unwrap();
            assert_eq!(restored.open.batch(lane), between(564, 600));
            for (first, asked_end, max_bytes, end) in [
                (0, 600, 1 << 20, 600),
                (3, 9, 0, 4),
                (250, 600, 60, 256),
                (250, 600, 70, 257),
                (250, 256, 1 << 20, 256),
                (570, 590, 1 << 20, 590),
                (560, 900, 21_000, 570),
            ] {
                let asked = Sequence(first)..Sequence(asked_end);
                let read = outbox.read_messages(asked, 600, max_bytes, &records).unwrap();
                assert_eq!(read.messages, between(first, end));
            }
        }
    }
}
