"""The runbooks of joining and leaving, for a network of reference ledgers."""

import itertools
import json
from decimal import Decimal

from lib import NAMES, need, until


class Runbooks:
    def __init__(self, net, kinds, top="", parameters="", limits=""):
        net.start(kinds, top, f"recovery_delay_ms = 1500\n{parameters}", limits)
        self.net, self.members, self.count = net, [0, 1, 2, 3], itertools.count()

    def attempt(self, *args):
        """The command's answer, or None if it fails."""
        done = self.net.run(*args, "--json", check=False)
        return json.loads(done.stdout) if done.returncode == 0 else None

    def do(self, *args):
        need(until(lambda: self.attempt(*args) is not None, 120, 1), args)

    def nodes(self, verb, ledger):
        self.net.run("nodes", verb, f"ledger/{ledger}/0..3")

    def is_ready(self, ledger):
        nodes = self.net.nodes()
        return all(self.net.is_ready(nodes[f"ledger/{ledger}/{it}"]) for it in range(4))

    def balance(self, ledger, account):
        balances = self.net.get(f"/v1/ledgers/{ledger}/accounts/{account}")["balances"]
        return Decimal(balances.get("EUR", 0))

    def send(self, source, destination, to="2", cents=100):
        sent = self.net.send(source, 1, dict(dst=destination, to=to, amount=cents, mark=""))
        need(sent["outcome"] == "accepted", sent)
        era = f"@{sent['era']}" if sent["era"] else ""
        return f"{source}/{destination}/{sent['spans'][0]['start']}{era}"

    def stage(self, message):
        return self.net.ask(f"/v1/messages/{message}")[1].get("stage")

    def deliver(self, source, destination, cents=100):
        message = self.send(source, destination, cents=cents)
        need(until(lambda: self.stage(message) == "applied"), f"{message} was not applied")

    def deliver_and_confirm(self, source, destination):
        """Also waits for the source's outcome, which shows that validators know the credit's block.
        Until then they cannot refute a word that the destination never signed it."""
        path = f"/v1/messages/{self.send(source, destination)}"
        need(until(lambda: self.net.ask(path)[1].get("source_outcome")), f"{path} has no outcome")

    def change(self, *args):
        file = f"change-{next(self.count)}.toml"
        keys = [self.vote_key(it) for it in self.members]
        self.do("committee", "propose", file, *args)
        self.do("committee", "approve", file, "--key", *keys)

    def settle(self):
        def is_settled():
            return self.net.json("committee", "show", check=False).get("settled")

        need(until(is_settled, 120, 0.5), "the change did not settle")

    def vote_key(self, member):
        return self.net.host / f"keys/validator-{member}.vote.key"

    def replace_a_validator(self):
        old, new = self.members[0], self.members[-1] + 1
        self.do("committee", "candidate", f"validator/{new}")
        self.change("--remove", f"validator/{old}", "--add", f"validator-{new}.member")
        self.members = [*self.members[1:], new]
        self.settle()
        need(until(lambda: not self.vote_key(old).exists()), "the leaver kept its key")
        self.net.run("nodes", "stop", f"validator/{old}")

    def join(self, ledger):
        self.do("ledger", "candidate", NAMES[ledger])
        self.change("--add-ledger", f"{NAMES[ledger]}.ledger")
        self.settle()
        need(until(lambda: self.is_ready(ledger)), "the newcomer did not start")

    def leave(self, ledger):
        self.do("keys", "propose", "leave.toml", "--ledger", NAMES[ledger], "--leaving")
        self.do("keys", "sign", "leave.toml", *self.net.governors(ledger))
        self.change("--revision", "leave.toml")

        def are_closed():
            lanes = self.net.json("lanes", check=False).get("lanes", [])
            own = [it for it in lanes if ledger in (it["source"], it["destination"])]
            return own and all(it["closed"] for it in own)

        need(until(are_closed, 120, 0.5), "the leaver's lanes did not close")
        self.settle()

    def stop_for_good(self, ledger):
        self.nodes("stop", ledger)
        self.change("--gone", NAMES[ledger])
        self.settle()
