//! The flag that proposes to mark ledgers as gone, and the check that their peers have closed their lanes
//! (protocol.md, rule 8.1).

use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::join_all;
use tidewater_ledger_client::{Client, Error};
use tidewater_protocol::{Committee, LedgerId, Pause, Register, Rules, Status};
use tidewater_validator::ProposalFile;

use crate::connection::retry;
use crate::names;
use crate::sender::is_transient;

/// How long a ledger has to show the state of its lanes.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct GoneArgs {
    /// Mark these ledgers as gone, once all others have closed their lanes with them. Nobody then waits
    /// for them
    #[arg(long, value_name = "LEDGERS", num_args = 1.., conflicts_with = "rules")]
    gone: Vec<String>,
}

impl GoneArgs {
    /// Adds the marks to `proposal`. Fails while a remaining ledger may still deal with a marked one.
    pub async fn apply_to(
        &self,
        proposal: &mut ProposalFile,
        sitting: &Committee,
        register: &Register,
        client: &Client,
    ) -> Result<()> {
        if self.gone.is_empty() {
            return Ok(());
        }
        ensure!(
            sitting.rules() != Rules::ONE,
            "no ledger can leave under rules 1: switch the rules first"
        );
        let gone =
            self.gone.iter().map(|it| register.parse_ledger(it)).collect::<Result<Vec<_>, _>>()?;
        let staying = Vec::from_iter(
            register.ledger_ids().filter(|it| !gone.contains(it) && !sitting.is_gone(*it)),
        );
        ensure!(!staying.is_empty(), "no ledger would be left");
        let reasons = join_all(staying.into_iter().map(|it| objections(it, &gone, client))).await;
        let reasons =
            String::from_iter(reasons.into_iter().flatten().map(|it| format!("\n- {it}")));
        ensure!(
            reasons.is_empty(),
            "some lanes may still be in use, so nothing was written:{reasons}"
        );
        gone.into_iter().for_each(|it| proposal.edit_standing(it, |it| it.status = Status::Gone));
        Ok(())
    }
}

/// A sentence for each of the `gone` ledgers with which `ledger` has lanes that it has opened and not closed.
async fn objections(ledger: LedgerId, gone: &[LedgerId], client: &Client) -> Vec<String> {
    let name = names::ledger(ledger);
    let read =
        async || Ok::<_, Error>((client.newest(ledger).await?, client.inbound(ledger).await?));
    let Ok((header, inbound)) = retry(ANSWER_TIMEOUT, is_transient, read).await else {
        return vec![format!("Ledger {name} does not show whether it has closed its lanes.")];
    };
    let in_use = inbound.iter().filter(|lane| {
        let is_unused = lane.paused == Some(Pause::Governors)
            && (lane.cursor.0, header.header().lane_head(lane.source).size) == (0, 0);
        gone.contains(&lane.source) && !lane.is_closed() && !is_unused
    });
    let objection = |peer| {
        format!(
            "Ledger {name} has not closed its lanes with {peer}. If {peer} is dead, the governors of {name} run `tidewater limits close {peer}/{name}`."
        )
    };
    in_use.map(|it| objection(names::ledger(it.source))).collect()
}

/// A paragraph for each ledger that `proposal` marks as gone.
pub fn describe(proposal: &ProposalFile, sitting: &Committee) -> String {
    let marked = proposal
        .standings
        .iter()
        .filter(|(ledger, it)| it.status == Status::Gone && !sitting.is_gone(*ledger));
    let paragraph =
        |name| format!("Ledger {name} is marked as gone, and nobody waits for it any longer.\n\n");
    marked.map(|(ledger, _)| paragraph(names::ledger(*ledger))).collect()
}
