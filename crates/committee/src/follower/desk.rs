//! A follower's work on one source: a collector for each committee that still serves.
//!
//! Promises that a vote counts only for the seat whose identity sent it. Whatever it must ask of the
//! source runs as an errand beside the votes, so a slow source delays no certificate.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::StreamExt;
use tidewater_proof::{Attestation, Certified, Epoch, Genesis, Handover, VerifyingKey, Vote};
use tidewater_wire::Source;
use tokio::{
    sync::mpsc,
    task::JoinSet,
    time::{Instant, sleep_until, timeout},
};

use super::{
    BEAT, Finding, Pace,
    links::{Arrival, Links},
    prosecutor::Prosecutor,
};
use crate::{Collector, Outcome, PATIENCE, Roster, read_roster};

/// How often the source is asked for handovers when nothing hints at one.
const ROUTINE: Duration = Duration::from_secs(2);
/// How often while more validators hint at one than may lie.
const HINTED: Duration = Duration::from_millis(100);

pub(super) struct Desk {
    genesis: Arc<Genesis>,
    source: Arc<dyn Source>,
    links: Arc<Links>,
    prosecutor: Arc<Prosecutor>,
    found: mpsc::Sender<Finding>,
    roster: Roster,
    collectors: BTreeMap<Epoch, Collector>,
    /// Each sender's last vote for a committee that is not known yet.
    early: BTreeMap<VerifyingKey, Vote>,
    /// Certificates of handovers that the source may lack.
    handovers: BTreeMap<Epoch, Certified>,
    /// Who has voted as if the newest known epoch were over.
    hints: BTreeSet<VerifyingKey>,
    errands: JoinSet<()>,
}

impl Desk {
    pub fn new(
        genesis: &Arc<Genesis>,
        source: Arc<dyn Source>,
        links: Arc<Links>,
        prosecutor: Arc<Prosecutor>,
        found: mpsc::Sender<Finding>,
    ) -> Self {
        Self {
            roster: Roster::new(genesis.clone(), source.ledger()),
            genesis: genesis.clone(),
            source,
            links,
            prosecutor,
            found,
            collectors: BTreeMap::new(),
            early: BTreeMap::new(),
            handovers: BTreeMap::new(),
            hints: BTreeSet::new(),
            errands: JoinSet::new(),
        }
    }

    pub async fn run(mut self, mut inbox: mpsc::Receiver<Arrival>, pace: Pace) {
        let start = Instant::now();
        let pause = if pace == Pace::Paced { BEAT } else { Duration::ZERO };
        let (mut arrivals, mut polled_at, mut poll_at) = (Vec::new(), start, None);
        let (mut reading, mut read_at) = (JoinSet::new(), start - ROUTINE);
        self.on_roster(self.roster.clone()).await;
        loop {
            tokio::select! {
                1.. = inbox.recv_many(&mut arrivals, 256) => {
                    arrivals.drain(..).for_each(|(from, vote)| self.on_vote(from, vote));
                }
                () = sleep_until(poll_at.unwrap_or(start)), if poll_at.is_some() => {}
                () = sleep_until(read_at + self.reading_interval()), if reading.is_empty() => {
                    let (source, roster) = (self.source.clone(), self.roster.clone());
                    reading.spawn(async move { read_roster(roster, &*source).await });
                    read_at = Instant::now();
                }
                Some(read) = reading.join_next() => if let Ok(Ok(roster)) = read {
                    self.on_roster(roster).await;
                },
            }
            let now = Instant::now();
            if now < polled_at + pause {
                poll_at = Some(polled_at + pause);
                continue;
            }
            self.poll(now - start, pace).await;
            let deadline = self.collectors.values().filter_map(Collector::deadline).min();
            (polled_at, poll_at) = (now, deadline.map(|deadline| start + deadline));
        }
    }

    /// How often to ask the source for handovers.
    fn reading_interval(&self) -> Duration {
        if self.hints.len() > self.roster.sitting().faults() {
            HINTED
        } else if self.roster.awaited().next().is_some() {
            2 * PATIENCE
        } else {
            ROUTINE
        }
    }

    fn on_vote(&mut self, from: VerifyingKey, vote: Vote) {
        let (epoch, known) = (vote.checkpoint.epoch, self.roster.epoch());
        if vote.checkpoint.era < self.roster.era() {
            return;
        }
        let is_early = !self.roster.knows(&vote.checkpoint);
        if is_early || epoch == known && vote.checkpoint.next.is_some() {
            self.hints.insert(from);
        }
        if is_early {
            self.early.insert(from, vote);
        } else if let Some(collector) = self.collectors.get_mut(&epoch) {
            let member = self.roster.committee(epoch).and_then(|it| it.member(vote.seat));
            if member.is_some_and(|member| member.identity == from) {
                collector.on_vote(vote.seat, vote);
            }
        }
    }

    async fn on_roster(&mut self, roster: Roster) {
        let (source, known) = (self.source.ledger(), std::mem::replace(&mut self.roster, roster));
        if self.roster.era() != known.era() {
            self.collectors.clear();
            self.handovers.clear();
        }
        self.collectors = self.collectors.split_off(&self.roster.settled());
        self.handovers = self.handovers.split_off(&self.roster.settled());
        for (epoch, committee) in self.roster.serving() {
            let collector = || Collector::new(&self.genesis, source, epoch, committee.clone());
            self.collectors.entry(epoch).or_insert_with(collector);
        }
        self.links.need(&self.roster);
        if (self.roster.era(), self.roster.epoch()) > (known.era(), known.epoch()) {
            self.hints.clear();
            std::mem::take(&mut self.early)
                .into_iter()
                .for_each(|(from, it)| self.on_vote(from, it));
        }
        for header in self.roster.awaited().map(|awaited| awaited.finality.header()) {
            if !self.handovers.contains_key(&header.epoch) {
                self.links.ask(source, header.height);
            }
        }
        self.offer_handovers().await;
    }

    async fn poll(&mut self, now: Duration, pace: Pace) {
        while self.errands.try_join_next().is_some() {}
        let mut collectors = std::mem::take(&mut self.collectors);
        let poll = move || {
            let outcomes: Vec<_> = collectors.values_mut().flat_map(|it| it.poll(now)).collect();
            (collectors, outcomes)
        };
        let outcomes;
        (self.collectors, outcomes) = match pace {
            Pace::Live => poll(),
            // A paced follower shares a thread with a validator, whose votes must not wait for it.
            Pace::Paced => tokio::task::spawn_blocking(poll).await.unwrap_or_default(),
        };
        for outcome in outcomes {
            match outcome {
                Outcome::Certified(certified) => {
                    self.found.send(Finding::Certified(certified.clone())).await.ok();
                    if certified.checkpoint().next.is_some() {
                        self.handovers.insert(certified.checkpoint().epoch, certified);
                        self.offer_handovers().await;
                    }
                }
                Outcome::Fork(one, other) => self.accuse((&one).into(), (&other).into()),
                Outcome::Equivocation(one, other) => self.accuse(one.into(), other.into()),
                Outcome::Stalled => self.line_up(),
            }
        }
    }

    async fn offer_handovers(&self) {
        for awaited in self.roster.awaited() {
            let certified = self.handovers.get(&awaited.finality.header().epoch);
            let names_next = |it: &&Certified| it.checkpoint().next == Some(awaited.next.digest());
            if let Some(certified) = certified.filter(names_next) {
                let handover =
                    Handover::certified(certified.certificate().clone(), awaited.next.clone());
                self.found.send(Finding::Handover(handover)).await.ok();
            }
        }
    }

    /// The source names the height, since a height that votes suggest could be a liar's.
    fn line_up(&mut self) {
        let (source, links) = (self.source.clone(), self.links.clone());
        self.errands.spawn(async move {
            let mut checkpoints = source.checkpoints(false);
            let tip = timeout(4 * PATIENCE, checkpoints.next()).await;
            if let Ok(Some(tip)) = tip {
                links.ask(source.ledger(), tip.finality.header().height);
            }
        });
    }

    fn accuse(&mut self, one: Attestation, other: Attestation) {
        self.errands.spawn(self.prosecutor.clone().accuse(self.roster.clone(), one, other));
    }
}
