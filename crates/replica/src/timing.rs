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
    /// How long deliveries may wait for the tick's block, which saves a block of their own.
    pub tick_wait_ms: u64,
    /// The longest that a leader waits after a block with items before it proposes an empty one.
    pub busy_heartbeat_ms: u64,
    /// The same after an empty block.
    pub idle_heartbeat_ms: u64,
    /// How long a follower waits to see a transaction proposed, besides a tick and the round trips.
    pub forward_ms: u64,
    /// The same for seeing it executed after each time that it forwarded it.
    pub forward_again_ms: u64,
    /// The pool takes no more transactions than were executed in this time and the round trips.
    pub queue_ms: u64,
    /// How overdue a block may be before a replica complains, besides the network's round trips.
    pub leader_grace: Duration,
    /// How long after a quorum's signatures a replica's own may arrive without counting as late.
    pub lag_tolerance: Duration,
    /// How many late signatures in a row make a replica too slow to lead.
    pub late_blocks: u32,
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
        let (ms, idle_heartbeat_ms) = (Duration::from_millis, 200);
        Self {
            tick_ms: checkpoint_ms,
            spacing_ms: (checkpoint_ms / 4).clamp(1, 5),
            tick_wait_ms: (checkpoint_ms / 2).min(8),
            busy_heartbeat_ms: (checkpoint_ms + 30).min(idle_heartbeat_ms),
            idle_heartbeat_ms,
            forward_ms: 25,
            forward_again_ms: 150,
            queue_ms: 300 + 4 * checkpoint_ms,
            leader_grace: ms(100),
            lag_tolerance: ms(20),
            late_blocks: 8,
            max_doublings: 4,
            doubling_lifetime: ms(5000),
            complaint_interval: ms(50),
            complaint_lifetime: ms(300),
            view_timeout: ms(3000),
            vote_retry: ms(150),
            fetch_timeout: ms(500),
        }
    }

    /// The longest that a leader waits after a block before it proposes the next.
    pub fn heartbeat_ms(&self, after_empty_block: bool) -> u64 {
        if after_empty_block { self.idle_heartbeat_ms } else { self.busy_heartbeat_ms }
    }
}
