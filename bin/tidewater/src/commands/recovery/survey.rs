//! Asks the ledgers which committees they hold, and lets a governor override the objections to a plan.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::join_all;
use tidewater_governance::{Holding, Survey};
use tidewater_ledger_client::Client;

use crate::connection::retry;
use crate::governance::GovernanceClient;

/// How long a ledger that does not answer is asked again.
pub const SILENCE_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(clap::Args, Clone, Copy)]
pub struct OverrideArg {
    // Keeps one captured or silent ledger from blocking a recovery. The gain was not
    // measured. It is off because the same objections stop a plan that would bring back a replaced
    // committee, or pay twice. Turn it on when you know the cause of each objection that is shown.
    // See journal/bugs/bug-governors-2.md.
    /// Go on although a ledger disagrees with the plan, or cannot be read
    #[arg(long = "override")]
    pub is_given: bool,
}

impl OverrideArg {
    /// Fails if there are `objections`, unless they are overridden. Returns them as text to show.
    pub fn allow(self, objections: &[String]) -> Result<String> {
        let text = String::from_iter(objections.iter().map(|it| format!("- {it}\n")));
        ensure!(
            self.is_given || objections.is_empty(),
            "nothing was signed or written, because:\n{text}If you know why, and the plan's members are the right ones, add --override"
        );
        Ok(if text.is_empty() { text } else { format!("Overridden:\n{text}") })
    }
}

/// Asks each ledger until it answers, or `timeout` has passed.
pub async fn take(
    governance: &GovernanceClient,
    client: &Client,
    timeout: Duration,
) -> Result<Survey> {
    let holding = async |ledger| {
        let ask = async || client.newest(ledger).await;
        let timeout = if governance.network.is_gone(ledger) { Duration::ZERO } else { timeout };
        let newest = retry(timeout, |_| true, ask).await.ok()?;
        Some(Holding::of(&newest.header().checkpoint()))
    };
    // The headers are read first, so that the chain is at least as new as they are.
    let holdings = join_all(governance.genesis.ledger_ids().map(holding)).await;
    let histories = governance.histories().await;
    let holdings = holdings.into_iter().flatten().collect();
    Ok(Survey { chain: governance.chain().await?, holdings, histories })
}
