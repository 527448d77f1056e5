//! An upper bound on the value that was sent on a lane and may yet be refunded (limits.md, "Room").

use tidewater_protocol::canonical;

/// One asset's unsettled transfers, in two batches. New ones join the second while the first waits, so
/// a transfer is counted for at most two round trips.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct InFlight {
    older: Batch,
    newer: Batch,
}

canonical!(struct InFlight { older, newer });

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Batch {
    amount: u128,
    /// The lane's size after the batch's last transfer.
    end: u64,
}

canonical!(struct Batch { amount, end });

impl InFlight {
    pub fn amount(&self) -> u128 {
        self.older.amount.saturating_add(self.newer.amount)
    }

    /// Adds transfers of this `amount`, which brought the lane to `end` messages.
    pub fn record(&mut self, amount: u128, end: u64) {
        let batch = if self.older.amount == 0 { &mut self.older } else { &mut self.newer };
        *batch = Batch { amount: batch.amount.saturating_add(amount), end };
    }

    /// Forgets the batches that lie within the first `settled` messages.
    pub fn settle(&mut self, settled: u64) {
        while self.older.amount > 0 && self.older.end <= settled {
            self.older = std::mem::take(&mut self.newer);
        }
    }
}
