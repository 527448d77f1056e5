//! A relayer's timeouts and intervals. None of them affects safety.

use std::time::Duration;

/// Every timeout, pause and polling interval of a relayer.
pub struct Timers {
    /// The pause after a claim that got no messages. It ends early if the cursor moves.
    pub lost_claim_pause: Duration,
    /// The pause after a claim that got no answer.
    pub unanswered_claim_pause: Duration,
    /// How long an upload without a result counts as a sign that the destination is busy.
    pub result_timeout: Duration,
    /// The age at which an upload without a result suggests that other relayers' uploads are
    /// delayed too. It is half the lifetime of a claim.
    pub late_result: Duration,
    /// The retransmission timeout of a lane without a backlog. It exceeds an upload, a block and
    /// the report of that block, on links of 110 ms each way.
    pub live_retransmit_timeout: Duration,
    /// The longer retransmission timeout. It applies to a backlog, where the destination should
    /// first reassign overdue claims. It also applies if the destination says that it holds the
    /// next message, or if the last retransmission did not move the cursor.
    pub backlog_retransmit_timeout: Duration,
    /// How long a retransmission that was needed makes the next one larger.
    pub retransmit_growth_window: Duration,
    /// The pause before a handover or a change of committee is sent to a ledger again.
    pub handover_retry: Duration,
    /// How long a certificate waits for its messages to arrive on the source's stream.
    pub message_stream_wait: Duration,
    /// How long streamed messages are cached. It exceeds a certificate and an upload between
    /// continents. It is no longer than that, because at the end of a backlog every relayer uploads
    /// what it has cached.
    pub message_cache_lifetime: Duration,
    /// How long an acknowledgement waits for a delivery whose certificate would carry it.
    pub acknowledgement_delay: Duration,
    /// How often a lane that moves is confirmed.
    pub confirmation_interval: Duration,
    /// How often a lane is confirmed while it drains a backlog.
    pub shortest_confirmation_interval: Duration,
    /// How long after its last confirmation a lane stops waiting for the source's stream to reach what
    /// the destination has applied, which may be forged.
    pub longest_confirmation_wait: Duration,
    /// How long a certificate may be ahead of the source's stream before it becomes a suspect.
    pub suspect_grace: Duration,
    /// The pause after the first request about a suspect certificate. It doubles each time.
    pub first_suspect_pause: Duration,
    /// The longest pause between requests about a suspect certificate.
    pub longest_suspect_pause: Duration,
    /// The pause before evidence is submitted again.
    pub evidence_retry: Duration,
    /// The pause before evidence that a ledger has accepted is submitted again. The ledger may have
    /// crashed before a block held it.
    pub evidence_reminder: Duration,
    /// How often a ledger is asked for its evidence. This can be seldom, because whoever finds
    /// evidence submits it to every ledger.
    pub ledger_evidence_poll: Duration,
    /// How often a source is asked for a handover that its headers have shown.
    pub handover_poll: Duration,
    /// How often a source is asked for handovers when its headers show none. A recovery need not
    /// change the epoch.
    pub idle_handover_poll: Duration,
    /// How often each monitor is polled.
    pub monitor_interval: Duration,
    /// How often each source is asked for its newest header.
    pub source_poll: Duration,
    /// How long a lane is left alone after its source has refused this relayer's key.
    pub refused_lane_pause: Duration,
    /// How often each destination is asked for the certificates that it relies on.
    pub destination_poll: Duration,
    /// The least pause between those polls, for each key of a committee that only the destination
    /// vouched for. A captured destination can invent any number of keys, and each takes over a
    /// millisecond to check.
    pub new_key_pause: Duration,
    /// How often each destination is asked for the certificates that it accepted last. The reply is large.
    pub recent_certificates_poll: Duration,
    /// How long a destination must be silent to count as an outage, and the pause after a failed
    /// check of its recent certificates.
    pub outage: Duration,
    /// How long the tasks for the old set of ledgers keep delivering after a ledger has joined,
    /// while the new tasks connect.
    pub join_overlap: Duration,
}

/// The values that every relayer uses.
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
    confirmation_interval: Duration::from_secs(2),
    shortest_confirmation_interval: Duration::from_millis(250),
    longest_confirmation_wait: Duration::from_secs(10),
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
    refused_lane_pause: Duration::from_secs(30),
    destination_poll: Duration::from_secs(1),
    recent_certificates_poll: Duration::from_secs(60),
    outage: Duration::from_secs(3),
    join_overlap: Duration::from_secs(2),
    new_key_pause: Duration::from_millis(10),
};
