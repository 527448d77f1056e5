//! The agent's Prometheus metrics. Those that a replica also has bear the same names.

use std::fmt::Debug;
use std::sync::atomic::AtomicU64;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidewater_connector::api::CommitRequest;
use tidewater_host::{Event, Host};
use tidewater_net::{Counter, Gauge, Labelled, Metrics};
use tidewater_protocol::{LedgerId, VerifyError};
use tidewater_server::inbound_lanes;

use crate::effects::NoEvent;
use crate::sends::SendQueues;

/// The least time between two updates of the lanes' gauges.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(200);

pub struct AgentMetrics {
    pub registry: Metrics,
    pub blocks_lost: Gauge,
    pub failures: Counter,
    pub alerts: AlertGauges,
    pub journal_us: Counter,
    active: Gauge,
    height: Gauge,
    steps: Counter,
    commit_us: Counter,
    returned: Labelled<Counter>,
    refused: Labelled<Counter>,
    invalid: Labelled<Counter>,
    /// The gauges of each outbound lane, each inbound lane, and each source and asset.
    outbound: [Labelled<Gauge>; 3],
    inbound: [Labelled<Gauge>; 3],
    limits: [Labelled<Gauge<f64, AtomicU64>>; 3],
    next_sample: Mutex<Instant>,
}

/// What [`crate::alerts`] has last seen.
pub struct AlertGauges {
    pub journal_bytes: Gauge,
    pub journal_reach_s: Gauge,
    pub journal_gaps: Gauge,
    pub journal_full_in_s: Gauge,
    pub unposted: Gauge,
    pub gate_shut: Gauge,
    pub backlog_ms: Gauge,
    pub backlog_destination: Gauge,
}

impl AlertGauges {
    fn new(registry: &Metrics) -> Self {
        let gauge = |name, help| registry.gauge(name, help);
        let journal_full_in_s =
            gauge("agent_journal_full_in_seconds", "When the journal fills its disk, or -1");
        journal_full_in_s.set(-1);
        Self {
            journal_bytes: gauge("agent_journal_bytes", "The size of the journal"),
            journal_reach_s: gauge(
                "agent_journal_reach_seconds",
                "The oldest backup that it serves",
            ),
            journal_gaps: gauge("agent_journal_gaps", "Runs of steps that the journal lacks"),
            journal_full_in_s,
            unposted: gauge("agent_unposted", "Signed debits and credits that the books lack"),
            gate_shut: gauge("agent_gate_shut", "Whether sends wait for the owner after a replay"),
            backlog_ms: gauge(
                "agent_backlog_milliseconds",
                "The longest that sends have queued for a lane",
            ),
            backlog_destination: gauge("agent_backlog_destination", "That lane's destination"),
        }
    }
}

impl AgentMetrics {
    pub fn new() -> Self {
        let registry = Metrics::new();
        Self {
            blocks_lost: registry
                .gauge("ledger_blocks_lost", "Whether the store lacks a signed header"),
            failures: registry
                .counter("agent_sessions_failed", "Sessions that a failed call ended"),
            alerts: AlertGauges::new(&registry),
            journal_us: registry
                .counter("agent_journal_microseconds", "Time spent journalling steps"),
            active: registry.gauge("agent_active", "Whether this agent holds the lease and signs"),
            height: registry.gauge("ledger_height", "The newest block with a finality proof"),
            steps: registry.counter("agent_steps", "Steps that the connector committed"),
            commit_us: registry.counter("agent_commit_microseconds", "Time spent in those commits"),
            returned: registry.labelled("sends_returned", "Sends that never left, by reason"),
            refused: registry
                .labelled("messages_refused", "Messages that this ledger refused, by reason"),
            invalid: registry.labelled("submissions_invalid", "Invalid submissions, by reason"),
            outbound: [
                registry.labelled("lane_sent", "Messages sent, by destination"),
                registry.labelled("lane_unacknowledged", "Messages sent and not acknowledged"),
                registry.labelled("lane_held", "Taken sends that wait for a budget or a full lane"),
            ],
            inbound: [
                registry.labelled("lane_applied", "Messages applied, by source"),
                registry.labelled("lane_frozen", "Whether evidence has frozen the lane"),
                registry.labelled("lane_paused", "Whether the lane is paused"),
            ],
            limits: [
                registry.labelled(
                    "lane_position",
                    "Value credited from the source, less value sent to it",
                ),
                registry.labelled(
                    "lane_position_cap",
                    "The highest position that a credit may lead to",
                ),
                registry.labelled("lane_suspense", "Refunds from the source that await a pay-out"),
            ],
            next_sample: Instant::now().into(),
            registry,
        }
    }

    /// Returns whether the agent was active before.
    pub fn set_active(&self, is_active: bool) -> bool {
        if !is_active {
            self.on_backlog(None);
        }
        self.registry.set_ready(is_active);
        self.active.set(is_active.into()) != 0
    }

    pub fn is_active(&self) -> bool {
        self.active.get() != 0
    }

    pub fn on_invalid_submission(&self, error: &VerifyError) {
        count(&self.invalid, variant(error));
    }

    pub fn on_backlog(&self, longest: Option<(LedgerId, Duration)>) {
        let (destination, duration) = longest.unwrap_or((LedgerId(0), Duration::ZERO));
        self.alerts.backlog_destination.set(destination.0.into());
        self.alerts.backlog_ms.set(duration.as_millis() as i64);
    }

    pub fn on_request(&self, request: &CommitRequest) {
        request.returned.iter().for_each(|it| count(&self.returned, it.reason.clone()));
    }

    pub fn on_events(&self, events: &[Event<NoEvent>]) {
        for event in events {
            if let Event::Applied(applied) = event {
                applied.failures.iter().for_each(|it| count(&self.refused, variant(&it.reason)));
            }
        }
    }

    pub fn on_step(&self, host: &Host, queues: &SendQueues, commit_time: Duration) {
        let header = host.header();
        self.set_active(true);
        self.height.set(header.height.0 as i64);
        self.steps.inc();
        self.commit_us.inc_by(commit_time.as_micros() as u64);
        let (mut next_sample, now) = (self.next_sample.lock(), Instant::now());
        if now < *next_sample {
            return;
        }
        *next_sample = now + SAMPLE_INTERVAL;
        let set =
            |gauges: &[Labelled<Gauge>; 3], label: (&'static str, String), values: [u64; 3]| {
                for (gauge, value) in gauges.iter().zip(values) {
                    gauge.get_or_create(&vec![label.clone()]).set(value as i64);
                }
            };
        for lane in inbound_lanes(host).into_iter().filter(|lane| lane.source != header.ledger) {
            let (other, size) = (lane.source, header.lane_head(lane.source).size);
            let sent = [size, size.saturating_sub(lane.acknowledged), queues.waiting(other) as u64];
            set(&self.outbound, ("destination", other.to_string()), sent);
            let applied = [lane.cursor.0, lane.frozen.into(), lane.paused.is_some().into()];
            set(&self.inbound, ("source", other.to_string()), applied);
        }
        for lane in host.limit_summaries() {
            for (asset, it) in lane.assets.iter().enumerate() {
                let labels =
                    vec![("source", lane.source.to_string()), ("asset", asset.to_string())];
                let values = [it.position as f64, it.cap as f64, it.suspense as f64];
                for (gauge, value) in self.limits.iter().zip(values) {
                    gauge.get_or_create(&labels).set(value);
                }
            }
        }
    }
}

fn count(counters: &Labelled<Counter>, reason: String) {
    counters.get_or_create(&vec![("reason", reason)]).inc();
}

/// The name of an enum's variant.
pub fn variant(value: &impl Debug) -> String {
    format!("{value:?}").chars().take_while(char::is_ascii_alphanumeric).collect()
}
