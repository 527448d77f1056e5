//! Finds the damage that no checksum shows: a missing file, one that is cut between two frames, and
//! an offset that leads to another page.

use tidewater_protocol::Height;

use crate::outbox::{PAGE_MESSAGES, Reader};
use crate::{Result, Store};

impl Store {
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
