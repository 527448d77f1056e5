//! One ledger's whole state. It is a function of the charter and the blocks, and of nothing else.
//! Assumes that the caller gives it each final block once, in order.

use std::sync::Arc;

use tidewater_protocol::{
    Digest, Encode, Epoch, Era, Frontier, Header, Height, LedgerId, LightClient, LimitOrder,
    MessageBatch, MessageId, Pause, TreeHead, VerifyError, VerifyingKey, canonical,
};

use crate::accounts::Accounts;
use crate::contracts::{Contracts, Program};
use crate::execution::{self, Effects};
use crate::limits::{LaneSummary, Limits};
use crate::quotas::Quotas;
use crate::snapshot::SinceSnapshot;
use crate::sponsors::Sponsors;
use crate::{
    AccountId, Asset, Block, Contract, InvalidTransaction, LedgerConfig, LedgerEvent, RateLimiter,
    RelayState, Totals, Transaction, Verifier, entries_head, trail,
};

/// A ledger's state after some block. A clone shares nearly all of it, and takes microseconds.
#[derive(Clone)]
pub struct LedgerState {
    pub(crate) charter: Arc<LedgerConfig>,
    pub(crate) header: Header,
    /// Whether there is something that no checkpoint of this epoch covers.
    pub(crate) dirty: bool,
    pub(crate) since_snapshot: SinceSnapshot,
    /// The outbound lanes, by destination.
    pub(crate) frontiers: Vec<Frontier>,
    pub(crate) trust: RelayState,
    pub(crate) limits: Limits,
    pub(crate) accounts: Accounts,
    pub(crate) contracts: Contracts,
    pub(crate) rate_limiter: RateLimiter,
    pub(crate) quotas: Quotas,
}

/// All that executing one block produced.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Executed {
    /// What the replicas sign.
    pub header: Header,
    /// The outcomes, in order.
    pub entries: Vec<LedgerEvent>,
    /// The new outbound messages: one run for each lane that grew. At a checkpoint, the trail's is last.
    pub sent: Vec<MessageBatch>,
    /// Each notice or reply that an account received.
    pub notices: Vec<(AccountId, MessageId)>,
    /// How many messages each destination is known to have applied.
    pub acknowledged: Vec<u64>,
    /// Whether every replica takes a snapshot at this height.
    pub snapshot_due: bool,
}

canonical!(struct Executed { header, entries, sent, notices, acknowledged, snapshot_due });

/// An account as it stands.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Account {
    /// The key that signs for it. A contract has none.
    pub key: Option<VerifyingKey>,
    /// What it holds, by asset.
    pub balances: Vec<u64>,
    /// The nonce after the greatest that it has used.
    pub next_nonce: u64,
}

impl LedgerState {
    /// The books at height 0.
    ///
    /// # Panics
    /// If one of the charter's contracts is invalid: [`assemble`](crate::assemble) tells beforehand.
    pub fn new(charter: impl Into<Arc<LedgerConfig>>) -> Self {
        let charter: Arc<LedgerConfig> = charter.into();
        let (mut accounts, mut contracts) = (Accounts::new(&charter), Contracts::default());
        let mut sponsors = Sponsors::new(accounts.len());
        for code in &charter.contracts {
            let account = accounts.create(None);
            sponsors.push(account);
            contracts.install(
                account,
                account,
                Program::compile(code).expect("the charter's contracts are valid"),
            );
        }
        let ledgers = charter.genesis.ledgers.len();
        let header = Header {
            network: charter.genesis.network,
            ledger: charter.ledger,
            height: Height(0),
            parent: Digest::default(),
            time_ms: 0,
            block: Self::first_parent(&charter),
            entries: TreeHead::empty(),
            era: Era(0),
            epoch: Epoch(0),
            committee: charter.genesis.committee.digest(),
            next: None,
            outbound: vec![TreeHead::empty(); ledgers],
            applied: vec![0; ledgers],
            adopted: vec![Era(0); ledgers],
            is_checkpoint: false,
        };
        Self {
            header,
            dirty: false,
            since_snapshot: SinceSnapshot::default(),
            frontiers: vec![Frontier::new(); ledgers],
            trust: RelayState::new(charter.clone()),
            limits: Limits::new(charter.limits, charter.ledger, ledgers, charter.assets),
            accounts,
            contracts,
            rate_limiter: RateLimiter::new(&charter, sponsors),
            quotas: Quotas::new(&charter),
            charter,
        }
    }

    /// The digest that the first block names as its parent.
    pub fn first_parent(charter: &LedgerConfig) -> Digest {
        Digest::tagged("tidewater/genesis/1", &(charter.genesis.network, charter.ledger).to_bytes())
    }

    /// Executes the next block.
    pub fn execute(&mut self, block: &Block, verifier: &mut impl Verifier) -> Executed {
        let time_ms = block.time_ms.max(self.header.time_ms);
        let Effects { mut entries, mut sent, notices } =
            execution::execute(self, &block.items, time_ms, verifier);

        let mut header = Header {
            height: self.header.height.next(),
            parent: self.header.digest(),
            time_ms,
            block: block.digest(),
            epoch: self.trust.epoch(),
            committee: self.trust.committee().digest(),
            applied: self.light_clients().iter().map(|client| client.cursor().0).collect(),
            adopted: self.light_clients().iter().map(LightClient::era).collect(),
            ..self.header.clone()
        };
        for destination in sent.iter().map(|run| run.lane().destination.index()) {
            header.outbound[destination] = self.frontiers[destination].head();
        }
        self.trust.close(&mut header);
        let epoch = header.epoch.next();
        entries.extend(header.next.map(|committee| LedgerEvent::HandedOver { epoch, committee }));
        header.entries = entries_head(&entries);

        // A replica that has just started may hold no checkpoint to show, so its greeting earns one.
        let has_moved = !sent.is_empty()
            || (&header.applied, &header.adopted) != (&self.header.applied, &self.header.adopted);
        // So does evidence: a later true certificate turns a dispute into names.
        let has_evidence =
            entries.iter().any(|entry| matches!(entry, LedgerEvent::Convicted { .. }));
        let dirty = self.dirty || has_moved || has_evidence || !block.greetings.is_empty();
        header.is_checkpoint =
            (block.cut && dirty) || header.next.is_some() || header.era != self.header.era;
        // A checkpoint follows each handover, so that the new committee certifies the lanes too.
        self.dirty = (dirty && !header.is_checkpoint) || header.next.is_some();
        if header.is_checkpoint {
            sent.push(trail::extend(&mut self.frontiers, &mut header));
        }
        self.trust.record(&header);

        let snapshot_due =
            self.since_snapshot.count(&self.header, &header, block, self.charter.snapshots);
        let mut acknowledged =
            Vec::from_iter(self.light_clients().iter().map(LightClient::acknowledged));
        acknowledged[header.ledger.index()] = header.outbound[header.ledger.index()].size;
        self.header = header.clone();
        Executed { header, entries, sent, notices, acknowledged, snapshot_due }
    }

    /// Whether an empty block with `cut` set might still make a checkpoint or a handover.
    pub fn is_dirty(&self) -> bool {
        self.dirty
    }

    /// Whether `transaction`, if it is properly signed, would make an entry in the next block.
    /// This is cheap, and is meant to be asked before the signature is checked.
    pub fn admits(&self, transaction: &Transaction) -> Result<(), InvalidTransaction> {
        execution::admit(&self.charter, &self.accounts, transaction)?;
        execution::check_backlogs(&self.limits, transaction)?;
        let (sponsors, time_ms) = (&self.rate_limiter.sponsors, self.header.time_ms);
        execution::check_gaps(&self.accounts, &self.quotas, sponsors, transaction, time_ms)?;
        Ok(self.rate_limiter.check_in_block_time(transaction)?)
    }

    /// The budgets under which this ledger sends, as the last block left them.
    pub fn rate_limiter(&self) -> &RateLimiter {
        &self.rate_limiter
    }

    /// The bytes of lasting state that count against the quota of `account`'s sponsor.
    pub fn state_bytes(&self, account: AccountId) -> u64 {
        self.quotas.used(self.rate_limiter.sponsors.of(account))
    }

    /// What the ledger started from.
    pub fn charter(&self) -> &LedgerConfig {
        &self.charter
    }

    /// The last block's header.
    pub fn header(&self) -> &Header {
        &self.header
    }

    /// The light clients, the committees and the evidence.
    pub fn trust(&self) -> &RelayState {
        &self.trust
    }

    /// The positions, caps and suspense accounts.
    pub fn limits(&self) -> &Limits {
        &self.limits
    }

    /// Whether the next block would execute `order`. False if it is the one last executed.
    pub fn check_limit_order(&self, order: &LimitOrder) -> Result<bool, VerifyError> {
        execution::check_limit_order(
            &self.charter,
            &self.limits,
            &self.accounts,
            &self.quotas,
            order,
        )
    }

    /// Why the lane from `source` is paused, if it is.
    pub fn pause(&self, source: LedgerId) -> Option<Pause> {
        let sent = self.header.outbound.get(source.index())?.size;
        execution::pause(&self.charter, &self.limits, self.light_client(source)?, sent)
    }

    /// The state of the limits on each inbound lane, and last of those on the ledger's own users.
    pub fn limit_summaries(&self) -> Vec<LaneSummary> {
        let own = self.charter.ledger;
        let sources = self.charter.genesis.ledger_ids().filter(|source| *source != own);
        sources.chain([own]).map(|source| self.limits.summary(source, self.pause(source))).collect()
    }

    /// As [`RelayState::light_client`].
    pub fn light_client(&self, source: LedgerId) -> Option<&LightClient> {
        self.trust.light_client(source)
    }

    /// As [`RelayState::light_clients`].
    pub fn light_clients(&self) -> &[LightClient] {
        self.trust.light_clients()
    }

    /// The account or contract with this number.
    pub fn account(&self, account: AccountId) -> Option<Account> {
        let next_nonce = self.accounts.nonces(account)?.next();
        let balances =
            (0..self.charter.assets).map(|asset| self.accounts.balance(account, Asset(asset)));
        let key = self.accounts.key(&self.charter, account);
        Some(Account { key, balances: balances.collect::<Option<_>>()?, next_nonce })
    }

    /// Whether `account` exists and can no longer use `nonce`.
    pub fn has_used(&self, account: AccountId, nonce: u64) -> bool {
        self.accounts.nonces(account).is_some_and(|nonces| nonces.is_used(nonce))
    }

    /// The contract with this number.
    pub fn contract(&self, account: AccountId) -> Option<&Contract> {
        self.contracts.get(account)
    }

    /// Each asset's totals. This adds up every balance.
    pub fn totals(&self) -> Vec<Totals> {
        self.accounts.totals(&self.charter)
    }
}
