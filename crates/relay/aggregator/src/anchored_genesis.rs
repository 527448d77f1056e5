//! The roots of trust for proofs and evidence: genesis, and the trust anchors beside the network
//! file (protocol.md, section 6, "Joining").
//!
//! Only readers use this. No ledger's execution may depend on a local file.

use std::sync::Arc;

use tidewater_net::Network;
use tidewater_protocol::Genesis;

use crate::TrustAnchor;

/// The genesis of `network`, with the trust anchors that its folder has now. A file of anchors that
/// cannot be read adds none, so whatever rests on it does not verify.
pub fn anchored_genesis(network: &Network) -> Arc<Genesis> {
    let Some(path) = network.anchor_path() else { return network.genesis().clone() };
    let anchors = TrustAnchor::load_all(&path, network.id()).unwrap_or_else(|error| {
        tracing::warn!(%error, file = %path.display(), "the trust anchors are ignored");
        Default::default()
    });
    let anchors = anchors.into_iter().map(|it| (it.epoch, it.committee)).collect();
    Arc::new(Genesis { anchors, ..(**network.genesis()).clone() })
}
