//! `tidewater recovery adopt`: signs, as one governor, the adoption of other ledgers' recoveries
//! (protocol.md, section 6).
//!
//! The signed bytes include the point at which the lane resumes, as this governor computed it. Two
//! governors' signatures therefore count together only if both saw the same state.

use std::{collections::BTreeSet, fmt, process::ExitCode};

use anyhow::{Result, ensure};
use serde::Serialize;
use serde_json::json;
use tidewater_aggregator::CommitteeHistory;
use tidewater_cli::Output;
use tidewater_connector::SubmitResult;
use tidewater_governance::recovery_to_adopt;
use tidewater_ledger_client::Client;
use tidewater_protocol::{
    Adoption, Committee, Genesis, Lane, LedgerId, Recovery, Resumption, Submission,
};

use super::plan::Plan;
use super::report::Report;
use super::survey::{self, SILENCE_TIMEOUT};
use super::{REPEAT_ADVICE, SigningArgs};
use crate::connection::{retry, while_answering};
use crate::consent::ask_to_sign;
use crate::governance::GovernanceClient;
use crate::names;
use crate::sender::is_transient;
use crate::table::comma_separated;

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
    Unanswered {
        why: String,
    },
    Unrecovered,
    /// The source's last recovery is adopted, but is older than the plan.
    #[serde(rename = "adopted_earlier")]
    AdoptedEarlier,
    Signed {
        signed: usize,
        needed: usize,
    },
    Adopted,
}

pub async fn run(
    signing: &SigningArgs,
    from: &[LedgerId],
    governance: &GovernanceClient,
    client: &Client,
    out: Output,
) -> Result<ExitCode> {
    let (mut plan, governor) = signing.open(&governance.genesis)?;
    let (destination, timeout) = (governor.ledger, signing.wait.timeout);
    let (committee, _) = plan.committee(&governance.genesis)?;
    let (mut outcomes, mut open) = (Vec::new(), Vec::new());
    ensure!(
        from != [destination],
        "`--from` names the ledgers that were recovered, and not your own"
    );
    for &source in from.iter().filter(|source| **source != destination) {
        let lane = Lane { source, destination };
        match to_adopt(lane, &plan, &committee, governance, client).await {
            Ok(adoption) => open.push(adoption),
            Err(stage) => outcomes.push(Outcome { lane, stage, report: None, unlisted: 0 }),
        }
    }
    let sources = Vec::from_iter(open.iter().map(|(_, history)| history.source()));
    // The first question also shows the plan.
    let mut contents = String::new();
    if !open.is_empty() {
        let survey = survey::take(governance, client, SILENCE_TIMEOUT).await?;
        let objections = open.iter().flat_map(|(adoption, history)| {
            let mut objections =
                survey.objections(history.epoch(), history.current(), &names::register());
            objections.extend(other_members(
                &adoption.proof.recovery,
                &committee,
                &governance.genesis,
            ));
            objections
        });
        let overridden =
            signing.overriding.allow(&Vec::from_iter(BTreeSet::from_iter(objections)))?;
        contents = plan.describe(Some(&survey.sitting(Some(destination))), &governance.genesis)?
            + &overridden;
    }
    let examinations = if open.is_empty() {
        Vec::new()
    } else {
        let diffs = async || client.diff_lanes(destination, &sources).await;
        while_answering(client, destination, timeout, retry(timeout, is_transient, diffs)).await?
    };
    for ((mut adoption, _), examination) in open.into_iter().zip(examinations) {
        let began = &adoption.proof.signed_header.header;
        let pages = async || client.resumption(&examination, began).await;
        let pages = retry(timeout, is_transient, pages).await?;
        adoption.resumption = pages[0].clone();
        let unlisted = adoption.resumption.list_from.0 - adoption.resumption.from.size;
        let report = Report::of(&examination);
        ask_to_sign(
            &(std::mem::take(&mut contents) + &describe(&adoption, &report, unlisted)),
            out,
        )?;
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
        outcomes.push(Outcome { lane: examination.lane, stage, report: Some(report), unlisted });
    }
    outcomes.sort_by_key(|outcome| outcome.lane);
    let lines = Vec::from_iter(outcomes.iter().map(Outcome::to_string));
    let in_effect = outcomes.iter().all(|outcome| matches!(outcome.stage, Stage::Adopted));
    out.result(&json!({ "lanes": outcomes, "in_effect": in_effect }), lines.join("\n"))?;
    let needs_repeat =
        |it: &Outcome| matches!(it.stage, Stage::Unanswered { .. } | Stage::Unrecovered);
    Ok(ExitCode::from(u8::from(outcomes.iter().any(needs_repeat))))
}

/// An objection unless `recovery` has the members of the plan's `committee`. An adoption trusts the
/// committee that began the era, whatever it has handed over to since.
fn other_members(recovery: &Recovery, committee: &Committee, genesis: &Genesis) -> Option<String> {
    let members = recovery.committee.members();
    (members != committee.members()).then(|| {
        format!(
            "Ledger {} began era {} with other members than the plan's, and your ledger would trust those until it has followed their handover: {}.",
            names::ledger(recovery.source),
            recovery.era,
            comma_separated(members.iter().map(|it| genesis.name_of(&it.key))),
        )
    })
}

/// All that an adoption's signature covers, and what the lane's examination found.
fn describe(adoption: &Adoption, report: &Report, unlisted: u64) -> String {
    let Recovery { source, era, epoch, ref committee, .. } = adoption.proof.recovery;
    let [source, destination] = [source, adoption.destination].map(names::ledger);
    let mut text = format!(
        "{report}Ledger {source} began era {era} with committee {:.16}, of epoch {epoch}. Its lane to ledger {destination} resumes at message {}.\n",
        committee.digest(),
        adoption.resumption.from.size
    );
    if unlisted > 0 {
        text += &format!(
            "Ledger {destination} has pruned what it applied under {unlisted} sequence numbers that now reopen. \
             If ledger {source} sends one of those same messages again, it will be applied a second time."
        );
    }
    text
}

/// Returns the unsigned adoption that `lane` needs with its source's history, or the reason why
/// there is nothing to sign. `committee` is the plan's.
async fn to_adopt(
    lane: Lane,
    plan: &Plan,
    committee: &Committee,
    governance: &GovernanceClient,
    client: &Client,
) -> Result<(Adoption, CommitteeHistory), Stage> {
    let (source, name) = (lane.source, names::ledger(lane.source));
    let unanswered = |why: String| Stage::Unanswered { why: format!("ledger {name}: {why}") };
    let history = governance.history(source).await;
    let history = history.map_err(|error| Stage::Unanswered { why: error.to_string() })?;
    let scheduled =
        client.scheduled_recovery(source).await.map_err(|it| unanswered(it.to_string()))?;
    // The history may come from stale replicas. Only a quorum can say that no later era began.
    let newest = client.newest(source).await.map_err(|it| unanswered(it.to_string()))?;
    if newest.header().era > history.era() {
        return Err(unanswered("its latest recovery could not be read yet".into()));
    }
    let planned = (plan.era(source), plan.epoch, committee);
    let proof = recovery_to_adopt(&history, scheduled, planned).ok_or(Stage::Unrecovered)?;
    let adoption = Adoption::new(lane.destination, proof.clone(), Resumption::default());
    // A ledger that has already adopted the recovery answers `Redundant` before it checks
    // signatures.
    match governance.submit(lane.destination, Submission::Adoption(adoption.clone())).await {
        SubmitResult::Redundant if plan.postdates(source, history.era()) => {
            Err(Stage::AdoptedEarlier)
        }
        SubmitResult::Redundant => Err(Stage::Adopted),
        _ => Ok((adoption, history)),
    }
}

impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [source, destination] = [self.lane.source, self.lane.destination].map(names::ledger);
        match &self.stage {
            Stage::Unanswered { why } => writeln!(f, "Nothing was signed about {why}"),
            Stage::Unrecovered => {
                writeln!(
                    f,
                    "Ledger {source} has not begun this plan's era. Repeat this command when it has."
                )
            }
            Stage::AdoptedEarlier => writeln!(
                f,
                "Ledger {source} has begun no era since this plan was written, and its earlier recovery is adopted. Repeat this command if it begins one."
            ),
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
