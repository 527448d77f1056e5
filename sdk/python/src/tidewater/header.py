"""Section 4: a header is final once a quorum of its ledger's replicas has signed it.

Assumes that at most f of them are faulty. Says nothing of how recent the header is.
"""

from dataclasses import dataclass

from .checkpoint import Checkpoint, Counts, Heads
from .ed25519 import Approvals, approvers
from .encoding import U16, U64, Digest, encode, tagged
from .genesis import Genesis, quorum
from .tree import TreeHead


@dataclass(frozen=True)
class Header:
    network: Digest
    ledger: U16
    height: U64
    parent: Digest
    time_ms: U64
    block: Digest
    entries: TreeHead
    era: U64
    epoch: U64
    committee: Digest
    next: Digest | None
    outbound: Heads
    applied: Heads
    adopted: Counts
    settled: Counts
    is_checkpoint: bool

    def digest(self) -> bytes:
        return tagged("tidewater/header/2", encode(self))


@dataclass(frozen=True)
class SignedHeader:
    header: Header
    signatures: Approvals

    @property
    def checkpoint(self) -> Checkpoint:
        header = self.header
        return Checkpoint(
            network=header.network,
            source=header.ledger,
            height=header.height,
            time_ms=header.time_ms,
            block=header.digest(),
            era=header.era,
            epoch=header.epoch,
            committee=header.committee,
            outbound=header.outbound,
            applied=header.applied,
            adopted=header.adopted,
            next=header.next,
        )

    def verify(self, genesis: Genesis) -> set[int]:
        """The replicas that signed, which are a quorum."""
        genesis.verify_network(self.header.network)
        header = self.header
        replicas = genesis.ledger(self.header.ledger).replicas
        genesis.verify_plausible_lane_count(
            self.header.ledger, header.outbound, header.applied, header.adopted, header.settled
        )
        return approvers(self.signatures, quorum(len(replicas)), replicas, self.header.digest())
