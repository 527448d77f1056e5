//! The genesis configuration of a reference ledger. Every replica of a ledger must use the same
//! one.

use std::sync::Arc;

use bytes::Bytes;
use tidewater_host::HostConfig;
use tidewater_protocol::{
    Admission, AppliedChange, Digest, Encode, Genesis, LedgerId, VerifyingKey,
};

use crate::{
    AccountId, AccountNames, Opening, limits::LimitsConfig, netting, transaction::MAX_LOCAL_COST,
};

/// One ledger's genesis state and parameters.
#[derive(Clone, Debug)]
pub struct LedgerConfig {
    /// The network's root of trust.
    pub genesis: Genesis,
    /// This ledger.
    pub ledger: LedgerId,
    /// The committee changes that admitted this ledger, if it joined. Set it with [`Self::admitted_by`].
    pub admission: Admission<AppliedChange>,
    /// The keys of the genesis accounts, 32 bytes each.
    pub keys: Bytes,
    /// The genesis accounts that have a name, such as an IBAN, as a second address.
    pub names: AccountNames,
    /// The code of the genesis contracts, which are numbered after the genesis accounts.
    pub contracts: Vec<Bytes>,
    /// Each genesis account's balance of each asset.
    pub opening_balance: u128,
    /// The accounts and balances of an ended ledger, if this is its successor. It must [fit](Opening::fits).
    pub opening: Option<Arc<Opening>>,
    /// The number of the other ledgers' genesis accounts. Their balances count as locked at each
    /// asset's home.
    pub accounts_elsewhere: u64,
    /// The most unacknowledged messages on an outbound lane. Refunds and announcements are exempt.
    pub lane_limit: u64,
    /// The initial cap and budget of every lane. All ledgers of a network start with the same.
    pub limits: LimitsConfig,
    /// The most bytes of state that the ledger may add to its genesis state.
    pub state_bytes: u64,
    /// The most bytes of state that one sponsor may hold without a grant from the governors.
    pub state_quota: u64,
    /// The checkpoint interval that leaders aim for. Execution does not depend on it.
    pub checkpoint_ms: u64,
    /// The interval between snapshots.
    pub snapshots: SnapshotInterval,
}

/// The interval between snapshots. One is due after both `ms` and `work`, or else after `blocks`.
/// All three are counted from the blocks alone, so every replica takes the same snapshots.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SnapshotInterval {
    /// Milliseconds of block time.
    pub ms: u64,
    /// Items executed, plus messages sent and applied, plus one for each 512 bytes of them and for each
    /// 2,000 fuel, plus six for each signature of a certificate.
    pub work: u64,
    /// The number of blocks.
    pub blocks: u64,
}

impl Default for SnapshotInterval {
    fn default() -> Self {
        Self { ms: 20_000, work: 100_000, blocks: 10_000 }
    }
}

impl LedgerConfig {
    /// The default configuration, with [`netting`] as the only genesis contract. It assumes that
    /// every ledger has equally many accounts.
    pub fn new(genesis: Genesis, ledger: LedgerId, keys: Bytes) -> Self {
        let others = genesis.register.ledger_count().saturating_sub(1);
        Self {
            accounts_elsewhere: (others * keys.len() / size_of::<VerifyingKey>()) as u64,
            genesis,
            ledger,
            admission: Admission::NONE,
            keys,
            names: AccountNames::default(),
            contracts: vec![netting::code()],
            opening_balance: 1_000_000_000_000,
            opening: None,
            lane_limit: 32_000_000,
            limits: LimitsConfig::default(),
            state_bytes: 2 << 30,
            state_quota: 4 << 20,
            checkpoint_ms: 40,
            snapshots: SnapshotInterval::default(),
        }
    }

    /// This configuration for a ledger that joins by `admission`, which the caller has verified.
    #[must_use]
    pub fn admitted_by(self, admission: Admission<AppliedChange>) -> Self {
        let genesis = self.genesis.at(admission.start(&self.genesis).1);
        Self { genesis, admission, ..self }
    }

    /// A digest of the accounts and the rules that only a reference ledger has.
    fn digest(&self) -> Digest {
        let SnapshotInterval { ms, work, blocks } = self.snapshots;
        let rules = (self.opening_balance, self.state_bytes, self.state_quota, (ms, work, blocks));
        let fields = (Digest::of(&self.keys), self.names.to_bytes(), &self.contracts, rules);
        let mut bytes = fields.to_bytes().to_vec();
        self.opening.iter().for_each(|it| it.encode(&mut bytes));
        Digest::tagged("tidewater/reference-genesis/1", &bytes)
    }

    /// The digest of the block at height 0. It hashes every account's key.
    pub fn genesis_digest(&self) -> Digest {
        self.host().genesis_digest()
    }

    /// The part that configures the embedded host.
    pub(crate) fn host(&self) -> HostConfig {
        HostConfig {
            genesis: self.genesis.clone(),
            ledger: self.ledger,
            admission: self.admission.clone(),
            genesis_state: self.digest(),
            opening_locked: self.opening_balance.saturating_mul(self.accounts_elsewhere.into()),
            lane_limit: self.lane_limit,
            limits: self.limits,
            max_local_cost: MAX_LOCAL_COST,
        }
    }

    /// The number of genesis accounts, which is also the first contract's number.
    pub fn accounts(&self) -> u64 {
        (self.keys.len() / size_of::<VerifyingKey>()) as u64
    }

    /// The key of a genesis account.
    pub fn key(&self, account: AccountId) -> Option<VerifyingKey> {
        self.keys.as_chunks().0.get(account.index()).copied().map(VerifyingKey)
    }
}
