//! A hold: the confirmed messages that a source keeps so that their destination can be restored from
//! its last backup (limits.md, "Backups").
//!
//! The destination chooses where the hold begins, and the source how large it may be. Held messages
//! are not in the backlog, so a hold never stops a sender: above the limit it loses its oldest.

use std::collections::VecDeque;

use tidewater_protocol::{Sequence, canonical};

/// The limit until the source's governors set one: as much as a full backlog at the default budget.
const DEFAULT_LIMIT: u64 = 8 << 30;
/// The limit is kept to within one of this many chunks.
const CHUNKS: u64 = 64;
/// The most chunks, with the unconfirmed ones. Further messages are added to the last.
const MAX_CHUNKS: usize = 4 * CHUNKS as usize;

/// The hold on one outbound lane.
#[derive(Clone)]
pub(crate) struct Hold {
    /// The first message that the destination has asked for.
    pub from: Option<Sequence>,
    /// The most bytes of confirmed messages that are held.
    pub limit: u64,
    /// The first message that is within the limit.
    floor: u64,
    /// The messages from `floor` on: the lane's size at the end of each chunk, and its bytes. They are
    /// counted with or without a hold, so that no series of announcements can reset the count.
    chunks: VecDeque<(u64, u64)>,
}

canonical!(struct Hold { from, limit, floor, chunks });

impl Default for Hold {
    fn default() -> Self {
        Self { from: None, limit: DEFAULT_LIMIT, floor: 0, chunks: VecDeque::new() }
    }
}

impl Hold {
    /// The first message that is held, if there is a hold.
    pub fn start(&self) -> Option<u64> {
        self.from.map(|from| from.0.max(self.floor))
    }

    /// Records that new messages of so many `bytes` have brought the lane to `size` messages, of which
    /// `confirmed` are confirmed.
    pub fn update(&mut self, bytes: u64, size: u64, confirmed: u64) {
        if bytes > 0 {
            let (is_last, chunk) = (self.chunks.len() >= MAX_CHUNKS, self.limit / CHUNKS);
            match self.chunks.back_mut().filter(|(_, held)| is_last || *held < chunk) {
                Some(last) => *last = (size, last.1.saturating_add(bytes)),
                None => self.chunks.push_back((size, bytes)),
            }
        }
        let held = self.chunks.iter().take_while(|(end, _)| *end <= confirmed);
        let mut total = held.fold(0, |sum: u64, (_, bytes)| sum.saturating_add(*bytes));
        while let Some((end, bytes)) = self.chunks.pop_front_if(|_| total > self.limit) {
            (self.floor, total) = (end, total.saturating_sub(bytes));
        }
    }
}
