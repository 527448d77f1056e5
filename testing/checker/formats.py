"""The bytes of protocol.md and ledger.md in docs/reference. Reads and writes them.

It checks that a row is under its root, and believes nothing.
"""

from collections import namedtuple
from struct import pack

from . import rows
from .committees import ACTIVE, Asset, Change, Committee, Entry, Member, Register, Step, signers_bytes
from .hashing import blob, digest, listed, tagged
from .rows import NUMBERS_IN_AN_ERA, Head, LogHead

Header = namedtuple(
    "Header",
    "network ledger height parent time_ms block entries era epoch committee next outbound applied adopted settled"
    " cut digest rows path history logs log_heads",
    defaults=[None] * 6,
)
Finality = namedtuple("Finality", "header approvals")
Halt = namedtuple("Halt", "network source era height until_ms approvals")


class Checkpoint(
    namedtuple(
        "Checkpoint",
        "network source height time_ms block era epoch committee outbound applied adopted next rows path",
        defaults=[None, None],
    )
):
    """Two are equal if their signed bytes are, whichever rows came with them."""

    def signed(self):
        return (
            (*self[:8], self.outbound[self.source], len(self.outbound), self.next, self.rows) if self.rows else self[:]
        )

    def __eq__(self, other):
        return isinstance(other, Checkpoint) and self.signed() == other.signed()

    def __ne__(self, other):
        return not self == other

    def __hash__(self):
        return hash(self.signed())


# The signature of a vote or a certificate is the bytes of a BLS point, or else a tuple of groups.
# Under rules 2 a BLS point has a `batch`, and that is also the type of a group's path.
Vote = namedtuple("Vote", "checkpoint seat signature batch", defaults=[None])
Certificate = namedtuple("Certificate", "checkpoint bitmap signature batch", defaults=[None])
Group = namedtuple("Group", "path signatures")
Batch = namedtuple("Batch", "count index path")
Excerpt = namedtuple("Excerpt", "source destination first packed left right")
Delivery = namedtuple("Delivery", "certificate excerpt")
Handover = namedtuple("Handover", "certificate next")
Recovery = namedtuple("Recovery", "source era epoch committee addresses approvals signed")
RecoveryProof = namedtuple("RecoveryProof", "order finality")
Chain = namedtuple("Chain", "recovery handovers admission", defaults=[()])
# `receipt` is the source's if there is an `inclusion`, and otherwise the destination's.
Proof = namedtuple("Proof", "kind admission chain signed excerpt receipt refund inclusion", defaults=[None] * 3)
Adoption = namedtuple("Adoption", "destination proof resumption approvals")
Evidence = namedtuple("Evidence", "first second clash details committee")
Report = namedtuple("Report", "epoch committee proposals wanted_attempt prepare precommit commit")
Order = namedtuple("Order", "destination to expires_ms kind asset amount data")
Transaction = namedtuple("Transaction", "ledger account nonce key deadline_ms orders signature")
Body = namedtuple("Body", "sender to expires_ms kind of asset amount data")
Outline = namedtuple("Outline", "parent height time_ms cut seed greetings ids transaction_bytes size fields")
Outcome = namedtuple("Outcome", "account nonce id verdict detail")
Applied = namedtuple("Applied", "source start end certified head refusals replies burned answers", defaults=[{}])
Settled = namedtuple("Settled", "destination start end head reason")
Passed = namedtuple("Passed", "source start end")
Adopted = namedtuple("Adopted", "source era head")
LaneState = namedtuple("LaneState", "source state")
Listed = namedtuple("Listed", "destination start end")
EraKnown = namedtuple("EraKnown", "source era answers_end")
Vouched = namedtuple("Vouched", "after")
HandedOver = namedtuple("HandedOver", "epoch committee")
Convicted = namedtuple("Convicted", "source evidence")
Frozen = namedtuple("Frozen", "source")
Acknowledged = namedtuple("Acknowledged", "source certified count")
LimitsChanged = namedtuple("LimitsChanged", "source number kind detail")

TRANSFER, NOTICE, CALL, REFUND = range(4)
REPEATED_REFUSAL = 6
ACCEPTED, DEPLOYED, OPENED, REJECTED = range(4)
SET, PAUSE, RESUME, PAY_OUT_WITHOUT_CLAIM, SET_BUDGET, SET_SHARES, PAY_OUT, DISMISS = range(8)
CLOSE = 16
OVER_CAP, SUSPENDED = 8, 9
SENT, SETTLED, CERTIFIED, FROM_SOURCE = range(4)
MARKER, MAGIC = b"\xffTWRULES\0\2", b"\xffTWPROOF\0\2"
PAGE = 16384  # the most leaves in one adoption


def message_id(source, destination, sequence):
    return f"{source}/{destination}/{sequence}"


def flip(data, at=-1):
    data = bytearray(data)
    data[at] ^= 1
    return bytes(data)


class Reader:
    """One method for each type of the documents. Without `rules` it reads what nodes serve, which says its form."""

    def __init__(self, data, rules=None):
        self.data, self.at, self.rules, self.table, self.newest_part = data, 0, rules, (), 1

    def skip(self, prefix):
        return self.data[self.at : self.at + len(prefix)] == prefix and self.take(len(prefix))

    def under(self, rules, item):
        if rules not in (1, 2):
            raise ValueError(f"unknown rules {rules}")
        outer, self.rules = self.rules, rules
        value, self.rules = item(), outer
        return value

    def marked(self, item):
        return self.under(self.rules or (2 if self.skip(MARKER) else 1), item)

    def any(self, item):
        return self.part(self.u8() if self.rules == 2 else 1, item)

    def part(self, rules, item):
        self.newest_part = max(self.newest_part, rules)
        return self.under(rules, item)

    def file(self, content, item):
        value = self.under(rules := 2 if self.skip(MAGIC + bytes([content])) else 1, item)
        if rules != self.newest_part:
            raise ValueError("a new file of old parts")
        return value

    def raw(self, item):
        start, _ = self.at, item()
        return self.data[start : self.at]

    def rest(self):
        return self.take(len(self.data) - self.at)

    def take(self, count):
        start, self.at = self.at, self.at + count
        if self.at > len(self.data):
            raise ValueError("bytes are missing")
        return self.data[start : self.at]

    def number(self, width):
        return int.from_bytes(self.take(width), "big")

    def u8(self):
        return self.number(1)

    def u16(self):
        return self.number(2)

    def u64(self):
        return self.number(8)

    def value(self):
        """An asset and an amount."""
        return self.number(4), self.number(16)

    def address(self):
        """The account's number if the address spells one, and otherwise its bytes."""
        data = bytes(self.take(self.u8()))
        if len(data) > 64:
            raise ValueError("an address is too long")
        return int(data) if data.isdigit() and b"%d" % int(data) == data else data

    def hash(self):
        return self.take(32)

    def blob(self):
        return self.take(self.number(4))

    def many(self, item):
        return tuple(item() for _ in range(self.number(4)))

    def choice(self, *alternatives):
        tag = self.u8()
        if tag >= len(alternatives):
            raise ValueError(f"unknown tag {tag}")
        return alternatives[tag]()

    def maybe(self, item):
        return self.choice(lambda: None, item)

    def head(self):
        return Head(self.u64(), self.hash())

    def approvals(self, width=64):
        return self.many(lambda: (self.u16(), self.take(width)))

    def lanes(self):
        return self.many(self.head), self.many(self.head), self.many(self.u64)

    def signatures(self):
        """The revision's number before them decides nothing (rule 5.12)."""
        self.number(4)
        return self.approvals()

    def header_with_lists(self):
        fields = (self.hash(), self.u16(), self.u64(), self.hash(), self.u64(), self.hash(), self.head(), self.u64())
        fields += (self.u64(), self.hash(), self.maybe(self.hash), *self.lanes(), self.many(self.u64), self.flag())
        return Header(*fields)

    def flag(self):
        return self.choice(lambda: 0, lambda: 1)

    def whole_header(self):
        header, history = self.header_with_lists(), self.hash()
        heads = self.many(lambda: LogHead(self.u8(), self.u64(), self.hash()))
        if heads[-1:] == (LogHead(),) or len(heads) > len(header.settled):
            raise ValueError("a header's logs are padded")
        heads += (LogHead(),) * (len(header.settled) - len(heads))
        return header._replace(history=history, logs=rows.logs_root(header.settled, heads), log_heads=heads)

    def header_with_roots(self):
        c, parent, entries = self.checkpoint_with_root(), self.hash(), self.head()
        logs, history, cut = self.hash(), self.hash(), self.flag()
        start = *c[:3], parent, c.time_ms, c.block, entries, c.era, c.epoch, c.committee, c.next
        return Header(*start, c.outbound, c.applied, c.adopted, c.adopted, cut, rows=c.rows, history=history, logs=logs)

    def checkpoint_with_lists(self):
        fields = (self.hash(), self.u16(), self.u64(), self.u64(), self.hash(), self.u64(), self.u64(), self.hash())
        return Checkpoint(*fields, *self.lanes(), self.maybe(self.hash))

    def checkpoint_with_root(self):
        rules, network, source, (era, height) = (
            self.u16(),
            self.hash(),
            self.u16(),
            divmod(self.u64(), NUMBERS_IN_AN_ERA),
        )
        time_ms, epoch, committee, following, block = self.u64(), self.u64(), self.hash(), self.hash(), self.hash()
        trail, count, root = self.head(), self.u16(), self.hash()
        if rules != 2 or era >= 1 << 23 or not source < count <= 1024:
            raise ValueError("a checkpoint is out of its bounds")
        lanes = rows.only(count, source, trail), (None,) * count, (None,) * count
        following = following if any(following) else None
        return Checkpoint(network, source, height, time_ms, block, era, epoch, committee, *lanes, following, root)

    def in_its_form(self, old, new, whole):
        """A header or a checkpoint. After its marker a node gives all the rows, or the roots and at most one row."""
        if self.rules or not self.skip(MARKER):
            return new() if self.rules == 2 else old()
        if self.flag():
            return (signed := whole())._replace(rows=rows.root(signed))
        return self.perhaps_opened(new())

    def opened(self, value):
        """A header or a checkpoint, or what begins with one, and under rules 2 the row that follows."""
        if not isinstance(value, (Header, Checkpoint)):
            return type(value)(self.opened(value[0]), *value[1:])
        if not value.rows:
            return value
        return rows.opened(value, self.u16(), self.head(), self.head(), self.u64(), self.many(self.hash))

    def perhaps_opened(self, value):
        return self.opened(value) if self.flag() else value

    def header(self):
        header = self.in_its_form(self.header_with_lists, self.header_with_roots, self.whole_header)
        return header._replace(digest=header_digest(header))

    def finality(self):
        header = self.header()
        return Finality(header, self.signatures() if header.rows else self.approvals())

    def checkpoint(self):
        return self.in_its_form(self.checkpoint_with_lists, self.checkpoint_with_root, self.checkpoint_with_lists)

    def vote(self):
        checkpoint, seat = self.checkpoint(), self.u16()
        batch = checkpoint.rows and self.batch()
        group = lambda: (Group(batch or self.batch_path(), ((seat, self.take(64)),)),)
        return Vote(checkpoint, seat, self.choice(lambda: self.take(192), group), batch)

    def batch_path(self):
        return self.many(lambda: (self.flag(), self.hash()))

    def batch(self):
        return Batch(self.u16(), self.u16(), self.many(self.hash))

    def certificate(self):
        checkpoint = self.checkpoint()
        if not checkpoint.rows:
            groups = lambda: self.many(lambda: Group(self.batch_path(), self.approvals()))
            return Certificate(checkpoint, self.blob(), self.choice(lambda: self.take(96), groups))
        aggregate = lambda: dict(signature=self.take(96), bitmap=self.blob(), batch=self.batch())
        groups = lambda: dict(bitmap=None, signature=self.many(lambda: Group(self.batch(), self.approvals())))
        return Certificate(checkpoint, **self.choice(aggregate, groups))

    def tabled(self):
        """A delivery or an acknowledgement whose signatures are in its block's table."""
        group = lambda: Group(self.batch(), self.picked())
        certificate = lambda: self.opened(Certificate(self.checkpoint(), None, self.many(group)))
        return self.choice(lambda: Delivery(certificate(), self.excerpt()), certificate)

    def picked(self):
        """The signatures that a group takes from its block's table."""
        entry, picks = self.u16(), self.blob()
        votes, bits = self.table[entry] if entry < len(self.table) else None, int.from_bytes(picks, "little")
        if votes is None or len(picks) != (len(votes) + 7) // 8 or bits >> len(votes):
            raise ValueError("votes that are in no table")
        return tuple(vote for at, vote in enumerate(votes) if bits >> at & 1)

    def acknowledgement(self):
        return self.opened(self.certificate())

    def path(self):
        return self.many(self.hash), self.many(self.hash)

    def excerpt(self):
        return Excerpt(self.u16(), self.u16(), self.u64(), self.blob(), *self.path())

    def delivery(self):
        return self.marked(lambda: Delivery(self.acknowledgement(), self.excerpt()))

    def message_proof(self):
        return self.chain(), *self.any(self.delivery)

    def outcome_proof(self):
        receipt = lambda: self.any(self.receipt)
        sent = lambda: (None, self.any(lambda: self.opened(self.finality())), self.excerpt())
        settled = lambda: (*self.message_proof(), receipt(), self.maybe(lambda: (self.excerpt(), receipt())))

        def proof():
            if self.rules == 1 and self.u8() != 3:
                raise ValueError("not a proof of version 3")
            admission, start = self.admission_alone() if self.rules == 2 else (), self.at
            parts = self.choice(sent, settled, self.message_proof, self.source_receipt)
            if self.rules == 1 and self.at < len(self.data):
                admission = self.changes()
            return Proof(self.data[start], admission, *parts)

        return self.file(6, proof)

    def source_receipt(self):
        start = self.chain(), self.any(self.acknowledgement), self.excerpt()
        untagged = lambda: (self.finality(), self.u64(), b"\x08" + self.raw(self.settled), self.path())
        return *start, self.any(self.receipt) if self.rules == 2 else untagged(), None, self.path()

    def text(self):
        return self.blob().decode()

    def member(self):
        return Member(self.take(48), self.hash(), self.take(96), self.hash())

    def register(self, standing=b""):
        def entry():
            start = self.text(), self.u8(), self.many(self.hash), self.many(self.hash), self.u16()
            limits = tuple(map(self.number, (8, 4) if self.rules == 1 else (8, 4, 4, 4, 4, 1)))
            if start[1] > self.rules or self.take(len(standing)) != standing:
                raise ValueError("an unknown kind of ledger, or a standing that nobody changed")
            return Entry(*start, limits)

        return Register(self.many(entry), self.many(lambda: Asset(self.text(), self.u16(), self.u8())))

    def committee(self):
        if self.rules == 1:
            return Committee(1, self.many(self.member), self.register())
        return Committee(self.u16(), self.many(self.member), self.register(ACTIVE))

    def signers(self):
        if self.rules == 1:
            return self.committee()
        head = self.take(102)
        return Committee(int.from_bytes(head[:2]), self.many(self.member), stated_head=head)

    def successor(self):
        if self.rules == 1:
            return self.committee()
        step = Step(self.take(102), self.many(lambda: self.choice(self.u16, self.member)), self.register())
        self.no_revisions()
        return step

    def no_revisions(self):
        if self.rules == 2 and self.number(4):
            raise ValueError("a revision or a standing that nobody signed")

    def addresses(self):
        """The bytes that say where members and replicas listen."""
        return self.raw(lambda: (self.many(lambda: (self.u16(), self.blob())), self.many(lambda: self.many(self.blob))))

    def genesis(self):
        """The network's id, its founders, its register and the least size of a committee."""
        network = self.hash()
        self.rules = self.data[self.at + 1] or 1
        committee, _ = self.committee(), self.addresses()
        register, least, _ = self.register() if self.rules == 1 else committee.register, self.u16(), self.take(16)
        return network, committee, register, least

    def committee_change(self):
        proposal = self.marked(lambda: (self.u64(), self.hash(), self.successor(), self.addresses()))
        return Change(
            *proposal, self.number(4) if isinstance(proposal[2], Committee) else 0, self.blob(), self.take(96)
        )

    def changes(self):
        return self.many(lambda: self.any(self.committee_change) if self.rules else self.committee_change())

    def handover(self):
        return self.marked(lambda: Handover(self.any(self.certificate), self.successor()))

    def recovery(self):
        """`signed` is what its digest covers after the network."""
        start, term = self.at, (self.u16(), self.u64(), self.u64())
        if self.rules == 1:
            committee, addresses, approvals = self.committee(), self.addresses(), self.approvals()
            named = committee.digest + addresses
        else:
            named, approvals = self.take(102 + 32 + 32), self.signatures()
            committee, addresses = self.committee(), self.addresses()
        return Recovery(*term, committee, addresses, approvals, self.data[start : start + 18] + named)

    def recovery_proof(self):
        return RecoveryProof(self.marked(self.recovery), self.finality())

    def chain(self):
        admission, _ = self.changes(), self.no_revisions()
        recovery = self.maybe(lambda: self.any(self.recovery_proof))
        return Chain(recovery, self.many(lambda: self.any(self.handover)), admission)

    def admission_alone(self):
        if any((chain := self.chain())[:2]):
            raise ValueError("a needless recovery or handover")
        return chain.admission

    def rotation_reply(self):
        """An undecided member's report. Any other reply gives None."""
        status = lambda: (self.hash(), self.u64(), self.maybe(lambda: (self.take(4), self.blob(), self.take(96))))
        ballot = lambda: self.maybe(lambda: (self.number(4), self.hash(), self.take(96)))
        ballots = lambda: (ballot(), ballot(), ballot())
        report = lambda: Report(self.u64(), self.hash(), self.many(status), self.number(4), *ballots())
        reply = self.choice(self.u64, report, self.committee_change)
        return reply if isinstance(reply, Report) else None

    def evidence(self):
        conflict = self.under(2, self.conflict)
        rules = max(2 if isinstance(it, Halt) else rows.rules_of(it[0]) for it in conflict[:2])
        return Evidence(*conflict, self.under(rules, lambda: self.maybe(lambda: self.any(self.signers))))

    def offline_evidence(self):
        """The evidence, as yet without a committee, and the chain that leads to one."""
        return self.file(3, lambda: (Evidence(*self.conflict(), None), self.chain(), self.no_revisions()))[:2]

    def attestation(self):
        is_new, kind = divmod(self.u8(), 4)
        if is_new >= self.rules or (is_new, kind) == (0, 3):
            raise ValueError("an unknown kind of attestation")
        if kind == 3:
            return Halt(self.hash(), self.u16(), self.u64(), self.u64(), self.u64(), self.approvals())
        signed = self.part(1 + is_new, (self.vote, self.certificate, self.finality)[kind])
        return self.perhaps_opened(signed) if is_new else signed

    def conflict(self):
        first, second = self.attestation(), self.attestation()

        def diverge():
            return "diverge", (self.u16(), self.u64(), [(self.hash(), self.many(self.hash)) for _ in range(2)])

        clash = self.choice(
            lambda: ("height", None),
            lambda: ("past", None),
            lambda: ("shrank", self.u16()),
            diverge,
            lambda: ("time", None),
            lambda: ("epochs", None),
            lambda: ("applied", self.u16()),
        )
        return first, second, *clash

    def submission(self):
        if self.skip(b"\xff\0\2"):
            return read("payload", self.blob(), 2)
        if self.skip(b"\xfb"):
            return self.under(2, self.tabled)
        if self.skip(b"\xfe"):  # A recovery: its order, its signatures and its detail.
            return self.take(184), self.signatures(), self.blob()
        return self.under(1, self.payload)

    def identified_submission(self):
        """A submission and its id, which covers the signatures that it takes from a table."""
        start, item = self.at, self.submission()
        if isinstance(item, Delivery):
            return item, delivery_id(*item)
        data = self.data[start : self.at]
        if data[0] == 0xFB:
            (peer,) = rows.leaves(item.checkpoint)
            data = enveloped(item.checkpoint, b"\1" + acknowledgement_bytes(item, peer))
        return item, tagged("submission", data)

    def payload(self):
        """No check reads an order, a confirmation or a closed lane's page, and rules 2 give their length."""
        deadline, proof = lambda: self.skip(b"\xfe") and self.u64(), lambda: self.skip(b"\xfd") and self.blob()
        limit_order = lambda: (self.u16(), self.u16(), self.u64(), deadline(), self.limit_change(), proof(), self.approvals())
        return self.choice(
            self.delivery,
            self.acknowledgement,
            self.handover,
            self.evidence,
            self.committee_change,
            lambda: (self.recovery(), self.maybe(lambda: (self.finality(), self.approvals()))),
            self.adoption,
            self.finality,
            limit_order if self.rules == 1 else self.rest,
            self.recovery_proof,
            self.confirmation if self.rules == 1 else self.rest,
            self.rest,  # An earlier release's reconciliation.
            *([self.rest] if self.rules == 2 else []),
        )

    def adoption(self):
        destination, proof = self.u16(), self.recovery_proof()
        if self.rules == 2:
            proof = proof._replace(finality=self.perhaps_opened(proof.finality))
        return Adoption(destination, proof, self.resumption(), self.approvals())

    def confirmation(self):
        return self.u16(), self.u16(), self.finality(), self.head(), self.many(self.hash)

    def resumption(self):
        """The size at which the lane resumes, and the numbers whose leaves this page lists."""
        head, _, _, first = self.head(), self.many(self.hash), self.u64(), self.u64()
        leaves, _ = self.many(self.hash), self.path()
        return head.size, range(first, first + len(leaves))

    def limit_change(self):
        """Its kind, and its details. Those of a pay-out are its claim, asset, account and amount."""
        if self.skip(bytes([CLOSE])):
            return CLOSE, self.u64()
        cap, payment = self.value, lambda: (self.number(4), self.address(), self.number(16))
        budget, share = lambda: (self.u64(), self.u64()), lambda: (self.u64(), self.u16(), self.u64())
        shares, pay_out = lambda: self.many(share), lambda: (self.u64(), *payment())
        backups = lambda: self.maybe(self.u64), self.u64, lambda: (self.u64(), self.confirmation())
        start, detail = self.at, self.choice(cap, tuple, tuple, payment, budget, shares, pay_out, self.span, *backups)
        return self.data[start], detail

    def span(self):
        return self.u64(), self.u64()

    def order(self):
        start = self.u16(), self.address(), self.maybe(self.u64)
        kind = self.u8()
        asset = self.number(4) if kind == TRANSFER else None
        amount = self.number({TRANSFER: 16, NOTICE: 0, CALL: 4}[kind])  # a call's amount is its fuel
        return Order(*start, kind, asset, amount, self.blob())

    def body(self):
        """Any but a reply's. A call's amount is its fuel, and its hops are skipped."""
        self.data = unstamped(self.data)
        if self.u8() != 1:
            raise ValueError("not a body of a known version")
        *start, kind = self.address(), self.address(), self.maybe(self.u64), self.u8()
        of, value = None, self.value() if kind == TRANSFER else (None, None)
        if kind == REFUND:  # a refusal, which has a value only if it is a refund
            of, _, _, value = self.u64(), self.hash(), self.u8(), self.maybe(self.value) or value
        if kind == REPEATED_REFUSAL:  # it names a value, but carries none
            kind, of, _, _, _ = REFUND, self.u64(), self.hash(), self.u8(), self.value()
        if kind == CALL:
            value, _ = (None, self.number(4)), self.u8()
        return Body(*start, kind, of, *value, self.take(len(self.data) - self.at))

    def transaction(self):
        start = self.u16(), self.u64(), self.u64(), self.hash(), self.maybe(self.u64)
        orders = self.choice(lambda: self.many(self.order), self.blob, self.hash, self.u64)
        return Transaction(*start, orders if isinstance(orders, tuple) else (), self.take(64))

    def block(self):
        """Its submissions, and an outline of the whole. Transactions are too many to keep, but for their ids."""
        parent, height, _view, time_ms, flags = self.hash(), self.u64(), self.u64(), self.u64(), self.u8()
        if flags & ~21 != 10:
            raise ValueError("a block without a seed or windows")
        cut, seed = flags & 1, self.hash()
        if flags & 16:
            self.u64()  # The height for which an operator has vouched.
        greetings, fields = self.many(self.u64), self.data[:56] + bytes([flags & 27]) + self.data[57 : self.at]
        self.table = self.many(self.approvals) if flags & 4 else None
        ids, submissions, transaction_bytes = [], [], 0
        for _ in range(self.number(4)):
            if self.flag():
                item, id = self.identified_submission()
                ids.append(b"\1" + id)
                submissions.append(item)
            else:
                data = self.raw(self.transaction)
                ids.append(b"\0" + digest(data))
                transaction_bytes += len(data)
        sizes = transaction_bytes, self.at
        return submissions, Outline(parent, height, time_ms, cut, seed, greetings, ids, *sizes, fields)

    def entry(self):
        if self.skip(bytes([16])):
            return Passed(self.u16(), *self.span())
        if self.skip(bytes([17])):
            return Adopted(self.u16(), self.u64(), self.head())
        if self.skip(bytes([18])):
            return LaneState(self.u16(), self.u8())
        if self.skip(bytes([20])):
            return Listed(self.u16(), *self.span())
        if self.skip(bytes([21])):
            return EraKnown(self.u16(), self.u64(), self.u64())
        if self.skip(bytes([22])):
            return Vouched(self.u64())
        return self.choice(
            self.outcome,
            self.applied,
            lambda: HandedOver(self.u64(), self.hash()),
            lambda: (self.u16(), self.u64()),
            lambda: Convicted(self.u16(), self.hash()),
            lambda: Frozen(self.u16()),
            lambda: Acknowledged(self.u16(), self.u64(), self.u64()),
            lambda: LimitsChanged(self.u16(), self.u64(), *self.limit_change()),
            self.settled,
        )

    def settled(self):
        return Settled(self.u16(), self.u64(), self.u64(), self.head(), self.maybe(self.u8))

    def receipt(self):
        """Its finality proof, index, salt and entry as bytes, and path."""
        finality, index = self.finality(), self.u64()
        salt = self.take(16 if finality.header.rows else 0)
        return finality, index, salt + self.raw(self.entry), self.path()

    def outcome(self):
        start = self.u64(), self.u64(), self.hash(), self.u8()
        if start[3] == ACCEPTED:
            return Outcome(*start, self.many(lambda: (self.u16(), *self.span())))
        return Outcome(*start, self.rejection() if start[3] == REJECTED else self.u64())

    def rejection(self):
        """Its bytes, with its tag."""
        start = self.at
        sizes = 4 + 16, 2, 0, 2 + 4 + 16, 8 + 8, 0, 0, 2
        self.choice(*(lambda size=size: self.take(size) for size in sizes))
        return bytes(self.data[start : self.at])

    def refused(self):
        return self.u64(), self.u8(), self.maybe(self.u64), self.u8()

    def applied(self):
        start = self.u16(), self.u64(), self.u64(), self.u64(), self.head()
        refusals, replies = self.many(self.refused), self.many(lambda: (self.u64(), self.u16(), self.u16(), self.u64()))
        answers = {sequence: answer for sequence, _, answer, _ in refusals if answer is not None}
        refusals = tuple((at, reason, answer if refunded else None) for at, reason, answer, refunded in refusals)
        return Applied(*start, refusals, replies, self.many(lambda: (self.u64(), self.number(4))), answers)


def read(kind, data, rules=None):
    reader = Reader(data, rules)
    value = getattr(reader, kind)()
    if reader.at != len(reader.data):
        raise ValueError(f"bytes trail a {kind}")
    return value


def entry_under(header, data):
    """The entry of a leaf, which under rules 2 begins with a salt."""
    return read("entry", data[16:] if header.rows else data)


def unsalted(reply):
    """The bytes of the entry in a replica's answer."""
    return reply.entry[16:] if reply.finality.startswith(MARKER) else reply.entry


def bodies(excerpt):
    reader = Reader(excerpt.packed)
    while reader.at < len(excerpt.packed):
        yield reader.blob()


def checkpoint_of(proof):
    """A halt stands for itself, since it too names a network, a source, an era and a height."""
    h = proof[0] if not isinstance(proof, Header | Halt) else proof
    if isinstance(h, Checkpoint | Halt):
        return h
    rest = h.outbound, h.applied, h.adopted, h.next, h.rows, h.path
    return Checkpoint(h.network, h.ledger, h.height, h.time_ms, h.digest, h.era, h.epoch, h.committee, *rest)


def optional(data):
    return b"\0" if data is None else b"\1" + data


def lanes_bytes(c):
    outbound, applied = (listed(pack(">Q32s", *head) for head in heads) for heads in (c.outbound, c.applied))
    return outbound + applied + listed(pack(">Q", era) for era in c.adopted)


def checkpoint_bytes(c):
    """What is signed."""
    if not c.rows:
        return pack(">32sHQQ32sQQ32s", *c[:8]) + lanes_bytes(c) + optional(c.next)
    start = pack(">H32sHQQQ", 2, c.network, c.source, rows.signed_height(c), c.time_ms, c.epoch)
    trail = pack(">Q32sH", *c.outbound[c.source], len(c.outbound))
    return start + c.committee + (c.next or bytes(32)) + c.block + trail + c.rows


def checkpoint_digest(c):
    return tagged("checkpoint", checkpoint_bytes(c), 1 + rows.rules_of(c))


def served_checkpoint(c):
    """What a node sends: under rules 2, with all its rows or with none."""
    if not c.rows:
        return checkpoint_bytes(c)
    if all(c.applied):
        return MARKER + b"\1" + checkpoint_bytes(c._replace(rows=None))
    return MARKER + b"\0" + checkpoint_bytes(c) + b"\0"


def served_header(h):
    fixed = pack(">32sHQ32sQ32sQ32sQQ32s", *h[:6], *h.entries, h.era, h.epoch, h.committee)
    lists = fixed + optional(h.next) + lanes_bytes(h) + listed(pack(">Q", end) for end in h.settled) + bytes([h.cut])
    heads = list(h.log_heads or ())
    while heads[-1:] == [LogHead()]:
        heads.pop()
    return MARKER + b"\1" + lists + h.history + listed(pack(">BQ32s", *it) for it in heads) if h.rows else lists


def header_digest(h):
    if not h.rows:
        return tagged("header", served_header(h), 2)
    start = checkpoint_bytes(checkpoint_of(h)._replace(block=h.block))
    return tagged("header", start + h.parent + pack(">Q32s", *h.entries) + h.logs + h.history + bytes([h.cut]), 3)


def path_bytes(path):
    if isinstance(path, Batch):
        return pack(">HH", path.count, path.index) + listed(path.path)
    return listed(pack(">B32s", *step) for step in path)


def signature_bytes(signature):
    if isinstance(signature, bytes):
        return b"\0" + signature
    groups = (path_bytes(path) + listed(pack(">H64s", *vote) for vote in votes) for path, votes in signature)
    return b"\1" + listed(groups)


def certificate_bytes(certificate):
    checkpoint, bitmap, signature, batch = certificate
    if not checkpoint.rows:
        return checkpoint_bytes(checkpoint) + blob(bitmap) + signature_bytes(signature)
    end = blob(bitmap) + path_bytes(batch) if batch else b""
    return checkpoint_bytes(checkpoint) + signature_bytes(signature) + end


def enveloped(checkpoint, payload):
    """A submission in the form of its checkpoint."""
    return b"\xff\0\2" + blob(payload) if checkpoint.rows else payload


def acknowledgement_bytes(certificate, peer):
    return certificate_bytes(certificate) + rows.opening_bytes(certificate.checkpoint, peer)


def delivery_submission(certificate, e):
    excerpt = pack(">HHQ", *e[:3]) + blob(e.packed) + listed(e.left) + listed(e.right)
    return enveloped(certificate.checkpoint, b"\0" + acknowledgement_bytes(certificate, e.destination) + excerpt)


def delivery_id(certificate, e):
    span = pack(">HHQQ", *e[:3], e.first + sum(1 for _ in bodies(e))) + listed(e.left) + listed(e.right)
    return tagged("delivery", acknowledgement_bytes(certificate, e.destination) + span)


def same_height_submission(first, second, committee):
    attestation = lambda it: (b"\5%b\0" if it.checkpoint.rows else b"\1%b") % certificate_bytes(it)
    evidence = attestation(first) + attestation(second) + b"\0" + optional(signers_bytes(committee))
    return enveloped(first.checkpoint, b"\3" + evidence)


def address_bytes(address):
    data = b"%d" % address if isinstance(address, int) else address
    return bytes([len(data)]) + data


def value_bytes(asset, amount):
    return pack(">I", asset) + amount.to_bytes(16)


def unstamped(data):
    """A body of version 2 in the layout of version 1, which has no era and no salt. Other bytes stay as they are."""
    if not data or data[0] != 2 or len(data) < 37:
        return data
    data = bytes(data)
    end = len(data) - data[34] - data[35]
    content, sender, to = data[36:end], data[end : end + data[34]], data[end + data[34] :]
    if content[:1] == b"\7":  # a disclaimer
        content = b"\3" + content[1:] + bytes(32) + bytes([12, 0])
    return b"\1" + data[34:35] + sender + data[35:36] + to + (data[25:34] if data[25] else b"\0") + content


def refuses(data, sender, sequence, reason, refused):
    """Whether `data` is the refusal of `refused`, which is an order or a body. It may name any root."""
    data = unstamped(data)
    start = b"\1" + address_bytes(refused.to) + address_bytes(sender) + pack(">BBQ", 0, REFUND, sequence)
    value = optional(value_bytes(refused.asset, refused.amount) if refused.kind == TRANSFER else None)
    return bool(data) and data.startswith(start) and data[len(start) + 32 :] == bytes([reason]) + value


def balances_of(reply):
    return [int.from_bytes(reply.balances[at : at + 16]) for at in range(0, len(reply.balances), 16)]


def addressed(order):
    expiry = optional(None if order.expires_ms is None else pack(">Q", order.expires_ms))
    return address_bytes(order.to) + expiry + bytes([order.kind])


def numbers(order):
    if order.kind == TRANSFER:
        return value_bytes(order.asset, order.amount)
    return pack(">I", order.amount) if order.kind == CALL else b""


def order_bytes(order):
    return pack(">H", order.destination) + addressed(order) + numbers(order) + blob(order.data)


def body_bytes(sender, order):
    hops = b"\4" if order.kind == CALL else b""
    return b"\1" + address_bytes(sender) + addressed(order) + numbers(order) + hops + order.data


def signed_transaction(network, start, key, action, deadline_ms=None):
    """`start` is the bytes of the ledger, the account and the nonce."""
    deadline = None if deadline_ms is None else pack(">Q", deadline_ms)
    unsigned = start + bytes(key.verify_key) + optional(deadline) + action
    return unsigned + key.sign(b"\0" + tagged("transaction", network + unsigned, 2)).signature
