//! The reference ledger's own state: accounts, contracts and quotas. The relay's state is in `Host`.
//!
//! This module applies inbound messages for the host, and its submodules execute transactions.

mod full_lanes;
pub(crate) mod restore;
mod state_growth;
mod transactions;

use std::sync::Arc;

use tidewater_host::{Call, CallOutput, Credit, Ledger, Recipient};
use tidewater_protocol::{LimitChange, MessageId, VerifyError};

use self::restore::Restore;
use crate::contracts::{CallContext, Contracts, Draft, Program};
use crate::{AccountId, AssetId, Body, LedgerConfig, MessageError, Sponsors};
use crate::{
    accounts::{Accounts, Created},
    quotas::Quotas,
};

#[derive(Clone)]
pub(crate) struct Application {
    pub config: Arc<LedgerConfig>,
    pub accounts: Accounts,
    pub contracts: Contracts,
    pub sponsors: Sponsors,
    pub quotas: Quotas,
    /// The notices and replies of the current block. It is empty between blocks.
    pub notices: Vec<(AccountId, MessageId)>,
    /// What is left of the last restore in which an earlier release lost blocks, if there was one.
    pub restore: Option<Restore>,
}

impl Application {
    pub fn new(config: Arc<LedgerConfig>) -> Self {
        let (mut accounts, mut contracts) = (Accounts::new(&config), Contracts::default());
        let mut sponsors = Sponsors::new(accounts.len());
        for code in &config.contracts {
            let account = accounts.create(Created::Contract);
            sponsors.push(account);
            let program = Program::compile(code).expect("the genesis contracts are valid");
            contracts.install(account, account, program);
        }
        let mut quotas = Quotas::new(&config);
        if let Some(opening) = &config.opening {
            opening.create_accounts(&mut accounts, &mut sponsors, &mut quotas);
        }
        Self { config, accounts, contracts, sponsors, quotas, notices: Vec::new(), restore: None }
    }

    /// Credits an account, and takes from that what it owes.
    #[inline]
    fn mint(
        &mut self,
        account: AccountId,
        asset: AssetId,
        amount: u128,
    ) -> Result<(), MessageError> {
        self.accounts.mint(account, asset, amount).ok_or(MessageError::Overflow)?;
        self.collect_debt(account, asset);
        Ok(())
    }

    /// The account with this address, or else a number that no account has.
    #[inline]
    fn number(&self, address: &[u8]) -> AccountId {
        self.config.names.resolve(address).unwrap_or(AccountId(u64::MAX))
    }
}

/// The number that `address` spells, or else a number that no account has.
fn number_or_max(address: &[u8]) -> AccountId {
    AccountId::from_address(address).unwrap_or(AccountId(u64::MAX))
}

impl Ledger for Application {
    type Writes = Draft;

    #[inline]
    fn recipient(&self, address: &[u8]) -> Option<Recipient> {
        let account = self.config.names.resolve(address)?;
        let has_key = self.accounts.has_key(account);
        let kind = if has_key { Recipient::Account } else { Recipient::Contract };
        self.accounts.exists(account).then_some(kind)
    }

    fn on_pay_out(&mut self, claimant: &[u8], to: &[u8], asset: AssetId, amount: u128) {
        self.pass_on_debt(self.number(claimant), self.number(to), asset, amount);
    }

    fn repay_lost_debt(&mut self, to: &[u8], asset: AssetId, amount: u128) -> bool {
        let account = self.number(to);
        let is_lost = self.accounts.may_be_lost(account);
        if is_lost {
            self.lower_debt(account, asset, amount);
        }
        is_lost
    }

    fn lost_account_owes(&self, address: &[u8], asset: AssetId) -> Option<bool> {
        let (restore, account) = (self.restore.as_ref()?, self.number(address));
        self.accounts.may_be_lost(account).then(|| restore.debt(account, asset) > 0)
    }

    fn sponsor(&self, contract: &[u8]) -> AccountId {
        self.sponsors.of(self.number(contract))
    }

    #[inline]
    fn credit(&mut self, to: &[u8], asset: AssetId, amount: u128) -> Result<(), MessageError> {
        self.mint(self.number(to), asset, amount)
    }

    #[inline]
    fn credit_account(&mut self, credit: &Credit) -> bool {
        self.accounts.has_key(credit.to)
            && self.mint(credit.to, credit.asset, credit.amount.into()).is_ok()
    }

    fn store_notice(&mut self, id: MessageId, body: &Body) {
        self.notices.push((self.number(body.to), id));
    }

    fn call(&self, call: Call) -> (u32, Result<CallOutput<Draft>, MessageError>) {
        let Call { caller: (source, from), contract, input, fuel, time_ms } = call;
        let (account, caller) = (self.number(contract), (source, number_or_max(from)));
        // A removed contract keeps its number.
        let Some(contract) = self.contracts.get(account) else {
            return (0, Err(MessageError::WrongRecipient));
        };
        let storage = contract.storage.draft(self.quotas.free(self.sponsors.of(account)));
        let context = CallContext { caller, time_ms, input, storage, ..CallContext::default() };
        let (burned, result) = contract.program.run(context, fuel.into());
        (burned as u32, result.map(|it| CallOutput { writes: it.storage, outgoing: it.outgoing }))
    }

    fn commit_call(&mut self, contract: &[u8], writes: Draft) {
        let account = self.number(contract);
        if let Some(contract) = self.contracts.get_mut(account) {
            let before = contract.storage.size();
            contract.storage.commit(writes);
            self.quotas.resize(self.sponsors.of(account), before, contract.storage.size());
        }
    }

    fn check_limit_change(&self, change: &LimitChange) -> Result<(), VerifyError> {
        match *change {
            // ledger.md, "Lasting state": the quotas never add up to more than the ledger can hold.
            LimitChange::SetShares { ref shares } => {
                let sponsors = self.config.accounts() + self.config.contracts.len() as u64;
                let mut quotas = self.quotas.clone();
                for share in shares {
                    if share.sponsor >= sponsors || share.weight == 0 {
                        return Err(VerifyError::InvalidShare { account: share.sponsor });
                    }
                    quotas.grant(AccountId(share.sponsor), share.quota);
                }
                match quotas.excess() {
                    0 => Ok(()),
                    excess => Err(VerifyError::QuotasTooLarge { excess }),
                }
            }
            // limits.md, "Lost transfers": a lost account is paid no more than it owes.
            LimitChange::PayOut { asset, to, amount, .. }
                if self.accounts.may_be_lost(self.number(&to)) =>
            {
                let debt = self.restore.as_ref().map_or(0, |it| it.debt(self.number(&to), asset));
                (amount <= debt).then_some(()).ok_or(VerifyError::InvalidPayee)
            }
            // limits.md, "Orders": the payee is an account whose balance can take the amount.
            LimitChange::PayOut { asset, to, amount, .. }
            | LimitChange::PayOutWithoutClaim { asset, to, amount } => {
                let balance = self.accounts.balance(self.number(&to), asset);
                let fits = balance.is_some_and(|balance| balance.checked_add(amount).is_some());
                let is_valid = fits && self.accounts.has_key(self.number(&to));
                is_valid.then_some(()).ok_or(VerifyError::InvalidPayee)
            }
            _ => Ok(()),
        }
    }

    fn set_quota(&mut self, sponsor: AccountId, quota: u64) {
        self.quotas.grant(sponsor, quota);
    }

    /// Reads the balances that the next transfers will credit. In this tight loop the cache misses
    /// overlap, whereas execution would wait for each in turn.
    fn prefetch(&self, upcoming: &[Option<Credit>]) {
        upcoming.iter().flatten().for_each(|it| self.accounts.prefetch(it.to, it.asset));
    }
}
