"""Holds the checker's own formats and rules to the vectors of rules 2, before it judges anything by them."""

import json

from . import formats, revisions, rows, verification
from .api import ROOT
from .formats import Reader, checkpoint_digest, read
from .genesis import decode


def whole(data, rules, parts):
    value = parts(reader := Reader(data, rules))
    verification.require(not reader.rest(), "trailing bytes")
    return value


def certificate(data, genesis):
    signed = whole(data, 2, lambda r: r.any(r.certificate))
    verification.one_lane_each(genesis, signed.checkpoint, genesis.committee)
    seats = verification.check_signers(signed, genesis.committee)
    return dict(checkpoint_digest=checkpoint_digest(signed.checkpoint).hex(), signers=sorted(seats))


def evidence(data, genesis):
    accusation, chain = read("offline_evidence", data)
    keys = verification.guilty_offline(accusation, chain, genesis)
    replicas = genesis.ledgers[formats.checkpoint_of(accusation.first).source].replicas
    seats = [seat for seat, member in enumerate(genesis.committee) if member.key in keys]
    return dict(seats=seats, replicas=[at for at, key in enumerate(replicas) if key in keys])


def message_proof(data, genesis):
    chain, signed, excerpt = whole(data, None, lambda r: r.file(0, r.message_proof))
    verification.check_message(chain, signed, excerpt, genesis)
    return dict(body=b"".join(formats.bodies(excerpt)).hex(), height=rows.signed_height(signed.checkpoint))


def signed_header(data, genesis):
    finality = read("finality", data, None if data.startswith(formats.MARKER) else 2)
    verification.check_finality(finality, genesis)
    checkpoint = formats.checkpoint_bytes(formats.checkpoint_of(finality))
    return dict(digest=finality.header.digest.hex(), checkpoint=checkpoint.hex(), number=finality.header.height)


def change(data, genesis):
    decided = whole(data, 2, lambda r: r.any(r.committee_change))
    return dict(next=verification.check_change(decided, genesis.committee, genesis).digest.hex())


def key_proof(data, genesis):
    terms, _ = whole(data, 2, lambda r: revisions.check_key_proof(r, genesis))
    return dict(number=terms.number, digest=terms.digest.hex())


def header_after_key_proof(data, genesis):
    _, revised = revisions.check_key_proof(reader := Reader(data, 2), genesis)
    return dict(digest=signed_header(reader.rest(), revised)["digest"])


def row(data, _):
    peer, checkpoint = whole(data, 2, lambda r: (r.u16(), r.opened(r.checkpoint())))
    applied = verification.head_in(checkpoint.applied, peer)
    return dict(applied=applied.size, outbound=checkpoint.outbound[peer].size, adopted=checkpoint.adopted[peer])


def table(data, _):
    def submissions(reader):
        reader.table = reader.many(reader.approvals)
        return reader.many(reader.identified_submission)

    return [dict(id=id.hex()) for _, id in whole(data, None, submissions)]


# By a group's `about`, or else by its file. The checker holds no light client, and no play makes the other proofs.
VERIFIERS = {
    "certificates": certificate,
    "evidence": evidence,
    "message proofs": message_proof,
    "signed headers": signed_header,
    "signed headers between nodes": signed_header,
    "members": change,
    "key proofs": key_proof,
    "headers after a key proof": header_after_key_proof,
    "rows": row,
    "tables": table,
}


def is_part_of(found, stated):
    if isinstance(found, list) and isinstance(stated, list):
        return len(found) == len(stated) and all(map(is_part_of, found, stated))
    return found.items() <= stated.items() if found and stated else found == stated


def disagreements():
    unused = set(VERIFIERS)
    for path in sorted(ROOT.glob("vectors/rules-2/*.json")):
        groups = json.loads(path.read_text())
        for group in groups if isinstance(groups, list) else ():
            name = group["about"] if group["about"] in VERIFIERS else path.stem
            unused.discard(name)
            for case in (group.get("cases") or group["changes"]) if name in VERIFIERS else ():
                try:
                    found = VERIFIERS[name](bytes.fromhex(case["bytes"]), decode(bytes.fromhex(group["genesis"])))
                except ValueError:
                    found = None
                if not is_part_of(found, case.get("valid")):
                    yield f"the vector `{case['about']}` of {path.name} gives {found}"
    yield from (f"there are no vectors of {name}" for name in unused)
