//! Finds the damage that no checksum shows: a missing file, one that is cut between two frames, and
//! an offset that leads to another page. It also finds what a backfill has yet to fetch.

use tidewater_protocol::{Height, LedgerId};

use crate::outbox::{PAGE_MESSAGES, Reader};
use crate::volume::PERMANENT;
use crate::{Result, Store};

impl Store {
    /// Whether the store began at a peer's snapshot, and lacks older data that it should retain. It
    /// asks no peer, so it cannot tell an unfinished backfill from one that no peer could complete.
    pub fn lacks_past(&self) -> Result<bool> {
        let (current, keep_bytes) = (self.current(), self.options.keep_bytes);
        let ends = self.header(self.oldest())?.found().zip(self.header(self.committed())?.found());
        let Some((oldest, tip)) = ends.filter(|_| current.volume.generation > PERMANENT + 1) else {
            return Ok(false);
        };
        let horizon_ms = self.horizon_ms(tip.time_ms);
        let has_room = self.usage()?.room_for_blocks(keep_bytes) > 0;
        if oldest.height > Height(1) && (oldest.time_ms > horizon_ms || has_room) {
            return Ok(true);
        }
        if !self.lanes_with_room()?.is_empty() {
            return Ok(true);
        }
        // A lane's archive is fetched after its messages, and only for half of its retention.
        let old_ms = horizon_ms.saturating_sub(self.options.proof_retention_ms / 2);
        Ok(!current.lanes().iter().all(|lane| lane.is_archived_back_to(old_ms)))
    }

    /// The destinations of the lanes that began at a peer's snapshot, and would keep older messages
    /// than they have.
    pub(crate) fn lanes_with_room(&self) -> Result<Vec<LedgerId>> {
        let current = self.current();
        if current.volume.generation == PERMANENT + 1 {
            return Ok(Vec::new());
        }
        let first_kept = self.usage()?.first_kept_messages(self.options.keep_bytes);
        let lanes = (0..).map(LedgerId).zip(current.lanes()).zip(first_kept);
        Ok(lanes.filter(|((_, lane), first)| *first < lane.oldest()).map(|it| it.0.0).collect())
    }

    /// Whether a block lacks its finality proof although a later one has its own. It then has no receipts.
    pub fn lacks_proofs(&self) -> bool {
        self.oldest_without_gap() > self.oldest()
    }

    /// Fails unless every kept block, and every kept page of every lane, can be found. Nothing may
    /// prune the store meanwhile.
    pub fn check_complete(&self) -> Result<()> {
        for height in self.oldest().0..=self.committed().0 {
            self.block_at(Height(height))?.found();
        }
        self.current().lanes().iter().try_for_each(|lane| {
            let reader = Reader::new(lane);
            let mut pages = lane.oldest() / PAGE_MESSAGES..lane.size() / PAGE_MESSAGES;
            pages.try_for_each(|page| reader.end_of(page).map(drop))
        })
    }
}
