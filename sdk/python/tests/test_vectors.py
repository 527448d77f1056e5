"""The golden vectors: the same verdict as the reference on every case, and for the same reason."""

import json
from collections.abc import Callable
from functools import partial
from hashlib import sha256
from itertools import product
from pathlib import Path
from typing import Any

import pytest

from tidewater import (
    Evidence,
    Genesis,
    LightClient,
    Message,
    MessageId,
    MessageProof,
    OfflineEvidence,
    OutcomeProof,
    SignedHeader,
    VerifyError,
    decode,
    encode,
    read_evidence_file,
)
from tidewater.certificate import Acknowledgement
from tidewater.committee import Committee1
from tidewater.committee_change import ApprovedProposal, CommitteeChange, read_anchors
from tidewater.delivery import Delivery
from tidewater.encoding import U8, U16, Reader
from tidewater.fate import fate
from tidewater.governance import LimitOrder
from tidewater.handover import Handover
from tidewater.light_client import Adoption
from tidewater.recovery import RecoveryProof
from tidewater.tree import RangeProof, TreeHead, verify_consistency
from tidewater.verify_error import require

VECTORS = Path(__file__).parents[3] / "vectors"


def vectors(name: str) -> Any:
    return json.loads((VECTORS / f"{name}.json").read_text())


def each_case_of(name: str) -> pytest.MarkDecorator:
    return pytest.mark.parametrize("case", vectors(name), ids=lambda case: case["about"])


def digests(texts: list[str]) -> tuple[bytes, ...]:
    return tuple(map(bytes.fromhex, texts))


def agree(case: Any, verify: Callable[[bytes], object]) -> None:
    found: dict[str, object]
    try:
        found = {"valid": verify(bytes.fromhex(case["bytes"]))}
    except VerifyError as refusal:
        found = {"refused": refusal.reason}
    assert found == {key: case[key] for key in ("valid", "refused") if key in case}, case["about"]


GENESIS = decode(Genesis, bytes.fromhex(vectors("genesis")["bytes"]))


def test_genesis_has_the_stated_fields_and_digest() -> None:
    stated = vectors("genesis")
    assert encode(GENESIS).hex() == stated["bytes"]
    assert GENESIS.committee.digest().hex() == stated["committee_digest"]
    assert GENESIS.network.hex() == stated["fields"]["network"]
    for ours, theirs in zip(GENESIS.ledgers, stated["fields"]["register"]["ledgers"], strict=True):
        assert ours.replicas == digests(theirs["replicas"])
        assert ours.governors == digests(theirs["governors"])


def test_tree_proofs_hold_for_their_own_heads_only() -> None:
    tree = vectors("tree")
    messages = [
        Message(MessageId.parse(m["id"]), bytes.fromhex(m["body"])) for m in tree["messages"]
    ]
    leaves = [message.leaf() for message in messages]
    assert [leaf.hex() for leaf in leaves] == [m["leaf"] for m in tree["messages"]]
    heads = [TreeHead(head["size"], bytes.fromhex(head["root"])) for head in tree["heads"]]
    for head in heads[1:]:
        RangeProof((), ()).verify(head, 0, leaves[: head.size])
    for case in tree["ranges"]:
        proof = RangeProof(digests(case["left"]), digests(case["right"]))
        proof.verify(heads[case["size"]], case["start"], leaves[case["start"] : case["end"]])
    for case in tree["consistency"]:
        old, new, hashes = heads[case["old"]], heads[case["new"]], digests(case["proof"])
        verify_consistency(old, new, hashes)
        with pytest.raises(VerifyError):
            verify_consistency(TreeHead(old.size, bytes(32)), new, hashes)


@each_case_of("finality")
def test_finality_proofs_get_the_references_verdict(case: Any) -> None:
    def verify(data: bytes) -> object:
        signed_header = decode(SignedHeader, data)
        signed_header.verify(GENESIS)
        return {
            "header_digest": signed_header.header.digest().hex(),
            "checkpoint": encode(signed_header.checkpoint).hex(),
            "checkpoint_digest": signed_header.checkpoint.digest().hex(),
        }

    agree(case, verify)


@each_case_of("message_proofs")
def test_message_proofs_get_the_references_verdict(case: Any) -> None:
    def verify(data: bytes) -> object:
        proof = decode(MessageProof, data)
        message = proof.verify(GENESIS)
        height = proof.delivery.certificate.checkpoint.height
        found = {"id": str(message.id), "body": message.body.hex(), "height": height}
        return {**found, "rests_on_governors": proof.rests_on_governors}

    agree(case, verify)


@each_case_of("outcome_proofs")
def test_outcome_proofs_get_the_references_verdict(case: Any) -> None:
    def verify(data: bytes) -> object:
        proven = decode(OutcomeProof, data).verify(GENESIS)
        found = {"id": str(proven.message.id), "body": proven.message.body.hex()}
        return {**found, "outcome": proven.outcome, "reason": proven.reason}

    agree(case, verify)


@each_case_of("approvals")
def test_approvals_get_the_references_verdict(case: Any) -> None:
    def verify(data: bytes) -> object:
        approved = decode(ApprovedProposal, data)
        approved.verify(GENESIS, GENESIS.committee)
        digest = approved.proposal.digest(GENESIS).hex()
        return {"proposal_digest": digest, "expires_ms": approved.expires_ms}

    agree(case, verify)


@each_case_of("committee_changes")
def test_committee_changes_get_the_references_verdict(case: Any) -> None:
    def verify(data: bytes) -> object:
        change = decode(CommitteeChange, data)
        change.verify(GENESIS, GENESIS.committee)
        digest = change.proposal.digest(GENESIS).hex()
        return {"proposal_digest": digest, "next": change.proposal.next.digest().hex()}

    agree(case, verify)


@each_case_of("limit_orders")
def test_limit_orders_get_the_references_verdict(case: Any) -> None:
    def verify(data: bytes) -> object:
        order = decode(LimitOrder, data)
        order.verify(GENESIS)
        return {"digest": order.digest(GENESIS).hex()}

    agree(case, verify)


@each_case_of("evidence")
def test_evidence_names_whom_the_reference_names(case: Any) -> None:
    def verify(data: bytes) -> object:
        found = decode(OfflineEvidence, data).verify(GENESIS)
        offenders = {key: list(getattr(found, key)) for key in ("names", "replicas")}
        offenders["seats"] = list(found.signers)
        return {"offence": found.offence, "freezes": found.freezes, **offenders}

    agree(case, verify)


@each_case_of("rival_changes")
def test_rival_changes_name_whom_the_reference_names(case: Any) -> None:
    agree(case, lambda data: {"names": list(read_evidence_file(data).verify(GENESIS).names)})


@pytest.mark.parametrize("case", vectors("anchors")["cases"], ids=lambda case: case["about"])
def test_changes_may_begin_at_a_trust_anchor(case: Any) -> None:
    anchor = vectors("anchors")
    committee = decode(Committee1, bytes.fromhex(anchor["committee"]))
    genesis = GENESIS.trusting((anchor["epoch"], committee))
    agree(case, lambda data: {"names": list(read_evidence_file(data).verify(genesis).names)})


def submit(client: LightClient, sent: int, now_ms: int, submission: bytes) -> object:
    reader, outcome, applied = Reader(submission), "Accepted", list[int]()
    if reader.skip(b"\xff"):
        rules, payload = reader.read(U16), reader.read(bytes)
        reader.finish()
        # Rule 1.2: a ledger under rules 1 decodes a change and the end of an era of rules 2.
        is_decoded = rules <= client.rules or (rules == 2 and payload[0] in (4, 9))
        require(is_decoded, "RulesAhead", rules)
        require(rules >= 2, "Malformed", rules)
        reader = Reader(payload, rules)
    layouts = {
        0: Delivery,
        1: Acknowledgement,
        2: Handover,
        3: Evidence,
        4: CommitteeChange,
        6: Adoption,
        9: RecoveryProof,
    }
    item = reader.read(layouts[reader.read(U8)])
    reader.finish()
    if isinstance(item, Acknowledgement | Handover):
        client.verify_time(item.certificate, now_ms)
    match item:
        case Delivery():
            before = client.cursor
            idle = "Gap" if item.batch.first > before else "AlreadyApplied"
            applied = [message.id.sequence for message in client.deliver(item)]
            outcome = "Applied" if client.cursor > before else idle
        case Acknowledgement():
            client.acknowledge(item, sent)
        case Handover():
            client.apply_handover(item)
        case Evidence():
            client.hear(item)
        case RecoveryProof():
            client.end_era(item)
        case Adoption():
            client.adopt(item)
    state = {key: getattr(client, key) for key in ("cursor", "acknowledged", "frozen")}
    state |= {"applied": applied, "root": client.applied.root.hex()}
    return {
        "outcome": outcome,
        "era": client.epoch_state.era,
        "epoch": client.epoch_state.epoch,
        **state,
    }


@each_case_of("light_client")
def test_a_light_client_goes_through_the_references_states(case: Any) -> None:
    client = LightClient(GENESIS, *map(int, case["lane"].split("/")))
    for step in case["steps"]:
        agree(step, partial(submit, client, case["sent"], case["now_ms"]))


def test_a_light_client_takes_no_certificate_from_the_end_of_an_era_until_its_adoption() -> None:
    story = next(case for case in vectors("light_client") if case["about"] == "recovery")
    valid = [bytes.fromhex(step["bytes"]) for step in story["steps"] if "valid" in step]
    place = next(place for place, step in enumerate(valid) if step[0] == 6)
    forged_handover, (adoption, last_page, delivery) = valid[0], valid[place : place + 3]
    client = LightClient(GENESIS, *map(int, story["lane"].split("/")))
    feed = partial(submit, client, story["sent"], story["now_ms"])

    for step in valid[: place - 1]:
        feed(step)
    client.end_era(decode(Adoption, adoption[1:]).proof)
    with pytest.raises(VerifyError, match="AwaitsAdoption"):
        feed(forged_handover)

    feed(adoption)
    feed(last_page)
    assert client.deliver(decode(Delivery, delivery[1:]))


def test_a_file_of_trust_anchors_is_read_whole_or_not_at_all() -> None:
    anchor = encode(GENESIS.committee) + encode(GENESIS.addresses)
    contents = (7).to_bytes(8, "big") + anchor + (5).to_bytes(8, "big") + anchor
    body = (2).to_bytes(4, "big") + GENESIS.network + len(contents).to_bytes(4, "big") + contents
    file = sha256(body).digest() + body
    assert read_anchors(file, GENESIS) == [(7, GENESIS.committee), (5, GENESIS.committee)]
    with pytest.raises(VerifyError):
        read_anchors(file[:-1], GENESIS)


@each_case_of("fates")
def test_fates(case: Any) -> None:
    for source, destination in product(case["source"], case["destination"]):
        for may_reopen in case["may_reopen"]:
            assert fate(source, destination, may_reopen=may_reopen) == case["fate"]
