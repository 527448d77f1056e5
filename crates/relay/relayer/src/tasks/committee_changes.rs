//! Fetches the validators' decided committee changes, and submits them to every ledger.
//!
//! Each ledger has its own task and gets one change at a time, so a ledger that is down or captured
//! delays no other.

use std::sync::Arc;

use tidewater_net::Dialer;
use tidewater_protocol::{LedgerId, Submission};
use tokio::time::sleep;

use super::context::Context;
use crate::timing::TIMERS;

/// How many members the chain's committees may have in all, after the newest that a ledger has
/// reached. A ledger takes as many in a day.
const MOST_MEMBERS_AHEAD: usize = 16_384;

/// Fetches each decided change from the validators. It reads ahead of the ledgers, since those that
/// it knows may be down, and a later change may admit others.
///
/// Ledgers limit the rate of changes, so a guilty quorum cannot make the chain grow any faster.
pub(super) async fn fetch(context: Arc<Context>, dialer: Dialer) {
    loop {
        let chain = context.chain.get();
        let reached = context.views.iter().map(|it| it.history.borrow().epoch()).max();
        let ahead =
            chain.changes().iter().rev().take_while(|it| Some(it.proposal.epoch) >= reached);
        if ahead.map(|it| it.committee.len()).sum::<usize>() < MOST_MEMBERS_AHEAD {
            context.chain.await_change(&dialer).await;
        } else {
            sleep(TIMERS.handover_poll).await;
        }
    }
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
