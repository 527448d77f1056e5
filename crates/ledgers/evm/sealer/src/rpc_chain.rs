//! The sealer's [`Chain`], over one node's JSON-RPC.

use std::convert::Infallible;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::future::try_join_all;
use futures::{StreamExt, stream, try_join};
use tidewater_agent::sealer::{
    Action, BlockId, Call, Chain, ChainBlock, ChainError, Deployment, LaneView, Votes,
};
use tidewater_evm::abi::{Council, Escrow, Gateway, LightClient};
use tidewater_evm::{
    Account, AccountKey, Address, B256, Block, Bytes, Contracts, Error, Finality, Node, Result,
    SolCall, Transaction, calls,
};
use tidewater_net::async_trait;
use tidewater_protocol::{AssetId, Digest, LedgerId};

use crate::actions::{decode_epoch, decode_head, decode_state, encode_action};
use crate::events::decode_event;
use crate::finality::FinalityDriver;

/// The most blocks in one answer, and how many of them are read at once.
const BLOCKS_PER_READ: usize = 32;
const BLOCKS_IN_FLIGHT: usize = 8;
const NOTE_GAS: u64 = 100_000;
/// The gas for a vote, and for stopping a lane if that vote decides it.
const VOTE_GAS: u64 = 500_000;

/// A ledger's contracts as one node shows them, and one account.
pub struct RpcChain {
    node: Node,
    contracts: Contracts,
    account: Option<Account>,
    /// The newest block with a post of this account, or else the deployment's.
    posted: AtomicU64,
}

impl RpcChain {
    /// The contracts that the node's chain file names. Without a `key` it can only read.
    pub fn new(node: Node, key: Option<AccountKey>) -> Result<Self> {
        let contracts = node.file().deployed()?;
        let account = key.map(|key| Account::start(node.clone(), key));
        Ok(Self { node, contracts, account, posted: contracts.first_block.into() })
    }

    /// Causes the blocks that make this account's posts final, if nothing else does.
    pub async fn drive_to_finality(&self) -> Infallible {
        match &self.account {
            Some(account) if self.node.file().finality == Finality::Finalized => {
                let (node, first_block) = (&self.node, self.contracts.first_block);
                FinalityDriver { node, account, first_block, posted: &self.posted }.run().await
            }
            _ => std::future::pending().await,
        }
    }

    /// The version of the gateway's code. It fails for version 1, which cannot execute an order.
    pub async fn gateway_version(&self) -> Result<u16> {
        self.gateway(None, Gateway::versionCall {}).await
    }

    async fn gateway<C: SolCall>(&self, at: Option<BlockId>, call: C) -> Result<C::Return> {
        self.node.view_at(at.map(|it| it.number), self.contracts.gateway, call).await
    }

    async fn block(&self, number: u64, is_thorough: bool) -> Result<ChainBlock> {
        let block = self.node.block(number).await?;
        let receipts = match is_thorough {
            true => self.node.receipts_ignoring_bloom(&block, self.contracts.gateway).await?,
            false => self.node.receipts(&block, self.contracts.gateway).await?,
        };
        let logs = receipts.iter().flat_map(|it| &it.logs);
        let events = logs.filter_map(|log| decode_event(log).transpose());
        let events = events.collect::<std::result::Result<_, _>>().map_err(|error| {
            Error::Invalid(format!("an event of block {number} is malformed: {error}"))
        })?;
        let (parent, time_ms) = (Digest(block.parent_hash.0), block.timestamp.saturating_mul(1000));
        Ok(ChainBlock { id: id_of(&block), parent, time_ms, events })
    }

    async fn lane(
        &self,
        at: BlockId,
        peer: u16,
        [client, council]: [Address; 2],
    ) -> Result<LaneView> {
        let (node, number) = (&self.node, Some(at.number));
        let (lane, heads, nonce) = try_join!(
            self.gateway(Some(at), Gateway::laneOfCall::new((peer,))),
            self.gateway(Some(at), Gateway::headsCall::new((peer,))),
            node.view_at(number, council, Council::noncesCall::new((peer,))),
        )?;
        let is_installed = LightClient::isInstalledCall::new((lane.epoch.committee,));
        let unknown = || Error::Invalid(format!("a lane has the unknown state {}", lane.state));
        Ok(LaneView {
            exists: lane.exists,
            state: decode_state(lane.state).ok_or_else(unknown)?,
            outbound: decode_head(heads.outbound),
            applied: decode_head(heads.applied),
            epoch: decode_epoch(lane.epoch),
            is_installed: node.view_at(number, client, is_installed).await?,
            is_stopped: lane.isStopped,
            stop_round: lane.stopRound,
            nonce,
        })
    }

    async fn council(&self) -> Result<Address> {
        self.gateway(None, Gateway::councilCall {}).await
    }

    /// The council, and the hash that its votes for `action` name.
    async fn subject(&self, action: &Action) -> Result<(Address, B256)> {
        let (council, call) =
            (self.council().await?, Council::hashOfCall::new((encode_action(action),)));
        Ok((council, self.node.view(council, call).await?))
    }

    async fn transaction(&self, from: Address, call: Call) -> Result<Transaction> {
        let gateway = self.contracts.gateway;
        Ok(match call {
            Call::Note(notes) => {
                let notes = notes.into_iter().map(Bytes).collect();
                calls::sized(gateway, &Gateway::noteCall::new((notes,)), NOTE_GAS)
            }
            Call::Install(committee) => {
                calls::install(self.gateway(None, Gateway::lightClientCall {}).await?, &committee)?
            }
            Call::Follow(certificate, head) => calls::follow(gateway, &certificate, &head)?,
            Call::Stop(source, round) => {
                let stop = Council::stopCall::new((source.0, round));
                Transaction::call(self.council().await?, &stop, VOTE_GAS)
            }
            Call::Vote(action) => {
                let (council, hash) = self.subject(&action).await?;
                Transaction::call(council, &Council::voteCall::new((hash,)), VOTE_GAS)
            }
            Call::Execute(action) => {
                let execute = Council::executeCall::new((encode_action(&action),)).abi_encode();
                self.node.estimated(from, Some(self.council().await?), execute).await?
            }
        })
    }
}

fn id_of(block: &Block) -> BlockId {
    BlockId { number: block.number, hash: Digest(block.hash.0) }
}

fn failed(error: Error) -> ChainError {
    ChainError(error.to_string())
}

type Answer<T> = std::result::Result<T, ChainError>;

#[async_trait]
impl Chain for RpcChain {
    fn deployment(&self) -> Deployment {
        let Contracts { gateway, first_block } = self.contracts;
        Deployment { chain_id: self.node.file().chain_id, gateway: gateway.into(), first_block }
    }

    fn poll_interval(&self) -> Duration {
        self.node.file().poll_interval()
    }

    async fn final_block(&self) -> Answer<BlockId> {
        self.node.final_block().await.map(|block| id_of(&block)).map_err(failed)
    }

    async fn newest_time_ms(&self) -> Answer<Option<u64>> {
        if self.node.file().finality == Finality::Latest {
            return Ok(None);
        }
        let newest = self.node.latest_block().await.map_err(failed)?;
        Ok(Some(newest.timestamp.saturating_mul(1000)))
    }

    async fn blocks(&self, numbers: Range<u64>, is_thorough: bool) -> Answer<Vec<ChainBlock>> {
        let reads = stream::iter(numbers.take(BLOCKS_PER_READ))
            .map(|number| self.block(number, is_thorough));
        let (mut reads, mut blocks) = (reads.buffered(BLOCKS_IN_FLIGHT), Vec::new());
        while let Some(read) = reads.next().await {
            match read {
                Ok(block) => blocks.push(block),
                Err(error) if blocks.is_empty() => return Err(failed(error)),
                // A node that limits its callers' rates still lets them advance.
                Err(_) => break,
            }
        }
        Ok(blocks)
    }

    async fn event_count(&self, at: BlockId) -> Answer<u64> {
        self.gateway(Some(at), Gateway::eventCountCall {}).await.map_err(failed)
    }

    async fn lanes(&self, at: BlockId, peers: &[LedgerId]) -> Answer<Vec<LaneView>> {
        let client = self.gateway(Some(at), Gateway::lightClientCall {});
        let others = try_join!(client, self.council()).map_err(failed)?.into();
        try_join_all(peers.iter().map(|peer| self.lane(at, peer.0, others))).await.map_err(failed)
    }

    async fn is_listed(&self, at: BlockId, asset: AssetId) -> Answer<bool> {
        let escrow = self.gateway(None, Gateway::escrowCall {}).await.map_err(failed)?;
        let listed =
            self.node.view_at(Some(at.number), escrow, Escrow::assetOfCall::new((asset.0,)));
        Ok(!listed.await.map_err(failed)?.token.is_zero())
    }

    async fn votes(&self, action: &Action) -> Answer<Votes> {
        let (council, hash) = self.subject(action).await.map_err(failed)?;
        let own = self.account.as_ref().map_or(Address::ZERO, Account::address);
        let (votes, has_own) = try_join!(
            self.node.view(council, Council::votesCall::new((hash,))),
            self.node.view(council, Council::hasVotedCall::new((hash, own))),
        )
        .map_err(failed)?;
        let sealers = votes.count.saturating_to();
        Ok(Votes { hash: Digest(hash.0), sealers, has_owner: votes.hasOwner, has_own })
    }

    async fn post(&self, call: Call) -> Answer<u64> {
        let account =
            self.account.as_ref().ok_or(ChainError("no account's key was given".into()))?;
        let transaction = self.transaction(account.address(), call).await.map_err(failed)?;
        let block = account.execute(transaction).await.map_err(failed)?.block_number;
        self.posted.fetch_max(block, Ordering::Relaxed);
        Ok(block)
    }
}
