//! The whole network at one moment: its ledgers, its lanes, and the margin to the quorum.
//! A validator's lag is its own word, so a liar can look healthy.

use std::sync::Arc;

use futures::future::{join, join_all, join3};
use serde::Serialize;
use tidewater_net::ValidatorEntry;
use tidewater_protocol::{Header, Height};
use tidewater_validator::CommitteeHistory;
use tokio::time::{Instant, timeout_at};
use utoipa::ToSchema;

use crate::{
    LaneHealth, Lanes, LedgerHealth, Observer, PendingRecovery, ReplicaCondition,
    chain::Chain,
    observer::{STALE_MS, SURVEY_SEARCH, now_ms},
    roll::Answer,
};

/// The network's state.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct Health {
    /// When it was read.
    pub time_ms: u64,
    /// The epoch of the committee that answers for the most ledgers.
    pub epoch: u64,
    /// How many validators must sign.
    pub quorum: usize,
    /// How many more validators the network can lose. Below zero, every lane stands still.
    pub margin: i64,
    /// By id.
    pub ledgers: Vec<LedgerHealth>,
    /// By source, and then by destination.
    pub lanes: Vec<LaneHealth>,
    /// The recoveries that governors have ordered, and whose delay has not passed.
    pub pending_recoveries: Vec<PendingRecovery>,
    /// By seat.
    pub validators: Vec<ValidatorHealth>,
    /// The replicas that report lost blocks, damage or a wrong clock.
    pub conditions: Vec<ReplicaCondition>,
}

/// One member of the committee, by its own account.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct ValidatorHealth {
    /// Its name.
    pub name: String,
    /// The age of the oldest block that it has yet to sign for, on the ledger where that is second
    /// greatest; null if it is silent.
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
        let (standings, pending_recoveries, conditions) =
            join3(self.standings(), self.pending_recoveries(), self.conditions.read()).await;
        let time_ms = now_ms();
        let tips = self.network.ledgers().zip(standings.iter());
        let rosters =
            join_all(tips.map(|(id, it)| self.roster(id, it.as_ref().map(|it| &*it.tip)))).await;
        let roster = CommitteeHistory::prevailing(&rosters).expect("a network has a ledger");
        let committee = roster.sitting();
        let members = roster.sitting_validators();
        let roll_call = async {
            let answers = self.roll.call(&members, None).await;
            let lags = standings.iter().flatten().map(|it| self.lags(&it.tip, &answers));
            let lags = join_all(lags).await;
            (answers, lags)
        };
        let (Lanes { ledgers, lanes }, (answers, lags)) =
            join(self.lanes_between(&standings), roll_call).await;
        let validator = |(seat, member): (usize, &ValidatorEntry)| {
            let mut lags = Vec::from_iter(lags.iter().map(|lags| lags[seat]));
            lags.sort_unstable();
            // One ledger can show us blocks that it shows to no validator, so it takes two.
            let second = lags.into_iter().nth_back(1).unwrap_or_default();
            let lag_ms = answers[seat].as_ref().map(|_| second);
            let voting = lag_ms.is_some_and(|lag| lag < STALE_MS);
            ValidatorHealth { name: member.name.to_string(), lag_ms, voting }
        };
        let validators = Vec::from_iter(members.iter().enumerate().map(validator));
        let (voting, quorum) =
            (validators.iter().filter(|it| it.voting).count(), committee.quorum());
        let (epoch, margin) = (roster.epoch().0, voting as i64 - quorum as i64);
        let health = Health {
            time_ms,
            epoch,
            quorum,
            margin,
            ledgers,
            lanes,
            pending_recoveries,
            validators,
            conditions,
        };
        self.history.record(&health);
        Arc::new(health)
    }

    /// How far each seat is behind one ledger, by that ledger's clock.
    async fn lags(&self, tip: &Arc<Header>, answers: &[Option<Answer>]) -> Vec<u64> {
        let (chain, mut lags) = (&self.ledgers[tip.ledger.index()].chain, Vec::new());
        let deadline = Instant::now() + SURVEY_SEARCH;
        for answer in answers {
            let signed = answer.as_ref().map_or(tip.height, |it| it.signed(tip.ledger));
            let found = timeout_at(deadline, lag(chain, tip, signed)).await;
            lags.push(found.ok().flatten().unwrap_or_default());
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
