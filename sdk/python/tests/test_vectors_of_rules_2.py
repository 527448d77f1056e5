"""The vectors of rules 2: the reference's verdict on every case, and for the same reason."""

from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from typing import Annotated, Any

import pytest
from test_vectors import VECTORS, agree, submit, vectors

from tidewater import (
    Genesis,
    LightClient,
    MessageProof,
    OutcomeProof,
    SignedHeader,
    decode,
    encode,
    read_evidence_file,
)
from tidewater.certificate import Certificate
from tidewater.checkpoint import Checkpoint2
from tidewater.committee import Committee, Committee2
from tidewater.committee_change import ApprovedProposal, CommitteeChange
from tidewater.encoding import U16, AnyForm, Reader, tagged
from tidewater.governance import LaneOrder
from tidewater.handover import EpochState
from tidewater.header import HistoryProof
from tidewater.key_proof import KeyProof
from tidewater.lane_log import LaneLogFile
from tidewater.outcome import BatchWithProof
from tidewater.recovery_submission import Recover
from tidewater.row import Opening
from tidewater.tree import TreeHead


def any_form(layout: Any, data: bytes) -> Any:
    value = (reader := Reader(data, 2)).read(Annotated[layout, AnyForm()])
    reader.finish()
    return value


@dataclass(frozen=True)
class OpenedRow:
    peer: U16
    checkpoint: Checkpoint2
    opening: Opening


def certificate(genesis: Genesis, data: bytes) -> object:
    it = any_form(Certificate, data)
    EpochState(genesis, it.checkpoint.source, it.checkpoint.epoch, genesis.committee).verify(it)
    signers = sorted(it.verify(genesis.committee))
    return {"checkpoint_digest": it.checkpoint.digest().hex(), "signers": signers}


def evidence(genesis: Genesis, data: bytes) -> object:
    found = (file := read_evidence_file(data)).verify(genesis)
    assert encode(file) == data
    if found.source is None:
        return {"seats": list(found.signers)}
    return {"offence": found.offence, "replicas": [*found.replicas], "seats": [*found.signers]}


def message_proof(genesis: Genesis, data: bytes) -> object:
    message = (proof := decode(MessageProof, data)).verify(genesis)
    assert encode(proof) == data
    height = proof.delivery.certificate.checkpoint.height
    return {"id": str(message.id), "body": message.body.hex(), "height": height}


def outcome_proof(genesis: Genesis, data: bytes) -> object:
    proven = (proof := decode(OutcomeProof, data)).verify(genesis)
    assert encode(proof) == data
    found = {"id": str(proven.message.id), "body": proven.message.body.hex()}
    return {**found, "outcome": proven.outcome, "reason": proven.reason}


def signed_header(genesis: Genesis, data: bytes, rules: int | None = None) -> object:
    (signed := decode(SignedHeader, data, rules)).verify(genesis)
    assert decode(SignedHeader, encode(signed)) == signed
    return {
        "checkpoint": encode(signed.checkpoint).hex(),
        "checkpoint_digest": signed.checkpoint.digest().hex(),
        "digest": signed.header.digest().hex(),
        "era": signed.header.era,
        "number": signed.header.height,
    }


def history_proof(genesis: Genesis, data: bytes) -> object:
    return [digest.hex() for digest in decode(HistoryProof, data).verify(genesis)]


def lane_log(genesis: Genesis, data: bytes) -> object:
    return (file := decode(LaneLogFile, data)).verify(genesis) == file.log.events


def page(_: Genesis, data: bytes) -> object:
    head, envelope, payload = data[:40], data[40:47], data[47:]
    assert envelope + payload[:1] == b"\xff\0\2" + len(payload).to_bytes(4) + b"\x0c"
    it = decode(BatchWithProof, payload[1:])
    leaves = [message.leaf() for message in it.batch.messages]
    it.proof.verify(decode(TreeHead, head), it.batch.first, leaves)
    return True


def row(_: Genesis, data: bytes) -> object:
    given = decode(OpenedRow, data)
    it = given.checkpoint.row(given.peer, given.opening)
    return {"adopted": it.adopted, "applied": it.applied.size, "outbound": it.outbound.size}


def approval(genesis: Genesis, data: bytes) -> object:
    (it := decode(ApprovedProposal, data, 2)).verify(genesis, genesis.committee)
    return {"expires_ms": it.expires_ms, "proposal_digest": it.proposal.digest(genesis).hex()}


def lane_order(genesis: Genesis, data: bytes) -> object:
    (order := decode(LaneOrder, data)).verify(genesis)
    return {"digest": order.digest(genesis).hex()}


def recovery(genesis: Genesis, data: bytes) -> object:
    jumped, lost = (it := decode(Recover, data[1:])).verify(genesis, {0: genesis.committee})
    passed = [[it.epoch, it.committee.digest().hex()] for it in jumped]
    return {"digest": it.digest(genesis).hex(), "jumped": passed, "lost_height": lost}


def change(genesis: Genesis, current: Committee, data: bytes) -> object:
    installed = (it := any_form(CommitteeChange, data)).verify(genesis, current)
    return {"next": installed.digest().hex(), "proposal_digest": it.proposal.digest(genesis).hex()}


def key_proof(genesis: Genesis, data: bytes) -> object:
    terms = decode(KeyProof, data, 2).verify(genesis).terms(0)
    return {"number": terms.number, "digest": terms.digest(genesis.network).hex()}


def header_after_key_proof(genesis: Genesis, data: bytes) -> object:
    proof = Reader(data, 2).read(KeyProof)
    signed = SignedHeader.from_standalone(data[len(encode(proof, rules=2)) :])
    signed.verify(proof.verify(genesis))
    return {"digest": signed.header.digest().hex()}


def founders(data: bytes) -> object:
    it = decode(Genesis, data)
    assert isinstance(it.committee, Committee2)
    it.verify_size(len(it.committee.members))
    digest = it.committee.digest()
    derived = tagged("tidewater/network/3", digest, data[-18:])
    return {
        "committee_digest": digest.hex(),
        "derived_id": derived.hex(),
        "head": encode(it.committee.head).hex(),
    }


def follow(client: LightClient, data: bytes) -> object:
    submit(client, 2**32, 2**62, data)
    state = client.epoch_state
    found = {"committee": state.committee.digest().hex(), "epoch": state.epoch, "era": state.era}
    return {**found, "cursor": client.cursor, "newest_era": client.newest_era}


VERIFIERS: dict[str, Callable[[Genesis, bytes], object]] = {
    "approvals": approval,
    "key proofs": key_proof,
    "headers after a key proof": header_after_key_proof,
    "endorsements": lambda genesis, data: change(genesis, genesis.committee, data),
    "orders": lane_order,
    "recoveries": recovery,
    "certificates": certificate,
    "evidence": evidence,
    "message proofs": message_proof,
    "rival changes": evidence,
    "signed headers": partial(signed_header, rules=2),
    "signed headers between nodes": signed_header,
    "history proofs": history_proof,
    "outcome_proofs": outcome_proof,
    "reading": lane_log,
    "logs of closed lanes": lane_log,
    "pages": page,
    "rows": row,
}
"""By a group's `about`, or else by its file."""

ONLY_IN_BLOCKS = {"tables"}
"""No client is given these. The outside checker reads them."""

ONLY_FOR_NODES = {"addresses"}
"""This client calls a gateway, and dials no node."""


def groups() -> list[Any]:
    found = []
    files = {it.stem for it in VECTORS.glob("rules-2/*.json")}
    for name in sorted(files - ONLY_IN_BLOCKS - ONLY_FOR_NODES):
        listed = vectors(f"rules-2/{name}")
        if isinstance(listed, dict):
            listed = [{"about": name} | listed | it for it in listed.get("scripts", [{}])]
        elif "bytes" in listed[0]:
            listed = [vectors("rules-2/rows")[0] | {"about": name, "cases": listed}]
        found += [pytest.param(name, it, id=f"{name}: {it['about']}") for it in listed]
    return found


@pytest.mark.parametrize(("name", "group"), groups())
def test_each_case_gets_the_references_verdict(
    name: str, group: Any, subtests: pytest.Subtests
) -> None:
    genesis = decode(Genesis, bytes.fromhex(group["genesis"]))
    assert encode(genesis).hex() == group["genesis"]
    client = LightClient(genesis, 0, 1)
    if name == "light_client":
        verify = partial(submit, client, 2**32, 2**62)
    elif name == "versions":
        verify = partial(follow, client)
    elif name == "genesis":
        verify = partial(founders)
    elif name == "committees":
        verify = partial(change, genesis, any_form(Committee, bytes.fromhex(group["committee"])))
    else:
        verify = partial(VERIFIERS.get(group["about"]) or VERIFIERS[name], genesis)
    for case in group.get("cases") or group.get("changes") or group["steps"]:
        client.rules = case.get("ledger_rules", 2)
        if verify.func is evidence and "valid" in case:
            # The client computes no id of evidence.
            case["valid"].pop("id")
        with subtests.test(case["about"]):
            agree(case, verify)
