//! Replaces the code behind a deployed gateway with this release's (evm-actions.md, "Upgrade the contracts").
//!
//! The code is deployed once. The owner and a quorum of the sealers' accounts then vote for the action that
//! installs it. Each voter checks the deployment itself, and so need not trust whoever made it.

use alloy::primitives::{Address, B256, Bytes};
use alloy::sol_types::SolCall;
use serde::Deserialize;
use serde_json::json;
use tidewater_protocol::quorum;

use crate::abi::{Actions, Council, Gateway};
use crate::account::Account;
use crate::error::{Error, Result};
use crate::key::AccountKey;
use crate::node::{Node, Receipt};

/// The slot in which a proxy of ERC-1967 keeps the address of its code.
const CODE_SLOT: &str = "0x360894a13ba1a3210667c828492db98dca3e2076cc3735a920a3ca505d382bbc";

/// The action that gives a gateway this release's code.
pub struct Upgrade {
    node: Node,
    code: Address,
    council: Address,
    action: Council::Action,
    hash: B256,
}

/// The votes that an upgrade has, and needs.
pub struct UpgradeVotes {
    /// How many sealers' accounts have voted.
    pub sealers: usize,
    /// How many must.
    pub needed: usize,
    /// Whether the owner has voted.
    pub has_owner: bool,
}

#[derive(Deserialize)]
struct Creation {
    from: Address,
    to: Option<Address>,
    nonce: alloy::primitives::U64,
    input: Bytes,
}

impl Upgrade {
    /// Deploys this release's code from the account of `key`, and returns that transaction's hash.
    pub async fn deploy_code(node: &Node, key: &AccountKey) -> Result<B256> {
        Ok(execute(node, key, None, Gateway::BYTECODE.to_vec()).await?.transaction_hash)
    }

    /// The upgrade to the code that the transaction `deployment` has created, which must be this release's.
    pub async fn to_code_of(node: &Node, deployment: B256) -> Result<Self> {
        let created: Option<Creation> =
            node.request("eth_getTransactionByHash", json!([deployment])).await?;
        let is_mined = node.receipt(deployment).await?.is_some_and(|it| it.is_success());
        let created =
            created.filter(|it| is_mined && it.to.is_none() && it.input == Gateway::BYTECODE);
        let Creation { from, nonce, .. } = created.ok_or_else(|| {
            Error::Invalid(format!(
                "transaction {deployment} has not deployed this release's gateway"
            ))
        })?;
        let (code, gateway) = (from.create(nonce.to()), node.file().deployed()?.gateway);
        let council = node.view(gateway, Gateway::councilCall {}).await?;
        // No other action takes the nonce of the ledger's own id, so none can void these votes.
        let own = node.view(gateway, Gateway::ledgerCall {}).await?;
        let action = Council::Action {
            lanes: vec![own],
            nonce: node.view(council, Council::noncesCall::new((own,))).await?,
            submission: Bytes::new(),
            calls: vec![
                Actions::upgradeToAndCallCall::new((code, Bytes::new())).abi_encode().into(),
            ],
        };
        let hash = node.view(council, Council::hashOfCall::new((action.clone(),))).await?;
        Ok(Self { node: node.clone(), code, council, action, hash })
    }

    /// The council, and the hash for which an owner that is a contract calls its `vote`.
    pub fn subject(&self) -> (Address, B256) {
        (self.council, self.hash)
    }

    /// Whether the gateway runs the new code.
    pub async fn is_done(&self) -> Result<bool> {
        let slot = json!([self.node.file().deployed()?.gateway, CODE_SLOT, "latest"]);
        Ok(self.node.request::<B256>("eth_getStorageAt", slot).await? == self.code.into_word())
    }

    /// Votes from the account of `key`, if that is the owner's or a sealer's and has not voted yet.
    pub async fn vote(&self, key: &AccountKey) -> Result<()> {
        let (node, account) = (&self.node, key.address());
        let has_vote = node.view(self.council, Council::ownerCall {}).await? == account
            || node.view(self.council, Council::isSealerCall::new((account,))).await?;
        let has_voted = node.view(self.council, Council::hasVotedCall::new((self.hash, account)));
        if has_vote && !has_voted.await? {
            let vote = Council::voteCall::new((self.hash,)).abi_encode();
            execute(node, key, Some(self.council), vote).await?;
        }
        Ok(())
    }

    /// Counts the votes so far.
    pub async fn votes(&self) -> Result<UpgradeVotes> {
        let (count, has_owner) =
            self.node.view(self.council, Council::votesCall::new((self.hash,))).await?.into();
        let needed = quorum(self.node.view(self.council, Council::sealersCall {}).await?.len());
        Ok(UpgradeVotes { sealers: count.saturating_to(), needed, has_owner })
    }

    /// Executes the action, which must have its votes. Any account may pay for that.
    pub async fn execute(&self, key: &AccountKey) -> Result<()> {
        let call = Council::executeCall::new((self.action.clone(),)).abi_encode();
        execute(&self.node, key, Some(self.council), call).await.map(drop)
    }
}

/// Sends one transaction. A running sealer may take its account's nonce first, and it is then sent again.
async fn execute(
    node: &Node,
    key: &AccountKey,
    to: Option<Address>,
    input: Vec<u8>,
) -> Result<Receipt> {
    loop {
        let transaction = node.estimated(key.address(), to, input.clone()).await?;
        match Account::start(node.clone(), key.clone()).execute(transaction).await {
            Err(Error::NonceTaken { .. }) => {}
            result => return result,
        }
    }
}
