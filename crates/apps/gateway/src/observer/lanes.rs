//! The health of each ledger and lane, derived from the ledgers' final headers.
//!
//! The two ends of a lane are read at slightly different times, so a backlog is approximate while
//! messages flow. An age is measured by the clock of the ledger that made the block.

use std::{sync::Arc, time::Duration};

use futures::future::{join, join_all, join3};
use serde::Serialize;
use tidewater_connector::replicas::Quorums;
use tidewater_protocol::{Header, Height, Lane, LaneState, LedgerId, Versioned, faults};
use tokio::time::{Instant, timeout, timeout_at};
use utoipa::ToSchema;

use crate::{
    Freeze, Gone, Observer, Paused,
    observer::drain::{self, Pace},
    observer::{HEALTH_SEARCH_TIMEOUT, LedgerSnapshot, STALE_MS, applied, sent},
};

/// Rates are measured over this many blocks, which is about a second under load.
const RATE_BLOCKS: u64 = 20;
/// The longest time that those blocks may span.
const LONGEST_RATE_MS: u64 = 10_000;
/// A message that has waited less is ordinary traffic in flight.
const IN_FLIGHT_MS: u64 = 2000;
/// Among more ledgers than this, headers are searched only for the lanes that need attention.
const FEW_LEDGERS: usize = 32;
/// How many of such a network's busiest lanes have their latency measured.
const TIMED_LANES: usize = 16;
/// The timeout for finding which messages are gone, which takes about thirty requests in a row.
const GONE_TIMEOUT: Duration = Duration::from_secs(10);

/// The ledgers and their lanes, at one moment.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Lanes {
    /// The ledgers, indexed by id.
    pub ledgers: Vec<LedgerHealth>,
    /// The lanes, ordered by source and then by destination.
    pub lanes: Vec<LaneHealth>,
}

/// One ledger's health.
#[derive(Clone, Debug, Default, Serialize, ToSchema)]
pub struct LedgerHealth {
    /// The ledger's id.
    pub ledger: u16,
    /// The ledger's name.
    pub name: String,
    /// The height of the ledger's newest final block, or null if it does not answer.
    pub height: Option<u64>,
    /// The rules of that block, or null if the ledger does not answer.
    pub rules: Option<u16>,
    /// Whether a quorum of the ledger answers, and it makes blocks.
    pub live: bool,
    /// For an EVM chain, how old its newest final block usually gets. For other ledgers it is 0.
    pub finality_lag_ms: u64,
    /// Whether the committee marks the ledger as gone. It is then not asked.
    pub gone: bool,
    /// The replicas that do not answer, or report that they are cut off from their peers or far
    /// behind.
    pub not_ready: Vec<u16>,
    /// How many more replicas the ledger can lose.
    pub margin: i64,
    /// How many relayers serve the lanes into the ledger, by the word of f + 1 of its replicas. Null if
    /// fewer are ready.
    pub relayers: Option<u64>,
    /// Why the ledger's agent is not ready. An agent tells that only to its own host.
    #[serde(skip)]
    pub agent_problem: Option<String>,
}

/// One lane's health. A field is null if the ledger that knows it has no quorum that answers.
#[derive(Clone, Debug, Default, Serialize, ToSchema)]
pub struct LaneHealth {
    /// The ledger that sends.
    pub source: u16,
    /// The ledger that applies.
    pub destination: u16,
    /// Messages that are final on the source.
    pub sent: Option<u64>,
    /// Messages that the destination has applied or refused.
    pub applied: Option<u64>,
    /// Messages that the source knows to be applied or refused.
    pub acknowledged: Option<u64>,
    /// Messages that are final and not yet applied. If the destination does not answer, messages
    /// that it has not acknowledged.
    pub backlog: Option<u64>,
    /// The age of the oldest message in the backlog, from the proposal of the block that sent it.
    pub oldest_ms: Option<u64>,
    /// Messages applied per second.
    pub rate: Option<f64>,
    /// The time until the backlog is gone. Null unless it shrinks at a steady pace.
    pub left_ms: Option<u64>,
    /// The rates on which that time rests.
    #[serde(skip)]
    pub pace: Option<Pace>,
    /// The time from the sending block to the applying block, for the newest message if that is recent,
    /// or the age of the oldest one that waits if that is longer. Among more than 32 ledgers, only the
    /// busiest lanes and the delayed ones have it.
    pub latency_ms: Option<u64>,
    /// An era that the source has begun and that the destination's governors have not yet adopted.
    pub unadopted_era: Option<u64>,
    /// Whether evidence has frozen the lane. While this is null, a null in `paused` or
    /// `unadopted_era` denies nothing.
    pub frozen: Option<bool>,
    /// Why the lane is frozen.
    pub freeze: Option<Freeze>,
    /// Why the destination has paused the lane, if it has.
    pub paused: Option<Paused>,
    /// Whether the lane takes no new send, and closes once it is drained.
    pub closing: bool,
    /// Whether the source has closed the lane for good, or the destination has and the source does not
    /// answer. It then has no backlog.
    pub closed: bool,
    /// The messages that the lane waits for in vain. Null if none are known to be gone.
    pub gone: Option<Gone>,
}

impl LaneHealth {
    /// The counts and states that the current snapshots of a lane's ends show.
    fn between(lane: Lane, from: Option<&LedgerSnapshot>, to: Option<&LedgerSnapshot>) -> Self {
        let Lane { source, destination } = lane;
        // Lanes that never began with a ledger that is gone are reported as closed, and no header says so.
        let state_at = |end: &LedgerSnapshot, peer| match end.inbound(peer) {
            Some(lane) if lane.is_closed() => LaneState::Closed,
            _ => end.tip.lane_state(peer),
        };
        let state = from.map(|it| state_at(it, destination)).or(to.map(|it| state_at(it, source)));
        let mut health = Self {
            source: source.0,
            destination: destination.0,
            sent: from.map(|it| sent(&it.tip, destination)),
            applied: to.map(|it| applied(&it.tip, source)),
            acknowledged: from.and_then(|it| it.inbound(destination)).map(|it| it.acknowledged),
            unadopted_era: from.zip(to).and_then(|(from, to)| {
                (to.inbound(source)?.era < from.tip.era).then_some(from.tip.era.0)
            }),
            frozen: to.map(|it| it.inbound(source).is_some_and(|it| it.frozen)),
            paused: (to.and_then(|it| it.inbound(source)?.paused).map(Paused::from))
                .or_else(|| to?.is_stopped(source).then(Paused::stopped)),
            closing: state == Some(LaneState::Closing),
            closed: state == Some(LaneState::Closed),
            ..Default::default()
        };
        if health.closed {
            return Self { unadopted_era: None, paused: None, ..health };
        }
        let cursor = health.applied.or(health.acknowledged);
        health.backlog = health.sent.zip(cursor).map(|(sent, cursor)| sent.saturating_sub(cursor));
        health
    }

    fn lane(&self) -> Lane {
        Lane { source: LedgerId(self.source), destination: LedgerId(self.destination) }
    }

    /// Whether the lane is known to be frozen.
    pub fn is_frozen(&self) -> bool {
        self.frozen == Some(true)
    }

    /// Whether a message has waited for longer than ordinary traffic does.
    pub(crate) fn is_delayed(&self) -> bool {
        self.oldest_ms >= Some(IN_FLIGHT_MS)
    }

    /// The time that so many `messages` take at the lane's rate, if it moves.
    pub(crate) fn ms_to_apply(&self, messages: u64) -> Option<u64> {
        self.rate.filter(|it| *it > 0.0).map(|rate| (messages as f64 * 1000.0 / rate) as u64)
    }
}

impl Observer {
    /// Returns the health of the ledgers and lanes, without asking any validator.
    pub async fn lanes(&self) -> Lanes {
        self.lanes_between(&self.snapshots().await).await
    }

    pub(crate) async fn lanes_between(&self, snapshots: &[Option<LedgerSnapshot>]) -> Lanes {
        let ids = self.network.ledgers();
        let of = |ledger: LedgerId| snapshots[ledger.index()].as_ref();
        let ledger = async |ledger: LedgerId| {
            let gone = self.network.is_gone(ledger);
            let readiness = if gone {
                Vec::new()
            } else {
                self.client.relayer_counts(ledger).await.unwrap_or_default()
            };
            let not_ready = (0..).zip(&readiness).filter(|(_, it)| it.is_none()).map(|it| it.0);
            let not_ready = Vec::from_iter(not_ready);
            let relayers = readiness.iter().flatten().map(|count| u64::from(*count));
            LedgerHealth {
                ledger: ledger.0,
                relayers: Quorums::of(readiness.len()).reached(relayers),
                name: self.ledger_name(ledger),
                height: of(ledger).map(|it| it.tip.height.0),
                rules: of(ledger).map(|it| it.tip.rules().0),
                live: of(ledger).is_some_and(|it| it.is_current() && it.block_age_ms() < STALE_MS),
                finality_lag_ms: of(ledger).map_or(0, LedgerSnapshot::finality_lag_ms),
                margin: faults(readiness.len()) as i64 - not_ready.len() as i64,
                not_ready,
                gone,
                agent_problem: None,
            }
        };
        let (ledgers, lanes) = join(join_all(ids.map(ledger)), self.each_lane(snapshots)).await;
        Lanes { ledgers, lanes }
    }

    async fn each_lane(&self, snapshots: &[Option<LedgerSnapshot>]) -> Vec<LaneHealth> {
        let (ids, deadline) = (self.network.ledgers(), Instant::now() + HEALTH_SEARCH_TIMEOUT);
        let of = |ledger: LedgerId| snapshots[ledger.index()].as_ref().filter(|it| it.is_current());
        let lanes = ids.clone().flat_map(|source| {
            let destinations = ids.clone().filter(move |it| *it != source);
            destinations.map(move |destination| Lane { source, destination })
        });
        let mut lanes = Vec::from_iter(
            lanes.map(|it| LaneHealth::between(it, of(it.source), of(it.destination))),
        );
        let examine = async |health: &mut LaneHealth, with_latency: bool| {
            let (lane, limit) = (health.lane(), deadline.saturating_duration_since(Instant::now()));
            let ends = [of(lane.source), of(lane.destination)];
            let found = self.examine(lane, ends, with_latency, limit).await;
            *health = LaneHealth { left_ms: health.left_ms, ..found };
        };
        let (is_small, mut searches) = (ids.len() <= FEW_LEDGERS, Vec::new());
        for lane in &mut lanes {
            if is_small || lane.backlog > Some(0) || lane.is_frozen() {
                searches.push(examine(lane, is_small));
            }
        }
        let rate_start = async |ledger: LedgerId| {
            timeout_at(deadline, self.rate_start(of(ledger)?)).await.ok()?
        };
        let (_, starts) = join(join_all(searches), join_all(ids.map(rate_start))).await;
        drain::estimate(&mut lanes);
        if is_small {
            return lanes;
        }
        for health in lanes.iter_mut().filter(|it| it.rate.is_none() && !it.closed) {
            let Lane { source, destination } = health.lane();
            let span = starts[destination.index()].as_ref().zip(of(destination));
            health.rate = span.map(|(start, to)| rate(source, start, &to.tip));
        }
        let mut searches = Vec::new();
        for lane in busiest(&mut lanes) {
            searches.push(examine(lane, true));
        }
        join_all(searches).await;
        lanes
    }

    /// The header from which the rates into a ledger are measured. That of a stalled one is its newest.
    async fn rate_start(&self, to: &LedgerSnapshot) -> Option<Arc<Header>> {
        if to.block_age_ms() >= STALE_MS {
            return Some(to.tip.clone());
        }
        let height = Height(to.tip.height.0.saturating_sub(RATE_BLOCKS).max(1));
        let chain = &self.ledger(to.tip.ledger).ok()?.chain;
        let start = chain.at_or_after(height).await?;
        // A rate is that of now, so it leaves out an outage among those blocks.
        let is_recent = |it: &Header| it.time_ms + LONGEST_RATE_MS >= to.tip.time_ms;
        if is_recent(&start) {
            return Some(start);
        }
        let first = chain.first(&to.tip, is_recent).await?;
        Some(if first.height < to.tip.height { first } else { start })
    }

    /// Returns one lane's health. Values that are not found within `limit` are left out.
    pub(crate) async fn lane(
        &self,
        lane: Lane,
        from: Option<&LedgerSnapshot>,
        to: Option<&LedgerSnapshot>,
        limit: Duration,
    ) -> LaneHealth {
        // A stale header would deny messages that were sent or applied since.
        let ends = [from, to].map(|end| end.filter(|it| it.is_current()));
        self.examine(lane, ends, true, limit).await
    }

    /// Like [`Self::lane`], given current snapshots. It finds the latency only on request, or of a late lane.
    async fn examine(
        &self,
        lane: Lane,
        [from, to]: [Option<&LedgerSnapshot>; 2],
        with_latency: bool,
        limit: Duration,
    ) -> LaneHealth {
        let Lane { source, destination } = lane;
        let mut health = LaneHealth::between(lane, from, to);
        if health.closed {
            return health;
        }
        let era =
            to.filter(|_| health.is_frozen()).and_then(|it| it.tip.adopted.get(source.index()));
        let freeze = async { self.freeze(lane, *era?, limit).await };
        let acknowledged = health.acknowledged;
        let gone = async { self.gone(lane, &to?.tip, acknowledged?).await };
        let cursor = health.applied.or(health.acknowledged);
        let times = async {
            let (outbox, inbox) = self.ends(lane).ok()?;
            let sent_ms = |number: u64| async move {
                Some(outbox.first(&from?.tip, |it| sent(it, destination) > number).await?.time_ms)
            };
            let waited_ms = async { Some(from?.read_ms.saturating_sub(sent_ms(cursor?).await?)) };
            health.oldest_ms = waited_ms.await;
            let (tip, cursor) = (&to?.tip, cursor?);
            health.rate = Some(rate(source, &*self.rate_start(to?).await?, tip));
            let is_wanted = with_latency || health.is_delayed();
            let newest = cursor.checked_sub(1).filter(|_| is_wanted && health.rate > Some(0.0))?;
            let applied_ms = inbox.first(tip, |it| applied(it, source) > newest).await?.time_ms;
            // A ledger that makes few blocks has deliveries among its last ones long after they ended.
            if health.backlog > Some(0) && tip.time_ms.saturating_sub(applied_ms) >= STALE_MS {
                health.rate = Some(0.0);
            }
            health.latency_ms = Some(applied_ms.saturating_sub(sent_ms(newest).await?));
            let is_held = health.is_frozen() || health.paused.is_some();
            let backlog = health.backlog.filter(|_| health.is_delayed() && !is_held)?;
            health.pace = self.pace(lane, [from?, to?], health.ms_to_apply(backlog)?).await;
            Some(())
        };
        let (freeze, gone, _) =
            join3(freeze, timeout(GONE_TIMEOUT, gone), timeout(limit, times)).await;
        (health.freeze, health.gone) = (freeze, gone.ok().flatten());
        // The age of traffic in flight says nothing of how long it will take.
        if health.latency_ms.is_some() || health.is_delayed() {
            health.latency_ms = health.latency_ms.max(health.oldest_ms);
        }
        health
    }
}

/// The messages from `source` that a ledger has applied in a second, between two of its headers.
fn rate(source: LedgerId, start: &Header, tip: &Header) -> f64 {
    let gained = applied(tip, source).saturating_sub(applied(start, source));
    gained as f64 * 1000.0 / tip.time_ms.saturating_sub(start.time_ms).max(1) as f64
}

/// The [`TIMED_LANES`] with the highest rates, of those that move.
fn busiest(lanes: &mut [LaneHealth]) -> Vec<&mut LaneHealth> {
    let mut moving =
        Vec::from_iter(lanes.iter_mut().filter(|it| it.rate > Some(0.0) && !it.is_frozen()));
    moving.sort_by(|a, b| b.rate.unwrap_or(0.0).total_cmp(&a.rate.unwrap_or(0.0)));
    moving.truncate(TIMED_LANES);
    moving
}
