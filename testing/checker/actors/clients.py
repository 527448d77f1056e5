"""Ordinary clients, with accounts and contracts that nobody else uses, so that every balance can be foretold.

They send until they get a receipt, to whichever replica, and judge nothing: that is left to the checks.
Their key is listed, as a bank's would be.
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
    message_id,
    order_bytes,
    read,
    signature_bytes,
    signed_transaction,
    unsalted,
)

NOBODY = NEVER = 1 << 50
MOST_FUEL = 1_000_000


async def http_request(port, path, content=""):
    """The gateway's status code and body. A request with content is a POST."""
    request = f"{'POST' if content else 'GET'} /v1/{path} HTTP/1.0\r\nHost: 127.0.0.1\r\n"
    request += f"Content-Type: application/json\r\nContent-Length: {len(content)}\r\n" if content else ""
    try:
        reader, writer = await asyncio.open_connection("127.0.0.1", port)
        writer.write(f"{request}\r\n{content}".encode())
        head, _, body = (await reader.read()).partition(b"\r\n\r\n")
        writer.close()
    except OSError as error:
        head, body = b"", repr(error).encode()
    return int(head.split()[1]) if head else 0, body


class Clients:
    def __init__(self, network, seed):
        self.network, self.record, self.random = network, network.record, random.Random(seed)
        self.ledgers = range(len(network.genesis.ledgers))
        self.key = genesis.client_key(network.folder, "customers")
        replicas = (genesis.replicas(network.genesis, ledger) for ledger in self.ledgers)
        self.links = [[Link(peer, self.record, self.key) for peer in peers] for peers in replicas]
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
        start = pack(">HQQ", ledger, account, nonce)
        return signed_transaction(self.network.genesis.network, start, key, action, deadline_ms)

    async def receipt(self, ledger, subject, meanwhile):
        for wait in itertools.chain([0.3, 0.5, 1], itertools.repeat(2)):
            await meanwhile(wait)
            link = random.choice(self.links[ledger])
            reply = await link.ask("Lookup", **subject)
            if reply and reply.held == HERE:
                self.receipts.append((ledger, subject, unsalted(reply)))
                self.probes.append(asyncio.create_task(self.probe(ledger, subject, unsalted(reply))))
                return read("entry", unsalted(reply))

    async def probe(self, ledger, subject, entry):
        """Asks the gateway, once and at once, for the receipt that a replica has just given."""
        if "nonce" in subject:
            path = "ledgers/{}/accounts/{account}/transactions/{nonce}".format(ledger, **subject["nonce"])
            kind, name = "transaction probe", read("entry", entry).id
        else:
            kind, name = "message probe", (subject["inbound"]["ledger"], ledger, subject["inbound"]["sequence"])
            path = f"messages/{message_id(*name)}/receipt?wait_ms=0"
        if "nonce" in subject:
            self.probes.append(asyncio.create_task(self.probe_account(ledger, **subject["nonce"])))
        self.record(kind, name, entry, *await self.get(path))

    async def probe_account(self, ledger, account, nonce):
        self.record("account probe", ledger, account, nonce, *await self.get(f"ledgers/{ledger}/accounts/{account}"))

    def doubt(self, ledger):
        """Asks the gateway about what has not happened on a ledger, and again for its newest receipts."""

        async def ask(path):
            self.record("doubt", ledger, path, time.monotonic(), *await self.get(path))

        account, other = min(self.accounts[ledger]), (ledger + 1) % len(self.ledgers)
        paths = [f"ledgers/{ledger}/accounts/{account}/transactions/{NEVER}", f"ledgers/{ledger}/accounts/{NEVER}"]
        paths += [f"transactions/{ledger}/{bytes(32).hex()}", f"messages/{ledger}/{other}/{NEVER}"]
        paths += [f"messages/{other}/{ledger}/{NEVER}/receipt?wait_ms=0&any_bytes=true"]
        again = (self.probe(*receipt) for receipt in [it for it in self.receipts if it[0] == ledger][-10:])
        self.probes += map(asyncio.create_task, (*map(ask, paths), *again))

    async def get(self, path):
        return await http_request(self.gateway, path)

    async def finalize(self, *rivals, only=None):
        """Sends transactions with one nonce, each to any replica or to `only` one, until one has an outcome."""
        ledger, account, nonce, *_ = read("transaction", rivals[0])
        self.signed |= {digest(rival): rival for rival in rivals}

        async def submit(wait):
            links = [only] if only else random.sample(self.links[ledger], len(rivals))
            sent = (link.ask("SubmitTransactions", wait, transactions=[rival]) for link, rival in zip(links, rivals))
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

    async def funded(self, ledger, offset):
        """One of the last genesis accounts, and its key."""
        account = self.network.genesis.ledgers[ledger].accounts - offset
        file = self.network.folder / f"{ledger}-{offset}"
        await self.network.command("keys", "export", f"{ledger}/{account}", file)
        return account, SigningKey(genesis.secret(file))

    async def move_in(self, ledger):
        """Opens three accounts and deploys a contract. A funded account on the next ledger pays into them."""
        patron = (ledger + 1) % len(self.ledgers)
        opener, payer = await self.funded(ledger, 1), await self.funded(patron, 2)

        async def open_account(nonce):
            key = SigningKey.generate()
            account = (await self.settle(self.sign(ledger, *opener, b"\2" + bytes(key.verify_key), nonce))).detail
            self.accounts[ledger][account] = key
            orders = [Order(ledger, account, None, TRANSFER, asset, 10**9, b"") for asset in range(2)]
            await self.settle(self.sign(patron, *payer, b"\0" + listed(map(order_bytes, orders)), nonce))

        deploy = self.network.command(
            "deploy", ROOT / "crates/ledgers/reference/contracts/netting.wat", "--from", f"{ledger}/{opener[0] - 2}"
        )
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
        ledger, luck = self.random.choice(self.ledgers), self.random.random()
        nonce = next(self.nonces)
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
            await random.choice(self.links[ledger]).ask("SubmitTransactions", 0.3, transactions=[plain])

    async def pay(self, source, destination, expires_in_ms=None):
        """A payment that a cap is meant to stop, or whose refund it is."""
        (account, key), to = min(self.accounts[source].items()), min(self.accounts[destination])
        expiry = expires_in_ms and int(time.time() * 1000) + expires_in_ms
        order = order_bytes(Order(destination, to, expiry, TRANSFER, 0, 777, b""))
        signed = self.sign(source, account, key, b"\0" + listed([order]), next(self.nonces))
        self.capped.append(paid := await self.finalize(signed))
        return paid

    async def await_refund(self, ledger, outcome):
        """Waits until the refund of a refused payment has reached the payment's source."""
        ((destination, sequence, _),) = outcome.detail
        subject = dict(inbound=dict(ledger=ledger, sequence=sequence), with_certificate=True)
        for refused, _, refund in (await self.receipt(destination, subject, asyncio.sleep)).refusals:
            while refused == sequence and (await self.header(ledger)).applied[destination].size <= refund:
                await asyncio.sleep(0.1)

    async def overspend(self, source, destination, count):
        """Another sponsor offers calls with five times the fuel of the lane's budget, and repeats each until final."""
        sponsor, first = await self.funded(source, 4), 10**15
        call = Order(destination, self.contracts[destination], None, CALL, None, MOST_FUEL, b"\1" + pack(">Q", 1))
        self.record("greedy", source, sponsor[0], count)
        for nonce in range(first, first + count):
            signed = self.sign(source, *sponsor, b"\0" + listed([order_bytes(call)] * 4), nonce)
            self.errands.append(asyncio.create_task(self.finalize(signed)))
            await asyncio.sleep(0.1)

    def single_out_replicas(self):
        """Gives each replica a transaction that no other is given."""
        for ledger, links in enumerate(self.links):
            for link in links:
                action = b"\0" + listed([order_bytes(self.order(ledger))])
                signed = self.sign(ledger, *min(self.accounts[ledger].items()), action, next(self.nonces))
                self.record("singled out", link.peer.name, digest(signed))
                self.errands.append(asyncio.create_task(self.finalize(signed, only=link)))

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
            return reply.balances and dict(
                first=asked["first"] + len(reply.balances) // 16 // self.network.genesis.assets
            )

        await pages("Balances", balances, first=0)
        await pages("Evidence", lambda r, asked: r.evidence and dict(skip=asked["skip"] + len(r.evidence)), skip=0)
        await self.insist(ledger, "Handovers")
        for account in self.accounts[ledger]:
            turn = lambda reply, asked: reply.notices and asked | dict(after=reply.notices[-1].place)
            await pages("Notices", turn, account=account, limit=200)
        for source in self.ledgers:
            await self.insist(ledger, "Contract", contract=self.contracts[ledger], key=pack(">H", source))
        for turn, subject in enumerate(subject for on, subject, _ in self.receipts if on == ledger):
            for link in self.links[ledger][turn % 4 :] + self.links[ledger]:
                if (reply := await link.ask("Lookup", 10, **subject)) and reply.held == HERE:
                    break
        lanes = [subject["inbound"] for on, subject, _ in self.receipts if on == ledger and "inbound" in subject]
        for place in lanes[:2] + lanes[-2:]:
            name, file = (place["ledger"], ledger, place["sequence"]), self.network.folder / f"{ledger}.proof"
            await self.network.command("proof", message_id(*name), "--out", file)
            self.record("proof", name, file.read_bytes())
            await self.verify_offline(file)
            file.unlink()

    async def verify_offline(self, file):
        """Shows `tidewater verify` a proof as it is, and then with a bit of its message or its signature flipped."""
        true = file.read_bytes()
        proof = read("outcome_proof", true)
        ends = dict(message=proof.excerpt.packed, signature=signature_bytes(proof.signed.signature))
        places = {part: true.index(data) + len(data) - 1 for part, data in ends.items()}
        for part, data in [(None, true), *((part, flip(true, at)) for part, at in places.items())]:
            file.write_bytes(data)
            code, *_ = await self.network.attempt(
                "verify",
                file,
                "--accept",
                "delivered,refused",
                "--network",
                self.network.folder / "record/network.toml",
            )
            self.record("verified", part, code)
