"""Committees and registers in both forms, and the steps of rules 2 that lead from one to the next."""

from collections import namedtuple
from dataclasses import dataclass
from functools import cached_property
from struct import pack

from .hashing import blob, digest, listed, root_of, tagged

Member = namedtuple("Member", "key batch_key possession identity")
# `limits` has two numbers under rules 1, and six under rules 2.
Entry = namedtuple("Entry", "name kind replicas governors governor_quorum limits")
Asset = namedtuple("Asset", "name home decimals")
# `standings` has a pair of a ledger and its bytes for each standing that a step has replaced.
Register = namedtuple("Register", "ledgers assets standings", defaults=[(), (), ()])
# A seat is a new member, or the index of an outgoing one.
Step = namedtuple("Step", "head seats added")
Change = namedtuple("Change", "epoch current next addresses attempt bitmap signature")

ACTIVE = bytes(33)  # The standing of a ledger that has its first keys and is not leaving.
LIMITS_OF_A_KIND = {0: (1_000_000, 1 << 22, 0, False), 1: (1_000_000, 1 << 19, 12_000, True)}


@dataclass(frozen=True)
class Committee:
    """It is also the sequence of its members. Under rules 1, `register` is only what was added since genesis."""

    rules: int
    members: tuple
    register: Register = Register()
    stated_head: bytes | None = None
    """Evidence gives this in place of the register."""

    def __len__(self):
        return len(self.members)

    def __getitem__(self, seat):
        return self.members[seat]

    @cached_property
    def head(self):
        members, ledgers = tagged("members", members_bytes(self)), len(self.register.ledgers)
        if stated := self.stated_head:
            return stated[:2] + pack(">H", len(self)) + stated[4:6] + members + stated[38:]
        register = tagged("register", register_bytes(self.register, ACTIVE))
        standings = dict(self.register.standings)
        revisions = root_of([digest(b"\4" + standings.get(it, ACTIVE)[1:]) for it in range(ledgers)])
        return pack(">HHH", self.rules, len(self), ledgers) + members + register + revisions

    @cached_property
    def digest(self):
        return tagged("committee", signers_bytes(self), 2) if self.rules == 1 else tagged("committee", self.head, 3)


def members_bytes(members):
    return listed(b"".join(member) for member in members)


def register_bytes(register, standing=b""):
    def entry(it):
        numbers = pack(">HQIIII?"[: 2 + len(it.limits)], it.governor_quorum, *it.limits)
        return blob(it.name.encode()) + bytes([it.kind]) + listed(it.replicas) + listed(it.governors) + numbers

    assets = listed(blob(it.name.encode()) + pack(">HB", it.home, it.decimals) for it in register.assets)
    standings = dict(register.standings)
    return listed(entry(it) + standings.get(at, standing) for at, it in enumerate(register.ledgers)) + assets


def signers_bytes(committee):
    """As evidence carries a committee. Under rules 1 that is the whole of it."""
    if committee.rules == 1:
        return members_bytes(committee) + register_bytes(committee.register)
    return b"\2" + committee.head + members_bytes(committee)


def joined(first, second):
    return Register(*(earlier + later for earlier, later in zip(first, second)))


def whole_register(committee, genesis):
    if committee.rules < genesis.committee.rules:
        raise ValueError("a committee of rules that this network never had")
    return joined(genesis.register, committee.register) if committee.rules == 1 else committee.register


def ledger_count(committee, genesis):
    if committee.rules == 1:
        return len(whole_register(committee, genesis).ledgers)
    return int.from_bytes(committee.head[4:6])


def switched(old, genesis):
    ledgers, assets, _ = whole_register(old, genesis)
    ledgers = tuple(it._replace(limits=it.limits + LIMITS_OF_A_KIND[it.kind]) for it in ledgers)
    return Committee(2, old.members, Register(ledgers, assets))


def successor(outgoing, step, genesis):
    """The committee after `outgoing`. Under rules 1 `step` is that committee itself."""
    if isinstance(step, Committee):
        if outgoing.rules != 1 or any(new[: len(old)] != old for old, new in zip(outgoing.register, step.register)):
            raise ValueError("the rules fall, or the register is altered")
        return step
    rules = int.from_bytes(step.head[:2])
    if rules != outgoing.rules and (rules != outgoing.rules + 1 or step.seats or any(step.added)):
        raise ValueError("the rules change, and not by a switch")
    if outgoing.rules == 1:
        outgoing = switched(outgoing, genesis)
    if any(seat >= len(outgoing) if isinstance(seat, int) else seat in outgoing.members for seat in step.seats):
        raise ValueError("a kept member who did not sit, or a new one who did")
    members = tuple(outgoing[seat] if isinstance(seat, int) else seat for seat in step.seats)
    result = Committee(rules, members or outgoing.members, joined(outgoing.register, step.added))
    if members == outgoing.members or result.head != step.head:
        raise ValueError("a step that is not the one to its head")
    return result


def proposal_digest(network, epoch, current, installed, addresses):
    start = network + pack(">Q", epoch) + current
    if installed.rules == 1:
        return tagged("proposal", start + installed.digest + addresses, 2)
    return tagged("proposal", start + installed.head + tagged("addresses", addresses), 3)
