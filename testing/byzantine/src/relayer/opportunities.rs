//! Finds the moments at which an honest relayer would deliver, so that an attacker can act first:
//! when a certificate covers new messages, and whenever the cursor of a backlog moves. It
//! aggregates votes itself, so it is as fast as an honest relayer.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
    time::{Duration, Instant},
};

use futures::{
    StreamExt,
    stream::{self, BoxStream, SelectAll},
};
use tidewater_aggregator::{AggregatorEvent, Subscription, subscribe};
use tidewater_connector::{CheckpointUpdate, InboundEvent};
use tidewater_protocol::{BatchWithProof, Lane, LedgerId, TreeHead, VerifiedCertificate};

use super::ByzantineRelayer;

/// With more messages than this waiting, a lane has a backlog.
pub(super) const BACKLOG: u64 = 4096;
/// How many of the newest message batches are kept, of all lanes together.
const AT_HAND: usize = 512;

/// A lane that has something to deliver.
#[derive(Clone)]
pub(super) struct Opportunity {
    pub lane: Lane,
    pub certified: VerifiedCertificate,
    pub head: TreeHead,
    /// The messages that the destination should get next. Never empty.
    pub next: Range<u64>,
    /// The messages that the certificate's checkpoint added.
    pub at_hand: Option<BatchWithProof>,
}

enum Event {
    Finalized(CheckpointUpdate),
    Inbound(LedgerId, InboundEvent),
}

#[derive(Default)]
struct LaneView {
    certified: Option<VerifiedCertificate>,
    cursor: u64,
    opened: Option<Instant>,
}

pub(super) struct Opportunities {
    follower: Subscription,
    news: SelectAll<BoxStream<'static, Event>>,
    /// The shortest time between two opportunities on one lane.
    pause: Duration,
    /// The ledgers that the attacker is connected to. It leaves those that join later alone.
    ledgers: Vec<LedgerId>,
    lanes: BTreeMap<Lane, LaneView>,
    batches: VecDeque<BatchWithProof>,
    ready: VecDeque<Opportunity>,
}

impl Opportunities {
    pub fn watch(relayer: &ByzantineRelayer, pause: Duration) -> Self {
        let ByzantineRelayer { network, dialer, sources, destinations, .. } = relayer;
        let checkpoints =
            sources.iter().map(|it| it.checkpoints(true).map(Event::Finalized).boxed());
        let inbound = destinations.iter().map(|destination| {
            let ledger = destination.ledger();
            destination.inbound(&[]).map(move |news| Event::Inbound(ledger, news)).boxed()
        });
        Self {
            follower: subscribe(network.genesis().clone(), dialer.clone(), sources.to_vec()),
            news: stream::select_all(checkpoints.chain(inbound)),
            pause,
            ledgers: network.ledgers().collect(),
            lanes: BTreeMap::new(),
            batches: VecDeque::new(),
            ready: VecDeque::new(),
        }
    }

    pub async fn next(&mut self) -> Option<Opportunity> {
        while self.ready.is_empty() {
            tokio::select! {
                biased;
                news = self.news.next() => self.on_news(news?),
                finding = self.follower.next() => if let AggregatorEvent::Certified(certified) = finding? {
                    self.on_certified(&certified);
                }
            }
        }
        self.ready.pop_front()
    }

    /// Each lane that has certified messages to deliver, with all of them.
    pub fn backlogs(&self) -> impl Iterator<Item = Opportunity> {
        self.lanes.iter().filter_map(|(lane, seen)| {
            let found = self.opportunity(*lane)?;
            let next = seen.cursor..found.head.size;
            (!next.is_empty()).then_some(Opportunity { next, at_hand: None, ..found })
        })
    }

    fn on_news(&mut self, news: Event) {
        match news {
            Event::Finalized(finalized) => {
                finalized.batches.into_iter().for_each(|it| self.batches.push_front(it));
                self.batches.truncate(AT_HAND);
            }
            Event::Inbound(destination, InboundEvent::Lane(standing)) => {
                let lane = Lane { source: standing.source, destination };
                self.lanes.entry(lane).or_default().cursor = standing.cursor.0;
                let backlog =
                    self.opportunity(lane).filter(|it| it.head.size - it.next.start > BACKLOG);
                self.offer(backlog);
            }
            Event::Inbound(..) => {}
        }
    }

    fn on_certified(&mut self, certified: &VerifiedCertificate) {
        let checkpoint = certified.checkpoint();
        if !self.ledgers.contains(&checkpoint.source) {
            return;
        }
        let heads = checkpoint.lanes().take(self.ledgers.len());
        for (destination, head) in heads.filter(|(to, _)| *to != checkpoint.source) {
            let lane = Lane { source: checkpoint.source, destination };
            let before = self.lanes.entry(lane).or_default().certified.replace(certified.clone());
            if before.is_none_or(|it| it.checkpoint().lane(destination) != Some(&head)) {
                self.offer(self.opportunity(lane));
            }
        }
    }

    fn opportunity(&self, lane: Lane) -> Option<Opportunity> {
        let seen = self.lanes.get(&lane)?;
        let certified = seen.certified.clone()?;
        let head = *certified.checkpoint().lane(lane.destination)?;
        let ends_the_lane =
            |it: &&BatchWithProof| (it.messages.lane(), it.messages.end().0) == (lane, head.size);
        let at_hand = self.batches.iter().find(ends_the_lane).cloned();
        let first = match &at_hand {
            Some(newest) if head.size <= seen.cursor.saturating_add(BACKLOG) => {
                newest.messages.first().0
            }
            _ => seen.cursor,
        };
        let next = first..head.size.min(first.saturating_add(BACKLOG / 8));
        (!next.is_empty()).then_some(Opportunity { lane, certified, head, next, at_hand })
    }

    fn offer(&mut self, opportunity: Option<Opportunity>) {
        let Some(opportunity) = opportunity else { return };
        let opened = &mut self.lanes.entry(opportunity.lane).or_default().opened;
        if opened.is_none_or(|at| at.elapsed() >= self.pause) {
            *opened = Some(Instant::now());
            self.ready.push_back(opportunity);
        }
    }
}
