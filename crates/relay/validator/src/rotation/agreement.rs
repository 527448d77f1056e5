//! Single-shot Byzantine agreement on one of an epoch's approved proposals (protocol.md, section 6).
//!
//! It is two-phase voting with locks, as in Tendermint, in numbered attempts that advance by Bracha's
//! amplification of timeouts. Members exchange their whole state, a [`Report`], and not single
//! messages, so a lost or repeated report costs nothing but time.
//!
//! With at most f faulty members, at most one proposal is decided, whatever the timing. One is decided
//! once reports arrive within a bounded time. Both assume that [`State`] is on disk before a report leaves.
//!
//! An honest member may precommit to two proposals in two attempts, so precommit votes convict nobody.
//! A member that sees the decision therefore confirms it with one commit vote, as in "As easy as ABC"
//! (Civit et al., 2022). A quorum of those is the change, and two changes name more than f members.
//!
//! A member casts no prepare vote for a proposal whose approvals have expired, unless it has a prepare
//! certificate. Expiry only withholds votes, so no clock affects safety. An expired proposal is still kept
//! and passed on, until a full list needs its place: votes for it may have spoilt an attempt, and every member must know to time out.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use crate::timing::TIMERS;
use tidewater_aggregator::{MAX_PROPOSALS, PhaseVote, ProposalStatus, Report};
use tidewater_protocol::{
    ApprovedProposal, Committee, CommitteeChange, CompactSignature, Digest, Encode, Genesis,
    QuorumSignature, ValidatorIndex, VerifyError, VoteKey, canonical,
};

/// The two votes of an attempt, and the vote that confirms the decision.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Phase {
    /// The first vote. A quorum of these is a prepare certificate.
    Prepare,
    /// The second vote. A quorum of these is the decision.
    Precommit,
    /// The last vote, cast once in an epoch and always as of attempt 0. A quorum of these is the change.
    Commit,
}

impl Phase {
    /// Casts this phase's vote.
    pub fn sign(self, attempt: u32, proposal: Digest, key: &VoteKey) -> PhaseVote {
        PhaseVote {
            attempt,
            proposal,
            signature: key.sign(&self.digest(attempt, proposal)).compact(),
        }
    }

    fn digest(self, attempt: u32, proposal: Digest) -> Digest {
        match self {
            Self::Prepare => Digest::tagged("tidewater/prepare/1", &(proposal, attempt).to_bytes()),
            Self::Precommit => {
                Digest::tagged("tidewater/precommit/1", &(proposal, attempt).to_bytes())
            }
            Self::Commit => CommitteeChange::commit_digest(proposal, attempt),
        }
    }
}

/// The lock of a member whose record has proved to be an old copy. It may have been locked on anything,
/// and no prepare certificate is as high as this.
const FORGOTTEN_LOCK: Option<u32> = Some(u32::MAX);

/// What a member must remember across a restart.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct State {
    /// The proposals, in the order of `report.proposals`.
    pub proposals: Vec<ApprovedProposal>,
    pub report: Report,
    attempt: u32,
    /// The attempt of the member's latest precommit vote.
    lock: Option<u32>,
}

canonical!(struct State { proposals, report, attempt, lock });

/// A [`State`] as releases without a precommit vote stored it.
pub(super) type EarlierState =
    (Vec<ApprovedProposal>, (Vec<ProposalStatus>, u32, Option<PhaseVote>, Option<PhaseVote>), u32);

impl From<EarlierState> for State {
    /// The second vote gives the lock. That of attempt 0 has the bytes of a commit vote, so it is one.
    fn from((proposals, (held, wanted_attempt, prepare, second), attempt): EarlierState) -> Self {
        let commit = second.filter(|it| it.attempt == 0);
        let report = Report { proposals: held, wanted_attempt, prepare, precommit: None, commit };
        Self { proposals, report, attempt, lock: second.map(|it| it.attempt) }
    }
}

impl State {
    /// This state without the proposals that the member has not committed to, if it has committed.
    pub fn committed(&self) -> Option<Self> {
        let (digest, mut kept) = (self.report.commit?.proposal, self.clone());
        let held = kept.proposals.into_iter().zip(kept.report.proposals);
        (kept.proposals, kept.report.proposals) =
            held.filter(|(_, it)| it.digest == digest).unzip();
        Some(kept)
    }
}

/// The votes in `report`, with their phases.
fn votes_in(report: &Report) -> impl Iterator<Item = (Phase, PhaseVote)> + use<> {
    let phases = [Phase::Prepare, Phase::Precommit, Phase::Commit].into_iter();
    let votes = phases.zip([report.prepare, report.precommit, report.commit]);
    votes.filter_map(|(phase, vote)| Some((phase, vote?)))
}

/// One member's part in the agreement of one epoch.
#[derive(Debug)]
pub(super) struct Agreement {
    genesis: Arc<Genesis>,
    committee: Committee,
    signer: ValidatorIndex,
    state: State,
    /// When the current attempt began, or resumed after a restart.
    began: Option<Duration>,
    /// The indices of the proposals that could still get this member's vote at the last step.
    candidates: Vec<usize>,
    /// The Unix time of the last step, in milliseconds.
    now_ms: u64,
    /// Each member's latest vote of each phase. Signatures are checked together, once they are a quorum.
    votes: BTreeMap<(Phase, ValidatorIndex), PhaseVote>,
    /// The members that sent an invalid signature. Their reports are ignored.
    faulty: BTreeSet<ValidatorIndex>,
    wanted_attempts: BTreeMap<ValidatorIndex, u32>,
}

impl Agreement {
    pub fn new(
        genesis: Arc<Genesis>,
        committee: Committee,
        signer: ValidatorIndex,
        state: State,
    ) -> Self {
        let votes = votes_in(&state.report).map(|(phase, it)| ((phase, signer), it)).collect();
        Self {
            genesis,
            committee,
            signer,
            state,
            began: None,
            candidates: Vec::new(),
            now_ms: 0,
            votes,
            faulty: BTreeSet::new(),
            wanted_attempts: BTreeMap::new(),
        }
    }

    pub fn state(&self) -> &State {
        &self.state
    }

    /// Whether any proposal can still get its vote.
    pub fn is_deciding(&self) -> bool {
        !self.candidates.is_empty()
    }

    /// Takes a proposal for this epoch, or later approvals of one, if a quorum of operators gave them.
    pub fn on_proposal(&mut self, approved: ApprovedProposal) -> Result<(), VerifyError> {
        let (digest, expires_ms) =
            (approved.proposal.digest(self.genesis.network), approved.expires_ms);
        let position = self.position(digest);
        let is_full = self.state.proposals.len() >= MAX_PROPOSALS;
        let evicted = is_full.then(|| self.evictable()).flatten();
        let State { proposals, report, .. } = &mut self.state;
        match position {
            Some(index) if proposals[index].expires_ms < expires_ms => {
                approved.verify(&self.genesis, &self.committee)?;
                (report.proposals[index].expires_ms, proposals[index]) = (expires_ms, approved);
            }
            None if !is_full || evicted.is_some() => {
                approved.verify(&self.genesis, &self.committee)?;
                if let Some(index) = evicted {
                    proposals.remove(index);
                    report.proposals.remove(index);
                    self.candidates.iter_mut().filter(|it| **it > index).for_each(|it| *it -= 1);
                }
                report.proposals.push(ProposalStatus { digest, expires_ms, prepared: None });
                proposals.push(approved);
            }
            _ => {}
        }
        Ok(())
    }

    /// The proposal that a full list drops for a new one: the longest held of those that have expired,
    /// have no prepare certificate and lack this member's prepare vote. No lock rests on such a one, and
    /// peers offer it again if it gains a certificate.
    fn evictable(&self) -> Option<usize> {
        let Report { proposals, prepare, .. } = &self.state.report;
        proposals.iter().position(|it| {
            let has_vote = prepare.is_some_and(|vote| vote.proposal == it.digest);
            it.expires_ms <= self.now_ms && it.prepared.is_none() && !has_vote
        })
    }

    /// Takes another member's prepare certificate for a proposal, if it is higher than the known one.
    pub fn on_status(&mut self, status: ProposalStatus) -> Result<(), VerifyError> {
        if let (Some(index), Some((attempt, votes))) =
            (self.position(status.digest), status.prepared)
            && self.prepared_in(index) < Some(attempt)
        {
            votes.verify(&self.committee, &Phase::Prepare.digest(attempt, status.digest))?;
            if votes.signers.contains(self.signer) && !self.may_recall(attempt, status.digest) {
                tracing::error!(
                    "the other members hold a vote that this validator's KEY.rotation lacks, so that \
                     file is an old copy; taking no side in this change of committee"
                );
                self.state.lock = FORGOTTEN_LOCK;
            }
            self.state.report.proposals[index].prepared = Some((attempt, votes));
        }
        Ok(())
    }

    /// Whether the record has this prepare vote, or a later one.
    fn may_recall(&self, attempt: u32, proposal: Digest) -> bool {
        let newest = self.state.report.prepare;
        newest.is_some_and(|it| {
            it.attempt > attempt || (it.attempt, it.proposal) == (attempt, proposal)
        })
    }

    /// Takes in a report, which the connection proves to be from member `signer`.
    /// An error shows that this member is faulty.
    pub fn on_report(&mut self, signer: ValidatorIndex, report: Report) -> Result<(), VerifyError> {
        if self.faulty.contains(&signer) {
            return Err(VerifyError::BadSignature);
        }
        let wanted = self.wanted_attempts.entry(signer).or_default();
        *wanted = report.wanted_attempt.max(*wanted);
        let votes = votes_in(&report).filter(|(of, it)| *of != Phase::Commit || it.attempt == 0);
        report.proposals.into_iter().try_for_each(|status| self.on_status(status))?;
        for (phase, vote) in votes {
            if self.votes.get(&(phase, signer)).is_none_or(|known| known.attempt < vote.attempt) {
                self.votes.insert((phase, signer), vote);
            }
        }
        Ok(())
    }

    /// Casts whatever votes are due, and returns the change if there is one.
    pub fn advance(
        &mut self,
        now: Duration,
        now_ms: u64,
        key: &VoteKey,
    ) -> Option<CommitteeChange> {
        // Section 6: a proposal with a prepare certificate stays a candidate after its approvals
        // expire, because a member that is locked on it can vote for nothing else.
        let is_candidate = |&index: &usize| {
            let ApprovedProposal { proposal, expires_ms, .. } = &self.state.proposals[index];
            // protocol.md, rule 5.9: retired governors cannot have a rival revision endorsed.
            let continues_ring =
                proposal.revisions.iter().all(|it| self.genesis.ring.is_continued_by(it));
            (now_ms < *expires_ms && continues_ring) || self.prepared_in(index).is_some()
        };
        self.candidates = self.indices().filter(is_candidate).collect();
        self.now_ms = now_ms;
        if self.candidates.is_empty() {
            self.began = None;
            return None;
        }
        let elapsed = self.synchronize(now);
        let attempt = self.state.attempt;
        // Section 6, agreement rules 1 and 3: one prepare vote in an attempt, so an attempt has at
        // most one prepare certificate.
        if self.state.report.prepare.is_none_or(|it| it.attempt < attempt)
            && let Some(index) = self.choice(elapsed).filter(|&index| self.lock_allows(index))
        {
            self.state.report.prepare = Some(self.cast(Phase::Prepare, index, key));
        }
        if let Some((index, prepared)) = self.quorum_of(Phase::Prepare) {
            self.state.report.proposals[index].prepared = Some(prepared);
        }
        // Section 6, agreement rule 2: precommit only in the current attempt, so every later
        // prepare vote obeys the lock.
        if self.state.report.precommit.is_none_or(|it| it.attempt < attempt)
            && self.state.lock != FORGOTTEN_LOCK
            && let Some(index) =
                self.indices().find(|&index| self.prepared_in(index) == Some(attempt))
        {
            self.state.report.precommit = Some(self.cast(Phase::Precommit, index, key));
            self.state.lock = Some(attempt);
        }
        // Section 6, agreement rule 4: one commit vote, whatever is decided afterwards. The member
        // goes on voting in attempts, so that the others see a decision too.
        if self.state.report.commit.is_none()
            && let Some((index, _)) = self.quorum_of(Phase::Precommit)
        {
            self.state.report.commit = Some(self.cast(Phase::Commit, index, key));
        }
        let (index, (attempt, commits)) = self.quorum_of(Phase::Commit)?;
        Some(CommitteeChange {
            proposal: self.state.proposals[index].proposal.clone(),
            attempt,
            commits,
        })
    }

    /// Moves to the attempt that a quorum wants, and returns how long the current one has lasted.
    fn synchronize(&mut self, now: Duration) -> Duration {
        let began = *self.began.get_or_insert(now);
        // Section 6, agreement rule 5: only a competing proposal, expired or not, can split the
        // vote. Without one, a slow attempt is left to finish.
        let timed_out =
            self.state.proposals.len() > 1 && now.saturating_sub(began) >= self.duration();
        let own = self.state.attempt.saturating_add(timed_out.into());
        // Section 6, agreement rule 5: one of any f + 1 members is honest, so Byzantine members
        // alone move nobody.
        let joined = self.wanted_by(self.committee.faults() + 1);
        let wanted = &mut self.state.report.wanted_attempt;
        *wanted = own.max(joined).max(*wanted);
        self.wanted_attempts.insert(self.signer, *wanted);
        let agreed = self.wanted_by(self.committee.quorum());
        if agreed > self.state.attempt {
            (self.state.attempt, self.began) = (agreed, Some(now));
            return Duration::ZERO;
        }
        now.saturating_sub(began)
    }

    /// The highest attempt that so many members want.
    fn wanted_by(&self, members: usize) -> u32 {
        let mut wanted = Vec::from_iter(self.wanted_attempts.values().copied());
        wanted.sort_unstable();
        wanted.into_iter().nth_back(members - 1).unwrap_or(0)
    }

    fn duration(&self) -> Duration {
        TIMERS.first_attempt + TIMERS.attempt_growth * self.state.attempt
    }

    /// The proposal to prepare in this attempt, once that is known.
    fn choice(&self, elapsed: Duration) -> Option<usize> {
        let attempt = self.state.attempt;
        let leader = ValidatorIndex((attempt as usize % self.committee.len()) as u16);
        if let [only] = self.candidates[..] {
            // A single candidate needs no leader.
            Some(only)
        } else if leader == self.signer {
            // The leader first waits to learn every honest member's lock, so that its choice is
            // acceptable to all.
            let highest =
                self.candidates.iter().copied().max_by_key(|&index| self.prepared_in(index));
            highest.filter(|_| elapsed >= self.duration() / 4)
        } else {
            let vote = self.votes.get(&(Phase::Prepare, leader));
            let chosen = self.position(vote.filter(|it| it.attempt == attempt)?.proposal);
            chosen.filter(|index| self.candidates.contains(index))
        }
    }

    /// Section 6, agreement rule 3: a locked member prepares only a proposal with a prepare
    /// certificate at least as high as its lock.
    fn lock_allows(&self, index: usize) -> bool {
        self.prepared_in(index) >= self.state.lock
    }

    fn cast(&mut self, phase: Phase, index: usize, key: &VoteKey) -> PhaseVote {
        let attempt = if phase == Phase::Commit { 0 } else { self.state.attempt };
        let vote = phase.sign(attempt, self.state.report.proposals[index].digest, key);
        self.votes.insert((phase, self.signer), vote);
        vote
    }

    /// The proposal for which a quorum's latest votes of `phase` were cast in one attempt, and their sum.
    /// A prepare certificate that is no higher than the known one is left out.
    fn quorum_of(&mut self, phase: Phase) -> Option<(usize, (u32, QuorumSignature))> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for ((_, signer), vote) in self.votes.iter().filter(|((of, _), _)| *of == phase) {
            groups
                .entry((vote.attempt, vote.proposal))
                .or_default()
                .push((*signer, vote.signature));
        }
        let ((attempt, proposal), votes) =
            groups.into_iter().find(|(_, votes)| votes.len() >= self.committee.quorum())?;
        let index = self.position(proposal)?;
        if phase == Phase::Prepare && self.prepared_in(index) >= Some(attempt) {
            return None;
        }
        let digest = phase.digest(attempt, proposal);
        let sum = self.sum(&digest, &votes).or_else(|| {
            let is_valid = |(signer, signature): &(ValidatorIndex, CompactSignature)| {
                signature
                    .expand()
                    .and_then(|it| self.committee.verify(&digest, [*signer], &it))
                    .is_ok()
            };
            let (valid, invalid): (Vec<_>, Vec<_>) = votes.into_iter().partition(is_valid);
            self.faulty.extend(invalid.into_iter().map(|(signer, _)| signer));
            self.votes.retain(|(_, signer), _| !self.faulty.contains(signer));
            self.sum(&digest, &valid)
        });
        Some((index, (attempt, sum?)))
    }

    /// The sum of `votes`, if it is a quorum's valid signature over `digest`.
    fn sum(
        &self,
        digest: &Digest,
        votes: &[(ValidatorIndex, CompactSignature)],
    ) -> Option<QuorumSignature> {
        let votes = votes.iter().map(|(signer, it)| Some((*signer, it.expand().ok()?)));
        let votes = votes.collect::<Option<Vec<_>>>()?;
        let sum = QuorumSignature::aggregate(
            &self.committee,
            votes.iter().map(|(signer, it)| (*signer, it)),
        );
        sum.ok().filter(|sum| sum.verify(&self.committee, digest).is_ok())
    }

    fn indices(&self) -> std::ops::Range<usize> {
        0..self.state.proposals.len()
    }

    fn position(&self, proposal: Digest) -> Option<usize> {
        self.state.report.proposals.iter().position(|it| it.digest == proposal)
    }

    fn prepared_in(&self, index: usize) -> Option<u32> {
        self.state.report.proposals[index].prepared.as_ref().map(|(attempt, _)| *attempt)
    }
}
