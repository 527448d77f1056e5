//! The [`Verdict`] on a network's health. `tidewater health`, the HTTP API and the explorer all show
//! this one, so none of them can look healthier than another. No I/O.

mod agents;
mod archives;
mod committee;
mod lanes;
mod ledgers;
mod replicas;

use serde::Serialize;
use tidewater_protocol::{Lane, LedgerId, Register};
use utoipa::ToSchema;

use crate::{Health, abridged};

/// A lane is late if its oldest message has waited longer than the 10 s of promise 4.
pub(super) const LATE_MS: u64 = 10_000;

/// What a reading of the network's health means.
#[derive(Clone, Debug, Default, Serialize, ToSchema)]
pub struct Verdict {
    /// Whether no finding is a failure.
    pub healthy: bool,
    /// How many more validators can be lost before some lane stands still.
    pub spare_validators: i64,
    /// All that an operator should know, about every ledger and lane.
    pub findings: Vec<Finding>,
}

/// One thing that an operator should know.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, ToSchema)]
pub struct Finding {
    /// How much it matters.
    pub severity: Severity,
    /// What was found, in complete sentences.
    pub text: String,
}

/// How much a finding matters.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Severity {
    /// Nothing is wrong.
    Note,
    /// Something needs attention, but is not known to delay a message.
    Warning,
    /// Some lane is stalled or late.
    Failure,
}

impl Severity {
    fn of(self, texts: impl IntoIterator<Item = String>) -> Vec<Finding> {
        texts.into_iter().map(|text| Finding { severity: self, text }).collect()
    }
}

impl Verdict {
    /// Judges a reading. Its own `verdict` is ignored.
    pub fn of(health: &Health, register: &Register) -> Self {
        let names = Names(register);
        let findings = [
            committee::findings(health, names),
            Severity::Warning.of(ledgers::recoveries(health, names)),
            Severity::Failure.of(lanes::stops(health, names)),
            Severity::Failure.of(ledgers::overloads(health, names)),
            Severity::Failure.of(agents::backlogs(health, names)),
            Severity::Warning.of(agents::alerts(health, names)),
            Severity::Warning.of(replicas::conditions(health, names)),
            Severity::Warning.of(ledgers::absent_nodes(health, names)),
            Severity::Warning.of(archives::problems(health, names)),
            Severity::Warning.of(ledgers::undeclared_on_one_host(health, names)),
            Severity::Note.of(ledgers::on_one_host(health, names, true)),
        ]
        .concat();
        Self {
            healthy: findings.iter().all(|it| it.severity != Severity::Failure),
            spare_validators: committee::least_margin(health),
            findings,
        }
    }
}

/// Names the ledgers and lanes that a reading gives by their numbers.
#[derive(Clone, Copy)]
struct Names<'a>(&'a Register);

impl Names<'_> {
    fn ledger(self, ledger: u16) -> String {
        self.0.ledger_name(LedgerId(ledger))
    }

    fn lane(self, source: u16, destination: u16) -> String {
        self.0.lane_name(Lane { source: LedgerId(source), destination: LedgerId(destination) })
    }

    fn has_agent(self, ledger: u16) -> bool {
        let entry = self.0.ledger(LedgerId(ledger));
        entry.is_some_and(|it| it.kind == tidewater_protocol::LedgerKind::Connector)
    }
}

/// A sentence that lists `items` after `heading`, if there are any.
fn line(heading: &str, items: impl IntoIterator<Item = impl ToString>) -> Option<String> {
    let list = abridged(items);
    (!list.is_empty()).then(|| format!("{heading}: {list}."))
}

#[cfg(test)]
mod tests;
