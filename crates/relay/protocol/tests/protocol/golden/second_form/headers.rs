//! `rows.json` and `headers.json`.

use serde_json::json;
use tidewater_protocol::testing::{finalize, finalize_by, fuzz};
use tidewater_protocol::*;

use super::{Cases, network, opened, patched, pin_groups};
use crate::fixtures::{TO, changed, source};

/// A header of ledger 0, in which each of so many `ledgers` has rows of its own.
fn header_of(ledgers: u16) -> Header {
    let head = |size: u64| TreeHead { size, root: Digest::of(&size.to_be_bytes()) };
    let peers = 0..u64::from(ledgers);
    let mut header = Header {
        time_ms: 1234,
        block: Digest::of(b"block"),
        entries: head(9),
        outbound: peers.clone().map(|peer| head(2 * peer + 1)).collect(),
        applied: peers.clone().map(|peer| head(2 * peer)).collect(),
        adopted: peers.clone().map(|peer| Era(peer % 3)).collect(),
        settled: peers.collect(),
        ..source(&network(), 0).cut()
    };
    header.applied[0] = TreeHead::empty();
    header.log_event(TO, &Digest::of(b"event"));
    header
}

#[test]
fn a_root_opens_to_one_row_for_each_peer() {
    let mut cases = Cases::new(|bytes| {
        let mut reader = Reader::new(bytes);
        let (peer, checkpoint) =
            (reader.read()?, Checkpoint::decode_opened(Rules::TWO, &mut reader)?);
        reader.finish()?;
        let Row { outbound, applied, adopted, .. } = checkpoint.row(peer)?;
        Ok(json!({ "outbound": outbound.size, "applied": applied.size, "adopted": adopted }))
    });
    for ledgers in [2, 3, 6, 128, 129, 1024] {
        let checkpoint = header_of(ledgers).checkpoint();
        for peer in (1..ledgers).map(LedgerId) {
            let narrowed = checkpoint.narrowed(peer);
            let decoded = Checkpoint::from_bytes(narrowed.to_bytes()).unwrap();
            assert_eq!(decoded.row(peer).unwrap(), checkpoint.row(peer).unwrap());
            if peer.0 < 6 || peer.0.is_power_of_two() || peer.0 + 2 >= ledgers {
                let row =
                    cases.valid(&format!("peer {peer} of {ledgers}"), &(peer, opened(&narrowed)));
                assert_eq!(row["applied"], 2 * peer.0);
            }
        }
    }
    let header = header_of(6);
    let (checkpoint, peer) = (header.checkpoint(), LedgerId(2));
    let narrowed = checkpoint.narrowed(peer);
    let with = |change: &dyn Fn(&mut Opening<Row>)| {
        opened(&narrowed.clone().with_opening(Some(changed(narrowed.opening().unwrap(), change))))
    };
    cases.refused("a false row", "WrongRoot", &(peer, with(&|it| it.row.outbound.size += 1)));
    cases.refused("another peer's row", "WrongLane", &(TO, opened(&narrowed)));
    cases.refused("an altered peer", "WrongRoot", &(TO, with(&|it| it.row.peer = TO)));
    cases.refused("a peer beyond the last", "OutsideTree", &(6u16, with(&|it| it.row.peer.0 = 6)));
    cases.refused(
        "a path too long",
        "ProofShape",
        &(peer, with(&|it| it.path.0.push(it.path.0[0]))),
    );
    cases.refused("a path too short", "ProofShape", &(peer, with(&|it| _ = it.path.0.remove(0))));
    let log_path = header.log_opening(peer).unwrap().path;
    cases.refused("a log row's path", "WrongRoot", &(peer, with(&|it| it.path = log_path.clone())));
    let mut own = checkpoint.narrowed(TO).opening().unwrap().clone();
    own.path.0[0] = std::mem::replace(&mut own.row, Row::empty(LedgerId(0))).leaf();
    cases.refused("the source's own row", "WrongLane", &(0u16, with(&|it| *it = own.clone())));
    for (about, error, offset, bytes) in [
        ("a count that needs a shorter path", "ProofShape", 196, &[0, 4][..]),
        ("no ledger", "Malformed", 196, &[0, 0]),
        ("1,025 ledgers", "Malformed", 196, &[4, 1]),
        ("a root of zeros", "WrongRoot", 198, &[0; 32]),
    ] {
        cases.refused(about, error, &(peer, patched(&opened(&narrowed), offset, bytes)));
    }
    pin_groups("rows", [cases.group("a peer, a checkpoint and an opening", &network())]);
}

#[test]
fn among_128_ledgers_a_delivery_carries_548_bytes_of_its_checkpoint() {
    let mut source = source(&network(), 1);
    let batch = source.batch(TO, 0..1, 1);
    let small = source.cut().checkpoint();
    let certificate =
        Certificate { checkpoint: header_of(128).checkpoint(), ..source.certify(&small) };
    let rest = certificate.to_bare_bytes().len() - 230 + batch.to_bytes().len();
    assert_eq!(Delivery { certificate, batch }.to_bare_bytes().len() - rest, 548);
}

#[test]
fn only_a_proof_may_show_a_header_without_all_of_its_rows() {
    let (genesis, signed) = (network().genesis, finalize(&header_of(3)));
    let narrowed = SignedHeader::from_bytes(signed.narrowed(TO).to_bytes()).unwrap();
    assert!(matches!(narrowed.verify(&genesis), Err(VerifyError::Malformed(_))));
    let verified = narrowed.verify_narrowed(&genesis).unwrap();
    assert_eq!(verified.checkpoint(), signed.verify(&genesis).unwrap().checkpoint());
    assert_eq!(narrowed.header.row(TO), signed.header.row(TO));
    assert!(narrowed.header.row(LedgerId(2)).is_err());
}

#[test]
fn headers_and_history_proofs_keep_their_bytes_and_verdicts() {
    let net = network();
    let describe = |signed: SignedHeader| {
        let checkpoint = signed.verify_narrowed(&net.genesis)?.checkpoint().clone();
        Ok(json!({
            "digest": checkpoint.block, "era": checkpoint.era, "number": checkpoint.height,
            "checkpoint": hex::encode(checkpoint.to_bare_bytes()), "checkpoint_digest": checkpoint.digest(),
        }))
    };
    let mut bare = Cases::new(|bytes| describe(SignedHeader::from_bare_bytes(Rules::TWO, bytes)?));
    let header = header_of(3);
    let signed = finalize(&header);
    assert_eq!((header.to_bare_bytes().len(), signed.to_bare_bytes().len()), (367, 573));
    let described = bare.valid("three replicas", &Bare(&signed));
    let handover = Header { next: Some(Digest::of(b"next")), epoch: Epoch(7), ..header.clone() };
    bare.valid("a handover", &Bare(&finalize(&handover)));
    for (about, era, number) in
        [("the last number of an era", 1, (1 << 40) - 1), ("the first of the next", 2, 0)]
    {
        let later = finalize(&Header { era: Era(era), height: Height(number), ..header.clone() });
        let found = bare.valid(about, &Bare(&later));
        assert_eq!((&found["era"], &found["number"]), (&json!(era), &json!(number)));
    }
    bare.refused("two replicas", "TooFewSigners", &Bare(&finalize_by(&header, 0..2)));
    bare.refused("fewer ledgers than genesis has", "LaneCount", &Bare(&finalize(&header_of(2))));
    bare.refused("rules 3", "Malformed", &patched(&Bare(&signed), 1, &[3]));
    bare.refused(
        "a height of 2^63",
        "Malformed",
        &patched(&Bare(&signed), 36, &(1u64 << 63).to_be_bytes()),
    );
    for offset in [43, 51, 59, 60, 92, 124, 163, 164, 197, 198, 230, 269, 270, 302, 334] {
        let altered = patched(&Bare(&signed), offset, &[signed.to_bare_bytes()[offset] ^ 4]);
        bare.refused(&format!("byte {offset} altered"), "BadSignature", &altered);
    }

    let mut between_nodes = Cases::new(|bytes| describe(SignedHeader::from_bytes(bytes)?));
    assert_eq!(between_nodes.valid("every row", &signed), described);
    assert_eq!(between_nodes.valid("one row", &signed.narrowed(TO)), described);
    for (about, change) in [
        ("a false row", (|it| it.adopted[2].0 += 1) as fn(&mut Header)),
        ("an own row that is not empty", |it| it.applied[0].size = 1),
        ("a false log row", |it| it.settled[2] += 1),
    ] {
        between_nodes.refused(
            about,
            "BadSignature",
            &changed(&signed, |it| change(&mut it.header)),
        );
    }
    for (about, entries) in
        [("a log row of zeros at the end", 1), ("a log row beyond the last ledger", 2)]
    {
        let mut padded = signed.clone();
        let HeaderForm::Whole { logs, .. } = &mut padded.header.form else { unreachable!() };
        logs.extend([Default::default(), logs[1]].into_iter().take(entries));
        assert_eq!(padded.header.digest(), signed.header.digest());
        between_nodes.refused(about, "Malformed", &padded);
    }
    let overflowing = changed(&signed, |it| it.header.height.0 += 1 << 40);
    between_nodes.refused("a number of 2^40 or more", "Malformed", &overflowing);
    pin_groups(
        "headers",
        [
            bare.group("signed headers", &net),
            between_nodes.group("signed headers between nodes", &net),
            history(),
        ],
    );
}

fn history() -> serde_json::Value {
    let net = fuzz::network();
    let mut cases =
        Cases::new(|bytes| Ok(json!(HistoryProof::from_bytes(bytes)?.verify(&net.genesis)?)));
    let mut source = source(&net, 1);
    source.hand_over(&net.switched(&net.genesis.committee));
    let first = source.cut();
    assert_eq!(first.history(), Some(Digest::default()));
    source.cut();
    source.header.is_checkpoint = false;
    let (second, committee) = (source.cut(), source.committee().clone());
    let recovered = source.recover(&committee).signed_header.header;
    let digests = [&first, &second, &recovered].map(|it| it.checkpoint().digest()).to_vec();
    let proof =
        HistoryProof { start: Digest::default(), digests, signed_header: finalize(&source.cut()) };
    cases.valid("from a switch, past a block that is no checkpoint and a recovery", &proof);
    let start = second.history().unwrap();
    cases.valid(
        "from a later checkpoint",
        &HistoryProof { start, digests: proof.digests[1..].into(), ..proof.clone() },
    );
    cases.refused("a digest dropped", "WrongRoot", &changed(&proof, |it| _ = it.digests.remove(1)));
    cases.refused("a digest added", "WrongRoot", &changed(&proof, |it| it.digests.push(start)));
    cases.refused("a digest moved", "WrongRoot", &changed(&proof, |it| it.digests.swap(0, 1)));
    cases.group("history proofs", &net)
}
