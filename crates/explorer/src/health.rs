//! The whole network at one moment: its ledgers, its lanes, and the margin to the quorum.
//!
//! The two ends of a lane are read at slightly different moments, so a backlog is approximate while
//! it flows. Ages compare the ledgers' clocks with ours.

use std::{sync::Arc, time::Duration};

use futures::future::{join, join_all};
use serde::Serialize;
use tidewater_proof::{Header, Height, Lane, LedgerId, Member};
use tokio::time::timeout;
use utoipa::ToSchema;

use crate::{
    Observer,
    chain::Chain,
    observer::{Standing, applied, now_ms, sent},
    roll::Answer,
};

/// A ledger with no block for this long has stalled, and a validator this far behind is no help.
pub const STALE_MS: u64 = 5000;
/// Rates are measured over so many blocks: a second's worth under load.
const RATE_BLOCKS: u64 = 20;
/// A lane's first search asks some forty questions in a row, of replicas that may be far or busy.
const SEARCH: Duration = Duration::from_secs(10);

/// The network's state.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct Health {
    /// When it was read.
    pub time_ms: u64,
    /// The epoch of the ordering ledger's committee.
    pub epoch: u64,
    /// How many validators must sign.
    pub quorum: usize,
    /// How many more validators the network can lose. Below zero, every lane stands still.
    pub margin: i64,
    /// By id.
    pub ledgers: Vec<LedgerHealth>,
    /// By source, and then by destination.
    pub lanes: Vec<LaneHealth>,
    /// By seat.
    pub validators: Vec<ValidatorHealth>,
}

/// One ledger.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct LedgerHealth {
    /// Its id.
    pub ledger: u16,
    /// Its newest final block, if it answers.
    pub height: Option<u64>,
    /// Whether it answers, and makes blocks.
    pub live: bool,
}

/// One lane. What a silent ledger would have said is null.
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
    /// Messages that wait. If the destination is silent, those that it has not acknowledged.
    pub backlog: Option<u64>,
    /// How long the oldest of them has waited.
    pub oldest_ms: Option<u64>,
    /// Messages applied a second.
    pub rate: Option<f64>,
    /// From the block that sent to the block that applied, for the newest message, if it is recent.
    pub latency_ms: Option<u64>,
    /// Whether evidence has frozen it.
    pub frozen: bool,
}

/// One member of the committee, by its own account.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct ValidatorHealth {
    /// Its name.
    pub name: String,
    /// The age of the oldest block that it has yet to sign for; null if it is silent.
    pub lag_ms: Option<u64>,
    /// Whether it answers and keeps up, and so counts towards the margin.
    pub voting: bool,
}

impl Observer {
    /// The network's state, less than a second ago.
    pub async fn health(&self) -> Arc<Health> {
        self.health.or(self.survey()).await
    }

    async fn survey(&self) -> Arc<Health> {
        let ids = self.network.ledgers();
        let standings = join_all(ids.clone().map(|ledger| self.standing(ledger))).await;
        let of = |ledger: LedgerId| standings[ledger.index()].as_ref();
        let (time_ms, ordering) = (now_ms(), self.network.genesis().ordering);
        let roster = self.roster(ordering, of(ordering).map(|it| &*it.tip)).await;
        let committee = roster.sitting();

        let mut lanes = Vec::new();
        let read_lanes = async {
            // Lanes that share no ledger go together; the others find their headers remembered.
            for distance in 1..ids.len() {
                let lane = |source: LedgerId| {
                    let destination = LedgerId(((source.index() + distance) % ids.len()) as u16);
                    self.lane(Lane { source, destination }, of(source), of(destination))
                };
                lanes.extend(join_all(ids.clone().map(lane)).await);
            }
        };
        let ((), answers) = join(read_lanes, self.roll.call(committee)).await;
        lanes.sort_by_key(|lane| (lane.source, lane.destination));

        let lags =
            join_all(standings.iter().flatten().map(|it| self.lags(&it.tip, &answers))).await;
        let validator = |(seat, member): (usize, &Member)| {
            let greatest = lags.iter().map(|lags| lags[seat]).max().unwrap_or_default();
            let lag_ms = answers[seat].as_ref().map(|_| greatest);
            let voting = lag_ms.is_some_and(|lag| lag < STALE_MS);
            ValidatorHealth { name: member.name.clone(), lag_ms, voting }
        };
        let validators = Vec::from_iter(committee.members().iter().enumerate().map(validator));
        let ledger = |ledger: LedgerId| LedgerHealth {
            ledger: ledger.0,
            height: of(ledger).map(|it| it.tip.height.0),
            live: of(ledger).is_some_and(|it| it.block_age_ms() < STALE_MS),
        };
        let (voting, quorum) =
            (validators.iter().filter(|it| it.voting).count(), committee.quorum());
        let (epoch, margin) = (roster.epoch().0, voting as i64 - quorum as i64);
        let ledgers = ids.map(ledger).collect();
        let health = Health { time_ms, epoch, quorum, margin, ledgers, lanes, validators };
        self.history.record(&health);
        Arc::new(health)
    }

    pub(crate) async fn lane(
        &self,
        lane: Lane,
        from: Option<&Standing>,
        to: Option<&Standing>,
    ) -> LaneHealth {
        let Lane { source, destination } = lane;
        let mut health = LaneHealth {
            source: source.0,
            destination: destination.0,
            sent: from.map(|it| sent(&it.tip, destination)),
            applied: to.map(|it| applied(&it.tip, source)),
            frozen: to.and_then(|it| it.inbound(source)).is_some_and(|it| it.frozen),
            ..Default::default()
        };
        let acknowledged = from.and_then(|it| it.inbound(destination)).map(|it| it.acknowledged);
        let cursor = health.applied.or(acknowledged);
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
            let earlier = inbox.at(Height(tip.height.0.saturating_sub(RATE_BLOCKS).max(1))).await?;
            let gained = cursor.saturating_sub(applied(&earlier, source));
            let span_ms = tip.time_ms.saturating_sub(earlier.time_ms).max(1);
            health.rate = Some(gained as f64 * 1000.0 / span_ms as f64);
            let newest = cursor.checked_sub(1).filter(|_| gained > 0)?;
            let applied_ms = inbox.first(tip, |it| applied(it, source) > newest).await?.time_ms;
            health.latency_ms = Some(applied_ms.saturating_sub(sent_ms(newest).await?));
            Some(())
        };
        timeout(SEARCH, times).await.ok();
        health
    }

    /// How far each seat is behind one ledger, by that ledger's clock.
    async fn lags(&self, tip: &Arc<Header>, answers: &[Option<Answer>]) -> Vec<u64> {
        let (chain, mut lags) = (&self.ledgers[tip.ledger.index()].chain, Vec::new());
        for answer in answers {
            let signed = answer.as_ref().map_or(tip.height, |it| it.signed(tip.ledger));
            lags.push(lag(chain, tip, signed).await.unwrap_or_default());
        }
        lags
    }
}

/// A block that moves no lane needs no vote, so an idle ledger leaves nobody behind.
async fn lag(chain: &Chain, tip: &Arc<Header>, signed: Height) -> Option<u64> {
    let last = match signed {
        _ if signed >= tip.height => return None,
        Height(0) => None,
        _ => chain.at(signed).await,
    };
    let has_moved = |it: &Header| match &last {
        Some(last) => it.outbound != last.outbound || it.applied != last.applied,
        None => it.outbound.iter().any(|head| head.size > 0),
    };
    let oldest = chain.first(tip, |it| it.height > signed && has_moved(it)).await?;
    Some(tip.time_ms.saturating_sub(oldest.time_ms))
}
