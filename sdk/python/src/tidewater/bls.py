"""Validators' signatures, checked on the arithmetic of arkworks.

Never signs, and assumes that possession of every key in a sum has been proved.
"""

from collections.abc import Sequence
from functools import lru_cache
from typing import Annotated

from py_arkworks_bls12381 import GT, G1Point, G2Point

from .encoding import Width
from .verify_error import VerifyError, require

BlsKey = Annotated[bytes, Width(48)]
BlsCompact = Annotated[bytes, Width(96)]
BlsFull = Annotated[bytes, Width(192)]

_COMPRESSED, _INFINITY, _SIGN = 0x80, 0x40, 0x20
_SIGNATURE_TAG = b"BLS_SIG_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_"
_POSSESSION_TAG = b"BLS_POP_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_"


@lru_cache(maxsize=4096)
def _point(key: bytes) -> G1Point:
    """Raises `ValueError` unless `key` is a point of the subgroup."""
    return G1Point.from_compressed_bytes(key)


def is_key(key: bytes) -> bool:
    try:
        return _point(key) != G1Point.identity()
    except ValueError:
        return False


def unsigned(key: bytes) -> bytes:
    """What a key has in common with its negation."""
    return bytes([key[0] & ~_SIGN]) + key[1:]


@lru_cache(maxsize=4096)
def is_possessed(key: bytes, batch_key: bytes, possession: bytes) -> bool:
    """`PopVerify`, with the batch key after the BLS key in the message."""
    return _core_verify(_point(key), key + batch_key, possession, _POSSESSION_TAG)


def compress(full: bytes) -> bytes:
    if full == bytes([_INFINITY]) + bytes(191):
        return bytes([_COMPRESSED | _INFINITY]) + bytes(95)
    # The library would read zeros as the identity.
    require(any(full) and full[0] < _SIGN, "Malformed", "a signature that is no point")
    x1, x0, y1, y0 = (full[at : at + 48] for at in range(0, 192, 48))
    try:
        return G2Point.from_xy_bytes_unchecked_be(x0 + x1 + y0 + y1).to_compressed_bytes()
    except ValueError as error:
        raise VerifyError("Malformed", "a signature that is no point") from error


def verify(keys: Sequence[bytes], digest: bytes, signature: bytes) -> None:
    """`FastAggregateVerify`."""
    require(_is_valid(tuple(keys), digest, signature), "BadSignature", f"over {digest.hex()}")


@lru_cache(maxsize=256)
def _is_valid(keys: tuple[bytes, ...], digest: bytes, signature: bytes) -> bool:
    key = sum(map(_point, keys), G1Point.identity())
    return _core_verify(key, digest, signature, _SIGNATURE_TAG)


def _core_verify(key: G1Point, message: bytes, signature: bytes, tag: bytes) -> bool:
    """`CoreVerify` of draft-irtf-cfrg-bls-signature. Decompression checks the subgroup."""
    try:
        point = G2Point.from_compressed_bytes(signature)
    except ValueError:
        return False
    hashed, generator = G2Point.hash_to_curve(message, tag), G1Point()
    return key != G1Point.identity() and GT.pairing_check([key, -generator], [hashed, point])
