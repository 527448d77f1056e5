"""The rules of protocol.md for trees, finality, certificates, handovers and evidence.

Whatever breaks a rule raises ValueError. Ed25519 is libsodium's, which is stricter than ZIP-215.
"""

from functools import cache
from struct import pack

from blspy import G1Element, G2Element, PopSchemeMPL
from nacl.exceptions import CryptoError
from nacl.signing import VerifyKey

from . import committees
from .formats import Batch, Certificate, Finality, Halt, Vote, bodies, checkpoint_digest, checkpoint_of
from .hashing import climb, digest, tagged
from .rows import rules_of

POSSESSION = b"BLS_POP_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_"
FIELD = 0x1A0111EA397FE69A4B1BA7B6434BACD764774B84F38512BF6730D2A0F6B0F6241EABFFFEB153FFFFB9FEFFFFFFFFAAAB


def require(condition, complaint):
    if not condition:
        raise ValueError(complaint)


def one_lane_each(genesis, signed, committee=None):
    """Without its committee, it may have more lanes than genesis only where ledgers may join."""
    count = committees.ledger_count(committee or genesis.committee, genesis)
    if genesis.may_grow and not committee:
        count = max(count, len(signed.outbound), signed[1] + 1)
    lists = signed.outbound, signed.applied, signed.adopted, getattr(signed, "settled", signed.adopted)
    require(set(map(len, lists)) == {count}, "not one lane for each ledger")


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


def batch_message(path, checkpoint):
    """What a validator signs to vote for the batch in which `checkpoint` has this path."""
    root = digest(b"\0" + checkpoint_digest(checkpoint))
    if isinstance(path, Batch):
        require(path.count <= 1024, "a batch is too large")
        return tagged("batch-vote", pack(">H", path.count) + climb(root, path.index, path.count, path.path), 2)
    require(len(path) <= 6, "a long path")
    for is_left, sibling in path:
        root = digest(b"\1" + (sibling + root if is_left else root + sibling))
    return tagged("batch-vote", root)


def bls_message(batch, checkpoint):
    return batch_message(batch, checkpoint) if checkpoint.rows else checkpoint_digest(checkpoint)


def check_batch_votes(groups, checkpoint, seats, committee):
    require(sorted(seat for group in groups for seat, _ in group.signatures) == seats, "other signers than it names")
    for path, signatures in groups:
        require(signatures and (not checkpoint.rows or sorted(signatures) == [*signatures]), "an empty or mixed group")
        message = batch_message(path, checkpoint)
        for seat, signature in signatures:
            require(signed_by(committee[seat].batch_key, message, signature), "a bad signature")


def compress(full):
    imaginary, real = int.from_bytes(full[96:144], "big"), int.from_bytes(full[144:], "big")
    return bytes([full[0] | 0x80 | 0x20 * (2 * (imaginary or real) > FIELD)]) + full[1:96]


def seats_in(bitmap, committee):
    require(len(bitmap) == (len(committee) + 7) // 8, "the bitmap has the wrong length")
    return [seat for seat in range(8 * len(bitmap)) if bitmap[seat // 8] >> seat % 8 & 1]


def check_seats(seats, needed, committee):
    require(len(seats) >= needed, f"{len(seats)} signers are too few")
    require(seats[-1] < len(committee), "no such seat")


@cache
def check_aggregate(seats, committee, message, signature):
    keys = [point(committee[seat].key) for seat in seats]
    require(PopSchemeMPL.fast_aggregate_verify(keys, message, G2Element.from_bytes(signature)), "a bad signature")


@cache
def check_signers(proof, committee):
    """The seats that signed a vote or a certificate."""
    checkpoint, is_vote = proof.checkpoint, isinstance(proof, Vote)
    require(committee and checkpoint.committee == committee.digest, "another committee's checkpoint")
    require(rules_of(checkpoint) == committee.rules, "a checkpoint in another form than its committee's")
    check_committee(committee.members)
    if is_vote:
        seats = [proof.seat]
    elif proof.bitmap is None:
        seats = sorted({seat for group in proof.signature for seat, _ in group.signatures})
    else:
        seats = seats_in(proof.bitmap, committee)
    check_seats(seats, 1 if is_vote else quorum(len(committee)), committee)
    if isinstance(proof.signature, bytes):
        signature = compress(proof.signature) if is_vote else proof.signature
        check_aggregate(tuple(seats), committee, bls_message(proof.batch, checkpoint), signature)
    else:
        check_batch_votes(proof.signature, checkpoint, seats, committee)
    return frozenset(seats)


def check_eligible(committee, genesis):
    require(committee.rules <= 2, "unknown rules")
    require(len(committee) >= genesis.min_committee, "a committee is too small")
    check_committee(committee.members)
    return committee


def check_recovery(proof, source, genesis):
    order, header, ledger = proof.order, proof.finality.header, genesis.ledgers[source]
    committee = order.committee
    term = source, order.era, order.epoch, committee.digest, committee.rules
    require(order.source == source and order.era > 0, "no recovery of this source")
    require((header.ledger, header.era, header.epoch, header.committee, rules_of(header)) == term, "another term's")
    check_finality(proof.finality, genesis)
    one_lane_each(genesis, header, committee)
    if committee.rules > 1:
        named = committee.head + tagged("addresses", order.addresses)
        require(order.signed[18:].startswith(named), "the order names another committee or other addresses")
    signed = tagged("recovery", genesis.network + order.signed, 1 + committee.rules)
    check_approvals(order.approvals, ledger.governors, max(2, ledger.governor_quorum), signed)
    return order.era, order.epoch, check_eligible(committee, genesis)


def check_change(change, committee, genesis):
    """The committee that it installs."""
    require(change.current == committee.digest, "a change of another committee")
    require(change.attempt == 0, "commit votes of a later attempt")
    installed, seats = committees.successor(committee, change.next, genesis), seats_in(change.bitmap, committee)
    proposal = committees.proposal_digest(genesis.network, change.epoch, change.current, installed, change.addresses)
    check_committee(committee.members)
    check_seats(seats, quorum(len(committee)), committee)
    check_aggregate(tuple(seats), committee, tagged("commit", proposal + bytes(4)), change.signature)
    return check_eligible(installed, genesis)


def admit(changes, genesis):
    """The committee to which these changes lead, and genesis with its ledgers."""
    committee = genesis.committee
    for epoch, change in enumerate(changes):
        require(change.epoch == epoch, "a change out of turn")
        committee = check_change(change, committee, genesis)
    return committee, genesis._replace(ledgers=committees.whole_register(committee, genesis).ledgers)


def terms_of(chain, source, genesis):
    """The era, epoch and committee at each step of a source's admission, recovery and handovers."""
    committee, genesis = admit(chain.admission, genesis)
    require(source < len(genesis.ledgers), "a source without an admission")
    first = check_recovery(chain.recovery, source, genesis) if chain.recovery else (0, len(chain.admission), committee)
    (era, epoch, committee), began = first, -1
    yield first
    for handover in chain.handovers:
        last = handover.certificate.checkpoint
        require((last.network, last.source) == (genesis.network, source), "another source's handover")
        one_lane_each(genesis, last, committee)
        require((last.era, last.epoch) == (era, epoch) and last.height > began, "a handover out of turn")
        require(isinstance(handover.certificate.signature, bytes), "a handover without an aggregate")
        check_signers(handover.certificate, committee)
        committee = committees.successor(committee, handover.next, genesis)
        require(last.next == committee.digest, "the handover names another committee")
        epoch, began = last.epoch + 1, last.height
        yield era, epoch, check_eligible(committee, genesis)


def follow(chain, source, genesis):
    """The era, epoch and committee that a source's chain leads to."""
    *_, last = terms_of(chain, source, genesis)
    return last


def check_certified(chain, certificate, source, genesis):
    checkpoint, (era, epoch, committee) = certificate.checkpoint, follow(chain, source, genesis)
    term = genesis.network, source, era, epoch
    require((*checkpoint[:2], checkpoint.era, checkpoint.epoch) == term, "another term's")
    one_lane_each(genesis, checkpoint, committee)
    require(all(checkpoint.height > h.certificate.checkpoint.height for h in chain.handovers), "before the handover")
    check_signers(certificate, committee)


def head_in(heads, peer):
    require(peer < len(heads) and heads[peer], "no row of that lane")
    return heads[peer]


def check_message(chain, certificate, excerpt, genesis):
    check_certified(chain, certificate, excerpt.source, genesis)
    head = head_in(certificate.checkpoint.outbound, excerpt.destination)
    check_range(leaves_of(excerpt), excerpt.first, head, excerpt.left, excerpt.right)


def check_clash(evidence, a, b):
    lane = evidence.details[0] if evidence.clash == "diverge" else evidence.details
    require(lane not in (None, a.source) or a.path is b.path is None, "a needless row")
    if evidence.clash == "height":
        return require(a.height == b.height and a != b, "no clash")
    require(a.height < b.height, "no clash")
    if evidence.clash == "past":
        return require(a.next and a.epoch == b.epoch, "no clash")
    if evidence.clash == "time":
        return require(a.time_ms > b.time_ms, "no clash")
    if evidence.clash == "epochs":
        return require(a.epoch > b.epoch or a.epoch == b.epoch and a.committee != b.committee, "no clash")
    for checkpoint in a, b:
        head_in(checkpoint.applied if evidence.clash == "applied" else checkpoint.outbound, lane)
    if evidence.clash == "applied":
        old, new = ((it.adopted[lane], it.applied[lane].size) for it in (a, b))
        return require(old > new or (old == new and a.applied[lane] != b.applied[lane]), "no clash")
    if evidence.clash == "shrank":
        return require(a.outbound[lane].size > b.outbound[lane].size, "no clash")
    _, size, prefixes = evidence.details
    require(prefixes[0][0] != prefixes[1][0], "no clash")
    for checkpoint, (root, proof) in zip((a, b), prefixes):
        check_prefix(size, root, checkpoint.outbound[lane], proof)


def check_halt(evidence, halt, denied, genesis):
    """Rule 10.8. It returns the governors who signed."""
    require(halt is evidence.first and isinstance(evidence.second, Certificate), "a halt against no certificate")
    require(evidence.clash == "time" and halt.height < denied.height and halt.until_ms > denied.time_ms, "no clash")
    require(denied.path is None, "a needless row")
    require(halt.source < len(genesis.ledgers), "an unknown ledger")
    ledger, signed = genesis.ledgers[halt.source], tagged("halt", halt.network + pack(">HQQQ", *halt[1:5]))
    return check_approvals(halt.approvals, ledger.governors, max(2, ledger.governor_quorum), signed)


def by_validators(evidence):
    """Its votes and certificates, with that of the earlier epoch first."""
    signed = (proof for proof in (evidence.first, evidence.second) if not isinstance(proof, Finality | Halt))
    return sorted(signed, key=lambda proof: proof.checkpoint.epoch)


def guilty_offline(evidence, chain, genesis, terms=None):
    """The same as `guilty`, under the committee to which `chain` leads from genesis."""
    if signed := by_validators(evidence):
        accused = signed[0].checkpoint
        era, epoch, committee = follow(chain, accused.source, genesis)
        require((era, epoch) == (accused.era, accused.epoch), "a chain to another term")
        evidence = evidence._replace(committee=committee)
    require(signed or not any(chain[:2]), "a needless chain")
    return guilty(evidence, admit(chain.admission, genesis)[1], terms)


def guilty(evidence, genesis, terms):
    """The keys that evidence convicts: validators' or, for two finality proofs, replicas'. A dispute has none.

    `terms` holds the source, era, epoch and committee of every final header.
    """
    both = evidence.first, evidence.second
    a, b = map(checkpoint_of, both)
    require(a.network == b.network == genesis.network and (a.source, a.era) == (b.source, b.era), "no clash")
    by_source = [check_halt(evidence, it, b, genesis) for it in both if isinstance(it, Halt)]
    if not by_source:
        one_lane_each(genesis, a)
        one_lane_each(genesis, b)
        check_clash(evidence, a, b)
        by_source = [check_finality(proof, genesis) for proof in both if isinstance(proof, Finality)]
    if len(by_source) == 2:
        require(evidence.committee is None, "a needless committee")
        return {genesis.ledgers[a.source].replicas[index] for index in set.intersection(*by_source)}
    require(committee := evidence.committee, "no committee")
    signed, seats = by_validators(evidence), frozenset(range(len(committee)))
    for proof in signed:
        if later := proof.checkpoint.epoch - signed[0].checkpoint.epoch:
            require(later == committee.rules == 1, "two epochs that no switch pairs")
            committee = committees.switched(committee, genesis)
        term = a.source, a.era, proof.checkpoint.epoch, committee.digest
        require(terms is None or term in terms, "a committee that did not sit in that epoch")
        one_lane_each(genesis, proof.checkpoint, committee)
        seats &= check_signers(proof, committee)
    if by_source:
        require(isinstance(signed[0], Certificate), "a vote against a finality proof")
        return set()
    require(seats, "no culprit")
    return {committee[seat].key for seat in seats}
