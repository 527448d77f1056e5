//! `vectors/rival_changes.json` and `vectors/anchors.json`: two changes of one committee as
//! evidence, and evidence whose committee changes begin at a trust anchor.

use serde_json::{Value, json};
use tidewater_protocol::testing::fuzz::network;
use tidewater_protocol::testing::{adding, certify, committee, ledger_info};
use tidewater_protocol::*;

use super::{Cases, pin};
use crate::fixtures::changed;

fn judge(genesis: &Genesis, bytes: Bytes) -> Result<Value, VerifyError> {
    let offenders = EvidenceFile::from_bytes(bytes)?.verify(genesis)?;
    Ok(json!({ "names": Vec::from_iter(offenders.iter().map(|it| &it.name)) }))
}

fn accuse(
    path: &[&CommitteeChange],
    first: &CommitteeChange,
    second: &CommitteeChange,
) -> EvidenceFile {
    let path = path.iter().copied().cloned().collect();
    EvidenceFile::Changes(RivalChanges { path, first: first.clone(), second: second.clone() })
}

#[test]
fn rival_changes_keep_their_bytes_and_verdicts() {
    let net = network();
    let mut cases = Cases::new(|bytes| judge(&net.genesis, bytes));
    let (founders, rotated) = (&net.genesis.committee, &committee(1..8));
    let [first, rival] = [rotated, &committee(3..7)].map(|it| net.change(Epoch(0), founders, it));
    let [later, other] = [3..7, 4..8].map(|it| net.change(Epoch(1), rotated, &committee(it)));
    let digest = CommitteeChange::commit_digest(rival.proposal.digest(net.genesis.network), 0);
    let votes =
        Vec::from_iter((2..7).map(|it| (ValidatorIndex(it), testing::vote_key(it).sign(&digest))));
    let commits = QuorumSignature::aggregate(founders, votes.iter().map(|(by, it)| (*by, it)));
    let rival = CommitteeChange { commits: commits.unwrap(), ..rival };

    let named = cases.valid("two successors of the founders", &accuse(&[], &first, &rival));
    assert_eq!(named["names"], json!(["validator/2", "validator/3", "validator/4"]));
    cases.valid("two successors of a later committee", &accuse(&[&first], &later, &other));
    let again = CommitteeChange { commits: rival.commits.clone(), ..first.clone() };
    cases.refused("one proposal twice", "NoClash", &accuse(&[], &first, &again));
    let next_epoch = net.change(Epoch(1), founders, &committee(3..7));
    cases.refused("one committee in two epochs", "NoClash", &accuse(&[], &first, &next_epoch));
    cases.refused("no path to the committee", "EpochAhead", &accuse(&[], &later, &other));
    cases.refused(
        "a path to another committee",
        "WrongCommittee",
        &accuse(&[&rival], &later, &other),
    );
    let false_change = changed(&first, |it| it.proposal.addresses.validators[0].endpoint.push('0'));
    cases.refused("a false first change", "BadSignature", &accuse(&[], &false_change, &rival));
    cases.refused("a false second change", "BadSignature", &accuse(&[], &rival, &false_change));
    cases.refused("a false path", "BadSignature", &accuse(&[&false_change], &later, &other));
    pin("rival_changes.json", cases.cases.into());
}

#[test]
fn evidence_under_a_trust_anchor_keeps_its_bytes_and_verdicts() {
    let (net, epoch) = (network(), Epoch(5));
    let anchor = adding(&committee(4..8), &[ledger_info(LedgerId(3))], &[]);
    let genesis = Genesis { anchors: vec![(epoch, anchor.clone())], ..net.genesis.clone() };
    let mut cases = Cases::new(|bytes| judge(&genesis, bytes));
    let among = |epoch, current: &Committee, newcomer, last| {
        let joined = 3 + current.entries().ledgers.len() as u16..=last;
        let admitting =
            adding(current, &Vec::from_iter(joined.map(LedgerId).map(ledger_info)), &[]);
        let admission = Admission(vec![net.change(epoch, current, &admitting)]);
        let truth = net.newcomer(LedgerId(newcomer), &admission).cut().checkpoint();
        let lie = changed(&truth, |it| it.time_ms += 1);
        let [first, second] = [truth, lie].map(|it| certify(&it, &admitting).into());
        OfflineEvidence {
            first,
            second,
            conflict: ConflictKind::SameHeight,
            chain: admission.into(),
            revisions: Vec::new(),
        }
    };
    let twice = |epoch, current, newcomer| among(epoch, current, newcomer, newcomer);

    let founders = &net.genesis.committee;
    cases.valid("a ledger that joined after the anchor", &twice(epoch, &anchor, 4));
    assert!(twice(epoch, &anchor, 4).verify(&net.genesis).is_err());
    cases.valid("a ledger that joined before it", &twice(Epoch(0), founders, 3));
    assert!(twice(Epoch(0), founders, 4).verify(&net.genesis).is_ok());
    cases.refused(
        "the replaced committee admits a later ledger",
        "NotAnAdmission",
        &twice(Epoch(0), founders, 4),
    );
    cases.refused(
        "the anchor's committee in another epoch",
        "NotAnAdmission",
        &twice(Epoch(4), &anchor, 4),
    );
    cases.refused(
        "another committee in its epoch",
        "NotAnAdmission",
        &among(epoch, &committee(3..7), 4, 4),
    );
    cases.valid("the anchor overrules only another ledger", &among(Epoch(0), founders, 3, 4));
    let successor = |members| committee(members).with_entries(anchor.entries().clone()).unwrap();
    let [first, second] = [0..4, 1..5].map(|it| net.change(epoch, &anchor, &successor(it)));
    cases.valid("two successors of the anchor", &accuse(&[], &first, &second));
    let committee = hex::encode(anchor.to_bytes());
    pin("anchors.json", json!({ "epoch": epoch.0, "committee": committee, "cases": cases.cases }));
}

#[test]
fn a_change_of_a_later_attempt_verifies_only_if_it_is_listed_and_convicts_nobody() {
    let net = network();
    let founders = &net.genesis.committee;
    let [first, rival] = [1..8, 3..7].map(|it| net.change(Epoch(0), founders, &committee(it)));
    let proposal = |it: &CommitteeChange| it.proposal.digest(net.genesis.network);
    let in_attempt_1 = |change: &CommitteeChange| {
        let digest = CommitteeChange::commit_digest(proposal(change), 1);
        let votes = (0..5).map(|it| (ValidatorIndex(it), testing::vote_key(it).sign(&digest)));
        let votes = Vec::from_iter(votes);
        let commits = QuorumSignature::aggregate(founders, votes.iter().map(|(by, it)| (*by, it)));
        CommitteeChange { attempt: 1, commits: commits.unwrap(), ..change.clone() }
    };
    let listing = Genesis { earlier_changes: vec![proposal(&first)], ..net.genesis.clone() };
    let earlier = in_attempt_1(&first);
    assert!(earlier.verify(&net.genesis, founders).is_err());
    assert_eq!(earlier.verify(&listing, founders).map(drop), Ok(()));
    assert!(in_attempt_1(&rival).verify(&listing, founders).is_err());
    assert!(accuse(&[], &earlier, &rival).verify(&listing).is_err());
    assert!(accuse(&[], &first, &rival).verify(&listing).is_ok());
}
