//! The timers of a relayer. None of them affects safety.

use std::time::Duration;

/// Each timeout, pause and period.
pub struct Timers {
    /// The pause after a claim that others were first to. A move of the cursor ends it.
    pub lost_claim_pause: Duration,
    /// The pause after a claim that got no answer.
    pub unanswered_claim_pause: Duration,
    /// How long an upload without a verdict counts as a sign that the destination is busy.
    pub result_timeout: Duration,
    /// From when on it is a sign that others' uploads are held up too: half the time that a claim lasts.
    pub late_result: Duration,
    /// How long a live lane's cursor may stand before the relayer carries from it. This is above an upload, a
    /// block and the report of it, on links of 110 ms each way.
    pub live_retransmit_timeout: Duration,
    /// The same for a backlog, where the destination's own hedge on claims should act first, for a destination
    /// that says it holds the next message, and for one that the last rescue did not move.
    pub backlog_retransmit_timeout: Duration,
    /// A rescue says nothing about the next one after this long.
    pub retransmit_growth_window: Duration,
    /// The pause before a handover or a change of committee is sent to a ledger again.
    pub handover_retry: Duration,
    /// How long a certificate waits for its messages to arrive on the source's stream.
    pub message_stream_wait: Duration,
    /// How long streamed messages are kept: longer than a certificate and an upload take between continents. It
    /// is no longer, because when a backlog ends, every racing relayer uploads what it still holds.
    pub message_cache_lifetime: Duration,
    /// How long an acknowledgement waits for a delivery whose certificate would carry it.
    pub acknowledgement_delay: Duration,
    /// How long a certificate may be ahead of the source's own stream before the source is asked.
    pub suspect_grace: Duration,
    /// The pause after the first request about a suspect certificate. It doubles each time.
    pub first_suspect_pause: Duration,
    /// The longest such pause.
    pub longest_suspect_pause: Duration,
    /// The pause before evidence is offered again.
    pub evidence_retry: Duration,
    /// When evidence that a ledger took is offered once more. The ledger may have crashed before a block held
    /// it.
    pub evidence_reminder: Duration,
    /// How often a ledger is asked for evidence. This is seldom, since those who find evidence hand it round
    /// themselves.
    pub ledger_evidence_poll: Duration,
    /// How often a source is asked for a handover that its headers have shown.
    pub handover_poll: Duration,
    /// How often otherwise: a recovery need not change the epoch.
    pub idle_handover_poll: Duration,
    /// How often each monitor is polled.
    pub monitor_interval: Duration,
    /// How often each source is asked for its newest header.
    pub source_poll: Duration,
    /// How often each destination is asked what it relies on.
    pub destination_poll: Duration,
    /// The least pause after that, for each key of a committee that only the destination vouched for. A captured
    /// one can invent any number, and each takes over a millisecond to check.
    pub new_key_pause: Duration,
}

/// Their values.
pub const TIMERS: Timers = Timers {
    lost_claim_pause: Duration::from_millis(25),
    unanswered_claim_pause: Duration::from_millis(100),
    result_timeout: Duration::from_secs(2),
    late_result: Duration::from_millis(200),
    live_retransmit_timeout: Duration::from_millis(400),
    backlog_retransmit_timeout: Duration::from_secs(1),
    retransmit_growth_window: Duration::from_secs(4),
    handover_retry: Duration::from_millis(500),
    message_stream_wait: Duration::from_millis(50),
    message_cache_lifetime: Duration::from_millis(1500),
    acknowledgement_delay: Duration::from_secs(1),
    suspect_grace: Duration::from_millis(300),
    first_suspect_pause: Duration::from_millis(125),
    longest_suspect_pause: Duration::from_secs(1),
    evidence_retry: Duration::from_millis(300),
    evidence_reminder: Duration::from_secs(10),
    ledger_evidence_poll: Duration::from_secs(2),
    handover_poll: Duration::from_millis(100),
    idle_handover_poll: Duration::from_secs(2),
    monitor_interval: Duration::from_millis(50),
    source_poll: Duration::from_millis(500),
    destination_poll: Duration::from_secs(1),
    new_key_pause: Duration::from_millis(10),
};
