//! A run's result. As JSON it begins with the keys that `testing/scenarios/README.md` promises.

use std::collections::BTreeMap;

use serde::Serialize;

use super::RoleTraffic;
use crate::{
    audit::{Audit, LedgerContents},
    faults,
    load::Progress,
    scenario::Expectation,
    seed::Seed,
    stats::{Distribution, Latency, LoadTimeline, ResourceSample, Usage},
};

/// The figures that are the worst of a set. The worst of none breaks no bound.
const WORST_OF_A_SET: [&str; 3] = ["recovery_s", "worst_lane_p99_ms", "catch_up_s"];

/// All that is known about a run.
#[derive(Debug, Default, Serialize)]
pub struct Report {
    /// Whether the audit is clean and every expectation holds.
    pub passed: bool,
    /// The seed that repeats the load and the faults.
    pub seed: Seed,
    /// Each reason why the run did not pass, in words.
    pub violations: Vec<String>,
    /// The figure under each key of `[expect]`, where there was something to measure.
    #[serde(flatten)]
    pub figures: BTreeMap<&'static str, Option<serde_json::Number>>,
    /// Whether the promises were kept, whatever the speed.
    pub audit_clean: bool,
    /// How the network's limits differed from the product's defaults, in words.
    pub changed_limits: Vec<String>,
    /// The file's expectations.
    pub expectations: Vec<CheckedExpectation>,
    /// Latencies by stage, recoveries, and the timeline.
    pub latency: Latency,
    /// Cores and memory by role.
    pub usage: BTreeMap<&'static str, Usage>,
    /// The honest nodes' traffic by role.
    pub traffic: BTreeMap<&'static str, RoleTraffic>,
    /// Each role's part of the peak disk space.
    pub disk_gb_by_role: BTreeMap<&'static str, f64>,
    /// From the launch of the first process until every node was ready.
    pub ready_s: f64,
    /// CPU, memory and disk, second by second.
    pub resources: Vec<ResourceSample>,
    /// The rates of blocks and checkpoints, and the bytes that were delivered.
    pub pulse: NetworkActivity,
    /// What the load sent and heard.
    pub load: Progress,
    /// How long after their scheduled times transactions left.
    pub load_lateness: Option<Distribution>,
    /// How long after their scheduled times they had a definite answer from their source.
    pub answers: Option<Distribution>,
    /// What the load itself used, with the hostile users and the proxy that plays the network's faults.
    pub load_usage: Usage,
    /// The start of the first phase, in Unix microseconds.
    pub start_us: u64,
    /// From the end of the last phase until the network was seen to be at rest.
    pub drain_s: f64,
    /// The longest that a node took to vote again after a fault. The figures repeat it.
    #[serde(skip)]
    pub catch_up_s: Option<f64>,
    /// How long the audit took.
    pub audit_s: f64,
    /// What it found.
    pub audit: Audit,
    /// The faults as they occurred, and the attackers' counters.
    pub faults: faults::Report,
}

/// An expectation, and whether it held.
#[derive(Debug, Serialize)]
pub struct CheckedExpectation {
    /// Its key.
    pub key: &'static str,
    /// Its bound, in words.
    pub bound: String,
    /// Whether it holds.
    pub holds: bool,
}

/// The network's own activity.
#[derive(Debug, Default, Serialize)]
pub struct NetworkActivity {
    /// A ledger's blocks a second, over the measured phases and on average over the ledgers.
    pub blocks_per_s: Option<f64>,
    /// Its checkpoints a second, likewise.
    pub checkpoints_per_s: Option<f64>,
    /// Certificates and range proofs in final blocks, for each message applied.
    pub proof_bytes_per_message: Option<f64>,
    /// All the deliveries in final blocks.
    pub delivered_bytes: u64,
    /// What the honest relayers uploaded for that, counting one replica of each destination.
    pub uploaded_bytes: Option<u64>,
    /// The bytes that they uploaded for each one in a block, in large deliveries only. Relayers share
    /// those, whereas each of them uploads every small one.
    pub backlog_upload_ratio: Option<f64>,
}

impl NetworkActivity {
    pub(super) fn of(
        contents: &LedgerContents,
        load_timeline: &LoadTimeline,
        [uploaded_bytes, uploaded_backlog]: [Option<u64>; 2],
    ) -> Self {
        let ledgers = || contents.ledgers.iter();
        let headers = ledgers().flat_map(|ledger| &ledger.headers);
        let measured = headers.filter(|it| load_timeline.measures(it.time_ms.saturating_mul(1000)));
        let ledger_seconds = load_timeline.measured_s() * ledgers().len() as f64;
        let proof_bytes: u64 = ledgers().map(|ledger| ledger.carried.proof_bytes).sum();
        let body_bytes: u64 = ledgers().map(|ledger| ledger.carried.body_bytes).sum();
        let backlog_bytes: u64 = ledgers().map(|ledger| ledger.carried.backlog_bytes).sum();
        let applied: usize = contents.lanes().map(|it| contents.inbox(it).messages.len()).sum();
        let ratio = |count: usize, over: f64| (over > 0.0).then(|| count as f64 / over);
        Self {
            blocks_per_s: ratio(measured.clone().count(), ledger_seconds),
            checkpoints_per_s: ratio(
                measured.filter(|it| it.is_checkpoint).count(),
                ledger_seconds,
            ),
            proof_bytes_per_message: ratio(proof_bytes as usize, applied as f64),
            delivered_bytes: proof_bytes + body_bytes,
            uploaded_bytes,
            backlog_upload_ratio: uploaded_backlog
                .and_then(|it| ratio(it as usize, backlog_bytes as f64)),
        }
    }
}

impl Report {
    /// The most by which any second's send-to-receipt p99 exceeds what the faults explain.
    fn unexplained_p99_ms(&self) -> Option<f64> {
        let seconds = self.latency.timeline.iter().zip(&self.faults.allowances_ms);
        let excesses = seconds.filter_map(|(it, &ms)| Some(it.measured_p99_ms? - ms as f64));
        excesses.reduce(f64::max).map(|excess| excess.max(0.0))
    }

    /// Fills in the figures and the verdict.
    pub(super) fn judged(mut self, expect: &[Expectation], usage: Usage, disk_bytes: u64) -> Self {
        self.violations.extend(self.audit.failures());
        self.violations.extend(self.faults.violations.iter().cloned());
        let Latency { end_to_end, final_to_applied: relay, ref worst_lane, rate, .. } =
            self.latency;
        let untimed = end_to_end.map_or(0, |it| it.count) - relay.map_or(0, |it| it.count);
        if untimed > 0 {
            self.violations.push(format!("no honest replica timed {untimed} messages"));
        }
        self.audit_clean = self.violations.is_empty();

        let sent = self.load.valid.saturating_sub(self.load.not_sent);
        let figures = BTreeMap::from([
            ("p50_ms", relay.map(|it| it.p50_ms)),
            ("p99_ms", relay.map(|it| it.p99_ms)),
            ("max_ms", relay.map(|it| it.max_ms)),
            ("worst_lane_p99_ms", worst_lane.as_ref().map(|(_, it)| it.p99_ms)),
            ("answer_p99_ms", self.answers.map(|it| it.p99_ms)),
            ("end_to_end_p99_ms", end_to_end.map(|it| it.p99_ms)),
            ("sql_p99_ms", self.latency.over_sql.map(|it| it.p99_ms)),
            ("http_p99_ms", self.latency.over_http.map(|it| it.p99_ms)),
            ("bystander_p99_ms", self.latency.bystander_p99_ms),
            ("rate", rate),
            ("recovery_s", self.latency.recoveries_s.iter().copied().reduce(f64::max)),
            ("evidence", Some(self.audit.conflicts as f64)),
            ("worst_second_p99_ms", self.latency.worst_second_p99_ms),
            ("unexplained_p99_ms", self.unexplained_p99_ms()),
            ("resent", Some(self.load.resent as f64 / sent.max(1) as f64)),
            ("lane_full", Some(self.audit.lane_full as f64)),
            ("catch_up_s", self.catch_up_s),
            ("cores", usage.cores),
            ("memory_gb", usage.memory_gb),
            ("disk_gb", Some(disk_bytes as f64 / 1e9)),
        ]);
        for &Expectation { key, bound } in expect {
            let failure = match figures.get(key).copied().flatten() {
                Some(figure) => (!bound.admits(figure)).then(|| format!("is {figure:.2}")),
                None if WORST_OF_A_SET.contains(&key) => None,
                None => Some("had nothing to measure".into()),
            };
            self.expectations.push(CheckedExpectation {
                key,
                bound: bound.to_string(),
                holds: failure.is_none(),
            });
            self.violations.extend(failure.map(|how| format!("{key} {how}, and must be {bound}")));
        }
        let rounded = |figure: f64| serde_json::Number::from_f64((figure * 1e3).round() / 1e3);
        self.figures = figures.into_iter().map(|(key, it)| (key, it.and_then(rounded))).collect();
        self.figures.insert("evidence", Some(self.audit.conflicts.into()));
        self.passed = self.violations.is_empty();
        self
    }
}
