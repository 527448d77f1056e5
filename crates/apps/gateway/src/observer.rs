//! The connections, and the little that is remembered, behind every answer about a network.
//! What a ledger says is verified, or agreed by f + 1 replicas. A silent one is never guessed at.

use std::{
    sync::Arc,
    time::{Duration, SystemTime},
};

use futures::future::{join_all, try_join};
use parking_lot::Mutex;
use tidewater_ledger_client::{Client, Error, stand_ins};
use tidewater_net::{Destination, Dialer, InboundLane, Network};
use tidewater_protocol::{Header, Lane, LedgerId};
use tidewater_validator::{CommitteeHistory, SharedChain};
use tokio::time::timeout;

use crate::{
    Charge, Health, Limits,
    chain::Chain,
    conditions::Conditions,
    evidence::{Record, Verified},
    history::History,
    recent::Recent,
    roll::Roll,
};

/// A ledger with no block for this long has stalled, and a validator this far behind is no help.
pub const STALE_MS: u64 = 5000;
/// How long a ledger may take to say where it stands.
pub const PATIENCE: Duration = Duration::from_secs(2);
/// How long a report on the whole network waits for any one search. What was found by then is
/// remembered for the next, and no ledger can keep the others from being reported.
pub const SURVEY_SEARCH: Duration = Duration::from_secs(3);
const TIP_LASTS: Duration = Duration::from_millis(40);
const HEALTH_LASTS: Duration = Duration::from_millis(800);
const EVIDENCE_LASTS: Duration = Duration::from_secs(2);

/// Looks at a network when asked to. It holds no key.
pub struct Observer {
    pub(crate) network: Network,
    pub(crate) client: Client,
    committees: SharedChain,
    pub(crate) ledgers: Vec<Ledger>,
    pub(crate) roll: Roll,
    pub(crate) conditions: Conditions,
    pub(crate) health: Recent<Arc<Health>>,
    pub(crate) limits: Recent<Arc<Limits>>,
    pub(crate) evidence: Recent<Result<Arc<Record>, Error>>,
    pub(crate) verified: Verified,
    pub(crate) history: History,
}

pub struct Ledger {
    pub chain: Chain,
    pub destination: Arc<dyn Destination>,
    /// With the time at which it was asked for.
    tip: Recent<Result<(Arc<Header>, u64), Error>>,
    /// Its own evidence, which says why its lanes are frozen.
    pub charges: Recent<Arc<[Charge]>>,
    roster: Mutex<CommitteeHistory>,
    roster_read: Recent<()>,
}

/// Where a ledger stands.
pub struct Standing {
    pub tip: Arc<Header>,
    /// When the tip was asked for. It was the newest then, however long the answer took.
    pub read_ms: u64,
    inbound: Vec<InboundLane>,
}

impl Standing {
    pub fn block_age_ms(&self) -> u64 {
        self.read_ms.saturating_sub(self.tip.time_ms)
    }

    pub fn inbound(&self, source: LedgerId) -> Option<&InboundLane> {
        self.inbound.iter().find(|lane| lane.source == source)
    }
}

impl Observer {
    /// Nothing is dialled until it is needed.
    pub fn new(network: &Network, dialer: &Dialer) -> Self {
        let (sources, destinations) = stand_ins(network, dialer, rand::random());
        let ledger = |((source, destination), id)| Ledger {
            chain: Chain::new(source),
            destination,
            tip: Recent::lasting(TIP_LASTS),
            charges: Recent::lasting(EVIDENCE_LASTS),
            roster: Mutex::new(CommitteeHistory::new(network.genesis().clone(), id)),
            roster_read: Recent::lasting(TIP_LASTS),
        };
        Self {
            network: network.clone(),
            client: Client::new(network, dialer),
            committees: SharedChain::of(network),
            ledgers: sources
                .into_iter()
                .zip(destinations)
                .zip(network.ledgers())
                .map(ledger)
                .collect(),
            conditions: Conditions::new(network, dialer),
            roll: Roll::new(dialer.clone()),
            health: Recent::lasting(HEALTH_LASTS),
            limits: Recent::lasting(HEALTH_LASTS),
            evidence: Recent::lasting(EVIDENCE_LASTS),
            verified: Verified::default(),
            history: History::default(),
        }
    }

    pub(crate) fn ledger(&self, ledger: LedgerId) -> Result<&Ledger, Error> {
        self.ledgers.get(ledger.index()).ok_or(Error::UnknownLedger(ledger))
    }

    /// The chains at a lane's source and at its destination.
    pub(crate) fn ends(&self, lane: Lane) -> Result<(&Chain, &Chain), Error> {
        Ok((&self.ledger(lane.source)?.chain, &self.ledger(lane.destination)?.chain))
    }

    pub(crate) async fn tip(&self, ledger: LedgerId) -> Result<Arc<Header>, Error> {
        Ok(self.dated_tip(ledger).await?.0)
    }

    /// The tip, if one has just been read. This asks nobody.
    pub(crate) fn last_tip(&self, ledger: LedgerId) -> Option<Arc<Header>> {
        Some(self.ledger(ledger).ok()?.tip.peek()?.ok()?.0)
    }

    async fn dated_tip(&self, ledger: LedgerId) -> Result<(Arc<Header>, u64), Error> {
        let fetch = async {
            let read_ms = now_ms();
            let tip = self.client.tip(ledger).await?.header().clone();
            self.ledger(ledger)?.chain.on_tip(&tip);
            Ok((Arc::new(tip), read_ms))
        };
        self.ledger(ledger)?.tip.or(fetch).await
    }

    pub(crate) async fn standing(&self, ledger: LedgerId) -> Option<Standing> {
        let both = try_join(self.dated_tip(ledger), self.client.inbound(ledger));
        let ((tip, read_ms), inbound) = timeout(PATIENCE, both).await.ok()?.ok()?;
        Some(Standing { tip, read_ms, inbound })
    }

    /// By ledger.
    pub(crate) async fn standings(&self) -> Vec<Option<Standing>> {
        join_all(self.network.ledgers().map(|ledger| self.standing(ledger))).await
    }

    /// A ledger's committees on the gateway's own chain. They are read again only if its `tip` shows
    /// that they have changed, and then once for all who ask.
    pub(crate) async fn roster(&self, ledger: LedgerId, tip: Option<&Header>) -> CommitteeHistory {
        let Ledger { chain, roster, roster_read, .. } = &self.ledgers[ledger.index()];
        let known = roster.lock().clone();
        let term = (known.era(), known.settled());
        if tip.is_some_and(|tip| (tip.era, tip.epoch) != term || !known.is_on_chain()) {
            let read = async {
                let known = roster.lock().clone();
                if let Ok(newer) = self.committees.read_roster(known, &*chain.source).await {
                    *roster.lock() = newer;
                }
            };
            roster_read.or(read).await;
        }
        roster.lock().clone()
    }
}

/// How many messages a block's ledger has sent to `destination`.
pub fn sent(header: &Header, destination: LedgerId) -> u64 {
    header.outbound.get(destination.index()).map_or(0, |head| head.size)
}

/// How many messages a block's ledger has applied from `source`.
pub fn applied(header: &Header, source: LedgerId) -> u64 {
    header.applied.get(source.index()).copied().unwrap_or_default()
}

pub fn now_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_millis() as u64)
}
