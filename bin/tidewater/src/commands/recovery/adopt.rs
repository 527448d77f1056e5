//! `tidewater recovery adopt`: signs, as one governor, the adoption of other ledgers' recoveries
//! (protocol.md, section 6).
//!
//! The signed bytes include the point at which the lane resumes, as this governor computed it. Two
//! governors' signatures therefore count together only if both saw the same state.

use std::fmt;

use anyhow::{Result, ensure};
use serde::Serialize;
use serde_json::json;
use tidewater_cli::Output;
use tidewater_connector::SubmitResult;
use tidewater_ledger_client::Client;
use tidewater_protocol::{Adoption, Lane, LedgerId, Resumption, Submission};

use super::plan::Plan;
use super::report::Report;
use super::{REPEAT_ADVICE, SigningArgs};
use crate::governance::GovernanceClient;
use crate::names;

#[derive(Serialize)]
struct Outcome {
    lane: Lane,
    #[serde(flatten)]
    stage: Stage,
    report: Option<Report>,
    /// The count of sequence numbers past the end of the source's lane that reopen without their
    /// leaves, because those were pruned.
    unlisted: u64,
}

#[derive(Serialize)]
#[serde(tag = "stage", rename_all = "lowercase")]
enum Stage {
    Unanswered { why: String },
    Unrecovered,
    Signed { signed: usize, needed: usize },
    Adopted,
}

pub async fn run(
    signing: &SigningArgs,
    from: &[LedgerId],
    governance: &GovernanceClient,
    client: &Client,
    out: Output,
) -> Result<()> {
    let (mut plan, governor) = signing.open(&governance.genesis)?;
    let destination = governor.ledger;
    let (mut outcomes, mut open) = (Vec::new(), Vec::new());
    ensure!(
        from != [destination],
        "`--from` names the ledgers that were recovered, and not your own"
    );
    for &source in from.iter().filter(|source| **source != destination) {
        let lane = Lane { source, destination };
        match to_adopt(lane, &plan, governance, client).await {
            Ok(adoption) => open.push(adoption),
            Err(stage) => outcomes.push(Outcome { lane, stage, report: None, unlisted: 0 }),
        }
    }
    let sources = Vec::from_iter(open.iter().map(|adoption| adoption.proof.recovery.source));
    let examinations =
        if open.is_empty() { Vec::new() } else { client.diff_lanes(destination, &sources).await? };
    for (mut adoption, examination) in open.into_iter().zip(examinations) {
        let sent = adoption.proof.signed_header.header.lane_head(destination);
        let pages = client.resumption(&examination, sent).await?;
        adoption.resumption = pages[0].clone();
        let unlisted = adoption.resumption.list_from.0 - adoption.resumption.from.size;
        adoption.approvals = plan.sign(&governor, adoption.digest());
        plan.save(&signing.plan)?;
        let (signed, needed) = (adoption.approvals.len(), governor.quorum);
        let stage = if signed < needed {
            Stage::Signed { signed, needed }
        } else {
            for resumption in pages {
                let page = Submission::Adoption(Adoption { resumption, ..adoption.clone() });
                let submitted =
                    governance.submit_until_executed(destination, page, signing.wait).await;
                submitted.map_err(|error| error.advising(|| REPEAT_ADVICE.into()))?;
            }
            Stage::Adopted
        };
        outcomes.push(Outcome {
            lane: examination.lane,
            stage,
            report: Some(Report::of(&examination)),
            unlisted,
        });
    }
    outcomes.sort_by_key(|outcome| outcome.lane);
    let text = Vec::from_iter(outcomes.iter().map(Outcome::to_string)).join("\n");
    let in_effect = outcomes.iter().all(|outcome| matches!(outcome.stage, Stage::Adopted));
    out.result(&json!({ "lanes": outcomes, "in_effect": in_effect }), text)
}

/// Returns the unsigned adoption that `lane` needs, or the reason why there is nothing to sign.
async fn to_adopt(
    lane: Lane,
    plan: &Plan,
    governance: &GovernanceClient,
    client: &Client,
) -> Result<Adoption, Stage> {
    let history = governance.history(lane.source).await;
    let history = history.map_err(|error| Stage::Unanswered { why: error.to_string() })?;
    let Some(proof) = plan.recovery_in(&history) else {
        // The history may come from stale replicas. Only a quorum can say that no later era began.
        let why = match client.newest(lane.source).await {
            Ok(newest) if newest.header().era <= history.era() => return Err(Stage::Unrecovered),
            Ok(_) => "its latest recovery could not be read yet".into(),
            Err(error) => error.to_string(),
        };
        let why = format!("ledger {}: {why}", names::ledger(lane.source));
        return Err(Stage::Unanswered { why });
    };
    let adoption = Adoption::new(lane.destination, proof.clone(), Resumption::default());
    // A ledger that has already adopted the recovery answers `Redundant` before it checks
    // signatures.
    match governance.submit(lane.destination, Submission::Adoption(adoption.clone())).await {
        SubmitResult::Redundant => Err(Stage::Adopted),
        _ => Ok(adoption),
    }
}

impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [source, destination] = [self.lane.source, self.lane.destination].map(names::ledger);
        self.report.iter().try_for_each(|report| report.fmt(f))?;
        if self.unlisted > 0 {
            writeln!(
                f,
                "Ledger {destination} has pruned what it applied under {} sequence numbers that now reopen. \
                 If ledger {source} sends one of those same messages again, it will be applied a second time.",
                self.unlisted
            )?;
        }
        match &self.stage {
            Stage::Unanswered { why } => writeln!(f, "Nothing was signed about {why}"),
            Stage::Unrecovered => {
                writeln!(
                    f,
                    "Ledger {source} has not begun this plan's era. Repeat this command when it has."
                )
            }
            Stage::Signed { signed, needed } => writeln!(
                f,
                "Adopting ledger {source}'s recovery has {signed} of the {needed} signatures that it needs. \
                 Pass the plan on to another of ledger {destination}'s governors."
            ),
            Stage::Adopted => {
                writeln!(f, "Ledger {destination} has adopted ledger {source}'s recovery.")
            }
        }
    }
}
