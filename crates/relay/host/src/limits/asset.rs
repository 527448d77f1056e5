//! A ledger's exposure to one other ledger in one asset (limits.md, "The rules"): the position, its
//! cap, the suspense account, and the other ledger's cap.

use tidewater_protocol::{MAX_CAP, canonical};

use super::Cause;

/// The limits for one other ledger and one asset.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AssetLimits {
    /// The total credited from the other ledger, less the total debited here and sent to it.
    pub position: i128,
    /// The highest position that a transfer or refund may lead to.
    pub cap: u128,
    /// The refunds that were not credited, less what the governors have paid out.
    pub suspense: u128,
    /// The other ledger's cap on this one, as it last announced it.
    pub announced_cap: u128,
    /// The total of the other ledger's transfers that were credited here.
    pub received: u128,
}

canonical!(struct AssetLimits { position, cap, suspense, announced_cap, received });

impl AssetLimits {
    pub(super) fn new(cap: u128) -> Self {
        Self { position: 0, cap, suspense: 0, announced_cap: cap, received: 0 }
    }

    pub(super) fn is_valid(&self) -> bool {
        self.cap.max(self.announced_cap) <= MAX_CAP
    }

    /// Whether any value has arrived, or has left and not been refunded.
    pub fn has_moved(&self) -> bool {
        (self.position, self.suspense, self.received) != (0, 0, 0)
    }

    /// Sets the caps of both directions to zero.
    pub(super) fn close(&mut self) {
        (self.cap, self.announced_cap) = (0, 0);
    }

    /// Whether crediting `amount` would keep the position within the cap.
    #[inline]
    pub fn allows(&self, amount: u128) -> bool {
        self.position.saturating_add_unsigned(amount) <= self.cap as i128
    }

    /// The amount that this ledger may still send within the other ledger's cap: that cap, less
    /// what this ledger sent and did not get back, plus the transfers that it credited from there.
    ///
    /// A suspended refund has come back too, although it is not part of the position.
    #[inline]
    pub fn room(&self) -> u128 {
        self.announced_cap.saturating_add(self.suspense).saturating_add_signed(self.position)
    }

    /// Records that an account here was credited with value from the other ledger.
    #[inline]
    pub fn record_credit(&mut self, amount: u128) {
        self.position = self.position.saturating_add_unsigned(amount);
    }

    /// Records that a credit was for a transfer, and not for a refund.
    #[inline]
    pub fn record_transfer(&mut self, amount: u128) {
        self.received = self.received.saturating_add(amount);
    }

    /// The total that was sent to the other ledger, less the refunds that have come back. Only
    /// forged refunds make it negative.
    pub fn sent(&self) -> i128 {
        let net = self.position.saturating_add_unsigned(self.suspense);
        net.saturating_neg().saturating_add_unsigned(self.received)
    }

    /// Records that `amount` was debited from an account here and sent to the other ledger. Nothing
    /// else lowers a position. In particular, refunding a failed transfer does not.
    #[inline]
    pub fn record_debit(&mut self, amount: u128) {
        self.position = self.position.saturating_sub_unsigned(amount);
    }

    /// Moves `amount` from the suspense account to the position. A pay-out is a credit, or else the
    /// other ledger could have the same value credited again (limits.md, "Position").
    pub(super) fn pay_out(&mut self, amount: u128) {
        self.suspense = self.suspense.saturating_sub(amount);
        self.record_credit(amount);
    }

    /// Records the dismissal of a claim. One that a restore or a closing left in doubt turns out to have
    /// brought no value, so it leaves the totals. Any other was forged, and its value stays in suspense.
    pub(super) fn dismiss(&mut self, amount: u128, cause: Cause) {
        if let Cause::InDoubt(_) | Cause::LostRefund(_) | Cause::LostCredit(_) | Cause::Closed(_) =
            cause
        {
            self.suspense = self.suspense.saturating_sub(amount);
        }
        if let Cause::InDoubt(_) | Cause::LostCredit(_) = cause {
            self.received = self.received.saturating_sub(amount);
        }
    }

    /// Adds a refund that could not be credited to the suspense account.
    pub(super) fn suspend(&mut self, amount: u128) {
        self.suspense = self.suspense.saturating_add(amount);
    }
}
