//! The agreement on the next committee, with two competing proposals, crashes, lost reports and f
//! Byzantine members.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use tidewater_aggregator::*;
use tidewater_protocol::*;
use tidewater_validator::*;

use crate::fixtures::*;

const STEP: Duration = Duration::from_millis(500);
const PHASES: [Phase; 3] = [Phase::Prepare, Phase::Precommit, Phase::Commit];

/// SplitMix64.
struct Rng(u64);

impl Rng {
    fn below(&mut self, bound: u64) -> u64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let mixed = (self.0 ^ self.0 >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let mixed = (mixed ^ mixed >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        (mixed ^ mixed >> 31) % bound
    }

    fn percent(&mut self, chance: u64) -> bool {
        self.below(100) < chance
    }
}

struct Honest {
    key: VoteKey,
    core: Rotation,
    disk: Option<Bytes>,
    synced: Arc<DurableRotation>,
}

impl Honest {
    fn start(genesis: &Arc<Genesis>, number: u16, disk: Option<Bytes>) -> Self {
        let key = vote_key(number);
        let mut core = Rotation::open(genesis, key.public_key(), disk.clone()).unwrap();
        Self { synced: core.sync(|_| unreachable!()).unwrap(), key, core, disk }
    }

    fn step(&mut self, now: Duration) {
        self.core.advance(now, now.as_millis() as u64, &self.key);
        let store = |state: &[u8]| {
            self.disk = Some(state.to_vec().into());
            Ok(())
        };
        self.synced = self.core.sync(store).unwrap();
    }

    fn decision(&self) -> Option<&Proposal> {
        self.synced.chain().change(Epoch(0)).map(|change| &change.proposal)
    }
}

type Ballots = BTreeMap<(Phase, u32, Digest), BTreeMap<ValidatorIndex, PhaseVote>>;

/// The Byzantine members: the first f, which lead the first f attempts. They see every honest vote,
/// and equivocate.
struct ByzantineMembers {
    committee: Committee,
    rivals: [Digest; 2],
    seen: Ballots,
    signed: BTreeMap<(Phase, u32, Digest, u16), PhaseVote>,
}

impl ByzantineMembers {
    fn signers(&self) -> std::ops::Range<u16> {
        0..self.committee.faults() as u16
    }

    fn sign(&mut self, phase: Phase, attempt: u32, proposal: Digest, signer: u16) -> PhaseVote {
        let sign = || phase.sign(attempt, proposal, &vote_key(signer));
        *self.signed.entry((phase, attempt, proposal, signer)).or_insert_with(sign)
    }

    /// The attempts and proposals for which their votes would complete a quorum.
    fn within_reach(&self, phase: Phase) -> impl Iterator<Item = (u32, Digest)> {
        let needed = self.committee.quorum() - self.committee.faults();
        let reached =
            self.seen.iter().filter(move |((of, ..), by)| *of == phase && by.len() >= needed);
        reached.map(|(&(_, attempt, proposal), _)| (attempt, proposal))
    }

    /// The highest prepare certificate for `proposal` that they can make.
    fn certificate(&mut self, proposal: Digest) -> Option<Prepared> {
        let (attempt, _) =
            self.within_reach(Phase::Prepare).filter(|it| it.1 == proposal).last()?;
        let mut votes = self.seen[&(Phase::Prepare, attempt, proposal)].clone();
        votes.extend(
            self.signers()
                .map(|it| (ValidatorIndex(it), self.sign(Phase::Prepare, attempt, proposal, it))),
        );
        let votes = Vec::from_iter(
            votes.iter().map(|(signer, it)| (*signer, it.signature.expand().unwrap())),
        );
        let sum = QuorumSignature::aggregate(
            &self.committee,
            votes.iter().map(|(signer, it)| (*signer, it)),
        );
        Some((attempt, sum.unwrap()))
    }

    fn deceive(&mut self, victim: &mut Honest, attempt: u32, rng: &mut Rng) {
        let proposal = self.rivals[rng.below(2) as usize];
        let certificate = rng.percent(30).then(|| self.certificate(proposal)).flatten();
        let (commits, wanted_attempt) = (rng.percent(3), attempt + rng.below(3) as u32);
        for signer in self.signers() {
            let report = Report {
                proposals: vec![ProposalStatus {
                    digest: proposal,
                    expires_ms: u64::MAX,
                    prepared: certificate.clone(),
                }],
                wanted_attempt,
                prepare: Some(self.sign(Phase::Prepare, attempt, proposal, signer)),
                precommit: commits.then(|| self.sign(Phase::Precommit, attempt, proposal, signer)),
                commit: commits.then(|| self.sign(Phase::Commit, 0, proposal, signer)),
            };
            let reply = Reply::Undecided(Epoch(0), self.committee.digest(), report);
            victim
                .core
                .on_reply(&self.committee.members()[usize::from(signer)].key, reply)
                .unwrap();
        }
    }
}

fn rivals(genesis: &Genesis) -> [ApprovedProposal; 2] {
    let (current, size) = (&genesis.committee, genesis.committee.len() as u16);
    [1, 2].map(|shift| {
        let proposal = testing::proposal(Epoch(0), current, &committee(shift..size + shift));
        testing::approve(genesis.network, proposal, current)
    })
}

/// Runs `faulty_steps` steps with lost reports, crashes and equivocation. After that reports arrive, and
/// the Byzantine members go on or fall silent.
fn play(genesis: &Arc<Genesis>, rivals: &[ApprovedProposal; 2], seed: u64, faulty_steps: u32) {
    let (current, rng) = (&genesis.committee, &mut Rng(seed));
    let digests = rivals.each_ref().map(|it| it.proposal.digest(genesis.network));
    let mut byzantine = ByzantineMembers {
        committee: current.clone(),
        rivals: digests,
        seen: Ballots::new(),
        signed: BTreeMap::new(),
    };
    let numbers = Vec::from_iter(byzantine.signers().end..current.len() as u16);
    let mut members = Vec::from_iter(numbers.iter().map(|&it| Honest::start(genesis, it, None)));
    for (index, member) in members.iter_mut().enumerate() {
        member.core.on_offer(Offer::Proposal(rivals[index % 2].clone())).unwrap();
        member.step(Duration::ZERO);
    }
    let (arrives, keep_lying) = (10 + rng.below(40), seed % 2 == 1);
    for step in 1..faulty_steps + 400 {
        let (now, is_stormy) = (STEP * step, step < faulty_steps);
        for (index, &number) in numbers.iter().enumerate() {
            for peer in (0..members.len()).filter(|&peer| peer != index) {
                let reply = members[peer].synced.reply(Epoch(0), current.digest());
                let hides_decision = matches!(reply, Reply::Decided(_)) || !rng.percent(arrives);
                if members[index].synced.is_deciding() && !(is_stormy && hides_decision) {
                    let offer = members[index].synced.request(Some(&reply)).offer;
                    offer.into_iter().for_each(|it| members[peer].core.on_offer(it).unwrap());
                    let from = current.members()[usize::from(numbers[peer])].key;
                    members[index].core.on_reply(&from, reply).unwrap();
                }
            }
            let member = &mut members[index];
            if let Reply::Undecided(.., report) = member.synced.reply(Epoch(0), current.digest())
                && (is_stormy || keep_lying)
            {
                byzantine.deceive(member, report.wanted_attempt, rng);
            }
            if is_stormy && rng.percent(5) {
                // The member crashes after it has cast votes and before they are on disk.
                member.core.advance(now, 0, &member.key);
                *member = Honest::start(genesis, number, member.disk.clone());
            }
            member.step(now);
            let Reply::Undecided(.., report) = member.synced.reply(Epoch(0), current.digest())
            else {
                continue;
            };
            let votes = [report.prepare, report.precommit, report.commit];
            for (phase, vote) in PHASES.into_iter().zip(votes) {
                let Some(it) = vote else { continue };
                byzantine
                    .seen
                    .entry((phase, it.attempt, it.proposal))
                    .or_default()
                    .insert(ValidatorIndex(number), it);
            }
        }
        // No other proposal may be decidable either, even with the Byzantine members' votes.
        let decided =
            members.iter().filter_map(Honest::decision).map(|it| it.digest(genesis.network));
        let decidable = PHASES[1..].iter().flat_map(|it| byzantine.within_reach(*it));
        let decidable = decidable.map(|(_, proposal)| proposal);
        assert!(
            BTreeSet::from_iter(decided.chain(decidable)).len() <= 1,
            "seed {seed} decides twice"
        );
        if members.iter().all(|member| member.decision().is_some()) {
            return;
        }
    }
    panic!("seed {seed} deadlocks");
}

fn play_seeds(validators: u16, seeds: std::ops::Range<u64>, faulty_steps: u32) {
    let genesis = genesis(validators);
    let rivals = rivals(&genesis);
    seeds.for_each(|seed| play(&genesis, &rivals, seed, faulty_steps));
}

#[test]
fn four_with_a_byzantine_member_decide_on_exactly_one_of_two_proposals() {
    play_seeds(4, 0..150, 60);
}

#[test]
fn seven_with_two_byzantine_members_decide_on_exactly_one_of_two_proposals() {
    play_seeds(7, 0..30, 60);
}

#[test]
fn forty_with_thirteen_byzantine_members_decide_on_exactly_one_of_two_proposals() {
    play_seeds(40, 0..2, 12);
}

#[test]
fn an_even_split_is_resolved_though_the_first_thirteen_leaders_are_silent() {
    play_seeds(40, 0..1, 0);
}

/// `approved`, with approvals that expire at another time.
fn expiring(genesis: &Genesis, approved: &ApprovedProposal, expires_ms: u64) -> ApprovedProposal {
    let proposal = approved.proposal.clone();
    testing::approve_until(expires_ms, genesis.network, proposal, &genesis.committee)
}

/// A lock on the expired proposal must not keep anybody from deciding.
#[test]
fn exactly_one_proposal_is_decided_though_the_other_expires_at_any_moment() {
    let genesis = genesis(4);
    let [first, second] = rivals(&genesis);
    for seed in 0..120 {
        play(&genesis, &[expiring(&genesis, &first, 250 * seed), second.clone()], seed, 60);
    }
}

/// Members 1 to 3 of four, all of whom are needed. The first holds `approved`.
fn bare_quorum(genesis: &Arc<Genesis>, approved: &ApprovedProposal) -> [Honest; 3] {
    let mut members = [1, 2, 3].map(|number| Honest::start(genesis, number, None));
    members[0].core.on_offer(Offer::Proposal(approved.clone())).unwrap();
    members
}

/// Lets `members` poll each other during these steps.
fn confer(members: &mut [Honest], steps: std::ops::Range<u32>) {
    for step in steps {
        for index in 0..members.len() {
            members[index].step(STEP * step);
            let synced = members[index].synced.clone();
            for peer in (0..members.len()).filter(|&peer| peer != index && synced.is_deciding()) {
                let Request { epoch, committee, .. } = synced.request(None);
                let (from, reply) =
                    (members[peer].key.public_key(), members[peer].synced.reply(epoch, committee));
                let offer = synced.request(Some(&reply)).offer;
                offer.into_iter().for_each(|it| members[peer].core.on_offer(it).unwrap());
                members[index].core.on_reply(&from, reply).unwrap();
            }
        }
    }
}

#[test]
fn an_expired_proposal_is_not_decided_and_blocks_neither_another_nor_its_own_renewal() {
    let genesis = genesis(4);
    let [abandoned, rival] = rivals(&genesis);
    for next in [&rival, &abandoned] {
        let mut members = bare_quorum(&genesis, &expiring(&genesis, &abandoned, 5000));
        // Two members spend their prepare vote of attempt 0 on it while the third is away.
        confer(&mut members[..2], 0..10);
        members[2].core.on_offer(Offer::Proposal(expiring(&genesis, &abandoned, 5000))).unwrap();
        confer(&mut members, 10..100);
        assert!(members.iter().all(|it| it.decision().is_none() && !it.synced.is_deciding()));

        members[2].core.on_offer(Offer::Proposal(next.clone())).unwrap();
        confer(&mut members, 100..200);
        assert!(members.iter().all(|it| it.decision() == Some(&next.proposal)));
    }
}

#[test]
fn a_proposal_with_a_prepare_certificate_never_expires() {
    let genesis = genesis(4);
    let ([approved, _], current) = (rivals(&genesis), &genesis.committee);
    let digest = approved.proposal.digest(genesis.network);
    let mut members = bare_quorum(&genesis, &expiring(&genesis, &approved, 5000));
    // Only the first member hears the Byzantine member's vote, and locks. The third has heard nothing at all.
    let prepare = Some(Phase::Prepare.sign(0, digest, &vote_key(0)));
    let reply =
        Reply::Undecided(Epoch(0), current.digest(), Report { prepare, ..Report::default() });
    members[0].core.on_reply(&current.members()[0].key, reply).unwrap();
    confer(&mut members[..2], 0..3);
    assert!(members[0].decision().is_none());

    confer(&mut members, 1000..1020);
    assert!(members.iter().all(|it| it.decision() == Some(&approved.proposal)));
}

#[test]
fn a_member_takes_no_proposal_that_too_few_approved_or_that_is_too_small() {
    let genesis = genesis(4);
    let (mut member, [mut forged, other]) = (Honest::start(&genesis, 1, None), rivals(&genesis));
    forged.approvals = other.approvals;
    let small = testing::proposal(Epoch(0), &genesis.committee, &committee(0..1));
    for offer in [forged, testing::approve(genesis.network, small, &genesis.committee)] {
        assert!(member.core.on_offer(Offer::Proposal(offer)).is_err());
    }
    member.step(Duration::from_secs(60));
    assert!(!member.synced.is_deciding() && member.disk.is_none());
}

#[test]
fn the_deadline_for_erasure_runs_from_the_decision_and_across_restarts() {
    let genesis = genesis(4);
    let [dropping, _] = rivals(&genesis);
    let change = testing::decide(genesis.network, dropping.proposal, &genesis.committee);
    let deadline_ms = 5000 + genesis.handover_deadline_ms;
    for (number, is_dropped) in [(0, true), (1, false), (9, false)] {
        let mut member = Honest::start(&genesis, number, None);
        member.core.on_offer(Offer::Change(change.clone())).unwrap();
        member.step(Duration::from_secs(5));
        let mut member = Honest::start(&genesis, number, member.disk);
        member.step(Duration::from_secs(500));
        let is_past = [deadline_ms - 1, deadline_ms].map(|now| member.synced.is_past_deadline(now));
        assert_eq!(is_past, [false, is_dropped]);
    }
}

#[test]
fn a_byzantine_members_invalid_signature_spoils_no_quorum() {
    let genesis = genesis(4);
    let ([proposal, _], current) = (rivals(&genesis), &genesis.committee);
    let digest = proposal.proposal.digest(genesis.network);
    let mut member = Honest::start(&genesis, 3, None);
    member.core.on_offer(Offer::Proposal(proposal)).unwrap();
    for (signer, key) in [(0, 9), (1, 1), (2, 2)] {
        assert!(member.decision().is_none());
        let [prepare, precommit, commit] =
            PHASES.map(|it| Some(it.sign(0, digest, &vote_key(key))));
        let reply = Reply::Undecided(
            Epoch(0),
            current.digest(),
            Report { prepare, precommit, commit, ..Report::default() },
        );
        member.core.on_reply(&current.members()[signer].key, reply).unwrap();
        member.step(Duration::ZERO);
    }
    assert!(member.decision().is_some());
}

/// Members 0 to 2 of four, a Byzantine quorum, show `member` that `approved` is decided in
/// `attempt`, and withhold their commit votes. Returns the member's report.
fn show_decision(member: &mut Honest, approved: &ApprovedProposal, attempt: u32) -> Report {
    let genesis = member.synced.chain().genesis().clone();
    let (digest, current) = (approved.proposal.digest(genesis.network), genesis.committee.digest());
    member.core.on_offer(Offer::Proposal(approved.clone())).unwrap();
    for key in (0..3).map(vote_key) {
        let [prepare, precommit, _] = PHASES.map(|it| Some(it.sign(attempt, digest, &key)));
        let report = Report { wanted_attempt: attempt, prepare, precommit, ..Report::default() };
        let reply = Reply::Undecided(Epoch(0), current, report);
        member.core.on_reply(&key.public_key(), reply).unwrap();
    }
    member.step(Duration::ZERO);
    let Reply::Undecided(.., report) = member.synced.reply(Epoch(0), current) else {
        panic!("precommit votes made a change")
    };
    report
}

#[test]
fn no_byzantine_quorum_restart_or_trust_anchor_makes_a_member_commit_to_two_proposals() {
    let genesis = genesis(4);
    let ([first, second], mut member) = (rivals(&genesis), Honest::start(&genesis, 3, None));
    let commit = show_decision(&mut member, &first, 1).commit;
    let signed = Phase::Commit.sign(0, first.proposal.digest(genesis.network), &member.key);
    assert_eq!(commit, Some(signed));
    assert_eq!(show_decision(&mut member, &second, 2).commit, commit);

    let genesis_anchor = TrustAnchor::of(&genesis);
    member.core.adopt(&TrustAnchor { epoch: Epoch(5), ..genesis_anchor.clone() });
    member.step(Duration::ZERO);
    let mut member = Honest::start(&genesis, 3, member.disk);
    member.core.adopt(&genesis_anchor);
    assert_eq!(show_decision(&mut member, &second, 3).commit, commit);
}

#[test]
fn a_record_from_before_precommit_votes_keeps_its_lock() {
    let genesis = genesis(4);
    let ([locked, other], key) = (rivals(&genesis), vote_key(3));
    let status = |it: &ApprovedProposal| ProposalStatus {
        digest: it.proposal.digest(genesis.network),
        expires_ms: it.expires_ms,
        prepared: None,
    };
    let prepares = |second_vote: Option<PhaseVote>| {
        let report = (vec![status(&other)], 1u32, None::<PhaseVote>, second_vote);
        let (state, changes) = ((vec![other.clone()], report, 1u32), <Admission>::NONE);
        let record = (key.public_key(), TrustAnchor::of(&genesis), changes, state, None::<u64>);
        let mut member = Honest::start(&genesis, 3, Some(record.to_bytes()));
        member.step(Duration::ZERO);
        let reply = member.synced.reply(Epoch(0), genesis.committee.digest());
        let Reply::Undecided(.., report) = reply else { panic!("nothing was decided") };
        assert_eq!(report.commit, second_vote, "a second vote of attempt 0 is a commit vote");
        report.prepare.is_some()
    };
    assert!(prepares(None));
    assert!(!prepares(Some(Phase::Commit.sign(0, status(&locked).digest, &key))));
}

#[test]
fn a_change_is_completed_again_after_a_trust_anchor_leads_back_to_its_epoch() {
    let genesis = genesis(4);
    let ([decided, _], genesis_anchor) = (rivals(&genesis), TrustAnchor::of(&genesis));
    let mut members = bare_quorum(&genesis, &expiring(&genesis, &decided, 20_000));
    confer(&mut members, 0..20);
    assert!(members.iter().all(|it| it.decision().is_some()));
    for member in &mut members {
        member.core.adopt(&TrustAnchor { epoch: Epoch(5), ..genesis_anchor.clone() });
        member.core.adopt(&genesis_anchor);
    }
    confer(&mut members, 100..120);
    assert!(members.iter().all(|it| it.decision() == Some(&decided.proposal)));
}

#[test]
fn a_member_whose_peers_hold_a_vote_that_its_record_lacks_takes_no_side_in_that_change() {
    let genesis = &Arc::new(testing::Testnet::new(4, 2).genesis);
    let ([proposal, _], current) = (rivals(genesis), &genesis.committee);
    let digest = proposal.proposal.digest(genesis.network);
    let votes = [0, 1, 2].map(|it| {
        let vote = Phase::Prepare.sign(0, digest, &vote_key(it));
        (ValidatorIndex(it), vote.signature.expand().unwrap())
    });
    let sum = QuorumSignature::aggregate(current, votes.iter().map(|(signer, it)| (*signer, it)));
    let status = ProposalStatus { digest, expires_ms: u64::MAX, prepared: Some((0, sum.unwrap())) };
    let votes_of = |number| {
        let mut member = Honest::start(genesis, number, None);
        member.core.on_offer(Offer::Proposal(proposal.clone())).unwrap();
        member.core.on_offer(Offer::Prepared(status.clone())).unwrap();
        member.step(STEP);
        let mut restarted = Honest::start(genesis, number, member.disk);
        restarted.step(2 * STEP);
        let Reply::Undecided(_, _, report) = restarted.synced.reply(Epoch(0), current.digest())
        else {
            panic!("nothing is decided")
        };
        [report.prepare.is_some(), report.precommit.is_some()]
    };
    assert_eq!([2, 3].map(votes_of), [[false; 2], [true; 2]]);
}
