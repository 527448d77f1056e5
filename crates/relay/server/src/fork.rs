//! The exception to the restore check for a ledger that has provably forked.
//!
//! The validators may hold the other branch, which the ledger can never have. Its lanes are frozen, and it
//! must make a block to be recovered. So it goes on with its own branch, if its own copies show that whole.

use tidewater_protocol::{Evidence, Submission};

use crate::ledger::LiveState;

/// Whether the ledger holds evidence that it has signed two branches in its present era.
///
/// Verified evidence in the pool counts too, since the ledger may have stopped before a block recorded it.
pub fn holds_own_fork(ledger: &impl LiveState) -> bool {
    let own = (ledger.id(), ledger.with_host(|host| host.header().era));
    let is_own_fork = |it: &Evidence| it.is_fork() && (it.source(), it.subject().era) == own;
    let waits = |it: &Submission| matches!(it, Submission::Evidence(it) if is_own_fork(it));
    // Evidence moves from the pool to the state, so the pool is read first.
    ledger.with_pool(|pool| pool.waiting().any(waits))
        || ledger.with_host(|host| host.relay_state().evidence().iter().any(is_own_fork))
}
