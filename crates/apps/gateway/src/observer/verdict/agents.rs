//! Findings that rest on the word of a ledger's agent.

use super::{Names, line};
use crate::{Health, ReplicaCondition};

/// The lanes that are late before their sends have become messages. Each agent reports its latest.
pub fn backlogs(health: &Health, names: Names) -> Option<String> {
    let late = health.conditions.iter().filter(|it| names.has_agent(it.ledger)).filter_map(|it| {
        let (destination, ms) = it.agent_alerts.backlog?;
        Some(format!("{} ({} s)", names.lane(it.ledger, destination), ms / 1000))
    });
    line(
        "Late lanes, whose sends queue in their ledger for a budget, a window or a slow store",
        late,
    )
}

/// What the owners of ledgers with an agent must act on.
pub fn alerts(health: &Health, names: Names) -> Vec<String> {
    let alerts = |agent: &ReplicaCondition| {
        let name = names.ledger(agent.ledger);
        let behind = agent.lost_height.map(|_| {
            format!(
                "The owner of ledger {name} can bring its store forward from the agent's journal, which \
                 loses nothing. `health` on the agent's host prints the command."
            )
        });
        behind.into_iter().chain(agent.agent_alerts.warnings(&name))
    };
    health.conditions.iter().filter(|it| names.has_agent(it.ledger)).flat_map(alerts).collect()
}
