//! `tidewater recovery adopt`: one governor's signature on every decree that a ledger has yet to adopt.
//!
//! What is signed lists the displaced messages as this governor found them, so two governors'
//! signatures count together only if both were shown the same.

use std::fmt;

use anyhow::Result;
use serde::Serialize;
use serde_json::json;
use tidewater_client::Client;
use tidewater_proof::{Adoption, Lane, Submission};
use tidewater_wire::Relayed;

use super::Signing;
use super::plan::{Governor, Plan};
use super::report::Report;
use crate::ledgers::Ledgers;
use crate::output::Output;

#[derive(Serialize)]
struct Outcome {
    lane: Lane,
    #[serde(flatten)]
    stage: Stage,
    report: Option<Report>,
}

#[derive(Serialize)]
#[serde(tag = "stage", rename_all = "lowercase")]
enum Stage {
    Unanswered { why: String },
    Undecreed,
    Signed { signed: usize, needed: usize },
    Adopted,
}

pub async fn all(signing: &Signing, ledgers: &Ledgers, client: &Client, out: Output) -> Result<()> {
    let (mut plan, governor) = signing.open(&ledgers.genesis)?;
    let mut outcomes = Vec::new();
    for source in ledgers.genesis.ledger_ids().filter(|source| *source != governor.ledger) {
        let lane = Lane { source, destination: governor.ledger };
        outcomes.push(one(lane, &mut plan, &governor, signing, ledgers, client).await?);
    }
    let text = Vec::from_iter(outcomes.iter().map(Outcome::to_string)).join("\n");
    let in_effect = outcomes.iter().all(|outcome| matches!(outcome.stage, Stage::Adopted));
    out.result(&json!({ "lanes": outcomes, "in_effect": in_effect }), text)
}

async fn one(
    lane: Lane,
    plan: &mut Plan,
    governor: &Governor,
    signing: &Signing,
    ledgers: &Ledgers,
    client: &Client,
) -> Result<Outcome> {
    let unsigned = |stage| Ok(Outcome { lane, stage, report: None });
    let mut adoption = match ledgers.roster(lane.source).await.map(|it| plan.decree_in(&it)) {
        Err(error) => return unsigned(Stage::Unanswered { why: error.to_string() }),
        Ok(None) => return unsigned(Stage::Undecreed),
        Ok(Some(decree)) => Adoption::new(lane.destination, decree, Vec::new()),
    };
    // The lane's epoch may be a forger's choice. But a ledger that has adopted a decree says so
    // before it looks for signatures.
    let question = Submission::Adoption(adoption.clone());
    if ledgers.submit(lane.destination, question).await == Relayed::Redundant {
        return unsigned(Stage::Adopted);
    }
    let examination = client.examine(lane).await?;
    adoption.displaced = examination.displaced();
    adoption.approvals = plan.sign(governor, adoption.digest());
    plan.save(&signing.plan)?;
    let (signed, needed) = (adoption.approvals.len(), governor.quorum);
    let stage = if signed < needed {
        Stage::Signed { signed, needed }
    } else {
        ledgers.insist(lane.destination, Submission::Adoption(adoption), signing.patience).await?;
        Stage::Adopted
    };
    Ok(Outcome { lane, stage, report: Some(Report::of(&examination)) })
}

impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Lane { source, destination } = self.lane;
        self.report.iter().try_for_each(|report| report.fmt(f))?;
        match &self.stage {
            Stage::Unanswered { why } => writeln!(f, "Nothing was signed about {why}"),
            Stage::Undecreed => {
                writeln!(f, "Ledger {source} has not decreed this plan. Come back when it has.")
            }
            Stage::Signed { signed, needed } => writeln!(
                f,
                "Adopting ledger {source}'s decree has {signed} of the {needed} signatures that it needs. \
                 Pass the plan on to another of ledger {destination}'s governors."
            ),
            Stage::Adopted => {
                writeln!(f, "Ledger {destination} has adopted ledger {source}'s decree.")
            }
        }
    }
}
