//! `certificates.json` and `tables.json`.

use std::ops::Range;

use serde_json::json;
use tidewater_protocol::testing::{Testnet, certify, certify_by, certify_in_batches, fuzz, key_in};
use tidewater_protocol::*;

use super::{Cases, Raw, network, patched, pin_groups};
use crate::fixtures::{changed, source};

type Sign = fn(&[(Checkpoint, ValidatorIndex)], &VoteKey) -> Vec<Vote>;

/// The certificates of the first `count` checkpoints of `batch`, all of which each of `signers` signs.
fn certify_batch(
    batch: &[Checkpoint],
    count: usize,
    committee: &Committee,
    signers: Range<u16>,
    sign: Sign,
) -> Vec<Certificate> {
    let votes = Vec::from_iter(signers.map(ValidatorIndex).map(|signer| {
        sign(
            &Vec::from_iter(batch.iter().map(|it| (it.clone(), signer))),
            &key_in(committee, signer),
        )
    }));
    let certificate = |index: usize| {
        let votes = votes.iter().map(|it| (it[index].signer, &it[index].signature));
        Certificate::from_votes(batch[index].clone(), committee, votes).unwrap()
    };
    (0..count).map(certificate).collect()
}

fn groups(certificate: &mut Certificate) -> &mut Vec<SignatureGroup> {
    let CertificateSignature::Batch(groups) = &mut certificate.signature else { unreachable!() };
    groups
}

#[test]
fn certificates_keep_their_bytes_and_verdicts() {
    let judged_in = |net: &Testnet| {
        let committee = net.genesis.committee.clone();
        Cases::new(move |bytes| {
            let mut reader = Reader::new(bytes);
            let certificate: Certificate = reader.any()?;
            reader.finish()?;
            let digest = certificate.verify(&committee)?.checkpoint().digest();
            Ok(
                json!({ "checkpoint_digest": digest, "signers": Vec::from_iter(certificate.signers.iter()) }),
            )
        })
    };
    let (net, old_net) = (network(), fuzz::network());
    let (mut cases, committee) = (judged_in(&net), &net.genesis.committee);
    let checkpoint = source(&net, 3).cut().checkpoint();
    let batch =
        Vec::from_iter((0..1024).map(|it| Checkpoint { height: Height(it), ..checkpoint.clone() }));
    let in_batch =
        |size: usize, sign| certify_batch(&batch[..size], 1, committee, 1..6, sign).remove(0);
    for size in [1, 2, 65, 1024] {
        cases.valid(
            &format!("an aggregate in a batch of {size}"),
            &Any(&in_batch(size, Vote::sign_bls_batch)),
        );
        cases.valid(
            &format!("one group in a batch of {size}"),
            &Any(&in_batch(size, Vote::sign_batch)),
        );
    }
    let of_each = [0, 1, 2].map(|it| net.source(LedgerId(it)).cut().checkpoint());
    let shared = certify_batch(&of_each, 3, committee, 0..5, Vote::sign_bls_batch);
    for certificate in &shared {
        let about =
            format!("one aggregate for three sources: ledger {}", certificate.checkpoint.source);
        cases.valid(&about, &Any(certificate));
    }
    let forged = changed(&shared[0], |it| it.checkpoint.time_ms += 1);
    let together = |last| {
        Certificate::verify_all(
            &[(&shared[0], committee), (&shared[1], committee), (last, committee)],
            &Digest([9; 32]),
        )
    };
    assert!(together(&shared[2]).is_some() && together(&forged).is_none());
    let split = certify_in_batches(&checkpoint, committee, 0..5);
    cases.valid("three groups", &Any(&split));

    // The count follows the form's tag, the checkpoint, a tag, the signature and a bitmap of one byte.
    let (pair, count) = (in_batch(2, Vote::sign_bls_batch), 1 + 230 + 1 + 96 + 5);
    let other_index = Any(&pair).to_bytes()[count + 3] ^ 1;
    for (about, error, offset, bytes) in [
        ("a count of 0", "Malformed", count, [0, 0]),
        ("a count of 1,025", "Malformed", count, [4, 1]),
        ("a count that needs a longer path", "ProofShape", count, [0, 4]),
        ("another index", "BadSignature", count + 2, [0, other_index]),
        ("an index beyond the count", "OutsideTree", count + 2, [0, 2]),
    ] {
        cases.refused(about, error, &patched(&Any(&pair), offset, &bytes));
    }
    let recounted = patched(&Any(&in_batch(1024, Vote::sign_bls_batch)), count, &[3, 255]);
    cases.refused("another count with a path of the same shape", "BadSignature", &recounted);
    let old_tag = BatchPath::Sided(Vec::new()).signed_digest(&checkpoint.digest()).unwrap();
    for (about, digest) in
        [("the bare digest signed", checkpoint.digest()), ("the old tag", old_tag)]
    {
        let votes =
            Vec::from_iter(committee.indices().map(|it| key_in(committee, it).sign(&digest)));
        let signed =
            Certificate::aggregate(checkpoint.clone(), committee, committee.indices().zip(&votes));
        cases.refused(about, "BadSignature", &Any(&signed.unwrap()));
    }
    cases.refused(
        "an aggregate of four",
        "TooFewSigners",
        &Any(&certify_by(&checkpoint, committee, 0..4)),
    );
    cases.refused(
        "groups of four",
        "TooFewSigners",
        &Any(&certify_in_batches(&checkpoint, committee, 0..4)),
    );
    for (about, error, change) in [
        (
            "a signer in two groups",
            "SignersMismatch",
            (|it| it.push(it[0].clone())) as fn(&mut Vec<SignatureGroup>),
        ),
        ("an empty group", "SignersMismatch", |it| {
            it.push(SignatureGroup { signatures: Vec::new(), ..it[0].clone() })
        }),
        ("signers out of order", "SignersOutOfOrder", |it| it[0].signatures.reverse()),
        ("one bad signature", "BadSignature", |it| it[0].signatures[0].1 = it[1].signatures[0].1),
    ] {
        cases.refused(about, error, &Any(&changed(&split, |it| change(groups(it)))));
    }
    let wide = Checkpoint {
        committee: committee.digest(),
        ..source(&Testnet::under(Rules::TWO, 7, 4), 0).cut().checkpoint()
    };
    cases.refused("a wrong count of ledgers", "LaneCount", &Any(&certify(&wide, committee)));
    let old = source(&old_net, 3).cut().checkpoint();
    let renamed = |it: &Checkpoint, by: &Committee| {
        certify(&Checkpoint { committee: by.digest(), ..it.clone() }, by)
    };
    cases.refused("the old form", "WrongRules", &Any(&renamed(&old, committee)));

    let mut under_old = judged_in(&old_net);
    under_old.valid("the old form", &Any(&renamed(&old, &old_net.genesis.committee)));
    under_old.refused(
        "the new form",
        "WrongRules",
        &Any(&renamed(&checkpoint, &old_net.genesis.committee)),
    );
    pin_groups(
        "certificates",
        [
            cases.group("a committee of rules 2", &net),
            under_old.group("a committee of rules 1", &old_net),
        ],
    );
}

fn encode_with_table(submissions: &[Submission]) -> Raw {
    let mut table = VoteTableWriter::new(submissions).unwrap_or_default();
    let mut bytes = (&table, submissions.len() as u32).to_bytes().to_vec();
    submissions.iter().for_each(|it| table.write(it, &mut bytes));
    Raw(bytes)
}

/// For each other ledger, an acknowledgement to ledger 0 that `signers` signed in one batch.
fn acknowledgements(net: &Testnet, signers: Range<u16>) -> Vec<Submission> {
    let batch =
        Vec::from_iter(net.genesis.ledger_ids().map(|it| net.source(it).cut().checkpoint()));
    let certificates =
        certify_batch(&batch, batch.len(), &net.genesis.committee, signers, Vote::sign_batch);
    certificates[1..]
        .iter()
        .map(|it| Submission::Acknowledgement(it.narrowed(LedgerId(0))))
        .collect()
}

#[test]
fn a_table_of_votes_gives_back_the_very_submissions_that_it_was_made_for() {
    let net = network();
    let mut cases = Cases::new(|bytes| {
        let describe = |it: Submission| {
            let is_certified =
                it.certificate().is_some_and(|it| it.verify(&net.genesis.committee).is_ok());
            json!({ "bytes": hex::encode(it.to_bytes()), "id": it.id(), "certified": is_certified })
        };
        Ok(fuzz::decode_with_table(bytes)?.into_iter().map(describe).collect())
    });
    let (low, high) = (acknowledgements(&net, 0..5), acknowledgements(&net, 2..7));
    let mut source = source(&net, 2);
    let checkpoint = source.cut().checkpoint();
    let aggregate = source.delivery(&checkpoint, LedgerId(1), 0..1);
    let certificate = certify_in_batches(&checkpoint, &net.genesis.committee, 0..5);
    let split = Submission::Delivery(Delivery { certificate, ..aggregate.clone() });
    let spoilt = |change: fn(&mut SignatureGroup)| {
        Submission::Acknowledgement(changed(low[1].certificate().unwrap(), |it| {
            change(&mut groups(it)[0])
        }))
    };
    for (about, submissions, certified) in [
        ("one batch", low.clone(), vec![true, true]),
        ("other signers of one batch", vec![low[0].clone(), high[1].clone()], vec![true, true]),
        (
            "split batches and an aggregate",
            vec![split.clone(), Submission::Delivery(aggregate), split],
            vec![true; 3],
        ),
        (
            "a bad signature fails one source",
            vec![low[0].clone(), spoilt(|it| it.signatures[0].1 = it.signatures[1].1)],
            vec![true, false],
        ),
        (
            "a group out of order is written out",
            vec![low[0].clone(), spoilt(|it| it.signatures.reverse())],
            vec![true, false],
        ),
    ] {
        let found = cases.valid(about, &encode_with_table(&submissions));
        let expected = submissions.iter().zip(certified).map(|(it, certified)| json!({ "bytes": hex::encode(it.to_bytes()), "id": it.id(), "certified": certified }));
        assert_eq!(found, serde_json::Value::from_iter(expected), "{about}");
    }
    // The last submission ends with its entry's number, a bitmap of one byte, and an opening.
    let bytes = encode_with_table(&low);
    let picks =
        bytes.0.len() - low[1].certificate().unwrap().opening().unwrap().to_bytes().len() - 1;
    cases.refused("an entry that the table lacks", "Malformed", &patched(&bytes, picks - 5, &[1]));
    cases.refused(
        "a signature that the entry lacks",
        "Malformed",
        &patched(&bytes, picks, &[0x3f]),
    );
    pin_groups("tables", [cases.group("a table and a list of submissions", &net)]);
}

#[test]
fn a_table_shrinks_the_certificates_of_127_sources_to_a_sixth_and_bounds_what_it_expands_to() {
    let round = acknowledgements(&Testnet::under(Rules::TWO, 100, 128), 0..67);
    assert_eq!((encode_with_table(&round).0.len(), round.to_bytes().len()), (106_161, 662_817));

    let many = Vec::from_iter(round.iter().cycle().take(2000).cloned());
    let mut bytes = encode_with_table(&many).0;
    assert_eq!(fuzz::decode_with_table(bytes.clone().into()), Ok(many));
    let (table, each) = (4 + 4 + 67 * 66 + 4, 801);
    bytes = [&bytes[..table], &bytes[table..][..each].repeat(2000)].concat();
    assert!(matches!(fuzz::decode_with_table(bytes.into()), Err(DecodeError::TooLong { .. })));
}
