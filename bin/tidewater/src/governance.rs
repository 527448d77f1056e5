//! The client for governors and validator operators. It reads each ledger's committee history, and
//! submits governance orders.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use futures::future::join_all;
use tidewater_aggregator::{
    CommitteeChain, CommitteeHistory, SharedChain, Successor, ask_for_successor,
};
use tidewater_connector::replicas::Replicas;
use tidewater_connector::{
    Destination, GrpcLedger, Handovers, LedgerError, Source, SubmitResult, connect_all,
};
use tidewater_deploy::NetworkDir;
use tidewater_host::Route;
use tidewater_net::{Dialer, Network};
use tidewater_protocol::{Certificate, Epoch, Genesis, LedgerId, LedgerKind, Submission};
use tokio::time::{Instant, sleep, timeout};

use crate::connection::{NETWORK_DOWN_HINT, POLL_INTERVAL, retry, seconds};
use crate::names;

/// The timeout for asking the validators whether their committee has a successor.
const VALIDATOR_TIMEOUT: Duration = Duration::from_secs(1);

/// How long a ledger may take to show its recovery or its changes of committee.
const HISTORY_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(clap::Args, Clone, Copy)]
pub struct TimeoutArg {
    /// How long to wait for the ledger to execute the order
    #[arg(long, value_name = "SECONDS", default_value = "60", value_parser = seconds)]
    pub timeout: Duration,
}

pub struct GovernanceClient {
    pub genesis: Arc<Genesis>,
    pub network: Network,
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
            network: network.clone(),
            chain: SharedChain::of(network),
            dialer,
            sources,
            destinations,
        }
    }

    /// A ledger's committees, each verified from its predecessor (protocol.md, section 6).
    pub async fn history(&self, ledger: LedgerId) -> Result<CommitteeHistory> {
        self.extend_history(CommitteeHistory::new(self.genesis.clone(), ledger)).await
    }

    /// What a ledger shows of its changes of committee from `epoch` on, unverified.
    pub async fn handovers(
        &self,
        ledger: LedgerId,
        epoch: Epoch,
    ) -> Result<Handovers, LedgerError> {
        let read = async || self.sources[ledger.index()].handovers(epoch).await;
        retry(HISTORY_TIMEOUT, |_| true, read).await
    }

    /// Each ledger's committee history, by ledger id. It is `None` for a ledger that does not
    /// answer.
    pub async fn histories(&self) -> Vec<Option<CommitteeHistory>> {
        let histories =
            self.genesis.ledger_ids().map(async |ledger| self.history(ledger).await.ok());
        // Read an unlinked history again: another ledger may since have supplied the committee
        // changes that lead to it.
        let again = async |history: Option<CommitteeHistory>| match history? {
            history if history.is_on_chain() => Some(history),
            history => self.extend_history(history).await.ok(),
        };
        join_all(join_all(histories).await.into_iter().map(again)).await
    }

    /// The chain of committees from this directory's trust anchor, as far as the validators and the
    /// histories read so far prove it.
    pub async fn chain(&self) -> Result<CommitteeChain> {
        Ok(self.chain_and_successor().await?.0)
    }

    /// Whether the sitting committee has marked `ledger` as gone.
    pub async fn is_gone(&self, ledger: LedgerId) -> Result<bool> {
        Ok(self.chain().await?.current().is_gone(ledger))
    }

    /// Returns [`Self::chain`], and whether its last committee is known to have no successor.
    pub async fn chain_and_successor(&self) -> Result<(CommitteeChain, Successor)> {
        self.chain.load_anchor()?;
        let (genesis, mut chain) = (&self.genesis, self.chain.get());
        loop {
            match ask_for_successor(genesis, &self.dialer, &mut chain, VALIDATOR_TIMEOUT).await {
                Successor::Decided => {}
                Successor::Undecided => return Ok((chain, Successor::Undecided)),
                Successor::Unknown => {
                    if !self.extend_from_stores(&mut chain).await {
                        return Ok((chain, Successor::Unknown));
                    }
                }
            }
        }
    }

    /// Extends `chain` with the changes that ledgers have stored, and returns whether it grew. If a
    /// committee has left and every ledger awaits a recovery, nothing else leads to its successor.
    async fn extend_from_stores(&self, chain: &mut CommitteeChain) -> bool {
        let from = chain.epoch();
        let read = |ledger| {
            let source = GrpcLedger::new(Replicas::of(&self.network, ledger, &self.dialer, 0));
            async move { source.stored_changes(from).await.unwrap_or_default() }
        };
        for changes in join_all(self.genesis.ledger_ids().map(read)).await {
            chain.extend_with(&changes);
        }
        chain.epoch() > from
    }

    /// Fails if most ledgers were recovered to a committee that this directory does not know. A node
    /// that was made here would then never learn that it has been admitted.
    pub async fn check_anchor(&self) -> Result<()> {
        let read = async |ledger| timeout(HISTORY_TIMEOUT, self.history(ledger)).await.ok()?.ok();
        let histories = join_all(self.genesis.ledger_ids().map(read)).await;
        let chain = self.chain().await?;
        let recoveries = histories.iter().flatten().filter_map(CommitteeHistory::recovery);
        let unknown = recoveries.map(|it| &it.recovery).filter(|it| {
            it.epoch >= chain.anchor().epoch && !chain.contains(it.epoch, it.committee.digest())
        });
        ensure!(
            2 * unknown.count() <= histories.len(),
            "a recovery has replaced the committee, and this folder lacks that trust anchor, so nothing was made. Copy {} from an operator whom you trust, or run `tidewater recovery trust` here with that recovery's plan",
            self.network.anchor_path().unwrap_or_default().display()
        );
        Ok(())
    }

    async fn extend_history(&self, history: CommitteeHistory) -> Result<CommitteeHistory> {
        let ledger = history.source();
        let read = self.chain.read_committees(history, &*self.sources[ledger.index()]).await;
        read.map_err(|error| {
            anyhow!("ledger {}: {error}. {NETWORK_DOWN_HINT}", names::ledger(ledger))
        })
    }

    /// The certificates of `source` on which `destination` relies now, unverified. None if it is silent.
    pub async fn relied_on(&self, destination: LedgerId, source: LedgerId) -> Vec<Certificate> {
        let read = self.destinations[destination.index()].trusted_certificates(source, 0..1);
        timeout(HISTORY_TIMEOUT, read).await.ok().and_then(Result::ok).unwrap_or_default()
    }

    pub async fn submit(&self, ledger: LedgerId, submission: Submission) -> SubmitResult {
        self.destinations[ledger.index()].submit(submission).await
    }

    /// Submits `order` repeatedly, until the ledger has executed or refused it, or the timeout has
    /// passed.
    pub async fn submit_until_executed(
        &self,
        ledger: LedgerId,
        order: Submission,
        wait: TimeoutArg,
    ) -> Result<(), OrderError> {
        let (deadline, name) = (Instant::now() + wait.timeout, names::ledger(ledger));
        // The reason is one replica's text.
        let plain = |why: String| why.replace(char::is_control, "");
        let is_evm = self.network.ledger(ledger).is_some_and(|it| it.kind == LedgerKind::Evm);
        let needs_owner = is_evm && Route::of(&order) == Ok(Route::Action);
        let mut has_told = !needs_owner;
        loop {
            match self.submit(ledger, order.clone()).await {
                SubmitResult::Redundant => return Ok(()),
                SubmitResult::Invalid(why) => return Err(OrderError::Void(name, plain(why))),
                SubmitResult::Undecided(why) => return Err(OrderError::Refused(name, plain(why))),
                SubmitResult::Accepted if !std::mem::replace(&mut has_told, true) => {
                    eprintln!(
                        "Waiting for the chain's owner, who runs `tidewater evm actions {name}`."
                    );
                }
                _ if needs_owner && Instant::now() >= deadline => {
                    return Err(OrderError::Unapproved(name));
                }
                _ if Instant::now() >= deadline => return Err(OrderError::TimedOut(name)),
                _ => sleep(POLL_INTERVAL).await,
            }
        }
    }
}

/// Why a ledger is not known to have executed an order. Each variant holds the ledger's name.
#[derive(Debug, thiserror::Error)]
pub enum OrderError {
    #[error("ledger {0} found the order invalid, so it has had no effect and never will: {1}")]
    Void(String, String),
    #[error(
        "cannot tell how the order ends: it is signed, and ledger {0} does not take it now ({1})"
    )]
    Refused(String, String),
    #[error("cannot tell whether ledger {0} has executed the order: it still may")]
    TimedOut(String),
    #[error(
        "cannot tell whether ledger {0} has executed the order: it does once its chain's owner has approved what `tidewater evm actions {0}` lists"
    )]
    Unapproved(String),
}

impl OrderError {
    /// This error, with `advice` on how to submit the same order again unless it is void.
    pub fn advising(self, advice: impl FnOnce() -> String) -> anyhow::Error {
        match self {
            Self::Void(..) => self.into(),
            _ => anyhow!("{self}. {}", advice()),
        }
    }
}
