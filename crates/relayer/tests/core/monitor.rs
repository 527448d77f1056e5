//! Every false certificate that a destination accepts becomes evidence, and no true one does.

use std::{sync::Arc, time::Duration};

use tidewater_proof::{
    Chain,
    testing::{TestSource, Testnet, certify_by, committee, finalize, finalize_by, vote},
    *,
};
use tidewater_relayer::{Dossier, EvidenceInputs, Monitor};
use tidewater_wire::Finalized;

const TO: LedgerId = LedgerId(1);

/// A monitor on a source with seven validators, of whom five make a quorum.
struct Post {
    net: Testnet,
    source: TestSource,
    headers: Vec<Header>,
    monitor: Monitor,
    now: Duration,
    /// The source has pruned the headers below this height.
    pruned: Height,
    requests: usize,
    /// What happens in each round, after the requests are made and before they are answered.
    meanwhile: fn(&mut Self),
}

impl Post {
    fn new() -> Self {
        let net = Testnet::new(7, 2);
        let (source, monitor) =
            (net.source(LedgerId(0)), Monitor::new(Arc::new(net.genesis.clone())));
        let (headers, pruned) = (Vec::new(), Height(0));
        let (now, meanwhile) = (Duration::ZERO, |_: &mut Self| {});
        Self { net, source, headers, monitor, now, pruned, requests: 0, meanwhile }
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
        self.monitor.on_finalized(&Finalized { finality, growth: None, excerpts: Vec::new() });
        header
    }

    fn certify(&mut self, messages: u8) -> Certificate {
        let checkpoint = self.finalize(messages).checkpoint();
        let certificate = self.source.certify(&checkpoint);
        self.monitor.on_certified(self.now, certificate.verify(self.source.committee()).unwrap());
        certificate
    }

    /// Seats 2 to 6 certify a lane with false messages, `leap` heights ahead, and `TO` accepts it.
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

    /// What two seconds of answering its requests bring, each piece verified from genesis.
    fn evidence(&mut self) -> Vec<Conviction> {
        for _ in 0..40 {
            self.now += Duration::from_millis(50);
            let requests = self.monitor.poll(self.now);
            (self.meanwhile)(self);
            for request in requests {
                self.requests += 1;
                let height = request.suspect.checkpoint().height;
                let pruned = height < self.pruned;
                let header = self.headers.iter().find(|it| it.height == height && !pruned);
                let read = request.reads.iter().map(|(to, range, head)| {
                    self.source.excerpt(*to, range.start.0..range.end.0, head.size)
                });
                let proven = |it: &Header| finalize(it).verify(&self.net.genesis).unwrap();
                let inputs = EvidenceInputs {
                    finality: header.map(proven),
                    newest: self.headers.last().map(proven),
                    read: read.collect(),
                    pruned,
                };
                self.monitor.on_inputs(self.now, &request, inputs);
            }
        }
        let found = self.monitor.take_evidence();
        found.iter().map(|(evidence, _)| evidence.verify(&self.net.genesis).unwrap()).collect()
    }

    /// The seats that the one new piece of evidence names.
    fn guilty(&mut self) -> Vec<u16> {
        let [conviction] = &self.evidence()[..] else { panic!("not exactly one piece") };
        assert!(conviction.freezes());
        conviction.guilty().iter().map(|culprit| culprit.seat.0).collect()
    }
}

#[test]
fn true_certificates_raise_no_request() {
    let mut post = Post::new();
    let certificate = post.certify(3);
    post.show(certify_by(&certificate.checkpoint, post.source.committee(), 2..7));
    assert_eq!((post.evidence().len(), post.requests), (0, 0));
}

#[test]
fn a_true_certificate_that_was_missed_is_cleared_by_one_request() {
    let mut post = Post::new();
    let checkpoint = post.cut(3).checkpoint();
    post.certify(3);
    for _ in 0..2 {
        post.show(post.source.certify(&checkpoint));
        assert_eq!((post.evidence().len(), post.requests), (0, 1));
    }
}

#[test]
fn a_certificate_short_of_a_quorum_accuses_nobody() {
    let mut post = Post::new();
    let forged = post.forge(1, 0);
    post.certify(3);
    post.show(certify_by(&forged.checkpoint, post.source.committee(), 5..7));
    assert_eq!((post.evidence().len(), post.requests), (0, 0));
}

#[test]
fn two_certificates_are_preferred_and_name_only_those_who_signed_both() {
    let mut post = Post::new();
    let forged = post.forge(1, 0);
    post.certify(3);
    post.show(forged);
    assert_eq!(post.guilty(), [2, 3, 4]);
}

#[test]
fn a_forgery_is_disputed_by_finality_alone_and_convicted_when_a_true_certificate_comes() {
    let mut post = Post::new();
    let forged = post.forge(2, 0);
    post.finalize(1);
    post.show(forged);
    assert!(post.guilty().is_empty());
    post.certify(5);
    assert_eq!(post.guilty(), [2, 3, 4]);
    let requests = post.requests;
    assert_eq!((post.evidence().len(), post.requests), (0, requests));
}

#[test]
fn a_forgery_far_in_the_future_is_convicted_by_the_next_true_certificate() {
    let mut post = Post::new();
    post.certify(3);
    let forged = post.forge(1000, 1 << 40);
    post.show(forged);
    assert!(post.evidence().is_empty());
    post.certify(2);
    assert_eq!(post.guilty(), [2, 3, 4]);
}

#[test]
fn a_forgery_from_before_the_monitor_began_is_convicted() {
    let mut post = Post::new();
    let forged = post.forge(1, 0);
    post.cut(3);
    post.certify(3);
    post.show(forged);
    assert_eq!(post.guilty(), [2, 3, 4]);
}

#[test]
fn a_forgery_at_a_pruned_height_is_convicted_and_a_true_certificate_there_is_asked_about_once() {
    let mut post = Post::new();
    let truth = post.cut(1).checkpoint();
    let forged = post.forge(1, 0);
    post.cut(3);
    post.pruned = post.certify(3).checkpoint.height;
    for _ in 0..2 {
        post.show(post.source.certify(&truth));
        assert_eq!((post.evidence().len(), post.requests), (0, 1));
    }
    post.show(forged);
    assert_eq!(post.guilty(), [2, 3, 4]);
}

#[test]
fn a_far_forgery_against_an_idle_source_is_disputed_by_a_header_that_is_no_checkpoint() {
    let mut post = Post::new();
    post.certify(3);
    let forged = post.forge(1, 1 << 60);
    post.cut(0);
    post.show(forged);
    let [dispute] = &post.evidence()[..] else { panic!("not exactly one piece") };
    assert_eq!((dispute.offence(), dispute.clash()), (Offence::Dispute, &Clash::TimeFell));
}

#[test]
fn certificates_from_the_far_future_do_not_crowd_out_one_that_was_accepted() {
    let mut post = Post::new();
    post.certify(3);
    let forged = post.forge(1000, 1 << 60);
    for time_ms in (0..40).map(|decoy| u64::MAX - decoy) {
        let decoy = Checkpoint { time_ms, ..forged.checkpoint.clone() };
        post.show(certify_by(&decoy, post.source.committee(), 2..7));
    }
    assert!(post.evidence().is_empty());
    post.show(forged);
    post.cut(0);
    assert!(post.guilty().is_empty());
}

#[test]
fn certificates_of_an_invented_epoch_do_not_crowd_out_the_handover_that_invented_it() {
    let mut post = Post::new();
    post.certify(3);
    let (mut fork, members) = (post.source.clone(), post.source.committee().clone());
    let handover = fork.hand_over(&members);
    let mut client =
        LightClient::new(&post.net.genesis, Lane { source: LedgerId(0), destination: TO });
    client.follow(&handover).unwrap();
    post.show(handover.certificate);
    fork.header.time_ms = 0;
    for _ in 0..16 {
        fork.send(TO, b"forged");
        let decoy = fork.cut().checkpoint();
        assert!(client.committee_for(&decoy).is_ok(), "a destination accepts it");
        post.show(fork.certify(&decoy));
    }
    post.meanwhile = |post| _ = post.cut(0);
    (0..20).for_each(|_| _ = post.finalize(0));
    assert!(post.evidence().iter().any(Conviction::freezes));
}

#[test]
fn a_forgery_at_height_zero_is_convicted_though_the_source_moves_during_each_request() {
    let mut post = Post::new();
    let forged = Checkpoint { height: Height(0), ..post.forge(1, 0).checkpoint };
    post.pruned = post.certify(3).checkpoint.height;
    post.show(certify_by(&forged, post.source.committee(), 2..7));
    post.meanwhile = |post| _ = post.certify(1);
    assert_eq!(post.guilty(), [2, 3, 4]);
}

#[test]
fn a_stream_of_harmless_certificates_with_early_times_does_not_starve_a_forgery() {
    let mut post = Post::new();
    post.pruned = post.certify(3).checkpoint.height;
    post.meanwhile = |post| {
        let truth = post.cut(0).checkpoint();
        for time_ms in 0..16 {
            let decoy = Checkpoint { height: Height(0), time_ms, ..truth.clone() };
            post.show(certify_by(&decoy, post.source.committee(), 2..7));
        }
    };
    assert!(post.evidence().is_empty());
    let forged = post.forge(1, 0);
    post.show(forged);
    assert!(post.evidence().iter().any(Conviction::freezes));
}

#[test]
fn a_forked_source_convicts_its_replicas_and_no_validator() {
    let mut post = Post::new();
    let mut fork = post.source.clone();
    post.finalize(2);
    (0..3).for_each(|_| _ = fork.send(TO, b"other"));
    fork.cut();
    let finality = finalize_by(&fork.cut(), 1..4).verify(&post.net.genesis).unwrap();
    let excerpts = vec![fork.excerpt(TO, 2..3, 3)];
    post.monitor.on_finalized(&Finalized { finality, growth: None, excerpts });
    let [conviction] = &post.evidence()[..] else { panic!("not exactly one piece") };
    assert_eq!((conviction.replicas().len(), conviction.guilty().len()), (2, 0));
}

#[test]
fn a_dossier_takes_one_piece_for_a_validator_who_lies_at_every_height() {
    let (mut post, mut dossier) = (Post::new(), Dossier::default());
    for seat in [6, 6, 5, 6] {
        let (forged, truth) = (post.forge(1, 0).checkpoint, post.cut(1).checkpoint());
        let [a, b] = [forged, truth].map(|it| vote(&it, post.source.committee(), seat));
        let (evidence, conviction) =
            Evidence::find(&post.net.genesis, a, b, &Chain::EMPTY, &[]).unwrap();
        dossier.file(&evidence, &conviction);
    }
    assert_eq!(dossier.pieces().len(), 2);
}

/// Two attestations for the next height of `source`, whose committee `chain` leads to.
fn conflict(
    net: &Testnet,
    source: &TestSource,
    chain: Chain,
    offence: Offence,
) -> (Evidence, Conviction) {
    let header = source.clone().cut();
    let lie = source.certify(&Checkpoint { block: Digest::default(), ..header.checkpoint() });
    let first = match offence {
        Offence::Dispute => finalize(&header).into(),
        _ => source.certify(&header.checkpoint()).into(),
    };
    let evidence = Evidence { first, second: lie.into(), clash: Clash::SameHeight, chain };
    let conviction = evidence.verify(&net.genesis).unwrap();
    assert_eq!(conviction.offence(), offence);
    (evidence, conviction)
}

#[test]
fn a_replaced_committee_cannot_use_up_the_room_for_evidence_of_the_next_era() {
    let (net, mut dossier) = (Testnet::new(4, 2), Dossier::default());
    let mut source = net.source(LedgerId(0));
    let members = net.genesis.committee.members();
    for number in 0..260 {
        // The same keys under another identity make another committee.
        let identity = testing::identity_key(100 + number).verifying_key();
        let changed = [Member { identity, ..members[0].clone() }];
        let next = Committee::new([&changed, &members[1..]].concat()).unwrap();
        let mut invented = source.clone();
        let chain = vec![invented.hand_over(&next)].into();
        let (evidence, conviction) = conflict(&net, &invented, chain, Offence::GuiltyCommittee);
        dossier.file(&evidence, &conviction);
    }
    assert!(dossier.pieces().len() < 260);
    let chain = source.recover(&committee(4..8)).into();
    let (evidence, conviction) = conflict(&net, &source, chain, Offence::GuiltyCommittee);
    assert!(dossier.file(&evidence, &conviction));
}

#[test]
fn evidence_that_is_too_large_for_a_ledger_does_not_take_the_place_of_evidence_that_fits() {
    let (net, mut dossier) = (Testnet::new(4, 2), Dossier::default());
    let source = net.source(LedgerId(0));
    let (mut invented, next) = (source.clone(), committee(0..64));
    let chain = Vec::from_iter((0..175).map(|_| invented.hand_over(&next)));
    let (huge, conviction) = conflict(&net, &invented, chain.into(), Offence::Dispute);
    assert!(huge.to_bytes().len() > 2 << 20);
    dossier.file(&huge, &conviction);
    let (evidence, conviction) = conflict(&net, &source, Chain::EMPTY, Offence::Dispute);
    assert!(dossier.file(&evidence, &conviction));
}

#[test]
fn a_captured_source_and_its_governors_get_a_bounded_number_of_bytes_in_a_dossier() {
    let (net, mut dossier) = (Testnet::new(4, 2), Dossier::default());
    let mut source = net.source(LedgerId(0));
    let (founders, large) = (committee(0..4), committee(0..64));
    // Only the conviction is verified here, since a chain this long is slow to make.
    let handover = source.clone().hand_over(&large);
    let padding = vec![handover.clone(); (3 << 19) / handover.to_bytes().len()];
    for _ in 0..40 {
        let chain = source.recover(&founders).into();
        let (mut evidence, conviction) = conflict(&net, &source, chain, Offence::Dispute);
        evidence.chain.handovers = padding.clone();
        dossier.file(&evidence, &conviction);
    }
    let bytes: usize = dossier.pieces().iter().map(|(it, _)| it.to_bytes().len()).sum();
    assert!((1..=16 << 20).contains(&bytes), "{bytes}");
}
