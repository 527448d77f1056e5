"""Votes and certificates: a checkpoint, and who signed it.

Assumes that the committee is the right one, which an `EpochState` knows.
"""

from dataclasses import dataclass
from typing import Annotated

from . import votes_1, votes_2
from .checkpoint import Checkpoint, RowProof
from .committee import Signers
from .encoding import U16, Forms
from .row import Row
from .verify_error import require


def verify_committee(checkpoint: Checkpoint, committee: Signers) -> None:
    """Rule 3.2: a checkpoint names its committee, and has the form of that committee's rules."""
    require(
        checkpoint.committee == committee.digest(), "WrongCommittee", checkpoint.committee.hex()
    )
    require(checkpoint.rules == committee.rules, "WrongRules", checkpoint.rules)


@dataclass(frozen=True)
class Vote:
    checkpoint: Checkpoint
    signer: U16
    signature: Annotated[
        votes_1.BlsVote | votes_1.BatchVote | votes_2.BatchVote,
        Forms(votes_1.BlsVote | votes_1.BatchVote, votes_2.BatchVote),
    ]

    @property
    def rules(self) -> int:
        return self.checkpoint.rules

    def verify(self, committee: Signers) -> set[int]:
        """The one member that signed."""
        verify_committee(self.checkpoint, committee)
        self.signature.verify(self.checkpoint.digest(), self.signer, committee.members)
        return {self.signer}


@dataclass(frozen=True)
class Certificate:
    checkpoint: Checkpoint
    votes: Annotated[
        votes_1.Votes | votes_2.Aggregate | votes_2.Groups,
        Forms(votes_1.Votes, votes_2.Aggregate | votes_2.Groups),
    ]

    @property
    def rules(self) -> int:
        return self.checkpoint.rules

    def verify(self, committee: Signers) -> set[int]:
        """The members that signed, which are a quorum."""
        verify_committee(self.checkpoint, committee)
        return self.votes.verify(self.checkpoint.digest(), committee.members)


@dataclass(frozen=True)
class Acknowledgement:
    """A certificate with one peer's row. The certificate is for the caller to verify."""

    certificate: Certificate
    opening: RowProof

    @property
    def rules(self) -> int:
        return self.certificate.rules

    def row(self, peer: int) -> Row:
        return self.certificate.checkpoint.row(peer, self.opening)
