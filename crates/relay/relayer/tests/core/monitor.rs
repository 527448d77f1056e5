//! Every false certificate that a destination accepts becomes evidence, and no true one does.

use std::{sync::Arc, time::Duration};

use tidewater_aggregator::CommitteeHistory;
use tidewater_connector::{AwaitedHandover, CheckpointUpdate, Handovers};
use tidewater_protocol::{
    testing::{TestSource, Testnet, certify_by, finalize, finalize_by, vote},
    *,
};
use tidewater_relayer::{Detection, EvidenceInputs, EvidencePool, Monitor};

const TO: LedgerId = LedgerId(1);

/// The committee of the validators with these numbers, in a network of two ledgers.
fn committee(numbers: impl IntoIterator<Item = u16>) -> Committee {
    Testnet::new(1, 2).committee(numbers)
}

/// A monitor of a source with seven validators, of whom five make a quorum.
struct Fixture {
    net: Testnet,
    source: TestSource,
    headers: Vec<Header>,
    monitor: Monitor,
    now: Duration,
    /// The source has pruned the headers below this height.
    pruned: Height,
    requests: usize,
    /// A hook that runs in each round, after the requests are made and before they are answered.
    between_rounds: fn(&mut Self),
}

impl Fixture {
    fn new() -> Self {
        Self::of(Testnet::new(7, 2))
    }

    fn of(net: Testnet) -> Self {
        let (source, monitor) =
            (net.source(LedgerId(0)), Monitor::new(Arc::new(net.genesis.clone()), LedgerId(0)));
        let (headers, pruned) = (Vec::new(), Height(0));
        let (now, between_rounds) = (Duration::ZERO, |_: &mut Self| {});
        Self { net, source, headers, monitor, now, pruned, requests: 0, between_rounds }
    }

    fn cut(&mut self, messages: u8) -> Header {
        (0..messages).for_each(|body| _ = self.source.send(TO, &[body]));
        self.source.header.time_ms += 1000;
        self.headers.push(self.source.cut());
        self.source.header.clone()
    }

    fn finalize(&mut self, messages: u8) -> Header {
        let header = self.cut(messages);
        let finality = finalize(&header).verify(&self.net.genesis).unwrap();
        self.monitor.on_finalized(&CheckpointUpdate {
            finality,
            consistency_proofs: None,
            batches: Vec::new(),
        });
        header
    }

    fn certify(&mut self, messages: u8) -> Certificate {
        let checkpoint = self.finalize(messages).checkpoint();
        let certificate = self.source.certify(&checkpoint);
        self.monitor.on_certified(self.now, certificate.verify(self.source.committee()).unwrap());
        certificate
    }

    /// A certificate by validators 2 to 6 for a lane with false messages, `leap` heights ahead.
    fn forge(&mut self, messages: u64, leap: u64) -> Certificate {
        let mut fork = self.source.clone();
        (0..messages).for_each(|_| _ = fork.send(TO, b"forged"));
        fork.header.height.0 += leap;
        fork.header.time_ms += 500;
        certify_by(&fork.cut().checkpoint(), fork.committee(), 2..7)
    }

    fn show(&mut self, certificate: Certificate) {
        self.monitor.on_accepted(self.now, certificate);
    }

    /// Reports that `destination` relies on `certificate`, and has followed `committee`.
    fn rely(&mut self, destination: LedgerId, certificate: &Certificate, committee: &Committee) {
        let certified = certificate.verify(committee).unwrap();
        self.monitor.on_trusted(Some(destination), certified, committee.clone());
    }

    fn proven(&self, header: &Header) -> VerifiedHeader {
        finalize(header).verify(&self.net.genesis).unwrap()
    }

    /// Answers the monitor's requests for two seconds, and returns its evidence, verified.
    fn evidence(&mut self) -> Vec<VerifiedEvidence> {
        let found = self.detections();
        found.iter().map(|it| it.evidence.verify(&self.net.genesis).unwrap()).collect()
    }

    fn detections(&mut self) -> Vec<Detection> {
        for _ in 0..40 {
            self.now += Duration::from_millis(50);
            if let Some(newest) = self.headers.last() {
                self.monitor.on_newest(&self.proven(newest));
            }
            let requests = self.monitor.poll(self.now);
            (self.between_rounds)(self);
            for request in requests {
                self.requests += 1;
                let height = request.suspect.checkpoint().height;
                let pruned = height < self.pruned;
                let header = self.headers.iter().find(|it| it.height == height && !pruned);
                let epoch = request.suspect.checkpoint().epoch;
                let ending = self.headers.iter().find(|it| it.epoch == epoch && it.next.is_some());
                let read = request.reads.iter().map(|(to, range, head)| {
                    self.source.batch(*to, range.start.0..range.end.0, head.size)
                });
                let inputs = EvidenceInputs {
                    finality: header.map(|it| self.proven(it)),
                    ending: ending.filter(|_| request.needs_ending).map(|it| self.proven(it)),
                    read: read.collect(),
                    pruned,
                };
                self.monitor.on_inputs(self.now, &request, inputs);
            }
        }
        self.monitor.take_evidence()
    }

    /// The indices of the validators that the one new piece of evidence names.
    fn guilty(&mut self) -> Vec<u16> {
        let [verified] = &self.evidence()[..] else { panic!("not exactly one piece") };
        assert!(verified.freezes());
        verified.offenders().iter().map(|offender| offender.signer.0).collect()
    }
}

#[test]
fn true_certificates_raise_no_request() {
    let mut fixture = Fixture::new();
    let certificate = fixture.certify(3);
    fixture.show(certify_by(&certificate.checkpoint, fixture.source.committee(), 2..7));
    assert_eq!((fixture.evidence().len(), fixture.requests), (0, 0));
}

#[test]
fn a_true_certificate_that_was_missed_is_cleared_by_one_request() {
    let mut fixture = Fixture::new();
    let checkpoint = fixture.cut(3).checkpoint();
    fixture.certify(3);
    for _ in 0..2 {
        fixture.show(fixture.source.certify(&checkpoint));
        assert_eq!((fixture.evidence().len(), fixture.requests), (0, 1));
    }
}

#[test]
fn a_certificate_short_of_a_quorum_accuses_nobody() {
    let mut fixture = Fixture::new();
    let forged = fixture.forge(1, 0);
    fixture.certify(3);
    fixture.show(certify_by(&forged.checkpoint, fixture.source.committee(), 5..7));
    assert_eq!((fixture.evidence().len(), fixture.requests), (0, 0));
}

#[test]
fn two_certificates_are_preferred_and_name_only_those_who_signed_both() {
    let mut fixture = Fixture::new();
    let forged = fixture.forge(1, 0);
    fixture.certify(3);
    fixture.show(forged);
    assert_eq!(fixture.guilty(), [2, 3, 4]);
}

#[test]
fn a_forgery_is_disputed_by_finality_alone_and_convicted_when_a_true_certificate_comes() {
    let mut fixture = Fixture::new();
    let forged = fixture.forge(2, 0);
    fixture.finalize(1);
    fixture.show(forged);
    assert!(fixture.guilty().is_empty());
    fixture.certify(5);
    assert_eq!(fixture.guilty(), [2, 3, 4]);
    let requests = fixture.requests;
    assert_eq!((fixture.evidence().len(), fixture.requests), (0, requests));
}

#[test]
fn a_true_certificate_that_only_another_destination_holds_names_the_guilty() {
    let mut fixture = Fixture::new();
    let (forged, committee) = (fixture.forge(2, 0), fixture.source.committee().clone());
    let truth = fixture.finalize(1).checkpoint();
    assert!(!fixture.monitor.wants(Some(LedgerId(2)), &truth));
    fixture.rely(TO, &forged, &committee);
    assert!(fixture.guilty().is_empty());
    fixture.rely(LedgerId(2), &fixture.source.certify(&truth), &committee);
    assert_eq!(fixture.guilty(), [2, 3, 4]);
}

#[test]
fn a_forgery_far_in_the_future_is_convicted_by_the_next_true_certificate() {
    let mut fixture = Fixture::new();
    fixture.certify(3);
    let forged = fixture.forge(1000, 1 << 40);
    fixture.show(forged);
    assert!(fixture.evidence().is_empty());
    fixture.certify(2);
    assert_eq!(fixture.guilty(), [2, 3, 4]);
}

#[test]
fn a_forgery_from_before_the_monitor_began_is_convicted() {
    let mut fixture = Fixture::new();
    let forged = fixture.forge(1, 0);
    fixture.cut(3);
    fixture.certify(3);
    fixture.show(forged);
    assert_eq!(fixture.guilty(), [2, 3, 4]);
}

#[test]
fn a_forgery_at_a_pruned_height_is_convicted_and_a_true_certificate_there_is_asked_about_once() {
    let mut fixture = Fixture::new();
    let truth = fixture.cut(1).checkpoint();
    let forged = fixture.forge(1, 0);
    fixture.cut(3);
    fixture.pruned = fixture.certify(3).checkpoint.height;
    for _ in 0..2 {
        fixture.show(fixture.source.certify(&truth));
        assert_eq!((fixture.evidence().len(), fixture.requests), (0, 1));
    }
    fixture.show(forged);
    assert_eq!(fixture.guilty(), [2, 3, 4]);
}

#[test]
fn a_far_forgery_against_an_idle_source_is_disputed_by_a_header_that_is_no_checkpoint() {
    let mut fixture = Fixture::new();
    fixture.certify(3);
    let forged = fixture.forge(1, 1 << 60);
    fixture.cut(0);
    fixture.show(forged);
    let [dispute] = &fixture.evidence()[..] else { panic!("not exactly one piece") };
    assert_eq!(
        (dispute.offence(), dispute.conflict()),
        (Offence::Dispute, &ConflictKind::TimeFell)
    );
}

#[test]
fn certificates_from_the_far_future_do_not_crowd_out_one_that_was_accepted() {
    let mut fixture = Fixture::new();
    fixture.certify(3);
    let forged = fixture.forge(1000, 1 << 60);
    // The decoys do not contradict each other, which would convict their signers.
    for number in 0..40 {
        let (height, time_ms) = (Height(u64::MAX - number), u64::MAX - number);
        let decoy = Checkpoint { height, time_ms, ..forged.checkpoint.clone() };
        fixture.show(certify_by(&decoy, fixture.source.committee(), 2..7));
    }
    assert!(fixture.evidence().is_empty());
    fixture.show(forged);
    fixture.cut(0);
    assert!(fixture.guilty().is_empty());
}

#[test]
fn certificates_of_an_invented_epoch_do_not_crowd_out_the_handover_that_invented_it() {
    let mut fixture = Fixture::new();
    fixture.certify(3);
    let (mut fork, members) = (fixture.source.clone(), fixture.source.committee().clone());
    let handover = fork.hand_over(&members);
    let mut client =
        LightClient::new(&fixture.net.genesis, Lane { source: LedgerId(0), destination: TO });
    client.apply_handover(&handover, &fixture.net.genesis).unwrap();
    fixture.show(handover.certificate);
    fork.header.time_ms = 0;
    for _ in 0..16 {
        fork.send(TO, b"forged");
        let decoy = fork.cut().checkpoint();
        assert!(client.committee_for(&decoy).is_ok(), "a destination accepts it");
        fixture.show(fork.certify(&decoy));
    }
    fixture.between_rounds = |fixture| _ = fixture.cut(0);
    (0..20).for_each(|_| _ = fixture.finalize(0));
    assert!(fixture.evidence().iter().any(VerifiedEvidence::freezes));
}

#[test]
fn a_forgery_at_height_zero_is_convicted_though_the_source_moves_during_each_request() {
    let mut fixture = Fixture::new();
    let forged = Checkpoint { height: Height(0), ..fixture.forge(1, 0).checkpoint };
    fixture.pruned = fixture.certify(3).checkpoint.height;
    fixture.show(certify_by(&forged, fixture.source.committee(), 2..7));
    fixture.between_rounds = |fixture| _ = fixture.certify(1);
    assert_eq!(fixture.guilty(), [2, 3, 4]);
}

#[test]
fn a_stream_of_harmless_certificates_with_early_times_does_not_starve_a_forgery() {
    let mut fixture = Fixture::new();
    fixture.source.header.height = Height(1 << 20);
    fixture.pruned = fixture.certify(3).checkpoint.height;
    fixture.between_rounds = |fixture| {
        let truth = fixture.cut(0).checkpoint();
        // Each has a pruned height of its own, since two at one height would convict their signers.
        let first = 16 * (truth.height.0 - fixture.pruned.0);
        for height in (first..first + 16).map(Height) {
            let decoy = Checkpoint { height, time_ms: 0, ..truth.clone() };
            fixture.show(certify_by(&decoy, fixture.source.committee(), 2..7));
        }
    };
    assert!(fixture.evidence().is_empty());
    let forged = fixture.forge(1, 0);
    fixture.show(forged);
    assert!(fixture.evidence().iter().any(VerifiedEvidence::freezes));
}

#[test]
fn a_forgery_by_a_committee_that_only_its_destination_knows_freezes_that_lane() {
    let (mut fixture, invented_committee) = (Fixture::new(), committee(100..104));
    fixture.certify(3);
    let mut fork = fixture.source.clone();
    let mut client =
        LightClient::new(&fixture.net.genesis, Lane { source: LedgerId(0), destination: TO });
    (0..3).for_each(|_| {
        client.apply_handover(&fork.hand_over(&invented_committee), &fixture.net.genesis).unwrap()
    });
    fork.send(TO, b"forged");
    let forged = fork.cut().checkpoint();
    fixture.rely(TO, &fork.certify(&forged), &invented_committee);
    fixture.cut(0);
    let [found] = &fixture.detections()[..] else { panic!("not exactly one piece") };
    assert!(found.destination == Some(TO) && client.freeze(&found.verified));
    assert!(!fixture.monitor.vouches_for(&found.evidence), "it would use space in the pool");
}

#[test]
fn a_captured_destination_that_invents_suspects_cannot_crowd_out_anothers_forgery() {
    let (mut fixture, invented_committee) = (Fixture::new(), committee(100..104));
    fixture.certify(3);
    let forged = fixture.forge(1, 1 << 60);
    for time_ms in 0..40 {
        let decoy = Checkpoint {
            time_ms,
            committee: invented_committee.digest(),
            ..forged.checkpoint.clone()
        };
        fixture.rely(
            LedgerId(2),
            &testing::certify(&decoy, &invented_committee),
            &invented_committee,
        );
    }
    fixture.rely(TO, &forged, &fixture.source.committee().clone());
    fixture.cut(0);
    assert!(fixture.detections().iter().any(|it| it.destination == Some(TO)));
}

#[test]
fn a_forged_handover_at_a_pruned_height_is_disputed_by_the_true_one_that_has_no_certificate() {
    let (mut fixture, next) = (Fixture::new(), committee(1..8));
    let founders = fixture.source.committee().clone();
    let forged = fixture.source.clone().hand_over(&committee(100..104));
    fixture.cut(0);
    fixture.source.hand_over(&next);
    let finality = fixture.proven(&fixture.source.header);
    fixture.pruned = fixture.cut(0).height;
    fixture.rely(TO, &forged.certificate, &founders);
    assert!(fixture.evidence().is_empty(), "no header of the next epoch conflicts with it");

    let mut history = CommitteeHistory::new(Arc::new(fixture.net.genesis.clone()), LedgerId(0));
    let changes = vec![fixture.net.change(Epoch(0), &founders, &next)];
    let awaited = vec![AwaitedHandover { finality, next }];
    history.update(Handovers { changes, awaited, ..Handovers::default() });
    fixture.monitor.on_history(history);
    fixture.rely(TO, &forged.certificate, &founders);
    assert!(fixture.guilty().is_empty());
}

#[test]
fn a_forked_source_convicts_its_replicas_and_no_validator() {
    let mut fixture = Fixture::new();
    let mut fork = fixture.source.clone();
    fixture.finalize(2);
    (0..3).for_each(|_| _ = fork.send(TO, b"other"));
    fork.cut();
    let finality = finalize_by(&fork.cut(), 1..4).verify(&fixture.net.genesis).unwrap();
    let batches = vec![fork.batch(TO, 2..3, 3)];
    fixture.monitor.on_finalized(&CheckpointUpdate { finality, consistency_proofs: None, batches });
    let [verified] = &fixture.evidence()[..] else { panic!("not exactly one piece") };
    assert_eq!((verified.replicas().len(), verified.offenders().len()), (2, 0));
}

#[test]
fn the_pool_takes_one_piece_for_a_validator_that_equivocates_at_every_height() {
    let (mut fixture, mut evidence_pool) = (Fixture::new(), EvidencePool::default());
    for index in [6, 6, 5, 6] {
        let (forged, truth) = (fixture.forge(1, 0).checkpoint, fixture.cut(1).checkpoint());
        let [a, b] = [forged, truth].map(|it| vote(&it, fixture.source.committee(), index));
        let (evidence, verified) =
            Evidence::find(&fixture.net.genesis, a, b, Some(fixture.source.committee()), &[])
                .unwrap();
        evidence_pool.insert(&evidence, &verified);
    }
    assert_eq!(evidence_pool.pieces().len(), 2);
}

/// Evidence of `offence` from two conflicting attestations for the next height of `source`.
fn conflict(net: &Testnet, source: &TestSource, offence: Offence) -> (Evidence, VerifiedEvidence) {
    let header = source.clone().cut();
    let lie = source.certify(&Checkpoint { block: Digest::default(), ..header.checkpoint() });
    let first = match offence {
        Offence::Dispute => finalize(&header).into(),
        _ => source.certify(&header.checkpoint()).into(),
    };
    let committee = Some(source.committee().clone());
    let evidence = Evidence {
        first,
        second: lie.into(),
        conflict: ConflictKind::SameHeight,
        committee: committee.map(Into::into),
    };
    let verified = evidence.verify(&net.genesis).unwrap();
    assert_eq!(verified.offence(), offence);
    (evidence, verified)
}

#[test]
fn a_replaced_committee_cannot_use_up_the_room_for_evidence_of_the_next_era() {
    let (net, mut evidence_pool) = (Testnet::new(4, 2), EvidencePool::default());
    let mut source = net.source(LedgerId(0));
    let members = net.genesis.committee.members();
    for number in 0..260 {
        // The same keys under another identity make another committee.
        let identity = testing::identity_key(100 + number).verifying_key();
        let changed = [ValidatorInfo { identity, ..members[0].clone() }];
        let next = net.genesis.committee.with_members([&changed, &members[1..]].concat()).unwrap();
        let mut invented = source.clone();
        invented.hand_over(&next);
        let (evidence, verified) = conflict(&net, &invented, Offence::GuiltyCommittee);
        evidence_pool.insert(&evidence, &verified);
    }
    assert!(evidence_pool.pieces().len() < 260);
    source.recover(&committee(4..8));
    let (evidence, verified) = conflict(&net, &source, Offence::GuiltyCommittee);
    assert!(evidence_pool.insert(&evidence, &verified));
}

#[test]
fn the_largest_evidence_fits_in_a_submission() {
    let net = Testnet::new(4, 2);
    let largest = committee(0..MAX_MEMBERS as u16);
    let header = Header { committee: largest.digest(), ..net.source(LedgerId(0)).cut() };
    // Each signer has a longest path of its own.
    let [first, second] = [1, 2].map(|time_ms| {
        let checkpoint = Checkpoint { time_ms, ..header.checkpoint() };
        let votes = Vec::from_iter(largest.indices().map(|index| {
            let other = Checkpoint { height: Height(index.0.into()), ..header.checkpoint() };
            let others = (1..max_batch(largest.rules()) as u64)
                .map(|later| Checkpoint { time_ms: 2 + later, ..other.clone() });
            let batch = [checkpoint.clone()].into_iter().chain(others);
            let batch = Vec::from_iter(batch.map(|it| (it, index)));
            Vote::sign_batch(&batch, &testing::vote_key(index.0)).swap_remove(0)
        }));
        let votes = votes.iter().map(|vote| (vote.signer, &vote.signature));
        Certificate::from_votes(checkpoint, &largest, votes).unwrap()
    });
    let (evidence, _) = Evidence::find(&net.genesis, first, second, Some(&largest), &[]).unwrap();
    assert!((1 << 19..MAX_SUBMISSION_BYTES / 2).contains(&evidence.to_bytes().len()));
}

#[test]
fn a_captured_source_and_its_governors_get_a_bounded_number_of_bytes_in_the_pool() {
    let (net, mut evidence_pool) = (Testnet::new(4, 2), EvidencePool::default());
    let mut source = net.source(LedgerId(0));
    let (founders, large) = (committee(0..4), committee(0..MAX_MEMBERS as u16));
    for _ in 0..400 {
        source.recover(&founders);
        // The piece is verified before its committee is replaced, because a large committee is slow
        // to sign.
        let (evidence, verified) = conflict(&net, &source, Offence::Dispute);
        evidence_pool
            .insert(&Evidence { committee: Some(large.signers().clone()), ..evidence }, &verified);
    }
    let bytes: usize = evidence_pool.pieces().iter().map(|(it, _)| it.to_bytes().len()).sum();
    assert!((1..=16 << 20).contains(&bytes), "{bytes}");
}

#[test]
fn forks_of_invented_eras_leave_room_for_a_fork_of_the_true_one() {
    let (net, mut evidence_pool) = (Testnet::new(4, 2), EvidencePool::default());
    let header = net.source(LedgerId(0)).cut();
    let mut takes = |era, current| {
        let [a, b] =
            [1, 2].map(|time_ms| finalize(&Header { era: Era(era), time_ms, ..header.clone() }));
        let (evidence, verified) = Evidence::find(&net.genesis, a, b, None, &[]).unwrap();
        evidence_pool.insert(&evidence, &verified) || evidence_pool.reserve(&verified, Era(current))
    };
    assert_eq!((100..400).filter(|era| takes(*era, 0)).count(), 256);
    assert_eq!([takes(0, 0), takes(0, 0), takes(1, 0), takes(1, 1)], [true, false, false, true]);
}

#[test]
fn a_digest_calls_for_its_certificate_only_if_it_is_false() {
    let mut fixture = Fixture::new();
    let [at_a_known_height, ahead] = [0, 5].map(|leap| fixture.forge(1, leap));
    let truth = fixture.certify(3);
    let needs =
        [truth, at_a_known_height, ahead].map(|it| fixture.monitor.needs(&(&it.checkpoint).into()));
    assert_eq!(needs, [Some(false), Some(true), None]);
    assert!(fixture.monitor.is_idle());
}

#[test]
fn a_suspect_that_the_monitor_has_no_room_for_is_asked_for_again() {
    let mut fixture = Fixture::new();
    let committee = fixture.source.committee().clone();
    let rechecks = Vec::from_iter((1..=17).map(|leap| {
        let forged = fixture.forge(1, leap);
        fixture.rely(TO, &forged, &committee);
        fixture.monitor.take_rechecks().contains(&TO)
    }));
    assert_eq!(rechecks.iter().position(|it| *it), Some(16));
}

#[test]
fn a_pruned_forgery_that_was_cleared_with_a_true_row_is_convicted_with_its_false_one() {
    let (mut fixture, other) = (Fixture::of(Testnet::under(Rules::TWO, 7, 3)), LedgerId(2));
    let committee = fixture.source.committee().clone();
    fixture.cut(1);
    let forged = fixture.forge(1, 0);
    fixture.cut(3);
    fixture.pruned = fixture.certify(3).checkpoint.height;
    fixture.rely(other, &forged.narrowed(other), &committee);
    assert!(fixture.evidence().is_empty());
    fixture.rely(TO, &forged.narrowed(TO), &committee);
    assert_eq!(fixture.guilty(), [2, 3, 4]);
}

#[test]
fn a_pruned_forgery_of_an_ended_epoch_is_convicted_by_a_handover_that_came_without_rows() {
    let mut fixture = Fixture::of(Testnet::under(Rules::TWO, 7, 3));
    let (founders, next) = (fixture.source.committee().clone(), fixture.net.committee(1..8));
    let forged = fixture.forge(5, 0).narrowed(TO);
    fixture.cut(3);
    let handover = Handover::from_bytes(fixture.source.hand_over(&next).to_bytes()).unwrap();
    fixture.headers.push(fixture.source.header.clone());
    fixture.pruned = fixture.cut(1).height;
    let mut history = CommitteeHistory::new(Arc::new(fixture.net.genesis.clone()), LedgerId(0));
    let changes = vec![fixture.net.change(Epoch(0), &founders, &next)];
    history.update(Handovers { changes, certified: vec![handover], ..Handovers::default() });
    fixture.monitor.on_history(history);
    fixture.rely(TO, &forged, &founders);
    assert_eq!(fixture.guilty(), [2, 3, 4]);
}
