"""Section 2: proofs that some leaves are in a tree, and that one tree begins another.

Assumes that the head came from something verified. Builds no proofs.
"""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import Annotated

from .encoding import U64, AtMost, Digest, sha256
from .verify_error import require

Consistency = Annotated[tuple[Digest, ...], AtMost(65)]


@dataclass(frozen=True)
class TreeHead:
    size: U64
    root: Digest


EMPTY_TREE = TreeHead(0, sha256(b""))


@dataclass(frozen=True)
class Span:
    """Half-open."""

    start: U64
    end: U64

    def __contains__(self, number: int) -> bool:
        return self.start <= number < self.end


def leaf(contents: bytes) -> bytes:
    return sha256(b"\0" + contents)


def node(left: bytes, right: bytes) -> bytes:
    return sha256(b"\1" + left + right)


def _split(size: int) -> int:
    """The greatest power of two below `size`."""
    return 1 << (size - 1).bit_length() - 1


def _next(hashes: Iterator[bytes]) -> bytes:
    found = next(hashes, b"")
    require(found != b"", "ProofShape", "too few hashes")
    return found


def _walk(
    size: int, start: int, leaves: Sequence[bytes], left: Iterator[bytes], right: Iterator[bytes]
) -> bytes:
    def walk(a: int, b: int) -> bytes:
        # With no leaves, the tree's ragged end is still given as its perfect subtrees.
        if b <= start and (b - a).bit_count() == 1:
            return _next(left)
        if a >= start + len(leaves) and b > start:
            return _next(right)
        if b - a == 1:
            return leaves[a - start]
        middle = a + _split(b - a)
        return node(walk(a, middle), walk(middle, b))

    return walk(0, size)


@dataclass(frozen=True)
class RangeProof:
    left: Annotated[tuple[Digest, ...], AtMost(64)]
    right: Annotated[tuple[Digest, ...], AtMost(64)]

    def head_after(self, start: int, leaves: Sequence[bytes]) -> TreeHead:
        """Of the leaves before `start` and then `leaves`, given that the proof verifies."""
        size = start + len(leaves)
        root = _walk(size, start, leaves, iter(self.left), iter(())) if size else sha256(b"")
        return TreeHead(size, root)

    def verify(self, head: TreeHead, start: int, leaves: Sequence[bytes]) -> None:
        end = start + len(leaves)
        require(start < end <= head.size, "OutsideTree", f"{start}..{end} of {head.size}")
        left, right = iter(self.left), iter(self.right)
        root = _walk(head.size, start, leaves, left, right)
        require(not [*left, *right], "ProofShape", "too many hashes")
        require(root == head.root, "WrongRoot", root.hex())


def root_of(leaves: Sequence[bytes]) -> bytes:
    return RangeProof((), ()).head_after(0, leaves).root


@dataclass(frozen=True)
class IndexedPath:
    """An inclusion proof whose shape the leaf's index and the tree's size fix (protocol.md)."""

    siblings: Annotated[tuple[Digest, ...], AtMost(10)]

    def root(self, own: bytes, index: int, count: int) -> bytes:
        require(index < count, "OutsideTree", f"{index} of {count}")
        downwards = reversed(self.siblings)

        def climb(index: int, count: int) -> bytes:
            if count == 1:
                return own
            half, sibling = _split(count), _next(downwards)
            if index < half:
                return node(climb(index, half), sibling)
            return node(sibling, climb(index - half, count - half))

        root = climb(index, count)
        require(not [*downwards], "ProofShape", "too many hashes")
        return root


def verify_consistency(old: TreeHead, new: TreeHead, proof: Consistency) -> None:
    require(old.size <= new.size, "OutsideTree", f"{old.size} of {new.size}")
    if old.size == 0:
        require(not proof, "ProofShape", "too many hashes")
        expected = (sha256(b""), new.root if new.size else sha256(b""))
        require((old.root, new.root) == expected, "WrongRoot", "not that of an empty tree")
        return
    hashes = iter(proof)

    def roots(kept: int, size: int, leftmost: bool) -> tuple[bytes, bytes]:
        """Of a subtree's first `kept` leaves, and of all its `size`."""
        if kept == size:
            shared = old.root if leftmost else _next(hashes)
            return shared, shared
        half = _split(size)
        if kept <= half:
            before, after = roots(kept, half, leftmost)
            return before, node(after, _next(hashes))
        before, after = roots(kept - half, size - half, False)
        sibling = _next(hashes)
        return node(sibling, before), node(sibling, after)

    found = roots(old.size, new.size, True)
    require(not [*hashes], "ProofShape", "too many hashes")
    require(found == (old.root, new.root), "WrongRoot", f"from {old.size} to {new.size}")
