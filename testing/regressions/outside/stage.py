"""A network with customers on every lane, a lying validator and two lying relayers."""

import itertools
import json
import os
import shutil
from decimal import Decimal

from customers import HttpCustomer, Listener, PipeliningCustomer, SetCustomer, SqlCustomer
from fixture import BIN, Bug, Network, need, spawn, stop, until, within

LONDON, FRANKFURT, NEW_YORK, MADRID = range(4)
LIAR = "validator/3"
VALIDATOR_LIES = ["forge", "equivocate", "premature", "selective"]
RELAYER_LIES = ["forge", "replay", "tamper", "skip", "misroute", "reorder"]


class Stage:
    """`books` has the server to which each database's applications are connected."""

    def __init__(self, kinds, *flags, program=BIN, harness=None):
        self.net, self.kinds = Network(program), kinds.split(",")
        self.harness = harness or os.environ["TIDEWATER_HARNESS"]
        size = ["--ledgers", len(self.kinds), "--accounts", 100 * len(self.kinds)]
        nodes = ["--validators", 4, "--relayers", 3, "--checkpoint-ms", 100]
        self.net.up("--kinds", kinds, *size, *nodes, *flags)
        self.net.await_ready()
        self.network_id = self.net.client().genesis.network
        databases = [it for it, kind in enumerate(self.kinds) if kind == "postgres"]
        self.books = {it: self.net.database(it) for it in databases}
        self.listeners = []
        self.customers, self.liars, self.stopped_applications = [], [], set()
        self.eras, self.numbers = {}, itertools.count(1)
        self.lies = itertools.cycle(VALIDATOR_LIES), itertools.cycle(RELAYER_LIES)

    def listen(self):
        self.listeners = [Listener(self, it) for it in self.books]

    def join(self, kind, source, destination, payee=None):
        number = next(self.numbers)
        it = kind(self, source, number, destination, payee or number)
        it.opening = [self.balance(source, it.payer), self.balance(destination, it.payee)]
        self.customers.append(it)
        it.start()
        return it

    def fill_lanes(self, sql_kinds=(SqlCustomer, PipeliningCustomer, SetCustomer)):
        for source, destination in itertools.permutations(range(len(self.kinds)), 2):
            for kind in sql_kinds if source in self.books else [HttpCustomer]:
                self.join(kind, source, destination)

    def advance(self, customers=None, count=200):
        """Waits until so many more payments of each customer have an outcome."""
        goals = [(it, it.ended() + count) for it in customers or self.customers]

        def behind():
            return [(it.lane, it.open_payments()[:1]) for it, goal in goals if it.ended() < goal]

        if not within(180, lambda: not behind()):
            raise Bug(f"P4: {behind()} stand: {self.net.run('health', check=False).text}")

    def lie(self):
        """Replaces a validator and two relayers with the harness's, which tell the next lies."""
        self.stop_lying()
        nodes = [LIAR, "relayer/1", "relayer/2"]
        self.net.stop(*nodes)
        plot = f"validators = {json.dumps([str(self.net.config(LIAR))])}\n"
        (self.net.root / "plot.toml").write_text(plot)
        for node in nodes:
            role, name = node.partition("/")[0], node.replace("/", "-")
            flags = ["--config", self.net.config(node), "--conspiracy", "plot.toml"]
            flags += ["--behaviour", next(self.lies[role == "relayer"]), "--tally", f"{name}.tally"]
            with open(self.net.root / f"{name}.lies", "a") as log:
                command = self.harness, "attack", role, *flags
                self.liars.append(spawn(*command, cwd=self.net.root, stdout=log, stderr=log))

    def stop_lying(self):
        for it in self.liars:
            need(it.poll() is None, f"a liar has ended: {it.args}")
            stop(it)
        self.liars = []

    def account(self, ledger, number):
        path = f"/v1/ledgers/{ledger}/accounts/{number}"
        return until(path, lambda: (it := self.net.get(path))[0] == 200 and it[1])

    def balance(self, ledger, account):
        if ledger not in self.books:
            return Decimal(self.account(ledger, account)["balances"]["EUR"])
        rows = f"ledger.balances where account = '{account}' and asset = 'EUR'"
        return Decimal(self.books[ledger].sql(f"select sum(balance) from {rows}") or 0)

    def health_says(self, words):
        return within(120, lambda: words in self.net.run("health", check=False).text)

    def wipe(self, *nodes):
        for node in nodes:
            shutil.rmtree(self.net.data(node))

    def governors(self, ledger):
        return ["--key", self.net.key(ledger, 0), "--key", self.net.key(ledger, 1)]

    def vote_keys(self):
        keys = (self.net.host / f"keys/validator-{it}.vote.key" for it in range(3))
        return [word for key in keys for word in ("--key", key)]

    def insist(self, *words):
        """Repeats a command that fails until some node has caught up."""
        is_done = within(120, lambda: self.net.run(*words, check=False).code == 0)
        need(is_done, is_done or self.net.run(*words, check=False).text)
