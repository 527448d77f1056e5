"""What can be made with stolen vote keys."""

import itertools
import os
from struct import pack

from blspy import PopSchemeMPL, PrivateKey
from nacl.signing import SigningKey

from .formats import (
    NOTICE,
    Batch,
    Certificate,
    Excerpt,
    Group,
    Head,
    Order,
    blob,
    body_bytes,
    digest,
    path_bytes,
    served_checkpoint,
    tagged,
)
from .genesis import secret
from .rows import with_outbound
from .verification import FIELD, batch_message, bls_message, leaves_of, walk


def stolen_key(folder, seat):
    return PrivateKey.from_bytes(secret(folder / f"net/hosts/local/keys/validator-{seat}.vote.key"))


def alone(checkpoint):
    """The path of a checkpoint in a batch of its own."""
    return Batch(1, 0, ()) if checkpoint.rows else ()


def sign(key, checkpoint):
    return PopSchemeMPL.sign(key, bls_message(alone(checkpoint), checkpoint))


def certify(checkpoint, keys, claimed, seats):
    """A certificate that `keys` signed, whose bitmap shows the first `claimed` of the `seats`."""
    signature = PopSchemeMPL.aggregate([sign(key, checkpoint) for key in keys])
    return Certificate(checkpoint, bitmap(claimed, seats), bytes(signature), alone(checkpoint))


def certify_in_batch(checkpoint, keys, claimed, seats):
    """The same with Ed25519 batch votes, as in deliveries. The `keys` sign in turn for the `claimed` seats."""
    signed = batch_message(alone(checkpoint), checkpoint)
    signatures = [SigningKey(tagged("batch-key", bytes(key))).sign(signed).signature for key in keys]
    votes = tuple(zip(range(claimed), itertools.cycle(signatures)))
    return Certificate(checkpoint, bitmap(claimed, seats), (Group(alone(checkpoint), votes),))


def bitmap(claimed, seats):
    return ((1 << claimed) - 1).to_bytes((seats + 7) // 8, "little")


def any_hashes(used):
    while True:
        used.append(os.urandom(32))
        yield used[-1]


def frontier_after(excerpt):
    """The roots of the full subtrees that hold a lane up to the end of `excerpt`, from left to right."""
    roots = list(excerpt.left)
    for number, root in enumerate(leaves_of(excerpt), excerpt.first):
        while number & 1:
            root, number = digest(b"\1" + roots.pop() + root), number >> 1
        roots.append(root)
    return roots


def invent(checkpoint, destination, first, count, before=None):
    """A checkpoint like the true one, and under it `count` notices that nobody sent.

    A destination takes them only if they continue what it has applied, whose end the excerpt `before` shows.
    """
    body = body_bytes(0, Order(destination, 0, None, NOTICE, None, 0, b"forged"))
    excerpt = Excerpt(checkpoint.source, destination, first, blob(body) * count, [], [])
    outbound, size = list(checkpoint.outbound), max(first + count, checkpoint.outbound[destination].size)
    excerpt.left.extend(frontier_after(before) if before else (os.urandom(32) for _ in range(first.bit_count())))
    root = walk(leaves_of(excerpt), first, size, iter(excerpt.left), any_hashes(excerpt.right))
    outbound[destination] = Head(size, root)
    return with_outbound(checkpoint, outbound), excerpt


def vote_bytes(key, seat, checkpoint):
    batch = path_bytes(alone(checkpoint)) if checkpoint.rows else b""
    return served_checkpoint(checkpoint) + pack(">H", seat) + batch + b"\0" + decompress(bytes(sign(key, checkpoint)))


def decompress(compact):
    """Solves y² = x³ + 4 + 4i, since a vote carries its point in full and blspy gives only the short form."""
    p = FIELD
    x1, x0 = int.from_bytes(compact[:48], "big") % (1 << 381), int.from_bytes(compact[48:], "big")
    real, imaginary = (x0**3 - 3 * x0 * x1**2 + 4) % p, (3 * x0**2 * x1 - x1**3 + 4) % p
    norm = pow(real**2 + imaginary**2, (p + 1) // 4, p)
    for square in ((real + norm) * (p + 1) // 2 % p, (real - norm) * (p + 1) // 2 % p):
        if (y0 := pow(square, (p + 1) // 4, p)) ** 2 % p == square:
            break
    y1 = imaginary * pow(2 * y0, -1, p) % p
    if (2 * y1 > p) != bool(compact[0] & 0x20):
        y0, y1 = p - y0, p - y1
    return b"".join(part.to_bytes(48, "big") for part in (x1, x0, y1, y0))
