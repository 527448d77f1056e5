"""Tagged digests, and the Merkle trees of docs/reference/protocol.md with their indexed paths."""

from hashlib import sha256
from struct import pack


def digest(data):
    return sha256(data).digest()


def tagged(name, data, version=1):
    tag = f"tidewater/{name}/{version}".encode()
    return digest(bytes([len(tag)]) + tag + data)


def blob(data):
    return pack(">I", len(data)) + data


def listed(items):
    items = list(items)
    return pack(">I", len(items)) + b"".join(items)


def levels(leaves):
    """RFC 9162's tree from the bottom up. A last node without a sibling rises as it is."""
    yield leaves
    while len(leaves) > 1:
        pairs = [digest(b"\1" + left + right) for left, right in zip(leaves[::2], leaves[1::2])]
        yield (leaves := pairs + leaves[2 * len(pairs) :])


def root_of(leaves):
    *_, (root,) = levels(leaves)
    return root


def path_of(leaves, index):
    places = ((level, index >> height ^ 1) for height, level in enumerate(levels(leaves)))
    return tuple(level[sibling] for level, sibling in places if sibling < len(level))


def climb(node, index, count, path):
    """The root to which an indexed path leads."""
    if index >= count:
        raise ValueError("a leaf outside its tree")
    path, last = list(path), count - 1
    while last:
        if index ^ 1 <= last:
            if not path:
                raise ValueError("an indexed path is too short")
            node = digest(b"\1" + (path.pop(0) + node if index & 1 else node + path.pop(0)))
        index, last = index >> 1, last >> 1
    if path:
        raise ValueError("an indexed path is too long")
    return node
