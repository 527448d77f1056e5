//! The transfers between this ledger and another that a restore has taken out of their lane
//! (protocol.md, section 6, "After a restore").
//!
//! A transfer that its restored source has debited again is in no lane. If its destination is restored
//! too, this list is the only record of who is owed it.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use tidewater_protocol::{Era, LostTransfer, Sequence, TreeHead, canonical};

type Position = (Era, Sequence);

#[derive(Clone, Default, PartialEq, Eq)]
pub(crate) struct LostTransfers {
    /// Where the inbound lane stood in the last restore's backup. An adoption may move it back later.
    pub applied: Position,
    /// Where the outbound lane ended in that backup.
    pub sent: Position,
    /// The outbound transfers that were debited again, in the order of their debits.
    debited: Arc<VecDeque<LostTransfer>>,
    /// How many an earlier release has dropped from that list, and the latest position among them.
    dropped: (u64, Option<Position>),
    /// The inbound transfers that have been made claims.
    claimed: Arc<BTreeSet<Position>>,
}

canonical!(struct LostTransfers { applied, sent, debited, dropped, claimed });

/// A part of a ledger's record of the lost transfers between it and another, as it reports it to clients.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LostTransfersPage {
    /// The other ledger's adopted era, and the cursor of the lane from it, in the last restore's backup.
    pub applied: (Era, Sequence),
    /// This ledger's era, and the size of the lane to the other, in that backup.
    pub sent: (Era, Sequence),
    /// The latest position of a transfer that was debited again, and is no longer listed.
    pub forgotten: Option<(Era, Sequence)>,
    /// Transfers to the other ledger that were debited again. The last page has none.
    pub debited: Vec<LostTransfer>,
    /// Where the next page begins.
    pub next: u64,
    /// The head of the lane to the other at the start of each era of this ledger's present history.
    pub era_starts: Vec<(Era, TreeHead)>,
}

canonical!(struct LostTransfersPage {
    applied, sent, forgotten, debited <= LostTransfer::PER_ORDER, next, era_starts
});

impl LostTransfers {
    pub fn page(&self, first: u64, era_starts: Vec<(Era, TreeHead)>) -> LostTransfersPage {
        let (first, Self { applied, sent, dropped, .. }) = (first.max(self.dropped.0), self);
        let rest = self.debited.iter().skip((first - dropped.0) as usize);
        let debited = Vec::from_iter(rest.take(LostTransfer::PER_ORDER).cloned());
        let next = first + debited.len() as u64;
        LostTransfersPage {
            applied: *applied,
            sent: *sent,
            forgotten: dropped.1,
            debited,
            next,
            era_starts,
        }
    }

    /// Records transfers whose senders are being debited again.
    pub fn on_debited(&mut self, transfers: impl Iterator<Item = LostTransfer>) {
        Arc::make_mut(&mut self.debited).extend(transfers);
    }

    /// Those of the last restore's `transfers` that have not been debited again, each once.
    pub fn undebited<'a>(&self, transfers: &'a [LostTransfer]) -> Vec<&'a LostTransfer> {
        let mut known = BTreeSet::from_iter(self.debited.iter().map(LostTransfer::position));
        transfers.iter().filter(|it| known.insert(it.position())).collect()
    }

    /// Records that `transfer` becomes a claim. Returns false if it has been one before.
    pub fn claim(&mut self, transfer: &LostTransfer) -> bool {
        Arc::make_mut(&mut self.claimed).insert(transfer.position())
    }
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::AssetId;

    use super::*;

    fn page_after(count: usize) -> LostTransfersPage {
        let ((from, to), mut record) = (Default::default(), LostTransfers::default());
        let transfer = |it| LostTransfer {
            era: Era(0),
            sequence: Sequence(it),
            from,
            to,
            asset: AssetId(0),
            amount: 1,
        };
        record.on_debited((0..count as u64).map(transfer));
        record.page(0, Vec::new())
    }

    /// Whether number 5 of `era` is debited for `amount`, once 1 has been for that number of era 1.
    fn is_debited(era: u64, amount: u128) -> bool {
        let ((from, to), mut record) = (Default::default(), LostTransfers::default());
        let (sequence, asset) = (Sequence(5), AssetId(0));
        let transfer =
            |era, amount| LostTransfer { era: Era(era), sequence, from, to, asset, amount };
        record.on_debited([transfer(1, 1)].into_iter());
        record.undebited(&[transfer(era, amount), transfer(era, amount)]).len() == 1
    }

    #[test]
    fn another_lost_eras_payment_with_the_same_number_is_debited_once() {
        assert!(is_debited(0, 2) && is_debited(2, 1));
        assert!(!is_debited(1, 2));
    }

    #[test]
    fn an_equal_payment_of_the_backups_era_can_be_named_too() {
        assert!(is_debited(0, 1), "it is taken for the other");
    }

    #[test]
    fn every_transfer_that_was_debited_again_stays_listed() {
        assert_eq!(page_after(100_000).debited[0].sequence.0, 0, "a payee is forgotten");
    }
}
