"""Runs the mixed network with `tidewater up`, plays faults and a join against it, and reads its final state."""

import asyncio
import itertools
import json
import os
import shutil
import signal
import time
from contextlib import suppress
from pathlib import Path

from nacl.signing import SigningKey

from .. import forgery, genesis
from ..actors.byzantine_relayer import cursor_at, offer
from ..actors.clients import http_request
from ..api import METHODS, UNREACHABLE, Link, full_name
from ..formats import bodies, checkpoint_of, flip, read
from ..verification import quorum, tolerated
from . import ACCOUNTS, DATABASES, LEDGERS, MILES, NEW_CAP, NEW_YORK, NEWCOMER
from .clients import FOLLOWED, Clients, rows

DEADLINE, SOURCE_LEARNS_WITHIN = 300, 60  # seconds


def with_children(pid):
    """A database is a tree of processes."""
    with suppress(OSError):
        return [pid, *map(int, Path(f"/proc/{pid}/task/{pid}/children").read_text().split())]
    return [pid]


def send_signal(number, pids):
    for pid in pids:
        with suppress(ProcessLookupError):
            os.kill(pid, number)


async def until(condition):
    while not condition():
        await asyncio.sleep(0.1)


class Mixed:
    def __init__(self, network, seed):
        self.network, self.record, self.size, self.seed = network, network.record, network.size, seed
        self.folder, self.faulty = network.folder, network.validators[: tolerated(network.size.validators)]
        self.pids, self.stopped, self.listing = {}, set(), asyncio.Lock()
        self.links, self.background, self.proofs = {}, [], []

    async def scenes(self):
        try:
            yield "starting"
            await self.start()
            yield "faults before the join"
            await self.progress()
            await self.prove("before the join", parity=0, count=12)
            await self.faults(first=0, second=1)
            yield "joining"
            await self.join()
            yield "faults after the join"
            await self.faults(first=1, second=0)
            await self.crash("database/0", "database/1", "ledger/0/0", "ledger/1/0", *self.network.relayers)
            yield "no faults but the Byzantine ones"
            await self.progress()
            await self.prove("after the join", parity=1, count=20)
            await self.wait(10)
            yield "draining"
            await self.clients.stop()
            headers = await self.drain()
            yield "reading the final state"
            await asyncio.gather(*(self.read_ledger(header) for header in headers), *map(self.read_tables, DATABASES))
            self.record("final positions", await self.network.command("positions"))
            await self.list_nodes()
        finally:
            for task in self.background + (self.clients.workers if self.links else []):
                task.cancel()
            for link in self.links.values():
                link.close()
            self.network.note_deaths()
            up = self.network.processes.pop("up")
            up.terminate()
            up.wait()
        yield "verifying offline"
        await asyncio.gather(*(self.verify(*proof) for proof in self.proofs))
        yield "done"

    async def start(self):
        net, log = self.network, self.folder / "logs/up.log"
        shape = f"--ledgers 3 --kinds postgres,postgres --validators {self.size.validators} --accounts {3 * ACCOUNTS}"
        net.spawn(
            "up", net.binary, "up", *shape.split(), "--http", "127.0.0.1:0", "--json", "--dir", self.folder / "net"
        )
        announced = lambda: [line for line in log.read_text().splitlines() if '"pids":' in line and line[-1] == "}"]
        await until(lambda: announced() or net.processes["up"].poll() is not None)
        if not announced():
            raise RuntimeError("`tidewater up` ended")
        started = json.loads(announced()[0])
        shutil.copy(self.folder / "net/network.toml", self.folder / "record/network.toml")
        net.genesis = genesis.load(self.folder / "record/network.toml")
        self.clients = Clients(net, self.seed, started["ledgers"]["databases"], int(started["http"].split(":")[-1]))
        self.links = {n: Link(genesis.replicas(net.genesis, n)[0], lambda *_: None) for n in range(NEWCOMER)}
        await self.list_nodes()
        await self.stop(*self.faulty)
        net.actor("byzantine validators", "byzantine_nodes", self.folder, *self.faulty)

        async def export(account):
            await net.command("keys", "export", f"{NEW_YORK}/{account}", self.folder / f"{account}.key")
            return account, SigningKey(genesis.secret(self.folder / f"{account}.key"))

        self.clients.start(NEW_YORK, dict(await asyncio.gather(*map(export, range(3)))))
        for ledger in DATABASES:
            self.clients.start(ledger)
        tasks = *map(self.clients.follow, DATABASES), self.clients.ask_for_statuses(), self.forge(), self.positions()
        self.background += map(asyncio.create_task, tasks)

    async def wait(self, beats):
        await asyncio.sleep(beats * self.size.beat)

    async def progress(self):
        """Waits until every ledger has answered its clients, and each database has received something new."""
        clients = self.clients
        answered, steps = list(clients.answered), dict(clients.last_step)
        ledgers = range(NEWCOMER + (NEWCOMER in clients.joined))
        await until(lambda: all(clients.answered[ledger] > answered[ledger] + 2 for ledger in ledgers))
        await until(lambda: all(clients.last_step[view] > step for view, step in steps.items()))

    async def faults(self, first, second):
        """The databases `first` and `second` swap roles after the join. Each round ends when traffic flows again."""
        replica = f"ledger/{NEW_YORK + first}/1"
        await asyncio.gather(
            self.crash(f"database/{first}"), self.outage(3, f"ledger/{second}/0", replica, "relayer/0")
        )
        await self.progress()
        await asyncio.gather(
            self.pause(8, f"database/{first}", "relayer/1"), self.pause(8, f"ledger/{second}/0", replica)
        )
        await self.progress()
        # With the Byzantine validators, one more is too many for a quorum.
        await asyncio.gather(self.outage(3, self.network.validators[-1]), self.crash(f"ledger/{first}/0"))
        await self.pause(3, self.network.validators[-2])
        await self.progress()

    async def list_nodes(self, *restarted):
        """Notes each node that `up` had to start again though we did not end it."""
        async with self.listing:
            for node in json.loads(await self.network.command("nodes"))["nodes"]:
                name, pid = node["name"], node["pid"]
                if name in self.stopped and (name not in restarted or pid in (None, self.pids.get(name))):
                    continue
                if name not in self.stopped and self.pids.get(name) not in (None, pid):
                    self.record("died", name, "see its log")
                self.stopped.discard(name)
                self.pids[name] = pid

    async def stop(self, *names):
        self.stopped |= set(names)
        self.record("fault", "SIGKILL", names)
        await self.network.command("nodes", "stop", *names)

    async def running(self, *names):
        while self.stopped & set(names):
            await self.list_nodes(*names)
            await asyncio.sleep(0.2)
        self.record("fault", "start", names)

    async def restart(self, *names):
        await self.network.command("nodes", "start", *names)
        await self.running(*names)

    async def outage(self, beats, *names):
        await self.stop(*names)
        await self.wait(beats)
        await self.restart(*names)

    def freeze(self, names):
        """Stops the nodes before it lists their children, so that none has a child that is not listed."""
        send_signal(signal.SIGSTOP, [self.pids[name] for name in names])
        pids = [pid for name in names for pid in with_children(self.pids[name])]
        send_signal(signal.SIGSTOP, pids)
        return pids

    async def crash(self, *names):
        """Kills every process of the nodes at once. `up` starts them again."""
        self.stopped |= set(names)
        self.record("fault", "SIGKILL", names)
        send_signal(signal.SIGKILL, reversed(self.freeze(names)))
        await self.running(*names)

    async def pause(self, beats, *names):
        self.record("fault", "SIGSTOP", names)
        pids = self.freeze(names)
        try:
            await self.wait(beats)
        finally:
            send_signal(signal.SIGCONT, pids)
            self.record("fault", "SIGCONT", names)

    async def join(self):
        """The committee decides while one database is down, and the other's agent crashes meanwhile."""
        net, proposal, candidate = self.network, self.folder / "next.toml", self.folder / "record/madrid.ledger"
        keys, public = [SigningKey.generate() for _ in range(ACCOUNTS)], self.folder / "madrid.keys"
        public.write_bytes(b"".join(bytes(key.verify_key) for key in keys))
        await net.command("ledger", "candidate", "madrid", "--account-keys", public, "-o", candidate)
        await net.command("committee", "propose", proposal, "--add-ledger", candidate, "--add-asset", "MILES:madrid:0")
        await self.stop("database/1")
        honest = [net.host / f"keys/validator-{n}.vote.key" for n in range(len(self.faulty), self.size.validators)]
        await asyncio.gather(net.command("committee", "approve", proposal, "--key", *honest), self.crash("ledger/0/0"))
        while len((await self.header(0)).outbound) <= NEWCOMER:
            await asyncio.sleep(0.1)
        await self.restart("database/1")
        self.links[NEWCOMER] = Link(genesis.newcomer(candidate)[1][0], lambda *_: None)
        for ledger in self.links:
            while len((await self.header(ledger)).outbound) <= NEWCOMER:
                await asyncio.sleep(0.1)
        while b"MILES" not in (await http_request(self.clients.gateway, "network"))[1]:
            await asyncio.sleep(0.1)
        await self.list_nodes()
        # The clients use the new lanes while those are still paused, and their caps are zero.
        self.clients.joined |= set(self.links)
        self.clients.start(NEWCOMER, dict(enumerate(keys[:3])))
        await self.wait(3)
        await asyncio.gather(*(self.open_lane(*lane) for lane in itertools.permutations(self.links, 2)))
        await until(lambda: all((NEWCOMER, ledger, MILES) in self.clients.credited for ledger in DATABASES))

    async def open_lane(self, source, destination):
        keys = [
            part for n in range(2) for part in ("--key", self.folder / f"net/faucet/governor-{destination}-{n}.key")
        ]
        lane = f"{LEDGERS[source]}/{LEDGERS[destination]}"
        await self.network.command("limits", "set", lane, "--asset", "MILES", "--cap", NEW_CAP, *keys)
        if NEWCOMER in (source, destination):
            await self.network.command("limits", "set", lane, "--asset", "EUR", "--cap", NEW_CAP // 100, *keys)
            await self.network.command("limits", "resume", lane, *keys)

    async def insist(self, ledger, method, **fields):
        while (reply := await self.links[ledger].ask(method, patience=10, **fields)) is None:
            await asyncio.sleep(0.1)
        return reply

    async def header(self, ledger):
        return read("finality", (await self.insist(ledger, "Status")).finality).header

    async def forge(self):
        """Offers the agents messages that continue a lane, under certificates that only the Byzantine keys signed."""
        keys = [forgery.stolen_key(self.folder, seat) for seat in range(len(self.faulty))]
        seats, forms = self.size.validators, (forgery.certify, forgery.certify_in_batch)
        for to, certify, claimed in itertools.cycle(itertools.product(DATABASES, forms, (len(keys), quorum(seats)))):
            await asyncio.sleep(0.3)
            if cursor := await cursor_at(self.links[to], NEW_YORK):
                last = dict(destination=to, sequences=dict(start=cursor - 1, end=cursor), size=cursor)
                before = read("excerpt", (await self.insist(NEW_YORK, "ReadMessages", **last)).batch)
                false, batch = forgery.invent(checkpoint_of(await self.header(NEW_YORK)), to, cursor, 500, before)
                certificate = certify(false, keys, claimed, seats)
                await offer(self.links[to].peer, self.record, f"{claimed} claimed signers", certificate, batch)

    async def positions(self):
        while True:
            self.record("positions", *await self.network.attempt("positions", "--json", "--dir", self.folder / "net"))
            await asyncio.sleep(2)

    async def prove(self, when, parity, count):
        """Proves a delivered and a refused message of each lane that has a database, in both forms in turn."""

        async def prove(name, is_from_source):
            file = self.folder / f"{when} {name}.proof"
            line = ["proof", "{}/{}/{}".format(*name), "-o", file, "--dir", self.folder / "net"]
            if is_from_source:  # The source may not be able to tell yet, but it must come to.
                give_up = time.monotonic() + SOURCE_LEARNS_WITHIN
                while (result := await self.network.attempt(*line, "--from-source"))[0]:
                    if time.monotonic() > give_up:
                        return self.record("no proof", when, name, result[2])
                    await asyncio.sleep(0.3)
            else:
                await self.network.command(*line[:-2])
            self.proofs.append((when, name, is_from_source, file))

        await until(lambda: len(self.clients.ended) >= count)
        chosen = self.clients.ended.items()
        await asyncio.gather(*(prove(name, (sum(kind) + parity) % 2 == 1) for kind, name in chosen))

    async def verify(self, when, name, is_from_source, file):
        """Verifies a proof with the first network file alone, and then a copy with another reference."""
        trusted = "--network", self.folder / "record/network.toml", "--json"
        code, out, _ = await self.network.attempt("verify", file, *trusted)
        data = file.read_bytes()
        file.with_suffix(".altered").write_bytes(flip(data, data.find(b"payment-")))
        altered, *_ = await self.network.attempt("verify", file.with_suffix(".altered"), *trusted)
        self.record("proof", when, name, is_from_source, code, out, altered)

    async def drain(self):
        """Waits until every send has ended and every lane is empty, and returns each ledger's header."""
        for ledger in DATABASES:
            async with await self.clients.connect(ledger) as connection:
                while await rows(connection, "select from tidewater.sends where status in ('waiting', 'sent') limit 1"):
                    await asyncio.sleep(0.2)
        before = None
        while True:
            headers = await asyncio.gather(*map(self.header, self.links))
            lanes = [
                (a.outbound[b.ledger].size, b.applied[a.ledger].size) for a, b in itertools.permutations(headers, 2)
            ]
            if lanes == before and all(sent == applied for sent, applied in lanes):
                return headers
            before = await asyncio.sleep(0.5, lanes)

    async def read_ledger(self, header):
        """Records a ledger's blocks, its outbound messages, and on a reference ledger its balances."""
        ledger, link, height = header.ledger, self.links[header.ledger], 0
        method = "Blocks" if ledger in DATABASES else "Follow"
        while height < header.height:
            request = METHODS[full_name(link.peer.name, method)][1](from_height=height + 1)
            with suppress(*UNREACHABLE):
                async with link.open(method, request) as stream:
                    while height < header.height and (block := await stream.recv_message()):
                        events = block.events if ledger in DATABASES else block.entries
                        self.record("events", ledger, block.finality, list(events))
                        height = read("finality", block.finality).header.height
            await asyncio.sleep(0.1)
        for destination in set(self.links) - {ledger}:
            start, size = 0, header.outbound[destination].size
            while start < size:
                wanted = dict(destination=destination, sequences=dict(start=start, end=size), size=size)
                batch = (await self.insist(ledger, "ReadMessages", max_bytes=1 << 20, **wanted)).batch
                self.record("messages", batch)
                start += sum(1 for _ in bodies(read("excerpt", batch)))
        for account in range(ACCOUNTS) if ledger not in DATABASES else ():
            while (answer := await http_request(self.clients.gateway, f"ledgers/{ledger}/accounts/{account}"))[
                0
            ] != 200:
                await asyncio.sleep(0.2)
            self.record("balances", ledger, account, json.loads(answer[1])["balances"])

    async def read_tables(self, ledger):
        async with await self.clients.connect(ledger) as connection:
            self.record("table", ledger, "sends", await rows(connection, "select * from tidewater.sends"))
            for row in await rows(connection, "select * from ledger.balances"):
                self.record("balances", ledger, int(row["account"]), {row["asset"]: row["balance"]})
            for view, query in FOLLOWED.items():
                self.record("table", ledger, view, table := await rows(connection, query, -1))
                with suppress(TimeoutError):  # A check reports the rows of which the listener never heard.
                    async with asyncio.timeout(30):
                        await until(lambda: self.clients.last_step[ledger, view] >= table[-1]["step"])
