"""Key proofs (protocol.md, rules 5.1 to 5.7), for a verifier that begins at a genesis of rules 2."""

from dataclasses import dataclass

from . import committees
from .committees import Change, Committee, Entry, Register, Step
from .formats import Chain, Reader
from .genesis import Genesis
from .hashing import climb, digest, tagged
from .verification import (
    admit,
    check_aggregate,
    check_approvals,
    check_committee,
    check_seats,
    quorum,
    require,
    seats_in,
)


@dataclass(frozen=True)
class Terms:
    """`entry` is the ledger's, with the revision's keys."""

    ledger: int
    entry: Entry
    number: int = 0
    min_grant: int = 0
    is_leaving: bool = False
    digest: bytes = bytes(32)


def entry_digest(entry: Entry) -> bytes:
    without_counts = committees.register_bytes(Register((entry,)))[4:-4]
    return tagged("entry", without_counts)


def check_revision(reader: Reader, earlier: Terms | None, genesis: Genesis) -> Terms:
    """Reads the revision that follows `earlier`, or else its ledger's entry."""
    start, ledger, entry, number = reader.at, reader.u16(), reader.hash(), reader.number(4)
    replicas, governors, needed = reader.many(reader.hash), reader.many(reader.hash), reader.u16()
    _recovery, min_grant, is_leaving = reader.hash(), reader.u64(), reader.flag()
    signed = tagged("revision", genesis.network + reader.data[start : reader.at])
    require(ledger < len(genesis.register.ledgers), "an unknown ledger")
    first = genesis.register.ledgers[ledger]
    earlier = earlier or Terms(ledger, first)
    require((ledger, entry, number) == (earlier.ledger, entry_digest(first), earlier.number + 1), "out of turn")
    require(len(set(replicas)) == len(replicas) == len(first.replicas), "other replicas than it may have")
    require(2 <= needed <= len(governors) == len(set(governors)), "governors who make no quorum")
    require(min_grant >= earlier.min_grant and is_leaving >= earlier.is_leaving, "something is taken back")
    check_approvals(reader.approvals(), earlier.entry.governors, earlier.entry.governor_quorum, signed)
    check_approvals(reader.approvals(), governors, needed, tagged("revision-acceptance", signed))
    revised = first._replace(replicas=replicas, governors=governors, governor_quorum=needed)
    return Terms(ledger, revised, number, min_grant, is_leaving, signed)


def check_link(reader: Reader, epoch: int, current: Committee, genesis: Genesis) -> Committee:
    require(reader.u8() == 2, "a link of rules 1")
    require(reader.take(40) == (ended := epoch.to_bytes(8) + current.digest), "a link out of turn")
    head, seats = reader.take(102), reader.many(lambda: reader.choice(reader.u16, reader.member))
    proposal = tagged("proposal", genesis.network + ended + head + reader.hash(), 3)
    signers = seats_in(reader.blob(), current)
    check_seats(signers, quorum(len(current)), current)
    check_aggregate(tuple(signers), current, tagged("commit", proposal + bytes(4)), reader.take(96))
    require(all(it < len(current) for it in seats if isinstance(it, int)), "a kept member who did not sit")
    members = tuple(current[it] if isinstance(it, int) else it for it in seats) or current.members
    installed = Committee(int.from_bytes(head[:2]), members, stated_head=head)
    require(installed.head == head and len(members) >= genesis.min_committee, "other members than the head's")
    check_committee(members)
    return installed


def check_key_proof(reader: Reader, genesis: Genesis, admission: tuple[Change, ...] = ()) -> tuple[Terms, Genesis]:
    """Reads a key proof, and returns its last terms and the genesis that has their keys."""
    terms = None
    for _ in range(reader.number(4)):
        terms = check_revision(reader, terms, genesis)
    if terms is None:
        raise ValueError("no revision")
    links = reader.number(4)
    # Rule 11.2: the links begin at genesis, or at the end of the admission.
    if links and not any(reader.data[reader.at + 1 : reader.at + 9]):
        admission = ()
    committee, _ = admit(admission, genesis)
    for epoch in range(len(admission), len(admission) + links):
        committee = check_link(reader, epoch, committee, genesis)
    count, path = committees.ledger_count(committee, genesis), reader.many(reader.hash)
    require(climb(digest(b"\4" + terms.digest), terms.ledger, count, path) == committee.head[70:], "not endorsed")
    ledgers = [terms.entry if index == terms.ledger else it for index, it in enumerate(genesis.ledgers)]
    return terms, genesis._replace(ledgers=ledgers)


class RevisionReader(Reader):
    """A reader for a network whose keys may be revised. It verifies each key proof, and `ring` takes its keys."""

    def __init__(self, data: bytes, network: Genesis | None = None) -> None:
        super().__init__(data)
        self.network, self.ring, self.has_standings = network, dict[int, Entry](), False

    def successor(self) -> Committee | Step:
        if self.rules == 1:
            return self.committee()
        head, seats, added = self.take(102), self.many(lambda: self.choice(self.u16, self.member)), self.register()
        standings = self.many(lambda: (self.u16(), self.take(33)))
        self.has_standings = bool(standings)
        return Step(head, seats, added._replace(standings=standings))

    def addresses(self) -> bytes:
        """The annex of the step that was read last."""
        addresses = super().addresses()
        revisions = lambda: self.many(lambda: self.many(self.revision))
        return addresses + self.raw(revisions) if self.has_standings else addresses

    def revision(self) -> object:
        terms = self.take(2 + 32 + 4), self.many(self.hash), self.many(self.hash), self.take(2 + 32 + 8 + 1)
        return terms, self.approvals(), self.approvals()

    def chain(self) -> Chain:
        admission = self.changes()
        for _ in range(self.number(4) if self.rules == 2 else 0):
            terms, _ = check_key_proof(self, self.network, admission)
            self.ring[terms.ledger] = terms.entry
        recovery = self.maybe(lambda: self.any(self.recovery_proof))
        return Chain(recovery, self.many(lambda: self.any(self.handover)), admission)
