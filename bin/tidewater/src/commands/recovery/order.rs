//! `tidewater recovery order`: signs, as one governor, the order that starts a new era on its
//! ledger (protocol.md, section 6).

use anyhow::{Context, Result, bail, ensure};
use serde_json::json;
use tidewater_cli::Output;
use tidewater_gateway::Observer;
use tidewater_ledger_client::Client;
use tidewater_ledger_state::ScheduledRecovery;
use tidewater_protocol::{Abandonment, Recovery, Submission};

use super::survey::{SILENCE_TIMEOUT, Survey};
use super::{REPEAT_ADVICE, SigningArgs, entries};
use crate::connection::retry;
use crate::consent::ask_to_sign;
use crate::governance::GovernanceClient;
use crate::names;
use crate::network_dir::NetworkDirArg;

pub async fn run(
    signing: &SigningArgs,
    governance: &GovernanceClient,
    client: &Client,
    dir_arg: &NetworkDirArg,
    out: Output,
) -> Result<()> {
    let (file, genesis) = (&signing.plan, &governance.genesis);
    let (mut plan, governor) = signing.open(genesis)?;
    let (source, (committee, addresses)) = (governor.ledger, plan.committee()?);
    let name = names::ledger(source);

    // A ledger that has lost blocks serves only the proof of the loss. With that
    // proof, the recovery takes effect without the delay.
    let (current, scheduled, lost) = match governance.history(source).await {
        Ok(history) => {
            let scheduled = client.scheduled_recovery(source).await?;
            // The history may come from stale replicas, and an era must not look as if it skipped one.
            let newest = client.newest(source).await.map_or(history.era(), |it| it.header().era);
            (newest.max(history.era()), scheduled, None)
        }
        Err(error) => {
            let observer = Observer::new(&governance.network, &governance.dialer);
            let lost = governance.lost_header(source, &observer).await;
            let lost = lost.ok_or(error)?;
            (lost.checkpoint().era, None, Some(lost))
        }
    };
    let next = scheduled.map_or(current, |it| it.era.max(current)).next();
    let (era, epoch, approvals) = (plan.fix_era(source, next), plan.epoch, Vec::new());
    // An era only rises, so one that skips could leave none for a later recovery.
    ensure!(
        era <= next,
        "the plan names era {era}, but ledger {name}'s next is {next}: propose a new plan"
    );
    let mut recovery = Recovery { source, era, epoch, committee, addresses, approvals };
    let (mut text, lost_height) = (String::new(), lost.as_ref().map(|it| it.lost_height()));
    if current >= era {
        ensure!(lost.is_none(), "ledger {name} has used this plan's era: propose a new plan");
    } else if scheduled.is_none_or(|it| it.era < era) {
        // So no repeat of an ordinary order abandons a block, and no plan is signed ahead of a loss.
        match (lost.is_some(), plan.abandons.contains(&source)) {
            (true, false) => bail!(
                "ledger {name} has lost final blocks since this plan was written, so nothing was signed. Start a replica that still has them. If none has, propose a new plan, which will abandon them"
            ),
            (false, true) => bail!(
                "the plan abandons blocks, but ledger {name} lacks none, so nothing was signed"
            ),
            _ => {}
        }
        let survey = Survey::take(governance, client, SILENCE_TIMEOUT).await?;
        let overridden =
            signing.overriding.allow(&survey.objections(epoch, &recovery.committee))?;
        let mut contents = plan.describe(Some(&survey.sitting(Some(source))), genesis)?;
        // A ledger that has lost blocks shows only a header of the lost history.
        if lost.is_none() {
            contents += &match entries::held_by(source, &survey, governance).await {
                Ok(held) => entries::describe_replaced(source, &held, &recovery.committee)?,
                Err(error) => signing
                    .overriding
                    .allow(&[format!("Cannot tell which entries it replaces: {error}.")])?,
            };
        }
        contents += &format!("{overridden}The order begins era {era} of ledger {name}.\n");
        contents.extend(lost.iter().map(|it| format!(
            "Ledger {name} has lost its blocks up to height {}, or beyond. This recovery abandons them permanently.",
            it.lost_height()
        )));
        ask_to_sign(&contents, out)?;
        recovery.approvals = plan.sign(&governor, recovery.digest(genesis.network));
        let lost = lost.map(|proof| {
            let approvals = plan.sign(&governor, Abandonment::digest(&recovery, genesis.network));
            Abandonment { proof, approvals }
        });
        plan.save(file)?;
        // A signature that was given before the loss does not consent to it.
        let approvals = lost.as_ref().map_or(&recovery.approvals, |it| &it.approvals);
        let (signed, needed) = (approvals.len().min(recovery.approvals.len()), governor.quorum);
        if signed < needed {
            text += &format!(
                "Ledger {name}'s recovery has {signed} of the {needed} signatures that it needs. Pass {} on to another of its governors.",
                file.display()
            );
            let result = json!({ "ledger": source, "signed": signed, "needed": needed, "in_effect": false, "abandons_up_to": lost_height });
            return out.result(&result, text);
        }
        let order = Submission::Recovery { recovery: recovery.clone(), lost };
        let submitted = governance.submit_until_executed(source, order, signing.wait).await;
        submitted.map_err(|error| error.advising(|| REPEAT_ADVICE.into()))?;
    }

    let outcome = async || outcome(&recovery, governance, client).await;
    let outcome = retry(signing.wait.timeout, |_| true, outcome).await;
    let due_ms = match outcome
        .with_context(|| format!("cannot tell how the order ends. {REPEAT_ADVICE}"))?
    {
        Outcome::Pending { due_ms } => Some(due_ms),
        Outcome::InEffect => None,
        Outcome::Replaced => {
            bail!("another order has replaced this one on ledger {name}: propose a new plan")
        }
    };
    text += &match due_ms {
        Some(due_ms) => format!(
            "The order is pending, and `tidewater health` shows when era {era} begins: at {due_ms} ms of Unix time, or as soon as evidence freezes ledger {name}. Then"
        ),
        None => format!("Ledger {name} has begun era {era}. Now"),
    };
    let adopt = dir_arg
        .suggest(&format!("recovery adopt {} --from {name} --key GOVERNOR_KEY", file.display()));
    text += &format!(
        " its messages wait until each other ledger's governors have adopted the recovery:\n  {adopt}"
    );
    if plan.abandons.contains(&source) {
        let reconcile =
            dir_arg.suggest(&format!("recovery reconcile {} --key GOVERNOR_KEY", file.display()));
        text += &format!(
            "\nIts lanes also wait until its own governors have signed what the other ledgers know of the lost blocks. Do that first, before they prune it:\n  {reconcile}"
        );
    }
    let in_effect = due_ms.is_none();
    out.result(
        &json!({ "ledger": source, "era": era, "in_effect": in_effect, "due_ms": due_ms, "abandons_up_to": lost_height }),
        text,
    )
}

/// What has become of an order whose era a ledger has accepted.
enum Outcome {
    Pending {
        due_ms: u64,
    },
    InEffect,
    /// Another order has taken its era, or a later one.
    Replaced,
}

/// An error means that the ledger's answers do not tell yet.
async fn outcome(
    order: &Recovery,
    governance: &GovernanceClient,
    client: &Client,
) -> Result<Outcome> {
    let Recovery { source, era, epoch, .. } = *order;
    let (ours, name) = ((era, epoch, order.committee.digest()), names::ledger(source));
    let (scheduled, newest) =
        (client.scheduled_recovery(source).await?, client.newest(source).await?);
    let header = newest.header();
    if header.era < era {
        let scheduled = scheduled.filter(|it| it.era >= era);
        let ScheduledRecovery { era, epoch, committee, due_ms } =
            scheduled.with_context(|| format!("ledger {name} does not show the order"))?;
        let is_ours = (era, epoch, committee) == ours;
        return Ok(if is_ours { Outcome::Pending { due_ms } } else { Outcome::Replaced });
    }
    let mut began = (header.era, header.epoch, header.committee);
    // The ledger may have handed over since, so only the recovery itself shows how its era began.
    if header.era == era && header.epoch > epoch {
        let history = governance.history(source).await?;
        let found = history.recovery().map(|it| &it.recovery).filter(|it| it.era >= era);
        let found = found.with_context(|| format!("ledger {name} does not show its recovery"))?;
        began = (found.era, found.epoch, found.committee.digest());
    }
    Ok(if began == ours { Outcome::InEffect } else { Outcome::Replaced })
}
