//! The validator's timers. None of them affects safety.

use std::time::Duration;

/// The timeouts and polling intervals.
pub struct Timers {
    /// How often a paced stream sends.
    pub paced_interval: Duration,
    /// How long the first attempt to agree on a successor lasts.
    pub first_attempt: Duration,
    /// How much longer each later attempt lasts, so that one is eventually long enough.
    pub attempt_growth: Duration,
    /// How often a validator checks whether its key may be erased.
    pub retirement_poll: Duration,
    /// How often the sources' newest headers are written to disk.
    pub header_save_interval: Duration,
    /// How often each peer is polled, and the agreement is stepped, while a proposal is undecided.
    pub rotation_poll: Duration,
    /// How often the agreement is stepped otherwise, to notice a new trust anchor or a change
    /// learned from a source.
    pub idle_rotation_poll: Duration,
    /// How long a peer is not polled after an invalid or missing reply, or while it can have no news.
    pub rotation_backoff: Duration,
    /// The least time for which an offer of a proposal holds its caller's permit.
    pub offer_pause: Duration,
    /// The least time for which a request to sign holds its source's permit.
    pub sign_request_pause: Duration,
    /// The same for the permit that is reserved for a listed key. It is longer, since there are many.
    pub reserved_sign_pause: Duration,
    /// A source counts as live for this long after each checkpoint, or for a few ticks if that is longer.
    pub live_source: Duration,
    /// How soon a checkpoint that could not be signed yet is tried again.
    pub vote_retry: Duration,
    /// How soon a source that has pruned the proofs is asked again.
    pub pruned_retry: Duration,
    /// How soon a source is asked again whether a handover's certificate has reached it.
    pub handover_certificate_poll: Duration,
    /// For each ledger of the network, how long after a handover the first source is asked for its certificate.
    pub handover_settling: Duration,
    /// How often one of the sources that send no checkpoints is asked for its handovers.
    pub change_poll: Duration,
    /// How soon a restarted validator asks a silent source for its newest header again.
    pub catch_up_retry: Duration,
    /// How far behind its source a validator with no signing history may cast its first vote.
    pub first_vote_age: Duration,
}

/// The timers' values.
pub const TIMERS: Timers = Timers {
    paced_interval: Duration::from_millis(200),
    first_attempt: Duration::from_secs(2),
    attempt_growth: Duration::from_millis(500),
    retirement_poll: Duration::from_secs(1),
    header_save_interval: Duration::from_secs(3),
    rotation_poll: Duration::from_millis(200),
    idle_rotation_poll: Duration::from_millis(500),
    rotation_backoff: Duration::from_secs(1),
    offer_pause: Duration::from_millis(20),
    sign_request_pause: Duration::from_millis(20),
    reserved_sign_pause: Duration::from_millis(200),
    live_source: Duration::from_millis(150),
    vote_retry: Duration::from_millis(50),
    pruned_retry: Duration::from_secs(2),
    handover_certificate_poll: Duration::from_millis(200),
    handover_settling: Duration::from_millis(80),
    change_poll: Duration::from_millis(500),
    catch_up_retry: Duration::from_millis(500),
    first_vote_age: Duration::from_secs(10),
};
