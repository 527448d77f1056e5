//! Fetches the validators' decided committee changes, and submits them to every ledger.
//!
//! Each ledger has its own task and gets one change at a time, so a ledger that is down or captured
//! delays no other.

use std::sync::Arc;

use tidewater_net::{Dialer, Network};
use tidewater_protocol::{LedgerId, Submission};
use tokio::time::sleep;

use super::context::Context;
use crate::timing::TIMERS;

/// Fetches each decided change from the validators, once some ledger has carried out the one before.
///
/// Ledgers limit the rate of changes, so a guilty quorum cannot make the chain grow any faster.
pub(super) async fn fetch(context: Arc<Context>, dialer: Dialer) {
    loop {
        let newest = context.chain.get().epoch();
        context.metrics.epoch.set(newest.0.cast_signed());
        if context.views.iter().any(|it| it.history.borrow().epoch() >= newest) {
            context.chain.await_change(&dialer).await;
        } else {
            sleep(TIMERS.handover_poll).await;
        }
    }
}

/// Looks for ledgers that have joined, whenever none of the known ones answers.
pub(super) async fn search_for_ledgers(context: Arc<Context>, network: Network, dialer: Dialer) {
    match context.chain.search_for_ledgers(&network, &dialer, &context.sources).await {}
}

/// Submits the change that `ledger` must carry out next, until its handovers show that it has.
pub(super) async fn submit_to(context: Arc<Context>, ledger: LedgerId) {
    let (mut histories, mut chains) =
        (context.views[ledger.index()].history.subscribe(), context.chain.subscribe());
    loop {
        let mut history = histories.borrow_and_update().clone();
        let chain = chains.borrow_and_update().clone();
        history.on_chain(&chain);
        if let Some(change) = history.change_due().cloned() {
            context.destination(ledger).submit(Submission::CommitteeChange(change)).await;
            sleep(TIMERS.handover_retry).await;
        } else {
            tokio::select! {
                _ = histories.changed() => {}
                _ = chains.changed() => {}
            }
        }
    }
}
