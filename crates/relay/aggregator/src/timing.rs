//! The aggregator's timers. None of them affects safety.

use std::time::Duration;

/// The timeouts and polling intervals.
pub struct Timers {
    /// How long honest votes may wait for a certificate before the aggregator requests more.
    pub certificate_timeout: Duration,
    /// For each ledger of the network, how long after a validator's last vote on a source it is not
    /// asked for the next, and how long a vote may be ahead of its source's stream.
    pub vote_patience: Duration,
    /// How long after a validator's invalid vote none of its BLS votes is checked.
    pub offender_pause: Duration,
    /// For each ledger of the network, how long a validator's two conflicting votes wait for
    /// their check, after such a pair on the same source has proved invalid.
    pub dispute_pause: Duration,
    /// How long a vote waits for the checkpoint that it names, before its sender is asked for that.
    pub unknown_digest: Duration,
    /// How often a source is polled for handovers when no vote hints at one.
    pub handover_poll: Duration,
    /// The least mean time between two such polls, over all sources.
    pub handover_poll_spacing: Duration,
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
    /// The least time for which such a request counts as open.
    pub sign_request_spacing: Duration,
    /// How long a request for an aggregate certificate may take.
    pub aggregate_timeout: Duration,
    /// How long a request about a change of committee may take.
    pub rotation_request_timeout: Duration,
    /// How often each current member is asked whether a change has been decided.
    pub change_poll: Duration,
    /// The least mean time between two such questions, over all members.
    pub change_poll_spacing: Duration,
    /// The bound on the period that this spacing leads to. An unused connection stays open for longer.
    pub longest_change_poll: Duration,
    /// How often a long-running process checks that some ledger answers, and else searches for others.
    pub ledger_search: Duration,
    /// The pause before a requested vote is reported missing or requested again. An immediate
    /// answer would invite a busy loop.
    pub missing_vote_pause: Duration,
}

/// The timers' values.
pub const TIMERS: Timers = Timers {
    certificate_timeout: Duration::from_millis(250),
    vote_patience: Duration::from_millis(25),
    offender_pause: Duration::from_secs(2),
    dispute_pause: Duration::from_millis(250),
    unknown_digest: Duration::from_millis(250),
    handover_poll: Duration::from_secs(2),
    handover_poll_spacing: Duration::from_millis(200),
    hinted_handover_poll: Duration::from_millis(100),
    vote_stream_cost: Duration::from_micros(1250),
    vote_stream_burst: Duration::from_millis(500),
    sign_request_timeout: Duration::from_secs(1),
    sign_request_spacing: Duration::from_millis(100),
    aggregate_timeout: Duration::from_secs(10),
    rotation_request_timeout: Duration::from_secs(3),
    change_poll: Duration::from_secs(1),
    change_poll_spacing: Duration::from_millis(25),
    longest_change_poll: Duration::from_secs(3),
    ledger_search: Duration::from_secs(3),
    missing_vote_pause: Duration::from_millis(200),
};

/// How often each of so many `members` is asked whether a change has been decided.
pub(crate) fn change_poll(members: usize) -> Duration {
    (TIMERS.change_poll_spacing * members as u32)
        .clamp(TIMERS.change_poll, TIMERS.longest_change_poll)
}
