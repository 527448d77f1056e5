//! `evidence.json`.

use serde_json::{Value, json};
use tidewater_protocol::testing::{
    TestSource, Testnet, certify_by, finalize, fuzz, governor_key, vote,
};
use tidewater_protocol::*;

use super::{Cases, network, pin_groups};
use crate::fixtures::{TO, changed, indices, source};

const SOURCE: LedgerId = LedgerId(0);

fn judged_in(net: &Testnet) -> Cases<impl FnMut(Bytes) -> Result<Value, VerifyError>> {
    Cases::new(|bytes| {
        let offline = OfflineEvidence::from_bytes(bytes)?;
        let (verified, evidence) =
            (offline.verify(&net.genesis)?, offline.resolve_committee(&net.genesis)?);
        assert_eq!(
            Evidence::from_bytes(evidence.to_bytes()).unwrap().verify(&net.genesis).as_ref(),
            Ok(&verified)
        );
        let replicas = Vec::from_iter(verified.replicas().iter().map(|(index, _)| index));
        Ok(
            json!({ "id": evidence.id(), "seats": indices(&verified), "replicas": replicas, "offence": verified.offence() }),
        )
    })
}

/// A source with one leaf in its trail, and one in its lane.
fn started(net: &Testnet) -> TestSource {
    let mut source = source(net, 1);
    source.send(SOURCE, b"block");
    (source.applied[TO.index()].size, source.header.time_ms) = (1, 10);
    source
}

/// Each way to make the `later` of two honest headers conflict with the `earlier`.
fn conflicts(earlier: &Header, later: &Header) -> Vec<(String, Header)> {
    let mut all = vec![
        ("one height".to_owned(), Header { height: earlier.height, ..later.clone() }),
        ("an earlier time".to_owned(), Header { time_ms: 9, ..later.clone() }),
        ("fewer applied".to_owned(), changed(later, |it| it.applied[TO.index()].size = 0)),
    ];
    for (name, to) in [("lane", TO.index()), ("trail", SOURCE.index())] {
        all.push((
            format!("a shorter {name}"),
            changed(later, |it| it.outbound[to] = TreeHead::empty()),
        ));
        all.push((
            format!("another {name}"),
            changed(later, |it| it.outbound[to].root = Digest::of(b"other")),
        ));
    }
    all
}

/// The pairs of attestations of two headers, each by its own committee, with the offence if they conflict.
fn pairs(
    [a, b]: [(&Header, &Committee); 2],
) -> [(&'static str, &'static str, Attestation, Attestation); 5] {
    let cast = |(header, committee): (&Header, _)| vote(&header.checkpoint(), committee, 3).into();
    let (low, high) =
        (certify_by(&a.0.checkpoint(), a.1, 0..5), certify_by(&b.0.checkpoint(), b.1, 2..7));
    [
        ("votes", "equivocation", cast(a), cast(b)),
        ("certificates", "guilty-committee", low.clone().into(), high.clone().into()),
        ("a certificate and a header", "dispute", low.into(), finalize(b.0).into()),
        ("a header and a certificate", "dispute", finalize(a.0).into(), high.into()),
        ("headers", "fork", finalize(a.0).into(), finalize(b.0).into()),
    ]
}

/// Adds the evidence that each pair of attestations of two conflicting headers gives.
fn convict(
    cases: &mut Cases<impl FnMut(Bytes) -> Result<Value, VerifyError>>,
    (net, chain): (&Testnet, &Chain),
    about: &str,
    both: [(&Header, &Committee); 2],
) {
    for (kinds, offence, a, b) in pairs(both) {
        let about = format!("{kinds}: {about}");
        let (evidence, _) = OfflineEvidence::find(&net.genesis, a, b, chain, &[]).expect(&about);
        assert_eq!(cases.valid(&about, &evidence)["offence"], offence, "{about}");
    }
}

fn accuse(
    first: impl Into<Attestation>,
    second: impl Into<Attestation>,
    conflict: ConflictKind,
) -> OfflineEvidence {
    OfflineEvidence {
        first: first.into(),
        second: second.into(),
        conflict,
        chain: Chain::EMPTY,
        revisions: Vec::new(),
    }
}

fn within_rules_2() -> Value {
    let net = network();
    let (mut cases, committee, mut source) =
        (judged_in(&net), &net.genesis.committee, started(&net));
    let (first, second) = (source.cut(), source.cut());
    for (about, lie) in conflicts(&first, &second) {
        convict(
            &mut cases,
            (&net, &Chain::EMPTY),
            &about,
            [(&first, committee), (&lie, committee)],
        );
    }
    let handover = Header { next: Some(Digest::of(b"next")), ..first.clone() };
    convict(
        &mut cases,
        (&net, &Chain::EMPTY),
        "past a handover",
        [(&handover, committee), (&second, committee)],
    );
    let later_epoch = finalize(&Header { epoch: Epoch(1), ..first.clone() });
    cases.valid(
        "an epoch that fell",
        &accuse(later_epoch, finalize(&second), ConflictKind::EpochsDisagree),
    );

    let shrank = ConflictKind::LaneShrank { destination: TO };
    let truth = source.certify(&first.checkpoint());
    let honest = source.certify(&second.checkpoint()).narrowed(TO);
    let lie = source.certify(
        &changed(&second, |it| (it.outbound[1], it.time_ms) = (TreeHead::empty(), 9)).checkpoint(),
    );
    let false_row = honest.clone().with_opening(lie.narrowed(TO).opening().cloned());
    for (about, second) in [
        ("an honest pair", honest),
        ("a false row under an honest certificate", false_row),
        ("a missing row", lie.clone().with_opening(None)),
        ("another peer's row", lie.narrowed(LedgerId(2))),
    ] {
        cases.refused(about, "NoClash", &accuse(truth.clone(), second, shrank.clone()));
    }
    cases.refused(
        "a needless row",
        "Malformed",
        &accuse(truth.clone(), lie.narrowed(TO), ConflictKind::TimeFell),
    );
    source.hand_over(&net.committee(0..8));
    let next = Header { time_ms: 9, ..source.cut() };
    cases.refused(
        "across another change",
        "NoClash",
        &accuse(truth, source.certify(&next.checkpoint()), ConflictKind::TimeFell),
    );
    cases.group("within rules 2", &net)
}

fn across_a_switch() -> Value {
    let net = fuzz::network();
    let (mut cases, old, mut source) = (judged_in(&net), &net.genesis.committee, started(&net));
    let new = &net.switched(old);
    source.cut();
    let before = source.cut();
    let chain = Chain::from(vec![source.hand_over(new)]);
    let after = source.cut();
    let lower =
        ("the new form below the old".to_owned(), Header { height: Height(1), ..after.clone() });
    for (about, lie) in conflicts(&before, &after).into_iter().chain([lower]) {
        convict(&mut cases, (&net, &chain), &about, [(&before, old), (&lie, new)]);
    }
    for (kinds, _, a, b) in pairs([(&before, old), (&after, new)]) {
        assert_eq!(OfflineEvidence::find(&net.genesis, a.clone(), b.clone(), &chain, &[]), None);
        cases.refused(
            &format!("{kinds}: honest"),
            "NoClash",
            &accuse(a, b, ConflictKind::EpochsDisagree),
        );
    }
    let past = accuse(
        chain.handovers[0].attestation(),
        source.certify(&after.checkpoint()),
        ConflictKind::PastHandover,
    );
    cases.refused("the switch's handover and the next checkpoint", "NoClash", &past);
    let old_past = Checkpoint { height: Height((1 << 40) + 2), ..before.checkpoint() };
    let beyond = accuse(finalize(&after), source.certify(&old_past), ConflictKind::EpochsDisagree);
    assert_eq!(
        cases.valid("an old height above 2^40, past the switch", &beyond)["offence"],
        "dispute"
    );
    let (truth, others) =
        (source.certify(&before.checkpoint()), testing::reseating(new, (0..7).rev()));
    for (about, epoch, committee) in [("two epochs later", 2, new), ("other seats", 1, &others)] {
        let lie = Checkpoint {
            time_ms: 9,
            epoch: Epoch(epoch),
            committee: committee.digest(),
            ..after.checkpoint()
        };
        cases.refused(
            about,
            "NoClash",
            &accuse(truth.clone(), testing::certify(&lie, committee), ConflictKind::TimeFell),
        );
    }
    cases.group("across a switch", &net)
}

fn against_a_halt() -> Value {
    let net = network();
    let (mut cases, mut source) = (judged_in(&net), started(&net));
    let (last, forged) = (source.cut(), source.cut().checkpoint());
    let unsigned = Halt {
        network: last.network,
        source: SOURCE,
        era: last.era,
        height: last.height,
        until_ms: forged.time_ms + 1,
        approvals: Vec::new(),
    };
    let signed_by = |governors: u16, mut halt: Halt| {
        (0..governors).for_each(|index| halt.approve(index, &governor_key(SOURCE, index)));
        halt
    };
    let halt = signed_by(2, unsigned.clone());
    let certificate = source.certify(&forged);
    let (found, _) =
        OfflineEvidence::find(&net.genesis, certificate.clone(), halt.clone(), &Chain::EMPTY, &[])
            .expect("a dispute");
    assert_eq!(cases.valid("a block during the halt", &found)["offence"], "dispute");

    let denied = found.second;
    let deny = |halt: Halt| accuse(halt, denied.clone(), ConflictKind::TimeFell);
    for (about, claim) in [
        ("a block after the halt", Halt { until_ms: forged.time_ms, ..unsigned.clone() }),
        ("the last block itself", Halt { height: forged.height, ..unsigned.clone() }),
        ("another era", Halt { era: Era(1), ..unsigned.clone() }),
    ] {
        cases.refused(about, "NoClash", &deny(signed_by(2, claim)));
    }
    let against = |other: Attestation| accuse(halt.clone(), other, ConflictKind::TimeFell);
    let cast = vote(&forged, &net.genesis.committee, 3).with_opening(None);
    let header = finalize(&Header { height: forged.height, ..last }).with_opening(None);
    for (about, evidence) in [
        ("another conflict", accuse(halt.clone(), denied.clone(), ConflictKind::EpochsDisagree)),
        ("a halt that comes second", accuse(denied.clone(), halt.clone(), ConflictKind::TimeFell)),
        ("a vote", against(cast.into())),
        ("a header", against(header.into())),
    ] {
        cases.refused(about, "NoClash", &evidence);
    }
    cases.refused("a needless row", "Malformed", &against(certificate.narrowed(TO).into()));
    cases.refused("one governor", "TooFewSigners", &deny(signed_by(1, unsigned)));
    let longer = Halt { until_ms: halt.until_ms + 1, ..halt };
    cases.refused("a longer halt than was signed", "BadSignature", &deny(longer));
    cases.group("against a halt", &net)
}

#[test]
fn evidence_keeps_its_bytes_and_verdicts() {
    pin_groups("evidence", [within_rules_2(), across_a_switch(), against_a_halt()]);
}
