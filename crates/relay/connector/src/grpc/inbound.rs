//! The stream of a destination's inbound lanes. Each value is one that f + 1 replicas have reached.
//!
//! Byzantine replicas cannot move a cursor ahead of the truth, nor hold it back while f + 1 honest
//! replicas are connected.

use std::{collections::BTreeMap, time::Duration};

use super::{coverage::Coverage, report_filter::ReportFilter};
use crate::{
    CheckpointId, InboundEvent, InboundLane, pb,
    replicas::{Quorums, Replicas},
};
use bytes::Bytes;
use futures::{
    StreamExt,
    stream::{self, BoxStream},
};
use tidewater_net::{StreamEvent, reconnect};
use tidewater_protocol::{
    Decode, Digest, Epoch, Era, Height, LedgerId, MAX_LEDGERS, Pause, Sequence,
};
use tokio::time::Instant;

/// A report of the time that follows the replica's last one sooner than this causes no event.
const LEAST_TIME_INTERVAL: Duration = Duration::from_millis(100);
/// The most checkpoints that are read from one update. No block holds more certificates.
const MAX_ACCEPTED: usize = 2 * MAX_LEDGERS;
/// The size of an encoded [`CheckpointId`].
const ID_BYTES: usize = 50;

pub fn inbound(
    replicas: &Replicas,
    certificates_of: &[LedgerId],
) -> BoxStream<'static, InboundEvent> {
    let request = pb::InboundRequest {
        with_certificates: !certificates_of.is_empty(),
        with_time: !certificates_of.is_empty(),
        sources: certificates_of.iter().map(|source| source.0.into()).collect(),
    };
    let reports = |replica| {
        let (stub, request) = (replicas.stub(replica), request.clone());
        let open = move || {
            let (stub, request) = (stub.clone(), request.clone());
            async move { stub.relay().inbound(request).await }
        };
        reconnect(open).map(move |event| (replica, event))
    };
    let mut tracker = LaneTracker::new(replicas.ledger_count(), replicas.len());
    stream::select_all((0..replicas.len()).map(reports))
        .flat_map(move |(replica, event)| stream::iter(tracker.on_event(replica, event)))
        .boxed()
}

#[derive(Clone, Default)]
struct Reports {
    /// The last report of each connected replica.
    latest: BTreeMap<usize, pb::InboundLane>,
    confirmed: Option<InboundLane>,
}

struct LaneTracker {
    /// The reports on each lane, indexed by source.
    lanes: Vec<Reports>,
    quorums: Quorums,
    certificates: ReportFilter,
    coverage: Coverage,
    /// The greatest height that f + 1 replicas reported. It is reset when fewer are connected.
    reached: Option<Height>,
    /// The last time that each replica has reported, and when that arrived.
    times: BTreeMap<usize, (u64, Instant)>,
}

impl LaneTracker {
    fn new(ledgers: usize, replicas: usize) -> Self {
        Self {
            lanes: vec![Reports::default(); ledgers],
            quorums: Quorums::of(replicas),
            certificates: ReportFilter::new(replicas),
            coverage: Coverage::new(Quorums::of(replicas)),
            reached: None,
            times: BTreeMap::new(),
        }
    }

    fn on_event(
        &mut self,
        replica: usize,
        event: StreamEvent<pb::InboundUpdate>,
    ) -> Vec<InboundEvent> {
        let StreamEvent::Item(update) = event else { return self.on_lost(replica) };
        if let Some(time_ms) = update.time_ms {
            return Vec::from_iter(self.on_time(replica, time_ms).map(InboundEvent::Time));
        }
        let lanes = update.lanes.into_iter().take(self.lanes.len());
        let lanes = lanes.filter_map(|lane| self.on_lane(replica, lane));
        let mut events: Vec<_> = lanes.map(InboundEvent::Lane).collect();
        let height = Height(update.height);
        let missed = self.coverage.on_update(replica, height, update.is_first);
        events.extend(missed.map(InboundEvent::Missed));
        for id in update.accepted.chunks(ID_BYTES).take(MAX_ACCEPTED) {
            events.extend(self.on_accepted(replica, update.accepted.slice_ref(id), height));
        }
        if let Some(height) = self.coverage.reached().filter(|it| Some(*it) > self.reached) {
            self.certificates.on_height(height);
            self.reached = Some(height);
        }
        events
    }

    /// Drops a replica's reports. What rested on them is decided again, since no other report may come.
    fn on_lost(&mut self, replica: usize) -> Vec<InboundEvent> {
        let was_last = self.coverage.on_lost(replica);
        self.reached.take_if(|_| self.coverage.reached().is_none());
        let mut events = Vec::from_iter(was_last.then_some(InboundEvent::Unreachable));
        for source in (0..).map(LedgerId).take(self.lanes.len()) {
            if self.lanes[source.index()].latest.remove(&replica).is_some() {
                events.extend(self.confirm(source, false).map(InboundEvent::Lane));
            }
        }
        events
    }

    /// With a quorum's reports, the result lies between two honest replicas' times.
    fn on_time(&mut self, replica: usize, time_ms: u64) -> Option<u64> {
        let now = Instant::now();
        let last = self.times.insert(replica, (time_ms, now));
        let is_flood = last.is_some_and(|(_, at)| now < at + LEAST_TIME_INTERVAL);
        (!is_flood && self.quorums.is_quorum(self.times.len())).then_some(())?;
        let current = |(ms, at): &(u64, Instant)| ms.saturating_add((now - *at).as_millis() as u64);
        self.quorums.reached(self.times.values().map(current))
    }

    fn on_lane(&mut self, replica: usize, report: pb::InboundLane) -> Option<InboundLane> {
        let source = LedgerId(report.source.try_into().ok()?);
        let latest = &mut self.lanes.get_mut(source.index())?.latest;
        let is_back =
            latest.insert(replica, report).is_none() && self.quorums.newly_confirms(latest.len());
        self.confirm(source, is_back)
    }

    /// Combines the reports on a lane. Returns the result if it is new, or if the ledger `is_back`.
    fn confirm(&mut self, source: LedgerId, is_back: bool) -> Option<InboundLane> {
        let Reports { latest, confirmed } = self.lanes.get_mut(source.index())?;
        let reached = |previous: Option<u64>, field: fn(&pb::InboundLane) -> u64| {
            self.quorums.reached_since(previous.unwrap_or(0), latest.values().map(field))
        };
        let lane = InboundLane {
            source,
            cursor: Sequence(reached(confirmed.map(|lane| lane.cursor.0), |lane| lane.cursor)?),
            era: Era(reached(confirmed.map(|lane| lane.era.0), |lane| lane.era)?),
            epoch: Epoch(reached(confirmed.map(|lane| lane.epoch.0), |lane| lane.epoch)?),
            acknowledged: reached(confirmed.map(|lane| lane.acknowledged), |lane| {
                lane.acknowledged
            })?,
            settled: reached(None, |lane| lane.settled)?,
            confirmed: reached(None, |lane| lane.confirmed)?,
            confirmed_sent: reached(None, |lane| lane.confirmed_sent)?,
            awaits_acknowledgement: reached(None, |lane| lane.awaits_acknowledgement.into())? == 1,
            awaits_confirmation: reached(None, |lane| lane.awaits_confirmation.into())? == 1,
            closing: reached(None, |lane| lane.closing.into())? == 1,
            frozen: reached(None, |lane| lane.frozen.into())? == 1,
            paused: (1..).zip(Pause::ALL).find_map(|(code, pause)| {
                let reports = latest.values().filter(|lane| lane.paused == code);
                self.quorums.confirms(reports.count()).then_some(pause)
            }),
        };
        (confirmed.replace(lane) != Some(lane) || is_back).then_some(lane)
    }

    fn on_accepted(
        &mut self,
        replica: usize,
        bytes: Bytes,
        height: Height,
    ) -> Option<InboundEvent> {
        self.certificates.should_forward(replica, (Digest::of(&bytes), height)).then_some(())?;
        Some(InboundEvent::Accepted(CheckpointId::from_bytes(bytes).ok()?, height))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn report(
        tracker: &mut LaneTracker,
        replica: usize,
        cursor: u64,
        frozen: bool,
    ) -> Option<(u64, bool)> {
        let lane =
            tracker.on_lane(replica, pb::InboundLane { cursor, frozen, ..Default::default() });
        lane.map(|lane| (lane.cursor.0, lane.frozen))
    }

    #[test]
    fn one_byzantine_replica_can_neither_advance_nor_hold_nor_freeze_a_lane() {
        let mut tracker = LaneTracker::new(1, 4);
        assert_eq!(report(&mut tracker, 0, u64::MAX, true), None);
        assert_eq!(report(&mut tracker, 1, 5, false), Some((5, false)));
        assert_eq!(report(&mut tracker, 0, 0, true), None);
        assert_eq!(report(&mut tracker, 1, 9, false), None);
        assert_eq!(report(&mut tracker, 2, 9, false), Some((9, false)));
    }

    #[test]
    fn one_byzantine_replica_cannot_choose_the_destinations_time() {
        for lie in [0, u64::MAX] {
            let mut tracker = LaneTracker::new(1, 4);
            assert_eq!([tracker.on_time(0, lie), tracker.on_time(1, 1_000_000)], [None; 2]);
            assert!((1_000_000..2_000_000).contains(&tracker.on_time(2, 1_000_000).unwrap()));
        }
    }

    #[test]
    fn a_cursor_falls_only_when_a_quorum_says_so() {
        let mut tracker = LaneTracker::new(1, 4);
        (0..4).for_each(|replica| _ = report(&mut tracker, replica, 9, false));
        assert_eq!(
            [0, 1, 2].map(|r| report(&mut tracker, r, 4, false)),
            [None, None, Some((4, false))]
        );
    }

    #[test]
    fn a_pause_that_rested_on_a_liar_and_a_stale_replica_ends_when_the_stale_one_is_lost() {
        let mut tracker = LaneTracker::new(1, 4);
        for (replica, paused) in [1, 1, 0, 0].into_iter().enumerate() {
            tracker.on_lane(replica, pb::InboundLane { paused, ..Default::default() });
        }
        let events = tracker.on_lost(1);
        assert!(matches!(events[..], [InboundEvent::Lane(InboundLane { paused: None, .. })]));
    }

    #[test]
    fn every_checkpoint_of_an_update_is_reported_with_its_block() {
        let id = |height| CheckpointId {
            source: LedgerId(0),
            era: Era(1),
            height: Height(height),
            digest: Digest::of(b"checkpoint"),
        };
        let accepted = tidewater_protocol::Encode::to_bytes(&(id(3), id(4)));
        let update = pb::InboundUpdate { height: 9, accepted, ..Default::default() };
        let events = LaneTracker::new(1, 4).on_event(0, StreamEvent::Item(update));
        let [InboundEvent::Accepted(a, Height(9)), InboundEvent::Accepted(b, _)] = events[..]
        else {
            panic!("{events:?}")
        };
        assert_eq!([a, b], [id(3), id(4)]);
    }

    #[test]
    fn a_lane_is_announced_again_after_an_outage() {
        let mut tracker = LaneTracker::new(1, 4);
        for _ in 0..2 {
            assert_eq!(report(&mut tracker, 0, 5, false), None);
            assert_eq!(report(&mut tracker, 1, 5, false), Some((5, false)));
            (0..2).for_each(|replica| _ = tracker.on_event(replica, StreamEvent::Opened));
        }
    }
}
