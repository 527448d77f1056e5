//! `vectors/light_client.json`: four sequences of submissions, each to a new light client.

use serde_json::{Value, json};
use tidewater_protocol::testing::fuzz::{LANE, SENT, network};
use tidewater_protocol::testing::{
    NOW_MS, Outcome, Testnet, adoption, certify, committee, finalize, governor_key, submit,
};
use tidewater_protocol::*;

use super::{Cases, pin};
use crate::fixtures::{TO, changed, forge, send, source};

/// A new light client, whose results show each submission's effect and the state after it.
pub(super) fn story(net: &Testnet) -> Cases<impl FnMut(Bytes) -> Result<Value, VerifyError>> {
    let mut client = LightClient::new(&net.genesis, LANE);
    Cases::new(move |bytes| {
        let before = client.clone();
        let outcome = submit(&mut client, &net.genesis, SENT, bytes);
        let mut applied = Vec::new();
        let outcome = match outcome.inspect_err(|_| assert_eq!(client, before))? {
            Outcome::Applied(messages) => {
                applied.extend(messages.iter().map(|message| message.id.sequence));
                "Applied".to_owned()
            }
            other => format!("{other:?}"),
        };
        assert_eq!(LightClient::from_bytes(client.to_bytes()).as_ref(), Ok(&client));
        Ok(json!({
            "outcome": outcome, "applied": applied, "cursor": client.cursor(),
            "root": client.applied().root, "acknowledged": client.acknowledged(),
            "era": client.era(), "epoch": client.epoch(), "frozen": client.is_frozen(),
        }))
    })
}

#[test]
fn the_light_client_keeps_its_verdicts() {
    let net = network();
    let stories = [
        ("in order", in_order(&net)),
        ("handover", handover(&net)),
        ("recovery", recovery(&net)),
        ("join", super::joins::light_client(story(&net))),
    ];
    let story = |(about, steps)| json!({ "about": about, "lane": LANE, "sent": SENT, "now_ms": NOW_MS, "steps": steps });
    pin("light_client.json", stories.map(story).to_vec().into());
}

fn in_order(net: &Testnet) -> Vec<Value> {
    let mut story = story(net);
    let mut source = source(net, 6);
    let old = source.cut().checkpoint();
    send(&mut source, 4);
    source.applied[TO.index()].size = 3;
    source.send(LedgerId(2), b"for another ledger");
    let new = source.cut().checkpoint();
    let deliver = |under, range| Submission::Delivery(source.delivery(under, TO, range));
    let acknowledge =
        |checkpoint: &Checkpoint| Submission::Acknowledgement(source.certify(checkpoint));

    assert_eq!(story.valid("a gap", &deliver(&new, 1..4))["outcome"], "Gap");
    assert_eq!(story.valid("the first two", &deliver(&new, 0..2))["cursor"], 2);
    assert_eq!(story.valid("the same again", &deliver(&new, 0..2))["outcome"], "AlreadyApplied");
    assert_eq!(
        story.valid("an overlap, under an older certificate", &deliver(&old, 1..6))["cursor"],
        6
    );
    story.refused(
        "another lane",
        "WrongLane",
        &Submission::Delivery(source.delivery(&new, LedgerId(2), 0..1)),
    );
    let forged = changed(&source.delivery(&new, TO, 6..10), |d| {
        d.batch = forge(&crate::fixtures::source(net, 9), 1).batch(TO, 6..10, 10)
    });
    story.refused("a forged last message", "WrongRoot", &Submission::Delivery(forged));
    let latest_ms = NOW_MS + testing::MAX_CLOCK_SKEW_MS;
    let [timely, early] = [0, 1].map(|ms| changed(&new, |c| c.time_ms = latest_ms + ms));
    story.refused("a delivery from the future", "TimeAhead", &deliver(&early, 6..7));
    story.refused("an acknowledgement from the future", "TimeAhead", &acknowledge(&early));
    assert_eq!(story.valid("at the edge of the skew", &deliver(&timely, 6..7))["cursor"], 7);
    assert_eq!(story.valid("the rest", &deliver(&new, 6..10))["cursor"], 10);
    assert_eq!(story.valid("an acknowledgement", &acknowledge(&new))["acknowledged"], 3);
    assert_eq!(story.valid("an older one", &acknowledge(&old))["acknowledged"], 3);
    story.refused(
        "more than was sent",
        "NeverSent",
        &acknowledge(&changed(&new, |c| c.edit_rows(|c| c.applied[TO.index()].size = SENT + 1))),
    );
    story.refused(
        "more applied counts than ledgers",
        "LaneCount",
        &acknowledge(&changed(&new, |c| c.edit_rows(|c| c.applied.push(TreeHead::empty())))),
    );
    story.refused(
        "a count for another era of this ledger",
        "OtherEra",
        &acknowledge(&changed(&new, |c| c.edit_rows(|c| c.adopted[TO.index()] = Era(1)))),
    );
    story.refused(
        "another source's",
        "WrongLedger",
        &acknowledge(&net.source(LedgerId(2)).cut().checkpoint()),
    );
    story.cases
}

fn handover(net: &Testnet) -> Vec<Value> {
    let mut story = story(net);
    let mut source = source(net, 4);
    let before = source.cut().checkpoint();
    let mut lingering = forge(&source, 1);
    let first = source.hand_over(&committee(3..7));
    send(&mut source, 2);
    let after = source.cut().checkpoint();
    let second = source.hand_over(&committee(5..9));
    let deliver =
        |under: &Checkpoint, range| Submission::Delivery(source.delivery(under, TO, range));
    let follow = |handover: &Handover| Submission::Handover(handover.clone());

    story.refused("the new committee, too early", "EpochAhead", &deliver(&after, 0..6));
    let early = source.certify(&changed(&first.checkpoint(), |c| c.time_ms = u64::MAX));
    let early = Handover { certificate: early, ..first.clone() };
    story.refused("a handover from the future", "TimeAhead", &follow(&early));
    story.refused("a handover skipped", "EpochAhead", &follow(&second));
    assert_eq!(story.valid("the handover", &follow(&first))["epoch"], 1);
    story.refused("the handover replayed", "EpochOver", &follow(&first));
    story.refused("the old committee, below its handover", "EpochOver", &deliver(&before, 0..4));
    for about in ["the old committee, at its handover's height", "the old committee, above it"] {
        let checkpoint = lingering.cut().checkpoint();
        story.refused(
            about,
            "EpochOver",
            &Submission::Delivery(lingering.delivery(&checkpoint, TO, 0..5)),
        );
    }
    assert_eq!(
        story.valid("the handover's own checkpoint", &deliver(&first.checkpoint(), 0..2))["cursor"],
        2
    );
    assert_eq!(story.valid("the new committee", &deliver(&after, 0..3))["cursor"], 3);
    assert_eq!(story.valid("the second handover", &follow(&second))["epoch"], 2);
    story.refused(
        "the first handover's checkpoint",
        "EpochOver",
        &deliver(&first.checkpoint(), 0..4),
    );
    story.cases
}

fn recovery(net: &Testnet) -> Vec<Value> {
    let mut story = story(net);
    let mut source = source(net, 2);
    let mut fork = forge(&source, 2);
    fork.header.height = Height(1 << 60);
    let attackers = committee(100..104);
    let usurpations = [fork.hand_over(&attackers), fork.hand_over(&attackers)];
    let forged = fork.cut().checkpoint();
    send(&mut source, 3);
    let truth = source.cut();
    let find = |a: Certificate, b: Attestation, committee| {
        Submission::Evidence(Evidence::find(&net.genesis, a, b, Some(committee), &[]).unwrap().0)
    };
    let founders = &net.genesis.committee;
    let first = usurpations[0].certificate.clone();
    let past = changed(&truth, |header| header.height = Height(u64::MAX)).checkpoint();
    let evidence = find(first, source.certify(&past).into(), founders);
    let again = changed(&forged, |c| c.block = Digest::default());
    let staged = find(fork.certify(&forged), certify(&again, &attackers).into(), &attackers);

    story.refused("evidence against a committee not yet followed", "UnknownCommittee", &staged);
    let invented = changed(&truth, |header| header.committee = attackers.digest()).checkpoint();
    let other = changed(&invented, |c| c.block = Digest::default());
    let framed =
        find(certify(&invented, &attackers), certify(&other, &attackers).into(), &attackers);
    story.refused("evidence against an invented committee", "UnknownCommittee", &framed);
    story.valid("a forged handover at a far height", &Submission::Handover(usurpations[0].clone()));
    story.valid("and another", &Submission::Handover(usurpations[1].clone()));
    assert_eq!(
        story.valid("two forged messages", &Submission::Delivery(fork.delivery(&forged, TO, 0..4)))
            ["cursor"],
        4
    );
    let honest = changed(&forged, |it| it.edit_rows(|it| it.outbound = truth.outbound.clone()));
    for (about, first) in [("a true message after a forged one", 4), ("and with an overlap", 1)] {
        let batch = source.batch(TO, first..5, 5);
        let delivery = Delivery { certificate: fork.certify(&honest), batch };
        story.refused(about, "Diverges", &Submission::Delivery(delivery));
    }
    story.refused("the invented committee, in an epoch that is over", "UnknownCommittee", &framed);
    assert_eq!(story.valid("evidence", &evidence)["frozen"], true);
    story.refused("a frozen lane", "Frozen", &Submission::Acknowledgement(fork.certify(&forged)));

    let recovery = source.recover(&committee(10..14));
    let adopt = |adoption| Submission::Adoption(adoption);
    let resume = |from| source.resumption(TO, from, fork.tree(TO));
    let good = adoption(TO, &recovery, resume(1));
    story.refused(
        "one governor",
        "TooFewSigners",
        &adopt(changed(&good, |a| a.approvals.truncate(1))),
    );
    let foreign =
        changed(&good, |a| (0..2).for_each(|i| a.approve(i, &governor_key(LANE.source, i))));
    story.refused("the source's governors", "BadSignature", &adopt(foreign));
    story.refused(
        "another destination's",
        "WrongLedger",
        &adopt(adoption(LedgerId(2), &recovery, resume(1))),
    );
    let altered =
        |change: &dyn Fn(&mut Resumption)| adopt(changed(&good, |a| change(&mut a.resumption)));
    story.refused("another place to resume", "BadSignature", &altered(&|r| *r = resume(2)));
    story.refused(
        "going back without the leaves",
        "CannotReopen",
        &altered(&|r| r.reopened.clear()),
    );
    story.refused(
        "a true leaf passed off as forged",
        "WrongRoot",
        &altered(&|r| r.reopened[0].0[0] ^= 1),
    );
    story.refused(
        "a beginning that is not the source's",
        "WrongRoot",
        &altered(&|r| r.from.root.0[0] ^= 1),
    );
    story.refused("skipping a message", "CannotReopen", &adopt(adoption(TO, &recovery, resume(5))));
    let pending = changed(&recovery, |it| it.signed_header = finalize(&truth));
    story.refused(
        "a recovery that has not taken effect",
        "NotARecovery",
        &adopt(adoption(TO, &pending, resume(1))),
    );
    let unlisted = Resumption::at(good.resumption.from, good.resumption.proof.clone(), Sequence(4));
    let unlisted = adopt(adoption(TO, &recovery, unlisted));
    story.refused("sent numbers without their leaves", "CannotReopen", &unlisted);
    story.refused("another start of the list", "BadSignature", &altered(&|r| r.list_from.0 += 1));
    let page = |numbers: std::ops::Range<u64>| {
        altered(&|r| {
            r.first = Sequence(numbers.start);
            r.reopened = numbers.clone().filter_map(|it| fork.tree(TO).node(0, it)).collect();
            r.reopened_proof = RangeProof::build(fork.tree(TO), numbers.clone(), 4).unwrap();
        })
    };
    story.refused("the last page first", "CannotReopen", &page(1..3));
    assert_eq!(story.valid("the first page", &page(3..4))["cursor"], 4);
    story.refused("a gap between pages", "CannotReopen", &page(1..2));
    let thawed = story.valid("the last page", &page(1..3));
    assert_eq!(
        (&thawed["frozen"], &thawed["epoch"], &thawed["cursor"]),
        (&json!(false), &json!(1), &json!(1))
    );

    let resumed = source.cut().checkpoint();
    let all = Submission::Delivery(source.delivery(&resumed, TO, 0..5));
    let delivered = story.valid("the displaced messages, and no true one again", &all);
    assert_eq!(delivered["applied"], json!([2, 3, 4]));
    story.refused("the adoption replayed", "EraReached", &adopt(good));
    story.refused("the usurpers", "OtherEra", &Submission::Handover(usurpations[1].clone()));
    assert_eq!(story.valid("the old evidence", &evidence)["frozen"], false);
    assert_eq!(story.valid("evidence staged in an invented later epoch", &staged)["frozen"], false);
    let lie = changed(&resumed, |c| c.block = Digest::default());
    let relapse = Evidence::find(
        &net.genesis,
        source.certify(&resumed),
        source.certify(&lie),
        Some(source.committee()),
        &[],
    );
    assert_eq!(
        story
            .valid("evidence against the new committee", &Submission::Evidence(relapse.unwrap().0))
            ["frozen"],
        true
    );
    let (second, third) = (source.recover(&committee(14..18)), source.recover(&committee(18..22)));
    story.valid("the end of two more eras", &Submission::EraEnded(third.clone()));
    let stale = adoption(TO, &second, source.resumption(TO, 5, source.tree(TO)));
    story.refused("the adoption of an era that has ended", "EraReached", &adopt(stale));
    let Resumption { from, proof, .. } = source.resumption(TO, 2, source.tree(TO));
    let unlisted = adoption(TO, &third, Resumption::at(from, proof, Sequence(5)));
    assert_eq!(story.valid("a skipped era", &adopt(unlisted))["cursor"], 2);
    story.cases
}
