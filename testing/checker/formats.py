"""The bytes of docs/reference/protocol.md and docs/reference/ledger.md. Reads and writes them, and believes none."""

from collections import namedtuple
from hashlib import sha256
from struct import pack

Head = namedtuple("Head", "size root")
Header = namedtuple(
    "Header",
    "network ledger height parent time_ms block entries era epoch committee next outbound applied adopted settled"
    " cut digest",
)
Finality = namedtuple("Finality", "header approvals")
Checkpoint = namedtuple(
    "Checkpoint", "network source height time_ms block era epoch committee outbound applied adopted next"
)
Vote = namedtuple("Vote", "checkpoint seat signature")
# The signature of a vote or a certificate is the bytes of a BLS point, or else a tuple of groups.
Group = namedtuple("Group", "path signatures")
Certificate = namedtuple("Certificate", "checkpoint bitmap signature")
Excerpt = namedtuple("Excerpt", "source destination first packed left right")
Delivery = namedtuple("Delivery", "certificate excerpt")
Member = namedtuple("Member", "key batch_key possession identity")
Handover = namedtuple("Handover", "certificate next")
Recovery = namedtuple("Recovery", "source era epoch committee addresses approvals")
RecoveryProof = namedtuple("RecoveryProof", "order finality")
Chain = namedtuple("Chain", "recovery handovers")
Adoption = namedtuple("Adoption", "destination proof resumption approvals")
Evidence = namedtuple("Evidence", "first second clash details committee")
Report = namedtuple("Report", "epoch committee proposals wanted_attempt prepare precommit commit")
Order = namedtuple("Order", "destination to expires_ms kind asset amount data")
Transaction = namedtuple("Transaction", "ledger account nonce key deadline_ms orders signature")
Body = namedtuple("Body", "sender to expires_ms kind of asset amount data")
Outline = namedtuple("Outline", "parent height time_ms cut greetings ids transaction_bytes size fields")
Outcome = namedtuple("Outcome", "account nonce id verdict detail")
Applied = namedtuple("Applied", "source start end certified head refusals replies burned answers", defaults=[{}])
Settled = namedtuple("Settled", "destination start end head reason")
Convicted = namedtuple("Convicted", "source evidence")
Frozen = namedtuple("Frozen", "source")
Acknowledged = namedtuple("Acknowledged", "source certified count")
LimitsChanged = namedtuple("LimitsChanged", "source number kind detail")

TRANSFER, NOTICE, CALL, REFUND = range(4)
REPEATED_REFUSAL = 6
ACCEPTED, DEPLOYED, OPENED, REJECTED = range(4)
SET, PAUSE, RESUME, PAY_OUT_WITHOUT_CLAIM, SET_BUDGET, SET_SHARES, PAY_OUT, DISMISS = range(8)
OVER_CAP, SUSPENDED = 8, 9
PAGE = 16384  # the most leaves in one adoption


def digest(data):
    return sha256(data).digest()


def flip(data, at=-1):
    data = bytearray(data)
    data[at] ^= 1
    return bytes(data)


def tagged(name, data, version="/1"):
    version = "/2" if name in ("header", "checkpoint") else version
    tag = f"tidewater/{name}{version}".encode()
    return digest(bytes([len(tag)]) + tag + data)


class Reader:
    """One method for each type of the documents."""

    def __init__(self, data):
        self.data, self.at = data, 0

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

    def finality(self):
        start = self.at
        fields = (self.hash(), self.u16(), self.u64(), self.hash(), self.u64(), self.hash(), self.head(), self.u64())
        fields += (self.u64(), self.hash(), self.maybe(self.hash), *self.lanes(), self.many(self.u64), self.u8())
        return Finality(Header(*fields, tagged("header", self.data[start : self.at])), self.approvals())

    def checkpoint(self):
        fields = (self.hash(), self.u16(), self.u64(), self.u64(), self.hash(), self.u64(), self.u64(), self.hash())
        return Checkpoint(*fields, *self.lanes(), self.maybe(self.hash))

    def vote(self):
        checkpoint, seat = self.checkpoint(), self.u16()
        batch = lambda: (Group(self.batch_path(), ((seat, self.take(64)),)),)
        return Vote(checkpoint, seat, self.choice(lambda: self.take(192), batch))

    def batch_path(self):
        return self.many(lambda: (self.u8(), self.hash()))

    def certificate(self):
        groups = lambda: self.many(lambda: Group(self.batch_path(), self.approvals()))
        return Certificate(self.checkpoint(), self.blob(), self.choice(lambda: self.take(96), groups))

    def path(self):
        return self.many(self.hash), self.many(self.hash)

    def excerpt(self):
        return Excerpt(self.u16(), self.u16(), self.u64(), self.blob(), *self.path())

    def delivery(self):
        return Delivery(self.certificate(), self.excerpt())

    def message_proof(self):
        return self.chain(), self.delivery()

    def outcome_proof(self):
        """A settled message's proof, its receipt and its refund."""
        if self.take(2) != b"\3\1":
            raise ValueError("not a settled message's proof of version 3")
        refund = lambda: (self.excerpt(), self.receipt())
        return self.message_proof(), self.receipt(), self.maybe(refund)

    def certified_proof(self):
        if self.take(2) != b"\3\2":
            raise ValueError("not a certified message's proof of version 3")
        return self.message_proof()

    def committee(self):
        """The members. No play has a join, so a committee that adds to the register is an error."""
        members = self.many(lambda: Member(self.take(48), self.hash(), self.take(96), self.hash()))
        self.empty_lists(2, "a ledger or an asset that nobody added")
        return members

    def empty_lists(self, count, complaint):
        if any(self.take(4 * count)):
            raise ValueError(complaint)

    def addresses(self):
        """Each member's number, and where it listens."""
        validators = self.many(lambda: (self.u16(), self.blob()))
        self.empty_lists(1, "the addresses of a ledger that nobody added")
        return validators

    def committee_change(self):
        proposal = self.u64(), self.hash(), self.committee(), self.addresses()
        return proposal, self.take(4), self.blob(), self.take(96)

    def handover(self):
        return Handover(self.certificate(), self.committee())

    def recovery(self):
        return Recovery(self.u16(), self.u64(), self.u64(), self.committee(), self.addresses(), self.approvals())

    def recovery_proof(self):
        return RecoveryProof(self.recovery(), self.finality())

    def chain(self):
        self.empty_lists(1, "an admission for a ledger of genesis")
        return Chain(self.maybe(self.recovery_proof), self.many(self.handover))

    def rotation_reply(self):
        """An undecided member's report. Any other reply gives None."""
        status = lambda: (self.hash(), self.u64(), self.maybe(lambda: (self.take(4), self.blob(), self.take(96))))
        ballot = lambda: self.maybe(lambda: (self.number(4), self.hash(), self.take(96)))
        ballots = lambda: (ballot(), ballot(), ballot())
        report = lambda: Report(self.u64(), self.hash(), self.many(status), self.number(4), *ballots())
        reply = self.choice(self.u64, report, self.committee_change)
        return reply if isinstance(reply, Report) else None

    def evidence(self):
        return Evidence(*self.conflict(), self.maybe(self.committee))

    def offline_evidence(self):
        """The evidence, as yet without a committee, and the chain that leads to one."""
        return Evidence(*self.conflict(), None), self.chain()

    def conflict(self):
        first, second = (self.choice(self.vote, self.certificate, self.finality) for _ in range(2))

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
        return self.choice(
            self.delivery,
            self.certificate,
            self.handover,
            self.evidence,
            self.committee_change,
            lambda: (self.recovery(), self.maybe(lambda: (self.finality(), self.approvals()))),
            lambda: Adoption(self.u16(), self.recovery_proof(), self.resumption(), self.approvals()),
            self.finality,
            lambda: (self.u16(), self.u16(), self.u64(), self.limit_change(), self.approvals()),
            self.recovery_proof,
            self.confirmation,
            self.reconciliation,
        )

    def reconciliation(self):
        """A restored ledger's order, and the number and the two lists of one of its pages."""
        order = self.u16(), self.u16(), [self.u64() for _ in range(5)], self.u8(), self.many(self.hash)
        approvals, index, refusals = self.approvals(), self.number(4), self.many(lambda: (self.u64(), self.u8()))
        send = lambda: (self.u64(), self.hash(), self.address(), self.maybe(self.value), self.maybe(self.u8))
        return order, approvals, index, refusals, self.many(send)

    def confirmation(self):
        return self.u16(), self.u16(), self.finality(), self.head(), self.many(self.hash)

    def resumption(self):
        """The size at which the lane resumes, and the numbers whose leaves this page lists."""
        head, _, _, first = self.head(), self.many(self.hash), self.u64(), self.u64()
        leaves, _ = self.many(self.hash), self.path()
        return head.size, range(first, first + len(leaves))

    def limit_change(self):
        """Its kind, and its details. Those of a pay-out are its claim, asset, account and amount."""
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
        parent, height, _view, time_ms, cut = self.hash(), self.u64(), self.u64(), self.u64(), self.u8()
        if cut & ~1 != 2:
            raise ValueError("a block without a seed")
        cut, _seed = cut & 1, self.hash()
        greetings, fields = self.many(self.u64), self.data[: self.at]
        ids, submissions, transaction_bytes = [], [], 0
        for _ in range(self.number(4)):
            start, item = self.at, self.choice(self.transaction, self.submission)
            data = self.data[start + 1 : self.at]
            if isinstance(item, Transaction):
                ids.append(b"\0" + digest(data))
                transaction_bytes += len(data)
            else:
                ids.append(b"\1" + (delivery_id(*item) if isinstance(item, Delivery) else tagged("submission", data)))
                submissions.append(item)
        return submissions, Outline(parent, height, time_ms, cut, greetings, ids, transaction_bytes, self.at, fields)

    def entry(self):
        return self.choice(
            self.outcome,
            self.applied,
            lambda: (self.u64(), self.hash()),
            lambda: (self.u16(), self.u64()),
            lambda: Convicted(self.u16(), self.hash()),
            lambda: Frozen(self.u16()),
            lambda: Acknowledged(self.u16(), self.u64(), self.u64()),
            lambda: LimitsChanged(self.u16(), self.u64(), *self.limit_change()),
            lambda: Settled(self.u16(), self.u64(), self.u64(), self.head(), self.maybe(self.u8)),
        )

    def receipt(self):
        """Its finality proof, index, entry as bytes, and path."""
        finality, index, start = self.finality(), self.u64(), self.at
        self.entry()
        return finality, index, self.data[start : self.at], self.path()

    def outcome(self):
        start = self.u64(), self.u64(), self.hash(), self.u8()
        if start[3] == ACCEPTED:
            return Outcome(*start, self.many(lambda: (self.u16(), *self.span())))
        return Outcome(*start, self.rejection() if start[3] == REJECTED else self.u64())

    def rejection(self):
        """Its bytes, with its tag."""
        start = self.at
        sizes = 4 + 16, 2, 0, 2 + 4 + 16, 8 + 8, 0, 0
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


def read(kind, data):
    reader = Reader(data)
    value = getattr(reader, kind)()
    if reader.at != len(reader.data):
        raise ValueError(f"bytes trail a {kind}")
    return value


def bodies(excerpt):
    reader = Reader(excerpt.packed)
    while reader.at < len(excerpt.packed):
        yield reader.blob()


def checkpoint_of(proof):
    h = proof[0] if not isinstance(proof, Header) else proof
    if isinstance(h, Checkpoint):
        return h
    lanes = h.outbound, h.applied, h.adopted
    return Checkpoint(h.network, h.ledger, h.height, h.time_ms, h.digest, h.era, h.epoch, h.committee, *lanes, h.next)


def blob(data):
    return pack(">I", len(data)) + data


def listed(items):
    items = list(items)
    return pack(">I", len(items)) + b"".join(items)


def optional(data):
    return b"\0" if data is None else b"\1" + data


def lanes_bytes(c):
    outbound, applied = (listed(pack(">Q32s", *head) for head in heads) for heads in (c.outbound, c.applied))
    return outbound + applied + listed(pack(">Q", era) for era in c.adopted)


def checkpoint_bytes(c):
    return pack(">32sHQQ32sQQ32s", *c[:8]) + lanes_bytes(c) + optional(c.next)


def header_bytes(h):
    fixed = pack(">32sHQ32sQ32sQ32sQQ32s", *h[:6], *h.entries, h.era, h.epoch, h.committee)
    return fixed + optional(h.next) + lanes_bytes(h) + listed(pack(">Q", end) for end in h.settled) + bytes([h.cut])


def signature_bytes(signature):
    if isinstance(signature, bytes):
        return b"\0" + signature
    return b"\1" + listed(
        listed(pack(">B32s", *step) for step in path) + listed(pack(">H64s", *vote) for vote in votes)
        for path, votes in signature
    )


def certificate_bytes(certificate):
    return checkpoint_bytes(certificate.checkpoint) + blob(certificate.bitmap) + signature_bytes(certificate.signature)


def delivery_submission(certificate, e):
    excerpt = pack(">HHQ", *e[:3]) + blob(e.packed) + listed(e.left) + listed(e.right)
    return b"\0" + certificate_bytes(certificate) + excerpt


def delivery_id(certificate, e):
    span = pack(">HHQQ", *e[:3], e.first + sum(1 for _ in bodies(e)))
    return tagged("delivery", certificate_bytes(certificate) + span + listed(e.left) + listed(e.right))


def committee_bytes(committee):
    return listed(m.key + m.batch_key + m.possession + m.identity for m in committee) + listed([]) + listed([])


def addresses_bytes(addresses):
    return listed(pack(">H", number) + blob(endpoint) for number, endpoint in addresses) + listed([])


def same_height_submission(first, second, committee):
    certificates = b"\1" + certificate_bytes(first) + b"\1" + certificate_bytes(second)
    return b"\3" + certificates + b"\0" + optional(committee_bytes(committee))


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
