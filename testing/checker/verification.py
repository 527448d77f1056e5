"""The rules of docs/reference/protocol.md for trees, finality, certificates, handovers and evidence.

Whatever breaks a rule raises ValueError. Ed25519 is libsodium's, which is stricter than ZIP-215.
"""

from functools import cache
from struct import pack

from blspy import G1Element, G2Element, PopSchemeMPL
from nacl.exceptions import CryptoError
from nacl.signing import VerifyKey

from .formats import (
    Certificate,
    Finality,
    Vote,
    addresses_bytes,
    bodies,
    checkpoint_bytes,
    checkpoint_of,
    committee_bytes,
    digest,
    tagged,
)

POSSESSION = b"BLS_POP_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_"
FIELD = 0x1A0111EA397FE69A4B1BA7B6434BACD764774B84F38512BF6730D2A0F6B0F6241EABFFFEB153FFFFB9FEFFFFFFFFAAAB


def require(condition, complaint):
    if not condition:
        raise ValueError(complaint)


def one_lane_each(genesis, signed):
    lengths = {len(signed.outbound), len(signed.applied), len(signed.adopted)}
    require(lengths == {len(genesis.ledgers)}, "not one lane for each ledger")


def tolerated(signers):
    return (signers - 1) // 3


def quorum(signers):
    return signers - tolerated(signers)


def walk(leaves, start, size, left, right):
    """The root of a tree of `size` with `leaves` from `start` on. The iterators give the hashes around them."""
    end = start + len(leaves)

    def root(a, b):
        if b <= start or a >= end:
            return next(left if b <= start else right, b"missing")
        if b - a == 1:
            return leaves[a - start]
        middle = a + (1 << (b - a - 1).bit_length() - 1)
        return digest(b"\1" + root(a, middle) + root(middle, b))

    return root(0, size) if size else digest(b"")


def check_range(leaves, start, head, left, right):
    require(0 < len(leaves) <= head.size - start, "the range is outside the tree")
    left, right = iter(left), iter(right)
    require(walk(leaves, start, head.size, left, right) == head.root, "the range proof gives another root")
    require(not [*left, *right], "the range proof is too long")


def leaves_of(excerpt):
    lane = b"\0" + pack(">HH", excerpt.source, excerpt.destination)
    return [digest(lane + pack(">Q", number) + body) for number, body in enumerate(bodies(excerpt), excerpt.first)]


def check_prefix(size, root, head, proof):
    """RFC 9162's consistency proof, unfolded from the way that it is made."""
    require(size <= head.size, "the prefix is longer than the lane")
    if size == 0:
        return require(not proof and root == digest(b""), "that is not the empty prefix")
    proof = list(proof)

    def roots(old, new, leftmost):
        if old == new and leftmost:
            return root, root
        require(proof, "the consistency proof is too short")
        other = proof.pop()
        if old == new:
            return other, other
        half = 1 << (new - 1).bit_length() - 1
        if old <= half:
            before, after = roots(old, half, leftmost)
            return before, digest(b"\1" + after + other)
        return tuple(digest(b"\1" + other + part) for part in roots(old - half, new - half, False))

    require(roots(size, head.size, True) == (root, head.root) and not proof, "the consistency proof is wrong")


@cache
def signed_by(key, message, signature):
    try:
        return bool(VerifyKey(key).verify(message, signature))
    except CryptoError:
        return False


def check_approvals(approvals, keys, needed, message):
    indices = [index for index, _ in approvals]
    require(indices == sorted(set(indices)) and len(indices) >= needed, f"signers {indices} are not {needed} distinct")
    for index, signature in approvals:
        require(index < len(keys) and signed_by(keys[index], message, signature), f"signature {index} is bad")
    return set(indices)


def check_finality(finality, genesis):
    header = finality.header
    require(header.network == genesis.network and header.ledger < len(genesis.ledgers), "another network's header")
    one_lane_each(genesis, header)
    keys = genesis.ledgers[header.ledger].replicas
    return check_approvals(finality.approvals, keys, quorum(len(keys)), header.digest)


@cache
def committee_digest(committee):
    return tagged("committee", committee_bytes(committee), version="/2")


point = cache(G1Element.from_bytes)


@cache
def check_committee(committee):
    require(len({member.key for member in committee}) == len(committee), "a key has two seats")
    require(len({member.batch_key for member in committee}) == len(committee), "a batch key has two seats")
    for member in committee:
        keys, proof = G2Element.from_message(member.key + member.batch_key, POSSESSION), member.possession
        require(
            point(member.key).pair(keys) == G1Element.generator().pair(G2Element.from_bytes(proof)), "no possession"
        )


def check_batch_votes(groups, message, seats, committee):
    require(sorted(seat for group in groups for seat, _ in group.signatures) == seats, "other signers than it names")
    for path, signatures in groups:
        require(signatures and len(path) <= 6, "an empty group or a long path")
        root = digest(b"\0" + message)
        for is_left, sibling in path:
            root = digest(b"\1" + (sibling + root if is_left else root + sibling))
        for seat, signature in signatures:
            require(signed_by(committee[seat].batch_key, tagged("batch-vote", root), signature), "a bad signature")


def compress(full):
    imaginary, real = int.from_bytes(full[96:144], "big"), int.from_bytes(full[144:], "big")
    return bytes([full[0] | 0x80 | 0x20 * (2 * (imaginary or real) > FIELD)]) + full[1:96]


@cache
def check_signers(proof, committee):
    """The seats that signed a vote or a certificate."""
    require(proof.checkpoint.committee == committee_digest(committee), "another committee's checkpoint")
    check_committee(committee)
    if isinstance(proof, Vote):
        seats = [proof.seat]
    else:
        require(len(proof.bitmap) == (len(committee) + 7) // 8, "the bitmap has the wrong length")
        seats = [seat for seat in range(8 * len(proof.bitmap)) if proof.bitmap[seat // 8] >> seat % 8 & 1]
        require(len(seats) >= quorum(len(committee)), f"{len(seats)} signers are too few")
    require(seats[-1] < len(committee), "no such seat")
    message = tagged("checkpoint", checkpoint_bytes(proof.checkpoint))
    if not isinstance(proof.signature, bytes):
        check_batch_votes(proof.signature, message, seats, committee)
        return frozenset(seats)
    keys = [point(committee[seat].key) for seat in seats]
    signature = compress(proof.signature) if isinstance(proof, Vote) else proof.signature
    require(PopSchemeMPL.fast_aggregate_verify(keys, message, G2Element.from_bytes(signature)), "a bad signature")
    return frozenset(seats)


def check_recovery(proof, source, genesis):
    order, header, ledger = proof.order, proof.finality.header, genesis.ledgers[source]
    term = source, order.era, order.epoch, committee_digest(order.committee)
    require(order.source == source and order.era > 0, "no recovery of this source")
    require((header.ledger, header.era, header.epoch, header.committee) == term, "a header of another term")
    check_finality(proof.finality, genesis)
    addresses = addresses_bytes(order.addresses)
    signed = tagged("recovery", genesis.network + pack(">HQQ32s", *term) + addresses, version="/2")
    check_approvals(order.approvals, ledger.governors, max(2, ledger.governor_quorum), signed)
    require(len(order.committee) >= genesis.min_committee, "the recovery's committee is too small")
    check_committee(order.committee)
    return order.era, order.epoch, order.committee


def follow(chain, source, genesis):
    """The era, epoch and committee that a source's recovery and handovers lead to."""
    first = check_recovery(chain.recovery, source, genesis) if chain.recovery else (0, 0, genesis.committee)
    (era, epoch, committee), began = first, -1
    for handover in chain.handovers:
        last = handover.certificate.checkpoint
        require((last.network, last.source) == (genesis.network, source), "another source's handover")
        one_lane_each(genesis, last)
        require((last.era, last.epoch) == (era, epoch) and last.height > began, "a handover out of turn")
        require(isinstance(handover.certificate.signature, bytes), "a handover without an aggregate")
        check_signers(handover.certificate, committee)
        require(last.next == committee_digest(handover.next), "the handover names another committee")
        require(len(handover.next) >= genesis.min_committee, "the next committee is too small")
        check_committee(handover.next)
        epoch, committee, began = last.epoch + 1, handover.next, last.height
    return era, epoch, committee


def check_message(chain, certificate, excerpt, genesis):
    checkpoint, (era, epoch, committee) = certificate.checkpoint, follow(chain, excerpt.source, genesis)
    term = genesis.network, excerpt.source, era, epoch
    require((*checkpoint[:2], checkpoint.era, checkpoint.epoch) == term, "another term's")
    one_lane_each(genesis, checkpoint)
    require(all(checkpoint.height > h.certificate.checkpoint.height for h in chain.handovers), "before the handover")
    check_signers(certificate, committee)
    head = checkpoint.outbound[excerpt.destination]
    check_range(leaves_of(excerpt), excerpt.first, head, excerpt.left, excerpt.right)


def check_clash(evidence, a, b):
    if evidence.clash == "height":
        return require(a.height == b.height and a != b, "no clash")
    require(a.height < b.height, "no clash")
    if evidence.clash == "past":
        return require(a.next and a.epoch == b.epoch, "no clash")
    if evidence.clash == "time":
        return require(a.time_ms > b.time_ms, "no clash")
    if evidence.clash == "epochs":
        return require(a.epoch > b.epoch or a.epoch == b.epoch and a.committee != b.committee, "no clash")
    lane = evidence.details if evidence.clash in ("shrank", "applied") else evidence.details[0]
    require(lane < min(len(a.outbound), len(b.outbound)), "no such lane")
    if evidence.clash == "applied":
        old, new = ((it.adopted[lane], it.applied[lane].size) for it in (a, b))
        return require(old > new or (old == new and a.applied[lane] != b.applied[lane]), "no clash")
    if evidence.clash == "shrank":
        return require(a.outbound[lane].size > b.outbound[lane].size, "no clash")
    _, size, prefixes = evidence.details
    require(prefixes[0][0] != prefixes[1][0], "no clash")
    for checkpoint, (root, proof) in zip((a, b), prefixes):
        check_prefix(size, root, checkpoint.outbound[lane], proof)


def guilty(evidence, genesis, terms):
    """The keys that evidence convicts: validators' or, for two finality proofs, replicas'. A dispute has none.

    `terms` holds the source, era, epoch and committee of every final header.
    """
    both = evidence.first, evidence.second
    a, b = map(checkpoint_of, both)
    require(a.network == b.network == genesis.network and (a.source, a.era) == (b.source, b.era), "no clash")
    one_lane_each(genesis, a)
    one_lane_each(genesis, b)
    check_clash(evidence, a, b)
    replicas = [check_finality(proof, genesis) for proof in both if isinstance(proof, Finality)]
    if len(replicas) == 2:
        require(evidence.committee is None, "a needless committee")
        return {genesis.ledgers[a.source].replicas[index] for index in set.intersection(*replicas)}
    committee = evidence.committee or ()
    signed = [proof for proof in both if not isinstance(proof, Finality)]
    claimed = {(a.source, a.era, proof.checkpoint.epoch, committee_digest(committee)) for proof in signed}
    require(len(claimed) == 1 and claimed <= terms, "a committee that did not sit in that epoch")
    seats = frozenset.intersection(*(check_signers(proof, committee) for proof in signed))
    if replicas:
        require(isinstance(signed[0], Certificate), "a vote against a finality proof")
        return set()
    require(seats, "no culprit")
    return {committee[seat].key for seat in seats}
