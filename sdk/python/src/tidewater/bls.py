"""Validators' signatures, checked with py_ecc.

It is pure Python, and a check takes a good part of a second, so results are remembered.
Never signs, and assumes that possession of every key in a sum has been proved.
"""

from collections.abc import Sequence
from functools import lru_cache
from typing import Annotated

from eth_typing import BLSPubkey, BLSSignature
from py_ecc.bls import G2ProofOfPossession as Scheme
from py_ecc.bls.g2_primitives import G2_to_signature
from py_ecc.fields import optimized_bls12_381_FQ2 as FQ2
from py_ecc.optimized_bls12_381 import b2, field_modulus, is_on_curve

from .encoding import Width
from .verify_error import require

BlsKey = Annotated[bytes, Width(48)]
BlsCompact = Annotated[bytes, Width(96)]
BlsFull = Annotated[bytes, Width(192)]

_COMPRESSED, _INFINITY, _SIGN = 0x80, 0x40, 0x20


@lru_cache(maxsize=4096)
def is_key(key: bytes) -> bool:
    return Scheme.KeyValidate(BLSPubkey(key))


def unsigned(key: bytes) -> bytes:
    """What a key has in common with its negation."""
    return bytes([key[0] & ~_SIGN]) + key[1:]


@lru_cache(maxsize=4096)
def is_possessed(key: bytes, batch_key: bytes, possession: bytes) -> bool:
    """`PopVerify`, with the batch key after the BLS key in the message."""
    signature = BLSSignature(possession)
    return Scheme._CoreVerify(BLSPubkey(key), key + batch_key, signature, Scheme.POP_TAG)


def compress(full: bytes) -> bytes:
    if full == bytes([_INFINITY]) + bytes(191):
        return bytes([_COMPRESSED | _INFINITY]) + bytes(95)
    x1, x0, y1, y0 = (int.from_bytes(full[at : at + 48]) for at in range(0, 192, 48))
    point = (FQ2([x0, x1]), FQ2([y0, y1]), FQ2.one())
    # Any flag bit takes x1 past the modulus.
    canonical = max(x1, x0, y1, y0) < field_modulus
    require(canonical and is_on_curve(point, b2), "Malformed", "a signature that is no point")
    return G2_to_signature(point)


def verify(keys: Sequence[bytes], digest: bytes, signature: bytes) -> None:
    require(_is_valid(tuple(keys), digest, signature), "BadSignature", f"over {digest.hex()}")


@lru_cache(maxsize=256)
def _is_valid(keys: tuple[bytes, ...], digest: bytes, signature: bytes) -> bool:
    return Scheme.FastAggregateVerify([BLSPubkey(k) for k in keys], digest, BLSSignature(signature))
