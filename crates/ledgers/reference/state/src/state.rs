//! [`LedgerState`]: the whole state of one reference ledger, and the execution of its blocks.
//!
//! The state is a function of the configuration and the blocks alone. The caller must execute each
//! final block once, in order.

use std::sync::Arc;

use tidewater_host::{BlockOutput, Host, InvalidSend, PREFETCH_MESSAGES};
use tidewater_protocol::{
    Digest, Header, Height, LedgerId, LightClient, LimitOrder, MAX_ASSETS, MAX_LEDGERS,
    MessageBatch, MessageId, Pause, Submission, VerifyError, VerifyingKey, canonical,
};

use crate::accounts::NUMBERS_PER_ERA;
use crate::limits::{LaneSummary, Limits};
use crate::nonces::RESERVED_NONCES;
use crate::{
    AccountId, Block, Contract, InvalidTransaction, Item, LedgerConfig, LedgerEvents, RateLimiter,
    RelayState, Totals, Transaction, TransactionVerifier,
};
use crate::{application::Application, quotas::max_created, snapshot_schedule::SinceSnapshot};

/// A ledger's state after some block. A clone shares nearly all of it, and takes microseconds.
#[derive(Clone)]
pub struct LedgerState {
    pub(crate) host: Host,
    pub(crate) application: Application,
    pub(crate) since_snapshot: SinceSnapshot,
    pub(crate) upgraded_at: Height,
}

/// The result of executing one block.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ExecutedBlock {
    /// The header that the replicas sign.
    pub header: Header,
    /// The events, in order.
    pub events: LedgerEvents,
    /// One batch for each outbound lane that grew. At a checkpoint, the trail's batch is last.
    pub sent: Vec<MessageBatch>,
    /// Each notice or reply that an account received.
    pub notices: Vec<(AccountId, MessageId)>,
    /// By destination, the number of messages that are acknowledged and may be pruned.
    pub acknowledged: Vec<u64>,
    /// Whether every replica takes a snapshot at this height.
    pub snapshot_due: bool,
}

canonical!(struct ExecutedBlock { header, events, sent, notices, acknowledged, snapshot_due });

/// The current state of an account.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Account {
    /// The account's public key. A contract has none.
    pub key: Option<VerifyingKey>,
    /// The balances, by asset.
    pub balances: Vec<u128>,
    /// What it owes for lost payments, or as a successor's suspense account, by asset. Later credits repay that.
    pub debts: Vec<u128>,
    /// The nonce after the greatest used one.
    pub next_nonce: u64,
}

impl LedgerState {
    /// The state at height 0.
    ///
    /// # Panics
    ///
    /// If a genesis contract is invalid. [`assemble`](crate::assemble) checks one beforehand.
    pub fn new(config: impl Into<Arc<LedgerConfig>>) -> Self {
        let mut application = Application::new(config.into());
        let host = Host::new(application.config.host());
        application.accounts.add_assets(&application.config, host.register());
        application.accounts.carry_balances();
        Self { host, application, since_snapshot: SinceSnapshot::default(), upgraded_at: Height(0) }
    }

    /// The digest that the first block names as its parent.
    pub fn first_parent(config: &LedgerConfig) -> Digest {
        config.genesis_digest()
    }

    /// Executes the next block. Invalid items are skipped, so this cannot fail.
    pub fn execute(
        &mut self,
        block: &Block,
        verifier: &mut impl TransactionVerifier,
    ) -> ExecutedBlock {
        let (application, parent) = (&mut self.application, self.host.header().clone());
        let mut execution =
            self.host.begin_stored_block(block.time_ms, block.seed, block.predates_windows);
        // protocol.md, rule 5.8: key proofs come first, so no other item is judged by a retired key.
        let is_key_proof = |it: &Submission| matches!(it, Submission::KeyProof(_));
        for proof in block.items.iter().filter_map(Item::submission).filter(|it| is_key_proof(it)) {
            _ = execution.apply(proof, application, verifier);
        }
        for items in block.items.chunks(PREFETCH_MESSAGES) {
            application.prefetch_senders(items);
            for item in items {
                match item {
                    Item::Transaction(it) => {
                        application.execute(it, &mut execution, verifier);
                    }
                    // limits.md, "Orders": the host knows only the parent's time, which is old after a stall.
                    Item::Submission(it) if is_key_proof(it) || is_expired(it, block.time_ms) => {}
                    Item::Submission(it) => _ = execution.apply(it, application, verifier),
                }
            }
        }
        if let Some(height) = block.word {
            execution.record_operators_word(height);
        }
        // A replica that has just started may have no checkpoint to serve, so it is given one.
        if !block.recovery_nonces.is_empty() {
            execution.mark_dirty();
        }
        let burned = execution.burned_fuel();
        let BlockOutput { header, events, sent, acknowledged } =
            execution.finish(block.digest(), block.checkpoint_requested);
        application.add_assets(&self.host);
        let notices = std::mem::take(&mut application.notices);
        let interval = application.config.snapshots;
        let snapshot_due = self.since_snapshot.count(&parent, &header, block, burned, interval);
        ExecutedBlock { header, events, sent, notices, acknowledged, snapshot_due }
    }

    /// The height of the earlier release's snapshot from which this state descends, or 0 if it descends
    /// from genesis. This release's rules apply only after it (ledger.md, "Upgrades").
    pub fn upgraded_at(&self) -> Height {
        self.upgraded_at
    }

    /// The relay's part of the state.
    pub fn host(&self) -> &Host {
        &self.host
    }

    /// Whether an empty block with `checkpoint_requested` might still be a checkpoint or a
    /// handover.
    pub fn is_dirty(&self) -> bool {
        self.host.is_dirty()
    }

    /// Checks that the next block would execute `transaction`, if its signature is valid. This is
    /// cheap, so call it before verifying the signature.
    pub fn check_transaction(&self, transaction: &Transaction) -> Result<(), InvalidTransaction> {
        self.application.validate(transaction, self.host.config())?;
        // ledger.md, "Transactions": readers would take the era of its messages' ids from such a nonce.
        let nonce = transaction.nonce();
        if RESERVED_NONCES.contains(&nonce) && !self.takes_reserved_nonces() {
            return Err(InvalidTransaction::NonceReserved { nonce });
        }
        if self.would_fail_on_full_lane(transaction) {
            let sponsor = self.application.sponsors.of(transaction.account());
            let costs = transaction.local_costs();
            return Ok(self.host.limiter().check_in_block_time(sponsor.0, costs)?);
        }
        let time_ms = self.header().time_ms;
        if transaction.is_late(time_ms) {
            self.application.validate_late(transaction, self.relay_state())?;
        } else {
            self.host.check_backlogs(transaction.costs())?;
            self.host.check_room(transaction.requests())?;
            self.host.check_not_gone(transaction.requests())?;
        }
        self.application.check_gaps(transaction, time_ms)?;
        let sponsor = self.application.sponsors.of(transaction.account());
        Ok(self.host.limiter().check_in_block_time(sponsor.0, transaction.costs_at(time_ms))?)
    }

    /// Whether an earlier release has restored this ledger, which then takes only its own era's share of
    /// the reserved nonces. On any other, no replica admits one or votes for a block with one.
    pub fn takes_reserved_nonces(&self) -> bool {
        self.application.restore.is_some()
    }

    /// Whether `transaction` is admitted although its lane is full, so that it fails and frees a gap in
    /// its account's nonces (ledger.md, "Nonces").
    pub fn would_fail_on_full_lane(&self, transaction: &Transaction) -> bool {
        let (requests, costs) = (transaction.requests(), transaction.costs());
        let sponsor = || self.application.sponsors.of(transaction.account());
        self.application.needs_gap_of(transaction)
            && !transaction.is_late(self.header().time_ms)
            && self.application.validate(transaction, self.host.config()).is_ok()
            && self.host.full_lane(sponsor(), requests, costs).is_some()
    }

    /// Whether a later state may accept `transaction`, which this one refuses with `error`: the
    /// account, destination or asset that is missing can still be added, and the deadline has not
    /// passed (ledger.md, "Transactions"). Such a refusal is not final, since another replica may
    /// already have that state.
    pub fn may_become_valid(&self, transaction: &Transaction, error: InvalidTransaction) -> bool {
        let can_be_added = match error {
            // It never becomes valid, but it may have been executed, whatever its deadline.
            InvalidTransaction::NonceInDoubt { .. } => return true,
            InvalidTransaction::UnknownAccount { account } => {
                let range = self.application.accounts.restores.last().map_or(0, |it| it.1);
                let range = range.max(self.host.relay_state().restored_era().0);
                let slots = self.config().accounts().saturating_add(max_created(self.config()));
                account.0 / NUMBERS_PER_ERA <= range && account.0 % NUMBERS_PER_ERA < slots
            }
            InvalidTransaction::Send(InvalidSend::NoLane { destination }) => {
                destination != self.config().ledger && destination.index() < MAX_LEDGERS
            }
            InvalidTransaction::Send(InvalidSend::UnknownAsset { asset }) => {
                asset.index() < MAX_ASSETS
            }
            _ => false,
        };
        can_be_added && !transaction.is_late(self.header().time_ms)
    }

    /// A copy of the budgets under which this ledger sends, as the last block left them.
    pub fn rate_limiter(&self) -> RateLimiter {
        RateLimiter {
            budgets: self.host.limiter().clone(),
            sponsors: self.application.sponsors.clone(),
            time_ms: self.header().time_ms,
        }
    }

    /// The bytes of lasting state that count against the quota of `account`'s sponsor.
    pub fn state_bytes(&self, account: AccountId) -> u64 {
        self.application.quotas.used(self.application.sponsors.of(account))
    }

    /// The genesis configuration.
    pub fn config(&self) -> &LedgerConfig {
        &self.application.config
    }

    /// The last block's header.
    pub fn header(&self) -> &Header {
        self.host.header()
    }

    /// The light clients, the committees and the evidence.
    pub fn relay_state(&self) -> &RelayState {
        self.host.relay_state()
    }

    /// The positions, caps and suspense accounts.
    pub fn limits(&self) -> &Limits {
        self.host.limits()
    }

    /// Whether `order` may be admitted: see [`Host::check_limit_order`].
    pub fn check_limit_order(&self, order: &LimitOrder) -> Result<bool, VerifyError> {
        let is_new = self.host.check_limit_order(order, &self.application)?;
        if is_new {
            self.application.check_restored_claim(order, &self.host)?;
        }
        Ok(is_new)
    }

    /// See [`Host::pause`].
    pub fn pause(&self, source: LedgerId) -> Option<Pause> {
        self.host.pause(source)
    }

    /// See [`Host::limit_summaries`].
    pub fn limit_summaries(&self) -> Vec<LaneSummary> {
        self.host.limit_summaries()
    }

    /// See [`RelayState::light_client`].
    pub fn light_client(&self, source: LedgerId) -> Option<&LightClient> {
        self.host.relay_state().light_client(source)
    }

    /// See [`RelayState::light_clients`].
    pub fn light_clients(&self) -> &[LightClient] {
        self.host.relay_state().light_clients()
    }

    /// The account or contract with this number.
    pub fn account(&self, account: AccountId) -> Option<Account> {
        let (nonces, restore) =
            (self.application.accounts.nonces(account)?, &self.application.restore);
        let next_nonce =
            restore.as_ref().map_or_else(|| nonces.next(), |it| nonces.next_within(it.nonces()));
        let balances = self.host.register().asset_ids().map(|asset| {
            // What is stored under a retired id is an earlier asset, and not the one that the register names.
            let balance = self.application.accounts.balance(account, asset)?;
            Some(if self.host.limits().is_retired(asset) { 0 } else { balance })
        });
        let key = self.application.accounts.key(&self.application.config, account);
        let debts = self.debts(account);
        Some(Account { key, balances: balances.collect::<Option<_>>()?, debts, next_nonce })
    }

    /// What `account` owes for lost payments, by asset. One that a restore has lost can owe too.
    pub fn debts(&self, account: AccountId) -> Vec<u128> {
        let (assets, restore) = (self.host.register().asset_ids(), &self.application.restore);
        let lost = |asset| restore.as_ref().map_or(0, |it| it.debt(account, asset));
        assets
            .map(|asset| lost(asset) + self.application.accounts.shortfall(account, asset))
            .collect()
    }

    /// Whether `account` exists and can no longer use `nonce`.
    pub fn has_used(&self, account: AccountId, nonce: u64) -> bool {
        self.application.accounts.nonces(account).is_some_and(|nonces| nonces.is_used(nonce))
    }

    /// Whether a block that a restore has lost may have used `nonce` (ledger.md, "After a restore").
    pub fn may_have_lost(&self, nonce: u64) -> bool {
        self.application.restore.as_ref().is_some_and(|it| !it.nonces().contains(&nonce))
    }

    /// The contract with this number.
    pub fn contract(&self, account: AccountId) -> Option<&Contract> {
        self.application.contracts.get(account)
    }

    /// Each asset's totals. This adds up every balance.
    pub fn totals(&self) -> Vec<Totals> {
        self.application.accounts.totals()
    }
}

/// Whether `submission` is a governors' order whose deadline is before `time_ms`.
fn is_expired(submission: &Submission, time_ms: u64) -> bool {
    match submission {
        Submission::LimitOrder(order) => order.deadline.check(time_ms).is_err(),
        Submission::LaneOrder(order) => order.deadline.check(time_ms).is_err(),
        _ => false,
    }
}
