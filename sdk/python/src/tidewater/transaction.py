"""What an account asks of its ledger, signed as docs/reference/ledger.md says.

A nonce works once, so a `Transaction` is safe to send any number of times. The limits on sizes
and fuel are the ledger's to enforce.
"""

from dataclasses import dataclass, replace
from functools import cached_property
from typing import Annotated

from . import body as bodies
from .delivery import Message, MessageId
from .ed25519 import EdKey, EdSignature
from .encoding import U16, U32, U64, U128, Address, AtMost, Digest, decode, encode, sha256, tagged
from .keys import Key

HOPS = 4
"""How many messages may follow from an account's call."""
_FIRST_RESTORED_NONCE, _NONCES_PER_ERA = 1 << 52, 1 << 40


@dataclass(frozen=True)
class Transfer:
    """`amount` is in minor units. `Units.transfer` makes one from a decimal amount."""

    asset: U32
    amount: U128
    reference: bytes = b""


@dataclass(frozen=True)
class Notice:
    text: bytes


@dataclass(frozen=True)
class Call:
    fuel: U32
    input: bytes


@dataclass(frozen=True)
class Order:
    destination: U16
    to: Address
    expires_ms: U64 | None
    payload: Transfer | Notice | Call

    def body(self, sender: int) -> bytes:
        """The bytes of what this order says, without the era and the salt of its message."""
        content: bodies.Transfer | bodies.Notice | bodies.Call
        match self.payload:
            case Transfer(asset, amount, reference):
                content = bodies.Transfer(asset, amount, reference)
            case Notice(text):
                content = bodies.Notice(text)
            case Call(fuel, data):
                content = bodies.Call(fuel, HOPS, data)
        return encode(
            bodies.Body(bodies.UNSTAMPED, b"%d" % sender, self.to, self.expires_ms, content)
        )


@dataclass(frozen=True)
class Send:
    orders: Annotated[tuple[Order, ...], AtMost(8192)]


@dataclass(frozen=True)
class Deploy:
    code: bytes


@dataclass(frozen=True)
class Open:
    key: EdKey


@dataclass(frozen=True)
class Remove:
    contract: U64


Action = Send | Deploy | Open | Remove


@dataclass(frozen=True)
class Transaction:
    ledger: U16
    account: U64
    nonce: U64
    key: EdKey
    deadline_ms: U64 | None
    action: Action
    signature: EdSignature

    def hash(self) -> bytes:
        return self._hash

    @cached_property
    def _hash(self) -> bytes:
        return sha256(encode(self))

    def id(self) -> str:
        """It names the ledger, since only that ledger can answer for it."""
        return f"{self.ledger}/{self.hash().hex()}"

    def message(self, order: Order, sequence: int, block_era: int) -> Message:
        """The message that one of its orders became, in a block of `block_era`."""
        # The nonce shows the era of the ledger's last restore: ledger.md, "After a restore".
        era = (self.nonce - _FIRST_RESTORED_NONCE) // _NONCES_PER_ERA
        era = era if 0 < era <= block_era else 0
        salt = bodies.salt(self.signature[32:], order.destination, sequence)
        said = decode(bodies.Body, order.body(self.account))
        body = replace(said, version=bodies.VERSION, era=era, salt=salt)
        return Message(MessageId(self.ledger, order.destination, sequence, block_era), encode(body))


@dataclass(frozen=True)
class Account:
    """An account whose key we hold."""

    ledger: int
    number: int
    key: Key

    def sign(
        self,
        network: Digest,
        nonce: int,
        action: Action,
        # Keeps two signers of one payment from both taking it for theirs. The gain was not
        # measured. It is off because signing again then gives other bytes. Turn it on for a new
        # payment, as `Client` does. See journal/bugs/bug-clients-10.md.
        unique: bool = False,
        deadline_ms: int | None = None,
    ) -> Transaction:
        """With `unique`, no other call gives the same transaction, even for the same arguments."""
        key = self.key.public
        blank = Transaction(self.ledger, self.number, nonce, key, deadline_ms, action, bytes(64))
        digest = tagged("tidewater/transaction/2", network, encode(blank)[:-64])
        sign = self.key.sign_hedged if unique else self.key.sign
        return replace(blank, signature=sign(b"\0" + digest))
