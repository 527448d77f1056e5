//! How much lasting state each sponsor holds: accounts, contracts, their storage, and nonce gaps.
//! The weights are upper bounds on what each takes in memory and in a snapshot.

use std::{collections::BTreeMap, sync::Arc};

use tidewater_proof::{Encode, Malformed, Reader};

use crate::{AccountId, Rejection};

/// An account or a contract's number, with its first [`FREE_GAPS`] gaps. A number is never reused.
pub(crate) const ACCOUNT_BYTES: u64 = 512;
/// Each further gap in an account's nonces.
pub(crate) const GAP_BYTES: u64 = 64;
/// The gaps that an account may leave even when its sponsor's quota is used up.
pub(crate) const FREE_GAPS: usize = 8;

/// A ledger holds as much state as this many sponsors may.
const QUOTAS_IN_A_LEDGER: u64 = 512;

#[derive(Clone)]
pub(crate) struct Quotas {
    quota: u64,
    total: u64,
    /// By sponsor, for those who hold anything.
    used: Arc<BTreeMap<AccountId, u64>>,
}

impl Quotas {
    pub fn new(quota: u64) -> Self {
        Self { quota, total: 0, used: Arc::default() }
    }

    pub fn used(&self, sponsor: AccountId) -> u64 {
        self.used.get(&sponsor).copied().unwrap_or(0)
    }

    pub fn free(&self, sponsor: AccountId) -> u64 {
        let in_ledger = self.quota.saturating_mul(QUOTAS_IN_A_LEDGER).saturating_sub(self.total);
        self.quota.saturating_sub(self.used(sponsor)).min(in_ledger)
    }

    /// Whether the sponsor has room for `needed` more bytes.
    pub fn check(&self, sponsor: AccountId, needed: u64) -> Result<(), Rejection> {
        let free = self.quota.saturating_sub(self.used(sponsor));
        if needed > free {
            return Err(Rejection::OverQuota { needed, free });
        }
        if needed > self.free(sponsor) { Err(Rejection::NoRoom) } else { Ok(()) }
    }

    /// Records that something of the sponsor's has gone from `before` to `after` bytes.
    pub fn resize(&mut self, sponsor: AccountId, before: u64, after: u64) {
        if before != after {
            self.total = self.total.saturating_sub(before) + after;
            match self.used(sponsor).saturating_sub(before) + after {
                0 => Arc::make_mut(&mut self.used).remove(&sponsor),
                used => Arc::make_mut(&mut self.used).insert(sponsor, used),
            };
        }
    }

    pub fn save(&self, out: &mut Vec<u8>) {
        Vec::from_iter(&*self.used).encode(out);
    }

    pub fn load(quota: u64, reader: &mut Reader) -> Result<Self, Malformed> {
        let used = BTreeMap::from_iter(reader.read::<Vec<(AccountId, u64)>>()?);
        let total = used.values().try_fold(0u64, |total, used| total.checked_add(*used));
        let total = total.filter(|total| *total < u64::MAX / 2);
        Ok(Self { quota, total: total.ok_or(Malformed::Invalid("quotas"))?, used: Arc::new(used) })
    }
}
