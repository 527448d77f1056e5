//! Reads balances from the ERC-20s that stand for the network's assets.

use alloy::primitives::{Address, U256};
use futures::future::try_join_all;

use crate::abi::{Escrow, Gateway, Token};
use crate::error::Result;
use crate::node::Node;

/// A ledger's tokens, by asset.
pub struct Tokens {
    node: Node,
    /// Each token, with its base units in one minor unit. `None` for an asset that is not listed, or is
    /// retired, so that its token is not shown as the asset that has its id now.
    listed: Vec<Option<(Address, u128)>>,
}

impl Tokens {
    /// Asks the escrow for the tokens of the first `assets`.
    pub async fn read(node: &Node, assets: usize) -> Result<Self> {
        let escrow = node.view(node.file().deployed()?.gateway, Gateway::escrowCall {}).await?;
        let asked =
            (0..assets as u32).map(|asset| node.view(escrow, Escrow::assetOfCall { asset }));
        let token = |it: Escrow::Asset| {
            (!it.token.is_zero() && !it.isRetired).then_some((it.token, it.unit))
        };
        let listed = try_join_all(asked).await?.into_iter().map(token).collect();
        Ok(Self { node: node.clone(), listed })
    }

    /// Each asset's token, if it is listed.
    pub fn addresses(&self) -> impl Iterator<Item = Option<Address>> {
        self.listed.iter().map(|it| it.map(|(token, _)| token))
    }

    /// What `account` holds of each asset in whole minor units, at block `number` or else the newest.
    pub async fn balances(&self, account: Address, number: Option<u64>) -> Result<Vec<u128>> {
        let balance = |listed: Option<(Address, u128)>| async move {
            let Some((token, unit)) = listed else { return Ok(0) };
            let held = self.node.view_at(number, token, Token::balanceOfCall { account }).await?;
            Ok((held / U256::from(unit.max(1))).saturating_to())
        };
        try_join_all(self.listed.clone().into_iter().map(balance)).await
    }
}
