"""Section 3: the genesis that is the root of all trust.

It is taken on faith: whoever chooses your copy can deceive you.
"""

from collections.abc import Iterable
from contextlib import suppress
from copy import copy
from dataclasses import dataclass
from itertools import dropwhile
from typing import Annotated, ClassVar

from .addresses import Addresses
from .committee import Committee, Committee1, Committee2, Signers
from .encoding import NEWEST_RULES, U16, U64, Digest, Forms, decode
from .members import ValidatorInfo
from .register import AssetInfo, Entries, LedgerEntry, LedgerInfo, Register, Registered
from .revision import Revisions, Terms, last_terms
from .verify_error import VerifyError, require


@dataclass(frozen=True)
class Genesis:
    network: Digest
    committee: Committee
    addresses: Addresses
    register: Annotated[Entries | None, Forms(Entries, None)]
    """Under rules 2 the committee holds it."""
    min_committee: U16
    handover_deadline_ms: U64
    recovery_delay_ms: U64

    _entries: ClassVar[Entries | None] = None
    _ring: ClassVar[tuple[Terms, ...]] = ()
    anchors: ClassVar[tuple[tuple[int, Committee], ...]] = ()
    earlier_changes: ClassVar[tuple[bytes, ...]] = ()

    @staticmethod
    def from_standalone(data: bytes) -> "Genesis":
        """The two bytes after the network's id are the rules, or 0 under rules 1."""
        rules = int.from_bytes(data[32:34]) or 1
        require(rules <= NEWEST_RULES, "Malformed", f"no genesis, or one of rules {rules}")
        return decode(Genesis, data, rules)

    @property
    def rules(self) -> int:
        return self.committee.rules

    def with_earlier_changes(self, *proposals: bytes) -> "Genesis":
        """A copy that accepts the changes which the network file lists as `earlier_changes`."""
        listing = copy(self)
        object.__setattr__(listing, "earlier_changes", self.earlier_changes + proposals)
        return listing

    def trusting(self, *anchors: tuple[int, Committee]) -> "Genesis":
        """A copy for which committee changes may also begin at these epochs and committees."""
        anchored = copy(self)
        object.__setattr__(anchored, "anchors", self.anchors + anchors)
        return anchored

    def at(self, committee: Committee) -> "Genesis":
        """A copy that also knows the ledgers and assets of `committee`, which you must trust."""
        later = copy(self)
        object.__setattr__(later, "_entries", self.entries_of(committee))
        return later

    @property
    def entries(self) -> Entries:
        return self._entries or self.entries_of(self.committee)

    def entries_of(self, committee: Committee) -> Entries:
        """A committee's whole register."""
        if isinstance(committee, Committee2):
            return committee.register.entries
        if self.register is None:
            raise VerifyError("WrongRules", "this network has never had rules 1")
        return self.register + committee.added

    def joined(self, committee: Committee) -> tuple[LedgerInfo, ...]:
        """A committee's ledgers after those of genesis."""
        return self.entries_of(committee).ledgers[self._ledger_count(self.committee) :]

    def switched(self, old: Committee1) -> Committee2:
        """The committee that the switch to rules 2 makes of `old`."""
        entries = self.entries_of(old)
        ledgers = tuple(Registered(LedgerEntry.converted(it)) for it in entries.ledgers)
        return Committee2(2, old.members, Register(ledgers, entries.assets))

    @property
    def ledgers(self) -> tuple[LedgerInfo, ...]:
        return self.entries.ledgers

    @property
    def assets(self) -> tuple[AssetInfo, ...]:
        return self.entries.assets

    def ledger(self, ledger: int) -> LedgerInfo:
        require(ledger < len(self.ledgers), "UnknownLedger", ledger)
        return self.ledgers[ledger]

    def terms(self, ledger: int) -> Terms:
        """The ledger's current keys, as far as this copy knows its revisions."""
        return self.all_terms(ledger)[-1]

    def all_terms(self, ledger: int) -> tuple[Terms, ...]:
        """The terms of each of the ledger's revisions, from number 0 on."""
        first = Terms.first(ledger, self.ledger(ledger))
        return first, *(it for it in self._ring if (it.ledger, it.entry) == (ledger, first.entry))

    def revised(self, revisions: Revisions) -> "Genesis":
        """A copy with `revisions`, if they extend its own. No endorsement is checked."""
        current = self.terms(last_terms(revisions).ledger)
        passed = [current]
        for revision in dropwhile(lambda it: it.terms.number <= current.number, revisions):
            revision.verify_follows(self.network, passed[-1])
            passed.append(revision.terms)
        return self._with_ring((*self._ring, *passed[1:]))

    def taking(self, endorsed: Iterable[Revisions]) -> "Genesis":
        """A copy with each list that extends its own. You must trust whoever endorsed them."""
        later = self
        for revisions in endorsed:
            with suppress(VerifyError):
                later = later.revised(revisions)
        return later

    def at_revision(self, ledger: int, number: int) -> "Genesis":
        return self._with_ring(
            it for it in self._ring if it.ledger != ledger or it.number <= number
        )

    def verify_endorsed(self, committee: Committee2, revisions: Revisions) -> int:
        """The ledger of `revisions`, if they lead from its first keys to those of `committee`."""
        last = last_terms(revisions)
        named = [it.standing.revision for it in committee.register.ledgers[last.ledger :][:1]]
        is_named = named == [last.digest(self.network)] and last.number == len(revisions)
        require(is_named, "NotEndorsed", last.ledger)
        self.with_first_keys().at(committee).revised(revisions)
        return last.ledger

    @property
    def has_revisions(self) -> bool:
        return bool(self._ring)

    def before_each_revision(self, ledger: int) -> list["Genesis"]:
        """A copy with each of the ledger's retired sets of keys."""
        retired = [it.number - 1 for it in self._ring if it.ledger == ledger]
        return [self.at_revision(ledger, number) for number in retired]

    def with_first_keys(self) -> "Genesis":
        """A copy without revisions, for a file that proves the keys that signed it."""
        return self._with_ring(())

    def _with_ring(self, ring: Iterable[Terms]) -> "Genesis":
        other = copy(self)
        object.__setattr__(other, "_ring", tuple(ring))
        return other

    def verify_network(self, network: bytes) -> None:
        require(network == self.network, "WrongNetwork", network.hex())

    def verify_size(self, members: int) -> None:
        require(members >= self.min_committee, "CommitteeTooSmall", members)

    def verify_lane_count(self, committee: Signers, counts: tuple[int, ...]) -> None:
        """A header or a checkpoint has one row for each ledger of its epoch."""
        require(set(counts) == {self._ledger_count(committee)}, "LaneCount", counts)

    def verify_plausible_lane_count(self, source: int, counts: tuple[int, ...]) -> None:
        """For rows whose epoch's register is not known, and may be a later one."""
        expected = max(counts[0], self._ledger_count(self.committee), source + 1)
        require(set(counts) == {expected}, "LaneCount", counts)

    def _ledger_count(self, committee: Signers) -> int:
        if isinstance(committee, Committee1):
            return len(self.entries_of(committee).ledgers)
        return committee.head.ledgers

    def name_of(self, member: ValidatorInfo) -> str:
        """A founder's name, or else the start of the key. No later committee can choose it."""
        for founder, address in zip(
            self.committee.members, self.addresses.validators, strict=False
        ):
            if founder.key == member.key:
                return f"validator/{address.number}"
        return f"key/{member.key.hex()[:16]}"
