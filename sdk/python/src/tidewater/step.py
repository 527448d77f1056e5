"""What leads from one committee to the next: the whole of it, or under rules 2 the difference."""

from dataclasses import dataclass, replace
from itertools import pairwise
from typing import Annotated

from .committee import Committee, Committee1, Committee2, CommitteeHead
from .encoding import U16, AtMost, Forms
from .genesis import Genesis
from .members import Members, ValidatorInfo
from .register import AssetInfo, LedgerEntry, Register, Registered, Standing
from .verify_error import VerifyError, require


@dataclass(frozen=True)
class Kept:
    index: U16


@dataclass(frozen=True)
class NewStanding:
    ledger: U16
    standing: Standing


Seats = Annotated[tuple[Kept | ValidatorInfo, ...], AtMost(1024)]


def seated(outgoing: Members, seats: Seats) -> Members:
    """Rule 4.1."""
    if not seats:
        return outgoing
    kept = [seat.index for seat in seats if isinstance(seat, Kept)]
    require(all(index < len(outgoing) for index in kept), "NoSuchSeat", kept)
    require(set(outgoing).isdisjoint(seats), "Malformed", "a new member that is not new")
    members = Members.of(*(outgoing[it.index] if isinstance(it, Kept) else it for it in seats))
    require(members != outgoing, "Malformed", "seats that change nothing")
    return members


@dataclass(frozen=True)
class Step:
    head: CommitteeHead
    seats: Seats
    ledgers: Annotated[tuple[LedgerEntry, ...], AtMost(1024)]
    assets: Annotated[tuple[AssetInfo, ...], AtMost(1024)]
    standings: Annotated[tuple[NewStanding, ...], AtMost(1024)]

    def digest(self) -> bytes:
        """That of the committee to which it claims to lead."""
        return self.head.digest()

    def apply(self, genesis: Genesis, outgoing: Committee) -> Committee2:
        # Rule 4.3: the rules stay, or a switch raises them by one and changes nothing else.
        is_empty = not (self.seats or self.ledgers or self.assets or self.standings)
        rise = self.head.rules - outgoing.rules
        require(rise == 0 or (rise == 1 and is_empty), "WrongRules", self.head.rules)
        if isinstance(outgoing, Committee1):
            outgoing = genesis.switched(outgoing)
        members, register = seated(outgoing.members, self.seats), self._register(outgoing.register)
        # Rule 4.4.
        register.verify_sound()
        result = Committee2(self.head.rules, members, register)
        require(result.head == self.head, "WrongCommittee", "a step to another head")
        return result

    def _register(self, outgoing: Register) -> Register:
        """Rule 4.2."""
        ledgers, named = list(outgoing.ledgers), [it.ledger for it in self.standings]
        require(all(a < b for a, b in pairwise([*named, len(ledgers)])), "Malformed", named)
        for it in self.standings:
            old = ledgers[it.ledger].standing
            require(it.standing != old, "Malformed", f"the same standing of {it.ledger}")
            require(it.standing.status >= old.status, "RegisterAltered", it.ledger)
            ledgers[it.ledger] = replace(ledgers[it.ledger], standing=it.standing)
        return Register((*ledgers, *map(Registered, self.ledgers)), outgoing.assets + self.assets)


Successor = Annotated[Committee1 | Step, Forms(Committee1, Step)]


def next_committee(genesis: Genesis, outgoing: Committee, successor: Successor) -> Committee:
    """The committee that `successor` installs. Who decided on it is for the caller to verify."""
    installed: Committee
    if isinstance(successor, Step):
        installed = successor.apply(genesis, outgoing)
    elif isinstance(outgoing, Committee1):
        successor.added.verify_extends(outgoing.added)
        installed = successor
    else:
        raise VerifyError("WrongRules", "a return to rules 1")
    genesis.verify_size(len(installed.members))
    installed.members.verify_possession()
    return installed
