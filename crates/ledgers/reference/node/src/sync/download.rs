//! A scheduler that downloads consecutive blocks from several peers in parallel. It does no I/O.
//!
//! Each peer has one open request, for the lowest heights that no other peer has been asked for, so
//! a fast peer serves more than a slow one. A peer with nothing new to serve duplicates the request
//! that is blocking progress, as in BitTorrent's endgame mode, so one silent peer delays nothing.
//!
//! Once more than f peers have failed, the rest may be Byzantine and deliberately slow. The
//! download then ends as soon as it has gained a block, so that the next download asks every peer
//! again.

use std::collections::BTreeMap;
use std::ops::Range;

use tidewater_ledger_store::state_sync::{RESPONSE_BYTES, RESPONSE_HEIGHTS};

/// While this many bytes are buffered, only the next block is requested.
const MAX_BUFFERED_BYTES: usize = 64 << 20;
/// Blocks beyond this size in one response are dropped and requested again.
const MAX_RESPONSE_BYTES: usize = 3 * RESPONSE_BYTES;
/// How many heights a request covers until the size of the blocks is known.
const FIRST_SPAN: usize = 16;

pub struct Download<T> {
    /// The height at which the download began.
    first: u64,
    /// How many peers may be faulty.
    faults: usize,
    /// The height of the next block to return.
    next: u64,
    /// Verified blocks from `next` on, each with its size.
    buffered: BTreeMap<u64, (T, usize)>,
    /// The heights of each peer's open request.
    requests: BTreeMap<u16, Range<u64>>,
    /// The height that each peer failed to supply. That peer is asked only for lower heights.
    failed_at: BTreeMap<u16, u64>,
    /// The mean size of the blocks in the last response.
    block_bytes: Option<usize>,
}

impl<T> Download<T> {
    pub fn new(next: u64, faults: usize) -> Self {
        let (buffered, requests, failed_at) = Default::default();
        Self { first: next, faults, next, buffered, requests, failed_at, block_bytes: None }
    }

    /// The height of the next block to return.
    pub fn next(&self) -> u64 {
        self.next
    }

    /// Discards the blocks below `height`, which are no longer needed.
    pub fn skip_to(&mut self, height: u64) {
        self.next = self.next.max(height);
        self.buffered = self.buffered.split_off(&self.next);
    }

    /// The heights to request now from a peer that claims to have the blocks up to `newest`.
    pub fn request(&mut self, peer: u16, newest: u64) -> Option<Range<u64>> {
        if self.requests.contains_key(&peer) || (self.is_doubtful() && self.next > self.first) {
            return None;
        }
        let failed_at = self.failed_at.get(&peer).copied().unwrap_or(u64::MAX);
        let may_have = |height: &u64| *height <= newest && *height < failed_at;
        let buffered_bytes: usize = self.buffered.values().map(|(_, bytes)| bytes).sum();
        let unrequested = (self.next..)
            .find(|height| !self.buffered.contains_key(height) && self.requests_for(*height) == 0)
            .filter(|_| buffered_bytes < MAX_BUFFERED_BYTES);
        let awaited = (!self.is_ready() && self.requests_for(self.next) < 2).then_some(self.next);
        let start = unrequested.filter(may_have).or(awaited.filter(may_have))?;

        // The request covers half a response, so that blocks larger than the mean rarely truncate
        // it.
        let span = self.block_bytes.map_or(FIRST_SPAN, |bytes| RESPONSE_BYTES / 2 / bytes.max(1));
        let requested = self.requests.values().map(|heights| heights.start);
        let taken = requested.chain(self.buffered.keys().copied()).filter(|&it| it > start);
        let end = taken.fold(start + span.clamp(1, RESPONSE_HEIGHTS) as u64, u64::min);
        self.requests.insert(peer, start..end);
        Some(start..end)
    }

    /// Records the verified prefix of a peer's response, with the size of each block.
    pub fn on_response(&mut self, peer: u16, mut blocks: Vec<(T, usize)>) {
        let Some(heights) = self.requests.remove(&peer) else { return };
        let mut total = 0;
        blocks.retain(|(_, bytes)| {
            let is_first = total == 0;
            total += bytes;
            is_first || total <= MAX_RESPONSE_BYTES
        });
        match blocks.iter().map(|(_, bytes)| bytes).sum::<usize>().checked_div(blocks.len()) {
            Some(mean) => self.block_bytes = Some(mean),
            None => _ = self.failed_at.insert(peer, heights.start),
        }
        self.buffered.extend(heights.zip(blocks).filter(|(height, _)| *height >= self.next));
    }

    /// Whether more than f peers have failed to supply the next block, so that the rest may all be
    /// Byzantine.
    pub fn is_doubtful(&self) -> bool {
        self.failed_at.values().filter(|height| **height <= self.next).count() > self.faults
    }

    /// Whether the next block has arrived.
    pub fn is_ready(&self) -> bool {
        self.buffered.contains_key(&self.next)
    }

    /// Whether the download has ended: the next block is missing, and no open request can supply
    /// it.
    pub fn is_over(&self) -> bool {
        !self.is_ready() && self.requests.values().all(|heights| heights.end <= self.next)
    }

    /// Takes the next block, if it has arrived.
    pub fn pop(&mut self) -> Option<T> {
        let (block, _) = self.buffered.remove(&self.next)?;
        self.next += 1;
        Some(block)
    }

    /// Estimates the total size of the remaining blocks below `height`, from the last response.
    pub fn bytes_below(&self, height: u64) -> u64 {
        height.saturating_sub(self.next).saturating_mul(self.block_bytes.unwrap_or(0) as u64)
    }

    fn requests_for(&self, height: u64) -> usize {
        self.requests.values().filter(|heights| heights.contains(&height)).count()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Downloads heights 1 to 500 in rounds. In each round a peer returns at most its number of
    /// blocks, or stays silent for `None`. Returns the number of rounds and the peak of buffered
    /// bytes.
    fn download(block_bytes: usize, answers: [Option<usize>; 3]) -> (usize, usize) {
        let (mut download, mut got, mut most_bytes) = (Download::new(1, 1), Vec::new(), 0);
        for round in 0..1000 {
            let requests = [0, 1, 2].map(|peer| download.request(peer, 500));
            if got.len() == 500 {
                assert!(got.iter().copied().eq(1..=500));
                return (round, most_bytes);
            }
            assert!(!download.is_over());
            for ((peer, heights), most) in (0..).zip(requests).zip(answers) {
                if let Some((heights, most)) = heights.zip(most) {
                    let held = heights.filter(|&height| height <= 500).take(most);
                    download.on_response(peer, held.map(|height| (height, block_bytes)).collect());
                }
            }
            most_bytes = most_bytes.max(download.buffered.len() * block_bytes);
            got.extend(std::iter::from_fn(|| download.pop()));
        }
        panic!("the download stalled at {}", got.len());
    }

    #[test]
    fn three_peers_supply_heavy_blocks_three_times_as_fast_as_one() {
        assert!(download(12 << 20, [Some(1); 3]).0 <= 500 / 3 + 2);
    }

    #[test]
    fn a_peer_that_is_silent_or_has_nothing_or_gives_little_stalls_nothing() {
        for bad in [None, Some(0), Some(1)] {
            for place in 0..3 {
                let mut answers = [Some(usize::MAX); 3];
                answers[place] = bad;
                assert!(download(100 << 10, answers).0 <= 16, "{answers:?}");
                assert!(download(12 << 20, answers).1 <= MAX_BUFFERED_BYTES + 3 * (12 << 20));
            }
        }
    }

    #[test]
    fn a_peer_that_lacks_a_later_block_is_still_asked_for_the_next() {
        let mut download = Download::<()>::new(1, 1);
        assert_eq!([0, 1].map(|peer| download.request(peer, 99)), [Some(1..17), Some(17..33)]);
        [0, 1].into_iter().for_each(|peer| download.on_response(peer, Vec::new()));
        assert_eq!([0, 1].map(|peer| download.request(peer, 99)), [None, Some(1..17)]);
        download.on_response(1, Vec::new());
        assert!(download.request(1, 99).is_none() && download.is_over());
    }
}
