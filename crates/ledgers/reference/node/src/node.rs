//! What the parts of one replica share. Locks are taken in the order of the fields: books, then pool.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::{Mutex, RwLock};
use tidewater_ledger_state::{Block, LedgerConfig, LedgerState, RelayState};
use tidewater_ledger_store::{Lookup, Store};
use tidewater_protocol::{
    Checkpoint, Committee, Digest, Era, Genesis, Height, LedgerId, LightClient, SigningKey,
    VerifiedHeader, VerifyError,
};
use tokio::sync::{Notify, broadcast, mpsc, watch};

use crate::certificates::Certificates;
use crate::consensus::candidate::Candidate;
use crate::consensus::driver::Link;
use crate::consensus::pacemaker::{Pacemaker, ViewEnd};
use crate::consensus::simplex::{ConsensusWal, Decision, EngineClock, Inlets, View};
use crate::consensus::waste_limit::WasteLimiter;
use crate::ledger_time::corrected_ms;
use crate::mempool::Mempool;
use crate::p2p::peers::Peers;
use crate::timing::Timing;
use crate::workers::Workers;
use crate::{FatalError, RestartRefusal, Sealed, Timings, validators};

pub struct Node {
    pub ledger: LedgerId,
    pub charter: LedgerConfig,
    /// The digest that the first block names as its parent.
    pub first_parent: Digest,
    pub key: SigningKey,
    pub store: Store,
    pub journal: ConsensusWal,
    pub books: RwLock<LedgerState>,
    /// Stands in for the books' own while a heavy block keeps them locked.
    pub relay_state_snapshot: Mutex<Option<RelayState>>,
    pub pool: Mutex<Mempool>,
    pub certificates: Certificates,
    pub peers: Peers,
    pub inlets: Inlets,
    pub workers: Workers,
    pub timings: Timings,
    pub timing: Timing,
    pub pacemaker: Mutex<Pacemaker>,
    pub waste: Mutex<WasteLimiter>,
    pub engine_clock: EngineClock,

    /// The engine's newest decision.
    pub decisions: watch::Sender<Option<Decision>>,
    /// The newest block whose effects are on disk.
    pub executed: watch::Sender<Link>,
    /// The newest block with a finality proof, once this replica has caught up.
    pub tip: watch::Sender<Option<Arc<Sealed>>>,
    pub sealed: broadcast::Sender<Arc<Sealed>>,
    /// Tells the orderer that something which it may be waiting for has happened.
    pub wake_consensus: Notify,
    /// Tells it that a block was executed or sealed, which matters only while it waits for that.
    pub advanced: Notify,
    /// Tells it of a new transaction, which only an idle leader cares to know.
    pub new_transaction: Notify,
    pub progress: Mutex<Progress>,
    pub validators: Mutex<validators::Findings>,
    pub failures: mpsc::Sender<FatalError>,
}

/// How far this replica has come.
#[derive(Default)]
pub struct Progress {
    /// The newest block that was handed to the executor.
    pub settled: Height,
    pub sealed: Height,
    pub newest: Option<Arc<Sealed>>,
    /// Our greeting, until we vote. See [`crate::sync::rejoin`].
    pub greeting: Option<u64>,
    pub greeted_in: Option<View>,
    /// We have no tip yet, but all that our peers have, and for a while nothing has been decided.
    pub is_ledger_still: bool,
    /// The newest decision and the newest executed block when we began to vote.
    pub joined_at: (View, Height),
    /// The view of the newest executed block.
    pub executed_in: View,
    /// Why we refuse to restart the ledger.
    pub hold: Option<RestartRefusal>,
    /// We vote only for blocks that are in this era or a later one: blocks were lost in the earlier.
    pub least_era: Era,
    /// We propose and approve no block up to this view: an earlier life may have voted there.
    pub abstains_through: View,
    /// How often the whole store has been scrubbed.
    pub scrub_passes: u64,
    /// The peers' greetings that no executed block carries yet.
    pub greetings: BTreeMap<u16, (u64, bool)>,
}

impl Progress {
    fn may_show(&self, sealed: &Sealed) -> bool {
        let (view, height) = self.joined_at;
        self.greeting.is_none()
            && sealed.finality.header().era >= self.least_era
            && sealed.block.view >= view
            && sealed.block.height >= height
    }
}

impl Node {
    pub fn genesis(&self) -> &Genesis {
        &self.charter.genesis
    }

    /// The engine has left `view`.
    pub fn on_view_end(&self, view: View, end: ViewEnd) {
        let round_trip = self.peers.round_trip();
        let (now, now_ms) = (self.workers.now(), self.time_ms());
        let mut pacemaker = self.pacemaker.lock();
        if pacemaker.on_view_end(view, end, round_trip, now, now_ms) {
            let (ledger, me) = (self.ledger, self.peers.me());
            tracing::trace!(%ledger, me, now_ms, view, ?end, timeout = ?pacemaker.timeout(), "a view has ended");
            drop(pacemaker);
            self.peers.on_view_end(end);
            self.wake_consensus.notify_one();
        }
    }

    /// The ledger's time, in Unix milliseconds.
    pub fn time_ms(&self) -> u64 {
        let validators_ms = self.validators.lock().offset_ms;
        let replicas_ms = self.peers.ahead_ms(self.clock_correction_ms());
        self.clock_plus(corrected_ms(replicas_ms, validators_ms, self.genesis().max_clock_skew_ms))
    }

    /// This machine's clock in Unix milliseconds, corrected if the validators show that it is wrong.
    pub fn clock_ms(&self) -> u64 {
        self.clock_plus(self.clock_correction_ms())
    }

    fn clock_plus(&self, offset_ms: i64) -> u64 {
        (self.workers.now().as_millis() as u64).saturating_add_signed(offset_ms)
    }

    pub fn clock_correction_ms(&self) -> i64 {
        corrected_ms(0, self.validators.lock().offset_ms, self.genesis().max_clock_skew_ms)
    }

    pub fn on_validators_clock(&self, offset_ms: i64) {
        let before_ms = self.clock_correction_ms();
        self.validators.lock().offset_ms = Some(offset_ms);
        let correction_ms = self.clock_correction_ms();
        if correction_ms.abs_diff(before_ms) > self.genesis().max_clock_skew_ms
            && correction_ms != 0
        {
            tracing::warn!(
                correction_ms,
                "this machine's clock is wrong, so the validators' time is used; set the clock and restart the replica"
            );
        }
    }

    /// The era of the last of these blocks' headers, if they were executed next.
    pub fn era_after<'a>(&self, branch: impl IntoIterator<Item = &'a Candidate>) -> Option<Era> {
        let mut books = self.books.read().clone();
        for candidate in branch {
            if candidate.block.height > books.header().height {
                Link::of_header(books.header()).is_parent_of(&candidate.block).then_some(())?;
                books.execute(&candidate.block, &mut candidate.check(self));
            }
        }
        Some(books.header().era)
    }

    /// Whether the ledger lost blocks, and has yet to seal one in the era of its recovery.
    pub fn awaits_recovery(&self) -> bool {
        let progress = self.progress.lock();
        let era = progress.newest.as_ref().map_or(Era(0), |it| it.finality.header().era);
        era < progress.least_era
    }

    /// Stops the replica.
    pub fn fail(&self, failure: impl Into<FatalError>) {
        let _ = self.failures.try_send(failure.into());
    }

    /// The committee whose certificate for this checkpoint the books would believe.
    pub fn committee_for(&self, checkpoint: &Checkpoint) -> Result<Committee, VerifyError> {
        self.ask_light_client(checkpoint.source, |client| client.committee_for(checkpoint).cloned())
    }

    /// Asks the light client of `source`, without waiting for a heavy block to be executed.
    pub fn ask_light_client<T>(
        &self,
        source: LedgerId,
        ask: impl Fn(&LightClient) -> Result<T, VerifyError>,
    ) -> Result<T, VerifyError> {
        let by = |trust: &RelayState| {
            ask(trust.light_client(source).ok_or(VerifyError::UnknownLedger { ledger: source })?)
        };
        let meanwhile = self.relay_state_snapshot.lock().as_ref().map(by);
        meanwhile.unwrap_or_else(|| by(self.books.read().relay_state()))
    }

    pub fn stored_proof(&self, height: Height) -> Result<Option<VerifiedHeader>, FatalError> {
        let Lookup::Found(record) = self.store.record(height)? else { return Ok(None) };
        Ok(record.finality.and_then(|proof| proof.verify(self.genesis()).ok()))
    }

    pub fn sealed_height(&self) -> Height {
        self.progress.lock().sealed
    }

    pub fn greeting(&self) -> Option<u64> {
        self.progress.lock().greeting
    }

    pub fn is_voting(&self) -> bool {
        self.greeting().is_none()
    }

    pub fn greeted_in(&self) -> Option<View> {
        self.progress.lock().greeted_in
    }

    /// The greetings that our next block should carry.
    pub fn greetings(&self) -> Vec<u64> {
        let progress = self.progress.lock();
        let waiting = progress.greetings.values().filter(|(_, is_final)| !is_final);
        waiting.map(|(greeting, _)| *greeting).take(self.peers.others().count()).collect()
    }

    pub fn on_greeting(&self, peer: u16, greeting: Option<u64>) {
        let greetings = &mut self.progress.lock().greetings;
        match greeting {
            None => drop(greetings.remove(&peer)),
            Some(greeting) if greetings.get(&peer).is_none_or(|(known, _)| *known != greeting) => {
                greetings.insert(peer, (greeting, false));
                self.wake_consensus.notify_one();
            }
            Some(_) => {}
        }
    }

    pub fn on_executed(&self, link: Link, block: &Block) {
        let mut progress = self.progress.lock();
        if progress.greeting.is_some_and(|ours| block.recovery_nonces.contains(&ours)) {
            progress.greeted_in.get_or_insert(block.view);
        }
        progress.executed_in = block.view;
        for (greeting, is_final) in progress.greetings.values_mut() {
            *is_final |= block.recovery_nonces.contains(greeting);
        }
        self.executed.send_replace(link);
        self.advanced.notify_one();
    }

    pub fn on_sealed(&self, sealed: Sealed) {
        let (sealed, mut progress) = (Arc::new(sealed), self.progress.lock());
        progress.sealed = sealed.block.height;
        progress.newest = Some(sealed.clone());
        if progress.may_show(&sealed) {
            progress.is_ledger_still = false;
            self.tip.send_replace(Some(sealed.clone()));
            let _ = self.sealed.send(sealed);
        }
        self.advanced.notify_one();
    }

    /// The books have jumped, and until the next block there is no tip that goes with them.
    pub fn on_restored(&self, height: Height) {
        let mut progress = self.progress.lock();
        (progress.sealed, progress.newest) = (height, None);
        // Our greeting may be in a block that we leapt over, and the peers carry each only once.
        progress.greeting = progress.greeting.map(|ours| ours.wrapping_add(1));
        self.tip.send_replace(None);
        self.wake_consensus.notify_one();
    }

    /// We may vote. Sealing may still lag behind what we know to be final, and until it has come that
    /// far the world is shown nothing, or it would see less than an earlier life showed it.
    pub fn on_joined(&self, decided: View) {
        self.pacemaker.lock().on_start(self.workers.now());
        self.wake_consensus.notify_one();
        let mut progress = self.progress.lock();
        // A greeting also brings a fresh checkpoint, so one that no block has carried goes in ours.
        if let (Some(ours), None) = (progress.greeting.take(), progress.greeted_in) {
            progress.greetings.insert(self.peers.me(), (ours, false));
        }
        progress.joined_at = (decided, self.executed.borrow().height);
        self.tip.send_replace(progress.newest.clone().filter(|newest| progress.may_show(newest)));
    }
}
