//! What the agent of a ledger reports of its journal and its store.

use std::time::Duration;

use tidewater_connector::pb;

use super::verdict::LATE_MS;

/// A journal is reported this long before it fills its disk.
const DISK_WARNING: Duration = Duration::from_secs(7 * 24 * 60 * 60);

/// What the owner of a ledger with an agent must act on. A replica has none of it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct AgentAlerts {
    /// When the journal will have filled its disk, if that is within a week.
    pub journal_full_in: Option<Duration>,
    /// If the journal has a gap, the age of the oldest backup that it can still bring forward.
    pub reach_after_gap: Option<Duration>,
    /// How many signed debits and credits are not in the owner's books.
    pub unposted: u64,
    /// Whether the store takes no send until its owner opens the gate.
    pub gate_is_shut: bool,
    /// The destination whose sends have been queueing longest, and for how many milliseconds, if that is late.
    pub backlog: Option<(u16, u64)>,
}

impl AgentAlerts {
    pub(super) fn of(reply: &pb::ConditionReply) -> Self {
        let full_in = reply.journal_full_in_s.map(Duration::from_secs);
        Self {
            journal_full_in: full_in.filter(|it| *it < DISK_WARNING),
            reach_after_gap: reply
                .journal_has_gap
                .then(|| Duration::from_secs(reply.journal_reach_s)),
            unposted: reply.unposted,
            gate_is_shut: reply.gate_is_shut,
            backlog: (u16::try_from(reply.backlog_destination).ok())
                .zip(Some(reply.backlog_ms).filter(|it| *it > LATE_MS)),
        }
    }

    /// One warning for each alert of the ledger with this `name`.
    pub fn warnings(&self, name: &str) -> Vec<String> {
        let hours = |it: Duration| format!("{:.1} hours", it.as_secs_f64() / 3600.0);
        let warnings = [
            self.journal_full_in.map(|it| format!(
                "The journal of ledger {name} will fill its disk in {}, and its agent will then stop. \
                 Take a backup, and prune the journal: see `tidewater agent journal --help`.",
                hours(it)
            )),
            self.reach_after_gap.map(|it| format!(
                "The journal of ledger {name} has a gap, so alone it brings forward only a backup of the \
                 last {}. Take a new backup, and prune the journal: see `tidewater agent journal --help`.",
                hours(it)
            )),
            (self.unposted > 0).then(|| format!(
                "Ledger {name} has signed for {} debits or credits that its books refuse. They are offered \
                 again until its owner lets them be posted.",
                self.unposted
            )),
            self.gate_is_shut.then(|| format!(
                "Ledger {name} was replayed, and takes no send until its owner runs `tidewater postgres \
                 open-gate` or `tidewater agent open-gate`."
            )),
        ];
        warnings.into_iter().flatten().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_journal_is_reported_a_week_before_its_disk_is_full() {
        let warnings = |days: u64| {
            let journal_full_in_s = Some(days * 24 * 60 * 60);
            AgentAlerts::of(&pb::ConditionReply { journal_full_in_s, ..Default::default() })
                .warnings("a")
        };
        assert_eq!(warnings(8), [""; 0]);
        assert!(warnings(6)[0].contains("will fill its disk in 144.0 hours"));
    }
}
