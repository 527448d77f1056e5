"""The checksum that EIP-55 puts in the case of an EVM address's letters.

It needs Keccak-256, which `hashlib` lacks: SHA-3 has another padding. Only public text is hashed.
"""

import re
import struct

_RATE = 136
_MASK = 2**64 - 1


def verify_checksum(text: str) -> None:
    """Raises `ValueError` if `text` is an address in mixed case whose checksum is wrong."""
    digits = text[2:]
    if not re.fullmatch("0x[0-9a-fA-F]{40}", text) or digits in (digits.lower(), digits.upper()):
        return
    pairs = zip(digits.lower(), _keccak256(digits.lower().encode()).hex(), strict=False)
    if digits != "".join(digit.upper() if nibble >= "8" else digit for digit, nibble in pairs):
        raise ValueError(f"{text} is mistyped: its checksum is wrong")


def _keccak256(data: bytes) -> bytes:
    """The digest of `data`, which must leave two bytes of one block for the padding."""
    block = (data + b"\x01").ljust(_RATE - 1, b"\0") + b"\x80"
    return struct.pack("<4Q", *_permute([*struct.unpack("<17Q", block), *[0] * 8])[:4])


def _permute(state: list[int]) -> list[int]:
    """Keccak-f[1600] (FIPS 202, section 3). The word at (x, y) has the index x + 5y."""
    lfsr = 1
    for _ in range(24):
        # Theta.
        parity = [0] * 5
        for index, word in enumerate(state):
            parity[index % 5] ^= word
        for index in range(25):
            state[index] ^= parity[(index - 1) % 5] ^ _rotate(parity[(index + 1) % 5], 1)
        # Rho and pi.
        x, y, moved = 1, 0, state[1]
        for step in range(1, 25):
            x, y = y, (2 * x + 3 * y) % 5
            moved, state[x + 5 * y] = state[x + 5 * y], _rotate(moved, step * (step + 1) // 2 % 64)
        # Chi.
        rows = [state[start : start + 5] for start in range(0, 25, 5)]
        state = [row[x] ^ (~row[(x + 1) % 5] & row[(x + 2) % 5]) for row in rows for x in range(5)]
        # Iota.
        for bit in range(7):
            state[0] ^= (lfsr & 1) << (2**bit - 1)
            lfsr = (lfsr << 1) ^ (lfsr >> 7) * 0x171
    return state


def _rotate(word: int, bits: int) -> int:
    return (word << bits | word >> (64 - bits)) & _MASK
