//! `vectors/evidence.json`: valid evidence with its offenders, and invalid evidence.

use serde_json::json;
use tidewater_protocol::testing::fuzz::network;
use tidewater_protocol::testing::{certify, certify_by, committee, finalize, finalize_by, vote};
use tidewater_protocol::*;

use super::{Cases, pin};
use crate::fixtures::{TO, changed, forge, indices, send, source};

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

#[test]
fn evidence_keeps_its_bytes_and_verdicts() {
    use ConflictKind::{EpochsDisagree, LaneShrank, PastHandover, SameHeight, TimeFell};
    let net = network();
    let founders = &net.genesis.committee;
    let mut cases = Cases::new(|bytes| {
        let verified = OfflineEvidence::from_bytes(bytes)?.verify(&net.genesis)?;
        let replicas: Vec<_> = verified.replicas().iter().map(|(index, _)| index).collect();
        Ok(json!({
            "seats": indices(&verified),
            "names": verified.offenders().iter().map(|offender| &offender.name).collect::<Vec<_>>(),
            "replicas": replicas,
            "offence": verified.offence(),
            "freezes": verified.freezes(),
        }))
    });
    let low = |header: &Header| certify_by(&header.checkpoint(), founders, 0..5);
    let high = |header: &Header| certify_by(&header.checkpoint(), founders, 2..7);
    let cast = |header: &Header, signer| vote(&header.checkpoint(), founders, signer);

    let mut honest = source(&net, 5);
    let mut fork = forge(&honest, 1);
    send(&mut honest, 2);
    let (true_1, false_1) = (honest.cut(), fork.cut());
    let retired = honest.clone().hand_over(&committee(3..7));
    send(&mut honest, 4);
    let (true_2, false_2, true_3) = (honest.cut(), fork.cut(), honest.cut());
    let shrank = LaneShrank { destination: TO };
    let batches = [honest.batch(TO, 5..6, 11)];
    let (diverge, _) =
        OfflineEvidence::find(&net.genesis, low(&false_1), high(&true_2), &Chain::EMPTY, &batches)
            .unwrap();

    let mut convicts = |about, signers: &[u16], evidence: &OfflineEvidence| {
        let verdict = cases.valid(about, evidence);
        assert_eq!(
            (&verdict["seats"], &verdict["freezes"]),
            (&json!(signers), &json!(signers.len() > 2))
        );
    };
    let twice = accuse(low(&true_1), high(&false_1), SameHeight);
    convicts("two certificates at one height", &[2, 3, 4], &twice);
    convicts("a lane shrank", &[2, 3, 4], &accuse(low(&true_1), high(&false_2), shrank.clone()));
    convicts("lanes diverge", &[2, 3, 4], &diverge);
    convicts(
        "signed past a handover",
        &[2, 3, 4],
        &accuse(retired.attestation(), high(&true_3), PastHandover),
    );
    convicts("two votes", &[6], &accuse(cast(&true_1, 6), cast(&false_1, 6), SameHeight));
    convicts(
        "a vote and a certificate",
        &[1],
        &accuse(low(&true_1), cast(&false_1, 1), SameHeight),
    );
    let batched = |header: &Header, signers| {
        testing::certify_in_batches(&header.checkpoint(), founders, signers)
    };
    let both = accuse(batched(&true_1, 0..5), batched(&false_1, 2..7), SameHeight);
    convicts("two certificates of batch votes", &[2, 3, 4], &both);
    let mixed = accuse(low(&true_1), batched(&false_1, 2..7), SameHeight);
    convicts("one certificate of each kind", &[2, 3, 4], &mixed);
    let one_batch = [&true_1, &false_1].map(|header| (header.checkpoint(), ValidatorIndex(6)));
    let in_one = Vote::sign_batch(&one_batch, &testing::vote_key(6));
    convicts(
        "two votes in one batch",
        &[6],
        &accuse(in_one[0].clone(), in_one[1].clone(), SameHeight),
    );
    convicts(
        "one vote of each kind",
        &[6],
        &accuse(cast(&true_1, 6), in_one[1].clone(), SameHeight),
    );
    let later = changed(&true_1, |header| header.time_ms = 1);
    convicts("time fell", &[2, 3, 4], &accuse(low(&later), high(&true_2), TimeFell));
    let counted = changed(&true_1, |header| header.applied[2].size = 1);
    let fell = ConflictKind::AppliedFell { source: LedgerId(2) };
    convicts("a count fell", &[2, 3, 4], &accuse(low(&counted), high(&true_2), fell.clone()));
    let rerooted = changed(&true_1, |header| header.applied[2].root = Digest::default());
    let undone = accuse(low(&rerooted), high(&true_2), fell.clone());
    convicts("as many applied under another root", &[2, 3, 4], &undone);
    let adopted = changed(&true_2, |header| header.adopted[2] = Era(1));
    let reopened = accuse(low(&counted), high(&adopted), fell.clone());
    convicts("an adopted era fell", &[2, 3, 4], &accuse(low(&adopted), high(&true_3), fell));
    let forked = accuse(finalize(&true_1), finalize_by(&false_1, 1..4), SameHeight);

    let next = committee(3..10);
    let handover = honest.hand_over(&next);
    let (mut fork, mut recovered) = (forge(&honest, 1), honest.clone());
    let (true_5, false_5) = (honest.cut().checkpoint(), fork.cut().checkpoint());
    let bare = accuse(certify(&true_5, &next), certify(&false_5, &next), SameHeight);
    convicts(
        "in a later epoch",
        &[0, 1, 2, 3, 4],
        &changed(&bare, |e| e.chain.handovers.push(handover.clone())),
    );

    let mut freezes = |about, offence, replicas: &[u16], evidence: &OfflineEvidence| {
        let named = json!({ "seats": [], "names": [], "replicas": replicas, "offence": offence, "freezes": true });
        assert_eq!(cases.valid(about, evidence), named);
    };
    let dispute = accuse(finalize(&true_1), high(&false_1), SameHeight);
    freezes("a certificate against finality", "dispute", &[], &dispute);
    freezes("two finality proofs", "fork", &[1, 2], &forked);
    let ahead = changed(&true_1, |header| header.epoch = Epoch(1));
    let fell = accuse(finalize(&ahead), finalize(&true_2), EpochsDisagree);
    freezes("an epoch that fell", "fork", &[0, 1, 2], &fell);
    let swapped = changed(&true_2, |header| header.committee = next.digest());
    let two = accuse(finalize(&true_1), finalize(&swapped), EpochsDisagree);
    freezes("two committees in one epoch", "fork", &[0, 1, 2], &two);

    let other_term = accuse(finalize(&ahead), low(&true_2), EpochsDisagree);
    freezes("a certificate against finality of another epoch", "dispute", &[], &other_term);
    let rival = accuse(low(&true_1), finalize(&swapped), EpochsDisagree);
    freezes("a certificate against finality for another committee", "dispute", &[], &rival);

    cases.refused("a count that fell at an adoption", "NoClash", &reopened);
    let lone = accuse(finalize(&true_1), cast(&false_1, 6), SameHeight);
    cases.refused("a vote against finality", "NoClash", &lone);
    cases.refused(
        "one time at two heights",
        "NoClash",
        &accuse(low(&true_1), high(&true_2), TimeFell),
    );
    let rose = accuse(
        finalize(&true_1),
        finalize(&changed(&true_2, |h| h.epoch = Epoch(1))),
        EpochsDisagree,
    );
    cases.refused("an epoch that rose", "NoClash", &rose);
    cases.refused("without its handover", "Malformed", &bare);
    cases.refused(
        "replicas, with a handover",
        "Malformed",
        &changed(&forked, |e| e.chain.handovers.push(handover.clone())),
    );
    cases.refused(
        "one checkpoint under two bitmaps",
        "NoClash",
        &accuse(low(&true_1), high(&true_1), SameHeight),
    );
    cases.refused("two heights", "NoClash", &accuse(low(&true_1), high(&true_2), SameHeight));
    let other = net.source(LedgerId(2)).cut();
    cases.refused("two sources", "NoClash", &accuse(low(&true_1), high(&other), SameHeight));
    let elsewhere = changed(&false_1, |header| header.network = NetworkId::default());
    cases.refused("two networks", "NoClash", &accuse(low(&true_1), high(&elsewhere), SameHeight));
    cases.refused(
        "a lane that grew",
        "NoClash",
        &accuse(low(&true_1), high(&true_2), shrank.clone()),
    );
    cases.refused(
        "growth in reverse order",
        "NoClash",
        &accuse(low(&true_2), high(&true_1), shrank),
    );
    cases.refused(
        "a height before the handover",
        "NoClash",
        &accuse(retired.attestation(), high(&true_1), PastHandover),
    );
    cases.refused(
        "the next epoch",
        "NoClash",
        &accuse(handover.attestation(), certify(&true_5, &next), PastHandover),
    );
    cases.refused(
        "a divergence from other checkpoints",
        "NoClash",
        &changed(&diverge, |e| e.first = low(&true_1).into()),
    );
    let short = certify_by(&false_1.checkpoint(), founders, 0..4);
    cases.refused(
        "a certificate short of a quorum",
        "TooFewSigners",
        &accuse(low(&true_1), short, SameHeight),
    );
    let padded = changed(&high(&false_1), |certificate| certificate.signers.0[0] |= 1);
    cases.refused(
        "an honest seat added to the bitmap",
        "BadSignature",
        &accuse(low(&true_1), padded, SameHeight),
    );
    let framed = changed(&cast(&false_1, 6), |vote| vote.signer = ValidatorIndex(0));
    cases.refused(
        "a vote in another's name",
        "BadSignature",
        &accuse(cast(&true_1, 0), framed, SameHeight),
    );
    cases.refused(
        "two validators, a vote each",
        "NoCulprit",
        &accuse(cast(&true_1, 0), cast(&false_1, 6), SameHeight),
    );
    cases.refused(
        "a header that is not final",
        "TooFewSigners",
        &accuse(finalize_by(&false_1, 0..2), low(&true_1), SameHeight),
    );

    let rescuers = committee(10..14);
    let recovery = recovered.recover(&rescuers);
    let abandoned = fork.cut();
    let rightly = certify(&recovered.cut().checkpoint(), &rescuers);
    let stale =
        changed(&accuse(rightly, finalize(&abandoned), SameHeight), |e| e.chain = recovery.into());
    cases.refused("a recovered committee against the abandoned branch", "NoClash", &stale);
    let resumed = changed(&recovered.header, |header| header.height = abandoned.height);
    cases.refused(
        "two headers of different eras",
        "NoClash",
        &accuse(finalize(&abandoned), finalize(&resumed), SameHeight),
    );
    cases.refused(
        "replicas, the first short of a quorum",
        "TooFewSigners",
        &accuse(finalize_by(&true_1, 0..2), finalize(&false_1), SameHeight),
    );
    cases.refused(
        "replicas, the second short of a quorum",
        "TooFewSigners",
        &accuse(finalize(&true_1), finalize_by(&false_1, 0..2), SameHeight),
    );
    cases.refused(
        "a divergence from another second checkpoint",
        "NoClash",
        &changed(&diverge, |e| e.second = high(&false_2).into()),
    );
    let abroad = changed(&true_1, |header| header.network = elsewhere.network);
    cases.refused(
        "a lie on another network",
        "WrongNetwork",
        &accuse(low(&abroad), high(&elsewhere), SameHeight),
    );
    super::joins::evidence(&mut cases);
    pin("evidence.json", cases.cases.into());
}
