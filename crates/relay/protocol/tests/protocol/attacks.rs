//! Attacks that have worked on other bridges, against a committee of 40. Each fails with a specific
//! error, and leaves the light client unchanged.

#[path = "attacks/batch_verification.rs"]
mod batch_verification;
#[path = "attacks/keys.rs"]
mod keys;
#[path = "attacks/quorum.rs"]
mod quorum;

use std::sync::LazyLock;

use tidewater_protocol::testing::fuzz::{FORGED, LANE};
use tidewater_protocol::testing::{self, Outcome, TestSource, Testnet};
use tidewater_protocol::*;

use super::RULES;
use crate::fixtures::{TO, changed, forge, name, run, source};

static NET: LazyLock<Testnet> = LazyLock::new(|| Testnet::under(RULES, 40, 6));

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

    /// The result of submitting `bytes` to a copy of the client.
    fn verdict(&self, bytes: &[u8]) -> Result<Outcome, VerifyError> {
        // Rules 2 keep a payload that they cannot decode, and no ledger applies it.
        if let Submission::Undecoded { .. } = Submission::from_bytes(Bytes::copy_from_slice(bytes))?
        {
            return Err(DecodeError::Invalid("payload").into());
        }
        let mut client = self.client.clone();
        let verdict = testing::submit(&mut client, &NET.genesis, 0, Bytes::copy_from_slice(bytes));
        assert!(matches!(verdict, Ok(Outcome::Applied(_))) || client == self.client);
        verdict
    }

    fn honest_bytes(&self) -> Vec<u8> {
        Submission::Delivery(self.honest.clone()).to_bytes().into()
    }

    #[track_caller]
    fn refuses(&self, error: &str, change: impl FnOnce(&mut Delivery)) {
        let delivery = changed(&self.honest, change);
        batch_verification::agrees_on(&delivery.certificate, &self.honest.certificate);
        let bytes = Submission::Delivery(delivery).to_bytes();
        assert_eq!(name(&self.verdict(&bytes).unwrap_err()), error);
    }
}

#[test]
fn the_honest_delivery_is_applied() {
    let target = Target::new();
    let run = &target.honest.batch.messages;
    let message = |(sequence, body)| Message {
        id: MessageId { lane: run.lane(), sequence },
        body: Bytes::copy_from_slice(body),
    };
    let applied = Outcome::Applied(run.iter().map(message).collect());
    assert_eq!(target.verdict(&target.honest_bytes()), Ok(applied));
}

#[test]
fn nomad_no_root_is_trusted_by_default_even_after_a_restart() {
    let mut target = Target::new();
    let unknown = forge(&NET.source(LANE.source), 3);
    for _ in 0..2 {
        for root in [Digest::default(), TreeHead::empty().root] {
            target.refuses("WrongRoot", |d| {
                d.certificate.checkpoint.edit_rows(|rows| rows.outbound[TO.index()].root = root)
            });
        }
        target.refuses("BadSignature", |d| {
            d.certificate
                .checkpoint
                .edit_rows(|rows| rows.outbound[TO.index()] = unknown.tree(TO).head());
            d.batch = unknown.batch(TO, 0..3, 3);
        });
        target.client = LightClient::from_bytes(target.client.to_bytes()).unwrap();
    }
}

#[test]
fn bnb_a_forged_leaf_cannot_join_a_valid_range() {
    let target = Target::new();
    let padded = run(LANE, 0, &[b"message 0", b"message 1", b"message 2", FORGED]);
    target.refuses("ProofShape", |d| d.batch.messages = padded.clone());
    let proof = target.source.batch(TO, 0..4, 11).proof;
    target.refuses("WrongRoot", |d| d.batch = BatchWithProof { messages: padded, proof });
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
        d.batch.messages = run(LANE, 0, &[b"message 0m", b"essage 1", b"message 2"])
    });
    target.refuses("ProofShape", |d| d.batch.proof.left.push(d.batch.proof.right.remove(0)));

    // The delivery ends in a hash, which these cases make 31 and 33 bytes long.
    let bytes = target.honest_bytes();
    assert_eq!(target.verdict(&bytes[..bytes.len() - 1]), Err(DecodeError::Truncated.into()));
    assert_eq!(
        target.verdict(&[&bytes[..], &[0]].concat()),
        Err(DecodeError::TrailingBytes(1).into())
    );
}

#[test]
fn hyperbridge_the_root_is_no_proof_for_a_leaf_outside_the_tree() {
    let head = source(&NET, 1).tree(TO).head();
    let proof = RangeProof { left: vec![head.root], right: vec![] };
    let past_the_end = BatchWithProof { messages: run(LANE, 1, &[FORGED]), proof: proof.clone() };
    assert_eq!(past_the_end.verify(&head), Err(VerifyError::OutsideTree { range: 1..2, size: 1 }));
    let no_leaves = BatchWithProof { messages: run(LANE, 1, &[]), proof };
    assert_eq!(no_leaves.verify(&head), Err(VerifyError::OutsideTree { range: 1..1, size: 1 }));
}

#[test]
fn hyperbridge_hashes_and_leaves_are_counted_exactly() {
    let target = Target::new();
    target.refuses("ProofShape", |d| d.batch.proof.right.push(Digest::default()));
    target.refuses("ProofShape", |d| _ = d.batch.proof.right.pop());
    let (BatchWithProof { messages: run, proof }, head) =
        (target.honest.batch, target.source.tree(TO).head());
    assert_eq!(proof.verify(0..3, run.leaf_hashes().take(2), &head), Err(VerifyError::ProofShape));
    assert_eq!(
        proof.verify(0..3, run.leaf_hashes().chain([head.root]), &head),
        Err(VerifyError::ProofShape)
    );
    let overflowing = MessageBatch::from_packed(LANE, Sequence(u64::MAX - 1), run.packed().clone());
    assert_eq!(overflowing, Err(DecodeError::Invalid("sequence number")));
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
    let second = target.source.batch(TO, 1..2, 11);
    target.refuses("ProofShape", |d| {
        d.batch = BatchWithProof { messages: run(LANE, 0, &[b"message 1"]), ..second }
    });
    let first = target.source.batch(TO, 0..1, 11);
    target.refuses("WrongRoot", |d| {
        d.batch = BatchWithProof { messages: run(LANE, 0, &[b"message 1"]), ..first }
    });
}

#[test]
fn cometbft_lengths_are_exact_and_bounded() {
    let target = Target::new();
    target.refuses("BitmapLength", |d| d.certificate.signers.0.push(0));
    target.refuses("BitmapLength", |d| _ = d.certificate.signers.0.pop());
    let huge = u32::MAX.to_bytes();
    assert_eq!(Vec::<Checkpoint>::from_bytes(huge.clone()), Err(DecodeError::Truncated));
    assert!(matches!(RangeProof::from_bytes(huge), Err(DecodeError::TooLong { limit: 64, .. })));
}

#[test]
fn a_delivery_cannot_be_replayed_elsewhere() {
    let mut target = Target::new();
    for (source, destination) in [(2, 1), (0, 2), (1, 0)] {
        let lane = Lane { source: LedgerId(source), destination: LedgerId(destination) };
        target.client = LightClient::new(&NET.genesis, lane);
        target.refuses("WrongLane", |_| {});
        let relabelled = MessageBatch::from_packed(
            lane,
            Sequence(0),
            target.honest.batch.messages.packed().clone(),
        );
        let error = if source == 0 { "OutsideTree" } else { "WrongLane" };
        target.refuses(error, |d| d.batch.messages = relabelled.unwrap());
    }
    let elsewhere = changed(&NET.genesis, |genesis| genesis.network = NetworkId::default());
    target.client = LightClient::new(&elsewhere, LANE);
    target.refuses("WrongNetwork", |_| {});
    target.refuses("BadSignature", |d| d.certificate.checkpoint.network = elsewhere.network);
}

#[test]
fn a_front_runner_with_one_message_wastes_nothing_of_a_full_delivery() {
    let Target { mut client, source, checkpoint, honest } = Target::new();
    let certified = honest.certificate.verify(&NET.genesis.committee).unwrap();
    let full = source.delivery(&checkpoint, TO, 0..11).prove().unwrap();
    let fresh = |start, end| Ok(RangeStatus::Fresh(Sequence(start)..Sequence(end)));
    assert_eq!(client.accept_delivery_before(Sequence(1), &full, &certified), fresh(0, 1));
    assert_eq!(client.accept_delivery(&full, &certified), fresh(1, 11));
    assert_eq!(client.accept_delivery(&full, &certified), Ok(RangeStatus::AlreadyApplied));
}

#[test]
fn a_verified_delivery_is_accepted_on_its_own_lane_only() {
    let honest = Target::new().honest;
    let certified = honest.certificate.verify(&NET.genesis.committee).unwrap();
    let mut other = LightClient::new(&NET.genesis, Lane { destination: LedgerId(2), ..LANE });
    assert_eq!(
        other.accept_delivery(&honest.prove().unwrap(), &certified),
        Err(VerifyError::WrongLane { found: LANE })
    );
}
