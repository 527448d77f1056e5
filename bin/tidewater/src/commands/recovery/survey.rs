//! Checks a plan against the committees that the ledgers hold.
//!
//! A folder knows only the chain from its own trust anchor, and anybody can write a plan. So either
//! may name a committee that a recovery has replaced, whose keys could then forge. Any one ledger may
//! be captured, restored or silent, so governors can override every objection.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::join_all;
use tidewater_aggregator::{CommitteeChain, CommitteeHistory};
use tidewater_gateway::Observer;
use tidewater_ledger_client::Client;
use tidewater_protocol::{Checkpoint, Committee, Digest, Epoch, Era, LedgerId};

use crate::connection::retry;
use crate::governance::GovernanceClient;
use crate::names;
use crate::table::comma_separated;

/// How long a ledger that does not answer is asked again.
pub const SILENCE_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(clap::Args, Clone, Copy)]
pub struct OverrideArg {
    // Keeps one captured, restored or silent ledger from blocking a recovery. The gain was not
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

/// How a ledger has shown its newest header.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Standing {
    Running,
    /// It has lost the block of that header.
    Lost,
    /// It waits for a lost ledger as its witness, and holds no evidence.
    AwaitsRecovery,
}

/// What one ledger's newest header says.
pub struct Holding {
    pub ledger: LedgerId,
    pub era: Era,
    pub standing: Standing,
    pub epoch: Epoch,
    pub committee: Digest,
}

/// The folder's chain of committees, and what the ledgers hold.
pub struct Survey {
    pub chain: CommitteeChain,
    /// The ledgers that answered.
    pub holdings: Vec<Holding>,
    histories: Vec<Option<CommitteeHistory>>,
}

impl Survey {
    /// Asks each ledger until it answers, or `timeout` has passed.
    pub async fn take(
        governance: &GovernanceClient,
        client: &Client,
        timeout: Duration,
    ) -> Result<Self> {
        let observer = Observer::new(&governance.network, &governance.dialer);
        let holding = async |ledger| {
            let ask = async || {
                if let Ok(newest) = client.newest(ledger).await {
                    return Ok(Holding::of(&newest.header().checkpoint(), Standing::Running));
                }
                if let Some(lost) = governance.lost_header(ledger, &observer).await {
                    return Ok(Holding::of(&lost.checkpoint(), Standing::Lost));
                }
                let waiting = observer.awaiting_recovery(ledger).await;
                waiting.map(|it| Holding::of(&it, Standing::AwaitsRecovery)).ok_or(())
            };
            retry(timeout, |()| true, ask).await.ok()
        };
        // The headers are read first, so that the chain is at least as new as they are.
        let holdings = join_all(governance.genesis.ledger_ids().map(holding)).await;
        let histories = governance.histories().await;
        let holdings = holdings.into_iter().flatten().collect();
        Ok(Self { chain: governance.chain().await?, holdings, histories })
    }

    /// The committee that `ledger` has, or else the one that most others have, or else the chain's.
    pub fn sitting(&self, ledger: Option<LedgerId>) -> Committee {
        let all = Vec::from_iter(self.histories.iter().flatten().cloned());
        let own = all.iter().find(|it| Some(it.source()) == ledger);
        let history = own.or_else(|| CommitteeHistory::majority_view(&all));
        history.map_or(self.chain.current(), CommitteeHistory::current).clone()
    }

    /// The reasons not to trust `committee` in `epoch`.
    pub fn objections(&self, epoch: Epoch, committee: &Committee) -> Vec<String> {
        let (chain, mut objections) = (&self.chain, Vec::new());
        let holds_it = |it: &Holding| (it.epoch, it.committee) == (epoch, committee.digest());
        for it in self.holdings.iter().filter(|it| !holds_it(it)) {
            // A ledger below the trust anchor has yet to be recovered to it.
            if it.epoch >= chain.anchor().epoch && !chain.contains(it.epoch, it.committee) {
                objections.push(format!(
                    "Ledger {} has committee {:.16}, of epoch {}, which this folder does not know. Only if most ledgers were recovered to it, run `tidewater recovery trust` with that recovery's plan, and write a new plan.",
                    names::ledger(it.ledger), it.committee, it.epoch
                ));
            }
        }
        let answered = |ledger: &LedgerId| self.holdings.iter().any(|it| it.ledger == *ledger);
        let silent = Vec::from_iter(chain.genesis().ledger_ids().filter(|it| !answered(it)));
        if self.holdings.len() < 2 && !silent.is_empty() {
            let silent = comma_separated(silent.into_iter().map(names::ledger));
            objections.push(format!(
                "Too few ledgers answer to confirm the committee: ledger {silent} does not."
            ));
        }

        let is_common = |test: &dyn Fn(&Holding) -> bool| {
            2 * self.holdings.iter().filter(|it| test(it)).count() > self.holdings.len()
        };
        let is_rival = epoch == chain.epoch() && committee != chain.current();
        if epoch < chain.epoch() || (is_rival && !is_common(&holds_it)) {
            objections.push(format!(
                "The committee of epoch {epoch} is out of date: the network has another, of epoch {}.",
                chain.epoch()
            ));
        }
        // After `recovery trust`, the chain only repeats the plan.
        let is_anchor = chain.changes().is_empty() && committee == chain.current();
        // No minority of the ledgers vouches for an epoch.
        let epochs = self.holdings.iter().map(|it| it.epoch);
        let reached = epochs.filter(|epoch| is_common(&|it| it.epoch >= *epoch));
        let reached = reached.chain((!is_anchor).then(|| chain.epoch())).max().unwrap_or_default();
        if epoch > reached.next() {
            objections.push(format!(
                "Epoch {epoch} skips some: the network has reached epoch {reached}."
            ));
        }
        let has_entries = |it: &Committee| it.added().check_extends(committee.added()).is_ok();
        let holds_entries = |it: &Holding| {
            let history = self.histories.get(it.ledger.index()).and_then(Option::as_ref);
            holds_it(it) || history.is_some_and(|history| has_entries(history.current()))
        };
        let is_admitted = committee.added().is_empty()
            || (!is_anchor && has_entries(chain.current()))
            || is_common(&holds_entries);
        if !is_admitted {
            objections.push("It has a ledger or an asset that the validators are not known to have admitted. An entry can be replaced, but never removed.".into());
        }
        objections
    }
}

impl Holding {
    fn of(newest: &Checkpoint, standing: Standing) -> Self {
        let (epoch, committee) = match newest.next {
            Some(next) => (newest.epoch.next(), next),
            None => (newest.epoch, newest.committee),
        };
        Self { ledger: newest.source, era: newest.era, standing, epoch, committee }
    }
}
