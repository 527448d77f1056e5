//! The vectors of outcome proofs, which must match byte for byte. `TIDEWATER_BLESS=1` rewrites them.

use serde_json::{Value, json};
use tidewater_ledger_state::*;
use tidewater_protocol::testing::{certify_by, finalize, finalize_by, fuzz};
use tidewater_protocol::*;

use crate::network::*;

const FOLDER: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../../vectors");

fn receipt(executed: &ExecutedBlock, index: usize) -> Receipt {
    Receipt::build(&finalize(&executed.header), &executed.events, index).expect("an entry")
}

/// A receipt that a quorum of replicas signed, although execution never produced it.
fn fabricated(model: &Receipt, change: impl FnOnce(&mut Header, &mut Applied)) -> Receipt {
    let (mut header, mut event) = (model.signed_header.header.clone(), model.event.clone());
    let LedgerEvent::Applied(applied) = &mut event else { unreachable!() };
    change(&mut header, applied);
    let events = LedgerEvents::new(header.rules(), Digest::default(), vec![event]);
    header.entries = events.head();
    Receipt::build(&finalize(&header), &events, 0).expect("an entry")
}

fn delivery(net: &Network, source: LedgerId, destination: LedgerId, number: u64) -> Delivery {
    let Submission::Delivery(delivery) = net.delivery(source, destination, number..number + 1)
    else {
        unreachable!()
    };
    delivery
}

fn settled(delivery: &Delivery, receipt: &Receipt, refund: Option<&BoundReceipt>) -> OutcomeProof {
    OutcomeProof::Settled {
        certified: MessageProof { chain: Chain::EMPTY, delivery: delivery.clone() },
        receipt: receipt.clone(),
        refund: refund.cloned(),
    }
}

/// A test vector, and its outcome or the name of its error.
fn case(genesis: &Genesis, about: &str, bytes: Bytes) -> (Value, String) {
    let proof = OutcomeProof::from_bytes(bytes.clone()).map_err(VerifyError::from);
    let verified = proof.map_err(OutcomeError::from).and_then(|it| it.verify(genesis));
    let bytes = hex::encode(bytes);
    match verified {
        Ok(VerifiedOutcome { message, outcome, .. }) => {
            let valid = json!({
                "id": message.id.to_string(),
                "body": hex::encode(message.body),
                "outcome": outcome.to_string(),
                "reason": outcome.reason().map(|reason| format!("{reason:?}")),
            });
            (json!({ "about": about, "bytes": bytes, "valid": valid }), outcome.to_string())
        }
        Err(error) => {
            let text = match error {
                OutcomeError::Invalid(failure) => format!("{failure:?}"),
                other => format!("{other:?}"),
            };
            let name = String::from_iter(text.chars().take_while(char::is_ascii_alphabetic));
            (json!({ "about": about, "bytes": bytes, "refused": name }), name)
        }
    }
}

#[test]
fn outcome_proofs_keep_their_bytes_and_results() {
    pin_outcome_proofs(fuzz::network(), &format!("{FOLDER}/outcome_proofs.json"));
}

#[test]
fn outcome_proofs_have_the_same_results_under_rules_2() {
    pin_outcome_proofs(
        fuzz::network_under(Rules::TWO),
        &format!("{FOLDER}/rules-2/outcome_proofs.json"),
    );
}

fn pin_outcome_proofs(keys: testing::Testnet, file: &str) {
    let mut net = Network::under(keys, |_| {});
    // Blocks without a seed must give the very proofs that an earlier release made.
    net.seed = None;
    let notice = request(B, NOBODY, Payload::Notice { text: "lost".into() });
    let payments = [(BOB, 5), (NOBODY, 6), (NOBODY, 7), (BOB, 200)];
    let requests = payments.map(|(to, amount)| transfer(B, to, amount));
    let signed_header = finalize(&net.send(A, requests.into_iter().chain([notice])).header);
    let [paid, astray, _, over_cap, lost] = [0, 1, 2, 3, 4].map(|it| delivery(&net, A, B, it));
    net.govern(LimitChange::SetCap { asset: AssetId(0), cap: 100 });
    let applied = &receipt(&net.deliver_all(A, B), 0);
    let batches = [1, 2, 3].map(|number| delivery(&net, B, A, number).batch);
    let learnt = net.deliver_all(B, A);
    let returned = &receipt(&learnt, 0);
    let [refund, anothers, third] =
        &batches.map(|batch| BoundReceipt { batch, receipt: returned.clone() });

    let from_source = |sequence, number| net.source_receipt(&learnt, sequence, number);
    let [known_paid, known_astray, known_lost] = [0, 1, 4].map(|it| from_source(it, it.max(1)));
    let another_entry = from_source(0, 2);
    let changed = |change: fn(&mut SourceReceipt)| {
        let mut receipt = known_astray.clone();
        change(&mut receipt);
        OutcomeProof::FromSource(receipt)
    };

    // B's cap falls below its position, so the refund of its own transfer goes to suspense.
    net.govern(LimitChange::SetCap { asset: AssetId(0), cap: 0 });
    net.send(B, [transfer(A, NOBODY, 1), transfer(A, NOBODY, 2)]);
    let returning = delivery(&net, B, A, 6);
    let turned_back = &receipt(&net.deliver_all(B, A), 0);
    let batches = [5, 6].map(|number| delivery(&net, A, B, number).batch);
    let arrival = receipt(&net.deliver_all(A, B), 0);
    let [suspended, anothers_suspended] =
        &batches.map(|batch| BoundReceipt { batch, receipt: arrival.clone() });

    let sent = |it: &Delivery| OutcomeProof::Sent {
        signed_header: signed_header.clone(),
        batch: it.batch.clone(),
    };
    let mut twin = net.keys.source(A);
    (0..6).for_each(|_| _ = twin.send(B, &transfer(B, BOB, 900).body(&ALICE.address()).to_bytes()));
    let checkpoint = twin.cut().checkpoint();
    let twin = twin.delivery(&checkpoint, B, 0..1);
    let mut unsigned = applied.clone();
    unsigned.signed_header.signatures.pop();
    let mut altered = applied.clone();
    let LedgerEvent::Applied(event) = &mut altered.event else { unreachable!() };
    event.failures.clear();
    let certified = |it: &Delivery| {
        OutcomeProof::Certified(MessageProof { chain: Chain::EMPTY, delivery: it.clone() })
    };
    let mut uncertified = paid.clone();
    uncertified.certificate =
        certify_by(&paid.certificate.checkpoint, &net.keys.genesis.committee, 0..2);
    let unfinal = OutcomeProof::Sent {
        signed_header: finalize_by(&signed_header.header, 0..2),
        batch: paid.batch.clone(),
    };
    let mut unsigned_refund = refund.clone();
    unsigned_refund.receipt.signed_header.signatures.pop();
    let renumbered = |to| fabricated(applied, |_, it| it.failures[0].refusal = Some(Sequence(to)));
    let held = fabricated(applied, |_, it| {
        let failure = &mut it.failures[0];
        (failure.reason, failure.refusal, failure.is_refunded) =
            (MessageError::Suspended, None, false);
    });
    let dropped = BoundReceipt {
        receipt: fabricated(&arrival, |_, it| it.failures[0].reason = MessageError::Malformed),
        ..suspended.clone()
    };
    let (mut elsewhere, body) =
        (net.keys.source(B), refund.batch.only_message().expect("one message").body);
    (0..2).for_each(|_| _ = elsewhere.send(C, &body));
    let misdirected = BoundReceipt {
        batch: elsewhere.batch(C, 1..2, 2),
        receipt: fabricated(returned, |header, it| {
            (header.ledger, it.head) = (C, elsewhere.tree(C).head());
        }),
    };
    let proofs = [
        ("a final message", sent(&paid), "sent, outcome not shown"),
        ("a credited transfer", settled(&paid, applied, None), "delivered"),
        ("a refused transfer", settled(&astray, applied, None), "failed, refund not shown"),
        (
            "a refused transfer and its refund",
            settled(&astray, applied, Some(refund)),
            "failed and refunded",
        ),
        ("a refused notice", settled(&lost, applied, None), "failed, nothing to refund"),
        (
            "a transfer over the cap and its refund",
            settled(&over_cap, applied, Some(third)),
            "failed and refunded",
        ),
        (
            "a refund that went to suspense",
            settled(&returning, turned_back, Some(suspended)),
            "failed, refund in suspense",
        ),
        (
            "a transfer that became a claim",
            settled(&astray, &held, None),
            "held as a claim by its destination",
        ),
        ("other bytes under a final header", sent(&twin), "WrongRoot"),
        (
            "other certified bytes with the receipt's number",
            settled(&twin, applied, None),
            "WrongRoot",
        ),
        ("the source's receipt for that number", settled(&paid, returned, None), "WrongEntry"),
        ("a receipt that two replicas signed", settled(&paid, &unsigned, None), "TooFewSigners"),
        ("a receipt without its refusals", settled(&astray, &altered, None), "WrongRoot"),
        (
            "another transfer's refund in suspense",
            settled(&returning, turned_back, Some(anothers_suspended)),
            "WrongRefund",
        ),
        ("another transfer's refund", settled(&astray, applied, Some(anothers)), "WrongRefund"),
        ("a refund of what was delivered", settled(&paid, applied, Some(refund)), "WrongRefund"),
        (
            "the source's receipt of a delivery",
            OutcomeProof::FromSource(known_paid),
            "applied, and delivered on its source's word",
        ),
        (
            "the source's receipt of a refused transfer",
            changed(|_| {}),
            "applied, and refused on its source's word",
        ),
        (
            "the source's receipt of a refused notice",
            OutcomeProof::FromSource(known_lost),
            "applied, and refused on its source's word",
        ),
        (
            "the source's entry for later messages",
            OutcomeProof::FromSource(another_entry),
            "WrongEntry",
        ),
        (
            "the source's entry without its refusal",
            changed(|it| it.settled.refusal = None),
            "WrongRoot",
        ),
        (
            "the source's entry for another lane",
            changed(|it| it.settled.destination = C),
            "WrongEntry",
        ),
        (
            "the source's entry for a skipped message",
            changed(|it| it.settled.refusal = Some(MessageError::AppliedEarlier)),
            "WrongEntry",
        ),
        (
            "a message that is not under the entry's root",
            changed(|it| it.inclusion.left[0].0[0] ^= 1),
            "WrongRoot",
        ),
        (
            "a message that is not under the applied root",
            changed(|it| it.batch.proof.left[0].0[0] ^= 1),
            "WrongRoot",
        ),
        (
            "an acknowledgement that nobody signed",
            changed(|it| it.certificate.checkpoint.time_ms += 1),
            "BadSignature",
        ),
        (
            "a source's entry that two replicas signed",
            changed(|it| _ = it.signed_header.signatures.pop()),
            "TooFewSigners",
        ),
        ("a certified message", certified(&paid), "sent, outcome not shown"),
        ("a message that two validators signed", certified(&uncertified), "TooFewSigners"),
        ("the same with a true receipt", settled(&uncertified, applied, None), "TooFewSigners"),
        ("a header that two replicas signed", unfinal, "TooFewSigners"),
        (
            "a refund's receipt that two replicas signed",
            settled(&astray, applied, Some(&unsigned_refund)),
            "TooFewSigners",
        ),
        (
            "a receipt for later numbers",
            settled(&paid, &fabricated(applied, |_, it| it.sequences.start.0 = 1), None),
            "WrongEntry",
        ),
        (
            "a receipt for another source",
            settled(&paid, &fabricated(applied, |_, it| it.source = C), None),
            "WrongEntry",
        ),
        (
            "a third ledger's receipt",
            settled(&paid, &fabricated(applied, |it, _| it.ledger = C), None),
            "WrongEntry",
        ),
        (
            "a refund's bytes under another number",
            settled(&astray, &renumbered(2), Some(refund)),
            "WrongRefund",
        ),
        (
            "other bytes under a refund's number",
            settled(&astray, &renumbered(2), Some(anothers)),
            "WrongRefund",
        ),
        (
            "a refund that its ledger dropped",
            settled(&returning, turned_back, Some(&dropped)),
            "WrongRefund",
        ),
        (
            "a refund that went to a third ledger",
            settled(&astray, applied, Some(&misdirected)),
            "WrongRefund",
        ),
        (
            "failures out of order",
            settled(&astray, &fabricated(applied, |_, it| it.failures.reverse()), None),
            "Malformed",
        ),
        (
            "one failure twice",
            settled(&astray, &fabricated(applied, |_, it| it.failures[1] = it.failures[0]), None),
            "Malformed",
        ),
        (
            "a refund without a number",
            settled(&astray, &fabricated(applied, |_, it| it.failures[0].refusal = None), None),
            "Malformed",
        ),
    ];
    let newer = [&[4], &sent(&paid).to_bytes()[1..]].concat();
    let inputs = proofs.map(|(about, proof, result)| (about, proof.to_bytes(), result));
    let mut cases = Vec::new();
    for (about, bytes, expected) in
        inputs.into_iter().chain([("version 4", newer.into(), "Malformed")])
    {
        let (case, result) = case(&net.keys.genesis, about, bytes);
        assert_eq!(result, expected, "{about}");
        cases.push(case);
    }

    let text = serde_json::to_string_pretty(&cases).expect("JSON") + "\n";
    if std::env::var_os("TIDEWATER_BLESS").is_some() {
        std::fs::write(file, &text).expect("the folder is writable");
    }
    assert!(
        std::fs::read_to_string(file).is_ok_and(|it| it == text),
        "the bytes of {file} have changed"
    );
}
