//! `tidewater recovery reconcile --without`: signs, as one governor of a restored ledger, that transfers
//! go on before a silent ledger's records are read (protocol.md, section 6, "After a restore").

use std::fmt::Write;

use anyhow::{Context, Result};
use serde_json::json;
use tidewater_cli::Output;
use tidewater_ledger_client::Client;
use tidewater_ledger_state::Loss;
use tidewater_protocol::{Lane, LedgerId, Reconciliation, ReconciliationPage, Submission};

use super::plan::{Governor, Plan};
use super::{REPEAT_ADVICE, SigningArgs};
use crate::connection::retry;
use crate::consent::ask_to_sign;
use crate::governance::GovernanceClient;
use crate::names;
use crate::sender::is_transient;

pub async fn run(
    signing: &SigningArgs,
    without: &[LedgerId],
    governance: &GovernanceClient,
    client: &Client,
    out: Output,
) -> Result<()> {
    let (mut plan, governor) = signing.open(&governance.genesis)?;
    let (ledger, name) = (governor.ledger, names::ledger(governor.ledger));
    let lanes = retry(signing.wait.timeout, is_transient, async || client.limits(ledger).await);
    let lanes = lanes.await.with_context(|| format!("cannot read ledger {name}"))?;
    let (mut outcomes, mut text, mut in_effect) = (Vec::new(), String::new(), true);
    for summary in lanes.iter().filter(|it| it.source != ledger && without.contains(&it.source)) {
        let other = names::ledger(summary.source);
        let Some(loss) = summary.loss else {
            writeln!(text, "Nothing waits for a reconciliation with ledger {other}.")?;
            continue;
        };
        let risk = format!(
            "Ledger {name}'s transfers will no longer wait for its reconciliation with ledger {other}. \
             An account can then spend again what its lost blocks paid there, and the later debit takes only what the account still has or receives.\n"
        );
        ask_to_sign(&risk, out)?;
        let lane = Lane { source: summary.source, destination: ledger };
        let mut order = Reconciliation::deferral(lane, loss.new_era);
        order.approvals = plan.sign(&governor, order.digest(governance.genesis.network));
        plan.save(&signing.plan)?;
        let (signed, needed) = (order.approvals.len(), governor.quorum);
        outcomes.push(json!({ "lane": lane, "signed": signed, "needed": needed }));
        if signed < needed {
            in_effect = false;
            writeln!(
                text,
                "Going on without ledger {other} has {signed} of the {needed} signatures that it needs. \
                 Pass the plan on to another of ledger {name}'s governors."
            )?;
            continue;
        }
        submit(order, signing, governance).await?;
        writeln!(
            text,
            "Ledger {name} goes on without ledger {other}. The lanes between them still wait for their reconciliation."
        )?;
    }
    out.result(&json!({ "lanes": outcomes, "in_effect": in_effect }), text)
}

/// Returns whether a quorum has signed the deferral of `lane` in `plan`. No ledger shows its
/// deferrals, so this submits that order again, to be sure that it is in effect.
pub async fn confirm(
    lane: Lane,
    loss: Loss,
    plan: &Plan,
    governor: &Governor,
    signing: &SigningArgs,
    governance: &GovernanceClient,
) -> Result<bool> {
    let mut order = Reconciliation::deferral(lane, loss.new_era);
    order.approvals = plan.approvals(governor, order.digest(governance.genesis.network));
    if order.approvals.len() < governor.quorum {
        return Ok(false);
    }
    submit(order, signing, governance).await.map(|()| true)
}

async fn submit(
    order: Reconciliation,
    signing: &SigningArgs,
    governance: &GovernanceClient,
) -> Result<()> {
    let ledger = order.lane.destination;
    let order = Submission::Reconciliation { order, index: 0, page: ReconciliationPage::default() };
    let submitted = governance.submit_until_executed(ledger, order, signing.wait).await;
    submitted.map_err(|error| error.advising(|| REPEAT_ADVICE.into()))?;
    Ok(())
}
