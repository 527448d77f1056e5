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
    /// The retransmission timeout of a lane without a backlog. It exceeds an upload, a block and
    /// the report of that block, on links of 110 ms each way.
    pub live_retransmit_timeout: Duration,
    /// The longer retransmission timeout. It applies to a backlog, where the destination should
    /// first reassign overdue claims. It also applies if the destination says that it holds the
    /// next message, or if the last retransmission did not move the cursor.
    pub backlog_retransmit_timeout: Duration,
    /// How long a destination is believed that it holds messages which it does not apply. One honest
    /// replica may be the only one that has them.
    pub longest_hold: Duration,
    /// The age at which a probe without an answer shows that its destination is congested.
    pub late_probe: Duration,
    /// How long a retransmission that was needed makes the next one larger.
    pub retransmit_growth_window: Duration,
    /// The pause before a handover or a change of committee is sent to a ledger again.
    pub handover_retry: Duration,
    /// The least time between two rounds of bundles, for each ledger beyond the first few.
    pub bundle_spacing: Duration,
    /// How long bundles wait for the next of the certificates that the same votes complete.
    pub sibling_wait: Duration,
    /// How long a certificate waits for its messages to arrive on the source's stream.
    pub message_stream_wait: Duration,
    /// What each destination beyond the first few adds to that wait.
    pub message_stream_wait_per_lane: Duration,
    /// How long streamed messages are cached if they are many. It exceeds a certificate and an upload
    /// between continents. It is no longer than that, because at the end of a backlog every relayer
    /// uploads what it has cached.
    pub message_cache_lifetime: Duration,
    /// How long they are cached if they are too few to be divided among relayers.
    pub small_cache_lifetime: Duration,
    /// How long an acknowledgement waits for a delivery whose certificate would carry it.
    pub acknowledgement_delay: Duration,
    /// The same, if its ledger says that it awaits it.
    pub urgent_acknowledgement_delay: Duration,
    /// The least time between two acknowledgements to one ledger that it does not await.
    pub acknowledgement_spacing: Duration,
    /// The least time between two confirmations of the same lanes that their ledger does not await.
    pub confirmation_interval: Duration,
    /// The least time between two such confirmations to one ledger, of any lanes.
    pub confirmation_spacing: Duration,
    /// The time in which all of a ledger's peers get a turn, if that needs a shorter spacing.
    pub longest_round_of_turns: Duration,
    /// How often lanes are confirmed while their ledger says that it awaits that.
    pub shortest_confirmation_interval: Duration,
    /// How long a confirmation waits for a source's stream to reach what the destination has applied,
    /// which may be forged.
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
    /// The least mean time between two such questions, over the sources whose streams show nothing new.
    pub handover_poll_spacing: Duration,
    /// How often a monitor is polled while it has work.
    pub monitor_interval: Duration,
    /// How often a source is asked for its newest header while its monitor needs that, and how often
    /// its replicas are compared.
    pub source_poll: Duration,
    /// How often a source is asked for its newest header otherwise.
    pub idle_source_poll: Duration,
    /// How long a relayer's first reads wait for the last destination's cursors, among many ledgers.
    pub first_reads_wait: Duration,
    /// How long a lane is left alone after its source has refused this relayer's key.
    pub refused_lane_pause: Duration,
    /// The least pause between two requests for the certificates that a lane in doubt relies on.
    pub destination_poll: Duration,
    /// The least pause between those requests, for each key of a committee that only the destination
    /// vouched for. A captured destination can invent any number of keys, and each takes over a
    /// millisecond to check.
    pub new_key_pause: Duration,
    /// The pause after asking a source about an old checkpoint, for each ledger of the network. So the
    /// rate of all such requests does not depend on its size.
    pub old_checkpoint_pause: Duration,
    /// The pause after a check of past certificates, before it is repeated.
    pub outage: Duration,
    /// How long the tasks for the old set of ledgers keep delivering after a ledger has joined,
    /// while the new tasks connect.
    pub join_overlap: Duration,
    /// How often a ledger that is gone is asked whether it still runs.
    pub gone_poll: Duration,
}

/// The values that every relayer uses.
pub const TIMERS: Timers = Timers {
    lost_claim_pause: Duration::from_millis(25),
    unanswered_claim_pause: Duration::from_millis(100),
    result_timeout: Duration::from_secs(2),
    live_retransmit_timeout: Duration::from_millis(400),
    backlog_retransmit_timeout: Duration::from_secs(1),
    longest_hold: Duration::from_secs(4),
    late_probe: Duration::from_millis(400),
    retransmit_growth_window: Duration::from_secs(4),
    handover_retry: Duration::from_millis(500),
    bundle_spacing: Duration::from_micros(500),
    sibling_wait: Duration::from_millis(2),
    message_stream_wait: Duration::from_millis(50),
    message_stream_wait_per_lane: Duration::from_millis(15),
    message_cache_lifetime: Duration::from_millis(1500),
    small_cache_lifetime: Duration::from_secs(10),
    acknowledgement_delay: Duration::from_secs(1),
    urgent_acknowledgement_delay: Duration::from_millis(400),
    acknowledgement_spacing: Duration::from_millis(250),
    confirmation_interval: Duration::from_secs(2),
    confirmation_spacing: Duration::from_millis(450),
    longest_round_of_turns: Duration::from_secs(30),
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
    handover_poll_spacing: Duration::from_millis(125),
    monitor_interval: Duration::from_millis(50),
    source_poll: Duration::from_millis(500),
    idle_source_poll: Duration::from_secs(30),
    first_reads_wait: Duration::from_secs(2),
    refused_lane_pause: Duration::from_secs(30),
    destination_poll: Duration::from_secs(1),
    old_checkpoint_pause: Duration::from_millis(1),
    outage: Duration::from_secs(3),
    gone_poll: Duration::from_secs(10),
    join_overlap: Duration::from_secs(2),
    new_key_pause: Duration::from_millis(10),
};

/// The time between two turns of a ledger's peers in a network of so many `ledgers`: `spacing`, or less
/// if a round of all would otherwise take too long.
pub fn turn_spacing(spacing: Duration, ledgers: usize) -> Duration {
    spacing.min(TIMERS.longest_round_of_turns / ledgers.max(1) as u32)
}

/// How long the tasks for a grown register wait before they start, in a network of so many `ledgers`.
pub fn join_delay(ledgers: usize) -> Duration {
    (Duration::from_millis(125) * ledgers.saturating_sub(8) as u32).min(Duration::from_secs(3))
}
