//! The [`Observer`]: the connections and caches behind every answer about a network. What a ledger
//! says is verified, or agreed by f + 1 replicas, and what it denies comes from a [`CurrentState`].
//! Nothing is assumed about a ledger that does not answer.

pub mod agent_alerts;
mod aggregate_proof;
pub mod archives;
pub mod cache;
mod clock;
mod closure;
pub mod diagnosis;
pub mod drain;
pub mod evidence;
mod evidence_keys;
pub mod feed;
pub mod freeze;
pub mod gone;
pub mod header_cache;
pub mod health;
pub mod lane_outcomes;
pub mod lanes;
pub mod limits;
pub mod one_host;
pub mod reach;
mod receipt;
pub mod recovery;
mod refunds;
pub mod replica_problems;
pub mod status;
pub mod time_series;
pub mod timeline;
pub mod traffic;
pub mod transaction;
pub mod validator_status;
pub mod verdict;
pub mod vote_count;

use std::{sync::Arc, time::Duration};

use futures::future::{BoxFuture, join_all, join3};
use parking_lot::Mutex;
use tidewater_aggregator::{CommitteeChain, CommitteeHistory, SharedChain};
use tidewater_archive::Archives;
use tidewater_connector::replicas::{CurrentState, Replicas};
use tidewater_connector::{Destination, GrpcLedger, InboundLane, connect_all};
use tidewater_ledger_client::{Client, Error, RecentHeaders, Resolution, Resolver, SourceCheck};
use tidewater_net::{Dialer, Network};
use tidewater_protocol::{Era, Header, Lane, LedgerId, MessageName};
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout};

use crate::{
    EvidenceSummary, Health,
    observer::cache::{Cached, SharedRead},
    observer::clock::LedgerClock,
    observer::evidence::{RecordedEvidence, VerifiedCache},
    observer::feed::Feed,
    observer::header_cache::HeaderCache,
    observer::limits::LaneReport,
    observer::replica_problems::ReplicaDiagnostics,
    observer::time_series::TimeSeries,
    observer::validator_status::ValidatorPoller,
};

/// A ledger that has made no block for this long counts as stalled, and a validator this far behind
/// does not count towards the quorum.
pub const STALE_MS: u64 = 5000;
/// How long a ledger may take to report its state.
pub const REPLY_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a health report waits for any one search of headers, so that no ledger delays the
/// report on the others. Headers found by then are cached for the next report.
pub const HEALTH_SEARCH_TIMEOUT: Duration = Duration::from_secs(3);
const TIP_TTL: Duration = Duration::from_millis(40);
/// The time between two readings of a quorum's newest header, which all who ask meanwhile share.
const NEWEST_SPACING: Duration = Duration::from_millis(10);
/// How many receipts' messages the feed reads from one source at once.
const MESSAGE_READS: usize = 256;
const HEALTH_TTL: Duration = Duration::from_millis(800);
/// The CPU limit for the connections to the validators, whatever they send.
const CORES_FOR_VALIDATORS: f64 = 0.5;
const EVIDENCE_TTL: Duration = Duration::from_secs(2);

/// A read-only client of a whole network. It holds no account key and reads only on demand.
pub struct Observer {
    pub(crate) network: Network,
    pub(crate) client: Client,
    pub(crate) feed: Arc<Feed>,
    pub(crate) archives: Archives,
    dialer: Dialer,
    committees: SharedChain,
    pub(crate) ledgers: Vec<Ledger>,
    pub(crate) validators: ValidatorPoller,
    pub(crate) conditions: ReplicaDiagnostics,
    pub(crate) health: Cached<Arc<Health>>,
    pub(crate) evidence: Cached<Result<Arc<RecordedEvidence>, Error>>,
    pub(crate) verified: VerifiedCache,
    pub(crate) history: TimeSeries,
}

pub struct Ledger {
    pub chain: HeaderCache,
    pub destination: Arc<dyn Destination>,
    /// The newest header, with the time at which it was requested.
    tip: Cached<Result<(Arc<Header>, Instant), Error>>,
    newest: SharedRead<Result<Arc<Header>, Error>>,
    era: Cached<Result<Era, Error>>,
    message_reads: Semaphore,
    clock: LedgerClock,
    snapshot: SharedRead<Option<LedgerSnapshot>>,
    /// The sources of the frozen lanes into the ledger.
    frozen: Cached<Vec<LedgerId>>,
    /// The ledger's own evidence, which explains why its inbound lanes are frozen.
    pub summaries: Cached<Arc<[EvidenceSummary]>>,
    pub limits: SharedRead<Result<Arc<[LaneReport]>, Error>>,
    committee_history: Mutex<CommitteeHistory>,
    history_read: SharedRead<()>,
}

/// A ledger's newest header and the state of its inbound lanes.
#[derive(Clone)]
pub struct LedgerSnapshot {
    /// Unless the snapshot [is current](Self::is_current), this shows only what has happened.
    pub tip: Arc<Header>,
    /// When the header was requested, by the ledger's own time. It was the newest then, however long
    /// the reply took.
    pub read_ms: u64,
    /// `None` if no quorum answered.
    current: Option<Arc<CurrentState>>,
}

impl LedgerSnapshot {
    /// The age of the newest header, beyond the ledger's usual [lag](Self::finality_lag_ms).
    pub fn block_age_ms(&self) -> u64 {
        self.read_ms.saturating_sub(self.tip.time_ms).saturating_sub(self.finality_lag_ms())
    }

    /// Whether a chain has stopped the lane from `source`, which no evidence has frozen.
    pub fn is_stopped(&self, source: LedgerId) -> bool {
        self.current.as_ref().is_some_and(|it| it.is_stopped(source))
            && self.inbound(source).is_some_and(|it| !it.frozen)
    }

    pub fn finality_lag_ms(&self) -> u64 {
        self.current.as_ref().map_or(0, |it| it.finality_lag_ms())
    }

    /// Whether a quorum has confirmed that the ledger had nothing newer.
    pub fn is_current(&self) -> bool {
        self.current.is_some()
    }

    /// The lane from `source`, if the snapshot is current and the ledger has that lane.
    pub fn inbound(&self, source: LedgerId) -> Option<&InboundLane> {
        let lanes = self.current.as_ref()?.inbound();
        lanes.get(lanes.binary_search_by_key(&source, |lane| lane.source).ok()?)
    }
}

impl Observer {
    fn ledger_name(&self, ledger: LedgerId) -> String {
        self.network.register().ledger_name(ledger)
    }

    /// Creates an observer. Connections are made on first use.
    pub fn new(network: &Network, dialer: &Dialer) -> Self {
        let (sources, destinations) = connect_all(network, dialer, rand::random());
        let client = Client::new(network, dialer);
        let ledger = |((source, destination), id)| Ledger {
            chain: HeaderCache::new(source, client.clone()),
            destination,
            tip: Cached::with_ttl(TIP_TTL),
            newest: SharedRead::spaced(NEWEST_SPACING),
            era: Cached::with_ttl(TIP_TTL),
            message_reads: Semaphore::new(MESSAGE_READS),
            clock: LedgerClock::default(),
            snapshot: SharedRead::default(),
            frozen: Cached::with_ttl(EVIDENCE_TTL),
            summaries: Cached::with_ttl(EVIDENCE_TTL),
            committee_history: Mutex::new(CommitteeHistory::new(network.genesis().clone(), id)),
            history_read: SharedRead::default(),
            limits: SharedRead::default(),
        };
        Self {
            network: network.clone(),
            client: client.clone(),
            feed: Feed::new(network, &client),
            archives: Archives::new(network, dialer, &client),
            dialer: dialer.clone(),
            committees: SharedChain::of(network),
            ledgers: sources
                .into_iter()
                .zip(destinations)
                .zip(network.ledgers())
                .map(ledger)
                .collect(),
            conditions: ReplicaDiagnostics::new(network, dialer),
            validators: ValidatorPoller::new(dialer.clone().with_cores(CORES_FOR_VALIDATORS)),
            health: Cached::with_ttl(HEALTH_TTL),
            evidence: Cached::with_ttl(EVIDENCE_TTL),
            verified: VerifiedCache::default(),
            history: TimeSeries::default(),
        }
    }

    pub(crate) fn ledger(&self, ledger: LedgerId) -> Result<&Ledger, Error> {
        self.ledgers.get(ledger.index()).ok_or(Error::UnknownLedger(ledger))
    }

    /// Returns the header caches of a lane's source and destination.
    pub(crate) fn ends(&self, lane: Lane) -> Result<(&HeaderCache, &HeaderCache), Error> {
        Ok((&self.ledger(lane.source)?.chain, &self.ledger(lane.destination)?.chain))
    }

    pub(crate) fn resolver(&self) -> Resolver<'_> {
        self.client.resolver().with_headers(self)
    }

    async fn resolution(&self, name: MessageName) -> Result<Resolution, Error> {
        let found = self.resolver().resolve_kept(name, SourceCheck::IfItAnswers).await?;
        if found == Resolution::Pruned
            && let Some(bound) = self.archives.receipt(name).await
        {
            return Ok(Resolution::Applied(bound.into()));
        }
        Ok(found)
    }

    pub(crate) async fn tip(&self, ledger: LedgerId) -> Result<Arc<Header>, Error> {
        Ok(self.dated_tip(ledger).await?.0)
    }

    /// Returns a ledger's newest header if it is cached, without asking the ledger.
    pub(crate) fn last_tip(&self, ledger: LedgerId) -> Option<Arc<Header>> {
        Some(self.ledger(ledger).ok()?.tip.peek()?.ok()?.0)
    }

    /// Returns a header that is at least as new as any that anybody saw before this call.
    pub(crate) async fn newest(&self, ledger: LedgerId) -> Result<Arc<Header>, Error> {
        let Ledger { chain, tip, newest, .. } = self.ledger(ledger)?;
        let read = async {
            let asked = Instant::now();
            let header = Arc::new(Box::pin(self.client.newest(ledger)).await?.header().clone());
            chain.on_tip(&header);
            tip.set(Ok((header.clone(), asked)));
            Ok(header)
        };
        newest.or(read).await
    }

    /// Like [`Client::era`], but a crowd asks the quorum once.
    async fn era(&self, ledger: LedgerId) -> Result<Era, Error> {
        self.ledger(ledger)?.era.or(async { Box::pin(self.client.era(ledger)).await }).await
    }

    async fn dated_tip(&self, ledger: LedgerId) -> Result<(Arc<Header>, Instant), Error> {
        let fetch = async {
            let asked = Instant::now();
            let tip = self.client.tip(ledger).await?.header().clone();
            self.ledger(ledger)?.chain.on_tip(&tip);
            Ok((Arc::new(tip), asked))
        };
        self.ledger(ledger)?.tip.or(fetch).await
    }

    pub(crate) async fn snapshot(&self, ledger: LedgerId) -> Option<LedgerSnapshot> {
        let Ledger { chain, snapshot, .. } = self.ledger(ledger).ok()?;
        let read = async {
            let asked = Instant::now();
            let current = timeout(REPLY_TIMEOUT, self.client.current_state(ledger));
            let tip = timeout(REPLY_TIMEOUT, self.dated_tip(ledger));
            let (current, tip, clock) = join3(current, tip, self.read_clock(ledger)).await;
            let current = current.ok().and_then(Result::ok).map(Arc::new);
            let (tip, asked) = match &current {
                Some(current) => (Arc::new(current.header().header().clone()), asked),
                None => tip.ok()?.ok()?,
            };
            chain.on_tip(&tip);
            let read_ms = clock.map_or_else(|| self.network_time_ms(), |it| it.earliest_ms(asked));
            Some(LedgerSnapshot { tip, read_ms, current })
        };
        snapshot.or(read).await
    }

    /// Reads the state of every ledger that is not gone, indexed by id.
    pub(crate) async fn snapshots(&self) -> Vec<Option<LedgerSnapshot>> {
        let read = async |it| (!self.network.is_gone(it)).then(|| self.snapshot(it))?.await;
        join_all(self.network.ledgers().map(read)).await
    }

    /// Returns a ledger's committees, as far as they are on the gateway's own chain. They are
    /// fetched again only if `tip` shows a change, and then once for all callers.
    pub(crate) async fn committee_history(
        &self,
        ledger: LedgerId,
        tip: Option<&Header>,
    ) -> CommitteeHistory {
        let Ledger { chain, committee_history, history_read, .. } = &self.ledgers[ledger.index()];
        let known = committee_history.lock().clone();
        let term = (known.era(), known.oldest_active_epoch());
        if tip.is_some_and(|tip| (tip.era, tip.epoch) != term || !known.is_on_chain()) {
            let read = async {
                // Discovery may have had changes from the validators that no ledger has.
                let anchor = self.committees.get().anchor().clone();
                self.committees.merge(&CommitteeChain::known_to(&self.network, anchor));
                let known = committee_history.lock().clone();
                if let Ok(newer) = self.committees.read_committees(known, &*chain.source).await {
                    *committee_history.lock() = newer;
                }
            };
            history_read.or(read).await;
        }
        committee_history.lock().clone()
    }

    /// Returns the chain of committees, with the verified changes that the ledgers have stored. A
    /// ledger that awaits its recovery serves those, but no history.
    async fn stored_committees(&self) -> CommitteeChain {
        self.committees.load_anchor().ok();
        let read = async |ledger| {
            let source = GrpcLedger::new(Replicas::of(&self.network, ledger, &self.dialer, 0));
            loop {
                let mut chain = self.committees.get();
                let from = chain.epoch();
                chain.extend_with(&source.stored_changes(from).await.unwrap_or_default());
                if chain.epoch() == from {
                    break;
                }
                self.committees.merge(&chain);
            }
        };
        join_all(self.network.present_ledgers().map(|it| timeout(REPLY_TIMEOUT, read(it)))).await;
        self.committees.get()
    }
}

impl RecentHeaders for Observer {
    fn recent(&self, ledger: LedgerId) -> BoxFuture<'_, Result<Arc<Header>, Error>> {
        Box::pin(self.tip(ledger))
    }
}

/// How many messages a block's ledger has sent to `destination`.
pub fn sent(header: &Header, destination: LedgerId) -> u64 {
    header.outbound.get(destination.index()).map_or(0, |head| head.size)
}

/// How many messages a block's ledger has applied from `source`.
pub fn applied(header: &Header, source: LedgerId) -> u64 {
    header.cursor(source)
}
