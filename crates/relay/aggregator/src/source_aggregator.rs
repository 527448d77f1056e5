//! Aggregates the votes on one source, with a [`VoteAggregator`] for each of its active committees.
//!
//! A vote counts only for the member whose identity sent it, and only in the source's newest known
//! era. This state machine has no I/O and no clock, so the service and the simulation both run it.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use tidewater_protocol::{
    Epoch, Genesis, Handover, Height, LedgerId, MAX_MEMBERS, VerifiedCertificate, VerifyingKey,
    Vote,
};

use crate::{AggregationOutcome, CommitteeHistory, VoteAggregator};

/// The state of aggregation for one source.
#[derive(Debug)]
pub struct SourceAggregator {
    genesis: Arc<Genesis>,
    committees: CommitteeHistory,
    aggregators: BTreeMap<Epoch, VoteAggregator>,
    /// Each sender's highest vote for a committee that is not known yet. The latest vote would not
    /// do, because anybody can ask a validator to sign an old checkpoint again.
    early: BTreeMap<VerifyingKey, Vote>,
    /// Certificates of handovers that the source may lack.
    handovers: BTreeMap<Epoch, VerifiedCertificate>,
    /// The current members that have voted as if the newest known epoch were over.
    hints: BTreeSet<VerifyingKey>,
}

impl SourceAggregator {
    /// Starts with only the genesis committee.
    pub fn new(genesis: &Arc<Genesis>, source: LedgerId) -> Self {
        let committees = CommitteeHistory::new(genesis.clone(), source);
        let (aggregators, early, handovers, hints) = Default::default();
        let genesis = genesis.clone();
        let mut new =
            Self { genesis, committees: committees.clone(), aggregators, early, handovers, hints };
        new.on_committees(committees);
        new
    }

    /// The source's known committees.
    pub fn committees(&self) -> &CommitteeHistory {
        &self.committees
    }

    /// Buffers a vote from the authenticated identity `from`, without verifying it.
    pub fn on_vote(&mut self, from: VerifyingKey, vote: Vote) {
        let checkpoint = &vote.checkpoint;
        // An early vote may be for a longer register. The frame's limit bounds its size.
        let lanes = checkpoint.ledgers().max(self.genesis.founding_ledgers());
        let has_valid_size = checkpoint.check_lane_count(lanes).is_ok();
        if !has_valid_size || checkpoint.era < self.committees.era() {
            return;
        }
        let (epoch, is_early) = (checkpoint.epoch, !self.committees.knows(checkpoint));
        let hints = is_early || epoch == self.committees.epoch() && checkpoint.next.is_some();
        // The sender may be connected only for another source, which is in another epoch.
        let is_member = || self.committees.current().members().iter().any(|it| it.identity == from);
        if hints && is_member() {
            self.hints.insert(from);
        }
        if is_early {
            let is_kept = match self.early.get(&from) {
                Some(held) => held.checkpoint.position() <= checkpoint.position(),
                None => self.early.len() < MAX_MEMBERS || is_member(),
            };
            if is_kept {
                self.early.insert(from, vote);
            }
        } else if let Some(aggregator) = self.aggregators.get_mut(&epoch) {
            // An invalid vote makes its signer a suspect, so only that signer may send it.
            let member = self.committees.committee(epoch).and_then(|it| it.member(vote.signer));
            if member.is_some_and(|member| member.identity == from) {
                aggregator.on_vote(vote.signer, vote);
            }
        }
    }

    /// Replaces the source's known committees with a newer reading.
    pub fn on_committees(&mut self, committees: CommitteeHistory) {
        let known = std::mem::replace(&mut self.committees, committees);
        let is_needed = |epoch: &Epoch| {
            let mut active_committees = self.committees.active_committees();
            self.committees.era() == known.era()
                && active_committees.any(|(of, it)| of == *epoch && known.committee(of) == Some(it))
        };
        self.aggregators.retain(|epoch, _| is_needed(epoch));
        self.handovers.retain(|epoch, _| is_needed(epoch));
        for (epoch, committee) in self.committees.active_committees() {
            let new =
                || VoteAggregator::new(&self.genesis, known.source(), epoch, committee.clone());
            self.aggregators.entry(epoch).or_insert_with(new);
        }
        let term = |it: &CommitteeHistory| (it.era(), it.epoch(), it.is_on_chain());
        if term(&self.committees) != term(&known) {
            self.hints.clear();
            for (from, vote) in std::mem::take(&mut self.early) {
                self.on_vote(from, vote);
            }
        }
    }

    /// The identities of the members whose votes have proved invalid since the last call.
    pub fn take_caught(&mut self) -> BTreeSet<VerifyingKey> {
        self.aggregators.values_mut().flat_map(VoteAggregator::take_caught).collect()
    }

    /// Whether BLS votes on a handover are arriving, or will soon.
    pub fn is_near_handover(&self) -> bool {
        self.expects_handover() || self.uncertified_handovers().next().is_some()
    }

    /// Sets aside the votes of `offenders`, and leaves the BLS votes of the `recent` ones unchecked.
    pub fn distrust(
        &mut self,
        offenders: &BTreeSet<VerifyingKey>,
        recent: &BTreeSet<VerifyingKey>,
    ) {
        for aggregator in self.aggregators.values_mut() {
            aggregator.distrust(offenders);
            aggregator.shun(recent);
        }
    }

    /// Builds and verifies the certificates that the buffered votes allow.
    pub fn poll(&mut self, now: Duration) -> Vec<AggregationOutcome> {
        let outcomes = Vec::from_iter(self.aggregators.values_mut().flat_map(|it| it.poll(now)));
        for outcome in &outcomes {
            if let AggregationOutcome::Certified(certified) = outcome
                && certified.checkpoint().next.is_some()
            {
                self.handovers.insert(certified.checkpoint().epoch, certified.clone());
            }
        }
        outcomes
    }

    /// The identities of the members whose votes at `height` are here.
    pub fn voters_at(&self, height: Height) -> BTreeSet<VerifyingKey> {
        self.aggregators
            .values()
            .flat_map(|it| it.voters_at(height))
            .map(|it| it.identity)
            .collect()
    }

    /// Whether the votes since the last poll call for another, or for a reading of the source's handovers.
    pub fn needs_poll(&self) -> bool {
        self.aggregators.values().any(VoteAggregator::needs_poll) || self.expects_handover()
    }

    /// When to poll again even if no vote arrives.
    pub fn deadline(&self) -> Option<Duration> {
        self.aggregators.values().filter_map(VoteAggregator::deadline).min()
    }

    /// Whether more validators than may be faulty have voted as if the newest known epoch were over.
    pub fn expects_handover(&self) -> bool {
        self.hints.len() > self.committees.current().faults() && self.committees.is_on_chain()
    }

    /// The heights of the handovers that the source awaits and that have no certificate yet.
    pub fn uncertified_handovers(&self) -> impl Iterator<Item = Height> {
        let headers = self.committees.awaited().map(|awaited| awaited.finality.header());
        headers.filter(|it| !self.handovers.contains_key(&it.epoch)).map(|header| header.height)
    }

    /// The handovers that the source awaits and that are certified for the committee that it names.
    pub fn certified_handovers(&self) -> Vec<Handover> {
        let complete = self.committees.awaited().filter_map(|awaited| {
            let certified = self.handovers.get(&awaited.finality.header().epoch)?;
            let (certificate, next) = (certified.certificate().clone(), &awaited.next);
            let current = self.committees.committee(certificate.checkpoint.epoch)?;
            (certificate.checkpoint.next == Some(next.digest()))
                .then(|| Handover::certified(certificate, current, next))
        });
        complete.collect()
    }
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::testing::{Testnet, vote};
    use tidewater_protocol::{Checkpoint, Digest};

    use super::*;

    #[test]
    fn members_that_another_ledgers_governors_invented_cannot_fill_it_or_hint_at_a_handover() {
        let net = Testnet::new(4, 2);
        let checkpoint = net.source(LedgerId(0)).cut().checkpoint();
        let early = vote(&Checkpoint { epoch: Epoch(1), ..checkpoint }, &net.genesis.committee, 0);
        let mut aggregator = SourceAggregator::new(&Arc::new(net.genesis.clone()), LedgerId(0));
        for number in 0..4096u32 {
            aggregator.on_vote(VerifyingKey(Digest::of(&number.to_be_bytes()).0), early.clone());
        }
        assert_eq!((aggregator.early.len(), aggregator.expects_handover()), (1024, false));

        for member in net.genesis.committee.members() {
            aggregator.on_vote(member.identity, early.clone());
        }
        assert_eq!((aggregator.early.len(), aggregator.expects_handover()), (1028, true));
    }
}
