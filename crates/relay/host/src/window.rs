//! Flow control for the lanes into a connector ledger (ledger.md, "Lanes into a database").
//!
//! Such a ledger applies far less than its budgets add up to, and how much less is not known here. So
//! a source keeps a *window* of unacknowledged cost, as TCP does. Beyond half of it the lane's budget
//! stops refilling, which holds back the greediest sponsors and leaves the rest of the window to the
//! others. Beyond the whole window, every sender is told to try later.

use tidewater_protocol::{LedgerId, LedgerKind};

use crate::Host;
use crate::budget::{Limit, OverLimit, window_bytes};

impl Host {
    /// The window of the lane to `destination`, in bytes of cost, if it has one.
    pub(crate) fn window(&self, destination: LedgerId) -> Option<u64> {
        let register = self.register();
        register.ledger(destination).filter(|it| it.kind == LedgerKind::Connector)?;
        Some(window_bytes(self.backlog_budget(destination), register.ledger_count() - 1))
    }

    /// The unacknowledged bytes of the lane to `destination` and its window, if it has one.
    fn window_use(&self, destination: LedgerId) -> Option<(u64, u64)> {
        let (window, acknowledged) =
            (self.window(destination)?, self.relay_state.released(destination)?);
        Some((self.limits.backlogs[destination.index()].bytes_from(acknowledged), window))
    }

    /// Fails if the lane to `ledger` is beyond its window, with the bytes that are `in_block` so far.
    pub(crate) fn check_window(&self, ledger: LedgerId, in_block: u64) -> Result<(), OverLimit> {
        match self.window_use(ledger) {
            Some((used, window)) if used.saturating_add(in_block) > window => {
                Err(OverLimit::indefinitely(Limit::Backlog { ledger }))
            }
            _ => Ok(()),
        }
    }

    /// Tells the limiter which lanes are beyond half of their windows.
    pub(crate) fn update_congestion(&mut self) {
        let is_congested =
            |it: &LedgerId| self.window_use(*it).is_some_and(|(used, window)| used > window / 2);
        self.limiter.congested = self.register().ledger_ids().filter(is_congested).collect();
    }
}
