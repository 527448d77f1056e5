//! The ledgers as those see them who answer for the committee: its history, and the orders
//! that change it.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use tidewater_client::stand_ins;
use tidewater_committee::{Roster, read_roster};
use tidewater_proof::{Committee, Epoch, Genesis, LedgerId, Submission};
use tidewater_wire::{Destination, Dialer, Network, Relayed, Source};
use tokio::time::{Instant, sleep};

use crate::online::{ASK_EVERY, IS_IT_UP, persist, seconds};

#[derive(clap::Args, Clone, Copy)]
pub struct Patience {
    /// How many seconds to wait for a ledger to take the order. Repeating the command is safe
    #[arg(long, value_name = "SECONDS", default_value = "60", value_parser = seconds)]
    timeout: Duration,
}

pub struct Ledgers {
    pub genesis: Arc<Genesis>,
    sources: Vec<Arc<dyn Source>>,
    destinations: Vec<Arc<dyn Destination>>,
}

impl Ledgers {
    pub fn of(network: &Network) -> Self {
        let (sources, destinations) = stand_ins(network, &Dialer::anonymous(), rand::random());
        Self { genesis: network.genesis().clone(), sources, destinations }
    }

    /// A ledger's committees, each verified from the one before.
    pub async fn roster(&self, ledger: LedgerId) -> Result<Roster> {
        self.continued(Roster::new(self.genesis.clone(), ledger)).await
    }

    /// The same, from a ledger that may be out of reach for a while.
    pub async fn await_roster(&self, ledger: LedgerId, patience: Patience) -> Result<Roster> {
        persist(patience.timeout, |_| true, async || self.roster(ledger).await).await
    }

    async fn continued(&self, roster: Roster) -> Result<Roster> {
        let ledger = roster.source();
        let read = read_roster(roster, &*self.sources[ledger.index()]).await;
        read.map_err(|error| anyhow!("ledger {ledger}: {error}. {IS_IT_UP}"))
    }

    pub async fn submit(&self, ledger: LedgerId, submission: Submission) -> Relayed {
        self.destinations[ledger.index()].submit(submission).await
    }

    /// Hands `order` to a ledger until its `epoch` has ended, by that order or by a rival's.
    /// Returns the committee that came next.
    pub async fn end_epoch(
        &self,
        ledger: LedgerId,
        epoch: Epoch,
        order: Submission,
        patience: Patience,
    ) -> Result<Committee> {
        let (deadline, mut roster) =
            (Instant::now() + patience.timeout, self.await_roster(ledger, patience).await?);
        loop {
            if let Some(next) = roster.committee(epoch.next()) {
                return Ok(next.clone());
            }
            let verdict = self.submit(ledger, order.clone()).await;
            wait(ledger, &verdict, deadline).await?;
            roster = self.continued(roster.clone()).await.unwrap_or(roster);
        }
    }

    /// Hands `order` to a ledger until that has acted on it.
    pub async fn insist(
        &self,
        ledger: LedgerId,
        order: Submission,
        patience: Patience,
    ) -> Result<()> {
        let deadline = Instant::now() + patience.timeout;
        loop {
            match self.submit(ledger, order.clone()).await {
                Relayed::Redundant => return Ok(()),
                Relayed::Refused(why) => {
                    Err(anyhow!(why)).context(format!("ledger {ledger} refused"))?
                }
                verdict => wait(ledger, &verdict, deadline).await?,
            }
        }
    }
}

async fn wait(ledger: LedgerId, verdict: &Relayed, deadline: Instant) -> Result<()> {
    let why = match verdict {
        Relayed::Refused(why) => why,
        _ => "it may yet, and repeating this command is safe",
    };
    ensure!(Instant::now() < deadline, "ledger {ledger} has not acted on the order: {why}");
    sleep(ASK_EVERY).await;
    Ok(())
}
