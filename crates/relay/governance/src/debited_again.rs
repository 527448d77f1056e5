//! The payments that a lane's source has debited again after a restore (protocol.md, section 6, "After a
//! restore"). No lane brings them again, so a destination whose backup lacks them makes them claims.

use tidewater_host::LostTransfersPage;
use tidewater_host::inbox_archive::LanePosition;
use tidewater_protocol::{Era, Lane, LimitChange, LimitOrder, LostTransfer};

/// The end of the source's list of those payments.
pub struct DebitedAgain {
    /// Their lane.
    pub lane: Lane,
    /// The payments, in the order of their debits.
    pub transfers: Vec<LostTransfer>,
    /// Whether the source has debited others, and no longer lists them.
    pub is_incomplete: bool,
    first: LanePosition,
}

impl DebitedAgain {
    /// An empty list, for the payments from position `first` on.
    pub fn since(first: LanePosition, lane: Lane) -> Self {
        Self { lane, transfers: Vec::new(), is_incomplete: false, first }
    }

    /// Takes the source's next `page`, and returns where the one after it begins, unless it is the last.
    pub fn on_page(&mut self, page: LostTransfersPage) -> Option<u64> {
        self.is_incomplete |= page.forgotten >= Some(self.first);
        let next = (!page.debited.is_empty()).then_some(page.next);
        self.transfers.extend(page.debited.into_iter().filter(|it| it.position() >= self.first));
        next
    }

    /// The era of the source that a destination must learn of again, if its backup ends where this list
    /// begins. Otherwise a relayer could deliver the listed payments to it, and other lost ones, which
    /// nobody has been debited for.
    pub fn forgotten_era(&self, source_era: Era) -> Option<Era> {
        let begun = self.transfers.iter().map(|it| it.era.next()).fold(source_era, Ord::max);
        (self.first.0 < begun).then_some(begun)
    }

    /// The unsigned orders that make the claims, from the lane's `next` number on.
    pub fn claims(&self, next: u64) -> Vec<LimitOrder> {
        let changes = self
            .transfers
            .chunks(LostTransfer::PER_ORDER)
            .map(|it| LimitChange::ClaimLost(it.into()));
        (next..).zip(changes).map(|(number, it)| LimitOrder::new(self.lane, number, it)).collect()
    }
}
