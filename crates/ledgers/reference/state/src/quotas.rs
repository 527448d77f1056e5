//! The quotas on each sponsor's state: accounts, contracts, their storage, and nonce gaps
//! (ledger.md, "Lasting state"). The sizes are upper bounds on what each takes in memory and in a
//! snapshot.
//!
//! The quotas never add up to more than the ledger can hold. Up to half of its capacity is divided
//! equally among the sponsors. An eighth is a shared pool, from which any sponsor may borrow while
//! it lasts. The governors grant the rest.

use std::{collections::BTreeMap, sync::Arc};

use tidewater_protocol::{DecodeError, Encode, Reader};

use crate::{AccountId, ExecutionError, LedgerConfig};

/// The bytes that an account or a contract's account takes from its sponsor's quota. They include
/// the first [`FREE_GAPS`] gaps in its nonces.
pub(crate) const ACCOUNT_BYTES: u64 = 512;
/// The size of each further gap in an account's nonces.
pub(crate) const GAP_BYTES: u64 = 64;
/// The gaps that an account may leave even when its sponsor's quota is used up.
pub(crate) const FREE_GAPS: usize = 8;

/// The most accounts and contracts that can ever follow the genesis accounts.
pub(crate) fn max_created(config: &LedgerConfig) -> u64 {
    config.contracts.len() as u64 + config.state_bytes / ACCOUNT_BYTES
}

#[derive(Clone)]
pub(crate) struct Quotas {
    /// The quota that every sponsor has.
    equal: u64,
    /// The most that a sponsor may hold by borrowing.
    most: u64,
    /// The size of the shared pool, and below, how much of it is borrowed.
    spare: u64,
    borrowed: u64,
    /// What the governors may grant beyond the equal quotas.
    grantable: u64,
    /// The quotas that the governors have set. None is below `equal`.
    granted: Arc<BTreeMap<AccountId, u64>>,
    /// The bytes in use, by sponsor. Sponsors that use none are absent.
    used: Arc<BTreeMap<AccountId, u64>>,
}

impl Quotas {
    pub fn new(config: &LedgerConfig) -> Self {
        let sponsors = config.accounts() + config.contracts.len() as u64;
        let (most, spare) = (config.state_quota, config.state_bytes / 8);
        let equal = most.min(config.state_bytes / 2 / sponsors.max(1));
        let grantable = config.state_bytes - spare - equal * sponsors;
        let (granted, used) = Default::default();
        let mut quotas = Self { equal, most, spare, borrowed: 0, grantable, granted, used };
        // The genesis contracts serve everybody, so they get a grant and need not borrow.
        let each = most.min(equal + grantable / config.contracts.len().max(1) as u64);
        (config.accounts()..sponsors).for_each(|contract| quotas.grant(AccountId(contract), each));
        quotas
    }

    pub fn used(&self, sponsor: AccountId) -> u64 {
        self.used.get(&sponsor).copied().unwrap_or(0)
    }

    /// The bytes that the sponsor may hold regardless of other sponsors.
    pub fn quota(&self, sponsor: AccountId) -> u64 {
        self.granted.get(&sponsor).copied().unwrap_or(self.equal)
    }

    fn borrowed_by(&self, sponsor: AccountId) -> u64 {
        self.used(sponsor).saturating_sub(self.quota(sponsor))
    }

    /// The bytes that the sponsor may still add, including what it can borrow.
    pub fn free(&self, sponsor: AccountId) -> u64 {
        let (used, quota) = (self.used(sponsor), self.quota(sponsor));
        let lendable = self.most.saturating_sub(used.max(quota));
        quota.saturating_sub(used) + lendable.min(self.spare.saturating_sub(self.borrowed))
    }

    /// Checks that the sponsor has room for `needed` more bytes.
    pub fn check(&self, sponsor: AccountId, needed: u64) -> Result<(), ExecutionError> {
        let free = self.free(sponsor);
        if needed > free { Err(ExecutionError::OverQuota { needed, free }) } else { Ok(()) }
    }

    /// Records that an item of the sponsor's state has changed from `before` to `after` bytes.
    pub fn resize(&mut self, sponsor: AccountId, before: u64, after: u64) {
        if before != after {
            self.borrowed -= self.borrowed_by(sponsor);
            match self.used(sponsor).saturating_sub(before) + after {
                0 => Arc::make_mut(&mut self.used).remove(&sponsor),
                used => Arc::make_mut(&mut self.used).insert(sponsor, used),
            };
            self.borrowed += self.borrowed_by(sponsor);
        }
    }

    /// Sets the sponsor's quota, which is never below the equal one. The caller checks the [`excess`](Self::excess).
    pub fn grant(&mut self, sponsor: AccountId, quota: u64) {
        self.borrowed -= self.borrowed_by(sponsor);
        match quota {
            0 => Arc::make_mut(&mut self.granted).remove(&sponsor),
            _ => Arc::make_mut(&mut self.granted).insert(sponsor, quota.max(self.equal)),
        };
        self.borrowed += self.borrowed_by(sponsor);
    }

    /// The bytes by which the grants and the borrowing exceed their parts of the ledger's capacity.
    pub fn excess(&self) -> u64 {
        let granted = self.granted.values().map(|quota| quota - self.equal);
        let granted = granted.fold(0, u64::saturating_add).saturating_sub(self.grantable);
        granted.saturating_add(self.borrowed.saturating_sub(self.spare))
    }

    pub fn save(&self, out: &mut Vec<u8>) {
        (Vec::from_iter(&*self.granted), Vec::from_iter(&*self.used)).encode(out);
    }

    pub fn load(config: &LedgerConfig, reader: &mut Reader) -> Result<Self, DecodeError> {
        let [granted, used]: [Vec<(AccountId, u64)>; 2] = [reader.read()?, reader.read()?];
        let total = used.iter().try_fold(0u64, |total, (_, used)| total.checked_add(*used));
        total.filter(|total| *total <= config.state_bytes).ok_or(DecodeError::Invalid("quotas"))?;
        let mut quotas = Self { granted: Arc::default(), ..Self::new(config) };
        granted.into_iter().for_each(|(sponsor, quota)| quotas.grant(sponsor, quota));
        used.into_iter().for_each(|(sponsor, used)| quotas.resize(sponsor, 0, used));
        Ok(quotas)
    }
}
