//! One ledger of either kind: its blocks, its backups and its restores.

use std::sync::Arc;

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures::executor::block_on;
use tidewater_agent::hooks::{Step, Stepper, check_limit_order};
use tidewater_host::limits::{Claim, LimitsConfig};
use tidewater_host::{
    AccountId, Body, Content, Event, Host, HostConfig, UncachedVerifier, budget::Cost,
};
use tidewater_ledger_state::{Block, Item, LedgerConfig, LedgerState};
use tidewater_protocol::testing::{Testnet, replica_key};
use tidewater_protocol::{
    Decode, Digest, Encode, LedgerId, MessageBatch, Sequence, SignedHeader, Submission, VerifyError,
};

use super::database::{Database, Tables};
use super::history::History;
use super::payments::{ACCOUNTS, CAP, OPENING_BALANCE};
use crate::rng::SimRng;
use crate::world::payer;

pub enum Books {
    Reference(Box<LedgerState>),
    Database(Box<Stepper>, Arc<Database>),
}

/// The contents of a ledger's store.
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
                Books::Database(
                    block_on(Stepper::open(config, &key, database.clone(), 1))?.into(),
                    database,
                )
            }
        })
    }
}

pub struct Ledger {
    pub books: Books,
    pub history: History,
    /// The histories that restores have abandoned.
    pub lost: Vec<History>,
    /// The last header of the newest of those, until the governors have ordered a recovery. Meanwhile the
    /// ledger makes no block and answers nobody.
    pub lost_header: Option<SignedHeader>,
    /// What waits for the next block.
    pub pool: Vec<Item>,
    /// The transactions and orders that were ever signed for this ledger.
    pub overheard: Vec<Item>,
    backups: Vec<(Stored, History)>,
}

impl Ledger {
    pub fn new(net: &Testnet, id: LedgerId) -> Result<Self> {
        let (genesis, limits) =
            (net.genesis.clone(), LimitsConfig { cap: CAP, ..Default::default() });
        let books = if genesis.register.is_reference(id) {
            let keys = payer().verifying_key().0.repeat(ACCOUNTS).into();
            let (usual, contracts) = (LedgerConfig::new(genesis, id, keys), Vec::new());
            let config =
                LedgerConfig { opening_balance: OPENING_BALANCE, limits, contracts, ..usual };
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
            let tables = Tables::new(vec![OPENING_BALANCE as i128; ACCOUNTS]);
            Stored::Database(config.into(), tables.into()).open()?
        };
        let (lost, lost_header, pool, overheard, backups) = Default::default();
        Ok(Self {
            books,
            history: History::new(net, id),
            lost,
            lost_header,
            pool,
            overheard,
            backups,
        })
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

    pub fn is_up(&self) -> bool {
        self.lost_header.is_none()
    }

    pub fn is_database(&self) -> bool {
        matches!(self.books, Books::Database(..))
    }

    pub fn with_database<T>(&self, action: impl FnOnce(&mut Tables) -> T) -> Option<T> {
        let Books::Database(_, database) = &self.books else { return None };
        Some(action(&mut database.0.lock()))
    }

    /// Whether its agent has more to tell the database.
    pub fn has_reports(&self) -> bool {
        matches!(&self.books, Books::Database(agent, _) if agent.has_reports())
    }

    /// Whether another block, or its owner, would change anything.
    pub fn is_busy(&self) -> bool {
        let has_work = self.has_reports() || self.with_database(|it| it.has_work()) == Some(true);
        has_work || self.host().is_dirty() || !self.pool.is_empty()
    }

    /// The first open claims on the lane from `source`, with their numbers.
    pub fn claims(&self, source: LedgerId) -> Vec<(u64, Claim)> {
        self.host().limits().inbound(source).expect("it is a lane").claims().page(0).claims
    }

    /// What `account` holds, less what it owes.
    pub fn balance(&self, account: AccountId) -> i128 {
        match &self.books {
            Books::Reference(state) => {
                let found = state.account(account).expect("it is of genesis");
                found.balances[0] as i128 - found.debts[0] as i128
            }
            Books::Database(_, database) => database.0.lock().balances[account.index()],
        }
    }

    /// The sender of each payment whose outcome this ledger shows, and whether it was delivered.
    pub fn answers(&self) -> Vec<(AccountId, bool)> {
        if let Some(answers) = self.with_database(|it| it.answers()) {
            return answers;
        }
        let mut outcomes = std::collections::BTreeSet::new();
        for event in self.history.blocks.iter().flat_map(|it| &it.events) {
            if let Event::Settled(it) = event
                && self.history.lanes.tree(it.destination).head_at(it.head.size) == Some(it.head)
            {
                let sequences = (it.sequences.start.0..it.sequences.end.0).map(Sequence);
                outcomes.extend(
                    sequences.filter_map(|at| Some((it.destination, at, it.outcome(at)?.is_ok()))),
                );
            }
        }
        let answer = |(destination, sequence, is_delivered)| {
            let bytes = self.history.body(destination, sequence);
            let body =
                Body::parse(&bytes).filter(|it| matches!(it.content, Content::Transfer { .. }))?;
            Some((AccountId::from_address(body.from)?, is_delivered))
        };
        outcomes.into_iter().filter_map(answer).collect()
    }

    /// Whether `submission` is new, as the ledger's intake judges it.
    pub fn check(&self, submission: &Submission) -> Result<bool, VerifyError> {
        match (submission, &self.books) {
            (Submission::LimitOrder(order), Books::Reference(state)) => {
                state.check_limit_order(order)
            }
            (Submission::LimitOrder(order), _) => check_limit_order(self.host(), order),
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
        self.pool.extend(self.is_up().then_some(item));
    }

    /// Makes a block of the whole pool, or of as much as the agent chooses.
    pub fn make_block(&mut self, rng: &SimRng, time_ms: u64) -> Result<()> {
        let (items, is_checkpoint) = (rng.shuffled(self.pool.drain(..)), rng.percent(85));
        let waiting = Vec::from_iter(items.iter().filter_map(Item::submission).cloned());
        let (before, seed) =
            (self.host().header().clone(), Digest::of(&rng.within(0..u64::MAX).to_bytes()));
        let sent: Vec<MessageBatch> = match &mut self.books {
            Books::Reference(state) => {
                let block = Block {
                    parent: before.block,
                    height: before.height.next(),
                    time_ms,
                    checkpoint_requested: is_checkpoint,
                    seed: Some(seed),
                    items,
                    ..Block::default()
                };
                let executed = state.execute(&block, &mut UncachedVerifier);
                self.history.push(executed.header, &executed.events, waiting);
                executed.sent
            }
            Books::Database(agent, _) => {
                let lane_share = (rng.one_of([1, 3, 64, 64]), 1 << 20);
                let step = Step { time_ms, seed, is_checkpoint, waiting, lane_share };
                let (chosen, events) = block_on(agent.step(step))?;
                let header = agent.host().header();
                self.history.push(header.clone(), &events, chosen);
                let grown = before.lanes().filter(|(to, head)| header.lane_head(*to) != *head);
                grown
                    .map(|(to, head)| agent.sent(to, Sequence(head.size)))
                    .collect::<Result<_, _>>()?
            }
        };
        for event in self.history.blocks.last().iter().flat_map(|it| &it.events) {
            tracing::debug!("block {}/{} has {event:?}", before.ledger, before.height.next());
        }
        for batch in sent.iter().filter(|it| it.lane().destination != before.ledger) {
            for (_, body) in batch.iter() {
                let id = self.history.lanes.send(batch.lane().destination, body);
                tracing::debug!("message {id} is {:?}", Body::parse(body));
            }
        }
        Ok(())
    }

    fn stored(&self) -> Stored {
        match &self.books {
            Books::Reference(state) => {
                Stored::Reference(state.config().clone().into(), state.snapshot())
            }
            Books::Database(agent, database) => Stored::Database(
                agent.host().config().clone().into(),
                database.0.lock().clone().into(),
            ),
        }
    }

    /// Drops all that is in memory, and reads the store again.
    pub fn restart(&mut self) -> Result<()> {
        let (id, header) = (self.id(), self.host().header().clone());
        (self.books, self.pool) = (self.stored().open()?, Vec::new());
        ensure!(*self.host().header() == header, "ledger {id} has another header after a restart");
        Ok(())
    }

    pub fn back_up(&mut self) {
        self.backups.push((self.stored(), self.history.clone()));
    }

    /// Goes back to a backup, and deletes the later ones, as the runbook says.
    pub fn restore(&mut self, rng: &SimRng) -> Result<()> {
        if rng.percent(50) {
            self.backups.truncate(1 + rng.within(0..self.backups.len() as u64) as usize);
        }
        let (stored, history) = self.backups.last().expect("the first backup stays").clone();
        self.lost_header = Some(history.sign(self.host().header()));
        self.lost.push(std::mem::replace(&mut self.history, history));
        (self.books, self.pool) = (stored.open()?, Vec::new());
        self.with_database(Tables::on_restored);
        Ok(())
    }
}
