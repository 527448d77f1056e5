//! A relayer's collectors for one source: one for each committee that still serves.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_committee::{Collector, Outcome, Roster};
use tidewater_proof::{Certified, Epoch, Genesis, Handover, Vote};

pub struct Desk {
    pub roster: Roster,
    collectors: BTreeMap<Epoch, Collector>,
    /// Certificates of handovers that the source may lack.
    handovers: BTreeMap<Epoch, Certified>,
}

impl Desk {
    pub fn new(genesis: &Genesis, roster: Roster) -> Self {
        let (collectors, handovers) = Default::default();
        let mut desk = Self { roster: roster.clone(), collectors, handovers };
        desk.on_roster(genesis, roster);
        desk
    }

    pub fn on_roster(&mut self, genesis: &Genesis, roster: Roster) {
        self.collectors = self.collectors.split_off(&roster.settled());
        for (epoch, committee) in roster.serving() {
            let collector = || Collector::new(genesis, roster.source(), epoch, committee.clone());
            self.collectors.entry(epoch).or_insert_with(collector);
        }
        self.roster = roster;
    }

    /// A vote counts only for the seat of the validator whose `number` it came under.
    pub fn on_vote(&mut self, number: u16, vote: &Vote) {
        let epoch = vote.checkpoint.epoch;
        let member = self.roster.committee(epoch).and_then(|it| it.member(vote.seat));
        if member.is_some_and(|member| member.name == format!("validator/{number}"))
            && let Some(collector) = self.collectors.get_mut(&epoch)
        {
            collector.on_vote(vote.seat, vote.clone());
        }
    }

    pub fn poll(&mut self, now: Duration) -> Vec<Outcome> {
        let outcomes = Vec::from_iter(self.collectors.values_mut().flat_map(|it| it.poll(now)));
        for outcome in &outcomes {
            if let Outcome::Certified(certified) = outcome
                && certified.checkpoint().next.is_some()
            {
                self.handovers.insert(certified.checkpoint().epoch, certified.clone());
            }
        }
        outcomes
    }

    /// Each handover that the source awaits: complete, or else its height.
    pub fn awaited(&self) -> Vec<Result<Handover, tidewater_proof::Height>> {
        let complete = |awaited: &tidewater_wire::AwaitedHandover| {
            let header = awaited.finality.header();
            let certified = self.handovers.get(&header.epoch).ok_or(header.height)?;
            Ok(Handover::certified(certified.certificate().clone(), awaited.next.clone()))
        };
        self.roster.awaited().map(complete).collect()
    }
}
