//! The agent's ledger as [`tidewater_server`] sees it, during one session.
//!
//! It has no tip until the restore check has passed and a step has been committed. Until then the
//! server shows nothing, so no header is signed.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::atomic::{AtomicI64, AtomicU64, Ordering};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant, SystemTime};

use parking_lot::{Mutex, RwLock};
use tidewater_connector::api::{LogPrefix, Record};
use tidewater_connector::{BLOCKS_PER_SCAN, InboundLane, LedgerError};
use tidewater_host::{BlockEvents, Event, Host, HostConfig, Route, ScheduledRecovery};
use tidewater_protocol::{
    BatchWithProof, Certificate, Decode, Digest, Genesis, Growth, Header, Height, LedgerId,
    LedgerKind, LimitOrder, Sequence, SignedHeader, SigningKey, Submission, VerifiedHeader,
    VerifyError,
};
use tidewater_server::rpc::subscription;
use tidewater_server::{
    CertificateCache, FinalBlock, FinalChain, LiveState, NeededSizes, Runtime, SubmissionPool,
    inbound_lanes,
};
use tokio::sync::{Notify, broadcast, watch};

use crate::cursor_index::CursorIndex;
use crate::effects::{self, NoEvent};
use crate::finality_lag::ChainTiming;
use crate::metrics::AgentMetrics;
use crate::outbox::{Outbox, unavailable};
use crate::recent_records::RecentRecords;
use crate::records::{Log, Records};
use crate::retention::Retention;
use crate::seals::Seals;
use crate::state::StepInput;
use crate::stored_history::{StoredBlock, StoredHistory};

/// The newest headers that stay in memory. They include heartbeats, which are not stored.
const RECENT_HEADERS: usize = 2048;
/// How long the governors are told that the connector refused their pay-out, before it is asked again.
const REFUSAL_MEMORY: Duration = Duration::from_secs(10);

/// What outlives a session.
pub struct Agent {
    pub host_config: Arc<HostConfig>,
    pub key: SigningKey,
    pub seals: Seals,
    pub records: Records,
    pub certificates: CertificateCache,
    pub metrics: AgentMetrics,
    /// The sizes from which a validator may still need a consistency proof.
    pub signed_from: Mutex<Arc<NeededSizes>>,
}

impl Agent {
    /// Whether the ledger's blocks are those of an EVM chain.
    pub fn is_sealer(&self) -> bool {
        let HostConfig { genesis, ledger, .. } = &*self.host_config;
        genesis.ledger(*ledger).is_ok_and(|it| it.kind == LedgerKind::Evm)
    }
}

/// A handle to the ledger. Cloning is cheap.
#[derive(Clone)]
pub struct AgentLedger(Arc<Shared>);

impl std::ops::Deref for AgentLedger {
    type Target = Shared;

    fn deref(&self) -> &Shared {
        &self.0
    }
}

pub struct Shared {
    pub agent: Arc<Agent>,
    /// Notified when the pool grows, more outcomes are known, or a caller awaits the lease.
    pub work: Notify,
    /// Notified when a caller awaits the lease.
    pub lease_awaited: Notify,
    /// How far the validators' clocks are ahead of this machine's, if by more than the allowed skew.
    pub clock_correction_ms: AtomicI64,
    /// The host and the outbound lanes after the last step.
    executed: RwLock<Arc<(Host, Vec<Outbox>)>>,
    /// The newest headers, at consecutive heights.
    headers: Mutex<VecDeque<Header>>,
    /// The newest records that receipts are made from.
    recent: Mutex<[RecentRecords; 2]>,
    /// The height before which the store may have pruned blocks.
    kept_from: AtomicU64,
    pub cursor_index: Mutex<CursorIndex>,
    /// A sealer's measure of its chain's finality and clock.
    pub chain_timing: Mutex<ChainTiming>,
    /// A sealer's [`FinalChain::stopped_lanes`].
    pub stopped_lanes: Mutex<Vec<LedgerId>>,
    pool: Mutex<SubmissionPool>,
    /// The digest of the last order whose pay-out the connector refused, and when that was.
    refused_order: Mutex<Option<(Digest, Instant)>>,
    /// When the last call began that the connector accepted under this session's lease.
    lease_held_at: watch::Sender<Option<Instant>>,
    /// When a sealer's last read began that reached its node's newest final block.
    chain_read_at: watch::Sender<Option<Instant>>,
    tip: watch::Sender<Option<Arc<Block>>>,
    blocks: broadcast::Sender<Arc<Block>>,
}

/// A committed step with its signed header.
pub struct Block {
    header: VerifiedHeader,
    executed: Executed,
}

/// What a block held and did.
pub struct Executed {
    submissions: Vec<Submission>,
    events: BlockEvents<NoEvent>,
    inbound: Vec<InboundLane>,
    scheduled_recovery: Option<ScheduledRecovery>,
}

impl AgentLedger {
    pub fn new(
        agent: Arc<Agent>,
        host: &Host,
        stored: &StoredHistory,
        headers: VecDeque<Header>,
    ) -> Self {
        let (header, mut pool) = (host.header(), SubmissionPool::new(host.header()));
        pool.on_executed(&[], header, &inbound_lanes(host));
        Self(Arc::new(Shared {
            agent,
            work: Notify::new(),
            lease_awaited: Notify::new(),
            clock_correction_ms: AtomicI64::new(0),
            executed: RwLock::new((host.clone(), stored.outboxes.clone()).into()),
            headers: headers.into(),
            recent: [Log::Headers, Log::Deliveries].map(RecentRecords::new).into(),
            kept_from: stored.retention.released(Log::Headers).into(),
            cursor_index: Mutex::default(),
            chain_timing: Mutex::default(),
            stopped_lanes: Mutex::default(),
            pool: pool.into(),
            refused_order: Mutex::default(),
            lease_held_at: watch::Sender::new(None),
            chain_read_at: watch::Sender::new(None),
            tip: watch::Sender::new(None),
            blocks: broadcast::Sender::new(subscription::BUFFER),
        }))
    }

    /// The greatest difference from the validators' clocks that needs no correction.
    pub fn max_clock_skew_ms(&self) -> u64 {
        self.with_host(|host| host.register().ledgers()[self.id().index()].max_clock_skew_ms)
    }

    /// How far the wall clock is ahead of the corrected one, or 0 if that is within the allowed skew.
    pub fn clock_error_ms(&self) -> i64 {
        let corrected_ms = (Tokio.now().as_millis() as i64)
            .saturating_add(self.clock_correction_ms.load(Ordering::Relaxed));
        let error_ms = (wall_clock().as_millis() as i64).saturating_sub(corrected_ms);
        if error_ms.unsigned_abs() > self.max_clock_skew_ms() { error_ms } else { 0 }
    }

    /// Returns a final header of this ledger with the signatures of a quorum. It may block.
    fn sign(&self, header: Header) -> Result<SignedHeader, LedgerError> {
        let revision = self.genesis().ring.number(self.id());
        Ok(self.agent.seals.gather_blocking(header)?.of_revision(revision))
    }

    /// Makes `host` the executed state, after a block with these `submissions` and `events`.
    pub fn on_executed(
        &self,
        (host, outboxes): (&Host, &[Outbox]),
        submissions: Vec<Submission>,
        events: BlockEvents<NoEvent>,
    ) -> Executed {
        let inbound = inbound_lanes(host);
        let mut headers = self.headers.lock();
        headers.push_back(host.header().clone());
        if headers.len() > RECENT_HEADERS {
            headers.pop_front();
        }
        drop(headers);
        // An order that is still valid after a step of its own was refused by the connector.
        if let [Submission::LimitOrder(order)] = &submissions[..]
            && effects::check_limit_order(host, order) == Ok(true)
        {
            let digest = order.digest(self.genesis().network);
            *self.refused_order.lock() = Some((digest, Instant::now()));
        }
        let executed = Arc::new((host.clone(), outboxes.to_vec()));
        let _previous = std::mem::replace(&mut *self.executed.write(), executed);
        let ids = Vec::from_iter(submissions.iter().map(|it| (it, it.id())));
        self.pool.lock().on_executed(&ids, host.header(), &inbound);
        let scheduled_recovery = host.relay_state().scheduled_recovery();
        Executed { submissions, events, inbound, scheduled_recovery }
    }

    /// Shows an executed block, now that its `header` is signed.
    pub fn publish(&self, header: VerifiedHeader, executed: Executed) {
        let block = Arc::new(Block { header, executed });
        self.tip.send_replace(Some(block.clone()));
        _ = self.blocks.send(block);
    }

    /// Records that a call which needs the lease, and which began at `began`, has succeeded.
    pub fn on_lease_held(&self, began: Instant) {
        self.lease_held_at.send_modify(|it| *it = Some(began).max(*it));
    }

    /// Records that a sealer has executed every block that its node had as final at `began`.
    pub fn on_chain_read(&self, began: Instant) {
        self.chain_read_at.send_replace(Some(began));
    }

    /// Whether a caller waits in [`FinalChain::confirm_lease`].
    pub fn is_lease_awaited(&self) -> bool {
        !self.lease_held_at.is_closed()
    }

    /// Reads a header without signing it. It may block.
    pub fn read_header(&self, height: Height) -> Result<Header, LedgerError> {
        let headers = self.headers.lock();
        if let Some(index) = height.0.checked_sub(headers[0].height.0) {
            return headers.get(index as usize).cloned().ok_or(LedgerError::NotYet);
        }
        drop(headers);
        let stored = self.stored_from(height)?.filter(|(header, _)| header.height == height);
        stored.map(|(header, _)| header).ok_or(LedgerError::Pruned)
    }

    /// Reads the first block with an event or a message at or above `height`, or else the newest
    /// block. It may block.
    pub fn block_from(
        &self,
        height: Option<Height>,
    ) -> Result<(SignedHeader, BlockEvents<NoEvent>), LedgerError> {
        let tip = self.tip.borrow().clone().ok_or(LedgerError::NotYet)?;
        let newest = tip.header.header().height;
        // A block's record is stored with the next step, so only the newest block can lack one.
        let stored = match height {
            Some(height) if height > newest => return Err(LedgerError::NotYet),
            Some(height) if height < newest => self.stored_from(height)?,
            _ => None,
        };
        Ok(match stored.filter(|(header, _)| header.height < newest) {
            Some((header, events)) => (self.sign(header)?, events),
            None => (tip.header.proof().clone(), tip.executed.events.clone()),
        })
    }

    /// Reads the first stored block at or above `height`. It may block.
    fn stored_from(&self, height: Height) -> Result<Option<StoredBlock>, LedgerError> {
        Ok(self.record_from(Log::Headers, height.0)?.map(|(_, block)| block))
    }

    /// Reads a log's first record at or above `start`, with its position. It may block.
    pub fn record_from<T: Decode>(
        &self,
        log: Log,
        start: u64,
    ) -> Result<Option<(u64, T)>, LedgerError> {
        let records = &self.agent.records;
        let first = |it: &RecentRecords| Some(it.from(log, start)?.next().cloned());
        let recent = self.recent.lock().iter().find_map(first);
        let decode = |it: Record| Ok((it.position, records.decode(log, it.position, it.data)?));
        let found = match recent {
            Some(record) => record.map(decode).transpose(),
            None => records.load_blocking(log, start, 1).map(|mut it| it.pop()),
        };
        found.map_err(unavailable)
    }

    /// The height from which no block that was read before this call can have been pruned.
    pub fn kept_from(&self) -> u64 {
        self.kept_from.load(Ordering::SeqCst)
    }

    /// Records what is released. This must come before the store is told, since it may prune at once.
    pub fn on_release(&self, retention: &Retention) {
        self.kept_from.store(retention.released(Log::Headers), Ordering::SeqCst);
    }

    /// Caches the records of a step that the store has committed.
    pub fn on_commit(&self, records: &[Record], releases: &[LogPrefix]) {
        self.recent.lock().iter_mut().for_each(|it| it.on_commit(records, releases));
    }

    fn executed(&self) -> Arc<(Host, Vec<Outbox>)> {
        self.executed.read().clone()
    }
}

pub fn wall_clock() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// A monotonic clock, and the blocking threads of the current tokio runtime.
///
/// A block's time never falls, so one leap of the wall clock would date every later block ahead. This
/// clock reads the wall clock once, and the validators' replies correct it before the first step.
struct Tokio;

impl Runtime for Tokio {
    fn now(&self) -> Duration {
        static START: LazyLock<(Duration, Instant)> =
            LazyLock::new(|| (wall_clock(), Instant::now()));
        START.0 + START.1.elapsed()
    }

    async fn sleep(&self, duration: Duration) {
        tokio::time::sleep(duration).await;
    }

    async fn run_blocking<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        match tokio::task::spawn_blocking(work).await {
            Ok(result) => result,
            Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            // The session is ending, and this task ends with it.
            Err(_) => std::future::pending().await,
        }
    }
}

impl LiveState for AgentLedger {
    fn genesis(&self) -> &Genesis {
        &self.agent.host_config.genesis
    }

    fn id(&self) -> LedgerId {
        self.agent.host_config.ledger
    }

    fn runtime(&self) -> &impl Runtime {
        &Tokio
    }

    fn certificates(&self) -> &CertificateCache {
        &self.agent.certificates
    }

    fn with_host<T>(&self, read: impl FnOnce(&Host) -> T) -> T {
        read(&self.executed().0)
    }

    fn check_kind(&self, submission: &Submission) -> Result<(), VerifyError> {
        if self.agent.is_sealer() { Route::of(submission).map(drop) } else { Ok(()) }
    }

    fn check_limit_order(&self, order: &LimitOrder) -> Result<bool, VerifyError> {
        if self.agent.is_sealer() {
            return self.with_host(|host| host.check_recorded_order(order));
        }
        let is_new = self.with_host(|host| effects::check_limit_order(host, order))?;
        let digest = order.digest(self.genesis().network);
        let is_refused = (self.refused_order.lock())
            .is_some_and(|(refused, at)| refused == digest && at.elapsed() < REFUSAL_MEMORY);
        if is_new && is_refused { Err(VerifyError::InvalidPayee) } else { Ok(is_new) }
    }

    fn next_block_time_ms(&self) -> u64 {
        let correction_ms = self.clock_correction_ms.load(Ordering::Relaxed);
        let now_ms = (Tokio.now().as_millis() as u64).saturating_add_signed(correction_ms);
        now_ms.max(self.with_host(|host| host.header().time_ms))
    }

    fn with_pool<T>(&self, change: impl FnOnce(&mut SubmissionPool) -> T) -> T {
        change(&mut self.pool.lock())
    }

    fn on_pool_grew(&self) {
        self.work.notify_one();
    }

    fn on_invalid_submission(&self, error: &VerifyError) {
        self.agent.metrics.on_invalid_submission(error);
    }
}

impl FinalChain for AgentLedger {
    type Block = Block;

    fn tip(&self) -> watch::Receiver<Option<Arc<Block>>> {
        self.tip.subscribe()
    }

    fn subscribe(&self) -> broadcast::Receiver<Arc<Block>> {
        self.blocks.subscribe()
    }

    fn signed_height(&self) -> Height {
        self.with_host(|host| host.header().height)
    }

    async fn confirm_lease(&self) {
        // A sealer has no standby that could have taken over.
        if self
            .genesis()
            .ledger(self.id())
            .is_ok_and(|it| it.kind == tidewater_protocol::LedgerKind::Evm)
        {
            return;
        }
        let (asked, mut held_at) = (Some(Instant::now()), self.lease_held_at.subscribe());
        self.work.notify_one();
        self.lease_awaited.notify_one();
        _ = held_at.wait_for(|it| *it > asked).await;
    }

    async fn read_chain(&self) {
        if self.agent.is_sealer() {
            let (asked, mut read_at) = (Some(Instant::now()), self.chain_read_at.subscribe());
            _ = read_at.wait_for(|it| *it > asked).await;
        }
    }

    fn has_lost_chain(&self) -> bool {
        !self.agent.metrics.is_active()
    }

    fn finality_lag_ms(&self) -> u64 {
        self.chain_timing.lock().finality_lag_ms
    }

    fn stopped_lanes(&self) -> Vec<LedgerId> {
        self.stopped_lanes.lock().clone()
    }

    fn slow_chain_time_ms(&self) -> Option<u64> {
        let slow_by_ms = self.chain_timing.lock().slow_by_ms?;
        Some((Tokio.now().as_millis() as u64).saturating_sub_signed(slow_by_ms))
    }

    fn released(&self, destination: LedgerId) -> u64 {
        self.executed().1.get(destination.index()).map_or(0, Outbox::released)
    }

    fn header_at(&self, height: Height) -> Result<SignedHeader, LedgerError> {
        let tip = self.tip.borrow().as_ref().map(|tip| tip.header.header().height);
        if Some(height) > tip {
            return Err(LedgerError::NotYet);
        }
        self.read_header(height).and_then(|header| self.sign(header))
    }

    async fn sign_again(&self, headers: Vec<&mut SignedHeader>) {
        for signed in headers {
            if let Ok(renewed) = self.agent.seals.gather(signed.header.clone()).await {
                *signed = renewed.of_revision(self.genesis().ring.number(self.id()));
            }
        }
    }

    fn header_from(&self, height: Height) -> Result<SignedHeader, LedgerError> {
        let tip = self.tip.borrow().as_ref().map(|tip| tip.header.header().height);
        // This is a copy, since a step may drop the oldest header while the store is read.
        let in_memory = {
            let headers = self.headers.lock();
            headers.get(height.0.saturating_sub(headers[0].height.0) as usize).cloned()
        };
        let in_memory = in_memory.filter(|_| Some(height) <= tip).ok_or(LedgerError::NotYet)?;
        let stored = if height < in_memory.height { self.stored_from(height)? } else { None };
        let stored = stored.map(|(header, _)| header).filter(|it| it.height < in_memory.height);
        self.sign(stored.unwrap_or(in_memory))
    }

    fn events_at(&self, height: Height) -> Result<BlockEvents<NoEvent>, LedgerError> {
        let (signed, events) = self.block_from(Some(height))?;
        Ok(if signed.header.height == height { events } else { BlockEvents::default() })
    }

    fn certificates_from(&self, from: Height) -> Result<(Vec<Certificate>, Height), LedgerError> {
        let records = &self.agent.records;
        let steps = records.load_blocking::<StepInput>(Log::Deliveries, from.0, BLOCKS_PER_SCAN);
        let steps = steps.map_err(unavailable)?;
        let submissions = steps.iter().flat_map(|(_, input)| &input.submissions);
        let next = steps.last().map_or(self.signed_height(), |(step, _)| Height(*step)).next();
        Ok((submissions.filter_map(Submission::certificate).cloned().collect(), next))
    }

    fn read_messages(
        &self,
        destination: LedgerId,
        sequences: Range<Sequence>,
        size: u64,
        max_bytes: usize,
    ) -> Result<BatchWithProof, LedgerError> {
        let records = &self.agent.records;
        self.executed().1[destination.index()].read_messages(sequences, size, max_bytes, records)
    }

    fn growth(&self, destination: LedgerId, old: u64, new: u64) -> Result<Growth, LedgerError> {
        self.executed().1[destination.index()].growth(old, new, &self.agent.records)
    }

    fn is_ready(&self) -> bool {
        self.tip.borrow().is_some()
    }

    fn has_current_cursors(&self) -> bool {
        self.is_ready()
    }

    fn is_lagging(&self) -> bool {
        false
    }

    fn is_blocked_by_restore_check(&self) -> bool {
        !self.is_ready()
    }
}

impl FinalBlock for Block {
    type Transaction = NoEvent;

    fn header(&self) -> &VerifiedHeader {
        &self.header
    }

    fn submissions(&self) -> impl Iterator<Item = &Submission> {
        self.executed.submissions.iter()
    }

    fn events(&self) -> &[Event<NoEvent>] {
        &self.executed.events
    }

    fn inbound(&self) -> &[InboundLane] {
        &self.executed.inbound
    }

    fn scheduled_recovery(&self) -> Option<ScheduledRecovery> {
        self.executed.scheduled_recovery
    }
}
