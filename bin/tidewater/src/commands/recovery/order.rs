//! `tidewater recovery order`: signs, as one governor, the order that starts a new era on its
//! ledger (protocol.md, section 6).

use anyhow::{Result, ensure};
use serde_json::json;
use tidewater_cli::Output;
use tidewater_gateway::Observer;
use tidewater_ledger_client::Client;
use tidewater_ledger_state::ScheduledRecovery;
use tidewater_protocol::{Recovery, Submission};

use super::{REPEAT_ADVICE, SigningArgs};
use crate::committee_change::CommitteeDiff;
use crate::connection::retry;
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
    committee.check_size(genesis.min_committee)?;

    // A ledger that has lost blocks serves only the signed header that proves the loss. With that
    // proof, the recovery takes effect without the delay.
    let (current, scheduled, lost, mut text) = match governance.history(source).await {
        Ok(history) => {
            let change = CommitteeDiff::between(&history.current_validators(), &plan.members);
            (history.era(), client.scheduled_recovery(source).await?, None, format!("{change}\n"))
        }
        Err(error) => {
            let lost =
                Observer::new(&governance.network, &governance.dialer).lost_header(source).await;
            let lost = lost.ok_or(error)?.proof().clone();
            let text = format!(
                "Ledger {name} has lost its blocks up to height {}. This recovery abandons them permanently.\n",
                lost.header.height
            );
            (lost.header.era, None, Some(lost), text)
        }
    };
    let era = plan.era(source, scheduled.map_or(current, |it| it.era).next());
    let (epoch, approvals) = (plan.epoch, Vec::new());
    let mut recovery = Recovery { source, era, epoch, committee, addresses, approvals };
    if current >= era {
        ensure!(lost.is_none(), "ledger {name} has used this plan's era: propose a new plan");
        text.clear();
    } else {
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
        let order = Submission::Recovery { recovery: recovery.clone(), lost };
        let submitted = governance.submit_until_executed(source, order, signing.wait).await;
        submitted.map_err(|error| error.advising(|| REPEAT_ADVICE.into()))?;
    }

    let outcome = async || due_ms(&recovery, client).await;
    let due_ms = retry(signing.wait.timeout, |_| true, outcome).await?;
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

/// The time at which an accepted recovery takes effect, or `None` if it already has.
async fn due_ms(recovery: &Recovery, client: &Client) -> Result<Option<u64>> {
    let Recovery { source, era, .. } = *recovery;
    let is_ours =
        |it: &ScheduledRecovery| (it.era, it.committee) == (era, recovery.committee.digest());
    if let Some(scheduled) = client.scheduled_recovery(source).await?.filter(is_ours) {
        return Ok(Some(scheduled.due_ms));
    }
    let (name, current) = (names::ledger(source), client.tip(source).await?.header().era);
    ensure!(
        current == era,
        "ledger {name} is in era {current}: another order has replaced this one"
    );
    Ok(None)
}
