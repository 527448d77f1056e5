//! The validation and execution of transactions (ledger.md, "Transactions").
//!
//! An invalid transaction is skipped. A valid one uses its nonce, and then takes effect completely
//! or not at all.

use tidewater_host::{BlockExecution, HostConfig, SendPermit};

use super::Application;
use crate::accounts::Created;
use crate::{
    AccountId, Action, ExecutionError, InvalidTransaction, Item, MAX_CODE, MAX_TRANSACTION_FUEL,
    Payload, RelayState, SendRequest, Transaction, TransactionEvent, TransactionResult,
    TransactionVerifier,
};

pub(super) type Execution<'a> = BlockExecution<'a, TransactionEvent>;

impl Application {
    /// The checks that need no signature, balance or budget.
    pub fn validate(
        &self,
        transaction: &Transaction,
        host: &HostConfig,
    ) -> Result<(), InvalidTransaction> {
        let (account, nonce) = (transaction.account(), transaction.nonce());
        let (found, expected) = (transaction.ledger(), self.config.ledger);
        if found != expected {
            return Err(InvalidTransaction::WrongLedger { found, expected });
        }
        let nonces = self.accounts.nonces(account);
        let is_owner = self.accounts.key(&self.config, account).as_ref() == Some(transaction.key());
        // ledger.md, "After a restore": a lost block may have executed this very transaction, so it is
        // neither executed nor called invalid. A nonce that the backup has used has its receipt, which only
        // the account's owner may learn.
        if let Some(valid) = self.restore.as_ref().map(|it| it.nonces())
            && !valid.contains(&nonce)
            && !nonces
                .is_some_and(|it| is_owner && it.is_used(nonce) && !it.has_retired(valid.start))
        {
            return Err(InvalidTransaction::NonceInDoubt { nonce });
        }
        let nonces = nonces.ok_or(InvalidTransaction::UnknownAccount { account })?;
        if !is_owner {
            return Err(InvalidTransaction::WrongKey { account });
        }
        if nonces.is_used(nonce) {
            return Err(InvalidTransaction::NonceUsed { nonce });
        }
        match transaction.action() {
            Action::Send(requests) if requests.is_empty() => Err(InvalidTransaction::Empty),
            Action::Send(requests) => {
                requests.iter().try_for_each(|request| host.check_send(request))?;
                host.check_costs(transaction.costs())?;
                let found = transaction.costs().iter().map(|(_, cost)| cost.fuel).sum();
                let limit = MAX_TRANSACTION_FUEL;
                let too_much = InvalidTransaction::TooMuchTotalFuel { found, limit };
                (found <= limit).then_some(()).ok_or(too_much)
            }
            Action::Deploy { code } if code.len() > MAX_CODE => {
                Err(InvalidTransaction::CodeTooLarge { found: code.len(), limit: MAX_CODE })
            }
            Action::Deploy { .. } | Action::Open { .. } | Action::Remove { .. } => Ok(()),
        }
    }

    /// Checks that all that a late transaction names existed at its deadline. Otherwise an earlier state
    /// may have called it invalid for good (ledger.md, "Deadlines").
    pub fn validate_late(
        &self,
        transaction: &Transaction,
        relay: &RelayState,
    ) -> Result<(), InvalidTransaction> {
        let existed = transaction.deadline_ms().is_none_or(|deadline_ms| {
            self.accounts.opened_ms(transaction.account()) <= deadline_ms
                && relay.was_registered_by(transaction.requests(), deadline_ms)
        });
        existed.then_some(()).ok_or(InvalidTransaction::AddedAfterDeadline)
    }

    /// Reads the senders' accounts. In this tight loop the cache misses overlap, whereas execution
    /// would wait for each in turn.
    pub fn prefetch_senders(&self, items: &[Item]) {
        let mut sum = 0;
        for item in items {
            let Item::Transaction(transaction) = item else { continue };
            let account = transaction.account();
            sum ^= self.config.key(account).map_or(0, |key| u64::from(key.0[0]));
            sum ^= self.accounts.gaps(account) as u64;
            if let Some(SendRequest { payload, .. }) = transaction.requests().first() {
                sum ^= payload.data().last().map_or(0, |byte| u64::from(*byte));
                if let Payload::Transfer { asset, .. } = payload {
                    sum ^= self.accounts.balance(account, *asset).unwrap_or(0) as u64;
                }
            }
        }
        std::hint::black_box(sum);
    }

    /// Executes a transaction, or skips it if it is invalid or over a limit.
    pub fn execute(
        &mut self,
        transaction: &Transaction,
        block: &mut Execution,
        verifier: &mut impl TransactionVerifier,
    ) {
        if self.fail_on_full_lane(transaction, block, verifier) {
            return;
        }
        let (account, nonce, time_ms) =
            (transaction.account(), transaction.nonce(), block.time_ms());
        let is_late = transaction.is_late(time_ms);
        // The releases without seeds validated and charged a late transaction like any other.
        let has_late_rules = is_late && block.has_seed();
        if self.validate(transaction, block.config()).is_err()
            || (has_late_rules && self.validate_late(transaction, block.relay_state()).is_err())
            || (!is_late && block.check_room(transaction.requests()).is_err())
            || self.check_gaps(transaction, time_ms).is_err()
            || !verifier.is_signed(transaction, self.config.genesis.network)
        {
            return;
        }
        // A transaction that fails later has still taken space in a block, so it is charged too.
        let costs =
            if has_late_rules { transaction.costs_at(time_ms) } else { transaction.costs() };
        let sponsor = self.sponsors.of(account);
        let admitted = match is_late {
            true => block.charge(sponsor, costs).map(|()| None),
            false => block.admit(sponsor, costs).map(Some),
        };
        let Ok(permit) = admitted else { return };
        self.use_nonce(account, nonce, time_ms);
        let result = match (permit, transaction.action()) {
            (None, _) => Err(ExecutionError::DeadlinePassed),
            (Some(permit), Action::Send(requests)) => {
                self.send(permit.with_seed(transaction.seed()), account, requests, block)
            }
            (_, Action::Deploy { code }) => {
                self.deploy(account, code).map(TransactionResult::Deployed)
            }
            (_, Action::Open { key }) => {
                let opened = Created::Account { key: *key, opened_ms: time_ms };
                self.create(account, opened, 0).map(TransactionResult::Opened)
            }
            (_, Action::Remove { contract }) => {
                self.remove(account, *contract).map(TransactionResult::Removed)
            }
        };
        let (id, result) = (transaction.id(), result.unwrap_or_else(TransactionResult::Failed));
        block.record_transaction(TransactionEvent { account, nonce, id, result });
    }

    /// Sends `requests` and burns the value that they transfer, if the account holds all of it.
    fn send(
        &mut self,
        permit: SendPermit,
        from: AccountId,
        requests: &[SendRequest],
        block: &mut Execution,
    ) -> Result<TransactionResult, ExecutionError> {
        let spans = block.send(permit, &from.address(), requests, |asset, total| {
            let balance = self.accounts.balance(from, asset).unwrap_or(0);
            let overdraft = ExecutionError::Overdraft { asset, balance };
            (total <= balance).then_some(()).ok_or(overdraft)
        })?;
        for request in requests {
            // An asset that this very block added has no balances yet, so only zero can be sent of it.
            if let Payload::Transfer { asset, amount: amount @ 1.., .. } = request.payload {
                self.accounts.burn(from, asset, amount);
            }
        }
        Ok(TransactionResult::Accepted(spans))
    }
}
