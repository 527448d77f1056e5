//! The transfers between this ledger and another that a restore has taken out of their lane
//! (protocol.md, section 6, "After a restore").
//!
//! A transfer that its restored source has debited again is in no lane. If its destination is restored
//! too, this list is the only record of who is owed it.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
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

/// What a restore before the last one took out of the two lanes. A later backup may lack the orders that
/// mended it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EarlierLoss {
    /// Where the inbound lane stood in its backup.
    pub applied: (Era, Sequence),
    /// The inbound messages that were skipped after it.
    pub skipped: Vec<Range<Sequence>>,
    /// Where the outbound lane ended in its backup.
    pub sent: (Era, Sequence),
    /// The era that it began.
    pub new_era: Era,
}

canonical!(struct EarlierLoss { applied, skipped, sent, new_era });

impl EarlierLoss {
    pub(super) fn has_outbound(&self, (era, sequence): Position) -> bool {
        (self.sent.0..self.new_era).contains(&era) && sequence >= self.sent.1
    }

    /// A skip records no era, so only the era that the backup had adopted counts.
    pub(super) fn has_inbound(&self, (era, sequence): Position) -> bool {
        era == self.applied.0 && self.skipped.iter().any(|it| it.contains(&sequence))
    }
}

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
    /// What the restores before the last one lost.
    pub earlier: Vec<EarlierLoss>,
}

canonical!(struct LostTransfersPage {
    applied, sent, forgotten, debited <= LostTransfer::PER_ORDER, next, era_starts, earlier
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
            earlier: Vec::new(),
        }
    }

    /// What the restore that began `new_era` has lost, unless some of its debits are forgotten.
    pub fn to_loss(&self, new_era: Era, skipped: &[Range<Sequence>]) -> Option<EarlierLoss> {
        let Self { applied, sent, dropped, .. } = *self;
        let skipped = skipped.iter().filter(|it| it.start >= applied.1).cloned().collect();
        (dropped.1 < Some(sent)).then_some(EarlierLoss { applied, skipped, sent, new_era })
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
