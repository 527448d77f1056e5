//! Finds the ledgers that have joined while every ledger that a process knows is down or has left.
//!
//! A process learns of committee changes from the ledgers, whose rate limit keeps a guilty quorum from
//! lengthening its chain at will. If none answers, it reads ahead on a copy of its chain: first in the
//! stored changes, and then from the validators. It keeps that copy only up to the last change that
//! admits a ledger, and learns the rest from the ledgers again.

use std::{convert::Infallible, sync::Arc};

use futures::{StreamExt, stream::FuturesUnordered};
use tidewater_connector::{Source, replicas::DEADLINE};
use tidewater_net::{Dialer, Network};
use tidewater_protocol::{Digest, Epoch, LedgerId};
use tokio::time::{sleep, timeout};

use crate::rotation_client::read_ahead;
use crate::{CommitteeChain, SharedChain, TIMERS, stored_changes};

/// The search of a long-running process, which also keeps the stored changes up to date.
pub struct LedgerSearch {
    network: Network,
    dialer: Dialer,
    /// The ledger that answered last. While it answers, no other is asked.
    responsive: LedgerId,
    /// The end of the chain that was stored last.
    stored: Option<(Epoch, Digest)>,
}

impl LedgerSearch {
    /// A search that asks the validators through `dialer`.
    pub fn new(network: &Network, dialer: &Dialer) -> Self {
        let (network, dialer) = (network.clone(), dialer.clone());
        Self { network, dialer, responsive: LedgerId(0), stored: None }
    }

    /// Stores `known`. If none of `sources` answers, it returns a longer chain that has more ledgers,
    /// if it finds one.
    pub async fn run_once(
        &mut self,
        known: &CommitteeChain,
        sources: &[Arc<dyn Source>],
    ) -> Option<CommitteeChain> {
        let end = Some((known.epoch(), known.current().digest()));
        if std::mem::replace(&mut self.stored, end) != end {
            stored_changes::save(&self.network, known).await;
        }
        if self.any_answers(sources).await {
            return None;
        }
        find_ledgers(&self.network, &self.dialer, known).await
    }

    /// Whether a quorum of some ledger answers. Fewer replicas may have missed any number of changes.
    async fn any_answers(&mut self, sources: &[Arc<dyn Source>]) -> bool {
        for is_first_try in [true, false] {
            let mut answers = FuturesUnordered::new();
            for source in sources {
                let (source, ledger) = (source.clone(), source.ledger());
                if (ledger == self.responsive) == is_first_try && !self.network.is_gone(ledger) {
                    answers.push(async move {
                        let newest = timeout(DEADLINE, source.newest_of_quorum()).await;
                        matches!(newest, Ok(Ok(_))).then_some(ledger)
                    });
                }
            }
            while let Some(answer) = answers.next().await {
                if let Some(ledger) = answer {
                    self.responsive = ledger;
                    return true;
                }
            }
        }
        false
    }
}

impl SharedChain {
    /// Runs a [`LedgerSearch`] for ever, and extends this chain by what it finds.
    pub async fn search_for_ledgers(
        &self,
        network: &Network,
        dialer: &Dialer,
        sources: &[Arc<dyn Source>],
    ) -> Infallible {
        let mut search = LedgerSearch::new(network, dialer);
        loop {
            self.load_anchor().ok();
            if let Some(found) = search.run_once(&self.get(), sources).await {
                self.merge(&found);
            }
            sleep(TIMERS.ledger_search).await;
        }
    }
}

/// Returns a chain that continues `known` and has more ledgers, if the stored changes prove one.
pub(crate) async fn find_stored_ledgers(
    network: &Network,
    known: &CommitteeChain,
) -> Option<CommitteeChain> {
    stored_changes::extend(network, known).await.through_admissions_after(known)
}

/// Like [`find_stored_ledgers`], but goes on to ask the validators.
pub(crate) async fn find_ledgers(
    network: &Network,
    dialer: &Dialer,
    known: &CommitteeChain,
) -> Option<CommitteeChain> {
    let mut ahead = stored_changes::extend(network, known).await;
    if ahead.ledger_count() == known.ledger_count() {
        read_ahead(network.genesis(), dialer, &mut ahead, |_| {}).await;
    }
    ahead.through_admissions_after(known)
}
