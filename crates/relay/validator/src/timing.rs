//! The timers of a validator and of a vote collector. None of them affects safety.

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
    /// How often a paced stream sends.
    pub paced_interval: Duration,
    /// How long the first attempt to agree on a successor lasts.
    pub first_attempt: Duration,
    /// How much longer each later attempt lasts, so that one is eventually long enough.
    pub attempt_growth: Duration,
    /// How long a request about a change of committee may take.
    pub rotation_request_timeout: Duration,
    /// How often each sitting member is asked whether a change has been decided.
    pub change_poll: Duration,
    /// How often a validator checks whether its key may be erased.
    pub retirement_poll: Duration,
    /// How often the sources' newest headers are written to disk.
    pub header_save_interval: Duration,
    /// How often each peer is polled, and the agreement is stepped, while a proposal is undecided.
    pub rotation_poll: Duration,
    /// How often it is stepped otherwise, to see a new trust anchor or a change learnt from a source.
    pub idle_rotation_poll: Duration,
    /// How long a peer that gave an invalid reply, or none, is left alone.
    pub rotation_backoff: Duration,
    /// The least time for which an offer of a proposal holds its caller's permit.
    pub offer_pause: Duration,
    /// The least time for which a request to sign holds its source's permit.
    pub sign_request_pause: Duration,
    /// How long a caller waits to hear of a vote that is not at hand. A quick "no" invites the next call.
    pub missing_vote_pause: Duration,
    /// A source that has sent a checkpoint this lately is expected to send more.
    pub live_source: Duration,
    /// How soon a checkpoint that could not be signed yet is tried again.
    pub vote_retry: Duration,
    /// How soon a source that has pruned the proofs is asked again.
    pub pruned_retry: Duration,
    /// How soon a source is asked again whether a handover's certificate has reached it.
    pub handover_certificate_poll: Duration,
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
    paced_interval: Duration::from_millis(200),
    first_attempt: Duration::from_secs(2),
    attempt_growth: Duration::from_millis(500),
    rotation_request_timeout: Duration::from_secs(3),
    change_poll: Duration::from_secs(1),
    retirement_poll: Duration::from_secs(1),
    header_save_interval: Duration::from_secs(3),
    rotation_poll: Duration::from_millis(200),
    idle_rotation_poll: Duration::from_millis(500),
    rotation_backoff: Duration::from_secs(1),
    offer_pause: Duration::from_millis(20),
    sign_request_pause: Duration::from_millis(20),
    missing_vote_pause: Duration::from_millis(200),
    live_source: Duration::from_millis(150),
    vote_retry: Duration::from_millis(50),
    pruned_retry: Duration::from_secs(2),
    handover_certificate_poll: Duration::from_millis(200),
};
