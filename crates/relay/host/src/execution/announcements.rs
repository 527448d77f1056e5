//! The announced limits across a recovery (limits.md, "Room").
//!
//! An adoption that reopens an announcement may be undoing a forged one, so the ledger goes back to
//! the lane's first limits. Unless those still hold, the recovered ledger announces its own again.

use tidewater_protocol::{Announcement, AssetId, LedgerId};

use super::BlockExecution;
use crate::Body;

impl<T> BlockExecution<'_, T> {
    /// Tells `source` every cap, the budget and any window that this ledger has set on it.
    fn announce_limits(&mut self, source: LedgerId) {
        if let Some(unannounced) = &mut self.unannounced {
            return unannounced.push(source);
        }
        let Some(lane) = self.host.limits.inbound(source) else { return };
        let caps = (0..).map(AssetId).zip(lane.assets());
        let caps = caps.map(|(asset, limits)| Announcement::Cap { asset, cap: limits.cap });
        let budget = Announcement::Budget(lane.meter.budget());
        let window = lane.always_binds.map(|always_binds| Announcement::Window { always_binds });
        for it in Vec::from_iter(caps.chain([budget]).chain(window)) {
            self.append(source, &Body::announcing(it));
        }
    }

    /// Repeats the limits, since `source` may have passed over their announcements.
    pub(super) fn announce_after_disclaimer(&mut self, source: LedgerId) {
        if self.host.limits.inbound(source).is_some_and(|it| it.executed_orders() > 0) {
            self.announce_limits(source);
        }
    }

    /// In the second block of an era, announces the limits of each lane that has had an order.
    pub(super) fn announce_after_recovery(&mut self) {
        let start = self.host.relay_state.recoveries().last().map(|it| it.header.height);
        if start != Some(self.host.header.height) {
            return;
        }
        for source in Vec::from_iter(self.host.register().ledger_ids()) {
            let has_orders =
                self.host.limits.inbound(source).is_some_and(|it| it.executed_orders() > 0);
            if has_orders && self.host.relay_state.is_open(source) {
                self.announce_limits(source);
            }
        }
    }

    /// Goes back to the first limits of the lane to `source`, if an adoption has reopened one of its
    /// announcements.
    pub(super) fn undo_reopened_announcements(&mut self, source: LedgerId) {
        let host = &mut *self.host;
        if !host.relay_state.take_reopened_announcement(source) {
            return;
        }
        host.limits.forget_early_caps(source);
        // limits.md: only the lanes between two ledgers of genesis start open, and only for its assets.
        let (config, register) = (&host.config, &host.config.genesis.register);
        let founding = register.genesis_entries();
        let is_open = source.max(config.ledger).index() < founding.ledgers.len();
        let caps = register.asset_ids().map(|asset| {
            let cap = if is_open && asset.index() < founding.assets.len() {
                config.limits.cap
            } else {
                0
            };
            Announcement::Cap { asset, cap }
        });
        for first in caps {
            host.limits.on_announcement(source, first, &mut host.limiter);
        }
        host.reset_flow_control(source);
    }
}
