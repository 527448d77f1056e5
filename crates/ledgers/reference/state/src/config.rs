//! All that a ledger starts from. Every replica of a ledger must hold the same charter.

use bytes::Bytes;
use tidewater_host::HostConfig;
use tidewater_protocol::{Genesis, LedgerId, VerifyingKey};

use crate::{AccountId, MAX_DATA, cost::MAX_LOCAL_COST, limits::LimitsConfig, netting};

/// One ledger's genesis and its rules.
#[derive(Clone, Debug)]
pub struct LedgerConfig {
    /// The network's root of trust.
    pub genesis: Genesis,
    /// Which of its ledgers this is.
    pub ledger: LedgerId,
    /// The keys of the first accounts, 32 bytes each.
    pub keys: Bytes,
    /// The code of the contracts that take the numbers after those accounts.
    pub contracts: Vec<Bytes>,
    /// How many assets there are.
    pub assets: u16,
    /// What each of the first accounts holds of each asset.
    pub opening_balance: u64,
    /// How many unacknowledged messages a lane may hold. Only refunds go beyond it.
    pub lane_limit: u64,
    /// The limits with which every inbound lane starts, here and on the other ledgers.
    pub limits: LimitsConfig,
    /// The longest memo, text or input that each ledger takes, by destination.
    pub max_payloads: Vec<usize>,
    /// The bytes of lasting state that the ledger holds beyond its genesis.
    pub state_bytes: u64,
    /// The most of them that a genesis account and all that it creates may hold without a grant.
    pub state_quota: u64,
    /// The time between checkpoints that leaders aim at. Execution does not depend on it.
    pub checkpoint_ms: u64,
    /// When snapshots are taken.
    pub snapshots: SnapshotInterval,
}

/// A snapshot is due once `ms` and `work` have both passed since the last one, or else `blocks`.
/// All three are counted on the chain, so that every replica takes the same snapshots.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SnapshotInterval {
    /// Milliseconds of block time.
    pub ms: u64,
    /// Items executed, plus messages sent and applied, plus one for each 512 bytes of them.
    pub work: u64,
    /// Blocks.
    pub blocks: u64,
}

impl Default for SnapshotInterval {
    fn default() -> Self {
        Self { ms: 20_000, work: 100_000, blocks: 10_000 }
    }
}

impl LedgerConfig {
    /// A charter with the usual rules, and [`netting`] as its one contract.
    pub fn new(genesis: Genesis, ledger: LedgerId, keys: Bytes) -> Self {
        Self {
            max_payloads: vec![MAX_DATA; genesis.ledgers.len()],
            genesis,
            ledger,
            keys,
            contracts: vec![netting::code()],
            assets: 4,
            opening_balance: 1_000_000_000_000,
            lane_limit: 16_000_000,
            limits: LimitsConfig::default(),
            state_bytes: 2 << 30,
            state_quota: 4 << 20,
            checkpoint_ms: 40,
            snapshots: SnapshotInterval::default(),
        }
    }

    /// The part that configures the embedded host.
    pub(crate) fn host(&self) -> HostConfig {
        HostConfig {
            genesis: self.genesis.clone(),
            ledger: self.ledger,
            assets: self.assets,
            lane_limit: self.lane_limit,
            limits: self.limits,
            max_payloads: self.max_payloads.clone(),
            max_local_cost: MAX_LOCAL_COST,
        }
    }

    /// How many accounts have a key at genesis. It is also the first contract's number.
    pub fn accounts(&self) -> u64 {
        (self.keys.len() / size_of::<VerifyingKey>()) as u64
    }

    /// The key of one of those accounts.
    pub fn key(&self, account: AccountId) -> Option<VerifyingKey> {
        self.keys.as_chunks().0.get(account.index()).copied().map(VerifyingKey)
    }
}
