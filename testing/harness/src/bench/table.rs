//! Prints a [`Report`] as text, with the details first and the verdict last.

use std::fmt::{Display, Formatter, Result};

use super::Report;
use crate::stats::{Second, Usage};

/// The timeline is shown in at most this many columns.
const COLUMNS: usize = 15;

impl Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> Result {
        writeln!(f, "{}", self.latency)?;
        self.timeline(f)?;
        self.costs(f)?;
        self.attackers(f)?;
        writeln!(f, "{} It took {:.1} s.\n", self.audit, self.audit_s)?;
        for (key, figure) in &self.figures {
            let figure = figure.as_ref().map_or("-".into(), ToString::to_string);
            write!(f, "{key:<20}{figure:>12}")?;
            if let Some(judged) = self.expectations.iter().find(|judged| judged.key == *key) {
                write!(f, "   {:<7}{}", if judged.holds { "ok" } else { "MISSED" }, judged.bound)?;
            }
            writeln!(f)?;
        }
        writeln!(f, "\n{} with seed {}", if self.passed { "PASSED" } else { "FAILED" }, self.seed)?;
        self.violations.iter().try_for_each(|violation| writeln!(f, "  - {violation}"))
    }
}

fn shown(figure: Option<f64>, decimals: usize) -> String {
    figure.map_or("-".into(), |figure| format!("{figure:.decimals$}"))
}

impl Report {
    fn timeline(&self, f: &mut Formatter<'_>) -> Result {
        let step = self.latency.timeline.len().div_ceil(COLUMNS).max(1);
        let mut row = |title: &str, cell: &dyn Fn(usize, &[Second]) -> Option<f64>| {
            write!(f, "{title:<20}")?;
            for (index, seconds) in self.latency.timeline.chunks(step).enumerate() {
                write!(f, "{:>7}", shown(cell(index * step, seconds), 0))?;
            }
            writeln!(f)
        };
        let worst = |seconds: &[Second], p99: fn(&Second) -> Option<f64>| {
            seconds.iter().filter_map(p99).reduce(f64::max)
        };
        row("from second", &|first, _| Some(first as f64))?;
        row("  applied a second", &|_, seconds| {
            Some(seconds.iter().map(|it| it.applied as f64).sum::<f64>() / seconds.len() as f64)
        })?;
        row("  relay p99", &|_, seconds| worst(seconds, |it| it.p99_ms))?;
        row("  end to end p99", &|_, seconds| worst(seconds, |it| it.end_to_end_p99_ms))?;
        let allowances = &self.faults.allowances_ms;
        if allowances.iter().any(|&ms| ms > 0) {
            row("  faults explain", &|first, _| {
                allowances.iter().skip(first).take(step).max().map(|&ms| ms as f64)
            })?;
        }
        writeln!(f)
    }

    fn costs(&self, f: &mut Formatter<'_>) -> Result {
        let mut row = |title: &str, cells: [String; 5]| {
            writeln!(f, "{title:<20}{}", cells.map(|cell| format!("{cell:>10}")).concat())
        };
        row("", ["cores", "GB", "disk GB", "MB/s in", "MB/s out"].map(String::from))?;
        let roles = self.usage.iter().map(|(&role, &usage)| (role, usage));
        for (role, Usage { cores, memory_gb }) in roles.chain([("(the load)", self.load_usage)]) {
            let disk_gb = self.disk_gb_by_role.get(role).copied();
            let traffic = self.traffic.get(role).map(|it| (it.received_mb_s, it.sent_mb_s));
            let (received, sent) = traffic.unzip();
            row(role, [cores, memory_gb, disk_gb, received, sent].map(|it| shown(it, 2)))?;
        }
        let (pulse, load) = (&self.pulse, &self.load);
        writeln!(
            f,
            "\nA ledger made {} blocks and {} checkpoints a second. Proofs took {} bytes a message.\n\
             Honest relayers uploaded {} MB, and blocks hold {:.1} MB of deliveries.\n\
             Messages: {load}, {} of them refused. {} times a transaction was sent again.\n\
             The load ran {} ms late at p99, and {} ms at worst. The drain took {:.1} s.\n\
             The network started in {:.1} s.",
            shown(pulse.blocks_per_s, 1),
            shown(pulse.checkpoints_per_s, 1),
            shown(pulse.proof_bytes_per_message, 1),
            shown(pulse.uploaded_bytes.map(|bytes| bytes as f64 / 1e6), 1),
            pulse.delivered_bytes as f64 / 1e6,
            load.refused,
            load.resent,
            shown(self.load_lateness.map(|it| it.p99_ms), 1),
            shown(self.load_lateness.map(|it| it.max_ms), 1),
            self.drain_s,
            self.ready_s,
        )?;
        if let Some(ratio) = pulse.backlog_upload_ratio {
            writeln!(f, "Honest relayers uploaded {ratio:.2} bytes for each byte of backlog.")?;
        }
        self.changed_limits.iter().try_for_each(|change| writeln!(f, "{change}"))?;
        if load.polls > 0 {
            writeln!(f, "{} of {} status queries were answered.", load.polls_answered, load.polls)?;
        }
        writeln!(f)
    }

    fn attackers(&self, f: &mut Formatter<'_>) -> Result {
        for (name, behaviour) in &self.faults.byzantine {
            let deeds = self.faults.counters.get(name).into_iter().flatten();
            let deeds = Vec::from_iter(deeds.map(|(deed, count)| format!("{deed} {count}")));
            writeln!(f, "{name:<16}{behaviour:<14}{}", deeds.join(", "))?;
        }
        for (name, deeds) in &self.faults.hostile_users {
            let deeds = Vec::from_iter(deeds.iter().map(|(deed, count)| format!("{deed} {count}")));
            writeln!(f, "{:<30}{}", format!("users of {name}"), deeds.join(", "))?;
        }
        if self.faults.byzantine.is_empty() && self.faults.hostile_users.is_empty() {
            Ok(())
        } else {
            writeln!(f)
        }
    }
}

impl Display for crate::stats::Latency {
    fn fmt(&self, f: &mut Formatter<'_>) -> Result {
        let (lane, worst) = self.worst_lane.clone().unzip();
        writeln!(
            f,
            "{:<28}{:>10}{:>10}{:>10}{:>12}",
            "milliseconds", "p50", "p99", "max", "messages"
        )?;
        for (title, spread) in [
            ("end to end", self.end_to_end),
            ("  scheduled -> final", self.send_to_final),
            ("  final -> applied", self.final_to_applied),
            (&format!("    worst lane, {}", lane.unwrap_or_default()), worst),
            ("  applied -> receipt", self.applied_to_receipt),
            ("scheduled -> applied", self.send_to_applied),
            ("end to end, over SQL", self.over_sql),
            ("end to end, over HTTP", self.over_http),
        ] {
            let Some(it) = spread else { continue };
            let (p50, p99, max, count) = (it.p50_ms, it.p99_ms, it.max_ms, it.count);
            writeln!(f, "{title:<28}{p50:>10.1}{p99:>10.1}{max:>10.1}{count:>12}")?;
        }
        Ok(())
    }
}

impl Display for crate::audit::Audit {
    fn fmt(&self, f: &mut Formatter<'_>) -> Result {
        if !self.convicted.is_empty() {
            let names = Vec::from_iter(self.convicted.iter().map(String::as_str));
            writeln!(f, "Evidence names {}: {}.", names.len(), names.join(", "))?;
        }
        if !self.frozen.is_empty() {
            writeln!(f, "Frozen lanes: {}.", self.frozen.join(", "))?;
        }
        if self.over_cap > 0 {
            let (count, highest) = (self.over_cap, self.highest_position);
            writeln!(
                f,
                "Caps stopped {count} transfers and refunds. The highest position was {highest}."
            )?;
        }
        if self.forged_messages > 0 {
            let (count, value) = (self.forged_messages, &self.forged_value);
            writeln!(
                f,
                "{count} forged messages were applied, and changed the assets by {value:?}."
            )?;
        }
        if self.lane_full > 0 {
            writeln!(f, "{} transactions found their lane full.", self.lane_full)?;
        }
        if !self.unread.is_empty() {
            return write!(f, "The audit COULD NOT BE MADE: some history could not be read.");
        }
        let verdict = if self.violations.is_empty() { "is clean" } else { "FAILED" };
        let Self { messages, refunds, replicas, .. } = self;
        write!(
            f,
            "The audit of {messages} messages, {refunds} of them refunds, on {replicas} replicas {verdict}."
        )
    }
}
