//! Erases the vote key of a validator that has left the committee (protocol.md, section 6).
//!
//! A destination that has not yet applied the handover still trusts that key. So the key is erased
//! once its handovers are final on every source, or else at the deadline in genesis, so that no
//! ledger can keep it alive. Only a change on the validator's own chain starts this. Copies of the
//! key are not erased.

use std::{io, path::PathBuf, time::Duration};

use tokio::time::{Instant, sleep};

use super::{Config, Node, rotation_task::now_ms};
use crate::timing::TIMERS;
use tidewater_net::durable_file;

/// The file that tells a restart that the key was erased on purpose. It is beside the key, so it
/// survives the loss of the data folder.
fn marker(config: &Config) -> PathBuf {
    config.vote_key.with_added_extension("retired")
}

/// Whether the validator retired before this start. Finishes the erasure if a crash cut it short.
pub(super) fn has_happened(config: &Config) -> io::Result<bool> {
    let Ok(public_key) = std::fs::read_to_string(marker(config)) else { return Ok(false) };
    let key = tidewater_net::keyfile::read_vote_key(&config.vote_key);
    match key {
        Ok(key) if key.public_key().to_string() != public_key => Ok(false),
        Ok(_) => durable_file::erase(&config.vote_key).map(|()| true),
        // The zeros of an erasure that was cut short may be only in the kernel's cache.
        Err(_)
            if std::fs::read(&config.vote_key)
                .is_ok_and(|it| it.first().is_none_or(|byte| *byte == 0)) =>
        {
            durable_file::erase(&config.vote_key).map(|()| true)
        }
        Err(_) => Ok(true),
    }
}

/// A restarted leaver that hears from no ledger for this fraction of the deadline, which is a day by
/// default, goes by its own clock.
const UNHEARD_SHARE: u32 = 7;

/// The file with the ledgers' time at which the validator learnt that it has left.
fn departure(config: &Config) -> PathBuf {
    config.vote_key.with_added_extension("left-at")
}

/// Waits until the handover deadline has passed. The wall clock decides that alone only as a last
/// resort, because it can leap, and an erasure cannot be undone.
async fn await_deadline(node: &Node, config: &Config) -> io::Result<()> {
    let deadline = Duration::from_millis(node.genesis.handover_deadline_ms);
    // Whether it had left before this start, and when this process first knew that it has left.
    let (mut is_from_earlier_run, mut known_since) = (true, None);
    // The ledgers' newest time, and when this process first saw it.
    let (mut ledgers_ms, mut heard_at) = (node.latest.time_ms(), Instant::now());
    let noted = std::fs::read_to_string(departure(config)).ok();
    let left_at_ms: u64 = noted.and_then(|it| it.parse().ok()).unwrap_or(0);
    let mut synced = node.rotation.synced.subscribe();
    synced.wait_for(Option::is_some).await.ok();
    loop {
        let left = synced.borrow().clone().filter(|it| it.has_left());
        if let Some(state) = left {
            if !is_from_earlier_run && known_since.is_none() {
                let time = node.latest.time_ms().to_string();
                durable_file::create(&departure(config), time.as_bytes())?;
            }
            let running = known_since.get_or_insert_with(Instant::now).elapsed();
            // Restarts must not keep a key alive, so then a ledger's time can confirm the clock. A
            // ledger may no longer serve a leaver, so the wait for that is bounded.
            if node.latest.time_ms() != ledgers_ms {
                (ledgers_ms, heard_at) = (node.latest.time_ms(), Instant::now());
            }
            let is_unheard = running.min(heard_at.elapsed()) >= deadline / UNHEARD_SHARE;
            let confirmed_ms = if is_unheard { now_ms() } else { now_ms().min(ledgers_ms) };
            // The clock may have been slow when it left, so the ledgers' time must have run as long.
            let is_confirmed = is_unheard
                || Duration::from_millis(ledgers_ms.saturating_sub(left_at_ms)) >= deadline;
            if running >= deadline
                || (is_from_earlier_run && is_confirmed && state.is_past_deadline(confirmed_ms))
            {
                return Ok(());
            }
        } else {
            (is_from_earlier_run, known_since) = (false, None);
        }
        sleep(TIMERS.retirement_poll).await;
    }
}

/// Waits until the validator is no longer needed, and then erases its key from disk and memory.
pub(super) async fn await_and_erase(node: &Node, config: &Config) -> io::Result<()> {
    let Some(public_key) = node.voter.with_signer(|it| Some(it.public_key())) else {
        return Ok(());
    };
    let confirmed = async {
        while node.voter.with_signer(|it| Some(it.is_retired())) != Some(true) {
            sleep(TIMERS.retirement_poll).await;
        }
    };
    tokio::select! {
        () = confirmed => {}
        waited = await_deadline(node, config) => {
            waited?;
            tracing::warn!(
                "the handover deadline has passed: a ledger that has not handed over now needs a governance recovery"
            );
        }
    }
    node.voter.forget_key();
    durable_file::create(&marker(config), public_key.to_string().as_bytes())?;
    durable_file::erase(&config.vote_key)?;
    tracing::info!("retired: the vote key is erased; this process can be stopped");
    Ok(())
}
