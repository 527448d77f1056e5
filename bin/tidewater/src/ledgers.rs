//! The ledgers as those see them who answer for the committee: its history, and the orders
//! that change it.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use futures::future::join_all;
use tidewater_connector::{Destination, Source, SubmitResult, connect_all};
use tidewater_deploy::NetworkDir;
use tidewater_net::Dialer;
use tidewater_protocol::{Genesis, LedgerId, Submission};
use tidewater_validator::{CommitteeChain, CommitteeHistory, SharedChain, ask_for_change};
use tokio::time::{Instant, sleep};

use crate::online::{ASK_EVERY, IS_IT_UP, seconds};

/// How long validators get to say that their committee has been succeeded.
const VALIDATORS_ANSWER: Duration = Duration::from_secs(1);

#[derive(clap::Args, Clone, Copy)]
pub struct Patience {
    /// How many seconds to wait for a ledger to take the order. Repeating the command is safe
    #[arg(long, value_name = "SECONDS", default_value = "60", value_parser = seconds)]
    pub timeout: Duration,
}

pub struct Ledgers {
    pub genesis: Arc<Genesis>,
    pub dialer: Dialer,
    chain: SharedChain,
    sources: Vec<Arc<dyn Source>>,
    destinations: Vec<Arc<dyn Destination>>,
}

impl Ledgers {
    pub fn of(site: &NetworkDir) -> Self {
        let (network, dialer) = (site.network(), site.dialer().clone());
        let (sources, destinations) = connect_all(network, &dialer, rand::random());
        Self {
            genesis: network.genesis().clone(),
            chain: SharedChain::of(network),
            dialer,
            sources,
            destinations,
        }
    }

    /// A ledger's committees, each verified from the one before.
    pub async fn roster(&self, ledger: LedgerId) -> Result<CommitteeHistory> {
        self.continued(CommitteeHistory::new(self.genesis.clone(), ledger)).await
    }

    /// By id, the roster of each ledger that answers.
    pub async fn rosters(&self) -> Vec<Option<CommitteeHistory>> {
        let rosters = self.genesis.ledger_ids().map(async |ledger| self.roster(ledger).await.ok());
        // One ledger may have shown the changes that lead to another's committee.
        let again = async |roster: Option<CommitteeHistory>| match roster? {
            roster if roster.is_on_chain() => Some(roster),
            roster => self.continued(roster).await.ok(),
        };
        join_all(join_all(rosters).await.into_iter().map(again)).await
    }

    /// The chain of committees from this folder's trust anchor, as far as the validators and the
    /// rosters that were read show it.
    pub async fn chain(&self) -> Result<CommitteeChain> {
        self.chain.load_anchor()?;
        let (genesis, mut chain) = (&self.genesis, self.chain.get());
        while ask_for_change(genesis, &self.dialer, &mut chain, VALIDATORS_ANSWER).await {}
        Ok(chain)
    }

    async fn continued(&self, roster: CommitteeHistory) -> Result<CommitteeHistory> {
        let ledger = roster.source();
        let read = self.chain.read_roster(roster, &*self.sources[ledger.index()]).await;
        read.map_err(|error| anyhow!("ledger {ledger}: {error}. {IS_IT_UP}"))
    }

    pub async fn submit(&self, ledger: LedgerId, submission: Submission) -> SubmitResult {
        self.destinations[ledger.index()].submit(submission).await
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
                SubmitResult::Redundant => return Ok(()),
                SubmitResult::Refused(why) => {
                    Err(anyhow!(why)).context(format!("ledger {ledger} refused"))?
                }
                verdict => wait(ledger, &verdict, deadline).await?,
            }
        }
    }
}

async fn wait(ledger: LedgerId, verdict: &SubmitResult, deadline: Instant) -> Result<()> {
    let why = match verdict {
        SubmitResult::Refused(why) => why,
        _ => "it may yet, and repeating this command is safe",
    };
    ensure!(Instant::now() < deadline, "ledger {ledger} has not acted on the order: {why}");
    sleep(ASK_EVERY).await;
    Ok(())
}
