//! Reads the chains of committees from which a plan takes the changes that its recovery carries, and against
//! which a governor checks them.

use tidewater_aggregator::{CommitteeChain, TrustAnchor};
use tidewater_governance::{Survey, plan_jumped, starting_committees};
use tidewater_net::Network;
use tidewater_protocol::{Committee, Jumped};

use super::trust::read_chain;
use crate::governance::GovernanceClient;

/// Genesis, and this folder's trust anchors before that of `chain`, the newest first.
fn earlier_anchors(network: &Network, chain: &CommitteeChain) -> Vec<TrustAnchor> {
    let stored = network.anchor_path().and_then(|it| TrustAnchor::load_all(&it, network.id()).ok());
    let anchors = stored.into_iter().flatten().chain([TrustAnchor::of(network.genesis())]);
    anchors.filter(|it| it.epoch < chain.anchor().epoch).collect()
}

/// The changes for a recovery to `committee`, from `chain` and from what this process has verified from
/// earlier trust anchors.
pub fn newest(network: &Network, chain: &CommitteeChain, committee: &Committee) -> Jumped {
    let earlier =
        earlier_anchors(network, chain).into_iter().map(|it| CommitteeChain::known_to(network, it));
    plan_jumped(chain, earlier, committee)
}

/// The reason not to sign `jumped`, if a light client could begin at a committee of it that this folder
/// cannot verify: an anchor, or one that admits a ledger.
pub async fn objection(
    jumped: &Jumped,
    survey: &Survey,
    governance: &GovernanceClient,
) -> Option<String> {
    let mut starts = starting_committees(jumped, &governance.genesis);
    starts.retain(|&(epoch, digest)| !survey.chain.contains(epoch, digest));
    for anchor in earlier_anchors(&governance.network, &survey.chain) {
        starts.first()?;
        let chain = read_chain(anchor, &survey.holdings, governance).await;
        starts.retain(|&(epoch, digest)| !chain.contains(epoch, digest));
    }
    let (epoch, digest) = starts.first()?;
    Some(format!(
        "It carries a change through committee {digest:.16}, of epoch {epoch}, which this folder does not know."
    ))
}
