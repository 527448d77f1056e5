//! `tidewater recovery order`: signs, as one governor, the order that starts a new era on its
//! ledger (protocol.md, section 6).

use anyhow::{Context, Result, bail};
use serde_json::json;
use tidewater_cli::Output;
use tidewater_governance::{EraState, RecoveryOutcome};
use tidewater_ledger_client::Client;
use tidewater_protocol::{Recovery, Submission};

use super::survey::{self, SILENCE_TIMEOUT};
use super::{REPEAT_ADVICE, SigningArgs, entries, jumped};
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
    let (source, (committee, addresses)) = (governor.ledger, plan.committee(&governance.genesis)?);
    let name = names::ledger(source);

    let state = async || {
        let history = governance.history(source).await?;
        let scheduled = client.scheduled_recovery(source).await?;
        // The history may come from stale replicas, and an era must not look as if it skipped one.
        let newest = client.newest(source).await.map_or(history.era(), |it| it.header().era);
        anyhow::Ok(EraState::new(newest.max(history.era()), scheduled))
    };
    let state = retry(SILENCE_TIMEOUT.min(signing.wait.timeout), |_| true, state).await;
    let state = state.with_context(|| {
        format!(
            "nothing was signed, because only a running ledger can be recovered. `{}` shows what ledger {name} needs",
            dir_arg.suggest("health")
        )
    })?;
    let (era, epoch) = (plan.fix_era(source, state.next_era()), plan.epoch);
    let mut recovery = Recovery::new(source, era, epoch, committee, addresses);
    recovery.jumped = plan.jumped()?;
    let mut text = String::new();
    if state.needs_signing(era, &name)? {
        let survey = survey::take(governance, client, SILENCE_TIMEOUT).await?;
        let mut objections = survey.objections(epoch, &recovery.committee, &names::register());
        objections.extend(jumped::objection(&recovery.jumped, &survey, governance).await);
        let overridden = signing.overriding.allow(&objections)?;
        let mut contents = plan.describe(Some(&survey.sitting(Some(source))), genesis)?;
        contents += &match entries::held_by(source, &survey, governance).await {
            Ok(held) => {
                entries::describe_replaced(source, &held, &genesis.added(&recovery.committee))?
            }
            Err(error) => signing
                .overriding
                .allow(&[format!("Cannot tell which entries it replaces: {error}.")])?,
        };
        contents += &format!("{overridden}The order begins era {era} of ledger {name}.\n");
        ask_to_sign(&contents, out)?;
        recovery.approvals = plan.sign(&governor, recovery.digest(genesis.network));
        plan.save(file)?;
        let (signed, needed) = (recovery.approvals.len(), governor.quorum);
        if signed < needed {
            text += &format!(
                "Ledger {name}'s recovery has {signed} of the {needed} signatures that it needs. Pass {} on to another of its governors.",
                file.display()
            );
            let result =
                json!({ "ledger": source, "signed": signed, "needed": needed, "in_effect": false });
            return out.result(&result, text);
        }
        let revision = governance.genesis.ring.number(source);
        let order = Submission::Recovery {
            recovery: Recovery { revision, ..recovery.clone() },
            lost: None,
        };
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
    let in_effect = due_ms.is_none();
    out.result(
        &json!({ "ledger": source, "era": era, "in_effect": in_effect, "due_ms": due_ms }),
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
