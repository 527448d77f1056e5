"""Ordinary clients, with accounts and contracts that nobody else uses, so that every balance can be foretold.

They send until they get a receipt, to whichever replica, and judge nothing: that is left to the checks.
"""

import asyncio
import itertools
import json
import random
import time
from struct import pack

from nacl.signing import SigningKey

from .. import genesis
from ..api import HERE, ROOT, Link
from ..formats import (
    ACCEPTED,
    CALL,
    NOTICE,
    TRANSFER,
    Order,
    digest,
    flip,
    listed,
    optional,
    order_bytes,
    read,
    signature_bytes,
    tagged,
)

NOBODY = 1 << 50


class Customers:
    def __init__(self, network, seed):
        self.network, self.record, self.random = network, network.record, random.Random(seed)
        self.ledgers = range(len(network.genesis.ledgers))
        self.links = [[Link(p, self.record) for p in genesis.replicas(network.genesis, n)] for n in self.ledgers]
        self.accounts, self.contracts = [{} for _ in self.ledgers], {}
        self.nonces, self.errands, self.receipts = itertools.count(), [], []
        self.signed, self.settled, self.refunded, self.capped = {}, [], [], []
        self.gateway, self.probes = network.start_gateway("live gateway"), []

    async def insist(self, ledger, method, **fields):
        while (reply := await random.choice(self.links[ledger]).ask(method, **fields)) is None:
            await asyncio.sleep(0.1)
        return reply

    async def header(self, ledger):
        return read("finality", (await self.insist(ledger, "Status")).finality).header

    def sign(self, ledger, account, key, action, nonce, deadline_ms=None):
        deadline = optional(deadline_ms and pack(">Q", deadline_ms))
        unsigned = pack(">HQQ", ledger, account, nonce) + bytes(key.verify_key) + deadline + action
        return unsigned + key.sign(b"\0" + tagged("transaction", self.network.genesis.network + unsigned)).signature

    async def receipt(self, ledger, subject, meanwhile):
        for wait in itertools.chain([0.3, 0.5, 1], itertools.repeat(2)):
            await meanwhile(wait)
            reply = await random.choice(self.links[ledger]).ask("Lookup", **subject)
            if reply and reply.held == HERE:
                self.receipts.append((ledger, subject))
                self.probes.append(asyncio.create_task(self.probe(ledger, subject, reply.entry)))
                return read("entry", reply.entry)

    async def probe(self, ledger, subject, entry):
        """Asks the gateway, once and at once, for the receipt that a replica has just given."""
        if "nonce" in subject:
            path = "ledgers/{}/accounts/{account}/transactions/{nonce}".format(ledger, **subject["nonce"])
            kind, name = "transaction probe", read("entry", entry).id
        else:
            kind, name = "message probe", (subject["inbound"]["ledger"], ledger, subject["inbound"]["sequence"])
            path = "messages/{}/{}/{}/receipt?wait_ms=0".format(*name)
        try:
            reader, writer = await asyncio.open_connection("127.0.0.1", self.gateway)
            writer.write(f"GET /v1/{path} HTTP/1.0\r\nHost: 127.0.0.1\r\n\r\n".encode())
            head, _, body = (await reader.read()).partition(b"\r\n\r\n")
            writer.close()
        except OSError as error:
            head, body = b"", repr(error).encode()
        self.record(kind, name, entry, int(head.split()[1]) if head else 0, body)

    async def finalize(self, *rivals):
        """Sends transactions with one nonce, each to any replica, until one has an outcome."""
        ledger, account, nonce, *_ = read("transaction", rivals[0])
        self.signed |= {digest(rival): rival for rival in rivals}

        async def submit(wait):
            links = random.sample(self.links[ledger], len(rivals))
            sent = (link.ask("Submit", wait, transactions=[rival]) for link, rival in zip(links, rivals))
            await asyncio.gather(asyncio.sleep(wait), *sent)

        outcome = await self.receipt(ledger, dict(nonce=dict(account=account, nonce=nonce)), submit)
        self.settled.append((ledger, outcome))
        return ledger, outcome

    async def settle(self, *rivals):
        """The same, and awaits its messages."""
        ledger, outcome = await self.finalize(*rivals)
        for destination, start, end in outcome.detail if outcome.verdict == ACCEPTED else ():
            subject = dict(inbound=dict(ledger=ledger, sequence=end - 1), with_certificate=True)
            applied = await self.receipt(destination, subject, asyncio.sleep)
            if any(start <= sequence < end and refund is not None for sequence, _, refund in applied.refusals):
                self.refunded.append((ledger, outcome))
        return outcome

    async def move_in(self, ledger):
        """Opens three accounts and deploys a contract. A funded account on the next ledger pays into them."""
        patron = (ledger + 1) % len(self.ledgers)

        async def funded(on, offset):
            account, file = self.network.genesis.ledgers[on].accounts - offset, self.network.folder / f"{on}-{offset}"
            await self.network.command("keys", "export", f"{on}/{account}", file)
            return account, SigningKey(genesis.secret(file))

        opener, payer = await funded(ledger, 1), await funded(patron, 2)

        async def open_account(nonce):
            key = SigningKey.generate()
            account = (await self.settle(self.sign(ledger, *opener, b"\2" + bytes(key.verify_key), nonce))).detail
            self.accounts[ledger][account] = key
            orders = [Order(ledger, account, None, TRANSFER, asset, 10**9, b"") for asset in range(2)]
            await self.settle(self.sign(patron, *payer, b"\0" + listed(map(order_bytes, orders)), nonce))

        deploy = self.network.command("deploy", ROOT / "contracts/netting.wat", "--from", f"{ledger}/{opener[0] - 2}")
        deployed, *_ = await asyncio.gather(deploy, *(open_account(10**15 + n) for n in range(3)))
        self.contracts[ledger] = int(str(json.loads(deployed)["contract"]).split("/")[-1])
        self.record("moved in", ledger, sorted(self.accounts[ledger]), self.contracts[ledger])

    def order(self, source):
        draw = self.random
        destination = draw.choice([ledger for ledger in self.ledgers if ledger != source])
        to, contract = draw.choice(sorted(self.accounts[destination])), self.contracts[destination]
        pay = Order(destination, to, None, TRANSFER, draw.randrange(2), draw.randrange(1, 1000), draw.randbytes(20))
        call = Order(destination, contract, None, CALL, None, 200_000, b"\1" + pack(">Q", draw.randrange(1000)))
        notice = Order(destination, to, None, NOTICE, None, 0, draw.randbytes(draw.choice([0, 50, 3000])))
        doomed = [pay._replace(to=NOBODY), pay._replace(to=contract), pay._replace(expires_ms=1)]
        doomed += [call._replace(data=b"\7"), call._replace(amount=1), call._replace(to=to), notice._replace(to=NOBODY)]
        hurried = pay._replace(expires_ms=int(time.time() * 1000) + draw.choice([100, 500, 3000]))
        return draw.choice([pay, pay, pay, notice, notice, call, call, hurried, draw.choice(doomed)])

    async def errand(self):
        ledger, nonce, luck = self.random.choice(self.ledgers), next(self.nonces), self.random.random()
        account, key = self.random.choice(sorted(self.accounts[ledger].items(), key=lambda pair: pair[0]))

        def send(key=key, *extra, deadline_ms=None):
            orders = [self.order(ledger) for _ in range(self.random.choice([1, 1, 4]))] + list(extra)
            return self.sign(ledger, account, key, b"\0" + listed(map(order_bytes, orders)), nonce, deadline_ms)

        plain = send()
        if luck < 0.05:
            await self.settle(send(key, self.order(ledger)._replace(kind=TRANSFER, asset=0, amount=1 << 60)))
        elif luck < 0.10:
            await self.settle(plain, send()[:-64] + plain[-64:], send(SigningKey.generate()))
        elif luck < 0.20:
            await self.settle(plain, send())
        elif luck < 0.28:
            await self.settle(send(deadline_ms=int(time.time() * 1000) + self.random.choice([-1000, 50, 1000])))
        else:
            await self.settle(plain)
        if luck > 0.8:
            await random.choice(self.links[ledger]).ask("Submit", 0.3, transactions=[plain])

    async def pay(self, source, destination, expires_in_ms=None):
        """A payment that a cap is meant to stop, or whose refund it is."""
        (account, key), to = min(self.accounts[source].items()), min(self.accounts[destination])
        expiry = expires_in_ms and int(time.time() * 1000) + expires_in_ms
        order = order_bytes(Order(destination, to, expiry, TRANSFER, 0, 777, b""))
        signed = self.sign(source, account, key, b"\0" + listed([order]), next(self.nonces))
        self.capped.append(await self.finalize(signed))

    async def trade(self, rate):
        while await asyncio.sleep(1 / rate, True):
            self.errands.append(asyncio.create_task(self.errand()))

    async def take_stock(self, ledger):
        """Asks each replica for the accounts, and one or another for all else. The network is at rest."""
        for link in self.links[ledger]:
            for account in self.accounts[ledger]:
                while not await link.ask("Account", account=account):
                    await asyncio.sleep(0.2)
        # A wiped replica has lost what came before its snapshot, so lists are asked of replica 0, which never is.
        elder = self.links[ledger][0]

        async def pages(method, turn, **fields):
            while True:
                if (reply := await elder.ask(method, 10, **fields)) is not None:
                    if not (fields := turn(reply, fields)):
                        return

        def balances(reply, asked):
            return reply.balances and dict(first=asked["first"] + len(reply.balances) // self.network.genesis.assets)

        await pages("Balances", balances, first=0)
        await pages("Evidence", lambda r, asked: r.evidence and dict(skip=asked["skip"] + len(r.evidence)), skip=0)
        await self.insist(ledger, "Handovers")
        for account in self.accounts[ledger]:
            turn = lambda reply, asked: reply.notices and asked | dict(after=reply.notices[-1].place)
            await pages("Notices", turn, account=account, limit=200)
        for source in self.ledgers:
            await self.insist(ledger, "Contract", contract=self.contracts[ledger], key=pack(">H", source))
        for turn, subject in enumerate(subject for on, subject in self.receipts if on == ledger):
            for link in self.links[ledger][turn % 4 :] + self.links[ledger]:
                if (reply := await link.ask("Lookup", 10, **subject)) and reply.held == HERE:
                    break
        lanes = [subject["inbound"] for on, subject in self.receipts if on == ledger and "inbound" in subject]
        for place in lanes[:2] + lanes[-2:]:
            name, file = (place["ledger"], ledger, place["sequence"]), self.network.folder / f"{ledger}.proof"
            await self.network.command("proof", "/".join(map(str, name)), "--out", file)
            self.record("proof", name, file.read_bytes())
            await self.verify_offline(file)
            file.unlink()

    async def verify_offline(self, file):
        """Shows `tidewater verify` a proof as it is, and then with a bit of its message or its signature flipped."""
        true = file.read_bytes()
        certificate, excerpt = read("outcome_proof", true)[0][1]
        ends = dict(message=excerpt.packed, signature=signature_bytes(certificate.signature))
        places = {part: true.index(data) + len(data) - 1 for part, data in ends.items()}
        for part, data in [(None, true), *((part, flip(true, at)) for part, at in places.items())]:
            file.write_bytes(data)
            code, *_ = await self.network.attempt(
                "verify", file, "--accept", "delivered,failed", "--network", self.network.folder / "record/network.toml"
            )
            self.record("verified", part, code)
