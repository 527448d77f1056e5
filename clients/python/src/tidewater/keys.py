"""An account's secret key, in the same file as `tidewater keys` reads and writes.

The file is guarded by its mode alone.
"""

import os
import secrets
from pathlib import Path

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
        match Path(path).read_text().split():
            case ["ed25519", seed]:
                return Key(bytes.fromhex(seed))
        raise ValueError(f"{path} holds no Ed25519 key")

    def save(self, path: str | Path) -> None:
        """Never replaces a file, which might be the only copy of another key."""
        with open(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600), "w") as file:
            file.write(f"ed25519 {bytes(self._secret).hex()}\n")
            file.flush()
            os.fsync(file.fileno())

    def sign(self, message: bytes) -> bytes:
        return self._secret.sign(message).signature
