//! Carries the validators' decided changes of committee to every ledger.
//!
//! Each ledger has a task of its own and gets one change at a time, so one that is dead or hostile
//! delays no other.

use std::sync::Arc;

use tidewater_protocol::{LedgerId, Submission};
use tokio::time::sleep;

use super::Context;
use crate::timing::TIMERS;

/// Submits the change that `ledger` must carry out next, until its handovers show that it has.
pub(super) async fn submit_to(context: Arc<Context>, ledger: LedgerId) {
    let history = &context.progress[ledger.index()].history;
    loop {
        let mut history = history.borrow().clone();
        history.on_chain(&context.chain.get());
        if let Some(change) = history.change_due().cloned() {
            context.destination(ledger).submit(Submission::CommitteeChange(change)).await;
            sleep(TIMERS.handover_retry).await;
        }
        sleep(TIMERS.handover_poll).await;
    }
}
