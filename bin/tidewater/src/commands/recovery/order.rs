//! `tidewater recovery order`: signs, as one governor, the order that starts a new era on its
//! ledger (protocol.md, section 6).

use anyhow::{Context, Result, bail, ensure};
use serde_json::json;
use tidewater_cli::Output;
use tidewater_gateway::Observer;
use tidewater_governance::{EraState, RecoveryOutcome, Standing};
use tidewater_ledger_client::Client;
use tidewater_protocol::{Abandonment, Recovery, Submission};

use super::survey::{self, SILENCE_TIMEOUT};
use super::{REPEAT_ADVICE, SigningArgs, entries, jumped};
use crate::connection::retry;
use crate::consent::ask_to_sign;
use crate::governance::GovernanceClient;
use crate::names;
use crate::network_dir::NetworkDirArg;

/// How far the clock of a plan's author may be ahead of a governor's.
const CLOCK_SLACK_MS: u64 = 60_000;

pub async fn run(
    signing: &SigningArgs,
    governance: &GovernanceClient,
    client: &Client,
    dir_arg: &NetworkDirArg,
    out: Output,
) -> Result<()> {
    let (file, genesis) = (&signing.plan, &governance.genesis);
    let (mut plan, governor) = signing.open(genesis)?;
    let (source, (committee, addresses)) = (governor.ledger, plan.committee(&governance.genesis)?);
    let name = names::ledger(source);

    let running = async || {
        let history = governance.history(source).await?;
        let scheduled = client.scheduled_recovery(source).await?;
        // The history may come from stale replicas, and an era must not look as if it skipped one.
        let newest = client.newest(source).await.map_or(history.era(), |it| it.header().era);
        anyhow::Ok(EraState::running(newest.max(history.era()), scheduled))
    };
    let observer = Observer::new(&governance.network, &governance.dialer);
    let state = async || match running().await {
        Ok(state) => Ok(state),
        Err(error) => {
            governance.lost_header(source, &observer).await.map(EraState::after_loss).ok_or(error)
        }
    };
    let state = retry(SILENCE_TIMEOUT.min(signing.wait.timeout), |_| true, state).await?;
    let (era, epoch) = (plan.fix_era(source, state.next_era()), plan.epoch);
    let mut recovery = Recovery::new(source, era, epoch, committee, addresses);
    recovery.jumped = plan.jumped()?;
    let (mut text, lost_height) = (String::new(), state.lost.as_ref().map(|it| it.lost_height()));
    if state.needs_signing(&recovery, plan.abandons.contains(&source), &name)? {
        let lost = state.lost;
        // recovery.md: the plan's signatures consent to no loss of blocks that were made after it.
        ensure!(
            lost.as_ref().map(|it| it.checkpoint().time_ms) <= plan.abandons_until_ms,
            "ledger {name} has lost blocks that were made after this plan, so nothing was signed. Start a replica that still has them. If none has, propose a new plan"
        );
        let survey = survey::take(governance, client, SILENCE_TIMEOUT).await?;
        let mut objections = survey.objections(epoch, &recovery.committee, &names::register());
        objections.extend(jumped::objection(&recovery.jumped, &survey, governance).await);
        // A time in the future would let this signature abandon the blocks of a later loss.
        let losses = survey.holdings.iter().filter(|it| it.standing == Standing::Lost);
        let now_ms = std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        let latest_ms = losses.map(|it| it.time_ms).fold(now_ms, Ord::max);
        if lost.is_some() && plan.abandons_until_ms > Some(latest_ms.saturating_add(CLOCK_SLACK_MS))
        {
            objections.push("The plan's `abandons_until_ms` is in the future, so your signature could abandon blocks that are yet to be made.".into());
        }
        let overridden = signing.overriding.allow(&objections)?;
        let mut contents = plan.describe(Some(&survey.sitting(Some(source))), genesis)?;
        // A ledger that has lost blocks shows only a header of the lost history.
        if lost.is_none() {
            contents += &match entries::held_by(source, &survey, governance).await {
                Ok(held) => {
                    entries::describe_replaced(source, &held, &genesis.added(&recovery.committee))?
                }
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
            let until_ms = plan.abandons_until_ms;
            let digest = Abandonment::digest(&recovery, until_ms, genesis.network);
            Abandonment { proof, approvals: plan.sign(&governor, digest), until_ms }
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
        let revision = governance.genesis.ring.number(source);
        let order =
            Submission::Recovery { recovery: Recovery { revision, ..recovery.clone() }, lost };
        let submitted = governance.submit_until_executed(source, order, signing.wait).await;
        submitted.map_err(|error| error.advising(|| REPEAT_ADVICE.into()))?;
    }

    let outcome = async || outcome(&recovery, governance, client).await;
    let outcome = retry(signing.wait.timeout, |_| true, outcome).await;
    let due_ms = match outcome
        .with_context(|| format!("cannot tell how the order ends. {REPEAT_ADVICE}"))?
    {
        RecoveryOutcome::Pending { due_ms } => Some(due_ms),
        RecoveryOutcome::InEffect => None,
        RecoveryOutcome::Replaced => {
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

/// An error means that the ledger's answers do not tell yet.
async fn outcome(
    order: &Recovery,
    governance: &GovernanceClient,
    client: &Client,
) -> Result<RecoveryOutcome> {
    let source = order.source;
    let (scheduled, newest) =
        (client.scheduled_recovery(source).await?, client.newest(source).await?);
    let history = match RecoveryOutcome::needs_recovery(order, newest.header()) {
        true => Some(governance.history(source).await?),
        false => None,
    };
    let shown = history.as_ref().and_then(|it| it.recovery()).map(|it| &it.recovery);
    RecoveryOutcome::of(order, newest.header(), scheduled, shown, &names::ledger(source))
}
