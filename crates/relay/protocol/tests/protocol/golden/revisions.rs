//! `vectors/rules-2/revisions.json`. Which key proofs and endorsements are valid, and which keys count
//! afterwards.

use serde_json::{Value, json};
use tidewater_protocol::testing::fuzz::network_under;
use tidewater_protocol::testing::*;
use tidewater_protocol::*;

use super::{Cases, pin};
use crate::fixtures::changed;

const LEDGER: LedgerId = LedgerId(0);

fn key(number: u16) -> VerifyingKey {
    spare_key(number).verifying_key()
}

/// The proof of `revisions` by the founders' endorsement.
fn proof_of(genesis: &Genesis, revisions: &[Revision]) -> KeyProof {
    let (change, next) = endorse(genesis.network, Epoch(0), &genesis.committee, revisions);
    KeyProof::new(revisions.into(), [&change], &next)
}

fn key_proofs(net: &Testnet) -> Vec<Value> {
    let (genesis, network) = (&net.genesis, net.genesis.network);
    let mut cases = Cases::new(|bytes| {
        let terms = KeyProof::from_bytes(bytes)?.verify_offline(genesis, None)?.terms(LEDGER)?;
        Ok(json!({ "number": terms.number, "digest": terms.digest(network) }))
    });
    let edited = |edit: fn(&mut Terms)| proof_of(genesis, &revise(genesis, LEDGER, edit));
    let first = revise(genesis, LEDGER, |it| it.keys.governors = vec![key(1), key(2), key(3)]);
    let second = revise(&genesis.revised(&first).unwrap(), LEDGER, |it| it.is_leaving = true);
    let good = proof_of(genesis, &first);
    let reseated = net.committee(2..9);
    let (endorsing, last) = endorse(network, Epoch(1), &reseated, &first);
    let reseating = net.change(Epoch(0), &genesis.committee, &reseated);
    let later = KeyProof::new(first.clone(), [&reseating, &endorsing], &last);

    cases.valid("a replica's key", &edited(|it| it.keys.replicas[1] = key(0)));
    cases.valid("every governor's key", &good);
    cases.valid("two revisions", &proof_of(genesis, &second));
    cases.valid("endorsed by later members", &later);

    let resigned = |edit: fn(&mut Revision)| changed(&good, |it| edit(&mut it.revisions[0]));
    let founders = genesis.terms(LEDGER).unwrap();
    let by_retired = [first[0].clone(), sign_terms(network, &founders, second[1].terms.clone())];
    let foreign = sign_terms(NetworkId::default(), &founders, first[0].terms.clone());
    let returning = revise(&genesis.revised(&second).unwrap(), LEDGER, |it| it.is_leaving = false);
    let other_annex = |proof: &mut KeyProof| {
        let Link::Step(link) = &mut proof.links[0] else { unreachable!() };
        link.annex = Digest::default();
    };
    for (about, error, proof) in [
        ("no revision", "Malformed", changed(&good, |it| it.revisions.clear())),
        ("one governor", "TooFewSigners", resigned(|it| it.approvals.truncate(1))),
        ("one acceptance", "TooFewSigners", resigned(|it| it.acceptances.truncate(1))),
        (
            "approved by the new governors",
            "BadSignature",
            resigned(|it| it.approvals = it.acceptances.clone()),
        ),
        ("approved by retired governors", "BadSignature", proof_of(genesis, &by_retired)),
        ("another network", "BadSignature", proof_of(genesis, &[foreign])),
        ("another entry", "WrongLedger", edited(|it| it.entry = Digest::default())),
        ("number 0", "StaleRevision", edited(|it| it.number = 0)),
        ("a skipped number", "RevisionAhead", edited(|it| it.number = 2)),
        ("one more replica", "UnsoundRevision", edited(|it| it.keys.replicas.push(key(0)))),
        ("a key twice", "UnsoundRevision", edited(|it| it.keys.replicas[0] = it.keys.replicas[1])),
        ("leaving is taken back", "UnsoundRevision", proof_of(genesis, &returning)),
        ("no endorsement", "NotEndorsed", changed(&good, |it| it.links.clear())),
        (
            "only the first is endorsed",
            "NotEndorsed",
            KeyProof { revisions: second.clone(), ..good.clone() },
        ),
        ("a missing link", "EpochAhead", later.from_epoch(Epoch(1))),
        ("an altered link", "BadSignature", changed(&good, other_annex)),
    ] {
        cases.refused(about, error, &proof);
    }
    cases.cases
}

fn headers(net: &Testnet) -> Vec<Value> {
    let (genesis, header) = (&net.genesis, net.source(LEDGER).cut());
    let mut cases = Cases::new(|bytes| {
        let (proof, signed) = <(KeyProof, SignedHeader)>::from_bytes(bytes)?;
        signed.verify(&proof.verify_offline(genesis, None)?)?;
        Ok(json!({ "digest": signed.header.digest() }))
    });
    let [signer, other] =
        [0, 3].map(|index| revise(genesis, LEDGER, |it| it.keys.replicas[index] = key(0)));
    let (old, new) =
        (finalize(&header), finalize_under(&genesis.revised(&signer).unwrap(), &header));
    let [signer, other] = [signer, other].map(|it| proof_of(genesis, &it));
    cases.valid("the new key", &(&signer, &new));
    cases.valid("the new key under an old number", &(&signer, new.clone().of_revision(0)));
    cases.valid("only kept keys", &(&other, &old));
    cases.refused("a retired key", "RetiredKey", &(&signer, &old));
    cases.refused(
        "a retired key under the new number",
        "BadSignature",
        &(&signer, old.of_revision(1)),
    );
    cases.refused("a later revision's key", "RevisionAhead", &(&other, new.of_revision(2)));
    cases.cases
}

fn endorsements(net: &Testnet) -> Vec<Value> {
    let Genesis { network, committee, .. } = &net.genesis;
    let mut cases = Cases::new(|bytes| {
        let change: CommitteeChange = Reader::new(bytes).any()?;
        let next = change.verify(&net.genesis, committee)?;
        Ok(json!({ "proposal_digest": change.proposal.digest(*network), "next": next.digest() }))
    });
    let revisions = revise(&net.genesis, LEDGER, |it| it.keys.replicas[0] = key(0));
    let rival = revise(&net.genesis, LEDGER, |it| it.keys.replicas[0] = key(1));
    let (good, _) = endorse(*network, Epoch(0), committee, &revisions);
    cases.valid("with its revision", &Any(&good));
    for (about, error, lists) in [
        ("without its revision", "NotEndorsed", vec![]),
        ("with another revision", "NotEndorsed", vec![rival.clone()]),
        ("with a second list", "Malformed", vec![revisions.clone(), rival]),
        (
            "without the governors",
            "TooFewSigners",
            vec![changed(&revisions, |it| it[0].approvals.clear())],
        ),
    ] {
        let proposal = Proposal { revisions: lists, ..good.proposal.clone() };
        cases.refused(about, error, &Any(&decide(*network, proposal, committee)));
    }
    cases.cases
}

#[test]
fn revisions_keep_their_bytes_and_verdicts() {
    let net = network_under(Rules::TWO);
    let genesis = hex::encode(net.genesis.to_bytes());
    let groups = [
        ("key proofs", key_proofs(&net)),
        ("headers after a key proof", headers(&net)),
        ("endorsements", endorsements(&net)),
    ];
    let group = |(about, cases)| json!({ "about": about, "genesis": genesis, "cases": cases });
    pin("rules-2/revisions.json", groups.into_iter().map(group).collect());
}
