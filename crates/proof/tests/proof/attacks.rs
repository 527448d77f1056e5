//! Attacks that have worked on other bridges, against a committee of 40.
//! Each is refused for a specific reason and leaves the light client as it was.

mod keys;

use std::sync::LazyLock;

use tidewater_proof::testing::fuzz::{FORGED, LANE};
use tidewater_proof::testing::{
    self, Outcome, TestSource, Testnet, certify, certify_by, committee,
};
use tidewater_proof::*;

use crate::world::{TO, changed, forge, name, source};

static NET: LazyLock<Testnet> = LazyLock::new(|| Testnet::new(40, 6));

/// A new destination, and the honest delivery of the first 3 of 11 messages.
struct Target {
    client: LightClient,
    source: TestSource,
    checkpoint: Checkpoint,
    honest: Delivery,
}

impl Target {
    fn new() -> Self {
        let mut source = source(&NET, 11);
        let checkpoint = source.cut().checkpoint();
        let honest = source.delivery(&checkpoint, TO, 0..3);
        Self { client: LightClient::new(&NET.genesis, LANE), source, checkpoint, honest }
    }

    /// What the client, which stays as it is, would make of `bytes`.
    fn verdict(&self, bytes: &[u8]) -> Result<Outcome, Refusal> {
        let mut client = self.client.clone();
        let verdict = testing::submit(&mut client, &NET.genesis, 0, Bytes::copy_from_slice(bytes));
        assert!(matches!(verdict, Ok(Outcome::Applied(_))) || client == self.client);
        verdict
    }

    fn honest_bytes(&self) -> Vec<u8> {
        Submission::Delivery(self.honest.clone()).to_bytes().into()
    }

    #[track_caller]
    fn refuses(&self, refusal: &str, change: impl FnOnce(&mut Delivery)) {
        let bytes = Submission::Delivery(changed(&self.honest, change)).to_bytes();
        assert_eq!(name(&self.verdict(&bytes).unwrap_err()), refusal);
    }
}

fn run(first: u64, bodies: &[&[u8]]) -> Run {
    let mut run = RunBuilder::new(LANE, Sequence(first));
    bodies.iter().for_each(|body| _ = run.push(body));
    run.finish()
}

#[test]
fn the_honest_delivery_is_applied() {
    let target = Target::new();
    let applied = Outcome::Applied(target.honest.excerpt.run.clone());
    assert_eq!(target.verdict(&target.honest_bytes()), Ok(applied));
}

#[test]
fn wormhole_outsiders_cannot_bring_their_own_committee() {
    let mut target = Target::new();
    let outsiders = committee(100..140);
    let theirs = changed(&target.checkpoint, |c| c.committee = outsiders.digest());
    target.refuses("WrongCommittee", |d| d.certificate = certify(&theirs, &outsiders));
    target.refuses("BadSignature", |d| d.certificate = certify(&target.checkpoint, &outsiders));

    // Nor does it help if a careless caller verifies the certificate against them.
    let certificate = certify(&theirs, &outsiders);
    let certified = certificate.verify(&outsiders).unwrap();
    let proven = Delivery { certificate, ..target.honest }.prove().unwrap();
    assert!(matches!(
        target.client.admit(&proven, &certified),
        Err(Refusal::WrongCommittee { .. })
    ));
}

#[test]
fn nomad_no_root_is_trusted_by_default_even_after_a_restart() {
    let mut target = Target::new();
    let unknown = forge(&NET.source(LANE.source), 3);
    for _ in 0..2 {
        for root in [Digest::default(), TreeHead::empty().root] {
            target.refuses("WrongRoot", |d| {
                d.certificate.checkpoint.outbound[TO.index()].root = root
            });
        }
        target.refuses("BadSignature", |d| {
            d.certificate.checkpoint.outbound[TO.index()] = unknown.tree(TO).head();
            d.excerpt = unknown.excerpt(TO, 0..3, 3);
        });
        target.client = LightClient::from_bytes(target.client.to_bytes()).unwrap();
    }
}

#[test]
fn bnb_a_forged_leaf_cannot_join_a_valid_range() {
    let target = Target::new();
    let padded = run(0, &[b"message 0", b"message 1", b"message 2", FORGED]);
    target.refuses("ProofShape", |d| d.excerpt.run = padded.clone());
    let proof = target.source.excerpt(TO, 0..4, 11).proof;
    target.refuses("WrongRoot", |d| d.excerpt = Excerpt { run: padded, proof });
}

#[test]
fn bnb_no_single_bit_of_a_delivery_can_be_flipped() {
    let target = Target::new();
    let honest = target.honest_bytes();
    for bit in 0..honest.len() * 8 {
        let verdict = target.verdict(&changed(&honest, |bytes| bytes[bit / 8] ^= 1 << (bit % 8)));
        assert!(matches!(verdict, Err(_) | Ok(Outcome::Gap)), "bit {bit}: {verdict:?}");
    }
}

#[test]
fn dragonberry_bytes_cannot_move_between_neighbours() {
    let target = Target::new();
    target.refuses("WrongRoot", |d| {
        d.excerpt.run = run(0, &[b"message 0m", b"essage 1", b"message 2"])
    });
    target.refuses("ProofShape", |d| d.excerpt.proof.left.push(d.excerpt.proof.right.remove(0)));

    // The delivery ends in a hash, which these make 31 and 33 bytes long.
    let bytes = target.honest_bytes();
    assert_eq!(target.verdict(&bytes[..bytes.len() - 1]), Err(Malformed::Truncated.into()));
    assert_eq!(
        target.verdict(&[&bytes[..], &[0]].concat()),
        Err(Malformed::TrailingBytes(1).into())
    );
}

#[test]
fn hyperbridge_the_root_is_no_proof_for_a_leaf_outside_the_tree() {
    let head = source(&NET, 1).tree(TO).head();
    let proof = RangeProof { left: vec![head.root], right: vec![] };
    let past_the_end = Excerpt { run: run(1, &[FORGED]), proof: proof.clone() };
    assert_eq!(past_the_end.verify(&head), Err(Refusal::OutsideTree { range: 1..2, size: 1 }));
    let no_leaves = Excerpt { run: run(1, &[]), proof };
    assert_eq!(no_leaves.verify(&head), Err(Refusal::OutsideTree { range: 1..1, size: 1 }));
}

#[test]
fn hyperbridge_hashes_and_leaves_are_counted_exactly() {
    let target = Target::new();
    target.refuses("ProofShape", |d| d.excerpt.proof.right.push(Digest::default()));
    target.refuses("ProofShape", |d| _ = d.excerpt.proof.right.pop());
    let (Excerpt { run, proof }, head) = (target.honest.excerpt, target.source.tree(TO).head());
    assert_eq!(proof.verify(0..3, run.leaf_hashes().take(2), &head), Err(Refusal::ProofShape));
    assert_eq!(
        proof.verify(0..3, run.leaf_hashes().chain([head.root]), &head),
        Err(Refusal::ProofShape)
    );
    let overflowing = Run::from_packed(LANE, Sequence(u64::MAX - 1), run.packed().clone());
    assert_eq!(overflowing, Err(Malformed::Invalid("sequence number")));
}

#[test]
fn ronin_nothing_less_than_a_quorum_will_do() {
    let target = Target::new();
    let short = certify_by(&target.checkpoint, &NET.genesis.committee, 0..26);
    assert_eq!(
        short.verify(&NET.genesis.committee),
        Err(Refusal::TooFewSigners { found: 26, needed: 27 })
    );
    target.refuses("TooFewSigners", |d| d.certificate.signers = Signers::none(40));
    assert_eq!(Committee::new(vec![]), Err(Refusal::CommitteeSize { found: 0 }));
    assert_eq!(Committee::from_bytes(0u32.to_bytes()), Err(Malformed::Invalid("committee")));
    assert!((1..=MAX_MEMBERS).all(|n| 2 * quorum(n) - n > faults(n) && 3 * faults(n) < n));
}

#[test]
fn ronin_a_mistaken_genesis_makes_no_quorum_of_zero() {
    let genesis = changed(&NET.genesis, |genesis| {
        genesis.ledgers[0].governor_quorum = 0;
        genesis.ledgers[0].replicas.clear();
    });
    assert_eq!(genesis.check(), Err(Refusal::UnsoundLedger { ledger: LedgerId(0) }));
    let unsigned = testing::finalize_by(&Target::new().source.header, []);
    assert_eq!(unsigned.verify(&genesis), Err(Refusal::TooFewSigners { found: 0, needed: 1 }));
    let recovery = changed(&NET.recovery(LedgerId(0), Epoch(0), &committee(0..4)), |r| {
        r.approvals.truncate(1)
    });
    assert_eq!(recovery.verify(&genesis), Err(Refusal::TooFewSigners { found: 1, needed: 2 }));
}

#[test]
fn bitcoin_an_inner_node_is_not_a_leaf() {
    let (a, b, c) = (leaf_hash(b"a"), leaf_hash(b"b"), leaf_hash(b"c"));
    assert_ne!(leaf_hash(&[a.0, b.0].concat()), node_hash(&a, &b));
    let head = MemoryTree::from_iter([a, b, c]).head();
    assert!(RangeProof::default().verify(0..2, [node_hash(&a, &b), c], &head).is_err());
    assert_ne!(head.root, MemoryTree::from_iter([a, b, c, c]).head().root);
}

#[test]
fn cometbft_a_proof_for_one_index_proves_no_other() {
    let target = Target::new();
    let second = target.source.excerpt(TO, 1..2, 11);
    target
        .refuses("ProofShape", |d| d.excerpt = Excerpt { run: run(0, &[b"message 1"]), ..second });
    let first = target.source.excerpt(TO, 0..1, 11);
    target.refuses("WrongRoot", |d| d.excerpt = Excerpt { run: run(0, &[b"message 1"]), ..first });
}

#[test]
fn cometbft_lengths_are_exact_and_bounded() {
    let target = Target::new();
    target.refuses("BitmapLength", |d| d.certificate.signers.0.push(0));
    target.refuses("BitmapLength", |d| _ = d.certificate.signers.0.pop());
    let huge = u32::MAX.to_bytes();
    assert_eq!(Vec::<Checkpoint>::from_bytes(huge.clone()), Err(Malformed::Truncated));
    assert!(matches!(RangeProof::from_bytes(huge), Err(Malformed::TooLong { limit: 64, .. })));
}

#[test]
fn a_delivery_cannot_be_replayed_elsewhere() {
    let mut target = Target::new();
    for (source, destination) in [(2, 1), (0, 2), (1, 0)] {
        let lane = Lane { source: LedgerId(source), destination: LedgerId(destination) };
        target.client = LightClient::new(&NET.genesis, lane);
        target.refuses("WrongLane", |_| {});
        let relabelled =
            Run::from_packed(lane, Sequence(0), target.honest.excerpt.run.packed().clone());
        let refusal = if source == 0 { "OutsideTree" } else { "WrongLane" };
        target.refuses(refusal, |d| d.excerpt.run = relabelled.unwrap());
    }
    let elsewhere = changed(&NET.genesis, |genesis| genesis.network = NetworkId::default());
    target.client = LightClient::new(&elsewhere, LANE);
    target.refuses("WrongNetwork", |_| {});
    target.refuses("BadSignature", |d| d.certificate.checkpoint.network = elsewhere.network);
}

#[test]
fn a_valid_certificate_vouches_for_no_other_root_at_its_height() {
    let mut target = Target::new();
    let mut fork = forge(&NET.source(LANE.source), 3);
    let false_checkpoint = fork.cut().checkpoint();
    let certificate = changed(&target.honest.certificate, |c| c.checkpoint = false_checkpoint);
    assert_ne!(certificate.id(), target.honest.certificate.id());

    let certified = target.honest.certificate.verify(&NET.genesis.committee).unwrap();
    let proven = Delivery { certificate, excerpt: fork.excerpt(TO, 0..3, 3) }.prove().unwrap();
    assert_eq!(target.client.admit(&proven, &certified), Err(Refusal::WrongCheckpoint));
}

#[test]
fn a_front_runner_with_one_message_wastes_nothing_of_a_full_delivery() {
    let Target { mut client, source, checkpoint, honest } = Target::new();
    let certified = honest.certificate.verify(&NET.genesis.committee).unwrap();
    let full = source.delivery(&checkpoint, TO, 0..11).prove().unwrap();
    let fresh = |start, end| Ok(Admission::Fresh(Sequence(start)..Sequence(end)));
    assert_eq!(client.admit_before(Sequence(1), &full, &certified), fresh(0, 1));
    assert_eq!(client.admit(&full, &certified), fresh(1, 11));
    assert_eq!(client.admit(&full, &certified), Ok(Admission::AlreadyApplied));
}

#[test]
fn no_minority_can_change_the_committee() {
    let (network, sitting) = (NET.genesis.network, &NET.genesis.committee);
    let approved = NET.succession(Epoch(0), sitting, &committee(1..5));
    assert_eq!(approved.verify(network, sitting), Ok(()));
    let refusal = |change: fn(&mut Succession)| {
        name(&changed(&approved, change).verify(network, sitting).unwrap_err())
    };
    assert_eq!(refusal(|s| s.approvals.truncate(26)), "TooFewSigners");
    assert_eq!(refusal(|s| s.approvals[1] = s.approvals[0]), "SignersOutOfOrder");
    assert_eq!(refusal(|s| s.approvals[26].0 = Seat(40)), "NoSuchSeat");
    assert_eq!(refusal(|s| s.epoch = Epoch(1)), "BadSignature");
    assert_eq!(refusal(|s| s.next = committee(2..6)), "BadSignature");
    assert_eq!(approved.verify(NetworkId::default(), sitting), Err(Refusal::BadSignature));
}
