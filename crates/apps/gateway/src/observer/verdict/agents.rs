//! Findings that rest on the word of a ledger's agent.

use super::Names;
use crate::{Health, ReplicaCondition};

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
