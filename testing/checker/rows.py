"""The rows of a header or a checkpoint under rules 2.

Both keep the lists of rules 1, with None for each row that did not come with them. `rows` is the signed root, or None
under rules 1. If only one row came, `path` is its proof.
"""

from collections import namedtuple
from struct import pack

from .hashing import climb, digest, listed, path_of, root_of

Head = namedtuple("Head", "size root")
LogHead = namedtuple("LogHead", "state count link", defaults=[0, 0, bytes(32)])

EMPTY = Head(0, digest(b""))
NUMBERS_IN_AN_ERA = 1 << 40


def rules_of(signed):
    return 2 if signed.rows else 1


def signed_height(signed):
    return signed.era * NUMBERS_IN_AN_ERA + signed.height if signed.rows else signed.height


def row_bytes(signed, peer):
    outbound = EMPTY if peer == signed[1] else signed.outbound[peer]
    return pack(">HQ32sQ32sQ", peer, *outbound, *signed.applied[peer], signed.adopted[peer])


def leaves(signed):
    return {peer: digest(b"\2" + row_bytes(signed, peer)) for peer, head in enumerate(signed.applied) if head}


def root(signed):
    if signed.path is None:
        return root_of([*leaves(signed).values()])
    ((peer, leaf),) = leaves(signed).items()
    return climb(leaf, peer, len(signed.applied), signed.path)


def logs_root(settled, logs):
    rows = enumerate(zip(settled, logs, strict=True))
    return root_of([digest(pack(">BHBQQ32s", 3, peer, it.state, end, it.count, it.link)) for peer, (end, it) in rows])


def only(count, place, value):
    return tuple(value if at == place else None for at in range(count))


def opened(signed, peer, outbound, applied, adopted, path):
    """`signed` with one row, which must be under its root."""
    count = len(signed.applied)
    if peer == signed[1] or peer >= count:
        raise ValueError("the row of no peer")
    lanes = tuple(outbound if at == peer else head for at, head in enumerate(signed.outbound))
    signed = signed._replace(outbound=lanes, applied=only(count, peer, applied), adopted=only(count, peer, adopted))
    if root(signed := signed._replace(path=path)) != signed.rows:
        raise ValueError("a row gives another root")
    return signed


def with_outbound(signed, outbound):
    altered = signed._replace(outbound=tuple(outbound))
    return altered._replace(rows=signed.rows and root(altered))


def opening_bytes(signed, peer):
    if not signed.rows:
        return b""
    return row_bytes(signed, peer) + listed(signed.path or path_of([*leaves(signed).values()], peer))
