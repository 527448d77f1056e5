"""Recorded payments among a chain, a reference ledger and a database, and the record's checks."""

import collections
import itertools
import random
import sys
import threading
import time
from dataclasses import dataclass, field
from decimal import Decimal
from pathlib import Path

import psycopg
from chain import Chain
from nacl.signing import SigningKey

sys.path.append(str(Path(__file__).resolve().parents[1] / "governors"))
from load import Gateway, minor, tagged, u
from ops import NAMES, need, say, until

CHAIN, REFERENCE, DATABASE = LEDGERS = range(3)
ACCOUNTS = range(10, 16)
FIRST_ADDRESS = 0xACC << 148
NOBODY = None
PAY = "pay(uint16,bytes,uint32,uint256,uint64,bytes)"


def address(ledger, account):
    if account is NOBODY:
        return b"nobody"
    return u(20, FIRST_ADDRESS + account) if ledger == CHAIN else str(account).encode()


@dataclass
class Payment:
    source: int
    payer: int
    destination: int
    payee: int | None
    amount: int
    memo: bytes
    sequence: int | None = None
    stages: list = field(default_factory=list)

    def id(self):
        return f"{self.source}/{self.destination}/{self.sequence}"


class Traffic:
    """Each account pays the other ledgers' accounts. One payment in eight goes to nobody."""

    def __init__(self, net, seed):
        self.net, self.seed, self.chain = net, seed, Chain(net, CHAIN)
        self.network = bytes.fromhex(Gateway(net).get("/v1/network")["id"])
        self.faucet = bytes.fromhex((net.dir / "faucet/seed.key").read_text().split()[1])
        self.sent, self.failed, self.errors, self.stopping = [], collections.Counter(), [], False
        funds = [Payment(REFERENCE, 9, CHAIN, it, 10**9, b"funds %d" % it) for it in ACCOUNTS]
        self.sent += self.post(Gateway(net), 0, funds)
        need(until(lambda: self.balance(CHAIN, ACCOUNTS[-1]), 120), "the chain's funds")
        self.opening = self.balances()
        work = [(self.pay, *it) for it in self.opening] + [(self.observe,)]
        self.threads = [threading.Thread(target=self.guard, args=it, daemon=True) for it in work]
        for it in self.threads:
            it.start()

    def guard(self, work, *arguments):
        try:
            work(*arguments)
        except Exception as error:
            self.errors.append(f"a client has ended: {error!r}")
            raise

    def sql(self, query, *values, role="owner"):
        url = self.net.info["ledgers"]["databases"][NAMES[DATABASE]][role]
        with psycopg.connect(url, autocommit=True) as database:
            return database.execute(query, values).fetchall()

    def pay(self, ledger, payer):
        draw, gateway = random.Random(f"{self.seed}/{ledger}/{payer}"), Gateway(self.net)
        for nonce in itertools.takewhile(lambda _: not self.stopping, itertools.count()):
            to, payments = draw.choice([it for it in LEDGERS if it != ledger]), []
            for index in range(8 if ledger == REFERENCE else 1):
                payee = NOBODY if draw.random() < 1 / 8 else draw.choice(ACCOUNTS)
                memo = f"{ledger}/{payer}/{nonce}/{index}".encode()
                payments.append(Payment(ledger, payer, to, payee, draw.randint(1, 9999), memo))
            accepted = (self.transact, self.post, self.commit)[ledger](gateway, nonce, payments)
            self.sent += accepted
            self.failed[ledger, to] += len(payments) - len(accepted)
            time.sleep(0.1 if ledger == CHAIN else 0.7)

    def transact(self, _gateway, _nonce, payments):
        (it,) = payments
        terms = (it.destination, address(it.destination, it.payee), 0, it.amount, 0, it.memo)
        events = self.chain.send(FIRST_ADDRESS + it.payer, PAY, *terms)
        for event in events:
            it.sequence = event["sequence"]
        return payments * len(events)

    def post(self, gateway, nonce, payments):
        account = u(2, REFERENCE) + u(8, payments[0].payer)
        key = SigningKey(tagged("tidewater/faucet/account", self.faucet + account))
        body = account + u(8, nonce) + bytes(key.verify_key) + b"\0\0" + u(4, len(payments))
        for it in payments:
            to = address(it.destination, it.payee)
            body += u(2, it.destination) + u(1, len(to)) + to + b"\0\0"
            body += u(4, 0) + u(16, it.amount) + u(4, len(it.memo)) + it.memo
        body += key.sign(b"\0" + tagged("tidewater/transaction/2", self.network + body)).signature
        while (answer := gateway.ask("/v1/transactions", {"transaction": body.hex()}))[0] != 200:
            need(answer[0] in (0, 503), answer)
            time.sleep(0.3)
        if answer[1]["outcome"] != "accepted":
            return []
        for sequence, it in enumerate(payments, answer[1]["spans"][0]["start"]):
            it.sequence = sequence
        return payments

    def commit(self, _gateway, _nonce, payments):
        (it,) = payments
        to = address(it.destination, it.payee)
        to = "\\x" + to.hex() if len(to) == 20 else to.decode()
        terms = (it.memo.decode(), str(it.payer), NAMES[it.destination], to)
        amount = Decimal(it.amount).scaleb(-2)
        query = "select ledger.pay(%s, %s, %s, %s, 'EUR', %s, %s)"
        self.sql(query, *terms, amount, terms[0], role="application")
        return payments

    def observe(self):
        draw, gateway = random.Random(self.seed), Gateway(self.net)
        while not self.stopping:
            it = draw.choice(self.sent[-400:])
            if it.sequence is not None and CHAIN in (it.source, it.destination):
                code, status = gateway.ask(f"/v1/messages/{it.id()}")
                it.stages.append(status["stage"] if code == 200 else code)
                time.sleep(0.2)

    def await_deliveries(self):
        """Waits until new payments have arrived on the chain, and from it."""

        def progress():
            lanes = self.net.json("lanes", check=False).get("lanes", [])
            own = (it for it in lanes if CHAIN in (it["source"], it["destination"]))
            return {(it["source"], it["destination"]): it["applied"] or 0 for it in own}

        before = until(lambda: all((it := progress()).values()) and it, 120)
        return before and until(
            lambda: (it := progress()) and all(it[lane] > before[lane] for lane in it), 120
        )

    def balance(self, ledger, account):
        if ledger == CHAIN:
            token = self.chain.shown["tokens"]["EUR"]
            return self.chain.view(token, "balanceOf(address)", FIRST_ADDRESS + account)
        if ledger == REFERENCE:
            shown = Gateway(self.net).get(f"/v1/ledgers/{ledger}/accounts/{account}")
            return minor(shown["balances"]["EUR"])
        query = "select balance from ledger.balances where account = %s and asset = 'EUR'"
        return minor(self.sql(query, str(account))[0][0])

    def balances(self):
        return {it: self.balance(*it) for it in itertools.product(LEDGERS, ACCOUNTS)}

    def differences(self):
        left = collections.Counter(self.balances())
        left.subtract(self.opening)
        for it in self.sent:
            if it.payee is not NOBODY and it.payer in ACCOUNTS:
                left[it.source, it.payer] += it.amount
                left[it.destination, it.payee] -= it.amount
        return {account: it for account, it in left.items() if it}

    def stop(self):
        """Ends the payments, and gives the database's their numbers."""
        self.stopping = True
        for it in self.threads:
            it.join(120)
        need(not any(it.is_alive() for it in self.threads), "a client has no answer")
        waiting = "select from tidewater.sends where status = 'waiting'"
        need(until(lambda: not self.sql(waiting), 120), "the database's sends")
        numbers = dict(self.sql("select key, sequence from tidewater.sends"))
        for it in self.sent:
            it.sequence = numbers[it.memo.decode()] if it.source == DATABASE else it.sequence
        self.sent = [it for it in self.sent if it.sequence is not None]

    def check(self):
        yield from self.errors
        if not until(lambda: not self.differences(), 120):
            yield f"P139: balances differ from the record: {self.differences()}"
        for peer in REFERENCE, DATABASE:
            yield from self.check_outbound(peer)
            yield from self.check_inbound(peer)
        yield from self.check_statuses()
        lanes = collections.Counter(f"{it.source}/{it.destination}" for it in self.sent)
        stages = collections.Counter(stage for it in self.sent for stage in it.stages)
        say(f"payments: {dict(lanes)}; failed: {dict(+self.failed)}; statuses: {dict(stages)}")

    def lane(self, *ends):
        found = (it for it in self.sent if (it.source, it.destination) == ends)
        return sorted(found, key=lambda it: it.sequence)

    def check_outbound(self, peer):
        sent = [it for it in self.chain.events("Sent") if it["destination"] == peer]
        if [it["sequence"] for it in sent] != list(range(len(sent))):
            yield f"P139: the numbers of the lane to {peer} have a gap or a repeat"
        logged = [(it["sequence"], it["body"][36:]) for it in sent if it["cause"] == 0]
        recorded = []
        for it in self.lane(CHAIN, peer):
            ends = address(CHAIN, it.payer) + address(peer, it.payee)
            recorded.append((it.sequence, bytes(5) + u(16, it.amount) + it.memo + ends))
        if logged != recorded:
            yield f"P139: the chain's sends to {peer} are not those of its clients"
        refusals = self.chain.events("RefusalReceived")
        refused = [it["sequence"] for it in refusals if it["destination"] == peer]
        if refused != [it.sequence for it in self.lane(CHAIN, peer) if it.payee is NOBODY]:
            yield f"P145: the refusals from {peer} are not those of the payments to nobody"

    def check_inbound(self, peer):
        ranges = [it for it in self.chain.events("Delivered") if it["source"] == peer]
        if [it["start"] for it in ranges] != [0] + [it["end"] for it in ranges[:-1]]:
            yield f"P139: the deliveries from {peer} have a gap or a repeat"
        logged = [
            (it["sequence"], it["from"], it["to"] - FIRST_ADDRESS, it["amount"], it["memo"])
            for it in self.chain.events("TransferReceived")
            if it["source"] == peer
        ]
        recorded = [
            (it.sequence, address(peer, it.payer), it.payee, it.amount, it.memo)
            for it in self.lane(peer, CHAIN)
            if it.payee is not NOBODY
        ]
        if logged != recorded:
            yield f"P139: the chain's credits from {peer} are not its clients' payments, in order"

    def check_statuses(self):
        for it in self.sent:
            order = ["final", "certified"]
            order += ["refused", "refunded"] if it.payee is NOBODY else ["applied"]
            known = [stage for stage in it.stages if stage not in ("unknown", 0, 503)]
            ranks = [max(1, order.index(stage)) for stage in known if stage in order]
            if len(ranks) < len(known) or ranks != sorted(ranks):
                yield f"P43: {it.id()} to {it.payee} had the stages {it.stages}"
