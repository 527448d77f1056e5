//! Runs one source's [`SourceAggregator`].
//!
//! Whatever it must ask of the source runs beside the votes, so a slow source delays no certificate.

use std::{sync::Arc, time::Duration};

use futures::StreamExt;
use tidewater_connector::Source;
use tidewater_protocol::Attestation;
use tokio::{
    sync::mpsc,
    task::JoinSet,
    time::{Instant, sleep_until, timeout},
};

use super::{
    Finding,
    links::{Arrival, Links},
    prosecutor::Prosecutor,
};
use crate::timing::TIMERS;
use crate::{Outcome, SharedChain, SourceAggregator};

pub(super) struct Desk {
    source: Arc<dyn Source>,
    links: Arc<Links>,
    prosecutor: Arc<Prosecutor>,
    found: mpsc::Sender<Finding>,
    errands: JoinSet<()>,
}

impl Desk {
    pub fn new(
        source: Arc<dyn Source>,
        links: Arc<Links>,
        prosecutor: Arc<Prosecutor>,
        found: mpsc::Sender<Finding>,
    ) -> Self {
        Self { source, links, prosecutor, found, errands: JoinSet::new() }
    }

    pub async fn run(mut self, chain: SharedChain, mut inbox: mpsc::Receiver<Arrival>) {
        let mut core = SourceAggregator::new(chain.get().genesis(), self.source.ledger());
        let start = Instant::now();
        let (mut arrivals, mut poll_at) = (Vec::new(), None);
        let (mut reading, mut read_at) = (JoinSet::new(), start - TIMERS.handover_poll);
        self.links.need(core.roster());
        loop {
            tokio::select! {
                1.. = inbox.recv_many(&mut arrivals, 256) => {
                    arrivals.drain(..).for_each(|(from, vote)| core.on_vote(from, vote));
                }
                () = sleep_until(poll_at.unwrap_or(start)), if poll_at.is_some() => {}
                () = sleep_until(read_at + reading_interval(&core)), if reading.is_empty() => {
                    let (source, roster) = (self.source.clone(), core.roster().clone());
                    let chain = chain.clone();
                    reading.spawn(async move { chain.read_roster(roster, &*source).await });
                    read_at = Instant::now();
                }
                Some(read) = reading.join_next() => if let Ok(Ok(roster)) = read {
                    core.on_roster(roster);
                    self.links.need(core.roster());
                    let source = self.source.ledger();
                    core.uncertified_handovers().for_each(|height| self.links.ask(source, height));
                    self.offer_handovers(&core).await;
                },
            }
            let now = Instant::now();
            self.act_on(core.poll(now - start), &core).await;
            poll_at = core.deadline().map(|deadline| start + deadline);
        }
    }

    async fn act_on(&mut self, outcomes: Vec<Outcome>, core: &SourceAggregator) {
        while self.errands.try_join_next().is_some() {}
        for outcome in outcomes {
            match outcome {
                Outcome::Certified(certified) => {
                    let is_handover = certified.checkpoint().next.is_some();
                    self.found.send(Finding::Certified(certified)).await.ok();
                    if is_handover {
                        self.offer_handovers(core).await;
                    }
                }
                Outcome::Fork(one, other) => self.accuse(core, (&one).into(), (&other).into()),
                Outcome::Equivocation(one, other) => self.accuse(core, one.into(), other.into()),
                Outcome::Stalled => self.line_up(),
            }
        }
    }

    async fn offer_handovers(&self, core: &SourceAggregator) {
        for handover in core.certified_handovers() {
            self.found.send(Finding::Handover(handover)).await.ok();
        }
    }

    /// The source names the height, since a height that votes suggest could be a liar's.
    fn line_up(&mut self) {
        let (source, links) = (self.source.clone(), self.links.clone());
        self.errands.spawn(async move {
            let mut checkpoints = source.checkpoints(false);
            let tip = timeout(4 * TIMERS.certificate_timeout, checkpoints.next()).await;
            if let Ok(Some(tip)) = tip {
                links.ask(source.ledger(), tip.finality.header().height);
            }
        });
    }

    fn accuse(&mut self, core: &SourceAggregator, one: Attestation, other: Attestation) {
        self.errands.spawn(self.prosecutor.clone().accuse(core.roster().clone(), one, other));
    }
}

/// How often to ask the source for handovers.
fn reading_interval(core: &SourceAggregator) -> Duration {
    if core.expects_handover() {
        TIMERS.hinted_handover_poll
    } else if core.roster().awaited().next().is_some() {
        2 * TIMERS.certificate_timeout
    } else {
        TIMERS.handover_poll
    }
}
