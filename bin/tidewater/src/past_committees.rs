//! Finds the committees under whose certificates another ledger may have applied lost messages.

use anyhow::Result;
use tidewater_aggregator::{CommitteeChain, TrustAnchor};
use tidewater_protocol::{Committee, Epoch};

use crate::governance::GovernanceClient;

impl GovernanceClient {
    /// The committees that may have certified lost messages. Recoveries may have moved the trust anchor
    /// since the backup, so the chains from genesis and from each earlier anchor count too.
    pub async fn known_committees(&self) -> Result<Vec<Committee>> {
        let GovernanceClient { network, genesis, .. } = self;
        let stored = network.anchor_path().map(|it| TrustAnchor::load_all(&it, network.id()));
        let anchors = stored.transpose()?.into_iter().flatten().chain([TrustAnchor::of(genesis)]);
        let mut chains = Vec::from_iter(anchors.map(|it| CommitteeChain::new(genesis.clone(), it)));
        // Each change is verified, so it does not matter which ledger supplies it.
        for history in self.histories().await.iter().flatten() {
            for chain in &mut chains {
                let mut asked = None;
                while asked.replace(chain.epoch()) != Some(chain.epoch()) {
                    if let Ok(read) = self.handovers(history.source(), chain.epoch()).await {
                        chain.extend_with(&read.changes);
                    }
                }
            }
        }
        chains.push(self.chain().await?);
        let on_chains = chains.iter().flat_map(|chain| {
            (0..=chain.epoch().0).rev().map_while(|it| chain.committee(Epoch(it)).cloned())
        });
        Ok(on_chains.collect())
    }
}
