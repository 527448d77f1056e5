//! Whether a starting ledger is known to have forked, and so may pass over the other branch's headers.
//!
//! Such a ledger must run to be recovered. A block then records the evidence, unless one has already,
//! and that freezes its outbound lanes.

use tidewater_protocol::{Attestation, Evidence, Height, SignedHeader, Submission};

use crate::ledger::LiveState;
use crate::restore_check::{HeaderId, Polls};

/// Whether the ledger's state or its pool has evidence that it has signed two branches in its present era.
/// Evidence in the pool counts only if the ledger `has` one of its headers: data from before the fork is on
/// neither branch, and has lost blocks. This blocks.
pub(crate) fn is_proven(ledger: &impl LiveState, has: impl Fn(HeaderId) -> bool) -> bool {
    let own = ledger.with_host(|host| (host.header().ledger, host.header().era));
    let is_own_header = |it: &Attestation| {
        let Attestation::Header(signed) = it else { return false };
        (signed.header.ledger, signed.header.era) == own
    };
    let is_own_fork = |it: &Evidence| is_own_header(&it.first) && is_own_header(&it.second);
    let headers = |it: &Submission| match it {
        Submission::Evidence(it) if is_own_fork(it) => {
            Some([&it.first, &it.second].map(|it| HeaderId::from(&it.checkpoint())))
        }
        _ => None,
    };
    let waiting =
        ledger.with_pool(|pool| Vec::from_iter(pool.waiting().filter_map(headers).flatten()));
    ledger.with_host(|host| host.relay_state().evidence().iter().any(is_own_fork))
        || waiting.into_iter().any(has)
}

/// Submits evidence if a header in `polls` differs from the ledger's own at its height, which `own_proof`
/// reads. The ledger may have stopped before anybody else noticed the fork. This blocks.
pub(crate) fn submit_evidence(
    ledger: &impl LiveState,
    polls: &Polls,
    own_proof: impl Fn(Height) -> Option<SignedHeader>,
) {
    let state = ledger.with_host(|host| host.relay_state().clone());
    let evidence = polls.headers().find_map(|shown| {
        let own = own_proof(shown.header().height)?;
        if own.header.era != state.era() || own.header.digest() == shown.header().digest() {
            return None;
        }
        Some(Evidence::find(state.genesis(), own, shown, None, &[])?.0)
    });
    if let Some(evidence) = evidence.filter(Evidence::is_fork) {
        tracing::error!(id = %evidence.id(), "this ledger has forked: {}", evidence.conflict);
        ledger.with_pool(|pool| pool.insert(Submission::Evidence(evidence)));
    }
}
