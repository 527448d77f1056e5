//! Schedules the requests for the blocks that a notarized branch lacks. It does no I/O.
//!
//! A single block is usually in flight already, and a second copy would delay it, so those requests
//! wait in proportion to the recent view time. A longer run is fetched at once, in batches that are
//! verified by their parent links. A peer is asked again for as long as its batches are full.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidewater_ledger_store::state_sync::{RESPONSE_BYTES, RESPONSE_HEIGHTS};
use tidewater_protocol::{Digest, Height};

use super::block_tree::Missing;
use crate::execution::candidate::Candidate;
use crate::p2p::message::Frame;

/// The wait for a batch before the next peer is asked. It doubles with each round of the peers.
const BATCH_RETRY_MS: u64 = 500;

pub struct BlockFetcher {
    peers: Vec<u16>,
    /// The position in `peers` of the one that is asked first for a batch.
    preferred: usize,
    /// The blocks that were found missing since the last poll, each with its child's height.
    missing: BTreeMap<Digest, Option<Height>>,
    /// For each missing block, the time of the next request and the number of requests so far.
    fetches: BTreeMap<Digest, (u64, usize)>,
}

impl BlockFetcher {
    pub fn new(peers: Vec<u16>) -> Self {
        Self { peers, preferred: 0, missing: BTreeMap::new(), fetches: BTreeMap::new() }
    }

    pub fn on_missing(&mut self, Missing { digest, child }: Missing) {
        let known = self.missing.entry(digest).or_default();
        *known = child.max(*known);
    }

    /// Forgets the blocks that were found missing since the last poll.
    pub fn clear(&mut self) {
        self.missing.clear();
    }

    /// Requests the blocks that were found missing since the last poll without their ancestors.
    pub fn fetch_singly(&mut self) {
        self.missing.values_mut().for_each(|child| *child = None);
    }

    /// Passes the requests that are due to `send`, and returns when the next one is. `root` is the
    /// height of the last executed block.
    pub fn poll(
        &mut self,
        root: Height,
        now_ms: u64,
        delay_ms: u64,
        send: impl Fn(u16, Frame),
    ) -> u64 {
        let missing = std::mem::take(&mut self.missing);
        self.fetches.retain(|digest, _| missing.contains_key(digest));
        for (digest, child) in missing.into_iter().filter(|_| !self.peers.is_empty()) {
            let heights = child.map(|child| root.next()..child);
            let run = heights.filter(|it| it.end.0 > it.start.0 + 1);
            let first_ms = now_ms + if run.is_some() { 0 } else { delay_ms };
            let (due_ms, asked) = self.fetches.entry(digest).or_insert((first_ms, 0));
            if now_ms >= *due_ms {
                let (count, peer) = (self.peers.len(), |at| self.peers[at % self.peers.len()]);
                *due_ms = now_ms
                    + if let Some(heights) = run {
                        send(
                            peer(self.preferred + *asked),
                            Frame::GetAncestors { digest, heights },
                        );
                        BATCH_RETRY_MS << (*asked / count).min(4)
                    } else {
                        // Only a recent block can be found without its height.
                        let request = match child.and_then(|it| it.0.checked_sub(1)).map(Height) {
                            Some(own) => Frame::GetAncestors { digest, heights: own..own.next() },
                            None => Frame::GetBlock(digest, Vec::new()),
                        };
                        send(peer(*asked), request);
                        delay_ms * (2 + *asked as u64).min(16)
                    };
                *asked += 1;
            }
        }
        self.fetches.values().map(|(due_ms, _)| *due_ms).min().unwrap_or(u64::MAX)
    }

    /// Returns the part of a peer's batch that was requested and is linked by its parents.
    pub fn on_batch<'a>(&mut self, peer: u16, batch: &'a [Arc<Candidate>]) -> &'a [Arc<Candidate>] {
        if !batch.first().is_some_and(|newest| self.fetches.contains_key(&newest.digest)) {
            return &[];
        }
        let links = batch.windows(2).take_while(|pair| pair[0].block.parent == pair[1].digest);
        let linked = &batch[..=links.count()];
        let bytes: usize = linked.iter().map(|it| it.bytes).sum();
        let is_full = linked.len() >= RESPONSE_HEIGHTS || bytes >= RESPONSE_BYTES;
        let position = self.peers.iter().position(|it| *it == peer).unwrap_or(0);
        self.preferred = position + usize::from(!is_full);
        linked
    }
}
