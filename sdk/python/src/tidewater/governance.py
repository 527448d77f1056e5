"""The governors' signed orders on a lane's limits.

Checks who signed them. Cannot tell whether a ledger has carried them out.
"""

from dataclasses import dataclass

from .ed25519 import Approvals
from .encoding import U16, U64, encode, tagged
from .genesis import Genesis
from .receipt import LimitChange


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
