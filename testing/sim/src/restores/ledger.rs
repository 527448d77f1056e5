//! One ledger of either kind: its store, the blocks that it executes, and those that it executes again.

use std::sync::{Arc, OnceLock};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::executor::block_on;
use tidewater_agent::hooks::{Step, Stepper, check_limit_order};
use tidewater_host::limits::{Claim, LimitsConfig};
use tidewater_host::{AccountId, Applied, Event, Host, HostConfig, UncachedVerifier, budget::Cost};
use tidewater_ledger_state::{Item, LedgerConfig, LedgerState};
use tidewater_protocol::testing::{Testnet, replica_key};
use tidewater_protocol::{Decode, Digest, Encode, LedgerId, Sequence, Submission, VerifyError};
use tidewater_server::restore_check::HeaderId;

use super::copies::Copies;
use super::database::{Database, Tables};
use super::history::{Block, History, Input};
use super::payments::{ACCOUNTS, CAP, OPENING_BALANCE};
use crate::rng::SimRng;
use crate::world::payer;

pub enum Books {
    Reference(Box<LedgerState>),
    Database(Box<Stepper>, Arc<Database>),
}

#[derive(Clone)]
enum Stored {
    Reference(Arc<LedgerConfig>, Bytes),
    Database(Arc<HostConfig>, Box<Tables>),
}

impl Stored {
    fn open(self) -> Result<Books> {
        Ok(match self {
            Self::Reference(config, snapshot) => {
                Books::Reference(LedgerState::restore(config, snapshot)?.into())
            }
            Self::Database(config, tables) => {
                let (key, database) =
                    (replica_key(config.ledger, 0), Arc::new(Database((*tables).into())));
                let agent = block_on(Stepper::open(config, &key, database.clone(), 1))?;
                Books::Database(agent.into(), database)
            }
        })
    }
}

fn applied_in<T>(events: &[Event<T>]) -> Vec<Applied> {
    let applied = |it: &Event<T>| if let Event::Applied(it) = it { Some(it.clone()) } else { None };
    events.iter().filter_map(applied).collect()
}

/// A copy of a ledger's store.
#[derive(Clone)]
pub struct Store {
    stored: Stored,
    pub chain: Vec<Arc<Block>>,
}

pub struct Ledger {
    pub books: Books,
    /// The blocks that the present store has committed.
    pub chain: Vec<Arc<Block>>,
    pub history: History,
    pub copies: Copies,
    /// Whether it has passed its check since it last started. Until then it makes no block.
    pub is_up: bool,
    /// What waits for the next block.
    pub pool: Vec<Item>,
    /// The transactions and orders that were ever signed for this ledger.
    pub overheard: Vec<Item>,
}

impl Ledger {
    pub fn new(net: &Testnet, id: LedgerId) -> Result<Self> {
        let (genesis, limits) =
            (net.genesis.clone(), LimitsConfig { cap: CAP, ..Default::default() });
        let books = if genesis.register.is_reference(id) {
            let keys = payer().verifying_key().0.repeat(ACCOUNTS).into();
            let usual = LedgerConfig::new(genesis, id, keys);
            let config = LedgerConfig { opening_balance: OPENING_BALANCE, limits, ..usual };
            Books::Reference(LedgerState::new(config).into())
        } else {
            let config = HostConfig {
                opening_locked: OPENING_BALANCE * (ACCOUNTS * (genesis.ledger_count() - 1)) as u128,
                genesis,
                ledger: id,
                admission: Default::default(),
                genesis_state: Digest::default(),
                lane_limit: 1 << 20,
                limits,
                max_local_cost: Cost::LARGEST,
            };
            Stored::Database(config.into(), Tables::new().into()).open()?
        };
        let (chain, copies, pool, overheard) = Default::default();
        let history = History::new(net, id);
        Ok(Self { books, chain, history, copies, is_up: true, pool, overheard })
    }

    pub fn id(&self) -> LedgerId {
        self.host().config().ledger
    }

    pub fn host(&self) -> &Host {
        match &self.books {
            Books::Reference(state) => state.host(),
            Books::Database(agent, _) => agent.host(),
        }
    }

    pub fn is_database(&self) -> bool {
        matches!(self.books, Books::Database(..))
    }

    pub fn with_database<T>(&self, action: impl FnOnce(&mut Tables) -> T) -> Option<T> {
        let Books::Database(_, database) = &self.books else { return None };
        Some(action(&mut database.0.lock()))
    }

    /// Whether the present store has a header.
    pub fn has(&self, id: HeaderId) -> bool {
        let block = self.chain.get((id.height.0 as usize).wrapping_sub(1));
        block.is_some_and(|it| it.header.digest() == id.digest)
    }

    /// Whether another block would change anything.
    pub fn is_busy(&self) -> bool {
        let has_reports = matches!(&self.books, Books::Database(agent, _) if agent.has_reports());
        let has_work = has_reports || self.with_database(|it| it.has_work()) == Some(true);
        has_work || self.host().is_dirty() || !self.pool.is_empty()
    }

    /// The first open claims on the lane from `source`, with their numbers.
    pub fn claims(&self, source: LedgerId) -> Vec<(u64, Claim)> {
        self.host().limits().inbound(source).expect("it is a lane").claims().page(0).claims
    }

    /// What `account` has received from outside the relay.
    pub fn deposited(&self, account: AccountId) -> i128 {
        let opening = if account.index() < ACCOUNTS { OPENING_BALANCE as i128 } else { 0 };
        self.with_database(|it| it.deposited(account)).unwrap_or(opening)
    }

    /// What the relay has credited to `account`, less what it has debited.
    pub fn gain(&self, account: AccountId) -> i128 {
        match &self.books {
            Books::Reference(state) => {
                let balance = state.account(account).map_or(0, |it| it.balances[0] as i128);
                balance - self.deposited(account)
            }
            Books::Database(_, database) => {
                database.0.lock().gains().get(&account).copied().unwrap_or(0)
            }
        }
    }

    /// A digest of all that a replay must bring back.
    fn digest_books(&self) -> Digest {
        match &self.books {
            Books::Reference(state) => Digest::of(&state.snapshot()),
            Books::Database(_, database) => database.0.lock().digest(),
        }
    }

    /// Whether `submission` is new, as the ledger's intake judges it.
    pub fn check(&self, submission: &Submission) -> Result<bool, VerifyError> {
        match (submission, &self.books) {
            (Submission::LimitOrder(order), Books::Reference(state)) => {
                state.check_limit_order(order)
            }
            (Submission::LimitOrder(order), _) => check_limit_order(self.host(), order),
            (Submission::LaneOrder(order), _) => self.host().check_lane_order(order),
            (Submission::ClosePage(page), _) => self.host().check_close_page(page),
            _ => self.host().relay_state().would_apply(submission, &mut UncachedVerifier),
        }
    }

    /// Adds `item` to the pool. An agent takes only what is valid, but a Byzantine leader proposes anything.
    pub fn offer(&mut self, item: impl Into<Item>) {
        let mut item = item.into();
        if let Some(submission) = item.submission() {
            // Its bytes hold fewer rows than its sender may have had at hand.
            let submission =
                Submission::from_bytes(submission.to_bytes()).expect("it is well formed");
            if self.is_database() && self.check(&submission) != Ok(true) {
                return;
            }
            item = submission.into();
        }
        self.pool.extend(self.is_up.then_some(item));
    }

    /// Commits a block of the whole pool, or of as much as the agent chooses, and does not sign it.
    pub fn commit(&mut self, rng: &SimRng, time_ms: u64) -> Result<()> {
        let (items, is_checkpoint) = (rng.shuffled(self.pool.drain(..)), rng.percent(85));
        let (before, seed) =
            (self.host().header().clone(), Digest::of(&rng.within(0..u64::MAX).to_bytes()));
        let waiting = Vec::from_iter(items.iter().filter_map(Item::submission).cloned());
        let deliveries = Vec::from_iter(waiting.iter().filter_map(|it| match it {
            Submission::Delivery(delivery) => Some(delivery.clone()),
            _ => None,
        }));
        let (input, sent, applied) = match &mut self.books {
            Books::Reference(state) => {
                let block = tidewater_ledger_state::Block {
                    parent: before.block,
                    height: before.height.next(),
                    time_ms,
                    checkpoint_requested: is_checkpoint,
                    seed: Some(seed),
                    items,
                    ..Default::default()
                };
                let executed = state.execute(&block, &mut UncachedVerifier);
                (Input::Block(block.into()), executed.sent, applied_in(&executed.events))
            }
            Books::Database(agent, _) => {
                let lane_share = (rng.one_of([1, 3, 64, 64]), 1 << 20);
                let step = Step { time_ms, seed, is_checkpoint, waiting, lane_share };
                let (entry, events) = block_on(agent.step(step))?;
                let header = agent.host().header();
                let grown = before.lanes().filter(|(to, head)| header.lane_head(*to) != *head);
                let sent = grown.map(|(to, head)| agent.sent(to, Sequence(head.size)));
                (Input::Step(entry.into()), sent.collect::<Result<_, _>>()?, applied_in(&events))
            }
        };
        let (header, books) = (self.host().header().clone(), self.digest_books());
        self.chain.push(Arc::new(Block {
            header,
            input,
            sent,
            applied,
            deliveries,
            books,
            certificate: OnceLock::new(),
        }));
        Ok(())
    }

    /// Writes the committed blocks to the journal or the mirror, and signs them.
    pub fn sign(&mut self) -> Result<()> {
        self.copies.record(&self.chain);
        self.history.extend_to(&self.chain)
    }

    /// Executes the store's next block again, from the journals' `copies` of it. Returns whether there is one.
    pub fn replay(&mut self, copies: &[Arc<Block>], cancels_conflicts: bool) -> Result<bool> {
        match &mut self.books {
            Books::Reference(state) => {
                let Some(Input::Block(block)) = copies.first().map(|it| &it.input) else {
                    return Ok(false);
                };
                state.execute(block, &mut UncachedVerifier);
            }
            Books::Database(agent, _) => {
                let entries = copies.iter().filter_map(|it| match &it.input {
                    Input::Step(entry) => Some((**entry).clone()),
                    Input::Block(_) => None,
                });
                if !block_on(agent.replay(entries.collect(), cancels_conflicts))? {
                    return Ok(false);
                }
            }
        }
        let (id, header) = (self.id(), self.host().header());
        let block = copies.iter().find(|it| it.header == *header);
        let block = block.with_context(|| format!("ledger {id} replays to another header"))?;
        ensure!(
            self.digest_books() == block.books,
            "ledger {id} has other books after the replay of block {}",
            header.height
        );
        self.chain.push(block.clone());
        Ok(true)
    }

    pub fn store(&self) -> Store {
        let stored = match &self.books {
            Books::Reference(state) => {
                Stored::Reference(state.config().clone().into(), state.snapshot())
            }
            Books::Database(agent, database) => Stored::Database(
                agent.host().config().clone().into(),
                database.0.lock().clone().into(),
            ),
        };
        Store { stored, chain: self.chain.clone() }
    }

    /// Drops all that is in memory, and opens `store`. The ledger must then pass its check.
    pub fn open(&mut self, Store { stored, chain }: Store) -> Result<()> {
        (self.books, self.chain, self.pool, self.is_up) =
            (stored.open()?, chain, Vec::new(), false);
        let is_same = self.chain.last().is_none_or(|it| it.header == *self.host().header());
        ensure!(is_same, "ledger {} has another header after a restart", self.id());
        Ok(())
    }
}
