//! A copy of the contracts' state, which is read again only for the lanes that events have touched.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_host::Host;
use tidewater_protocol::{AssetId, LedgerId};
use tokio::time::sleep;

use super::chain::{BlockId, Chain, ChainBlock, ChainError, LaneView, Recorded};
use super::error::SealerError;
use super::log_reader::ReadError;

/// The pause before other heads are read again. A node that is making a block may briefly show its state.
const SECOND_LOOK: Duration = Duration::from_secs(1);

#[derive(Clone, Default)]
pub struct ContractState {
    /// By peer. A lane that must be read again is left out.
    pub lanes: BTreeMap<LedgerId, LaneView>,
    /// Whether each asset has a token.
    pub listed: BTreeMap<AssetId, bool>,
}

impl ContractState {
    /// Forgets what `block` may have changed.
    pub fn invalidate(&mut self, block: &ChainBlock) {
        for (_, event) in &block.events {
            let peer = match event {
                Recorded::Started | Recorded::Noted(_) => continue,
                Recorded::Sent { destination: peer, .. } | Recorded::LaneStopped(peer) => *peer,
                Recorded::Delivered(it) => it.delivery.lane().source,
                Recorded::Followed(certificate) => certificate.checkpoint.source,
                Recorded::Acted(_) => {
                    self.lanes.clear();
                    self.listed.retain(|_, is_listed| *is_listed);
                    continue;
                }
            };
            self.lanes.remove(&peer);
        }
        // Installing a committee causes no numbered event.
        self.lanes.retain(|_, lane| lane.is_installed || !lane.exists);
    }

    /// Reads what is missing at the block which `host` has just executed, and compares the heads.
    pub async fn check(
        &mut self,
        host: &Host,
        at: BlockId,
        chain: &dyn Chain,
    ) -> Result<(), ReadError> {
        match self.compare(host, at, chain).await {
            Err(ReadError::Halt(_)) => {
                sleep(SECOND_LOOK).await;
                self.compare(host, at, chain).await
            }
            compared => compared,
        }
    }

    async fn compare(
        &mut self,
        host: &Host,
        at: BlockId,
        chain: &dyn Chain,
    ) -> Result<(), ReadError> {
        let is_missing =
            |it: &LedgerId| *it != host.config().ledger && !self.lanes.contains_key(it);
        let peers = Vec::from_iter(host.register().ledger_ids().filter(is_missing));
        let lanes = if peers.is_empty() { Vec::new() } else { chain.lanes(at, &peers).await? };
        if lanes.len() != peers.len() {
            return Err(ChainError("the chain's node left out a lane".into()).into());
        }
        for (peer, lane) in peers.into_iter().zip(lanes) {
            let applied = host.relay_state().light_clients()[peer.index()].applied();
            // evm.md, "Sealers": no header is signed unless its heads are the contracts'.
            if (lane.outbound, lane.applied) != (host.header().lane_head(peer), applied) {
                let problem = format!("the lanes with ledger {peer} have other heads");
                return Err(SealerError::Diverged { block: at.number, problem }.into());
            }
            self.lanes.insert(peer, lane);
        }
        let assets = host.register().asset_ids().filter(|it| !self.listed.contains_key(it));
        for asset in Vec::from_iter(assets) {
            self.listed.insert(asset, chain.is_listed(at, asset).await?);
        }
        Ok(())
    }
}
