//! A simulation of one lane between two ledgers, with relayers that compete on it. Every call takes
//! `latency` each way. The destination is a real light client, behind a model of a replica's buffer
//! and claims.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use tidewater_connector::{CheckpointUpdate, InboundLane, SubmitResult};
use tidewater_protocol::{
    testing::{TestSource, Testnet, finalize},
    *,
};
use tidewater_relayer::{Action, ClaimResponse, DeliveryScheduler, ReadRequest};

pub const LANE: Lane = Lane { source: LedgerId(0), destination: LedgerId(1) };
pub const STEP: Duration = Duration::from_millis(5);
const CHUNK: u64 = 4096;
const WINDOW: u64 = 32 * CHUNK;
const OVERDUE: Duration = Duration::from_millis(400);
const SLOW_BLOCK: Duration = Duration::from_millis(1200);

enum Event {
    Arrives(usize, Action),
    Read(usize, ReadRequest, BatchWithProof),
    ClaimResponse(usize, ClaimResponse),
    SubmitResult(usize, Range<Sequence>, SubmitResult),
    ProbeResponse(usize, bool),
    Inbound(InboundLane),
    Time(u64),
}

#[derive(Clone, Copy, PartialEq)]
pub enum DestinationBehaviour {
    Honest,
    Down,
    /// Accepts uploads, and answers every claim with nothing to deliver.
    NeverAssigns,
    /// Applies only one buffered delivery in each `SLOW_BLOCK`.
    Slow,
}

pub struct SimulatedLane {
    net: Testnet,
    pub source: TestSource,
    pub client: LightClient,
    pub schedulers: Vec<DeliveryScheduler>,
    pub behaviour: DestinationBehaviour,
    pub paused: Option<tidewater_protocol::Pause>,
    pub latency: Duration,
    pub now: Duration,
    /// For how long the destination refuses each new certificate, because the source's clock is ahead.
    pub too_early_for: Duration,
    /// Whether the destination reports its time each second.
    pub reports_time: bool,
    cut_times: BTreeMap<Height, Duration>,
    /// Everything that was uploaded.
    pub uploads: Vec<Submission>,
    pub reads: usize,
    cut_at: u64,
    held: Vec<(ProvenDelivery, VerifiedCertificate)>,
    claimed: BTreeMap<u64, Duration>,
    events: Vec<(Duration, Event)>,
    reported: Option<InboundLane>,
}

impl SimulatedLane {
    pub fn new(schedulers: usize) -> Self {
        Self::to_kind(schedulers, tidewater_protocol::LedgerKind::Reference)
    }

    pub fn to_kind(schedulers: usize, kind: tidewater_protocol::LedgerKind) -> Self {
        let mut net = Testnet::new(4, 2);
        tidewater_protocol::testing::edit_register(&mut net.genesis, |it| {
            it.ledgers[LANE.destination.index()].kind = kind
        });
        let mut sim = Self {
            source: net.source(LANE.source),
            client: LightClient::new(&net.genesis, LANE),
            schedulers: (0..schedulers).map(|_| DeliveryScheduler::new(&net.genesis)).collect(),
            behaviour: DestinationBehaviour::Honest,
            paused: None,
            latency: STEP,
            now: Duration::ZERO,
            too_early_for: Duration::ZERO,
            reports_time: false,
            cut_times: BTreeMap::new(),
            uploads: Vec::new(),
            reads: 0,
            cut_at: 0,
            held: Vec::new(),
            claimed: BTreeMap::new(),
            events: Vec::new(),
            reported: None,
            net,
        };
        sim.run(4 * STEP);
        sim
    }

    /// Sends messages and makes a checkpoint, without telling any scheduler.
    pub fn cut(&mut self, messages: u64) -> (CheckpointUpdate, VerifiedCertificate) {
        for number in 0..messages {
            self.source.send(LANE.destination, &number.to_be_bytes());
        }
        let skew_ms = self.net.genesis.register.ledgers()[LANE.source.index()].max_clock_skew_ms;
        let mut header = self.source.cut();
        if self.reports_time {
            header.time_ms = (self.now + self.too_early_for).as_millis() as u64 + skew_ms;
        }
        self.cut_times.insert(header.height, self.now);
        let size = self.size();
        let gained = std::mem::replace(&mut self.cut_at, size)..size;
        let streamed = (1..=5_000).contains(&messages);
        let batches = streamed.then(|| self.source.batch(LANE.destination, gained, size));
        let finality = finalize(&header).verify(&self.net.genesis).unwrap();
        let certificate = self.source.certify(&header.checkpoint());
        let certified = certificate.verify(self.source.committee()).unwrap();
        (
            CheckpointUpdate {
                finality,
                consistency_proofs: None,
                batches: batches.into_iter().collect(),
            },
            certified,
        )
    }

    /// Sends messages, and passes their checkpoint and its certificate to every scheduler.
    pub fn publish(&mut self, messages: u64) {
        let (finalized, certified) = self.cut(messages);
        for scheduler in &mut self.schedulers {
            scheduler.on_finalized(self.now, finalized.clone());
            scheduler.on_certified(self.now, certified.clone());
        }
        self.poll();
    }

    pub fn size(&self) -> u64 {
        self.source.tree(LANE.destination).size()
    }

    pub fn is_drained(&self) -> bool {
        self.client.cursor().0 == self.size()
    }

    pub fn deliveries(&self) -> impl Iterator<Item = &Delivery> {
        self.uploads.iter().filter_map(|upload| match upload {
            Submission::Delivery(delivery) => Some(delivery),
            _ => None,
        })
    }

    pub fn ranges(&self) -> Vec<Range<u64>> {
        self.deliveries().map(|it| it.range().start.0..it.range().end.0).collect()
    }

    pub fn uploaded_messages(&self) -> u64 {
        self.ranges().into_iter().map(|range| range.end - range.start).sum()
    }

    pub fn run(&mut self, span: Duration) {
        let end = self.now + span;
        while self.now < end {
            self.now += STEP;
            let due: Vec<_> = self.events.extract_if(.., |(at, _)| *at <= self.now).collect();
            due.into_iter().for_each(|(_, event)| self.play(event));
            if self.now.as_millis().is_multiple_of(SLOW_BLOCK.as_millis()) {
                self.apply(1);
            }
            self.report();
            self.poll();
        }
    }

    /// Runs until every message is applied, and returns the time that this took.
    pub fn drain(&mut self) -> Duration {
        let began = self.now;
        while !self.is_drained() {
            assert!(
                self.now < began + Duration::from_secs(60),
                "stuck at {}",
                self.client.cursor()
            );
            self.run(STEP);
        }
        self.now - began
    }

    fn poll(&mut self) {
        for (index, scheduler) in self.schedulers.iter_mut().enumerate() {
            for action in scheduler.poll(self.now) {
                if let Action::Bundle { deliveries, .. } = &action {
                    self.uploads.extend(deliveries.iter().cloned().map(Submission::Delivery));
                }
                if let Action::Submit(_, submission) = &action {
                    self.uploads.push((**submission).clone());
                }
                self.events.push((self.now + self.latency, Event::Arrives(index, action)));
            }
        }
    }

    /// Processes an upload as the destination's replicas would. An honest upload is never invalid.
    pub fn take(&mut self, submission: Submission) {
        let cut = submission.certificate().and_then(|it| self.cut_times.get(&it.checkpoint.height));
        if cut.is_some_and(|cut| self.now < *cut + self.too_early_for) {
            return;
        }
        let certify = |client: &LightClient, certificate: &Certificate| {
            certificate.verify(client.committee_for(&certificate.checkpoint)?)
        };
        match submission {
            Submission::Delivery(delivery) => {
                let near = delivery.range().start.0 < self.client.cursor().0 + WINDOW;
                let certified = certify(&self.client, &delivery.certificate).ok().filter(|_| near);
                let proven = delivery.prove().unwrap();
                self.held.extend(certified.map(|certified| (proven, certified)));
                self.held.sort_by_key(|(proven, _)| proven.messages().first());
                if self.behaviour != DestinationBehaviour::Slow {
                    self.apply(usize::MAX);
                }
            }
            Submission::Acknowledgement(certificate) => {
                let certified = certify(&self.client, &certificate).unwrap();
                self.client.acknowledge(&certified, Era(0), u64::MAX).unwrap();
            }
            Submission::Handover(handover) => {
                self.client.apply_handover(&handover, &self.net.genesis).unwrap()
            }
            other => panic!("a scheduler never submits {other:?}"),
        }
    }

    fn apply(&mut self, mut deliveries: usize) {
        self.held.retain(|(proven, certified)| {
            let admission =
                (deliveries > 0).then(|| self.client.accept_delivery(proven, certified));
            deliveries -= usize::from(matches!(admission, Some(Ok(RangeStatus::Fresh(_)))));
            matches!(admission, None | Some(Ok(RangeStatus::Gap { .. })))
        });
    }

    fn result(&self, range: &Range<Sequence>) -> SubmitResult {
        let first = range.start.max(self.client.cursor());
        let mut runs = self.held.iter().map(|(proven, _)| proven.messages());
        let is_held = runs.any(|run| run.first() <= first && range.end <= run.end());
        if is_held || range.end <= first { SubmitResult::Redundant } else { SubmitResult::Accepted }
    }

    pub fn claim(&mut self, size: u64) -> ClaimResponse {
        let cursor = self.client.cursor().0;
        let starts = (cursor / CHUNK * CHUNK..size.min(cursor + WINDOW)).step_by(CHUNK as usize);
        let is_held =
            |start| self.held.iter().any(|(proven, _)| proven.messages().first().0 == start);
        let is_free = |start| self.claimed.get(&start).is_none_or(|at| *at + OVERDUE <= self.now);
        match (self.behaviour, starts.into_iter().find(|start| is_free(*start) && !is_held(*start)))
        {
            (DestinationBehaviour::Down, _) => ClaimResponse::Unanswered,
            (DestinationBehaviour::NeverAssigns, _) | (_, None) => ClaimResponse::Nothing,
            (DestinationBehaviour::Honest | DestinationBehaviour::Slow, Some(start)) => {
                self.claimed.entry(start).or_insert(self.now);
                ClaimResponse::Chunk(Sequence(start.max(cursor))..Sequence(size.min(start + CHUNK)))
            }
        }
    }

    fn play(&mut self, event: Event) {
        let answer = match event {
            Event::Arrives(_, Action::Bundle { deliveries, .. }) => {
                if self.behaviour != DestinationBehaviour::Down {
                    deliveries.into_iter().for_each(|it| self.take(Submission::Delivery(it)));
                }
                return;
            }
            Event::Arrives(_, Action::Submit(..))
                if self.behaviour == DestinationBehaviour::Down =>
            {
                return;
            }
            Event::Arrives(from, Action::Submit(_, submission)) => {
                let Submission::Delivery(delivery) = &*submission else {
                    return self.take(*submission);
                };
                let result =
                    Event::SubmitResult(from, delivery.range(), self.result(&delivery.range()));
                self.take(*submission);
                result
            }
            Event::SubmitResult(to, range, result) => {
                return self.schedulers[to].on_submit_result(LANE, &range, &result);
            }
            Event::Arrives(from, Action::Claim { size, .. }) => {
                Event::ClaimResponse(from, self.claim(size))
            }
            Event::Arrives(from, Action::Probe { end, .. }) => {
                let runs = self.held.iter().map(|(proven, _)| proven.messages().range());
                let extend = |next, run: Range<_>| if run.contains(&next) { run.end } else { next };
                let has_arrived = runs.fold(self.client.cursor(), extend) >= end;
                Event::ProbeResponse(
                    from,
                    has_arrived && self.behaviour != DestinationBehaviour::Down,
                )
            }
            Event::ProbeResponse(to, has_arrived) => {
                return self.schedulers[to].on_probe(self.now, LANE, has_arrived);
            }
            Event::Arrives(from, Action::Read(request)) => {
                self.reads += 1;
                let range = request.sequences.start.0..request.sequences.end.0;
                let batch = self.source.batch(LANE.destination, range, request.head.size);
                Event::Read(from, request, batch)
            }
            Event::Read(to, request, batch) => {
                return self.schedulers[to].on_read(self.now, request, Some(batch));
            }
            Event::ClaimResponse(to, claim) => {
                return self.schedulers[to].on_claim(self.now, LANE, claim);
            }
            Event::Time(time_ms) => {
                let schedulers = self.schedulers.iter_mut();
                return schedulers.for_each(|it| it.on_time(self.now, LANE.destination, time_ms));
            }
            Event::Inbound(inbound) => {
                let schedulers = self.schedulers.iter_mut();
                return schedulers.for_each(|it| it.on_inbound(LANE.destination, inbound));
            }
        };
        self.events.push((self.now + self.latency, answer));
    }

    fn report(&mut self) {
        if self.reports_time && self.now.subsec_millis() == 0 {
            self.events.push((self.now + self.latency, Event::Time(self.now.as_millis() as u64)));
        }
        let inbound = (self.behaviour != DestinationBehaviour::Down).then(|| InboundLane {
            source: LANE.source,
            settled: self.client.acknowledged(),
            cursor: self.client.cursor(),
            era: self.client.era(),
            epoch: self.client.epoch(),
            acknowledged: self.client.acknowledged(),
            frozen: self.client.is_frozen(),
            paused: self.paused,
            ..InboundLane::default()
        });
        if std::mem::replace(&mut self.reported, inbound) != inbound {
            self.events.extend(inbound.map(|it| (self.now + self.latency, Event::Inbound(it))));
        }
    }
}
