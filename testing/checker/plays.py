"""The faults of five plays on reference ledgers. Times are in beats, which last a second at full size."""

import asyncio
import itertools
import json
from collections import namedtuple
from functools import partial

from . import forgery
from .actors.byzantine_relayer import cursor_at, offer
from .actors.invalid_proposals import offer_void_proposals
from .formats import PAGE, checkpoint_of, read, same_height_submission, served_checkpoint
from .mixed.play import Mixed
from .rows import with_outbound
from .verification import quorum, tolerated

Size = namedtuple("Size", "ledgers validators accounts load errands beat deadline timed")
FULL = Size(ledgers=6, validators=40, accounts=2_000_000, load=20_000, errands=25, beat=1, deadline=115, timed=True)
SMALL = Size(ledgers=3, validators=7, accounts=3_000, load=200, errands=15, beat=0.3, deadline=300, timed=False)


class Play:
    rules = None  # Those of genesis, if they are not the default.

    def __init__(self, network, customers):
        self.network, self.customers, self.size = network, customers, network.size
        self.faulty = network.validators[: tolerated(self.size.validators)]
        self.last = network.validators[-1]

    def cabled(self):
        return []

    def closed(self):
        """The nodes that serve only listed keys."""
        return []

    async def prepare(self):
        """What happens before the customers move in."""

    async def beats(self, count):
        await asyncio.sleep(count * self.size.beat)

    async def lasting(self, count, do, undo, *names):
        do(*names)
        await self.beats(count)
        undo(*names)

    async def start_after(self, count, *names):
        await self.beats(count)
        self.network.start(*names)

    async def cut_off(self, count, *names):
        await self.lasting(count, self.network.pause, self.network.resume, *(f"cable/{name}" for name in names))

    def steal(self, seats):
        self.network.record("stolen", [member.key for member in self.network.genesis.committee[:seats]])


class Liars(Play):
    """All that is tolerated, at once: f lying validators, one honest relayer, and one bad replica in each ledger."""

    def cabled(self):
        return ["ledger/0/1"]

    async def run(self):
        net = self.network
        self.steal(len(self.faulty))
        net.kill(*self.faulty, "ledger/2/3", "relayer/1", "relayer/2")
        net.record("impostors", [*self.faulty, "ledger/2/3"])
        net.actor("impostor", "byzantine_nodes", net.folder, *self.faulty, "ledger/2/3")
        net.actor("courier", "byzantine_relayer", net.folder, len(self.faulty))
        others = [f"ledger/{ledger}/1" for ledger in range(3, self.size.ledgers)]
        self.customers.errands.append(asyncio.create_task(self.customers.overspend(0, 1, count=36)))
        await self.beats(8)
        await asyncio.gather(
            self.lasting(5, net.back_up, net.start, "ledger/0/1"),
            self.lasting(5, net.kill, net.start, "ledger/1/1", *others),
        )
        await self.beats(4)
        await asyncio.gather(
            self.cut_off(7, "ledger/0/1"), self.lasting(7, net.pause, net.resume, "ledger/1/1", *others)
        )
        await self.beats(3)
        await asyncio.gather(
            self.lasting(2, net.restore, net.start, "ledger/0/1"), self.lasting(2, net.wipe, net.start, "ledger/1/1")
        )
        await self.beats(6)
        # With no honest relayer to beat it, the courier's tricks reach the cursor.
        await self.lasting(5 / self.size.beat, net.kill, net.start, "relayer/0")
        await self.beats(10)
        net.kill("impostor", "courier")
        net.start("ledger/2/3")


class Outage(Play):
    """More than is tolerated: a partition, a rotation while a ledger is down, and a crash of every process.

    The founders and the replicas are closed to the public.
    """

    def cabled(self):
        return [self.last]

    def closed(self):
        return self.network.replicas + self.network.validators

    async def run(self):
        net = self.network
        net.kill(*self.faulty)
        await self.beats(3)
        await self.cut_off(5, self.last)
        await self.beats(4)
        await self.lasting(1, net.wipe, net.start, self.last)
        await self.beats(4)
        net.start(*self.faulty)
        # Two replicas of four still answer, and they are no quorum.
        down = replicas(1)
        net.kill(*down[:2])
        self.customers.doubt(1)
        await asyncio.gather(asyncio.sleep(2), offer_void_proposals(net, self.customers.key))
        net.kill(*down[2:])
        await asyncio.gather(self.start_after(15, *down), self.rotate())
        await self.beats(12)
        await self.lasting(1, net.kill, net.start, *net.replicas, *net.validators, *net.relayers)
        await self.beats(12)
        keys = [net.host / f"keys/{name.replace('/', '-')}.vote.key" for name in self.faulty]
        while any(key.exists() for key in keys):
            await self.beats(1)
        net.record("retired", self.faulty)

    async def rotate(self):
        net, proposal = self.network, self.network.folder / "next.toml"
        newcomers = await net.enlist(len(self.faulty))
        await net.command("committee", "propose", proposal, "--remove", *self.faulty, "--add", *newcomers)
        seats = range(len(self.faulty), self.size.validators)
        keys = [net.host / f"keys/validator-{seat}.vote.key" for seat in seats]
        await net.command("committee", "approve", proposal, "--key", *keys)
        net.record("rotated", self.faulty)


class Fork(Play):
    """A quorum's keys certify a second checkpoint for source 0, and a false future for source 1. Governors recover."""

    async def run(self):
        net, traitors = self.network, quorum(self.size.validators)
        self.steal(traitors)
        keys = [forgery.stolen_key(net.folder, seat) for seat in range(traitors)]
        self.customers.single_out_replicas()
        await self.beats(8)
        await self.forge(keys, 0, 1, ahead=0)
        # The honest relayers would else expose this forgery before it was applied.
        net.pause(*net.relayers)
        await asyncio.sleep(1)  # A delivery that was on its way would move the cursor, and the forgery would miss it.
        # The second forgery is too long for one page of an adoption.
        await asyncio.gather(self.forge(keys, 1, 2, ahead=20), self.forge(keys, 1, 0, ahead=20, count=PAGE + 500))
        net.resume(*net.relayers)
        await self.freezing(0, 1)
        await self.beats(5)
        await self.recover(net.validators[:traitors])
        await self.haunt(keys, source=2, destination=0)
        await self.beats(8)

    async def freezing(self, *sources):
        for ledger in self.customers.ledgers:
            while not await self.frozen(ledger) >= {*sources} - {ledger}:
                await self.beats(0.5)

    async def frozen(self, ledger):
        return {lane.source for lane in (await self.customers.insist(ledger, "Status")).inbound if lane.frozen}

    async def forge(self, keys, source, destination, ahead, count=None):
        links, record = self.customers.links[destination], self.network.record
        count = count or self.size.load // 20 + 50
        while source not in await self.frozen(destination):
            if not (cursor := await cursor_at(links[0], source)):
                continue
            latest = dict(inbound=dict(ledger=source, sequence=cursor - 1), with_certificate=True)
            if not (reply := await links[0].ask("Lookup", **latest)) or not reply.certificate:
                continue
            true = read("certificate", reply.certificate).checkpoint
            longer = (head and head._replace(size=head.size + 1000 * ahead) for head in true.outbound)
            later = with_outbound(true._replace(height=true.height + ahead), longer)
            last = dict(destination=destination, sequences=dict(start=cursor - 1, end=cursor), size=cursor)
            if not (reply := await self.customers.links[source][0].ask("ReadMessages", **last)):
                continue
            false, excerpt = forgery.invent(later, destination, cursor, count, read("excerpt", reply.batch))
            certify = forgery.certify_in_batch if ahead else forgery.certify
            certificate = certify(false, keys, len(keys), self.size.validators)
            record("forged", served_checkpoint(false))
            await asyncio.gather(*(offer(link.peer, record, "quorum", certificate, excerpt) for link in links))
            await asyncio.sleep(0.5)
            if ahead and (await cursor_at(links[0], source) or 0) >= cursor + count:
                return

    async def haunt(self, keys, source, destination):
        """The replaced committee tries to deliver, in its own epoch and in the new one, and to freeze a lane anew."""
        present, seats = checkpoint_of(await self.customers.header(source)), self.size.validators
        founders = self.network.genesis.committee
        past = present._replace(era=0, epoch=0, committee=founders.digest)
        past = past._replace(rows=None) if founders.rules == 1 else past
        for link in self.customers.links[destination]:
            for checkpoint in (past, past._replace(era=present.era, epoch=present.epoch), present):
                cursor = await cursor_at(link, source) or 0
                false, excerpt = forgery.invent(checkpoint, destination, cursor, self.size.load // 4 + 50)
                certificate = forgery.certify(false, keys, len(keys), seats)
                await offer(link.peer, self.network.record, "replaced committee", certificate, excerpt)
            twins = (forgery.certify(c, keys, len(keys), seats) for c in (past, past._replace(block=bytes(32))))
            await link.ask("Submit", submission=same_height_submission(*twins, founders))

    async def recover(self, traitors):
        net, plan = self.network, self.network.folder / "plan.toml"
        net.kill(*traitors)
        await net.command("recovery", "propose", plan, "--remove", *traitors, "--add", *await net.enlist(len(traitors)))
        net.record("rotated", traitors)
        await net.command("recovery", "trust", plan, "--key", *sorted(net.host.glob("keys/validator-*.vote.key")))

        async def govern(step, ledger):
            copy = plan.with_name(f"plan-{ledger}.toml")
            if not copy.exists():
                copy.write_text(plan.read_text())
            for governor in range(2):
                key = net.folder / f"net/faucet/governor-{ledger}-{governor}.key"
                sources = ["--from", *self.customers.ledgers] if step == "adopt" else []
                await net.command("recovery", step, copy, *sources, "--key", key)

        for step in ("order", "adopt"):
            await asyncio.gather(*(govern(step, ledger) for ledger in self.customers.ledgers))


class Switch(Fork):
    """A network goes from rules 1 to rules 2 while nodes crash, and a quorum's keys forge in each form.

    Ledger 2 is down during the switch. It returns under rules 1, and applies an old forgery from a source of rules 2.
    No ledger takes a payment under rules 1, so the lanes carry announcements. The customers need every lane, and so come
    after the recovery. Under their load, a replica returns to rules 1 with an old disk, and the replaced keys attack.
    """

    rules = 1

    async def run(self):
        net = self.network
        await self.beats(2)
        await asyncio.gather(
            self.lasting(1, net.restore, net.start, "ledger/2/1"),
            self.lasting(1, net.wipe, net.start, self.last),
            self.lasting(1, net.kill, net.start, "ledger/0/2", "relayer/0"),
        )
        await self.beats(4)
        await self.haunt(self.keys, source=2, destination=0)
        await self.beats(4)

    async def prepare(self):
        net, traitors = self.network, quorum(self.size.validators)
        self.steal(traitors)
        self.keys = keys = [forgery.stolen_key(net.folder, seat) for seat in range(traitors)]
        self.budgets = itertools.count(4_194_305)
        for lane in itertools.permutations(range(3), 2):
            await self.delivering(*lane)
        net.back_up("ledger/1/1", "ledger/2/1")
        net.kill(*(name for name in replicas(2) if name != "ledger/2/1"), *self.faulty)
        net.start("ledger/1/1")
        await self.switch()

        # With f validators dead, nothing is certified until the one without its log signs again.
        net.restore("ledger/1/1")
        net.wipe(self.last, "ledger/0/1")
        net.start("ledger/1/1", self.last, "ledger/0/1")
        await self.delivering(0, 1)
        await self.lasting(1, net.kill, net.start, *net.validators[len(self.faulty) :], *net.relayers)
        net.start(*self.faulty)
        await self.delivering(1, 0)

        net.pause(*net.relayers)
        net.start(*replicas(2))
        await asyncio.sleep(1)
        await asyncio.gather(self.forge(keys, 0, 2, ahead=5000), self.forge(keys, 1, 0, ahead=20, count=PAGE + 500))
        if (await self.customers.header(2)).rows:
            raise RuntimeError("ledger 2 switched without a relayer")
        net.resume(*net.relayers)
        await self.freezing(0, 1)
        await self.switching(2)
        await self.beats(5)
        await self.recover(net.validators[:traitors])
        await self.delivering(2, 0)

    async def switch(self):
        net, proposal = self.network, self.network.folder / "switch.toml"
        await net.command("committee", "propose", proposal, "--rules", 2, "--without", 2, "--except", *self.faulty)
        keys = [net.host / f"keys/validator-{seat}.vote.key" for seat in range(len(self.faulty), self.size.validators)]
        crashes = self.lasting(2, net.kill, net.start, "ledger/0/2", "relayer/0", "relayer/1")
        await asyncio.gather(net.command("committee", "approve", proposal, "--key", *keys), crashes)
        net.record("rotated", [])
        await self.switching(0, 1)

    async def switching(self, *ledgers):
        for ledger in ledgers:
            while not (await self.customers.header(ledger)).rows:
                await self.beats(0.5)

    async def delivering(self, source, destination):
        """Has the source announce a budget, and waits for the lane to apply that."""
        net, sent = self.network, (await self.customers.header(source)).outbound[destination].size
        keys = [part for n in range(2) for part in ("--key", net.folder / f"net/faucet/governor-{source}-{n}.key")]
        budget = "--bytes-per-s", next(self.budgets), "--fuel-per-s", 8_000_000
        await net.command("limits", "budget", f"{destination}/{source}", *budget, *keys)
        while (await self.customers.header(destination)).applied[source].size <= sent:
            await self.beats(0.5)


class Repairs(Play):
    """Governors cap and pause a lane whose destination then crashes; disks are damaged; a ledger is restored."""

    async def run(self):
        await self.beats(3)
        await asyncio.gather(self.govern(source=1, destination=0), self.damage(), self.restore(ledger=2))
        await self.vouch(ledger=2)
        await self.beats(12)

    async def govern(self, source, destination):
        """The source paid for the customers' accounts there, so its position is far above a cap of 0."""
        net, pay = self.network, partial(self.customers.pay, source, destination)
        keys = [part for n in range(2) for part in ("--key", net.folder / f"net/faucet/governor-{destination}-{n}.key")]
        order = lambda kind, *details: net.command("limits", kind, f"{source}/{destination}", *details, *keys)

        async def stake(ledger, other):
            lanes = json.loads(await net.command("limits", "show", ledger))["lanes"]
            return next(lane for lane in lanes if lane["source"] == other)["assets"][0]

        # A transfer and a refund wait behind the pause while the cap falls.
        await order("pause")
        await pay()
        expired = await self.customers.pay(destination, source, expires_in_ms=-1000)
        await order("set", "--cap", 0)
        await order("resume")
        while float((await stake(source, destination))["reverse_room"] or "inf"):
            await asyncio.sleep(0.1)
        await pay()
        while not float((await stake(destination, source))["suspense"]):
            await asyncio.sleep(0.1)
        # That may be another's refund, and this is the one about which the gateway is sure to be asked.
        await self.customers.await_refund(*expired)

        await order("pause")
        await self.lasting(1, net.kill, net.start, *replicas(destination))
        await self.customers.header(destination)
        await order("set", "--cap", "10000000000.00")
        await self.beats(2)
        await order("resume")
        for it in json.loads(await net.command("limits", "claims", f"{source}/{destination}"))["claims"]:
            await order("pay-out", "--claim", it["claim"], "--to", min(self.customers.accounts[destination]))

    async def damage(self):
        await self.lasting(1, self.network.damage, self.network.start, "ledger/1/1", *self.faulty)
        await self.beats(8)
        await self.lasting(1, self.network.damage, self.network.start, "ledger/1/2")

    async def restore(self, ledger):
        """A quorum of replicas returns with old disks, and for a while without the one whose data is current."""
        net, (current, *restored) = self.network, replicas(ledger)
        await self.lasting(0, net.back_up, net.start, *restored)
        await self.blocks(ledger, 100)
        # With one replica dead, no block is final unless the one that keeps its disk has signed it.
        net.kill(restored[0])
        await self.blocks(ledger, 20)
        net.kill(current, *restored[1:])
        net.restore(*restored)
        net.start(*restored)
        # Three old disks are beyond what a ledger tolerates, so they count as out until its operator's word.
        net.record("fault", "restored", restored)
        await asyncio.sleep(2)
        self.customers.doubt(ledger)
        await asyncio.sleep(3)
        net.start(current)

    async def vouch(self, ledger):
        """One current store cannot show that no block is lost, so the operator follows damage.md."""
        net = self.network
        while not await self.awaits_word(ledger):
            await self.beats(1)
        await net.command("vouch", "--ledger", ledger)
        net.record("fault", "start", replicas(ledger)[1:])

    async def awaits_word(self, ledger):
        """Whether every replica refuses to sign, at one height, and none knows of a block that it lacks."""
        if not all([await self.network.metric(name, "ledger_blocks_lost") for name in replicas(ledger)]):
            return False
        _, out, _ = await self.network.attempt("health", "--json", "--dir", self.network.folder / "net")
        # It gives only an error if no ledger answers in time.
        own = [it for it in json.loads(out).get("conditions", ()) if it["ledger"] == ledger]
        waits = ("lost_height", "awaits_validators", "awaits_ledgers", "awaits_operator")
        is_level = len(own) == 4 and len({it["height"] for it in own}) == 1
        return is_level and not any(it[cause] for it in own for cause in waits)

    async def blocks(self, ledger, count):
        height = (await self.customers.header(ledger)).height
        while (await self.customers.header(ledger)).height < height + count:
            await self.beats(1)


def replicas(ledger):
    return [f"ledger/{ledger}/{index}" for index in range(4)]


PLAYS = {"liars": Liars, "outage": Outage, "fork": Fork, "repairs": Repairs, "switch": Switch, "mixed": Mixed}
