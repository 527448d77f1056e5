//! The task that fetches the history, the acknowledged messages and the consistency proofs
//! from before a restored snapshot.
//!
//! The replica votes and answers meanwhile, but is not [ready](Replica::is_ready). It has a task of
//! its own, so that a slow peer cannot keep the replica from pruning and scrubbing.

use tidewater_ledger_state::RelayState;
use tidewater_ledger_store::state_sync::{self, Backfill};
use tidewater_protocol::LedgerId;

use crate::error::FatalError;
use crate::maintenance::{is_disputed, set_retention};
use crate::p2p::state_sync_client::{StateSyncClient, TransferTimeout};
use crate::replica::Replica;
use crate::runtime::Runtime;
use crate::timing::TIMERS;

/// Runs until the store fails.
pub async fn run(context: impl Runtime, replica: Replica) -> Result<(), FatalError> {
    let Replica { ledger, progress, peers, clock, .. } = &replica;
    let (store, genesis, names) = (&ledger.store, ledger.genesis(), &ledger.config.names);
    let (tip, timeout) = (progress.tip(), TransferTimeout::default());
    loop {
        // This polls, because a `watch` channel wakes several readers in a random order, and the
        // simulation would then not replay.
        while tip.borrow().is_none() {
            context.sleep(TIMERS.status_poll).await;
        }
        let (own_era, _) = progress.position();
        let client = StateSyncClient {
            clock: &context,
            peers,
            timeout: &timeout,
            own_era,
            proven_era: None,
        };
        let (before, now_ms) = (store.backfill(), clock.time_ms().min(progress.executed().time_ms));
        ledger.with_recent_relay_state(|relay| set_retention(store, relay, now_ms));
        state_sync::backfill(store, &client, genesis, names, peers.me(), now_ms).await?;
        let keep = ledger.with_recent_relay_state(|relay| lanes_to_keep(relay, now_ms));
        if state_sync::backfill_messages(store, &client, genesis, peers.me(), now_ms, &keep).await?
        {
            state_sync::backfill_archive(store, &client, genesis, peers.me(), now_ms).await?;
        }
        timeout.on_attempt_ended(store.backfill() != Backfill::Unfinished);
        if (before, store.backfill()) == (Backfill::Unfinished, Backfill::Gap) {
            tracing::warn!(
                oldest = %store.oldest(),
                "no replica has all of the history or consistency proofs that should be retained"
            );
        }
        context.sleep(TIMERS.maintenance_interval).await;
    }
}

/// The lanes whose messages the peers keep beyond the retention: all of them during a dispute.
fn lanes_to_keep(relay: &RelayState, now_ms: u64) -> Vec<LedgerId> {
    match is_disputed(relay, now_ms) {
        true => (0..).map(LedgerId).take(relay.light_clients().len()).collect(),
        false => relay.lanes_to_keep(),
    }
}
