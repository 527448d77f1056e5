//! `vectors/rules-2/recoveries.json`. Which submissions `Recover` are valid for a ledger that has had
//! only the committee of genesis, which is of rules 1.

use serde_json::json;
use tidewater_protocol::testing::fuzz::{LANE, network};
use tidewater_protocol::testing::{
    abandonment, adding, certify, finalize, finalize_by, governor_key, ledger_info, replica_key,
    reseating,
};
use tidewater_protocol::*;

use super::{Cases, pin};
use crate::fixtures::changed;

fn statement(kept: &Header, replicas: u16) -> LossProof {
    let sign =
        |it| LossStatement::sign(kept.checkpoint(), it, &replica_key(kept.ledger, it)).signatures;
    LossProof::Statement(LossStatement {
        kept: kept.checkpoint(),
        signatures: (0..replicas).flat_map(sign).collect(),
    })
}

#[test]
fn recoveries_of_rules_2_keep_their_bytes_and_verdicts() {
    let net = network();
    let (genesis, founders) = (&net.genesis, &net.genesis.committee);
    let mut cases = Cases::new(|bytes| {
        let (recovery, lost) = match Submission::from_bytes(bytes)? {
            Submission::Recovery { recovery, lost } => (recovery, lost),
            Submission::UndecodedRecovery(recovery) => return Err(recovery.refusal(genesis)),
            other => panic!("{other:?}"),
        };
        recovery.verify(genesis)?;
        lost.iter().try_for_each(|it| it.verify(&recovery, genesis, founders))?;
        let known = |epoch, digest| {
            ((epoch, digest) == (Epoch(0), founders.digest())).then(|| founders.clone())
        };
        let passed = recovery.jumped.verify(genesis, known)?;
        let passed = Vec::from_iter(passed.iter().map(|it| (it.epoch, it.committee.digest())));
        let lost = lost.map(|it| it.proof.lost_height());
        Ok(
            json!({ "digest": recovery.digest(genesis.network), "jumped": passed, "lost_height": lost }),
        )
    });
    let switched = net.switched(founders);
    let joined = adding(&switched, &[ledger_info(LedgerId(3))], &[]);
    let (switch, join) =
        (net.change(Epoch(0), founders, &switched), net.change(Epoch(1), &switched, &joined));
    let good = net.recovery(LANE.source, Era(1), Epoch(2), &joined);
    let order =
        |recovery: &Recovery| Submission::Recovery { recovery: recovery.clone(), lost: None };
    let approved = |edit: &dyn Fn(&mut Recovery)| {
        let mut recovery = changed(&good, edit);
        (0..2).for_each(|it| recovery.approve(genesis.network, it, &governor_key(LANE.source, it)));
        order(&recovery)
    };
    let run = |anchor: Option<(Epoch, &Committee)>, changes: &[&CommitteeChange]| {
        let anchor = anchor.map(|(epoch, it)| (epoch, it.clone()));
        let jumped = Jumped::new(vec![ChangeRun {
            anchor,
            changes: changes.iter().copied().cloned().collect(),
        }]);
        approved(&|it| it.jumped = jumped.clone())
    };

    let bytes = order(&good).to_bytes();
    cases.valid("a switch by recovery", &order(&good));
    cases.refused_bytes("truncated", "Malformed", &bytes[..bytes.len() - 1]);
    cases.refused("extended", "Malformed", &(order(&good), 0u8));
    cases.refused(
        "one governor",
        "TooFewSigners",
        &order(&changed(&good, |it| _ = it.approvals.pop())),
    );
    cases.refused("another era", "BadSignature", &order(&changed(&good, |it| it.era = Era(2))));
    cases.valid("the last era", &approved(&|it| it.era = RecoveryOrder::LAST_ERA));
    cases.refused("an era of 2^23", "Malformed", &approved(&|it| it.era = Era(1 << 23)));
    cases.refused("an epoch of 2^32", "Malformed", &approved(&|it| it.epoch = Epoch(1 << 32)));
    cases.refused(
        "no addresses for the newcomer",
        "BadAddresses",
        &approved(&|it| it.addresses.replicas.clear()),
    );
    let altered = joined
        .with_entries(changed(joined.entries(), |it| it.ledgers[1].first_keys.governor_quorum = 3))
        .unwrap();
    cases.refused(
        "an altered entry of genesis",
        "RegisterAltered",
        &approved(&|it| it.committee = altered.clone()),
    );
    let later = |it: &mut Recovery| it.committee = net.switched(&joined);
    cases.refused("to rules 3", "UnsupportedRules", &approved(&later));
    cases.refused("to rules 3, without approvals", "BadSignature", &order(&changed(&good, later)));

    cases.valid("a jumped switch and join", &run(None, &[&switch, &join]));
    cases.valid("a run from an anchor", &run(Some((Epoch(1), &switched)), &[&join]));
    cases.refused("a run from an unknown committee", "WrongCommittee", &run(None, &[&join]));
    cases.refused(
        "an anchor of another epoch",
        "WrongCommittee",
        &run(Some((Epoch(0), &switched)), &[&join]),
    );
    let strangers = reseating(&switched, 7..14);
    cases.refused(
        "an anchor with other members",
        "WrongCommittee",
        &run(Some((Epoch(1), &strangers)), &[&join]),
    );
    let undecided = changed(&join, |it| it.commits = switch.commits.clone());
    cases.refused(
        "a change that was not decided",
        "BadSignature",
        &run(None, &[&switch, &undecided]),
    );
    cases.refused(
        "a stripped run",
        "Malformed",
        &approved(&|it| it.jumped = Jumped::omitted(Digest::of(b"a run"))),
    );

    let mut source = net.source(LANE.source);
    let old = source.cut();
    source.hand_over(&switched);
    let new = source.cut();
    let losing = |proof| {
        let lost = Abandonment { proof, ..abandonment(&good, finalize(&old)) };
        Submission::Recovery { recovery: good.clone(), lost: Some(lost) }
    };
    cases.valid("a lost header of rules 1", &losing(LossProof::Header(finalize(&old))));
    cases.valid("a lost header of rules 2", &losing(LossProof::Header(finalize(&new))));
    cases.valid(
        "a lost block's certificate",
        &losing(LossProof::Certificate(certify(&old.checkpoint(), founders))),
    );
    cases.valid("a statement of rules 1", &losing(statement(&old, 3)));
    cases.valid("a statement of rules 2", &losing(statement(&new, 3)));
    cases.refused("a statement of two replicas", "TooFewSigners", &losing(statement(&new, 2)));
    cases.refused(
        "a header of two replicas",
        "TooFewSigners",
        &losing(LossProof::Header(finalize_by(&new, 0..2))),
    );
    let new = tidewater_protocol::Header { time_ms: 1000, ..new };
    let until = |signed_ms, stated_ms| {
        let digest = Abandonment::digest(&good, Some(signed_ms), genesis.network);
        let approve = |it| (it, governor_key(LANE.source, it).sign_digest(&digest));
        let (proof, approvals) = (LossProof::Header(finalize(&new)), (0..2).map(approve).collect());
        let lost = Abandonment { proof, approvals, until_ms: Some(stated_ms) };
        Submission::Recovery { recovery: good.clone(), lost: Some(lost) }
    };
    let (lost_ms, earlier_ms) = (new.time_ms, new.time_ms - 1);
    cases.valid("a loss up to the signed time", &until(lost_ms, lost_ms));
    cases.refused("a loss after the signed time", "NothingLost", &until(earlier_ms, earlier_ms));
    cases.refused("another time than was signed", "BadSignature", &until(earlier_ms, lost_ms));
    pin(
        "rules-2/recoveries.json",
        json!({ "genesis": hex::encode(genesis.to_bytes()), "cases": cases.cases }),
    );
}
