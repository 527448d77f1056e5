//! Positions, limits and held transfers, as JSON. They are the word of f + 1 replicas.

use std::sync::Arc;

use futures::future::join_all;
use serde::Serialize;
use tidewater_books::Body;
use tidewater_books::limits::{AssetSummary, HeldTransfer, LaneSummary};
use tidewater_client::Error;
use tidewater_proof::{Lane, LedgerId, MessageId, Pause};
use tokio::time::timeout;
use utoipa::ToSchema;

use crate::observer::{PATIENCE, Standing};
use crate::{Cause, Observer, Waiting};

/// Every lane's limits.
#[derive(Clone, Debug, Default, Serialize, ToSchema)]
pub struct Limits {
    /// By destination, and then by source.
    pub lanes: Vec<LaneLimits>,
    /// The ledgers that did not answer, whose inbound lanes are left out.
    pub silent: Vec<u16>,
}

/// The limits that one destination has on one source.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct LaneLimits {
    /// The ledger that sends.
    pub source: u16,
    /// The ledger whose governors set the limits.
    pub destination: u16,
    /// Why the lane is paused, if it is.
    pub paused: Option<Paused>,
    /// How many transfers may be held before it pauses.
    pub max_held: u32,
    /// The number that the governors' next order must have.
    pub next_order: u64,
    /// By asset.
    pub assets: Vec<AssetLimits>,
}

/// One asset's position and limits.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct AssetLimits {
    /// All that was credited from the source, less all that was debited and sent to it.
    pub position: i128,
    /// The highest position that a credit may lead to.
    pub cap: u128,
    /// The most that is credited at once, or replenished in one period.
    pub rate: u128,
    /// The rate limit's period.
    pub period_ms: u32,
    /// What the rate limit allows now.
    pub available: u128,
    /// How many transfers are held.
    pub held: u32,
    /// Their total amount.
    pub held_amount: u128,
}

/// Why a lane is paused.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct Paused {
    /// For a program: `governors`, `held_list_full`, `review`, `unacknowledged_refunds` or
    /// `traffic_limit`.
    pub cause: &'static str,
    /// For a person.
    pub reason: String,
}

/// A transfer or refund that a limit holds.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct Held {
    /// Its name.
    #[schema(value_type = String)]
    pub message: MessageId,
    /// The sender, on the lane's source.
    pub from: u64,
    /// The recipient, on the lane's destination.
    pub to: u64,
    /// Its asset.
    pub asset: u16,
    /// Its amount.
    pub amount: u128,
    /// Whether it is a refund, which cannot be cancelled.
    pub refund: bool,
}

impl From<Pause> for Paused {
    fn from(pause: Pause) -> Self {
        let cause = match pause {
            Pause::Governors => "governors",
            Pause::HeldListFull => "held_list_full",
            Pause::Review => "review",
            Pause::UnacknowledgedRefunds => "unacknowledged_refunds",
            Pause::TrafficLimit => "traffic_limit",
        };
        Self { cause, reason: pause.to_string() }
    }
}

impl LaneLimits {
    fn of(destination: LedgerId, lane: LaneSummary) -> Self {
        let asset = |it: AssetSummary| AssetLimits {
            position: it.position,
            cap: it.cap,
            rate: it.rate.amount,
            period_ms: it.rate.period_ms,
            available: it.available,
            held: it.held,
            held_amount: it.held_amount,
        };
        Self {
            source: lane.source.0,
            destination: destination.0,
            paused: lane.pause.map(Paused::from),
            max_held: lane.max_held,
            next_order: lane.next_order,
            assets: lane.assets.into_iter().map(asset).collect(),
        }
    }
}

impl Held {
    fn of(lane: Lane, held: &HeldTransfer) -> Self {
        let (from, to) = Body::parse(&held.data).map_or((0, 0), |body| (body.from.0, body.to.0));
        let HeldTransfer { sequence, asset, amount, is_refund: refund, .. } = *held;
        Self { message: MessageId { lane, sequence }, from, to, asset, amount, refund }
    }
}

impl Observer {
    /// Every lane's limits, less than a second ago.
    pub async fn limits(&self) -> Arc<Limits> {
        let read = async {
            let ask = |ledger| timeout(PATIENCE, self.client.limits(ledger));
            let answers = join_all(self.network.ledgers().map(ask)).await;
            let mut limits = Limits::default();
            for (ledger, answer) in self.network.ledgers().zip(answers) {
                match answer {
                    Ok(Ok(lanes)) => {
                        limits.lanes.extend(lanes.into_iter().map(|it| LaneLimits::of(ledger, it)));
                    }
                    _ => limits.silent.push(ledger.0),
                }
            }
            Arc::new(limits)
        };
        self.limits.or(read).await
    }

    /// What keeps a held transfer from being released.
    pub(crate) async fn why_held(&self, id: MessageId, destination: Option<&Standing>) -> Waiting {
        let Lane { source, destination: ledger } = id.lane;
        let inbound = destination.and_then(|standing| standing.inbound(source));
        let (cause, why) = match inbound.map(|lane| (lane.frozen, lane.paused)) {
            Some((true, _)) => (Cause::Frozen, "evidence has frozen its lane".into()),
            Some((_, Some(pause @ (Pause::Governors | Pause::Review)))) => {
                (Cause::Paused, format!("its lane is paused: {pause}"))
            }
            _ => (Cause::Limit, self.limit_met(id).await.unwrap_or("it met a limit".into())),
        };
        Waiting { cause, reason: format!("ledger {ledger} holds it, and {why}") }
    }

    /// The transfer with this name, if its destination is known to hold it.
    pub(crate) async fn find_held(&self, id: MessageId) -> Option<Held> {
        self.held(id).await.ok()?.into_iter().find(|held| held.message == id)
    }

    /// The limit that a held transfer meets now.
    async fn limit_met(&self, id: MessageId) -> Option<String> {
        let own = self.find_held(id).await?;
        let lanes = self.client.limits(id.lane.destination).await.ok()?;
        let lane = lanes.iter().find(|lane| lane.source == id.lane.source)?;
        let AssetSummary { position, cap, rate, available, .. } =
            *lane.assets.get(usize::from(own.asset))?;
        Some(if position.saturating_add_unsigned(own.amount) > cap as i128 {
            format!("it would take the position from {position} past the cap of {cap}")
        } else if own.amount > available {
            let (amount, seconds) = (rate.amount, f64::from(rate.period_ms) / 1000.0);
            format!("the rate limit of {amount} in {seconds} s allows only {available} now")
        } else {
            format!("an earlier transfer of asset {} is held before it", own.asset)
        })
    }

    /// One page of a lane's held transfers, from the number of `first` on.
    pub async fn held(&self, first: MessageId) -> Result<Vec<Held>, Error> {
        let page = self.client.held(first).await?;
        Ok(page.iter().map(|held| Held::of(first.lane, held)).collect())
    }
}
