//! The timings of a replica's consensus. None of them affects safety.

use std::time::Duration;

/// How often a leader proposes, and how long the other replicas wait for it.
#[derive(Clone, Copy, Debug)]
pub struct Timing {
    /// The checkpoint interval. Ticks are its multiples in the ledger's time, so all ledgers
    /// checkpoint at the same instants.
    pub tick_ms: u64,
    /// The least time from one block to a next that does not wait for a tick.
    pub spacing_ms: u64,
    /// The longest that a leader waits after a block before it proposes an empty one.
    pub idle_heartbeat_ms: u64,
    /// A transaction that arrives this long before a tick should be in that tick's block.
    pub intake_ms: u64,
    /// How long after the tick a follower waits to see it proposed, besides the round trips.
    pub forward_ms: u64,
    /// How long it waits to see it executed after each time that it forwarded it, besides a tick.
    pub forward_again_ms: u64,
    /// The pool takes no more transactions than were executed in this time and the round trips.
    pub queue_ms: u64,
    /// The ledger is congested if a block took longer than this to become final, besides the round trips.
    pub congestion_ms: u64,
    /// The longest that a block then waits for its parent to become final.
    pub congestion_wait_ms: u64,
    /// The most time that a leader gains by congestion before a replica complains.
    pub longest_allowance: Duration,
    /// How overdue a block may be before a replica complains, besides the network's round trips.
    pub leader_grace: Duration,
    /// How long after its time a signature or a block may arrive without counting as late.
    pub lag_tolerance: Duration,
    /// How long a replica may be late before it is too slow to lead.
    pub lateness_limit: Duration,
    /// How many times as long it must be on time to make up for being late.
    pub lateness_drain: u32,
    /// The grace or the tolerance doubles when it ends a term, at most this many times.
    pub max_doublings: u32,
    /// One doubling is undone for each such period in which it ends none.
    pub doubling_lifetime: Duration,
    /// How often a complaint is repeated while its cause lasts.
    pub complaint_interval: Duration,
    /// How long a complaint counts unless it is repeated.
    pub complaint_lifetime: Duration,
    /// The engine's own timeout for a view. It matters only when complaints do not get through.
    pub view_timeout: Duration,
    /// How often the engine repeats a vote to leave a term.
    pub vote_retry: Duration,
    /// How long the engine waits for a certificate that it asked a peer for.
    pub fetch_timeout: Duration,
}

impl Timing {
    pub fn new(checkpoint_ms: u64) -> Self {
        let ms = Duration::from_millis;
        Self {
            tick_ms: checkpoint_ms,
            spacing_ms: (checkpoint_ms / 4).clamp(1, 5),
            idle_heartbeat_ms: 200,
            intake_ms: 8,
            forward_ms: 22,
            forward_again_ms: 150,
            queue_ms: 300 + 4 * checkpoint_ms,
            congestion_ms: 20,
            congestion_wait_ms: 80,
            longest_allowance: ms(500),
            leader_grace: ms(100),
            lag_tolerance: ms(20),
            lateness_limit: ms(20),
            lateness_drain: 16,
            max_doublings: 4,
            doubling_lifetime: ms(5000),
            complaint_interval: ms(50),
            complaint_lifetime: ms(300),
            view_timeout: ms(3000),
            vote_retry: ms(150),
            fetch_timeout: ms(500),
        }
    }

    /// The longest that a leader waits after a block of `time_ms` before it proposes the next.
    /// A block with items is followed on the next tick, so that followers can tell a late one early.
    pub fn heartbeat_ms(&self, time_ms: u64, is_empty: bool) -> u64 {
        let to_tick_ms = self.tick_ms - time_ms % self.tick_ms;
        if is_empty { self.idle_heartbeat_ms } else { to_tick_ms.min(self.idle_heartbeat_ms) }
    }
}
