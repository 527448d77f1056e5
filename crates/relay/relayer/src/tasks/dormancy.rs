//! Finds the dormant ledgers, for which a relayer runs no task: those that are gone, and do not answer.
//!
//! A ledger that answers is served and monitored whatever its status. Otherwise a Byzantine quorum could
//! mark a ledger as gone, and then forge its lanes unseen (protocol.md, rule 8.1).

use std::{collections::BTreeSet, sync::Arc};

use futures::future::join_all;
use tidewater_connector::Source;
use tidewater_net::Network;
use tidewater_protocol::LedgerId;
use tokio::time::sleep;

use crate::timing::TIMERS;

/// Waits until the dormant ledgers are others than the `known` ones, and returns them.
pub(super) async fn await_change(
    network: &Network,
    sources: &[Arc<dyn Source>],
    known: &BTreeSet<LedgerId>,
) -> BTreeSet<LedgerId> {
    loop {
        sleep(TIMERS.gone_poll).await;
        let gone = Vec::from_iter(network.ledgers().filter(|it| network.is_gone(*it)));
        let answers = join_all(gone.iter().map(|it| sources[it.index()].newest())).await;
        let silent = gone.into_iter().zip(answers).filter(|(_, answer)| answer.is_err());
        let dormant = BTreeSet::from_iter(silent.map(|(ledger, _)| ledger));
        if dormant != *known {
            tracing::info!(?dormant, "the ledgers that are gone and silent have changed");
            return dormant;
        }
    }
}
