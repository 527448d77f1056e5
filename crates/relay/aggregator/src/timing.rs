//! The aggregator's timers. None of them affects safety.

use std::time::Duration;

/// Each timeout, pause and period.
pub struct Timers {
    /// How long honest votes may wait for a certificate before the collector asks for more.
    pub certificate_timeout: Duration,
    /// How often the source is asked for handovers when nothing hints at one.
    pub handover_poll: Duration,
    /// The same while more validators hint at a handover than may lie.
    pub hinted_handover_poll: Duration,
    /// What a frame, a vote or a KiB costs a stream that has one source's share. An honest validator needs at
    /// most half of what this allows, even if every source makes 200 checkpoints a second.
    pub vote_stream_cost: Duration,
    /// How much unused time a stream of votes can save up.
    pub vote_stream_burst: Duration,
    /// How long a collector waits for a vote that it asked for.
    pub sign_request_timeout: Duration,
    /// How long a request for an aggregate certificate may take.
    pub aggregate_timeout: Duration,
    /// How long a request about a change of committee may take.
    pub rotation_request_timeout: Duration,
    /// How often each sitting member is asked whether a change has been decided.
    pub change_poll: Duration,
    /// How long a caller waits to hear of a vote that is not at hand. A quick "no" invites the next call.
    pub missing_vote_pause: Duration,
}

/// Their values.
pub const TIMERS: Timers = Timers {
    certificate_timeout: Duration::from_millis(250),
    handover_poll: Duration::from_secs(2),
    hinted_handover_poll: Duration::from_millis(100),
    vote_stream_cost: Duration::from_micros(1250),
    vote_stream_burst: Duration::from_millis(500),
    sign_request_timeout: Duration::from_secs(1),
    aggregate_timeout: Duration::from_secs(10),
    rotation_request_timeout: Duration::from_secs(3),
    change_poll: Duration::from_secs(1),
    missing_vote_pause: Duration::from_millis(200),
};
