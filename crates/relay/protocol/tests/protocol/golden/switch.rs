//! `vectors/rules-2/versions.json`. What a light client takes while its ledger and its source switch.

use std::cell::Cell;

use serde_json::{Value, json};
use tidewater_protocol::testing::fuzz::{LANE, SENT, network};
use tidewater_protocol::testing::{adoption, reseating, submit};
use tidewater_protocol::*;

use super::{Cases, pin};
use crate::fixtures::send;

const TO: LedgerId = LANE.destination;

/// One submission: what it is, the rules of the client's ledger, and the error that it must get.
type Input<'a> = (&'a str, Rules, &'a Submission, Option<&'a str>);

/// Hands `inputs` in turn to one light client, which begins at genesis.
fn play(about: &str, inputs: &[Input]) -> Value {
    let (genesis, rules) = (network().genesis, Cell::new(Rules::ONE));
    let mut client = LightClient::new(&genesis, LANE);
    let mut steps = Cases::new(|bytes: Bytes| {
        Submission::from_bytes(bytes.clone())?.check_rules(rules.get())?;
        submit(&mut client, &genesis, SENT, bytes)?;
        Ok(json!({
            "cursor": client.cursor(), "era": client.era(), "newest_era": client.newest_era(),
            "epoch": client.epoch(), "committee": client.committee().digest(),
        }))
    });
    for (index, &(about, under, submission, error)) in inputs.iter().enumerate() {
        rules.set(under);
        match error {
            None => _ = steps.valid(about, submission),
            Some(error) => steps.refused(about, error, submission),
        }
        steps.cases[index]["ledger_rules"] = under.0.into();
    }
    json!({ "about": about, "steps": steps.cases })
}

#[test]
fn a_switch_keeps_its_bytes_and_verdicts() {
    let scripts = [by_handover(), by_recovery(), envelopes()];
    pin(
        "rules-2/versions.json",
        json!({ "genesis": hex::encode(network().genesis.to_bytes()), "scripts": scripts }),
    );
}

fn by_handover() -> Value {
    let net = network();
    let (mut source, switched) = (net.source(LANE.source), net.switched(&net.genesis.committee));
    send(&mut source, 3);
    let switch = source.hand_over(&switched);
    let [first, second] =
        [0..1, 1..2].map(|it| Submission::Delivery(source.delivery(&switch.checkpoint(), TO, it)));
    send(&mut source, 2);
    let checkpoint = source.cut().checkpoint();
    let rest = Submission::Delivery(source.delivery(&checkpoint, TO, 1..5));
    let rotation = Submission::Handover(source.hand_over(&reseating(&switched, 1..8)));
    let next = net.switched(source.committee());
    let (switch, later) =
        (Submission::Handover(switch), Submission::Handover(source.hand_over(&next)));
    play(
        "a lane through a switch, with messages in flight",
        &[
            ("a message under the switch's own checkpoint", Rules::ONE, &first, None),
            ("the switch, before the ledger's own", Rules::ONE, &switch, Some("RulesAhead")),
            ("a delivery of the new form", Rules::ONE, &rest, Some("RulesAhead")),
            ("the same, before the handover", Rules::TWO, &rest, Some("EpochAhead")),
            ("the switch", Rules::TWO, &switch, None),
            ("another message under its checkpoint", Rules::TWO, &second, None),
            ("the rest, in the new form", Rules::TWO, &rest, None),
            ("a step that replaces a member", Rules::TWO, &rotation, None),
            ("the source's switch to rules 3", Rules::TWO, &later, Some("RulesAhead")),
        ],
    )
}

fn by_recovery() -> Value {
    let net = network();
    let mut source = net.source(LANE.source);
    send(&mut source, 2);
    let checkpoint = source.cut().checkpoint();
    let old = Submission::Delivery(source.delivery(&checkpoint, TO, 0..2));
    let proof = source.recover(&reseating(&net.switched(&net.genesis.committee), 7..11));
    let adopted =
        Submission::Adoption(adoption(TO, &proof, source.resumption(TO, 0, &MemoryTree::new())));
    let new = Submission::Delivery(source.delivery(&source.header.checkpoint(), TO, 0..2));
    let ended = Submission::EraEnded(proof);
    play(
        "a source that switches by a recovery",
        &[
            ("the end of the era, before the ledger's own switch", Rules::ONE, &ended, None),
            ("a delivery of the replaced committee", Rules::ONE, &old, Some("AwaitsAdoption")),
            (
                "the adoption, before the ledger's own switch",
                Rules::ONE,
                &adopted,
                Some("RulesAhead"),
            ),
            ("the adoption", Rules::TWO, &adopted, None),
            ("a delivery of the new era", Rules::TWO, &new, None),
        ],
    )
}

fn envelopes() -> Value {
    let junk = |rules, first: u8| Submission::Undecoded {
        rules: Rules(rules),
        payload: vec![first, 1, 2].into(),
    };
    play(
        "payloads that are junk",
        &[
            ("of rules 0", Rules::TWO, &junk(0, 0), Some("Malformed")),
            ("of rules 2", Rules::TWO, &junk(2, 0), Some("Malformed")),
            ("of rules 2, under rules 1", Rules::ONE, &junk(2, 0), Some("RulesAhead")),
            ("a change of rules 2, under rules 1", Rules::ONE, &junk(2, 4), Some("Malformed")),
            (
                "the end of an era of rules 2, under rules 1",
                Rules::ONE,
                &junk(2, 9),
                Some("Malformed"),
            ),
            ("of rules 3", Rules::TWO, &junk(3, 0), Some("RulesAhead")),
            ("a change of rules 3", Rules::TWO, &junk(3, 4), Some("RulesAhead")),
            ("the end of an era of rules 3", Rules::TWO, &junk(3, 9), Some("RulesAhead")),
        ],
    )
}
