//! The accounts: balances, keys and nonces.
//!
//! Value is created only by `mint` and destroyed only by `burn`. Both are counted, so for every
//! asset `held + burned = opening + minted`.

use std::ops::Range;
use std::sync::Arc;

use tidewater_protocol::{
    DecodeError, Encode, LedgerId, MAX_ASSETS, Reader, Register, VerifyingKey, canonical,
};

use crate::quotas::max_created;
use crate::{AccountId, AssetId, LedgerConfig, MAX_GAPS, Opening, nonces::Nonces, paged::Paged};

/// An account's number is its slot, plus this times the era of the last restore before it was opened.
/// So no number that a lost history gave out is given out again.
pub(crate) const NUMBERS_PER_ERA: u64 = 10_000_000_000;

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

/// Whether the genesis accounts of `ledger` open with a balance of `asset`.
///
/// Every founding ledger opens with every founding asset, and that counts as locked at the asset's
/// home. Later only a home opens with an asset, since any other ledger would create value that nothing backs.
pub fn is_funded(register: &Register, ledger: LedgerId, asset: AssetId) -> bool {
    let founding = register.genesis_entries();
    (ledger.index() < founding.ledgers.len() && asset.index() < founding.assets.len())
        || register.asset(asset).is_some_and(|info| info.home == Some(ledger))
}

/// An account that was created since genesis.
#[derive(Clone, Copy, Default)]
pub(crate) enum Created {
    #[default]
    Contract,
    /// An account from a release that did not record when it was opened.
    Undated {
        key: VerifyingKey,
    },
    Account {
        key: VerifyingKey,
        opened_ms: u64,
    },
}

canonical!(enum Created { 0 => Contract, 1 => Undated { key }, 2 => Account { key, opened_ms } });

#[derive(Clone)]
pub(crate) struct Accounts {
    /// The number of accounts whose keys are in the configuration.
    genesis_accounts: usize,
    created: Paged<Created>,
    nonces: Paged<Nonces>,
    assets: Vec<Holdings>,
    /// For each restore, oldest first: the first slot that was free, and the era.
    pub restores: Vec<(u64, u64)>,
    /// A successor's opening balances, and its suspense account if that has a deficit.
    carried: Option<Arc<Opening>>,
    in_deficit: Option<AccountId>,
}

#[derive(Clone)]
struct Holdings {
    /// Each genesis account's first balance.
    opening: u128,
    balances: Paged<u128>,
    burned: u128,
    minted: u128,
}

impl Accounts {
    pub fn new(config: &LedgerConfig) -> Self {
        let (genesis_accounts, carried) = (config.accounts() as usize, config.opening.clone());
        let with_deficit = carried.as_ref().filter(|it| !it.deficits.is_empty());
        Self {
            genesis_accounts,
            created: Paged::filled(Created::Contract, 0),
            nonces: Paged::filled(Nonces::default(), genesis_accounts),
            assets: Vec::new(),
            restores: carried.as_ref().map(|it| it.eras()).unwrap_or_default(),
            in_deficit: with_deficit.and_then(|it| it.suspense_account()),
            carried,
        }
    }

    /// Opens a balance in every account for each asset of `register` that is new.
    pub fn add_assets(&mut self, config: &LedgerConfig, register: &Register) {
        for asset in register.asset_ids().skip(self.assets.len()) {
            let is_funded = is_funded(register, config.ledger, asset);
            self.add_asset(if is_funded { config.opening_balance } else { 0 });
        }
    }

    /// Gives a successor's accounts their opening balances, once they and the assets exist.
    pub fn carry_balances(&mut self) {
        for &(account, asset, amount) in self.carried.clone().iter().flat_map(|it| &it.balances) {
            let slot = self.slot(account);
            let balance = self.assets[asset.index()].balances.get_mut(slot);
            let balance = balance.expect("the opening fits the ledger");
            *balance = balance.saturating_add(amount);
        }
    }

    /// The sum of the opening balances in `asset`.
    fn opening(&self, asset: AssetId) -> u128 {
        let carried = self.carried.iter().flat_map(|it| &it.balances).filter(|it| it.1 == asset);
        let equal = self.assets[asset.index()].opening.wrapping_mul(self.genesis_accounts as u128);
        carried.fold(equal, |sum, it| sum.wrapping_add(it.2))
    }

    pub fn issued(&self, asset: AssetId) -> i128 {
        let deficit = self.in_deficit.map_or(0, |it| self.deficit(it, asset));
        self.opening(asset).wrapping_sub(deficit).cast_signed()
    }

    /// The part of its balance that `account` cannot spend, because it opened with that deficit.
    #[inline]
    fn deficit(&self, account: AccountId, asset: AssetId) -> u128 {
        if self.in_deficit != Some(account) {
            return 0;
        }
        let mut deficits = self.carried.iter().flat_map(|it| &it.deficits);
        deficits.find(|it| it.0 == asset).map_or(0, |it| it.1)
    }

    /// What `account` has yet to receive to make up its deficit.
    pub fn shortfall(&self, account: AccountId, asset: AssetId) -> u128 {
        self.deficit(account, asset).saturating_sub(self.held(account, asset).unwrap_or(0))
    }

    /// Moves all holdings of the retired asset `old` to its successor, which has just been added.
    pub fn move_asset(&mut self, old: AssetId, new: AssetId) {
        self.assets.swap(old.index(), new.index());
        self.add_asset(0);
        self.assets.swap_remove(old.index());
    }

    fn add_asset(&mut self, opening: u128) -> &mut Holdings {
        let mut balances = Paged::filled(opening, self.genesis_accounts);
        (self.genesis_accounts..self.len()).for_each(|_| balances.push(0));
        self.assets.push_mut(Holdings { opening, balances, burned: 0, minted: 0 })
    }

    pub fn asset_count(&self) -> usize {
        self.assets.len()
    }

    pub fn len(&self) -> usize {
        self.nonces.len()
    }

    /// Whether there is no such account, and an era before the last restore may have given out its number.
    pub fn may_be_lost(&self, account: AccountId) -> bool {
        let is_earlier = |(_, era): &(u64, u64)| account.0 / NUMBERS_PER_ERA < *era;
        self.restores.last().is_some_and(is_earlier) && !self.exists(account)
    }

    pub fn numbers(&self) -> impl Iterator<Item = AccountId> {
        (0..self.len() as u64).map(|slot| self.number(slot))
    }

    fn number(&self, slot: u64) -> AccountId {
        let era = self.restores.iter().rfind(|(first, _)| *first <= slot).map_or(0, |it| it.1);
        AccountId(era.saturating_mul(NUMBERS_PER_ERA).saturating_add(slot))
    }

    /// The account's index in each array. It is past their ends if there is no such account.
    #[inline]
    fn slot(&self, account: AccountId) -> usize {
        if self.restores.is_empty() {
            return account.index();
        }
        let slot = account.0 % NUMBERS_PER_ERA;
        if self.number(slot) == account { slot as usize } else { usize::MAX }
    }

    #[inline]
    pub fn exists(&self, account: AccountId) -> bool {
        self.slot(account) < self.len()
    }

    /// Creates an account. The quotas bound their number.
    pub fn create(&mut self, created: Created) -> AccountId {
        let account = self.number(self.len() as u64);
        self.created.push(created);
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
        match self.created(account)? {
            Created::Contract => None,
            Created::Undated { key } | Created::Account { key, .. } => Some(key),
        }
    }

    /// The time of the block that opened the account, or 0 if none is recorded.
    pub fn opened_ms(&self, account: AccountId) -> u64 {
        match self.created(account) {
            Some(Created::Account { opened_ms, .. }) => opened_ms,
            _ => 0,
        }
    }

    fn created(&self, account: AccountId) -> Option<Created> {
        self.created.get(self.slot(account).checked_sub(self.genesis_accounts)?).copied()
    }

    pub fn nonces(&self, account: AccountId) -> Option<&Nonces> {
        self.nonces.get(self.slot(account))
    }

    pub fn gaps(&self, account: AccountId) -> usize {
        self.nonces(account).map_or(0, Nonces::gaps)
    }

    /// Marks an unused nonce as used. If that leaves more than `max_gaps` gaps, the lowest is
    /// retired.
    pub fn use_nonce(&mut self, account: AccountId, nonce: u64, max_gaps: usize, time_ms: u64) {
        if let Some(nonces) = self.nonces.get_mut(self.slot(account)) {
            nonces.mark(nonce..nonce + 1, max_gaps, time_ms);
        }
    }

    /// What the account can spend.
    pub fn balance(&self, account: AccountId, asset: AssetId) -> Option<u128> {
        Some(self.held(account, asset)?.saturating_sub(self.deficit(account, asset)))
    }

    fn held(&self, account: AccountId, asset: AssetId) -> Option<u128> {
        self.assets.get(asset.index())?.balances.get(self.slot(account)).copied()
    }

    /// Loads what a change of this balance needs into the processor's cache.
    #[inline]
    pub fn prefetch(&self, account: AccountId, asset: AssetId) {
        let holdings = self.assets.get(asset.index());
        std::hint::black_box(holdings.and_then(|it| it.balances.prefetch(self.slot(account))));
    }

    /// Debits `amount`, which the account must hold.
    pub fn burn(&mut self, account: AccountId, asset: AssetId, amount: u128) {
        let slot = self.slot(account);
        let holdings = &mut self.assets[asset.index()];
        *holdings.balances.get_mut(slot).expect("the balance was checked") -= amount;
        holdings.burned = holdings.burned.wrapping_add(amount);
    }

    /// Credits `amount`. Returns `None` and changes nothing if the balance does not exist or would
    /// overflow.
    #[inline]
    pub fn mint(&mut self, account: AccountId, asset: AssetId, amount: u128) -> Option<()> {
        let slot = self.slot(account);
        let holdings = self.assets.get_mut(asset.index())?;
        let balance = holdings.balances.get_mut(slot)?;
        *balance = balance.checked_add(amount)?;
        holdings.minted = holdings.minted.wrapping_add(amount);
        Some(())
    }

    pub fn totals(&self) -> Vec<Totals> {
        let assets = (0..).map(AssetId).zip(&self.assets);
        let totals = assets.map(|(asset, Holdings { balances, burned, minted, .. })| {
            let opening = self.opening(asset);
            let held = balances.iter().copied().fold(0, u128::wrapping_add);
            Totals { opening, held, burned: *burned, minted: *minted }
        });
        totals.collect()
    }

    /// Encodes what differs from genesis, by slot, and without `restores`.
    pub fn save(&self, out: &mut Vec<u8>) {
        Vec::from_iter(self.created.iter()).encode(out);
        let used = self.nonces.iter().enumerate().flat_map(|(index, nonces)| {
            nonces.ranges().map(move |range| (AccountId(index as u64), range))
        });
        Vec::from_iter(self.nonces.iter().flat_map(Nonces::gap_times_ms)).encode(out);
        Vec::from_iter(used).encode(out);
        (self.assets.len() as u32).encode(out);
        for holdings in &self.assets {
            let opening = |index| if index < self.genesis_accounts { holdings.opening } else { 0 };
            let changed = holdings.balances.iter().enumerate();
            let changed = changed.filter(|&(index, balance)| *balance != opening(index));
            let changed = changed.map(|(index, balance)| (AccountId(index as u64), *balance));
            (holdings.opening, holdings.burned, holdings.minted, Vec::from_iter(changed))
                .encode(out);
        }
    }

    pub fn load(config: &LedgerConfig, reader: &mut Reader) -> Result<Self, DecodeError> {
        const INVALID: DecodeError = DecodeError::Invalid("account");
        let mut accounts = Self::new(config);
        for created in reader.list(max_created(config) as usize)? {
            accounts.create(created);
        }
        let mut gap_times_ms = reader.read::<Vec<u64>>()?.into_iter();
        for (account, used) in reader.read::<Vec<(AccountId, Range<u64>)>>()? {
            let nonces = accounts.nonces.get_mut(account.index());
            let ascends = |nonces: &&mut Nonces| nonces.end() <= used.start && !used.is_empty();
            let time_ms = if used.start == 0 { 0 } else { gap_times_ms.next().ok_or(INVALID)? };
            nonces.filter(ascends).ok_or(INVALID)?.mark(used, MAX_GAPS, time_ms);
        }
        for _ in 0..reader.count(MAX_ASSETS)? {
            let holdings = accounts.add_asset(reader.read()?);
            (holdings.burned, holdings.minted) = reader.read()?;
            for (account, balance) in reader.read::<Vec<(AccountId, u128)>>()? {
                *holdings.balances.get_mut(account.index()).ok_or(INVALID)? = balance;
            }
        }
        Ok(accounts)
    }
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::testing::Testnet;

    use super::*;
    use crate::nonces::RESERVED_NONCES;

    #[test]
    fn an_account_loads_wherever_its_retired_nonces_end() {
        let genesis = Testnet::new(4, 2).genesis.clone();
        let config = LedgerConfig::new(genesis, LedgerId(0), vec![0; 32].into());
        let saved = |accounts: &Accounts| {
            let mut out = Vec::new();
            accounts.save(&mut out);
            out
        };
        let edges = [8, RESERVED_NONCES.start, RESERVED_NONCES.end, 1 << 62, u64::MAX - 12];
        for first in edges.into_iter().flat_map(|edge| edge - 8..edge + 8) {
            let mut accounts = Accounts::new(&config);
            // The third gap retires the first.
            for nonce in [first, first + 2, first + 4] {
                accounts.use_nonce(AccountId(0), nonce, 2, nonce);
            }
            let loaded = Accounts::load(&config, &mut Reader::new(saved(&accounts).into()));
            assert_eq!(loaded.map(|it| saved(&it)), Ok(saved(&accounts)), "from nonce {first}");
        }
    }
}
