//! The accounts: balances, keys and nonces.
//!
//! Value is created only by `mint` and destroyed only by `burn`. Both are counted, so for every
//! asset `held + burned = opening + minted`.

use std::ops::Range;

use tidewater_protocol::{DecodeError, Encode, Reader, VerifyingKey};

use crate::quotas::ACCOUNT_BYTES;
use crate::{AccountId, AssetId, LedgerConfig, MAX_GAPS, nonces::Nonces, paged::Paged};

/// The totals of one asset on one ledger, modulo 2¹²⁸.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Totals {
    /// The sum of the balances at genesis.
    pub opening: u128,
    /// The sum of the balances now.
    pub held: u128,
    /// The total debited by outbound transfers.
    pub burned: u128,
    /// The total credited by inbound transfers and refunds.
    pub minted: u128,
}

#[derive(Clone)]
pub(crate) struct Accounts {
    /// The number of accounts whose keys are in the configuration.
    genesis_accounts: usize,
    /// The keys of the accounts created since genesis. A contract has none.
    created: Paged<Option<VerifyingKey>>,
    nonces: Paged<Nonces>,
    assets: Vec<Holdings>,
}

#[derive(Clone)]
struct Holdings {
    balances: Paged<u128>,
    burned: u128,
    minted: u128,
}

impl Accounts {
    pub fn new(config: &LedgerConfig) -> Self {
        let genesis_accounts = config.accounts() as usize;
        let balances = Paged::filled(config.opening_balance, genesis_accounts);
        Self {
            genesis_accounts,
            created: Paged::filled(None, 0),
            nonces: Paged::filled(Nonces::default(), genesis_accounts),
            assets: vec![
                Holdings { balances, burned: 0, minted: 0 };
                config.genesis.register.asset_count()
            ],
        }
    }

    pub fn len(&self) -> usize {
        self.nonces.len()
    }

    /// Creates an account with `key`, or a contract's account if that is `None`. The quotas bound
    /// their number.
    pub fn create(&mut self, key: Option<VerifyingKey>) -> AccountId {
        let account = AccountId(self.len() as u64);
        self.created.push(key);
        self.nonces.push(Nonces::default());
        self.assets.iter_mut().for_each(|holdings| holdings.balances.push(0));
        account
    }

    pub fn key(&self, config: &LedgerConfig, account: AccountId) -> Option<VerifyingKey> {
        config.key(account).or_else(|| self.created_key(account))
    }

    /// Whether the account exists and is not a contract. For a genesis account this needs no
    /// lookup.
    pub fn has_key(&self, account: AccountId) -> bool {
        account.index() < self.genesis_accounts || self.created_key(account).is_some()
    }

    fn created_key(&self, account: AccountId) -> Option<VerifyingKey> {
        *self.created.get(account.index().checked_sub(self.genesis_accounts)?)?
    }

    pub fn nonces(&self, account: AccountId) -> Option<&Nonces> {
        self.nonces.get(account.index())
    }

    pub fn gaps(&self, account: AccountId) -> usize {
        self.nonces(account).map_or(0, Nonces::gaps)
    }

    /// Marks an unused nonce as used. If that leaves more than `max_gaps` gaps, the lowest is
    /// retired.
    pub fn use_nonce(&mut self, account: AccountId, nonce: u64, max_gaps: usize, time_ms: u64) {
        if let Some(nonces) = self.nonces.get_mut(account.index()) {
            nonces.mark(nonce..nonce + 1, max_gaps, time_ms);
        }
    }

    pub fn balance(&self, account: AccountId, asset: AssetId) -> Option<u128> {
        self.assets.get(asset.index())?.balances.get(account.index()).copied()
    }

    /// Debits `amount`, which the account must hold.
    pub fn burn(&mut self, account: AccountId, asset: AssetId, amount: u128) {
        let holdings = &mut self.assets[asset.index()];
        *holdings.balances.get_mut(account.index()).expect("the balance was checked") -= amount;
        holdings.burned = holdings.burned.wrapping_add(amount);
    }

    /// Credits `amount`. Returns `None` and changes nothing if the balance does not exist or would
    /// overflow.
    #[inline]
    pub fn mint(&mut self, account: AccountId, asset: AssetId, amount: u128) -> Option<()> {
        let holdings = self.assets.get_mut(asset.index())?;
        let balance = holdings.balances.get_mut(account.index())?;
        *balance = balance.checked_add(amount)?;
        holdings.minted = holdings.minted.wrapping_add(amount);
        Some(())
    }

    pub fn totals(&self, config: &LedgerConfig) -> Vec<Totals> {
        let opening = config.opening_balance.wrapping_mul(self.genesis_accounts as u128);
        let totals = self.assets.iter().map(|Holdings { balances, burned, minted }| {
            let held = balances.iter().copied().fold(0, u128::wrapping_add);
            Totals { opening, held, burned: *burned, minted: *minted }
        });
        totals.collect()
    }

    /// Encodes what differs from genesis.
    pub fn save(&self, config: &LedgerConfig, out: &mut Vec<u8>) {
        Vec::from_iter(self.created.iter()).encode(out);
        let used = self.nonces.iter().enumerate().flat_map(|(index, nonces)| {
            nonces.ranges().map(move |range| (AccountId(index as u64), range))
        });
        Vec::from_iter(self.nonces.iter().flat_map(Nonces::gap_times_ms)).encode(out);
        Vec::from_iter(used).encode(out);
        for holdings in &self.assets {
            let opening =
                |index| if index < self.genesis_accounts { config.opening_balance } else { 0 };
            let changed = holdings.balances.iter().enumerate();
            let changed = changed.filter(|&(index, balance)| *balance != opening(index));
            let changed = changed.map(|(index, balance)| (AccountId(index as u64), *balance));
            (holdings.burned, holdings.minted, Vec::from_iter(changed)).encode(out);
        }
    }

    pub fn load(config: &LedgerConfig, reader: &mut Reader) -> Result<Self, DecodeError> {
        const INVALID: DecodeError = DecodeError::Invalid("account");
        let mut accounts = Self::new(config);
        for key in
            reader.list(config.contracts.len() + (config.state_bytes / ACCOUNT_BYTES) as usize)?
        {
            accounts.create(key);
        }
        let mut gap_times_ms = reader.read::<Vec<u64>>()?.into_iter();
        for (account, used) in reader.read::<Vec<(AccountId, Range<u64>)>>()? {
            let nonces = accounts.nonces.get_mut(account.index());
            let ascends = |nonces: &&mut Nonces| nonces.next() <= used.start && !used.is_empty();
            let time_ms = if used.start == 0 { 0 } else { gap_times_ms.next().ok_or(INVALID)? };
            nonces.filter(ascends).ok_or(INVALID)?.mark(used, MAX_GAPS, time_ms);
        }
        for holdings in &mut accounts.assets {
            (holdings.burned, holdings.minted) = reader.read()?;
            for (account, balance) in reader.read::<Vec<(AccountId, u128)>>()? {
                *holdings.balances.get_mut(account.index()).ok_or(INVALID)? = balance;
            }
        }
        Ok(accounts)
    }
}
