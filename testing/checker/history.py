"""A record, decoded and sorted by subject. Nothing here is verified: that is for the checks."""

from bisect import bisect_right
from collections import defaultdict, namedtuple
from contextlib import suppress

from . import genesis, record
from .api import METHODS, full_name, pb
from .committees import switched
from .formats import (
    ACCEPTED,
    Applied,
    Chain,
    Delivery,
    Outcome,
    bodies,
    digest,
    entry_under,
    read,
)  # fmt: skip
from .rows import signed_height
from .verification import terms_of

Block = namedtuple("Block", "finality leaves entries submissions outline")
Answer = namedtuple("Answer", "time node ledger request reply")
Arrival = namedtuple("Arrival", "entry block delivery")
Message = namedtuple("Message", "source sender sequence order")


class History:
    def __init__(self, folder):
        self.notes, self.answers = defaultdict(list), defaultdict(list)
        self.chains, self.sent, self.announced, self.votes = defaultdict(list), {}, [], []
        self.first_sent = {}
        for time, kind, *fields in record.events(folder):
            if handler := getattr(self, f"on_{kind}", None):
                handler(time, *fields)
            else:
                self.notes[kind].append((time, *fields))
        self.announced.sort(key=lambda announcement: announcement[0])
        self.genesis = genesis.load(folder / "record/network.toml")
        self.ledgers = range(len(self.genesis.ledgers))
        self.lanes = [(source, to) for source in self.ledgers for to in self.ledgers if source != to]
        self.scenes = {scene: time for time, scene, _ in self.notes["scene"]}
        _, self.timed, self.rate = self.notes["began"][0]
        self.stolen = {key for _, keys in self.notes["stolen"] for key in keys}
        self.forged = {read("checkpoint", data) for _, data in self.notes["forged"]}
        self.impostors = {name for _, names in self.notes["impostors"] for name in names}
        self.accounts = {(ledger, account) for _, ledger, accounts, _ in self.notes["moved in"] for account in accounts}
        self.contracts = {ledger: contract for _, ledger, _, contract in self.notes["moved in"]}
        self.index()

    def on_block(self, _time, node, data):
        reply = pb.FinalBlock.FromString(data)
        finality, leaves = read("finality", reply.finality), [digest(b"\0" + data) for data in reply.entries]
        entries = [entry_under(finality.header, data) for data in reply.entries]
        block = Block(finality, leaves, entries, *read("block", reply.block))
        self.chains[ledger_of(node)].append(block)

    def on_announced(self, time, node, finality):
        self.announced.append((time, node, read("finality", finality)))

    def on_votes(self, _time, node, votes):
        self.votes += [(node, vote) for vote in votes]

    def on_sent(self, time, _node, method, request):
        for data in pb.Transactions.FromString(request).transactions if method == "SubmitTransactions" else ():
            self.sent[digest(data)] = data
            self.first_sent.setdefault(digest(data), time)

    def on_heard(self, time, node, method, request, reply):
        _, asked, answered = METHODS[full_name("ledger", method)]
        answer = Answer(time, node, ledger_of(node), asked.FromString(request), answered.FromString(reply))
        self.answers[method].append(answer)

    def index(self):
        """Finds, for each lane, its runs of applied messages; and the messages that our own transactions became."""
        self.arrivals, self.outcomes, self.messages = defaultdict(list), [], []
        for ledger, chain in self.chains.items():
            for block in chain:
                for entry in block.entries:
                    if isinstance(entry, Applied):
                        self.arrivals[entry.source, ledger].append(Arrival(entry, block, carrier(entry, block)))
                    elif isinstance(entry, Outcome) and entry.id in self.sent:
                        self.outcomes.append((ledger, entry))
        for ledger, outcome in self.outcomes:
            orders = read("transaction", self.sent[outcome.id]).orders
            for destination, start, _ in outcome.detail if outcome.verdict == ACCEPTED else ():
                along = [order for order in orders if order.destination == destination]
                self.messages += [Message(ledger, outcome.account, n, order) for n, order in enumerate(along, start)]
        self.genuine = {
            lane: sorted((a for a in self.arrivals[lane] if not self.is_forged(a)), key=lambda a: a.entry.start)
            for lane in self.lanes
        }

    def is_forged(self, arrival):
        """Whether it came under a checkpoint for which the checker itself used a quorum's keys."""
        return bool(arrival.delivery) and arrival.delivery.certificate.checkpoint in self.forged

    def header(self, ledger, height):
        chain = self.chains[ledger]
        if 0 < height <= len(chain):
            return chain[height - 1].finality.header
        # A play that is cut short may leave a block announced and not yet fetched.
        return next((f.header for *_, f in reversed(self.announced) if f.header[1:3] == (ledger, height)), None)

    def tip(self, ledger):
        return self.chains[ledger][-1].finality.header

    def arrival(self, source, destination, sequence):
        """The run in which the true message with this number was applied, and its body."""
        runs = self.genuine[source, destination]
        run = runs[bisect_right(runs, sequence, key=lambda a: a.entry.start) - 1] if runs else None
        if not run or not run.delivery or not run.entry.start <= sequence < run.entry.end:
            return None, None
        return run, list(bodies(run.delivery.excerpt))[sequence - run.delivery.excerpt.first]

    def refusal(self, run, sequence):
        """The refusal that a message of this run met, if it met one."""
        return next((refusal for refusal in run.entry.refusals if refusal[0] == sequence), None)

    def at_rest(self, method):
        """The answers that were given once all traffic had ended."""
        return [answer for answer in self.answers[method] if answer.time > self.scenes.get("taking stock", 1e99)]

    def handovers(self):
        """Each ledger's chain: the recovery that began its era, and that era's handovers."""

        def chain(reply):
            recovery = read("recovery_proof", reply.recovery) if reply.recovery else None
            return Chain(recovery, [read("handover", data) for data in reply.certified])

        return {answer.ledger: chain(answer.reply) for answer in self.at_rest("Handovers")}

    def name_of(self, member):
        """The name that a validator was started under. A committee holds only keys."""
        candidates = {key: name for _, name, key in self.notes["candidate"]}
        return candidates.get(member.key) or genesis.name_of(self.genesis, member)

    def committees(self):
        """Every committee that sat, by its digest."""
        found = {self.genesis.committee.digest: self.genesis.committee}
        if self.genesis.committee.rules == 1:  # After a recovery, no chain has an earlier switch.
            later = switched(self.genesis.committee, self.genesis)
            found[later.digest] = later
        for ledger, chain in self.handovers().items():
            with suppress(ValueError):  # A check of its own reports a broken chain.
                for *_, committee in terms_of(chain, ledger, self.genesis):
                    found[committee.digest] = committee
        return found

    def terms(self):
        """The source, era, epoch and committee of every final header."""
        headers = ((ledger, block.finality.header) for ledger, chain in self.chains.items() for block in chain)
        return {(ledger, header.era, header.epoch, header.committee) for ledger, header in headers}

    def evidence(self):
        return [(a.ledger, read("evidence", data)) for a in self.at_rest("Evidence") for data in a.reply.evidence]


def ledger_of(node):
    return int(node.split("/")[1])


def carrier(entry, block):
    """The delivery in a block from which an entry's messages came."""
    for delivery in (item for item in block.submissions if isinstance(item, Delivery)):
        checkpoint, excerpt = delivery.certificate.checkpoint, delivery.excerpt
        named = (excerpt.source, signed_height(checkpoint)) == (entry.source, entry.certified)
        if named and entry.head in checkpoint.outbound and excerpt.first <= entry.start:
            if entry.end <= excerpt.first + sum(1 for _ in bodies(excerpt)):
                return delivery
