"""The checker's formats and rules, for scripts that talk to the HTTP API in hexadecimal and keep orders as JSON."""

import sys
from pathlib import Path
from types import SimpleNamespace

sys.path.append(str(Path(__file__).resolve().parents[2]))
from checker import formats, verification
from checker.committees import whole_register
from checker.formats import ACCEPTED, CALL, FROM_SOURCE, NOTICE, REJECTED, SENT, TRANSFER, Outcome
from checker.genesis import decode
from checker.revisions import RevisionReader

H, unstamped, need = formats.digest, formats.unstamped, verification.require


def tagged(tag, data):
    return H(bytes([len(tag)]) + tag.encode() + data)


def u(width, number):
    return number.to_bytes(width, "big")


def read_with_ring(kind, text, network=None):
    """A value, and by ledger the entry to which a key proof in it leads."""
    reader = RevisionReader(bytes.fromhex(text), network)
    value = getattr(reader, kind)()
    need(not reader.rest(), f"bytes trail a {kind}")
    return value, reader.ring


def read(kind, text):
    return read_with_ring(kind, text)[0]


def with_entries(network, ring):
    return network._replace(ledgers=[ring.get(*it) for it in enumerate(network.ledgers)])


def address(text):
    return bytes.fromhex(text[2:]) if str(text).startswith("0x") else str(text).encode()


def genesis(text, changes="00000000"):
    """Genesis, with the `ledgers` and `assets` to which these committee changes lead."""
    committee, later = verification.admit(read("changes", changes), decode(bytes.fromhex(text)))
    return later._replace(assets=whole_register(committee, later).assets)


def header_and_event(parts):
    header, data = parts[0].header, parts[2]
    entry = formats.entry_under(header, data)
    event = SimpleNamespace(**entry._asdict(), raw=data[16:] if header.rows else data)
    if isinstance(entry, Outcome):
        event.id, event.created = entry.id.hex(), entry.detail
        event.spans = {to: (start, end) for to, start, end in entry.detail} if entry.verdict == ACCEPTED else {}
        event.failure = entry.detail[0] if entry.verdict == REJECTED else None
    elif isinstance(entry, formats.Applied):
        event.refusals = {at: (why, entry.answers.get(at), refund is not None) for at, why, refund in entry.refusals}
        event.replies, event.burned = {reply[0]: reply[1:] for reply in entry.replies}, dict(entry.burned)
    return SimpleNamespace(**header._asdict()), event


def check_receipt(parts, network):
    finality, index, data, path = parts
    verification.check_finality(finality, network)
    verification.check_range([H(b"\0" + data)], index, finality.header.entries, *path)
    return header_and_event(parts)


def receipt(text, network=None, new_keys=()):
    """The header and the event of a transaction's or a delivery's receipt, verified if a genesis is given.

    A receipt has no key proof, so it may instead be signed by its ledger's `new_keys`.
    """
    parts = read("receipt", text)
    try:
        header, event = check_receipt(parts, network) if network else header_and_event(parts)
    except ValueError:
        if (ledger := parts[0].header.ledger) not in new_keys:
            raise
        entry = network.ledgers[ledger]._replace(replicas=[*map(bytes.fromhex, new_keys[ledger])])
        header, event = check_receipt(parts, with_entries(network, {ledger: entry}))
    need(event.raw[0] < 2, "a receipt for something else")
    return header, event


def single(batch):
    need(len(bodies := [*formats.bodies(batch)]) == 1, "not one message")
    return SimpleNamespace(name=batch[:3], body=bodies[0], leaves=verification.leaves_of(batch), path=batch[-2:])


def excerpt(text):
    return single(read("excerpt", text))


def check_excerpt(message, head, path=None):
    verification.check_range(message.leaves, message.name[2], head, *(path or message.path))


def bound(message, header, event):
    """The bytes whose outcome this verified receipt is."""
    is_of_its_lane = event.raw[0] == 1 and (event.source, header.ledger) == message.name[:2]
    need(is_of_its_lane and event.start <= message.name[2] < event.end, "the receipt of another message")
    check_excerpt(message, event.head)
    return message.body


def outcome_proof(text, network):
    """A verified proof's kind, name and body, and any checkpoint, receipt, refund and verdict of the source."""
    proof, ring = read_with_ring("outcome_proof", text, network)
    message, (_, network) = single(proof.excerpt), verification.admit(proof.admission, network)
    (source, destination, sequence), network = message.name, with_entries(network, ring)
    need(max(source, destination) < len(network.ledgers), "no admission of its newest ledger")
    found = SimpleNamespace(**vars(message), kind=proof.kind, ring=ring, checkpoint=None, receipt=None, refund=None)
    if proof.kind == SENT:
        verification.check_finality(proof.signed, network)
        need(proof.signed.header.ledger == source, "another ledger's header")
        check_excerpt(message, verification.head_in(proof.signed.header.outbound, destination))
        return found

    found.checkpoint, found.is_batch = proof.signed.checkpoint, not isinstance(proof.signed.signature, bytes)
    if proof.kind == FROM_SOURCE:
        verification.check_certified(proof.chain, proof.signed, destination, network)
        check_excerpt(message, verification.head_in(found.checkpoint.applied, source))
        found.header, settled = check_receipt(proof.receipt, network)
        is_of_its_lane = settled.raw[0] == 8 and (found.header.ledger, settled.destination) == (source, destination)
        need(is_of_its_lane and settled.start <= sequence < settled.end, "the outcome of another message")
        check_excerpt(message, settled.head, proof.inclusion)
        found.reason = settled.reason if sequence == settled.end - 1 else None
        return found

    verification.check_message(proof.chain, proof.signed, proof.excerpt, network)
    if proof.receipt:
        found.receipt = check_receipt(proof.receipt, network)
        bound(message, *found.receipt)
    if proof.refund:
        back, (header, event) = single(proof.refund[0]), check_receipt(proof.refund[1], network)
        _, number, _ = found.receipt[1].refusals.get(sequence, (0, None, 0))
        need(back.name == (destination, source, number), "another refund")
        found.refund = back.name, bound(back, header, event)
        need(number not in event.refusals, "a refund without effect")
    return found


def order(told):
    kind = CALL if told.get("fuel") else NOTICE if told["amount"] is None else TRANSFER
    amount = told["fuel"] if kind == CALL else told["amount"]
    start = told.get("dest"), address(told["to"]), told["expires"]
    return formats.Order(*start, kind, told.get("asset"), amount, told["mark"].encode())


def body(sender, told):
    return formats.body_bytes(address(sender), order(told))


def refuses(data, sender, told, sequence, reason):
    return formats.refuses(data, address(sender), sequence, reason, order(told))


def send_action(orders):
    return b"\0" + formats.listed(formats.order_bytes(order(told)) for told in orders)


def transaction(network, key, ledger, account, nonce, action, deadline=None):
    return formats.signed_transaction(network, u(2, ledger) + u(8, account) + u(8, nonce), key, action, deadline)
