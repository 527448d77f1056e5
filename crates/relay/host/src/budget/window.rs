//! The flow-control window of an outbound lane: how much cost may be unacknowledged (ledger.md, "Windows").
//!
//! The window is a fixed base, and what the destination has acknowledged in about the last
//! [`RECENT_MS`]. So, by Little's law, all the lanes into a running destination together hold their
//! bases and that much of its time, however slow it is and however many sources it has.
//!
//! A destination that stops acknowledging is out, and its window is lifted. What queues meanwhile becomes
//! an *excess* that the lane may keep. Each acknowledgement takes half of its cost off the excess, so
//! new sends get half of the drain rate until the lane is within its window again.

use std::collections::VecDeque;

use tidewater_protocol::canonical;

use super::Cost;

/// The time constant with which acknowledged cost is forgotten. A lane keeps its rate while an
/// acknowledgement takes under half of this.
const RECENT_MS: u64 = 4000;
/// A destination is out once a lane has awaited its acknowledgement for this long.
const OUTAGE_MS: u64 = 2000;
/// The same while the lane has an excess. Otherwise a destination that is merely slow would have its
/// window lifted again and again.
const RELAPSE_MS: u64 = 10_000;
/// A chunk holds about this part of the base, or of the queue if that is more.
const CHUNK_DIVISOR: u64 = 32;
/// More than a queue of a petabyte needs. Further messages are added to the last chunk.
const MAX_CHUNKS: usize = 1024;

/// A lane's unacknowledged cost, and its limit.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Window {
    acknowledged: u64,
    /// The lane's size at the end of each chunk, and the chunk's unacknowledged cost. Oldest first.
    chunks: VecDeque<(u64, Cost)>,
    /// The sum of the chunks.
    used: Cost,
    /// The acknowledged cost, which decays with [`RECENT_MS`].
    recent: Cost,
    excess: Cost,
    /// For how long the lane has [awaited](Self::awaits_acknowledgement) an acknowledgement.
    silent_ms: u64,
    /// Whether the destination has announced that no outage lifts the window.
    pub always_binds: bool,
}

canonical!(struct Window { acknowledged, chunks, used, recent, excess, silent_ms, always_binds });

impl Window {
    /// The cost of the unacknowledged messages. Within a chunk, all count as equally costly.
    pub fn used(&self) -> Cost {
        self.used
    }

    /// Whether every sender must wait, once the block's messages so far have added `in_block`.
    pub fn is_full(&self, base: Cost, in_block: Cost) -> bool {
        !self.is_lifted() && (self.used + in_block).exceeds(self.excess + base + self.recent)
    }

    /// Whether the lane is beyond half of its window.
    pub fn is_congested(&self, base: Cost) -> bool {
        !self.is_lifted() && self.used.exceeds(self.excess + (base + self.recent).scaled(1, 2))
    }

    /// Whether the lane holds so much that it needs each acknowledgement at once. Below that, relayers
    /// may bring them late, and silence is no sign of an outage.
    pub fn awaits_acknowledgement(&self, base: Cost) -> bool {
        self.used.exceeds(base.scaled(1, 8))
    }

    fn is_lifted(&self) -> bool {
        let patience_ms = if self.excess == Cost::default() { OUTAGE_MS } else { RELAPSE_MS };
        !self.always_binds && self.silent_ms >= patience_ms
    }

    /// Advances the time by `ms`.
    pub fn advance(&mut self, ms: u64, base: Cost) {
        self.recent = self.recent.scaled(RECENT_MS, RECENT_MS.saturating_add(ms));
        self.silent_ms =
            if self.awaits_acknowledgement(base) { self.silent_ms.saturating_add(ms) } else { 0 };
    }

    /// Records that messages of this `cost` have brought the lane to `size`.
    pub fn on_sent(&mut self, cost: Cost, size: u64, base: Cost) {
        if cost == Cost::default() {
            return;
        }
        let chunk = base.max(self.used).scaled(1, CHUNK_DIVISOR);
        let is_last = self.chunks.len() >= MAX_CHUNKS;
        match self.chunks.back_mut().filter(|(_, held)| is_last || !(*held + cost).exceeds(chunk)) {
            Some(last) => *last = (size, last.1 + cost),
            None => self.chunks.push_back((size, cost)),
        }
        self.used += cost;
    }

    /// Records that the destination has acknowledged the first `count` messages. A restore can lower that.
    pub fn on_acknowledged(&mut self, count: u64) {
        let mut start = std::mem::replace(&mut self.acknowledged, count);
        if count <= start {
            return;
        }
        if self.is_lifted() {
            self.excess = self.used;
        }
        let mut freed = Cost::default();
        while let Some((end, cost)) = self.chunks.pop_front_if(|(end, _)| *end <= count) {
            (start, freed) = (start.max(end), freed + cost);
        }
        if let Some((end, cost)) = self.chunks.front_mut() {
            let part = cost.scaled(count - start, *end - start);
            (*cost, freed) = (*cost - part, freed + part);
        }
        (self.used, self.recent, self.silent_ms) = (self.used - freed, self.recent + freed, 0);
        self.excess = (self.excess - freed.scaled(1, 2)).min(self.used);
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const BASE: Cost = Cost { bytes: 1_000_000, fuel: 1_000_000 };
    const MESSAGE: Cost = Cost { bytes: 1000, fuel: 0 };

    /// A lane with a block every 100 ms.
    #[derive(Default)]
    struct Lane {
        window: Window,
        sent: u64,
        applied: u64,
    }

    impl Lane {
        /// Plays so many `blocks`, and returns how many of the `offered` messages of each were sent in all.
        fn play(&mut self, blocks: u64, offered: u64, applied: u64) -> u64 {
            let before = self.sent;
            for _ in 0..blocks {
                self.window.advance(100, BASE);
                let fits = |count: &u64| !self.window.is_full(BASE, MESSAGE.scaled(*count, 1));
                let count = (0..offered).take_while(fits).count() as u64;
                self.applied = self.sent.min(self.applied + applied);
                self.sent += count;
                self.window.on_sent(MESSAGE.scaled(count, 1), self.sent, BASE);
                self.window.on_acknowledged(self.applied);
            }
            self.sent - before
        }

        fn waiting(&self) -> u64 {
            self.sent - self.applied
        }
    }

    #[test]
    fn a_running_destination_has_the_base_and_four_seconds_of_work_waiting_at_any_speed() {
        for speed in [1, 30, 1000] {
            let mut lane = Lane::default();
            lane.play(3000, 5000, speed);
            assert!(lane.waiting() <= 1001 + 41 * speed, "{} at {speed}", lane.waiting());
        }
    }

    #[test]
    fn a_lane_reaches_the_speed_of_a_destination_that_applies_many_bases_a_second() {
        let mut lane = Lane::default();
        lane.play(10, 5000, 5000);
        assert_eq!(lane.play(100, 5000, 5000), 500_000);
    }

    #[test]
    fn an_outage_holds_up_no_sender_of_a_busy_lane() {
        let mut lane = Lane::default();
        lane.play(200, 2000, 2000);
        assert_eq!(lane.play(6000, 2000, 0), 12_000_000);
        assert_eq!(lane.play(200, 2000, 100_000), 400_000);
        assert_eq!(lane.waiting(), 2000);
    }

    #[test]
    fn after_an_outage_new_sends_get_half_of_the_drain_rate_until_the_window_binds() {
        let mut lane = Lane::default();
        lane.play(1000, 1000, 0);
        lane.play(500, 1000, 100);
        assert!((49_000..51_000).contains(&lane.play(1000, 1000, 100)));
        lane.play(20_000, 1000, 100);
        assert!(lane.waiting() <= 1001 + 4100, "{}", lane.waiting());
    }

    #[test]
    fn a_drained_excess_cannot_be_filled_again() {
        let mut lane = Lane::default();
        _ = (lane.play(1000, 1000, 0), lane.play(10_000, 0, 100), lane.play(100, 5000, 100));
        assert!(lane.waiting() <= 1001 + 4100, "{}", lane.waiting());
    }

    #[test]
    fn a_destination_that_acknowledges_every_five_seconds_does_not_fall_behind() {
        let mut lane = Lane::default();
        let waiting = Vec::from_iter((0..400).map(|_| {
            _ = (lane.play(49, 1000, 0), lane.play(1, 1000, 2000));
            lane.waiting()
        }));
        // One lift admits 3 s of what is offered.
        assert!(waiting.iter().all(|it| *it < 40_000), "{waiting:?}");
    }

    #[test]
    fn a_lane_whose_few_messages_are_acknowledged_late_keeps_its_window() {
        let mut lane = Lane::default();
        _ = (lane.play(1, 1, 0), lane.play(300, 0, 0));
        assert_eq!(lane.play(10, 5000, 0), 1000);
    }

    #[test]
    fn a_window_that_always_binds_is_not_lifted() {
        let mut lane = Lane::default();
        lane.window.always_binds = true;
        assert_eq!(lane.play(1000, 1000, 0), 1001);
    }

    proptest! {
        #[test]
        fn the_use_is_the_sum_of_few_chunks_and_ends_at_zero(
            steps in prop::collection::vec((1u64..50, 1u64..1 << 23, 0u64..1 << 24, 0.0..1.0), 1..2000),
        ) {
            let (mut window, mut size) = (Window::default(), 0);
            for (count, bytes, fuel, part) in steps {
                size += count;
                window.on_sent(Cost { bytes, fuel }, size, BASE);
                window.on_acknowledged((size as f64 * part * part) as u64);
                let sum = window.chunks.iter().fold(Cost::default(), |sum, it| sum + it.1);
                prop_assert!(sum == window.used && window.chunks.len() < MAX_CHUNKS);
            }
            window.on_acknowledged(size);
            prop_assert_eq!(window.used, Cost::default());
        }
    }
}
