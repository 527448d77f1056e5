"""An account's secret key, in the same file as `tidewater keys` reads and writes.

The file is guarded by its mode alone.
"""

import hashlib
import os
import secrets
from pathlib import Path

from nacl import bindings as sodium
from nacl.signing import SigningKey


class Key:
    def __init__(self, seed: bytes) -> None:
        self._secret = SigningKey(seed)
        self.public = bytes(self._secret.verify_key)

    @staticmethod
    def generate() -> "Key":
        return Key(secrets.token_bytes(32))

    @staticmethod
    def load(path: str | Path) -> "Key":
        match Path(path).read_text("utf-8-sig").split():
            case ["ed25519" | "ed25519/1", seed]:
                return Key(bytes.fromhex(seed))
        raise ValueError(f"{path} holds no Ed25519 key of version 1")

    def save(self, path: str | Path) -> None:
        """Never replaces a file, which might be the only copy of another key."""
        with open(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600), "w") as file:
            file.write(f"ed25519/1 {bytes(self._secret).hex()}\n")
            file.flush()
            os.fsync(file.fileno())
        # A name survives a power cut only once its folder is synced, and so does the folder's.
        saved = Path(path).resolve()
        for folder in saved.parents:
            if folder.stat().st_dev == saved.stat().st_dev and os.access(folder, os.R_OK):
                descriptor = os.open(folder, os.O_RDONLY)
                try:
                    os.fsync(descriptor)
                finally:
                    os.close(descriptor)

    def sign(self, message: bytes) -> bytes:
        return self._secret.sign(message).signature

    def sign_hedged(self, message: bytes) -> bytes:
        """An ordinary Ed25519 signature that differs each time: RFC 8032, section 5.1.6, with
        fresh randomness hashed into `r` beside the secret prefix and the message."""
        expanded = hashlib.sha512(bytes(self._secret)).digest()
        clamped = bytes([expanded[0] & 248, *expanded[1:31], expanded[31] & 127 | 64])
        secret = sodium.crypto_core_ed25519_scalar_reduce(clamped + bytes(32))
        r = _scalar(secrets.token_bytes(32) + expanded[32:] + message)
        commitment = sodium.crypto_scalarmult_ed25519_base_noclamp(r)
        challenge = _scalar(commitment + self.public + message)
        product = sodium.crypto_core_ed25519_scalar_mul(challenge, secret)
        return commitment + sodium.crypto_core_ed25519_scalar_add(r, product)


def _scalar(data: bytes) -> bytes:
    return sodium.crypto_core_ed25519_scalar_reduce(hashlib.sha512(data).digest())
