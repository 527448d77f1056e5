"""Replicas' and governors' signatures, valid exactly when ZIP-215 says so.

libsodium's own verification is stricter than that, and a verifier that differs from the ledgers
would refuse a proof that they accept. So the equation is checked here, on libsodium's arithmetic.
Only public values pass through it.
"""

import hashlib
from collections.abc import Sequence
from dataclasses import dataclass
from itertools import pairwise
from typing import Annotated

from nacl import bindings as sodium
from nacl.exceptions import CryptoError

from .encoding import U16, AtMost, Width
from .verify_error import require

EdKey = Annotated[bytes, Width(32)]
EdSignature = Annotated[bytes, Width(64)]

_ORDER = 2**252 + 27742317777372353535851937790883648493
_IDENTITY = (1).to_bytes(32, "little")
_BASE = sodium.crypto_scalarmult_ed25519_base_noclamp((1).to_bytes(32, "little"))


def is_valid(key: bytes, message: bytes, signature: bytes) -> bool:
    """Whether [8s]B = [8]R + [k][8]A."""
    r, s = signature[:32], int.from_bytes(signature[32:], "little")
    if len(signature) != 64 or s >= _ORDER:
        return False
    k = int.from_bytes(hashlib.sha512(r + key + message).digest(), "little")
    try:
        right = sodium.crypto_core_ed25519_add(_eightfold(r), _times(k, _eightfold(key)))
    except CryptoError:
        return False
    return _times(8 * s, _BASE) == right


def _eightfold(point: bytes) -> bytes:
    # Addition takes any point of the curve in any encoding, which multiplication does not.
    for _ in range(3):
        point = sodium.crypto_core_ed25519_add(point, point)
    return point


def _times(scalar: int, point: bytes) -> bytes:
    scalar %= _ORDER
    if scalar == 0 or point == _IDENTITY:
        return _IDENTITY
    return sodium.crypto_scalarmult_ed25519_noclamp(scalar.to_bytes(32, "little"), point)


@dataclass(frozen=True)
class Approval:
    index: U16
    signature: EdSignature


Approvals = Annotated[tuple[Approval, ...], AtMost(1024)]


def approvers(approvals: Approvals, needed: int, keys: Sequence[bytes], digest: bytes) -> set[int]:
    """Who approved `digest`, provided that they are enough for `needed` of `keys`."""
    indices = [approval.index for approval in approvals]
    require(all(a < b for a, b in pairwise(indices)), "SignersOutOfOrder", indices)
    require(len(indices) >= needed, "TooFewSigners", f"{len(indices)} of {needed}")
    require(all(index < len(keys) for index in indices), "NoSuchSigner", indices)
    for approval in approvals:
        valid = is_valid(keys[approval.index], digest, approval.signature)
        require(valid, "BadSignature", f"by signer {approval.index}")
    return set(indices)
