//! The JSON form of budgets, positions, caps and suspense accounts. Each value is one on which f +
//! 1 replicas agree.

use std::{collections::BTreeMap, sync::Arc};

use futures::future::join_all;
use serde::Serialize;
use tidewater_connector::{AssetRoom, LedgerError};
use tidewater_ledger_client::Error;
use tidewater_ledger_state::limits::{self, LaneSummary};
use tidewater_protocol::{AssetId, Decimal, LedgerId, Pause, Register};
use tokio::time::timeout;
use utoipa::ToSchema;

use crate::Observer;
use crate::observer::REPLY_TIMEOUT;

/// A ledger's limits on one source, and the room for each asset.
pub type LaneReport = (LaneSummary, Vec<AssetRoom>);

/// The limits of every lane that the gateway's key may read.
#[derive(Clone, Debug, Default, Serialize, ToSchema)]
pub struct Limits {
    /// The lanes, ordered by destination and then by source.
    pub lanes: Vec<LaneLimits>,
    /// Each ledger's limits on its own users, shown as a lane from the ledger to itself that has no
    /// assets.
    pub users: Vec<LaneLimits>,
    /// The ledgers that did not answer, whose inbound lanes are left out.
    pub silent: Vec<u16>,
    /// Those of the silent ledgers that let this key read no lane.
    pub refused: Vec<RefusedRead>,
}

/// A ledger's refusal of a read.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct RefusedRead {
    /// The ledger.
    pub ledger: u16,
    /// Which key to list where.
    pub reason: String,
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
    /// The number that the governors' next order must have.
    pub next_order: u64,
    /// The budget in bytes: how much the destination takes from the source each second, by the cost
    /// function.
    pub bytes_per_s: u64,
    /// The budget in contract fuel for each second.
    pub fuel_per_s: u64,
    /// Whether senders wait at the lane's window while the destination is out. Otherwise the source queues.
    pub window_always_binds: bool,
    /// The cost of the destination's own messages that the source has not acknowledged.
    pub reverse_queued_bytes: u64,
    /// The share of the destination's disk that those may take.
    pub reverse_share_bytes: u64,
    /// The position and limits of each asset, indexed by asset.
    pub assets: Vec<AssetLimits>,
}

/// One asset's position and limits. Each amount is a decimal string, such as `12.50`.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct AssetLimits {
    /// The asset's name.
    pub asset: String,
    /// All that was credited from the source, less all that was debited and sent to it.
    #[schema(value_type = String)]
    pub position: Decimal,
    /// The highest position that a credit may lead to.
    #[schema(value_type = String)]
    pub cap: Decimal,
    /// The refunds from the source that were not credited, and that the governors have not paid out.
    #[schema(value_type = String)]
    pub suspense: Decimal,
    /// The largest transfer that the destination's own accounts can still make to the source. Null if
    /// the source is the asset's home, and did not say how much it can release.
    #[schema(value_type = Option<String>)]
    pub reverse_room: Option<Decimal>,
}

/// Why a lane is paused.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct Paused {
    /// The cause as a code: `governors`, `unacknowledged_refunds`, `over_budget`, `too_many_claims`,
    /// `unconfirmed`, `closed`, or `stopped` on an EVM chain.
    pub cause: &'static str,
    /// The cause as a sentence.
    pub reason: String,
}

impl Paused {
    /// The stop of a lane into an EVM chain, which only the contracts know of.
    pub(crate) fn stopped() -> Self {
        let reason = "the chain's owner or sealers have stopped it: see `tidewater evm actions`";
        Self { cause: "stopped", reason: reason.into() }
    }
}

impl From<Pause> for Paused {
    fn from(pause: Pause) -> Self {
        let cause = match pause {
            Pause::Governors => "governors",
            Pause::UnacknowledgedRefunds => "unacknowledged_refunds",
            Pause::OverBudget => "over_budget",
            Pause::TooManyClaims => "too_many_claims",
            Pause::Unconfirmed => "unconfirmed",
            Pause::Restored => "restored",
            Pause::Closed => "closed",
        };
        Self { cause, reason: pause.to_string() }
    }
}

impl LaneLimits {
    /// `of_source` is what the lane's source has reported, if it was asked and has answered.
    fn of(
        destination: LedgerId,
        (lane, rooms): &LaneReport,
        of_source: Option<&[LaneReport]>,
        register: &Register,
    ) -> Self {
        let reverse = of_source.and_then(|it| it.iter().find(|it| it.0.source == destination));
        let room = |asset: AssetId, limits: &limits::AssetLimits| {
            let own = rooms.get(asset.index())?;
            if own.outbound == 0 || register.asset(asset)?.home != Some(lane.source) {
                return Some(own.outbound);
            }
            let (summary, rooms) = reverse?;
            let received = summary.assets.get(asset.index())?.received;
            let in_flight = limits.sent().max(0).unsigned_abs().saturating_sub(received);
            Some(own.towards(*rooms.get(asset.index())?, in_flight))
        };
        let asset = |(it, asset): (&limits::AssetLimits, _)| {
            Some(AssetLimits {
                asset: register.asset_name(asset),
                position: register.signed_decimal(asset, it.position)?,
                cap: register.decimal(asset, it.cap)?,
                suspense: register.decimal(asset, it.suspense)?,
                reverse_room: room(asset, it).and_then(|room| register.decimal(asset, room)),
            })
        };
        Self {
            source: lane.source.0,
            destination: destination.0,
            paused: lane.pause.map(Paused::from),
            next_order: lane.next_order,
            bytes_per_s: lane.budget.bytes_per_s,
            fuel_per_s: lane.budget.fuel_per_s,
            window_always_binds: lane.always_binds,
            reverse_queued_bytes: lane.reverse_queue.queued_bytes,
            reverse_share_bytes: lane.reverse_queue.share_bytes,
            assets: lane.assets.iter().zip(register.asset_ids()).filter_map(asset).collect(),
        }
    }
}

impl Observer {
    /// Returns the limits of the lanes into `only` that ledger, or else of every lane. They are no older
    /// than any receipt that was given before this call.
    pub async fn limits(&self, only: Option<LedgerId>) -> Limits {
        let register = self.network.register();
        let is_wanted = |it| only.map_or(!self.network.is_gone(it), |only| only == it);
        // Only an asset's home knows how much of it can still come home.
        let is_home = |it| {
            !self.network.is_gone(it)
                && register.assets().iter().any(|asset| asset.home == Some(it))
        };
        let read = async |it: LedgerId| {
            (it, self.ledgers[it.index()].limits.or(self.read_limits(it)).await)
        };
        let asked = self.network.ledgers().filter(|it| is_wanted(*it) || is_home(*it));
        let reports = BTreeMap::from_iter(join_all(asked.map(read)).await);
        let mut limits = Limits::default();
        for (&ledger, report) in reports.iter().filter(|it| is_wanted(*it.0)) {
            match report {
                Ok(lanes) => {
                    for lane in lanes.iter() {
                        let source = lane.0.source;
                        let of_source = reports.get(&source).and_then(|it| it.as_deref().ok());
                        let list =
                            if source == ledger { &mut limits.users } else { &mut limits.lanes };
                        list.push(LaneLimits::of(ledger, lane, of_source, register));
                    }
                }
                Err(error) => {
                    limits.silent.push(ledger.0);
                    let refusal = || RefusedRead { ledger: ledger.0, reason: error.to_string() };
                    limits.refused.extend(error.is_refusal().then(refusal));
                }
            }
        }
        // A lane can name a newcomer of which this observer has yet to learn.
        let listed = limits.lanes.iter().map(|it| it.source).max().filter(|_| only.is_none());
        limits.silent.extend(self.network.ledgers().len() as u16..=listed.unwrap_or(0));
        limits
    }

    async fn read_limits(&self, ledger: LedgerId) -> Result<Arc<[LaneReport]>, Error> {
        let lanes = timeout(REPLY_TIMEOUT, self.client.rooms(ledger)).await;
        Ok(lanes.map_err(|_| LedgerError::Unavailable("it does not answer".into()))??.into())
    }
}
