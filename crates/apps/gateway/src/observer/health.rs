//! The network's health: its ledgers, its lanes, and how many more validators it can lose.
//! Validators report their own lag, so a Byzantine validator can look healthy.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::{join_all, join3};
use serde::Serialize;
use tidewater_aggregator::CommitteeHistory;
use tidewater_net::ValidatorEntry;
use tidewater_protocol::{Epoch, Header, Height};
use tokio::time::{Instant, timeout_at};
use utoipa::ToSchema;

use crate::{
    LaneHealth, Lanes, LedgerHealth, Observer, PendingRecovery, ReplicaCondition,
    observer::header_cache::HeaderCache,
    observer::validator_status::ValidatorReply,
    observer::{HEALTH_SEARCH_TIMEOUT, STALE_MS, now_ms},
};

/// The network's state.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct Health {
    /// The time of this reading.
    pub time_ms: u64,
    /// The epoch that most ledgers are in.
    pub epoch: u64,
    /// How many validators must sign.
    pub quorum: usize,
    /// How many more validators the network can lose, in this committee or an `outgoing` one. Below
    /// zero, lanes stand still.
    pub margin: i64,
    /// The earlier committees that have yet to hand a ledger over, and that have a silent member.
    pub outgoing: Vec<OutgoingCommittee>,
    /// The ledgers, indexed by id.
    pub ledgers: Vec<LedgerHealth>,
    /// How many more ledgers have joined, according to some ledger's header. This reading lacks
    /// them, because no ledger has shown their admission yet.
    pub unknown_ledgers: usize,
    /// The lanes, ordered by source and then by destination.
    pub lanes: Vec<LaneHealth>,
    /// The recoveries that governors have ordered, and whose delay has not passed.
    pub pending_recoveries: Vec<PendingRecovery>,
    /// The validators, in committee order.
    pub validators: Vec<ValidatorHealth>,
    /// The replicas that report lost blocks, damage or a wrong clock.
    pub conditions: Vec<ReplicaCondition>,
}

/// A committee that must still sign a handover. Until it has, the lanes from that ledger wait.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct OutgoingCommittee {
    /// The committee's epoch.
    pub epoch: u64,
    /// The ledgers that it has yet to hand over.
    pub ledgers: Vec<u16>,
    /// How many more of its members it can lose.
    pub margin: i64,
    /// The members that do not answer, or have retired.
    pub silent: Vec<String>,
}

/// One validator's status, as it reports it.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct ValidatorHealth {
    /// The validator's name.
    pub name: String,
    /// The age of the oldest block that the validator has not yet signed, on the ledger where it
    /// lags second most. Null if the validator does not answer.
    pub lag_ms: Option<u64>,
    /// Whether the validator answers and keeps up, and so counts towards the margin.
    pub voting: bool,
}

impl Observer {
    /// Returns the network's health, as read less than a second ago.
    pub async fn health(&self) -> Arc<Health> {
        self.health.or(self.read_health()).await
    }

    async fn read_health(&self) -> Arc<Health> {
        let (snapshots, pending_recoveries, conditions) =
            join3(self.snapshots(), self.pending_recoveries(), self.conditions.read()).await;
        let time_ms = now_ms();
        // A ledger that does not answer says nothing about the committee, unless none answers.
        let is_any_heard = snapshots.iter().any(Option::is_some);
        let tips =
            self.network.ledgers().zip(&snapshots).filter(|it| it.1.is_some() || !is_any_heard);
        let read_histories = || {
            join_all(
                tips.clone()
                    .map(|(id, it)| self.committee_history(id, it.as_ref().map(|it| &*it.tip))),
            )
        };
        // One ledger may supply the committee changes that another's history lacked at first.
        read_histories().await;
        let histories = read_histories().await;
        let committee_history =
            CommitteeHistory::majority_view(&histories).expect("a network has a ledger");
        let committee = committee_history.current();
        let members = committee_history.current_validators();
        let poll_validators = async {
            let answers = self.validators.call(&members, None).await;
            let lags = snapshots.iter().flatten().map(|it| self.lags(&it.tip, &answers));
            let lags = join_all(lags).await;
            (answers, lags)
        };
        let (Lanes { ledgers, lanes }, (answers, lags), outgoing) = join3(
            self.lanes_between(&snapshots),
            poll_validators,
            self.outgoing(&histories, committee_history.epoch()),
        )
        .await;
        let validator = |(index, member): (usize, &ValidatorEntry)| {
            let mut lags = Vec::from_iter(lags.iter().map(|lags| lags[index]));
            lags.sort_unstable();
            // A captured ledger can show the gateway blocks that it shows to no validator, so the
            // largest lag is ignored.
            let second = lags.into_iter().nth_back(1).unwrap_or_default();
            let lag_ms = answers[index].as_ref().map(|_| second);
            let voting = lag_ms.is_some_and(|lag| lag < STALE_MS);
            ValidatorHealth { name: member.name.to_string(), lag_ms, voting }
        };
        let validators = Vec::from_iter(members.iter().enumerate().map(validator));
        let (voting, quorum) =
            (validators.iter().filter(|it| it.voting).count(), committee.quorum());
        let (epoch, margin) = (committee_history.epoch().0, voting as i64 - quorum as i64);
        let listed = snapshots.iter().flatten().map(|it| it.tip.outbound.len()).max();
        let health = Health {
            time_ms,
            epoch,
            quorum,
            margin: outgoing.iter().map(|it| it.margin).fold(margin, i64::min),
            outgoing,
            unknown_ledgers: listed.unwrap_or(0).saturating_sub(ledgers.len()),
            ledgers,
            lanes,
            pending_recoveries,
            validators,
            conditions,
        };
        self.history.record(&health);
        Arc::new(health)
    }

    /// Polls, for each ledger, the oldest committee before `epoch` that it still needs.
    async fn outgoing(
        &self,
        histories: &[CommitteeHistory],
        epoch: Epoch,
    ) -> Vec<OutgoingCommittee> {
        let mut needed = BTreeMap::<_, (_, _, Vec<_>)>::new();
        for history in histories {
            if let Some((old, committee)) =
                history.active_committees().next().filter(|it| it.0 < epoch)
            {
                let new = || (committee.quorum(), history.validators(old), Vec::new());
                needed.entry(old).or_insert_with(new).2.push(history.source().0);
            }
        }
        let poll =
            async |(old, (quorum, members, ledgers)): (Epoch, (usize, Vec<ValidatorEntry>, _))| {
                let answers = self.validators.call(&members, None).await;
                let silent = members.iter().zip(answers).filter(|(_, answer)| answer.is_none());
                let silent = Vec::from_iter(silent.map(|(member, _)| member.name.to_string()));
                let margin = (members.len() - silent.len()) as i64 - quorum as i64;
                (!silent.is_empty()).then_some(OutgoingCommittee {
                    epoch: old.0,
                    ledgers,
                    margin,
                    silent,
                })
            };
        join_all(needed.into_iter().map(poll)).await.into_iter().flatten().collect()
    }

    /// Returns how far each validator is behind one ledger, by that ledger's clock.
    async fn lags(&self, tip: &Arc<Header>, answers: &[Option<ValidatorReply>]) -> Vec<u64> {
        let (chain, mut lags) = (&self.ledgers[tip.ledger.index()].chain, Vec::new());
        let deadline = Instant::now() + HEALTH_SEARCH_TIMEOUT;
        for answer in answers {
            let signed = answer.as_ref().map_or(tip.height, |it| it.signed(tip.ledger));
            let found = timeout_at(deadline, lag(chain, tip, signed)).await;
            lags.push(found.ok().flatten().unwrap_or_default());
        }
        lags
    }
}

/// Returns the age of the oldest block above `signed` that needs a vote. A block that changes no
/// lane needs none, so an idle ledger causes no lag.
async fn lag(chain: &HeaderCache, tip: &Arc<Header>, signed: Height) -> Option<u64> {
    let last = match signed {
        _ if signed >= tip.height => return None,
        Height(0) => None,
        _ => chain.at_or_after(signed).await,
    };
    let has_moved = |it: &Header| match &last {
        Some(last) => it.outbound != last.outbound || it.applied != last.applied,
        None => it.outbound.iter().any(|head| head.size > 0),
    };
    let oldest = chain.first(tip, |it| it.height > signed && has_moved(it)).await?;
    Some(tip.time_ms.saturating_sub(oldest.time_ms))
}
