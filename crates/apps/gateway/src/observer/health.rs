//! The network's health: its ledgers, its lanes, and how many more validators it can lose.
//! Validators report their own lag, so a Byzantine validator can look healthy.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::{join_all, join3, join4};
use serde::Serialize;
use tidewater_aggregator::CommitteeHistory;
use tidewater_net::ValidatorEntry;
use tidewater_protocol::{Epoch, Header, Height, LedgerId, faults};
use tokio::time::{Instant, timeout_at};
use utoipa::ToSchema;

use crate::{
    InboundTraffic, LaneHealth, Lanes, LedgerHealth, Observer, PendingRecovery, ReplicaCondition,
    Verdict,
    observer::header_cache::HeaderCache,
    observer::validator_status::ValidatorReply,
    observer::{HEALTH_SEARCH_TIMEOUT, STALE_MS},
};

/// The network's state.
#[derive(Clone, Debug, Default, Serialize, ToSchema)]
pub struct Health {
    /// What the reading means.
    pub verdict: Verdict,
    /// The time of this reading, by the ledgers' clocks.
    pub time_ms: u64,
    /// The epoch that most ledgers are in.
    pub epoch: u64,
    /// The rules of the newest committee. The lanes into a ledger with earlier `rules` wait for it.
    pub rules: u16,
    /// How many validators must sign.
    pub quorum: usize,
    /// How many more validators the network can lose, in this committee or an `outgoing` one. Below
    /// zero, some lanes stand still.
    pub margin: i64,
    /// The same without any ledger with which at most f validators keep up, since that can cause it with
    /// their help. It is what the committee answers for.
    pub committee_margin: i64,
    /// By ledger id: how many more validators the lanes from that ledger can lose.
    pub source_margins: Vec<i64>,
    /// The earlier committees that have yet to hand a ledger over, and that have a silent member.
    pub outgoing: Vec<OutgoingCommittee>,
    /// The ledgers, indexed by id.
    pub ledgers: Vec<LedgerHealth>,
    /// How many more ledgers have joined, according to some ledger's header. This reading lacks
    /// them, because no ledger has shown their admission yet.
    pub unknown_ledgers: usize,
    /// The lanes, ordered by source and then by destination.
    pub lanes: Vec<LaneHealth>,
    /// By ledger id: the totals over all the lanes into that ledger.
    pub inbound: Vec<InboundTraffic>,
    /// The recoveries that governors have ordered, and whose delay has not passed.
    pub pending_recoveries: Vec<PendingRecovery>,
    /// The validators, in committee order.
    pub validators: Vec<ValidatorHealth>,
    /// The replicas that report lost blocks, damage or a wrong clock.
    pub conditions: Vec<ReplicaCondition>,
    /// The reference ledgers whose copies are all on one machine.
    pub on_one_host: Vec<crate::OneHostLedger>,
    /// The archives that the network file lists.
    pub archives: Vec<crate::ArchiveHealth>,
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
    /// lags second most, or on the one where it is stuck. Null if the validator does not answer.
    pub lag_ms: Option<u64>,
    /// Whether the validator answers and keeps up, and so counts towards the margin.
    pub voting: bool,
    /// The id of the one ledger on which it lags while other validators do not, if it keeps up with
    /// the rest. It still counts towards the margin of those.
    pub stuck_on: Option<u16>,
}

impl ValidatorHealth {
    /// The status of validator `index`, given who is `answering`, and everybody's `lags` on each ledger.
    fn of(name: String, index: usize, answering: &[bool], lags: &[(LedgerId, Vec<u64>)]) -> Self {
        let mut lags = Vec::from_iter(lags);
        lags.sort_unstable_by_key(|(_, lags)| std::cmp::Reverse(lags[index]));
        let second = lags.get(1).map_or(0, |(_, lags)| lags[index]);
        // A captured ledger can show the gateway blocks that it shows to no validator. So a validator
        // is blamed for its largest lag only if more than f others keep up with that ledger.
        let stuck = lags.first().filter(|(_, lags)| {
            let current = lags.iter().zip(answering).filter(|it| *it.0 < STALE_MS && *it.1);
            answering[index]
                && second < STALE_MS
                && lags[index] >= STALE_MS
                && current.count() > faults(answering.len())
        });
        let lag_ms = answering[index].then(|| stuck.map_or(second, |(_, lags)| lags[index]));
        let voting = lag_ms.is_some_and(|lag| lag < STALE_MS);
        Self { name, lag_ms, voting, stuck_on: stuck.map(|(ledger, _)| ledger.0) }
    }

    /// Whether the validator keeps up with `ledger`, unless that ledger is at fault.
    fn votes_on(&self, ledger: LedgerId) -> bool {
        self.voting || self.stuck_on.is_some_and(|it| it != ledger.0)
    }
}

/// How many validators keep up with `ledger`, whoever is at fault.
fn voters(
    ledger: LedgerId,
    validators: &[ValidatorHealth],
    lags: &[(LedgerId, Vec<u64>)],
) -> usize {
    let lags = lags.iter().find(|(id, _)| *id == ledger);
    let keeps_up = |index: usize| lags.is_none_or(|(_, lags)| lags[index] < STALE_MS);
    validators
        .iter()
        .enumerate()
        .filter(|(index, it)| it.votes_on(ledger) && keeps_up(*index))
        .count()
}

/// The fewest `voters` of any ledger. If at most f keep up with one, they may all lie, and it may have shown
/// its blocks to no other. Its lags then count against nobody, unless no ledger has more voters.
fn fewest_voting(voters: &[usize], validators: usize) -> usize {
    let witnessed = voters.iter().copied().filter(|count| *count > faults(validators));
    witnessed.min().or(voters.iter().copied().max()).unwrap_or(0)
}

impl Observer {
    /// Returns the network's health, as read less than a second ago.
    pub async fn health(&self) -> Arc<Health> {
        self.health.or(self.read_health()).await
    }

    async fn read_health(&self) -> Arc<Health> {
        let (snapshots, pending_recoveries, (conditions, on_one_host), archives) = join4(
            self.snapshots(),
            self.pending_recoveries(),
            self.conditions.read_with_hosts(),
            self.archive_health(),
        )
        .await;
        let time_ms = self.network_time_ms();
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
        // If every ledger awaits a recovery, none has served its history, which may be outdated.
        let is_any_lost = conditions.iter().any(|it| it.lost_height.is_some());
        let stored = match is_any_lost && !is_any_heard {
            true => Some(self.stored_committees().await),
            false => None,
        };
        let stored = stored.filter(|it| it.epoch() > committee_history.epoch());
        let (epoch, quorum, members, histories) = match stored {
            Some(it) => (it.epoch(), it.current().quorum(), it.validators(it.epoch()), &[][..]),
            None => (
                committee_history.epoch(),
                committee_history.current().quorum(),
                committee_history.current_validators(),
                &histories[..],
            ),
        };
        let poll_validators = async {
            let answers = self.validators.call(&members, None).await;
            let tips = snapshots.iter().flatten().map(|it| &it.tip);
            let lags = tips.map(async |tip| (tip.ledger, self.lags(tip, &answers).await));
            let lags = join_all(lags).await;
            (answers, lags)
        };
        let (Lanes { ledgers, lanes }, (answers, lags), outgoing) =
            join3(self.lanes_between(&snapshots), poll_validators, self.outgoing(histories, epoch))
                .await;
        let answering = Vec::from_iter(answers.iter().map(Option::is_some));
        let validator = |(index, member): (usize, &ValidatorEntry)| {
            ValidatorHealth::of(member.name.to_string(), index, &answering, &lags)
        };
        let validators = Vec::from_iter(members.iter().enumerate().map(validator));
        let voters =
            Vec::from_iter(self.network.ledgers().map(|it| voters(it, &validators, &lags)));
        let margin_of = |voters: usize| voters as i64 - quorum as i64;
        let margin = margin_of(fewest_voting(&voters, validators.len()));
        let committee_margin = outgoing.iter().map(|it| it.margin).fold(margin, i64::min);
        let listed = snapshots.iter().flatten().map(|it| it.tip.outbound.len()).max();
        let mut health = Health {
            verdict: Verdict::default(),
            time_ms,
            epoch: epoch.0,
            rules: self.committees.get().current().rules().0,
            quorum,
            margin: committee_margin,
            committee_margin,
            source_margins: voters.into_iter().map(margin_of).collect(),
            outgoing,
            unknown_ledgers: listed.unwrap_or(0).saturating_sub(ledgers.len()),
            inbound: InboundTraffic::of_each(ledgers.len(), &lanes),
            ledgers,
            lanes,
            pending_recoveries,
            validators,
            conditions,
            on_one_host,
            archives,
        };
        for lane in &mut health.lanes {
            // Without a quorum, the newest messages of a backlog will not be delivered.
            let margin = health.source_margins[usize::from(lane.source)];
            lane.left_ms = lane.left_ms.filter(|_| margin >= 0);
        }
        health.verdict = Verdict::of(&health, self.network.register());
        health.margin = health.verdict.spare_validators;
        if is_any_heard {
            self.history.record(&health);
        }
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
        let chain = &self.ledgers[tip.ledger.index()].chain;
        let deadline = Instant::now() + HEALTH_SEARCH_TIMEOUT;
        let lag_of = async |answer: &Option<ValidatorReply>| {
            let signed = answer.as_ref().map_or(tip.height, |it| it.signed(tip.ledger));
            lag(chain, tip, signed, deadline).await.unwrap_or_default()
        };
        join_all(answers.iter().map(lag_of)).await
    }
}

/// Returns the age of the oldest block above `signed` that needs a vote. A block that changes no
/// lane needs none, so an idle ledger causes no lag. If the search is unfinished at `deadline`, it
/// returns the greatest age that it has not ruled out.
async fn lag(
    chain: &HeaderCache,
    tip: &Arc<Header>,
    signed: Height,
    deadline: Instant,
) -> Option<u64> {
    let last = match signed {
        _ if signed >= tip.height => return None,
        Height(0) => None,
        // A ledger that shows no header in time is left out, like one that is silent.
        _ => timeout_at(deadline, chain.at_or_after(signed)).await.ok()?,
    };
    let has_moved = |it: &Header| match &last {
        Some(last) => it.outbound != last.outbound || it.applied != last.applied,
        None => it.outbound.iter().any(|head| head.size > 0),
    };
    let needs_vote = |it: &Header| it.height > signed && has_moved(it);
    let found = timeout_at(deadline, chain.first(tip, needs_vote)).await;
    let oldest = found.unwrap_or_else(|_| chain.cached_before_first(tip, needs_vote))?;
    Some(tip.time_ms.saturating_sub(oldest.time_ms))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each ledger's voters, if only `current` of four validators keep up with ledger 1.
    fn voters_with(current: usize) -> [usize; 2] {
        let behind = Vec::from_iter((0..4).map(|index| if index < current { 0 } else { STALE_MS }));
        let lags = [(LedgerId(0), vec![0; 4]), (LedgerId(1), behind)];
        let health = |index| ValidatorHealth::of(String::new(), index, &[true; 4], &lags);
        [0, 1].map(|ledger| voters(LedgerId(ledger), &[0, 1, 2, 3].map(health), &lags))
    }

    #[test]
    fn the_margin_falls_when_very_few_validators_reach_a_ledger() {
        assert_eq!(fewest_voting(&voters_with(2), 4), 2);
        assert_eq!(fewest_voting(&[1, 1], 4), 1);
    }

    #[test]
    fn a_captured_ledger_and_one_validator_lower_only_that_ledgers_margin() {
        assert_eq!(voters_with(1), [4, 1]);
        assert_eq!(fewest_voting(&voters_with(1), 4), 4);
    }

    #[test]
    fn a_ledger_that_no_validator_reaches_loses_only_its_own_margin() {
        assert_eq!(voters_with(0), [4, 0]);
        assert_eq!(fewest_voting(&voters_with(0), 4), 4);
    }
}
