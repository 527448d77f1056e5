//! The three ledgers of a restore scenario, with their clock.

use std::ops::{Index, IndexMut};

use anyhow::Result;
use tidewater_protocol::testing::{Testnet, edit_register};
use tidewater_protocol::{Lane, LedgerId, LedgerKind};

use super::copies;
use super::ledger::Ledger;
use super::validators::Validators;
use crate::Counters;
use crate::rng::SimRng;
use crate::world::rules;

pub const LEDGERS: [LedgerId; 3] = [LedgerId(0), LedgerId(1), LedgerId(2)];

pub fn lanes() -> impl Iterator<Item = Lane> {
    let all = LEDGERS
        .into_iter()
        .flat_map(|source| LEDGERS.map(|destination| Lane { source, destination }));
    all.filter(|it| it.source != it.destination)
}

pub struct Network {
    pub rng: SimRng,
    pub keys: Testnet,
    pub now_ms: u64,
    pub validators: Validators,
    /// Whether a fault beyond the model has made a ledger go on without a block. That ends the run.
    pub has_forked: bool,
    pub counters: Counters,
    /// The share, in percent, of the actions and losses that are kept to the first two ledgers.
    focus: u64,
    ledgers: Vec<Ledger>,
}

impl Network {
    pub fn new(rng: SimRng) -> Result<Self> {
        let mut keys = Testnet::under(rules().at_genesis(), 4, LEDGERS.len() as u16);
        edit_register(&mut keys.genesis, |entries| {
            for entry in entries.ledgers.iter_mut().filter(|_| rng.percent(50)) {
                entry.kind = LedgerKind::Connector;
                entry.first_keys.replicas.truncate(1);
            }
        });
        keys.genesis.recovery_delay_ms = rng.one_of([0, 100, 1000]);
        let ledgers = LEDGERS.iter().map(|it| Ledger::new(&keys, *it)).collect::<Result<_>>()?;
        let ((validators, has_forked, counters), focus) = (Default::default(), rng.one_of([0, 70]));
        let mut net =
            Self { rng, keys, now_ms: 1000, validators, has_forked, counters, focus, ledgers };
        for id in LEDGERS {
            // An agent stores a snapshot after 512 steps, which must sometimes fall within a restore.
            let is_old = net[id].is_database() && net.rng.percent(15);
            let blocks = if is_old { net.rng.within(430..510) } else { 1 };
            (0..blocks).try_for_each(|_| net.make_block(id))?;
            net.vote(id, true);
            copies::back_up(&mut net, id);
        }
        Ok(net)
    }

    /// Counts and logs an event.
    pub fn note(&mut self, event: &'static str, about: impl std::fmt::Debug) {
        tracing::info!("{:>6} ms  {event}: {about:?}", self.now_ms);
        self.counters.add(event, 1);
    }

    /// Draws a lane. The hard cases need both ends of one pair to be restored.
    pub fn any_lane(&self) -> Lane {
        let is_focused = self.rng.percent(self.focus);
        let lanes = lanes().filter(|it| !is_focused || it.source.max(it.destination) == LEDGERS[1]);
        self.rng.any(lanes).expect("there are lanes")
    }

    /// Has ledger `id` make and sign a block, unless it is down.
    pub fn make_block(&mut self, id: LedgerId) -> Result<()> {
        if self[id].is_up {
            self.commit(id)?;
            self[id].sign()?;
        }
        Ok(())
    }

    /// Has ledger `id` commit a block.
    pub fn commit(&mut self, id: LedgerId) -> Result<()> {
        self.now_ms += self.rng.within(1..40);
        self.ledgers[id.index()].commit(&self.rng, self.now_ms)?;
        self.count_reports(id);
        Ok(())
    }

    /// Shows the newest checkpoint of ledger `id` to `all` validators, or to some while it runs.
    pub fn vote(&mut self, id: LedgerId, all: bool) {
        let ledger = &self.ledgers[id.index()];
        if all || ledger.is_up {
            self.validators.vote(&self.rng, id, &ledger.history, all);
        }
    }

    /// Adds a database's counters to the run's.
    pub fn count_reports(&mut self, id: LedgerId) {
        let reported = self[id].with_database(|it| std::mem::take(&mut it.counters));
        self.counters.merge(reported.unwrap_or_default());
    }
}

impl Index<LedgerId> for Network {
    type Output = Ledger;

    fn index(&self, id: LedgerId) -> &Ledger {
        &self.ledgers[id.index()]
    }
}

impl IndexMut<LedgerId> for Network {
    fn index_mut(&mut self, id: LedgerId) -> &mut Ledger {
        &mut self.ledgers[id.index()]
    }
}
