//! A destination's inbound lanes, as f + 1 of its replicas vouch for them.
//! No liar can push a cursor ahead of the truth, or hold it back while f + 1 others are heard.

use std::collections::BTreeMap;

use super::report_filter::Hearsay;
use crate::{Inbound, InboundLane, pb, replicas::Replicas};
use bytes::Bytes;
use futures::{
    StreamExt,
    stream::{self, BoxStream},
};
use tidewater_net::{Resumed, resume};
use tidewater_protocol::{
    Certificate, Decode, Digest, Epoch, Era, Height, LedgerId, Pause, Sequence, faults, quorum,
};

/// The most certificates that are read from one update.
const MAX_CERTIFICATES: usize = 256;

pub fn inbound(replicas: &Replicas, certificates_of: &[LedgerId]) -> BoxStream<'static, Inbound> {
    let request = pb::InboundRequest {
        with_certificates: !certificates_of.is_empty(),
        sources: certificates_of.iter().map(|source| source.0.into()).collect(),
    };
    let reports = |replica| {
        let (stub, request) = (replicas.stub(replica), request.clone());
        let open = move || {
            let (stub, request) = (stub.clone(), request.clone());
            async move { stub.relay().inbound(request).await }
        };
        resume(open).map(move |event| (replica, event))
    };
    let mut tally = Tally::new(replicas.genesis.ledgers.len(), replicas.len());
    stream::select_all((0..replicas.len()).map(reports))
        .flat_map(move |(replica, event)| stream::iter(tally.on_event(replica, event)))
        .boxed()
}

#[derive(Clone, Default)]
struct Reports {
    /// By replica, from those that are connected.
    latest: BTreeMap<usize, pb::InboundLane>,
    believed: Option<InboundLane>,
}

struct Tally {
    /// By source.
    lanes: Vec<Reports>,
    witnesses: usize,
    quorum: usize,
    certificates: Hearsay,
    /// By replica, from those that are connected.
    heights: BTreeMap<usize, Height>,
    /// The height that was last vouched for, unless too few have been connected since.
    reached: Option<Height>,
}

impl Tally {
    fn new(ledgers: usize, replicas: usize) -> Self {
        Self {
            lanes: vec![Reports::default(); ledgers],
            witnesses: faults(replicas) + 1,
            quorum: quorum(replicas),
            certificates: Hearsay::new(replicas),
            heights: BTreeMap::new(),
            reached: None,
        }
    }

    fn on_event(&mut self, replica: usize, event: Resumed<pb::InboundUpdate>) -> Vec<Inbound> {
        let Resumed::Item(update) = event else {
            self.lanes.iter_mut().for_each(|lane| _ = lane.latest.remove(&replica));
            self.heights.remove(&replica);
            self.reached.take_if(|_| self.heights.len() < self.witnesses);
            return Vec::new();
        };
        let lanes = update.lanes.into_iter().take(self.lanes.len());
        let lanes = lanes.filter_map(|lane| self.on_lane(replica, lane));
        let mut news: Vec<_> = lanes.map(Inbound::Lane).collect();
        let height = Height(update.height);
        let certificates = update.certificates.into_iter().take(MAX_CERTIFICATES);
        news.extend(certificates.filter_map(|bytes| self.on_certificate(replica, bytes, height)));
        self.on_height(replica, height);
        news
    }

    fn on_height(&mut self, replica: usize, height: Height) {
        self.heights.insert(replica, height);
        let mut heights: Vec<_> = self.heights.values().copied().collect();
        heights.sort_unstable();
        let vouched = heights.into_iter().nth_back(self.witnesses - 1);
        if let Some(height) = vouched.filter(|_| vouched > self.reached) {
            self.certificates.on_height(height);
            self.reached = vouched;
        }
    }

    fn on_lane(&mut self, replica: usize, report: pb::InboundLane) -> Option<InboundLane> {
        let source = LedgerId(report.source.try_into().ok()?);
        let Reports { latest, believed } = self.lanes.get_mut(source.index())?;
        let is_back = latest.insert(replica, report).is_none() && latest.len() == self.witnesses;
        let vouched = |before: Option<u64>, field: fn(&pb::InboundLane) -> u64| {
            let mut values: Vec<_> = latest.values().map(field).collect();
            values.sort_unstable();
            // A number falls only on a quorum's word, as it does when governors recover the lane.
            let stands = |before: &u64| values.get(self.quorum - 1).is_none_or(|v| v >= before);
            values
                .iter()
                .copied()
                .nth_back(self.witnesses - 1)
                .map(|value| before.filter(stands).map_or(value, |before| before.max(value)))
        };
        let lane = InboundLane {
            source,
            cursor: Sequence(vouched(believed.map(|lane| lane.cursor.0), |lane| lane.cursor)?),
            era: Era(vouched(believed.map(|lane| lane.era.0), |lane| lane.era)?),
            epoch: Epoch(vouched(believed.map(|lane| lane.epoch.0), |lane| lane.epoch)?),
            acknowledged: vouched(believed.map(|lane| lane.acknowledged), |lane| {
                lane.acknowledged
            })?,
            frozen: vouched(None, |lane| lane.frozen.into())? == 1,
            paused: (1..).zip(Pause::ALL).find_map(|(code, pause)| {
                let reports = latest.values().filter(|lane| lane.paused == code);
                (reports.count() >= self.witnesses).then_some(pause)
            }),
        };
        (believed.replace(lane) != Some(lane) || is_back).then_some(lane)
    }

    fn on_certificate(&mut self, replica: usize, bytes: Bytes, height: Height) -> Option<Inbound> {
        self.certificates.is_news(replica, (Digest::of(&bytes), height)).then_some(())?;
        Some(Inbound::Accepted(Box::new(Certificate::from_bytes(bytes).ok()?)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn report(tally: &mut Tally, replica: usize, cursor: u64, frozen: bool) -> Option<(u64, bool)> {
        let lane = tally.on_lane(replica, pb::InboundLane { cursor, frozen, ..Default::default() });
        lane.map(|lane| (lane.cursor.0, lane.frozen))
    }

    #[test]
    fn one_liar_can_neither_advance_nor_hold_nor_freeze_a_lane() {
        let mut tally = Tally::new(1, 4);
        assert_eq!(report(&mut tally, 0, u64::MAX, true), None);
        assert_eq!(report(&mut tally, 1, 5, false), Some((5, false)));
        assert_eq!(report(&mut tally, 0, 0, true), None);
        assert_eq!(report(&mut tally, 1, 9, false), None);
        assert_eq!(report(&mut tally, 2, 9, false), Some((9, false)));
    }

    #[test]
    fn a_cursor_falls_only_when_a_quorum_says_so() {
        let mut tally = Tally::new(1, 4);
        (0..4).for_each(|replica| _ = report(&mut tally, replica, 9, false));
        assert_eq!(
            [0, 1, 2].map(|r| report(&mut tally, r, 4, false)),
            [None, None, Some((4, false))]
        );
    }

    #[test]
    fn a_lane_is_announced_again_after_an_outage() {
        let mut tally = Tally::new(1, 4);
        for _ in 0..2 {
            assert_eq!(report(&mut tally, 0, 5, false), None);
            assert_eq!(report(&mut tally, 1, 5, false), Some((5, false)));
            (0..2).for_each(|replica| _ = tally.on_event(replica, Resumed::Opened));
        }
    }
}
