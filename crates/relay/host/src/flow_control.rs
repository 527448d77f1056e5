//! The bounds on what waits in each outbound lane: its window, which protects a running destination,
//! and its share of disk, which protects the source (ledger.md, "Windows" and "Outages").

use tidewater_protocol::LedgerId;

use crate::Host;
use crate::budget::{BACKLOG_CHUNKS, BACKLOG_S, Backlog, Cost, Limit, MESSAGE_BYTES, OverLimit};

/// The windows' bases of all lanes into a ledger together hold this much of one lane's budget. With
/// the default budget, the reference ledger applies that in about two seconds.
const DEFAULT_WINDOW_MS: u64 = 48_000;
/// The least base, so that a lane among very many still moves.
const MIN_BASE: Cost = Cost { bytes: 1 << 20, fuel: 1_000_000 };
/// The same on a lane into an EVM chain, where that is about a million gas.
const MIN_CHAIN_BASE: Cost = Cost { bytes: 16 << 10, ..MIN_BASE };
/// An earlier release counted a lane with a window in about this many chunks for each.
const EARLIER_WINDOW_CHUNKS: u64 = 32;

impl Host {
    /// Gives the lane to `destination` the budget and the window that it has before any announcement.
    pub(crate) fn reset_flow_control(&mut self, destination: LedgerId) {
        self.limiter.set_budget(destination, self.config.first_budget(destination));
        // A chain drains no faster than its budget fills, and its usual wait for an acknowledgement
        // would pass for an outage.
        self.limits.backlogs[destination.index()].window.always_binds =
            self.config.is_chain(destination);
    }

    /// Whether senders may soon wait unless each acknowledgement of `destination` is brought at once.
    pub fn awaits_acknowledgement(&self, destination: LedgerId) -> bool {
        self.backlog(destination)
            .is_some_and(|it| it.window.awaits_acknowledgement(self.window_base(destination)))
    }

    /// Whether the lane to `destination` holds over half of its share of disk, which only a
    /// confirmation frees.
    pub fn awaits_confirmation(&self, destination: LedgerId) -> bool {
        self.backlog(destination).is_some_and(|it| {
            let size = self.frontiers[destination.index()].size();
            let unconfirmed = size.saturating_sub(self.relay_state.confirmed(destination));
            it.total().exceeds(self.disk_share(destination).scaled(1, 2))
                || unconfirmed > self.message_limit(destination) / 2
        })
    }

    fn backlog(&self, destination: LedgerId) -> Option<&Backlog> {
        self.limits.backlogs.get(destination.index()).filter(|_| destination != self.config.ledger)
    }

    /// The time of a budget that makes the bases of the lanes into `destination`, if its entry sets one.
    fn window_ms(&self, destination: LedgerId) -> Option<u64> {
        Some(self.register().ledger(destination)?.limits().window_ms.into()).filter(|ms| *ms > 0)
    }

    fn window_base(&self, destination: LedgerId) -> Cost {
        let lanes = (self.register().ledger_count() as u64 - 1).max(1);
        let ms = self.window_ms(destination).unwrap_or(DEFAULT_WINDOW_MS);
        let least = if self.config.is_chain(destination) { MIN_CHAIN_BASE } else { MIN_BASE };
        Cost::of_seconds(self.backlog_budget(destination), 1).scaled(ms, 1000 * lanes).max(least)
    }

    fn ordered_share(&self, destination: LedgerId) -> Option<u64> {
        let share = |it: LedgerId| self.limits.backlogs.get(it.index())?.share;
        share(destination).or(share(self.config.ledger))
    }

    /// The most cost that may wait on the lane to `destination`.
    pub(crate) fn disk_share(&self, destination: LedgerId) -> Cost {
        match self.ordered_share(destination) {
            Some(bytes) => Cost { bytes, fuel: u64::MAX },
            None => Cost::of_seconds(self.backlog_budget(destination), BACKLOG_S),
        }
    }

    /// The most messages that may wait on the lane to `destination`: the `lane_limit` of genesis, or
    /// all that fit in a share which the governors have set.
    pub fn message_limit(&self, destination: LedgerId) -> u64 {
        self.config.lane_limit.max(self.ordered_share(destination).unwrap_or(0) / MESSAGE_BYTES)
    }

    /// The bytes that the lane to `destination` uses and its window, as an earlier release counted them.
    /// Only the replay of its blocks needs this.
    fn earlier_window(&self, destination: LedgerId) -> Option<(u64, u64)> {
        self.window_ms(destination)?;
        let acknowledged = self.relay_state.released(destination, self.config.lane_limit)?;
        let used = self.backlog(destination)?.bytes_from(acknowledged);
        Some((used, self.window_base(destination).bytes))
    }

    /// Fails if the lane to `ledger` is beyond its window, with the cost that is `in_block` so far.
    pub(crate) fn check_window(&self, ledger: LedgerId, in_block: Cost) -> Result<(), OverLimit> {
        let is_full = if self.is_replaying {
            self.earlier_window(ledger).is_some_and(|(used, most)| used + in_block.bytes > most)
        } else {
            self.backlog(ledger)
                .is_some_and(|it| it.window.is_full(self.window_base(ledger), in_block))
        };
        // A send on a lane that is not open fails at once, and must not wait.
        if is_full && self.relay_state.is_open(ledger) {
            Err(OverLimit::indefinitely(Limit::Window { ledger }))
        } else {
            Ok(())
        }
    }

    /// Tells the limiter which lanes are beyond half of their windows. Their budgets stop refilling,
    /// which holds back the greediest sponsors and leaves the other half to the rest.
    pub(crate) fn update_congestion(&mut self) {
        let is_congested = |ledger: &LedgerId| {
            if self.is_replaying {
                return self.earlier_window(*ledger).is_some_and(|(used, most)| used > most / 2);
            }
            let window = &self.limits.backlogs[ledger.index()].window;
            window.used() != Cost::default()
                && self.relay_state.is_open(*ledger)
                && window.is_congested(self.window_base(*ledger))
        };
        self.limiter.congested = self.register().ledger_ids().filter(is_congested).collect();
    }

    /// Advances the window of the lane to `destination` by `ms`.
    pub(crate) fn advance_window(&mut self, destination: LedgerId, ms: u64) {
        let base = self.window_base(destination);
        self.limits.backlogs[destination.index()].window.advance(ms, base);
    }

    /// Records that a block's messages of this `cost` have brought the lane to `destination` to `size`,
    /// and what its destination has acknowledged and confirmed by then.
    pub(crate) fn update_backlog(&mut self, destination: LedgerId, cost: Cost, size: u64) {
        let (base, share) = (self.window_base(destination), self.disk_share(destination));
        let mut chunk = share.scaled(1, BACKLOG_CHUNKS);
        if self.is_replaying && self.window_ms(destination).is_some() {
            chunk.bytes = chunk.bytes.min(base.bytes / EARLIER_WINDOW_CHUNKS);
        }
        let client = self.relay_state.light_client(destination);
        let backlog = &mut self.limits.backlogs[destination.index()];
        if self.relay_state.is_closed(destination) {
            *backlog = Backlog::default();
            return;
        }
        backlog.on_sent(cost, size, chunk);
        backlog.on_confirmed(self.relay_state.confirmed(destination), share);
        backlog.window.on_sent(cost, size, base);
        backlog.window.on_acknowledged(client.map_or(size, |it| it.acknowledged()));
    }
}
