//! [`CurrentState`]: a ledger's lanes, read so that their "no" can be believed.
//!
//! A replica that is cut off truthfully reports a lane that is not frozen, not paused and not
//! acknowledged, long after that has changed. So only replies that are as new as a quorum's newest
//! header count, and f + 1 of them must agree.

use tidewater_protocol::{
    Decode, Epoch, Era, LedgerId, Pause, Sequence, SignedHeader, VerifiedHeader,
};
use tokio::time::{sleep, timeout};

use super::{DEADLINE, MIN_HEDGE_DELAY, Quorums, ReplicaError, Replicas, Stub};
use crate::{InboundLane, LedgerError, pb};

/// A ledger's state, no older than any block that anyone had seen when it was requested. Only
/// [`Replicas::current_state`] makes one.
#[derive(Clone, Debug)]
pub struct CurrentState {
    header: VerifiedHeader,
    inbound: Vec<InboundLane>,
    finality_lag_ms: u64,
    stopped: Vec<LedgerId>,
}

impl CurrentState {
    /// The newest header of a quorum.
    pub fn header(&self) -> &VerifiedHeader {
        &self.header
    }

    /// For an EVM chain, how old its newest header usually gets, by the word of f + 1 sealers.
    pub fn finality_lag_ms(&self) -> u64 {
        self.finality_lag_ms
    }

    /// Whether an EVM chain's contracts have stopped the lane from `source`, by the word of f + 1 sealers.
    pub fn is_stopped(&self, source: LedgerId) -> bool {
        self.stopped.contains(&source)
    }

    /// The lanes into the ledger, ordered by source. It has none from a newcomer until it has
    /// handed over.
    pub fn inbound(&self) -> &[InboundLane] {
        &self.inbound
    }
}

impl Replicas {
    /// Reads the ledger's current state. It needs a quorum.
    pub async fn current_state(&self) -> Result<CurrentState, LedgerError> {
        let header = self.newest().await?;
        let floor = header.header().position();
        let request_fn = |stub: Stub| async move {
            let reply = stub.relay().status(pb::StatusRequest {}).await?.into_inner();
            // The header needs no verification: a Byzantine replica can claim to be current anyway.
            let position = SignedHeader::from_bytes(reply.finality)?.header.position();
            ReplicaError::unless(position >= floor, "a stale reply")?;
            let lanes = Option::<Vec<_>>::from_iter(reply.inbound.iter().map(decode_lane));
            let lanes = lanes.ok_or_else(|| ReplicaError::Failed("a malformed lane".into()))?;
            Ok((lanes, (reply.finality_lag_ms, reply.stopped_lanes)))
        };
        let combined = |reports: &[(Vec<InboundLane>, (u64, _))]| {
            let (lanes, (lags, stops)): (Vec<_>, (Vec<_>, Vec<Vec<u32>>)) =
                reports.iter().cloned().unzip();
            let lanes = combine(self.quorums, &lanes)?;
            let is_stopped = |source: &LedgerId| {
                let says = stops.iter().map(|it| u64::from(it.contains(&source.0.into())));
                self.quorums.reached(says) == Some(1)
            };
            let stopped = Vec::from_iter(lanes.iter().map(|it| it.source).filter(is_stopped));
            Some((lanes, self.quorums.reached(lags.into_iter())?, stopped))
        };
        let rounds = async {
            loop {
                let reports = self.gather(request_fn, |it| combined(it).is_some()).await;
                match reports.ok().and_then(|it| combined(&it)) {
                    Some(lanes) => return lanes,
                    None => sleep(MIN_HEDGE_DELAY / 4).await,
                }
            }
        };
        let undecided = |_| LedgerError::Unavailable("too few replicas agree".into());
        let (mut inbound, finality_lag_ms, stopped) =
            timeout(DEADLINE, rounds).await.map_err(undecided)?;
        inbound.retain(|lane| lane.source != self.ledger);
        inbound.sort_by_key(|lane| lane.source);
        Ok(CurrentState { header, inbound, finality_lag_ms, stopped })
    }
}

fn decode_lane(lane: &pb::InboundLane) -> Option<InboundLane> {
    Some(InboundLane {
        source: LedgerId(lane.source.try_into().ok()?),
        cursor: Sequence(lane.cursor),
        era: Era(lane.era),
        epoch: Epoch(lane.epoch),
        acknowledged: lane.acknowledged,
        settled: lane.settled,
        confirmed: lane.confirmed,
        confirmed_sent: lane.confirmed_sent,
        awaits_acknowledgement: lane.awaits_acknowledgement,
        awaits_confirmation: lane.awaits_confirmation,
        closing: lane.closing,
        frozen: lane.frozen,
        paused: match lane.paused.checked_sub(1) {
            Some(tag) => Some(*Pause::ALL.get(tag as usize)?),
            None => None,
        },
    })
}

/// The lanes that current replicas report. Their counts change with every block, so those need
/// only be [bracketed](Quorums::bracketed), among reports that are equal in everything else.
fn combine(quorums: Quorums, reports: &[Vec<InboundLane>]) -> Option<Vec<InboundLane>> {
    let without_counts =
        |it: &InboundLane| (it.source, it.era, it.epoch, it.closing, it.frozen, it.paused);
    reports.iter().find_map(|report| {
        let is_alike = |other: &&Vec<InboundLane>| {
            other.iter().map(without_counts).eq(report.iter().map(without_counts))
        };
        let alike = Vec::from_iter(reports.iter().filter(is_alike));
        quorums.confirms(alike.len()).then_some(())?;
        let lane = |(index, lane): (usize, &InboundLane)| {
            let count = |of: fn(&InboundLane) -> u64| {
                quorums.bracketed(alike.iter().map(|report| of(&report[index])))
            };
            Some(InboundLane {
                cursor: Sequence(count(|it| it.cursor.0)?),
                acknowledged: count(|it| it.acknowledged)?,
                settled: count(|it| it.settled)?,
                confirmed: count(|it| it.confirmed)?,
                confirmed_sent: count(|it| it.confirmed_sent)?,
                awaits_acknowledgement: count(|it| it.awaits_acknowledgement.into())? == 1,
                awaits_confirmation: count(|it| it.awaits_confirmation.into())? == 1,
                ..*lane
            })
        };
        report.iter().enumerate().map(lane).collect()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn report(acknowledged: u64, frozen: bool) -> Vec<InboundLane> {
        Vec::from_iter(decode_lane(&pb::InboundLane { acknowledged, frozen, ..Default::default() }))
    }

    #[test]
    fn one_replica_can_neither_thaw_nor_drop_nor_rewind_a_lane() {
        let (true_one, later) = (report(8, true), report(9, true));
        for lie in [report(8, false), Vec::new(), report(0, true)] {
            assert_eq!(combine(Quorums::of(4), &[lie.clone(), true_one.clone()]), None);
            let reports = [lie, true_one.clone(), later.clone(), later.clone()];
            assert_eq!(combine(Quorums::of(4), &reports), Some(later.clone()));
        }
    }
}
