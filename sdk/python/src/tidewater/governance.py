"""Signed decisions: the validators' on the next committee, and governors' on a lane's limits.

Checks who signed them. Cannot tell whether a ledger has carried them out.
"""

from dataclasses import dataclass
from typing import Annotated

from .bls import BlsCompact
from .ed25519 import Approvals
from .encoding import U8, U16, U32, U64, AtMost, Digest, encode, tagged
from .genesis import Addresses, Committee, Genesis
from .handover import verify_eligible
from .receipt import LimitChange
from .verify_error import require


@dataclass(frozen=True)
class Proposal:
    epoch: U64
    current: Digest
    next: Committee
    addresses: Addresses

    def digest(self, genesis: Genesis) -> bytes:
        names = encode(self.epoch, U64), self.current, self.next.digest()
        addresses = encode(self.addresses, Addresses)
        return tagged("tidewater/proposal/1", genesis.network, *names, addresses)


@dataclass(frozen=True)
class ApprovedProposal:
    proposal: Proposal
    expires_ms: U64
    signers: Annotated[tuple[U8, ...], AtMost(128)]
    signature: BlsCompact

    def verify(self, genesis: Genesis, current: Committee) -> None:
        """That a quorum of `current` approved it until `expires_ms`, which may have passed."""
        proposal = self.proposal
        expiry = encode(self.expires_ms, U64)
        digest = tagged("tidewater/approval/1", proposal.digest(genesis), expiry)
        current.verify_signed(current.quorum_in(self.signers), digest, self.signature)
        require(proposal.current == current.digest(), "WrongCommittee", proposal.current.hex())
        proposal.next.verify_addresses(proposal.addresses)
        verify_eligible(proposal.next, genesis)


@dataclass(frozen=True)
class CommitteeChange:
    proposal: Proposal
    attempt: U32
    signers: Annotated[tuple[U8, ...], AtMost(128)]
    signature: BlsCompact

    def verify(self, genesis: Genesis, current: Committee) -> None:
        """That a quorum of `current`, the committee of the proposal's epoch, committed to it."""
        proposal = self.proposal
        require(proposal.current == current.digest(), "WrongCommittee", proposal.current.hex())
        digest = tagged("tidewater/commit/1", proposal.digest(genesis), encode(self.attempt, U32))
        current.verify_signed(current.quorum_in(self.signers), digest, self.signature)
        proposal.next.verify_addresses(proposal.addresses)
        verify_eligible(proposal.next, genesis)


@dataclass(frozen=True)
class LimitOrder:
    source: U16
    destination: U16
    number: U64
    change: LimitChange
    approvals: Approvals

    def digest(self, genesis: Genesis) -> bytes:
        lane = encode(self.source, U16) + encode(self.destination, U16)
        order = encode(self.number, U64) + encode(self.change, LimitChange)
        return tagged("tidewater/limit-order/3", genesis.network, lane, order)

    def verify(self, genesis: Genesis) -> None:
        """That a quorum of the destination's governors approved."""
        genesis.ledger(self.destination).verify_governed(self.approvals, self.digest(genesis))
