//! The aggregator's timers. None of them affects safety.

use std::time::Duration;

/// The timeouts and polling intervals.
pub struct Timers {
    /// How long honest votes may wait for a certificate before the aggregator requests more.
    pub certificate_timeout: Duration,
    /// How often a source is polled for handovers when no vote hints at one.
    pub handover_poll: Duration,
    /// How often a source is polled for handovers while more than f validators hint at one.
    pub hinted_handover_poll: Duration,
    /// The rate-limit cost of a frame, a vote or a KiB, for a stream that one source needs. An
    /// honest validator uses at most half of the limit, even if every source makes 200 checkpoints
    /// a second.
    pub vote_stream_cost: Duration,
    /// The burst allowance of a vote stream's rate limit.
    pub vote_stream_burst: Duration,
    /// How long an aggregator waits for a vote that it asked for.
    pub sign_request_timeout: Duration,
    /// How long a request for an aggregate certificate may take.
    pub aggregate_timeout: Duration,
    /// How long a request about a change of committee may take.
    pub rotation_request_timeout: Duration,
    /// How often each current member is asked whether a change has been decided.
    pub change_poll: Duration,
    /// The pause before a requested vote is reported missing or requested again. An immediate
    /// answer would invite a busy loop.
    pub missing_vote_pause: Duration,
}

/// The timers' values.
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
