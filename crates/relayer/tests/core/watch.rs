//! Every false certificate that a destination accepts becomes evidence, and no true one does.

use std::{sync::Arc, time::Duration};

use tidewater_proof::{
    Chain,
    testing::{TestSource, Testnet, certify_by, finalize, finalize_by, vote},
    *,
};
use tidewater_relayer::{Dossier, Exhibits, Watch};
use tidewater_wire::Finalized;

const TO: LedgerId = LedgerId(1);

/// A watch on a source with seven validators, of whom five make a quorum.
struct Post {
    net: Testnet,
    source: TestSource,
    headers: Vec<Header>,
    watch: Watch,
    now: Duration,
    /// What the destination accepted under a forged certificate.
    forged: Vec<Excerpt>,
    inquiries: usize,
}

impl Post {
    fn new() -> Self {
        let net = Testnet::new(7, 2);
        let (source, watch) = (net.source(LedgerId(0)), Watch::new(Arc::new(net.genesis.clone())));
        let (headers, forged) = (Vec::new(), Vec::new());
        Self { net, source, headers, watch, now: Duration::ZERO, forged, inquiries: 0 }
    }

    fn cut(&mut self, messages: u8) -> Header {
        (0..messages).for_each(|body| _ = self.source.send(TO, &[body]));
        self.headers.push(self.source.cut());
        self.source.header.clone()
    }

    fn finalize(&mut self, messages: u8) -> Header {
        let header = self.cut(messages);
        let finality = finalize(&header).verify(&self.net.genesis).unwrap();
        self.watch.on_finalized(&Finalized { finality, growth: None, excerpts: Vec::new() });
        header
    }

    fn certify(&mut self, messages: u8) -> Certificate {
        let checkpoint = self.finalize(messages).checkpoint();
        let certificate = self.source.certify(&checkpoint);
        self.watch.on_certified(self.now, certificate.verify(self.source.committee()).unwrap());
        certificate
    }

    /// Seats 2 to 6 certify a lane with false messages, `leap` heights ahead, and `TO` accepts it.
    fn forge(&mut self, messages: u64, leap: u64) -> Certificate {
        let mut fork = self.source.clone();
        let first = fork.tree(TO).size();
        (0..messages).for_each(|_| _ = fork.send(TO, b"forged"));
        fork.header.height.0 += leap;
        self.forged = vec![fork.excerpt(TO, first..first + 1, first + messages)];
        certify_by(&fork.cut().checkpoint(), fork.committee(), 2..7)
    }

    fn show(&mut self, certificate: Certificate) {
        self.watch.on_accepted(self.now, certificate, TO, Height(1));
    }

    /// What two seconds of answering its inquiries bring, each piece verified from genesis.
    fn evidence(&mut self) -> Vec<Conviction> {
        for _ in 0..40 {
            self.now += Duration::from_millis(50);
            for inquiry in self.watch.poll(self.now) {
                self.inquiries += 1;
                let height = inquiry.suspect.checkpoint().height;
                let header = self.headers.iter().find(|header| header.height == height);
                let read = inquiry.reads.iter().map(|(to, range, head)| {
                    self.source.excerpt(*to, range.start.0..range.end.0, head.size)
                });
                let exhibits = Exhibits {
                    finality: header.map(|it| finalize(it).verify(&self.net.genesis).unwrap()),
                    pruned: false,
                    read: read.collect(),
                    accepted: inquiry.accepted.map(|_| self.forged.clone()),
                };
                self.watch.on_exhibits(self.now, &inquiry, exhibits);
            }
        }
        let found = self.watch.take_evidence();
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
fn true_certificates_raise_no_inquiry() {
    let mut post = Post::new();
    let certificate = post.certify(3);
    post.show(certify_by(&certificate.checkpoint, post.source.committee(), 2..7));
    assert_eq!((post.evidence().len(), post.inquiries), (0, 0));
}

#[test]
fn a_true_certificate_that_was_missed_is_cleared_by_one_inquiry() {
    let mut post = Post::new();
    let checkpoint = post.cut(3).checkpoint();
    post.certify(3);
    post.show(post.source.certify(&checkpoint));
    assert_eq!((post.evidence().len(), post.inquiries), (0, 1));
}

#[test]
fn a_certificate_short_of_a_quorum_accuses_nobody() {
    let mut post = Post::new();
    let forged = post.forge(1, 0);
    post.certify(3);
    post.show(certify_by(&forged.checkpoint, post.source.committee(), 5..7));
    assert_eq!((post.evidence().len(), post.inquiries), (0, 0));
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
    let inquiries = post.inquiries;
    assert_eq!((post.evidence().len(), post.inquiries), (0, inquiries));
}

#[test]
fn a_forgery_far_in_the_future_is_convicted_once_one_true_message_contradicts_it() {
    let mut post = Post::new();
    post.certify(3);
    let forged = post.forge(1000, 1 << 40);
    post.show(forged);
    assert!(post.evidence().is_empty());
    post.certify(2);
    assert_eq!(post.guilty(), [2, 3, 4]);
}

#[test]
fn a_forgery_from_before_the_watch_began_is_convicted() {
    let mut post = Post::new();
    let forged = post.forge(1, 0);
    post.cut(3);
    post.certify(3);
    post.show(forged);
    assert_eq!(post.guilty(), [2, 3, 4]);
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
    post.watch.on_finalized(&Finalized { finality, growth: None, excerpts });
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
