//! The task that keeps a node's ring level with its ledger's (protocol.md, rule 5.10).
//!
//! A node runs with one set of replicas' keys, and starts again when a revision replaces any of them.
//! It usually learns of that from a block. A ledger that has lost its keys, or that was restored, makes
//! no block, so its nodes search for the revision and submit the key proof themselves.

use std::path::Path;

use tidewater_net::{Network, keyfile};
use tidewater_protocol::{Genesis, KeyRing, Submission};

use crate::ledger::{FinalChain, LiveState};
use crate::runtime::Runtime;
use crate::timing::{BLOCKED_KEY_SEARCH, OWN_KEYS_POLL, STALL_BEFORE_KEY_SEARCH};

/// Returns once `network` has other keys for the replicas of `ledger` than that runs with. This node's
/// own key is in `key_file`.
pub async fn await_new_keys(ledger: impl FinalChain, network: Network, key_file: impl AsRef<Path>) {
    let (id, runtime) = (ledger.id(), ledger.runtime());
    let replicas = |genesis: &Genesis| genesis.keys(id).map(|it| it.replicas.clone());
    let (mut shared, mut last_block) =
        (KeyRing::default(), (ledger.signed_height(), runtime.now()));
    // Every start is blocked for a moment, and needs no search.
    let mut next_search = runtime.now() + BLOCKED_KEY_SEARCH / 2;
    loop {
        let ring = ledger.with_recent_relay_state(|state| state.genesis().ring.clone());
        if ring != shared {
            network.revise(&ring);
            shared = ring;
        }
        let latest = network.latest_genesis();
        if replicas(&latest) != replicas(ledger.genesis()) {
            let revision = latest.ring.number(id);
            return tracing::warn!(
                revision,
                "this ledger's keys have been revised; starting again with them"
            );
        }
        if latest.ring.number(id) > shared.number(id) {
            let (ledger, network) = (ledger.clone(), network.clone());
            runtime.run_blocking(move || submit_key_proof(&ledger, &network)).await;
        }
        if last_block.0 != ledger.signed_height() {
            last_block = (ledger.signed_height(), runtime.now());
        }
        let is_stalled = runtime.now() > last_block.1 + STALL_BEFORE_KEY_SEARCH;
        // Whoever has taken a revision, a relayer too, no longer speaks to a key that it has retired.
        if keyfile::next_key_path(key_file.as_ref()).exists() {
            network.doubt_keys();
        } else if is_stalled && runtime.now() >= next_search && ledger.is_blocked_by_restore_check()
        {
            next_search = runtime.now() + BLOCKED_KEY_SEARCH;
            network.doubt_keys();
        }
        runtime.sleep(OWN_KEYS_POLL).await;
    }
}

fn submit_key_proof(ledger: &impl LiveState, network: &Network) {
    let state = ledger.with_recent_relay_state(Clone::clone);
    let Some(proof) = network.key_proof(ledger.id(), state.epoch(), state.committee()) else {
        return;
    };
    let proof = Submission::KeyProof(proof);
    if !ledger.with_pool(|pool| pool.has_equivalent(&proof))
        && state.would_apply(&proof, &mut ledger.certificates()) == Ok(true)
    {
        ledger.with_pool(|pool| pool.insert(proof));
        ledger.on_pool_grew();
    }
}
