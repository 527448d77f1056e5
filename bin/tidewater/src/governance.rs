//! The ledgers as those see them who answer for the committee: its history, and the orders
//! that change it.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use futures::future::join_all;
use tidewater_aggregator::{CommitteeChain, CommitteeHistory, SharedChain, ask_for_change};
use tidewater_connector::{Destination, Source, SubmitResult, connect_all};
use tidewater_deploy::NetworkDir;
use tidewater_net::Dialer;
use tidewater_protocol::{Genesis, LedgerId, Submission};
use tokio::time::{Instant, sleep};

use crate::connection::{NETWORK_DOWN_HINT, POLL_INTERVAL, seconds};

/// How long validators get to say that their committee has been succeeded.
const VALIDATOR_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(clap::Args, Clone, Copy)]
pub struct TimeoutArg {
    /// How many seconds to wait for a ledger to take the order. Repeating the command is safe
    #[arg(long, value_name = "SECONDS", default_value = "60", value_parser = seconds)]
    pub timeout: Duration,
}

pub struct GovernanceClient {
    pub genesis: Arc<Genesis>,
    pub dialer: Dialer,
    chain: SharedChain,
    sources: Vec<Arc<dyn Source>>,
    destinations: Vec<Arc<dyn Destination>>,
}

impl GovernanceClient {
    pub fn of(dir: &NetworkDir) -> Self {
        let (network, dialer) = (dir.network(), dir.dialer().clone());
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
    pub async fn history(&self, ledger: LedgerId) -> Result<CommitteeHistory> {
        self.continued(CommitteeHistory::new(self.genesis.clone(), ledger)).await
    }

    /// By id, the roster of each ledger that answers.
    pub async fn histories(&self) -> Vec<Option<CommitteeHistory>> {
        let histories =
            self.genesis.ledger_ids().map(async |ledger| self.history(ledger).await.ok());
        // One ledger may have shown the changes that lead to another's committee.
        let again = async |history: Option<CommitteeHistory>| match history? {
            history if history.is_on_chain() => Some(history),
            history => self.continued(history).await.ok(),
        };
        join_all(join_all(histories).await.into_iter().map(again)).await
    }

    /// The chain of committees from this folder's trust anchor, as far as the validators and the
    /// rosters that were read show it.
    pub async fn chain(&self) -> Result<CommitteeChain> {
        self.chain.load_anchor()?;
        let (genesis, mut chain) = (&self.genesis, self.chain.get());
        while ask_for_change(genesis, &self.dialer, &mut chain, VALIDATOR_TIMEOUT).await {}
        Ok(chain)
    }

    async fn continued(&self, history: CommitteeHistory) -> Result<CommitteeHistory> {
        let ledger = history.source();
        let read = self.chain.read_committees(history, &*self.sources[ledger.index()]).await;
        read.map_err(|error| anyhow!("ledger {ledger}: {error}. {NETWORK_DOWN_HINT}"))
    }

    pub async fn submit(&self, ledger: LedgerId, submission: Submission) -> SubmitResult {
        self.destinations[ledger.index()].submit(submission).await
    }

    /// Hands `order` to a ledger until that has acted on it.
    pub async fn submit_until_executed(
        &self,
        ledger: LedgerId,
        order: Submission,
        wait: TimeoutArg,
    ) -> Result<()> {
        let deadline = Instant::now() + wait.timeout;
        loop {
            match self.submit(ledger, order.clone()).await {
                SubmitResult::Redundant => return Ok(()),
                SubmitResult::Invalid(why) => {
                    Err(anyhow!(why)).context(format!("ledger {ledger} refused"))?
                }
                verdict => sleep_before_retry(ledger, &verdict, deadline).await?,
            }
        }
    }
}

async fn sleep_before_retry(
    ledger: LedgerId,
    verdict: &SubmitResult,
    deadline: Instant,
) -> Result<()> {
    let why = match verdict {
        SubmitResult::Invalid(why) => why,
        _ => "it may yet, and repeating this command is safe",
    };
    ensure!(Instant::now() < deadline, "ledger {ledger} has not acted on the order: {why}");
    sleep(POLL_INTERVAL).await;
    Ok(())
}
