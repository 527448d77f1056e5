"""Sections 2 and 7: messages, bound to their lane and numbers by a certified checkpoint.

A message proof needs only genesis. It trusts each committee of its chain, and knows nothing of
freezes.
"""

import re
from dataclasses import dataclass, field, replace
from functools import cached_property
from typing import Annotated, ClassVar

from .body import era_of
from .certificate import Acknowledgement
from .encoding import U16, U64, U64_MAX, AnyForm, Reader, Rest, encode
from .framing import FileContent
from .genesis import Genesis
from .handover import Chain, EpochState
from .register import number_of
from .tree import RangeProof, leaf
from .verify_error import require

LONGEST_BODY = (1 << 20) + 256


@dataclass(frozen=True)
class MessageId:
    """`SOURCE/DESTINATION/SEQUENCE`, perhaps with `@ERA` and `~DIGEST`: ledger.md, "Ids".

    Its encoding and `==` cover only the place in the lane, which is all that a receipt shows.
    """

    source: int
    destination: int
    sequence: int
    era: int = field(default=0, compare=False)
    digest: str = field(default="", compare=False)

    @staticmethod
    def parse(text: str, genesis: Genesis | None = None) -> "MessageId":
        """Reads an id such as `0/1/17@2`. One with ledgers' names needs the network's `genesis`."""
        form = r"([^/]+)/([^/]+)/([0-9]+)(?:@([0-9]+))?(?:~([0-9a-f]{16}))?"
        if not (parts := re.fullmatch(form, text.strip())):
            raise ValueError(f"a message is written like london/frankfurt/17, not {text!r}")
        if not genesis and not re.fullmatch("[0-9]+", parts[1] + parts[2]):
            how = "use `MessageId.parse(text, client.genesis)`, or give the client the text itself"
            raise ValueError(f"only a network knows the ledgers that {text!r} names: {how}")
        ledgers = genesis.ledgers if genesis else ()
        source, destination = (number_of("ledger", ledgers, it) for it in parts.group(1, 2))
        return MessageId(source, destination, int(parts[3]), int(parts[4] or 0), parts[5] or "")

    def __str__(self) -> str:
        place = f"{self.source}/{self.destination}/{self.sequence}"
        name = f"{place}@{self.era}" if self.era else place
        return f"{name}~{self.digest}" if self.digest else name

    @staticmethod
    def read_from(reader: Reader) -> "MessageId":
        return MessageId(reader.read(U16), reader.read(U16), reader.read(U64))

    def __bytes__(self) -> bytes:
        return encode(self.source, U16) + encode(self.destination, U16) + encode(self.sequence, U64)


@dataclass(frozen=True)
class Message:
    id: MessageId
    """Its era is at least the body's."""
    body: Rest

    def __post_init__(self) -> None:
        object.__setattr__(self, "id", replace(self.id, era=max(self.id.era, era_of(self.body))))

    def exact_id(self) -> MessageId:
        """Its id with its digest, which no message of a fork's other branch has."""
        return replace(self.id, digest=self.leaf()[:8].hex())

    def has_name(self, name: MessageId) -> bool:
        """Whether it has the place of `name`, and its digest if `name` has one."""
        return self.id == name and name.digest in ("", self.exact_id().digest)

    def leaf(self) -> bytes:
        return leaf(encode(self))


@dataclass(frozen=True)
class MessageBatch:
    source: U16
    destination: U16
    first: U64
    packed: bytes

    def __post_init__(self) -> None:
        require(self.first + len(self.messages) <= U64_MAX, "Malformed", "a batch past the end")

    @cached_property
    def messages(self) -> list[Message]:
        reader, messages = Reader(self.packed), list[Message]()
        while reader.remaining:
            body = reader.read(bytes)
            require(len(body) <= LONGEST_BODY, "Malformed", f"a body of {len(body)} bytes")
            sequence = self.first + len(messages)
            messages.append(Message(MessageId(self.source, self.destination, sequence), body))
        return messages


@dataclass(frozen=True)
class Delivery(Acknowledgement):
    batch: MessageBatch
    proof: RangeProof

    def verify_range(self) -> None:
        """That the batch is in the checkpoint. The certificate is for the caller to verify."""
        checkpoint, batch = self.certificate.checkpoint, self.batch
        require(
            batch.source == checkpoint.source, "WrongLane", f"{batch.source}/{batch.destination}"
        )
        leaves = [message.leaf() for message in batch.messages]
        self.proof.verify(self.row(batch.destination).outbound, batch.first, leaves)


@dataclass(frozen=True)
class MessageProof(FileContent):
    chain: Chain
    delivery: Annotated[Delivery, AnyForm()]

    CONTENT: ClassVar[int] = 0

    @property
    def rules(self) -> int:
        return max(self.chain.rules, self.delivery.rules)

    @property
    def rests_on_governors(self) -> bool:
        """Whether its committee was seated by the source's governors, and not from genesis."""
        return self.chain.recovery is not None

    def verify(self, genesis: Genesis) -> Message:
        batch = self.delivery.batch
        require(len(batch.messages) == 1, "Malformed", f"{len(batch.messages)} messages")
        self.delivery.verify_range()
        EpochState.from_chain(genesis, batch.source, self.chain).verify(self.delivery.certificate)
        return batch.messages[0]
