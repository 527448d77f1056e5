//! [`Chain`]: all that a sealer reads from its chain's node, and all that it sends there.

use std::ops::Range;
use std::time::Duration;

use tidewater_connector::api::async_trait;
use tidewater_host::RecordedDelivery;
use tidewater_protocol::{
    AssetId, Bytes, Certificate, Committee, CommitteeHead, Digest, Encode, LaneState, LedgerId,
    Sequence, TreeHead, canonical,
};

use super::action::{Action, LaneEpoch};

/// One node of the chain, the contracts on it, and one account. Any call may be dropped at any time.
#[async_trait]
pub trait Chain: Send + Sync + 'static {
    /// Where the contracts are.
    fn deployment(&self) -> Deployment;

    /// The pause between two questions for a new block.
    fn poll_interval(&self) -> Duration {
        Duration::from_millis(50)
    }

    /// The newest final block.
    async fn final_block(&self) -> Result<BlockId, ChainError>;

    /// The time of the newest block, final or not, in Unix milliseconds. `None` if each block is final at once.
    async fn newest_time_ms(&self) -> Result<Option<u64>, ChainError>;

    /// The first of these final blocks and any number of the next, with the gateway's numbered events.
    /// Each event must be from the block with that very hash. The sealer detects missing events.
    /// It then asks with `is_thorough`, so that no hint such as a bloom filter decides what is read.
    async fn blocks(
        &self,
        numbers: Range<u64>,
        is_thorough: bool,
    ) -> Result<Vec<ChainBlock>, ChainError>;

    /// The gateway's `eventCount()` after a block that has just been the newest final one.
    async fn event_count(&self, at: BlockId) -> Result<u64, ChainError>;

    /// The lanes with each of `peers` after such a block.
    async fn lanes(&self, at: BlockId, peers: &[LedgerId]) -> Result<Vec<LaneView>, ChainError>;

    /// Whether the escrow has a token for `asset` after such a block.
    async fn is_listed(&self, at: BlockId, asset: AssetId) -> Result<bool, ChainError>;

    /// The votes for `action` in the newest block, final or not.
    async fn votes(&self, action: &Action) -> Result<Votes, ChainError>;

    /// Sends `call` from this account, and returns the number of the block in which it succeeded.
    /// Many calls may be on their way at once.
    async fn post(&self, call: Call) -> Result<u64, ChainError>;
}

/// A failed request to the chain's node, with a message for the operator. The sealer tries again.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct ChainError(pub String);

/// The identity of one deployment of the contracts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Deployment {
    /// The chain's id.
    pub chain_id: u64,
    /// The address of the gateway's proxy.
    pub gateway: [u8; 20],
    /// The block that holds the event `Started`. It is the ledger's block at height 1.
    pub first_block: u64,
}

impl Deployment {
    /// The ledger's [`genesis_state`](tidewater_host::HostConfig::genesis_state).
    pub fn digest(&self) -> Digest {
        let fields = (self.chain_id, self.gateway, self.first_block);
        Digest::tagged("tidewater/evm-deployment/1", &fields.to_bytes())
    }
}

/// One block of the chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BlockId {
    /// Its number on the chain.
    pub number: u64,
    /// Its hash.
    pub hash: Digest,
}

canonical!(struct BlockId { number, hash });

/// A final block, with the gateway's events in it.
#[derive(Clone, Debug)]
pub struct ChainBlock {
    /// The block.
    pub id: BlockId,
    /// Its parent's hash.
    pub parent: Digest,
    /// Its time, in Unix milliseconds.
    pub time_ms: u64,
    /// The numbered events with their numbers, in the order of the block's logs.
    pub events: Vec<(u64, Recorded)>,
}

/// A numbered event of `IGateway`.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "`IGateway.sol` describes the event of each name")]
pub enum Recorded {
    Started,
    Sent { destination: LedgerId, sequence: Sequence, body: Bytes },
    Delivered(Box<RecordedDelivery>),
    Followed(Box<Certificate>),
    Noted(Bytes),
    LaneStopped(LedgerId),
    Acted(Action),
}

/// The contracts' state for one peer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LaneView {
    /// Whether the lanes have been opened.
    pub exists: bool,
    /// Whether they still take messages.
    pub state: LaneState,
    /// The head of the lane to the peer.
    pub outbound: TreeHead,
    /// The head of what was applied from the peer.
    pub applied: TreeHead,
    /// The peer's committee that the gateway trusts.
    pub epoch: LaneEpoch,
    /// Whether the light client has that committee's keys.
    pub is_installed: bool,
    /// Whether the inbound lane is stopped.
    pub is_stopped: bool,
    /// How many stops have ended.
    pub stop_round: u32,
    /// How many actions have been about the peer.
    pub nonce: u64,
}

impl LaneView {
    /// Whether the contracts accept the source's certificates.
    pub fn is_running(&self) -> bool {
        self.exists && !self.is_stopped && self.state != LaneState::Closed
    }
}

/// The votes for one action.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Votes {
    /// The action's hash, which a vote names.
    pub hash: Digest,
    /// How many sealers have voted.
    pub sealers: usize,
    /// Whether the owner has.
    pub has_owner: bool,
    /// Whether this account has.
    pub has_own: bool,
}

/// A transaction of a sealer or of the owner.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Call {
    /// `IGateway.note`, with at most 64 notes. Without any, it only causes a block.
    Note(Vec<Bytes>),
    /// `ILightClient.install`, for a committee of rules 2.
    Install(Committee),
    /// `IGateway.follow`, with an aggregate certificate and the next committee's head.
    Follow(Box<Certificate>, CommitteeHead),
    /// `ICouncil.stop`, with a source and its lane's round.
    Stop(LedgerId, u32),
    /// `ICouncil.vote`.
    Vote(Action),
    /// `ICouncil.execute`.
    Execute(Action),
}
