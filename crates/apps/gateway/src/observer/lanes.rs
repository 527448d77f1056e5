//! The health of each ledger and lane, derived from the ledgers' final headers.
//!
//! The two ends of a lane are read at slightly different times, so a backlog is approximate while
//! messages flow. Ages compare the ledgers' clocks with this machine's.

use std::time::Duration;

use futures::future::{join, join_all, join3};
use serde::Serialize;
use tidewater_protocol::{Height, Lane, LedgerId, faults};
use tokio::time::timeout;
use utoipa::ToSchema;

use crate::{
    Freeze, Gone, Observer, Paused,
    observer::{HEALTH_SEARCH_TIMEOUT, LedgerSnapshot, STALE_MS, applied, sent},
};

/// Rates are measured over this many blocks, which is about a second under load.
const RATE_BLOCKS: u64 = 20;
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
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct LedgerHealth {
    /// The ledger's id.
    pub ledger: u16,
    /// The ledger's name.
    pub name: String,
    /// The height of the ledger's newest final block, or null if it does not answer.
    pub height: Option<u64>,
    /// Whether a quorum of the ledger answers, and it makes blocks.
    pub live: bool,
    /// The replicas that do not answer, or report that they are cut off from their peers or far
    /// behind.
    pub not_ready: Vec<u16>,
    /// How many more replicas the ledger can lose.
    pub margin: i64,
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
    /// The time from the sending block to the applying block, for the newest message, if that is
    /// recent.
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
    /// The messages that the lane waits for in vain. Null if none are known to be gone.
    pub gone: Option<Gone>,
}

impl LaneHealth {
    /// Whether the lane is known to be frozen.
    pub fn is_frozen(&self) -> bool {
        self.frozen == Some(true)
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
        let lanes = ids.clone().flat_map(|source| {
            let destinations = ids.clone().filter(move |it| *it != source);
            destinations.map(move |destination| Lane { source, destination })
        });
        let lanes = Vec::from_iter(
            lanes.map(|it| self.lane(it, of(it.source), of(it.destination), HEALTH_SEARCH_TIMEOUT)),
        );
        let ledger = async |ledger: LedgerId| {
            let readiness = self.client.readiness(ledger).await.unwrap_or_default();
            let not_ready = (0..).zip(&readiness).filter(|(_, ready)| !**ready).map(|it| it.0);
            let not_ready = Vec::from_iter(not_ready);
            LedgerHealth {
                ledger: ledger.0,
                name: self.ledger_name(ledger),
                height: of(ledger).map(|it| it.tip.height.0),
                live: of(ledger).is_some_and(|it| it.is_current() && it.block_age_ms() < STALE_MS),
                margin: faults(readiness.len()) as i64 - not_ready.len() as i64,
                not_ready,
            }
        };
        let (ledgers, lanes) = join(join_all(ids.map(ledger)), join_all(lanes)).await;
        Lanes { ledgers, lanes }
    }

    /// Returns one lane's health. Values that are not found within `limit` are left out.
    pub(crate) async fn lane(
        &self,
        lane: Lane,
        from: Option<&LedgerSnapshot>,
        to: Option<&LedgerSnapshot>,
        limit: Duration,
    ) -> LaneHealth {
        let Lane { source, destination } = lane;
        // A stale header would deny messages that were sent or applied since.
        let [from, to] = [from, to].map(|end| end.filter(|it| it.is_current()));
        let mut health = LaneHealth {
            source: source.0,
            destination: destination.0,
            sent: from.map(|it| sent(&it.tip, destination)),
            applied: to.map(|it| applied(&it.tip, source)),
            acknowledged: from.and_then(|it| it.inbound(destination)).map(|it| it.acknowledged),
            unadopted_era: from.zip(to).and_then(|(from, to)| {
                (to.inbound(source)?.era < from.tip.era).then_some(from.tip.era.0)
            }),
            frozen: to.map(|it| it.inbound(source).is_some_and(|it| it.frozen)),
            paused: to.and_then(|it| it.inbound(source)?.paused).map(Paused::from),
            ..Default::default()
        };
        let era =
            to.filter(|_| health.is_frozen()).and_then(|it| it.tip.adopted.get(source.index()));
        let freeze = async { self.freeze(lane, *era?, limit).await };
        let acknowledged = health.acknowledged;
        let gone = async { self.gone(lane, &to?.tip, acknowledged?).await };
        let cursor = health.applied.or(health.acknowledged);
        health.backlog = health.sent.zip(cursor).map(|(sent, cursor)| sent.saturating_sub(cursor));
        let times = async {
            let (outbox, inbox) = self.ends(lane).ok()?;
            let sent_ms = |number: u64| async move {
                Some(outbox.first(&from?.tip, |it| sent(it, destination) > number).await?.time_ms)
            };
            let read_ms = to.or(from)?.read_ms;
            health.oldest_ms = sent_ms(cursor?).await.map(|then| read_ms.saturating_sub(then));
            if to?.block_age_ms() >= STALE_MS {
                health.rate = Some(0.0);
                return None;
            }
            let (tip, cursor) = (&to?.tip, cursor?);
            let earlier =
                inbox.at_or_after(Height(tip.height.0.saturating_sub(RATE_BLOCKS).max(1))).await?;
            let gained = cursor.saturating_sub(applied(&earlier, source));
            let span_ms = tip.time_ms.saturating_sub(earlier.time_ms).max(1);
            health.rate = Some(gained as f64 * 1000.0 / span_ms as f64);
            let newest = cursor.checked_sub(1).filter(|_| gained > 0)?;
            let applied_ms = inbox.first(tip, |it| applied(it, source) > newest).await?.time_ms;
            // A ledger that makes few blocks has deliveries among its last ones long after they ended.
            if health.backlog > Some(0) && tip.time_ms.saturating_sub(applied_ms) >= STALE_MS {
                health.rate = Some(0.0);
            }
            health.latency_ms = Some(applied_ms.saturating_sub(sent_ms(newest).await?));
            Some(())
        };
        let (freeze, gone, _) =
            join3(freeze, timeout(GONE_TIMEOUT, gone), timeout(limit, times)).await;
        (health.freeze, health.gone) = (freeze, gone.ok().flatten());
        health
    }
}
