//! Optimistic aggregation of one committee's votes on one source: combine first, and verify once.
//!
//! It certifies the highest checkpoint that a quorum has validly signed, in bounded memory,
//! whatever the other members send. It skips checkpoints that a higher certificate covers, unless
//! they show a fork. The caller must authenticate each vote's sender, because an invalid vote makes
//! that member a suspect.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use crate::timing::TIMERS;
use crate::vote_buffer::{CheckpointId, VoteBuffer};
use tidewater_protocol::{
    Certificate, CheckpointSignature, Committee, Epoch, Genesis, Height, LedgerId, NetworkId,
    ValidatorIndex, ValidatorInfo, VerifiedCertificate, VerifyingKey, Vote,
};

/// The most pairs of one validator's conflicting votes that wait for their check.
const MAX_DISPUTED: usize = 8;

/// A result of aggregation. Every signature in it has been verified.
#[derive(Clone, Debug)]
#[expect(clippy::large_enum_variant, reason = "outcomes are few, and are not stored")]
pub enum AggregationOutcome {
    /// A certificate higher than any before.
    Certified(VerifiedCertificate),
    /// Two certificates for one height.
    Fork(VerifiedCertificate, VerifiedCertificate),
    /// One validator's two conflicting votes. Each validator is reported at most once.
    Equivocation(Vote, Vote),
    /// Honest validators have voted, but not on the same height. The caller asks them all to sign
    /// the source's newest checkpoint.
    Stalled,
}

/// What the aggregator has learned about one validator.
#[derive(Clone, Debug, Default)]
struct ValidatorState {
    highest: Option<Height>,
    /// Whether it sent an invalid vote. A suspect's votes are used only when aggregation stalls
    /// without them.
    suspect: bool,
    /// Whether it was ever a suspect. Such validators are checked first when an aggregate is
    /// invalid.
    was_suspect: bool,
    /// Whether its BLS votes are not worth a pairing for now.
    is_shunned: bool,
    /// Pairs of its votes that conflict and are not yet verified, oldest first. They are copies, so its
    /// later votes cannot evict them.
    disputed: VecDeque<[Vote; 2]>,
    /// Until when no such pair is verified, because the last was invalid.
    paused_until: Option<Duration>,
    accused: bool,
}

impl ValidatorState {
    fn has_open_dispute(&self) -> bool {
        !self.disputed.is_empty() && self.paused_until.is_none()
    }
}

/// Collects the votes of one epoch of one source.
#[derive(Debug)]
pub struct VoteAggregator {
    network: NetworkId,
    ledgers: usize,
    source: LedgerId,
    epoch: Epoch,
    committee: Committee,
    validators: BTreeMap<ValidatorIndex, ValidatorState>,
    buffer: VoteBuffer,
    /// The checkpoints that have a quorum of votes, and have gained a vote since the last poll.
    with_quorum: BTreeSet<CheckpointId>,
    certified: Option<Height>,
    /// The members whose votes have proved invalid since the caller last asked.
    caught: BTreeSet<VerifyingKey>,
    forked: bool,
    /// How many members have voted above the newest certificate.
    ahead: usize,
    /// Whether a suspected equivocation waits for its check.
    has_dispute: bool,
    waiting_since: Option<Duration>,
}

impl VoteAggregator {
    /// An aggregator for the votes that `committee` casts on `source` during `epoch`.
    pub fn new(genesis: &Genesis, source: LedgerId, epoch: Epoch, committee: Committee) -> Self {
        Self {
            network: genesis.network,
            ledgers: genesis.lane_count(&committee),
            source,
            epoch,
            validators: committee
                .indices()
                .map(|signer| (signer, ValidatorState::default()))
                .collect(),
            buffer: VoteBuffer::new(genesis.lane_count(&committee)),
            committee,
            with_quorum: BTreeSet::new(),
            certified: None,
            caught: BTreeSet::new(),
            forked: false,
            ahead: 0,
            has_dispute: false,
            waiting_since: None,
        }
    }

    /// Buffers a vote from `from`, without verifying it. Call [`Self::poll`] afterwards.
    pub fn on_vote(&mut self, from: ValidatorIndex, vote: Vote) {
        let checkpoint = &vote.checkpoint;
        let belongs = vote.signer == from
            && (checkpoint.network, checkpoint.source) == (self.network, self.source)
            && (checkpoint.epoch, checkpoint.committee) == (self.epoch, self.committee.digest())
            && checkpoint.has_all_rows()
            && checkpoint.check_lane_count(self.ledgers).is_ok();
        let certified = self.height();
        let Some(state) = self.validators.get_mut(&from).filter(|_| belongs) else { return };
        let Some(id @ (height, _)) = self.buffer.insert(vote, certified) else { return };
        self.ahead += usize::from(state.highest <= certified && Some(height) > certified);
        state.highest = state.highest.max(Some(height));
        self.note_conflicts(from, id);
        // A quorum that a certificate covers can only show a fork.
        let is_of_use = || Some(height) > certified || self.buffer.at(height).nth(1).is_some();
        if self.buffer.size(id) >= self.committee.quorum() && is_of_use() {
            self.with_quorum.insert(id);
        }
    }

    /// Whether a poll before the [deadline](Self::deadline) would have any effect.
    pub fn needs_poll(&self) -> bool {
        let starts_timeout = self.waiting_since.is_none() && self.ahead > self.committee.faults();
        starts_timeout || self.has_dispute || !self.with_quorum.is_empty()
    }

    /// Builds and verifies the certificates that the buffered votes allow. Polling less often skips
    /// heights, and is cheaper.
    pub fn poll(&mut self, now: Duration) -> Vec<AggregationOutcome> {
        let mut outcomes = Vec::new();
        let overdue = self.certificate_deadline().is_some_and(|deadline| deadline <= now);
        if overdue {
            self.recheck_suspects();
        }
        let before = self.height();
        while let Some(id) = self.with_quorum.pop_last() {
            if Some(id.0) > self.height() {
                outcomes.extend(self.advance(id).map(AggregationOutcome::Certified));
            }
            outcomes.extend(self.fork_at(id.0));
        }
        outcomes.extend(self.check_one_equivocation(now));

        let advanced = self.height() > before;
        if overdue && !advanced {
            outcomes.push(AggregationOutcome::Stalled);
        }
        self.has_dispute = self.validators.values().any(ValidatorState::has_open_dispute);
        self.ahead = self.validators.values().filter(|state| state.highest > self.height()).count();
        let since = self.waiting_since.filter(|_| !advanced && !overdue).unwrap_or(now);
        self.waiting_since = (self.ahead > self.committee.faults()).then_some(since);
        outcomes
    }

    /// When to poll again even if no vote arrives.
    pub fn deadline(&self) -> Option<Duration> {
        let disputed = self.validators.values().filter(|state| !state.disputed.is_empty());
        disputed.filter_map(|state| state.paused_until).chain(self.certificate_deadline()).min()
    }

    fn certificate_deadline(&self) -> Option<Duration> {
        self.waiting_since.map(|since| since + TIMERS.certificate_timeout)
    }

    /// The height of the newest certificate.
    pub fn height(&self) -> Option<Height> {
        self.certified
    }

    /// The members whose votes are set aside because one was invalid.
    pub fn suspects(&self) -> impl Iterator<Item = ValidatorIndex> {
        self.validators.iter().filter(|(_, state)| state.suspect).map(|(signer, _)| *signer)
    }

    /// The identities of the members whose votes have proved invalid since the last call.
    pub fn take_caught(&mut self) -> BTreeSet<VerifyingKey> {
        std::mem::take(&mut self.caught)
    }

    /// Until the next call, checks no BLS vote of the suspects among `offenders`.
    pub fn shun(&mut self, offenders: &BTreeSet<VerifyingKey>) {
        for (state, member) in self.validators.values_mut().zip(self.committee.members()) {
            state.is_shunned = offenders.contains(&member.identity);
        }
    }

    /// Makes suspects of the members that have sent invalid votes elsewhere, unless they have been
    /// cleared here.
    pub fn distrust(&mut self, offenders: &BTreeSet<VerifyingKey>) {
        for (state, member) in self.validators.values_mut().zip(self.committee.members()) {
            if !state.was_suspect && offenders.contains(&member.identity) {
                (state.suspect, state.was_suspect) = (true, true);
            }
        }
    }

    /// The members whose buffered votes at `height` are not known to be invalid.
    pub fn voters_at(&self, height: Height) -> impl Iterator<Item = &ValidatorInfo> {
        let votes = self.buffer.at(height).flat_map(|id| self.buffer.votes(id));
        votes.filter_map(|vote| self.committee.member(vote.signer))
    }

    /// The number of buffered votes.
    pub fn held(&self) -> usize {
        self.buffer.len()
    }

    fn advance(&mut self, id: CheckpointId) -> Option<VerifiedCertificate> {
        let certified = self.certify(id)?;
        self.certified = Some(id.0);
        Some(certified)
    }

    /// Combines the votes first and verifies once. Only a failure costs a check for each vote.
    fn certify(&mut self, id: CheckpointId) -> Option<VerifiedCertificate> {
        let _span =
            tracing::debug_span!("aggregate", source = %self.source, height = %id.0).entered();
        loop {
            let trusted = |vote: &&Vote| !self.validators[&vote.signer].suspect;
            let votes = choose(self.buffer.votes(id).filter(trusted), self.committee.quorum())?;
            let checkpoint = votes.first()?.checkpoint.clone();
            let signatures = votes.iter().map(|vote| (vote.signer, &vote.signature));
            let certificate = Certificate::from_votes(checkpoint, &self.committee, signatures);
            if let Ok(certified) = certificate.and_then(|made| made.verify(&self.committee)) {
                tracing::debug!(signers = votes.len(), "certified");
                return Some(certified);
            }
            let (offenders, others): (Vec<_>, Vec<_>) = votes
                .iter()
                .map(|vote| vote.signer)
                .partition(|signer| self.validators[signer].was_suspect);
            if self.all_valid(id, offenders) && self.all_valid(id, others) {
                return None;
            }
        }
    }

    /// Verifies one vote, and marks its signer as a suspect or clears it.
    fn check_vote(&mut self, vote: &Vote) -> bool {
        let (signer, verified) = (vote.signer, vote.verify(&self.committee));
        let state = self.validators.entry(signer).or_default();
        state.suspect = verified.is_err();
        if let Err(error) = &verified {
            tracing::debug!(%signer, %error, "invalid vote");
            state.was_suspect = true;
            self.caught.extend(self.committee.member(signer).map(|it| it.identity));
        }
        verified.is_ok()
    }

    /// Verifies each of these signers' votes individually, and drops the invalid ones.
    fn all_valid(&mut self, id: CheckpointId, signers: Vec<ValidatorIndex>) -> bool {
        let mut all_valid = true;
        for signer in signers {
            let Some(vote) = self.buffer.vote(id, signer).cloned() else { continue };
            if !self.check_vote(&vote) {
                self.buffer.remove(id, signer);
                all_valid = false;
            }
        }
        all_valid
    }

    /// Verifies the suspects' votes, because a suspect may have been repaired and be needed for a
    /// quorum.
    fn recheck_suspects(&mut self) {
        let id = self.buffer.highest_with(self.committee.quorum());
        if let Some(id) = id.filter(|id| Some(id.0) > self.height()) {
            // A pairing is slow, so BLS votes are checked only if there are enough of their kind.
            let is_bls = |vote: &&Vote| vote.signature.bls().is_some();
            let needs_bls = self.buffer.votes(id).filter(is_bls).count() >= self.committee.quorum();
            let is_worth_it = |vote: &&Vote| needs_bls && !self.validators[&vote.signer].is_shunned;
            let useful = self.buffer.votes(id).filter(|it| !is_bls(it) || is_worth_it(it));
            let suspects = useful.map(|it| it.signer).filter(|it| self.validators[it].suspect);
            self.all_valid(id, suspects.collect());
            self.with_quorum.insert(id);
        }
    }

    fn fork_at(&mut self, height: Height) -> Option<AggregationOutcome> {
        let full = |id: &CheckpointId| self.buffer.size(*id) >= self.committee.quorum();
        let conflicting: Vec<_> = self.buffer.at(height).filter(full).collect();
        let (false, &[one, other, ..]) = (self.forked, conflicting.as_slice()) else { return None };
        let fork = AggregationOutcome::Fork(self.certify(one)?, self.certify(other)?);
        self.forked = true;
        Some(fork)
    }

    /// Queues each conflict between the vote of `signer` for `id` and its neighbours in height.
    fn note_conflicts(&mut self, signer: ValidatorIndex, id: CheckpointId) {
        let Some(state) = self.validators.get_mut(&signer).filter(|it| !it.accused) else { return };
        for pair in self.buffer.conflicts_of(id, signer) {
            if state.disputed.len() < MAX_DISPUTED && !state.disputed.contains(&pair) {
                state.disputed.push_back(pair);
            }
        }
        self.has_dispute |= state.has_open_dispute();
    }

    /// Verifies at most one suspected equivocation, so that these checks never delay certificates
    /// for long. A suspect's is verified too. Invalid pairs are rate-limited for each validator.
    fn check_one_equivocation(&mut self, now: Duration) -> Option<AggregationOutcome> {
        for state in self.validators.values_mut() {
            state.paused_until.take_if(|until| *until <= now);
        }
        let state = self.validators.values_mut().find(|it| it.has_open_dispute())?;
        let may_have_overflowed = state.disputed.len() == MAX_DISPUTED;
        let (is_suspect, pair) = (state.suspect, state.disputed.pop_front()?);
        let invalid = pair.iter().find(|vote| !self.check_vote(vote));
        let state = self.validators.entry(pair[0].signer).or_default();
        if let Some(vote @ Vote { checkpoint, signer, .. }) = invalid {
            state.paused_until = Some(now + TIMERS.dispute_pause * self.ledgers as u32);
            if may_have_overflowed {
                // It sends invalid pairs faster than they are checked. Votes that escape the check are
                // dropped, as if they had never been sent.
                state.disputed.clear();
                self.buffer.remove_all(*signer);
                return None;
            }
            state.disputed.retain(|other| !other.contains(vote));
            let id = (checkpoint.height, checkpoint.digest());
            // A valid vote may have taken its place since the pair was copied.
            if self.buffer.vote(id, *signer) == Some(vote) {
                self.buffer.remove(id, *signer);
            }
            // It may have stood between two valid votes that conflict.
            let above = self.buffer.neighbours(id, *signer)[1];
            above.into_iter().for_each(|above| self.note_conflicts(*signer, above));
            return None;
        }
        state.disputed.clear();
        (state.suspect, state.accused) = (is_suspect, true);
        let [one, other] = pair;
        Some(AggregationOutcome::Equivocation(one, other))
    }
}

/// The votes for a certificate, if a quorum are of one kind. Every verifier pays for each batch
/// vote, so it takes no more of them than a quorum, and prefers those that share a batch.
fn choose<'a>(votes: impl Iterator<Item = &'a Vote>, quorum: usize) -> Option<Vec<&'a Vote>> {
    let [mut bls, mut by_path]: [BTreeMap<_, Vec<_>>; 2] = Default::default();
    for vote in votes {
        match &vote.signature {
            CheckpointSignature::Bls(path, _) => bls.entry(path).or_default().push(vote),
            CheckpointSignature::Batch(path, _) => by_path.entry(path).or_default().push(vote),
        }
    }
    let mut groups = Vec::from_iter(by_path.into_values());
    groups.sort_by_key(|group| Reverse(group.len()));
    let batched = Vec::from_iter(groups.into_iter().flatten().take(quorum));
    bls.into_values().chain([batched]).find(|votes| votes.len() >= quorum)
}
