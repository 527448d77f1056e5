//! Findings about whole ledgers: recoveries, overload, and the nodes that they lack.

use tidewater_net::NodeName;
use tidewater_protocol::LedgerId;

use super::{Names, line};
use crate::{Health, LedgerHealth, ReplicaCondition};

/// A line for each recovery that waits for its delay.
pub fn recoveries(health: &Health, names: Names) -> Vec<String> {
    health.pending_recoveries.iter().map(|it| {
        format!(
            "Ledger {}'s governors have ordered era {} with committee {:.16}, which begins in {} s.",
            names.ledger(it.ledger), it.era, it.committee, it.due_ms.saturating_sub(health.time_ms) / 1000
        )
    }).collect()
}

/// A line for each overloaded ledger. A ledger counts as overloaded if more replicas report it than
/// the ledger could still lose.
pub fn overloads(Health { conditions, ledgers, .. }: &Health, names: Names) -> Vec<String> {
    let line = |LedgerHealth { ledger, margin, not_ready, .. }: &LedgerHealth| {
        // A partitioned replica also sees no blocks, so only ready replicas count.
        let is_ready =
            |name: &str| not_ready.iter().all(|it| name != format!("ledger/{ledger}/{it}"));
        let mut reports = conditions
            .iter()
            .filter(|it| it.ledger == *ledger && it.overloaded && is_ready(&it.name));
        let ReplicaCondition { name, leader, failed_views, skipped_leaders, .. } =
            reports.nth(usize::try_from(*margin).unwrap_or(0))?;
        let ledger = names.ledger(*ledger);
        Some(format!(
            "Ledger {ledger} cannot keep up: its load exceeds the capacity of its links, disks or processors. \
             {name} reports that replica {leader} is the leader, that {failed_views} views have timed out, \
             and that it is skipping the leaders {skipped_leaders:?}."
        ))
    };
    ledgers.iter().filter_map(line).collect()
}

/// A line for the ledgers that have no relayer, and one for each that lacks its agent or a replica.
pub fn absent_nodes(Health { ledgers, .. }: &Health, names: Names) -> Vec<String> {
    let unserved = ledgers.iter().filter(|it| it.relayers == Some(0)).map(|it| &it.name);
    let unserved = line("Ledgers that no relayer serves, so that nothing reaches them", unserved);
    let lacks = |it: &LedgerHealth| match names.has_agent(it.ledger) {
        true => it.unready_agent(),
        false => replica_margin(it),
    };
    unserved.into_iter().chain(ledgers.iter().filter_map(lacks)).collect()
}

/// A line for the ledgers whose copies are all on one machine, and whose owners have `declared` that.
pub fn on_one_host(health: &Health, names: Names, declared: bool) -> Option<String> {
    let ledgers = health.on_one_host.iter().filter(|it| it.declared == declared);
    line("Ledgers whose copies are all on one machine", ledgers.map(|it| names.ledger(it.ledger)))
}

/// The same line for those whose owners have not, with what to do.
pub fn undeclared_on_one_host(health: &Health, names: Names) -> Option<String> {
    let advice = "Its loss would end them. Move replicas to other machines, give them mirrors, or \
                  write `single_copy = true` in their files.";
    on_one_host(health, names, false).map(|line| format!("{line} {advice}"))
}

impl LedgerHealth {
    /// For a ledger that has an agent: a line that says why the agent is not ready, if it is not.
    pub fn unready_agent(&self) -> Option<String> {
        let node = NodeName::Replica(LedgerId(self.ledger), *self.not_ready.first()?);
        let why = self.agent_problem.as_deref().unwrap_or(
            "it is down, cannot reach its connector or database, or has not passed its restore check",
        );
        Some(format!(
            "The agent of ledger {} is not ready: {why}. See the log of {node}.",
            self.name
        ))
    }
}

fn replica_margin(
    LedgerHealth { ledger, name, not_ready, margin, .. }: &LedgerHealth,
) -> Option<String> {
    let margin_text = match margin {
        1.. => format!("can lose {margin} more"),
        0 => "has no spare replica".to_owned(),
        _ => "has too few replicas".to_owned(),
    };
    let names = not_ready.iter().map(|replica| format!("ledger/{ledger}/{replica}"));
    line(&format!("Ledger {name} {margin_text}. Not ready"), names)
}
