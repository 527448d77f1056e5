"""A seeded random play of the operator's runbooks, on the real programs.

Users pay, open accounts and repeat their sends. Operators take backups, lose ledgers, restore them
by backups.md and restore-a-database.md, and change the committee, the keys and the set of ledgers.
After each round every lane must move, and the users' payments must explain every balance.

A seed fixes the choices, but not the timing. The first line of output names the network.

Usage: random_runbooks.py SEED [--rounds N] [--kinds rrp] [--upgrade] [--control]

--kinds: a letter for each founding ledger, r for reference and p for PostgreSQL.
--upgrade: the network begins under release 5a7d5a61, whose program is $TIDEWATER_OLD_BIN.
--control: no ledger is lost.
"""

import argparse
import itertools
import json
import os
import random
import re
import shutil
import signal
import time
import tomllib
from collections import Counter
from dataclasses import dataclass, field
from decimal import Decimal
from functools import partial

from fixture import Bug, Disks
from lib import BIN, NAMES, main, need, say, short, until
from nacl.signing import SigningKey
from runbooks import Runbooks

# User n owns genesis account n of every ledger, and pays only accounts of its own.
USERS = range(10, 22)
CAP = "10000000000"
# How long a step of a runbook may be repeated, or a lane may stand.
PATIENCE_S = 90
# The search for an explanation of one user's balances doubles with each unsettled payment.
MAX_UNSETTLED = 10


def promise(holds, what):
    if not holds:
        raise Bug(what)


def cents(amount):
    return int(Decimal(amount.replace(",", "")) * 100)


@dataclass
class Payment:
    user: int
    source: int
    sender: int
    destination: int
    payee: int | str
    amount: int
    key: str
    # How often it may have taken effect.
    counts: set = field(default_factory=lambda: {0, 1})
    is_accepted: bool = False
    is_settled: bool = False
    message: str | None = None
    transaction: str | None = field(default=None, repr=False)


class Users:
    """The users' requests, and the check of their balances against the answers."""

    def __init__(self, net, draw, clock):
        self.net, self.draw, self.clock = net, draw, clock
        self.payments, self.opening = [], {}
        # By ledger and number, the user of each account that was opened.
        self.opened = {}
        for ledger in range(len(net.kinds)):
            self.opening[ledger] = self.balance(ledger, USERS[0])

    def is_database(self, ledger):
        return self.net.kinds[ledger] == "p"

    def accounts(self, ledger, user):
        return [user] + [at[1] for at, it in self.opened.items() if at[0] == ledger and it == user]

    def owner(self, ledger, account):
        return self.opened.get((ledger, account), account)

    def balance(self, ledger, account):
        if self.is_database(ledger):
            query = "select balance from ledger.balances where asset = 'EUR' and account = "
            return cents(self.net.sql(ledger, f"{query}'{account}'")[0][0])
        balances = self.net.get(f"/v1/ledgers/{ledger}/accounts/{account}")["balances"]
        return cents(balances.get("EUR", "0"))

    def open_account(self, ledger, user):
        key = SigningKey(self.draw.randbytes(32))
        sponsor = f"{NAMES[ledger]}/{user}"
        done = self.net.run("keys", "open", bytes(key.verify_key).hex(), "--from", sponsor)
        account = int(re.search(rf"{NAMES[ledger]}/(\d+)", done.stdout)[1])
        say(f"user {user} opens {NAMES[ledger]}/{account}")
        promise((ledger, account) not in self.opened, f"account {account} was given out twice")
        self.opened[ledger, account] = user
        self.net.keys[ledger, account] = key
        return account

    def pay(self, source, destination, user, payee=None, amount=None):
        """Makes one payment. If it gets no final answer, it may or may not take effect."""
        if sum(it.user == user and not it.is_settled for it in self.payments) >= MAX_UNSETTLED:
            return
        sender = user if amount else self.draw.choice(self.accounts(source, user)[-2:])
        payee = payee or self.draw.choice([*self.accounts(destination, user)[-2:] * 3, "nobody"])
        amount = min(amount or self.draw.randrange(1, 10**6), self.balance(source, sender))
        if amount <= 0:
            return
        payment = Payment(user, source, sender, destination, payee, amount, f"k{next(self.clock)}")
        expires = None
        if not self.is_database(source):
            if self.draw.random() < 0.15:
                expires = int(time.time() * 1000) + 1500
            nonce = self.net.get(f"/v1/ledgers/{source}/accounts/{sender}")["next_nonce"]
            order = dict(dst=destination, to=str(payee), amount=amount, mark=payment.key)
            payment.transaction = self.net.sign(
                source, sender, nonce, [order | {"expires": expires}]
            ).hex()
        answer = self.submit(payment)
        if answer == "accepted":
            payment.counts, payment.is_accepted = {1}, True
        if expires:
            payment.counts = {0, 1}
        if answer == "failed" or payee == "nobody":
            payment.counts = {0}
        say(answer, payment)
        self.payments.append(payment)

    def submit(self, it):
        if it.transaction:
            status, answer = self.net.ask("/v1/transactions", {"transaction": it.transaction})
            if status != 200:
                return short(answer, 200)
            if answer["outcome"] == "accepted":
                number = f"{answer['spans'][0]['start']}@{answer.get('era', 0)}"
                message = f"{it.source}/{it.destination}/{number}"
                promise(it.message in (None, message), f"a repeat of {it} is {message}")
                it.message = message
            return answer["outcome"]
        statement = (
            f"select ledger.pay('{it.key}', '{it.sender}', '{NAMES[it.destination]}', "
            f"'{it.payee}', 'EUR', {Decimal(it.amount) / 100}, '')"
        )

        def passes_the_gate():
            try:
                return self.net.sql(it.source, statement, "application")
            except RuntimeError as error:
                need("Repeat the send later" in str(error), error)

        # A server that has restarted takes no send until its agent, which may be stopped, has run.
        if not until(passes_the_gate, 5):
            return "failed"
        return "accepted"

    def repeat(self, source):
        if own := [it for it in self.payments if it.source == source and it.is_accepted]:
            payment = self.draw.choice(own)
            say(f"{payment.key} is repeated: {self.submit(payment)}")

    def check(self, ledgers):
        """Checks each user's balances in a network at rest, and notes each payment's fate."""
        for user in USERS:
            own = [it for it in self.payments if it.user == user]
            gains = {
                ledger: sum(self.balance(ledger, it) for it in self.accounts(ledger, user))
                - self.opening[ledger]
                for ledger in ledgers
            }
            choices = itertools.product(*(sorted(it.counts) for it in own))
            fitting = [it for it in choices if self.explains(own, it, gains)]
            promise(fitting, f"no payments explain the gains of user {user}: {gains}")
            # Equal payments there and back cancel out, so only their statuses tell their fate.
            counts = next((it for it in fitting[:-1] if self.fits_statuses(own, it)), fitting[-1])
            for it, count in zip(own, counts, strict=True):
                it.counts, it.is_settled = {count}, True
                self.check_status(it, count)

    def fits_statuses(self, payments, counts):
        try:
            for payment, count in zip(payments, counts, strict=True):
                self.check_status(payment, count)
        except Bug:
            return False
        return True

    def check_status(self, payment, count):
        """A payment's id names no other payment, and its stage agrees with the balances."""
        if payment.is_accepted and self.is_database(payment.source):
            query = f"select status from tidewater.sends where key = '{payment.key}'"
            [[status]] = self.net.sql(payment.source, query)
            untrue = ("refused", "returned") if count else ("delivered",)
            promise(status not in untrue, f"{payment} is {status}")
        if not payment.message:
            return
        code, status = self.net.ask(f"/v1/messages/{payment.message}")
        if code == 200:
            untrue = ("refused", "refunded") if count else ("applied",)
            is_own = not status["body"] or status["body"]["data"] == payment.key.encode().hex()
            promise(is_own and status["stage"] not in untrue, f"{payment} is {short(status)}")
        else:
            promise(code == 503 or not payment.is_accepted, f"{payment} is denied: {short(status)}")

    @staticmethod
    def explains(payments, counts, gains):
        rest = Counter(gains)
        for it, count in zip(payments, counts, strict=True):
            rest[it.source] += count * it.amount
            rest[it.destination] -= count * it.amount
        return not any(rest.values())


class Operators:
    """The operators and governors of every ledger, who follow the runbooks in a random order."""

    def __init__(self, net, draw, kinds):
        self.runbooks = Runbooks(net, kinds)
        self.net, self.draw, self.clock = net, draw, itertools.count(1)
        self.users, self.ledgers = Users(net, draw, self.clock), list(range(len(kinds)))
        # By ledger, the ticks of its backups.
        self.backups = {it: [] for it in self.ledgers}
        # The ledgers that have had a recovery, and those that are lost now.
        self.recovered, self.lost = set(), set()
        self.is_relaying, self.last_error = True, ""
        for ledger in self.ledgers:
            self.back_up(ledger)

    def attempt(self, *args):
        """Runs a command, and returns its answer, or None if it fails."""
        done = self.net.run(*args, "--json", check=False)
        self.last_error = done.stderr
        words = " ".join(getattr(it, "name", str(it)) for it in args)
        say(f"$ {words} -> {done.returncode}", short(done.stdout or done.stderr, 1500).strip())
        return json.loads(done.stdout) if done.returncode == 0 else None

    def sign(self, ledger, *args):
        """Two governors run a step of a recovery. Returns the last answer."""
        first, second = (("--key", self.net.key(ledger, it)) for it in (0, 1))
        return self.attempt("recovery", *args, *first) and self.attempt("recovery", *args, *second)

    def order(self, verb, source, destination, *flags):
        lane = f"{NAMES[source]}/{NAMES[destination]}"
        return self.attempt("limits", verb, lane, *flags, *self.net.governors(destination))

    def limit(self, verb, source, destination, *flags):
        order = partial(self.order, verb, source, destination, *flags)
        promise(until(order, PATIENCE_S, 1), f"`limits {verb}` fails on {source}/{destination}")

    def open_lane(self, source, destination):
        self.limit("set", source, destination, "--asset", "EUR", "--cap", CAP)
        self.limit("resume", source, destination)

    def others(self, ledger):
        return [it for it in self.ledgers if it != ledger]

    def references(self):
        return [it for it in self.ledgers if not self.users.is_database(it)]

    # What happens at any time.

    def traffic(self):
        """A busy spell. A lost ledger's users wait until it is restored."""
        for _ in range(self.draw.choice([2, 6, 15])):
            source, destination = self.draw.sample(self.ledgers, 2)
            if source not in self.lost:
                user = self.draw.choice(self.draw.choice([USERS, USERS[:3]]))
                self.users.pay(source, destination, user)

    def rest(self):
        time.sleep(self.draw.choice([0.3, 1.5]))

    def back_up(self, ledger=None):
        ledger = self.draw.choice(self.ledgers) if ledger is None else ledger
        tick = next(self.clock)
        say(f"backup-{tick} of {NAMES[ledger]}")
        if self.users.is_database(ledger):
            self.net.backup(ledger, f"backup-{tick}")
        else:
            self.net.run("backup", f"backup-{tick}", "--ledger", ledger)
        self.backups[ledger].append(tick)

    def toggle_relayer(self):
        self.is_relaying = not self.is_relaying
        need(self.attempt("nodes", "start" if self.is_relaying else "stop", "relayer/0"), "nodes")

    def restart(self):
        ledger = self.draw.choice(self.ledgers)
        for verb in ("stop", "start"):
            need(self.attempt("nodes", verb, *self.node_names(ledger)), "a restart")

    def node_names(self, ledger):
        return [it for it in self.net.nodes() if it.startswith(f"ledger/{ledger}/")]

    def kill(self):
        name, node = self.draw.choice(sorted(self.net.nodes().items()))
        if node.get("pid") and not name.startswith("database"):
            say(f"{name} is killed")
            os.kill(node["pid"], signal.SIGKILL)

    def empty_disk(self):
        name = self.draw.choice(
            ["relayer/0", f"validator/{self.draw.choice(self.runbooks.members)}"]
        )
        need(self.attempt("nodes", "stop", name), "nodes")
        shutil.rmtree(self.net.host / "data" / name.replace("/", "-"), ignore_errors=True)
        need(self.attempt("nodes", "start", name), "nodes")
        self.is_relaying |= name == "relayer/0"

    # What happens between restores.

    def repeat(self):
        self.users.repeat(self.draw.choice(self.ledgers))

    def use_new_account(self):
        """A user opens an account, is paid there, and pays some of that on."""
        ledger, user = self.draw.choice(self.references()), self.draw.choice(USERS)
        account = self.users.open_account(ledger, user)
        self.users.pay(self.draw.choice(self.others(ledger)), ledger, user, account)
        until(lambda: self.users.balance(ledger, account), 2 * self.is_relaying)
        self.spend(ledger, user)

    def spend(self, ledger, user):
        for _ in range(self.draw.randrange(4)):
            self.users.pay(ledger, self.draw.choice(self.others(ledger)), user)

    def suspend_refund(self):
        """A cap falls while a refund is on its way, which makes that a claim."""
        (ledger, other), user = self.draw.sample(self.ledgers, 2), self.draw.choice(USERS)
        self.users.pay(other, ledger, user, user, 10**8)
        self.drain()
        self.limit("pause", other, ledger)
        self.users.pay(ledger, other, user, "nobody")
        if self.draw.random() < 0.5:
            self.back_up(self.draw.choice([ledger, other]))
        self.limit("set", other, ledger, "--asset", "EUR", "--cap", 0)
        self.limit("resume", other, ledger)
        self.drain()
        self.open_lane(other, ledger)
        self.drain()

    def back_up_waiting_sends(self):
        """A database is backed up with sends that its agent has not taken. Some are equal."""
        ledger, user = self.draw.choice(self.ledgers), self.draw.choice(USERS)
        if not self.users.is_database(ledger):
            return
        other, payee = (
            self.draw.choice(self.others(ledger)),
            self.draw.choice([user, user, "nobody"]),
        )
        pay = partial(self.users.pay, ledger, other, user, payee, self.draw.randrange(1, 10**6))
        for verb in ("stop", "start"):
            need(self.attempt("nodes", verb, f"ledger/{ledger}/0"), "nodes")
            for _ in range(self.draw.randint(1, 2)):
                pay()
            if verb == "stop":
                self.back_up(ledger)

    def pay_claims(self):
        self.drain()
        for source, ledger, claim in list(self.claims()):
            user = self.users.owner(ledger, int(claim["account"]))
            if not self.users.is_database(ledger) and self.draw.random() < 0.4:
                self.users.open_account(ledger, user)
            payee = self.users.accounts(ledger, user)[-1]
            self.limit("pay-out", source, ledger, "--claim", claim["claim"], "--to", payee)
            self.spend(ledger, user)

    def replace_validator(self):
        self.drain()
        say("a validator is replaced")
        leaver = self.runbooks.members[0]
        self.runbooks.replace_a_validator()
        (self.net.host / f"validator-{leaver}.toml").unlink()

    def decide_change(self):
        """The committee adds an asset or replaces a member, and nobody waits for the handovers."""
        members = self.runbooks.members
        if self.draw.random() < 0.5:
            say("an asset is added")
            home = NAMES[self.draw.choice(self.ledgers)]
            self.runbooks.change("--add-asset", f"A{next(self.clock)}:{home}:0")
            return
        old, new = members[0], members[-1] + 1
        say(f"validator/{old} is replaced, and keeps running")
        self.runbooks.do("committee", "candidate", f"validator/{new}")
        self.runbooks.change("--remove", f"validator/{old}", "--add", f"validator-{new}.member")
        self.runbooks.members = [*members[1:], new]

    def replace_key(self):
        """keys.md, for one replica or an agent."""
        self.drain()
        ledger = self.draw.choice(self.ledgers)
        index = self.draw.randrange(len(self.node_names(ledger)))
        say(f"the key of ledger/{ledger}/{index} is replaced")
        settings = (self.net.host / f"ledger-{ledger}-{index}.toml").read_text()
        key = self.net.host / (re.search(r'(?m)^key = "(.*)"', settings)[1] + ".next")
        public = self.new_key(key)
        is_agent = self.users.is_database(ledger)
        change = ["--agent", public] if is_agent else ["--replica", f"{index}={public}"]
        self.revise(ledger, change)

    def replace_governor(self):
        self.drain()
        ledger, key = self.draw.choice(self.ledgers), self.net.root / "governor.key"
        say(f"a governor of {NAMES[ledger]} is replaced")
        self.revise(ledger, ["--governor", f"0={self.new_key(key)}"], key)
        key.rename(self.net.key(ledger, 0))

    def new_key(self, file):
        return re.search("[0-9a-f]{64}", self.net.run("keys", "new", file).stdout)[0]

    def revise(self, ledger, change, new_governor=None):
        file = f"revision-{next(self.clock)}.toml"
        self.runbooks.do("keys", "propose", file, "--ledger", NAMES[ledger], *change)
        self.runbooks.do("keys", "sign", file, *self.net.governors(ledger))
        if new_governor:
            self.runbooks.do("keys", "accept", file, "--key", new_governor)
        self.runbooks.change("--revision", file)
        self.runbooks.do("keys", "submit", file)
        self.runbooks.settle()
        self.back_up(ledger)

    def join(self):
        """join.md, for a reference ledger."""
        new = len(self.ledgers)
        if new == len(NAMES):
            return
        self.drain()
        say(f"{NAMES[new]} joins")
        for file in {it.resolve() for it in self.net.dir.glob("**/network.toml")}:
            settings = tomllib.loads(text := file.read_text())
            if "access" in settings:
                reader = settings["clients"][0]
                file.write_text(f'{text}\n[access.{NAMES[new]}]\nreaders = ["{reader}"]\n')
        self.runbooks.do("ledger", "candidate", NAMES[new], "--accounts", 100)
        self.runbooks.change("--add-ledger", f"{NAMES[new]}.ledger")
        promise(until(lambda: self.runbooks.is_ready(new), PATIENCE_S), "a newcomer never starts")
        self.net.kinds += "r"
        self.ledgers.append(new)
        self.backups[new], self.users.opening[new] = [], 0
        for source in sorted(self.recovered):
            promise(until(partial(self.adopt, new, source), PATIENCE_S, 1), "no adoption")
        self.runbooks.settle()
        for other in self.others(new):
            self.open_lane(other, new)
            self.open_lane(new, other)
        self.drain()
        self.back_up(new)

    def recover(self):
        """recovery.md, for a ledger that has lost nothing."""
        ledger, plan = self.draw.choice(self.ledgers), f"plan-{next(self.clock)}.toml"
        self.runbooks.do("recovery", "propose", plan)
        promise(until(partial(self.sign, ledger, "order", plan), PATIENCE_S, 1), "no recovery")
        self.recovered.add(ledger)

        def is_adopted(other):
            answer = self.sign(other, "adopt", plan, "--from", NAMES[ledger])
            return answer and answer["in_effect"]

        for other in self.others(ledger):
            promise(until(partial(is_adopted, other), PATIENCE_S, 1), f"{other} cannot adopt")

    def upgrade(self):
        """Uses the network under release 5a7d5a61, and then follows upgrade.md."""
        moves = [self.traffic, self.back_up, self.use_new_account] * 2
        moves += [self.suspend_refund, self.pay_claims, self.toggle_relayer, self.replace_validator]
        for move in self.draw.choices(moves, k=8):
            move()
        self.net.end(self.net.process)
        self.net.program = BIN
        promise(self.attempt("upgrade", "--check") and self.attempt("upgrade"), "no upgrade")
        self.net.up()
        self.runbooks.change("--rules", 2)
        self.runbooks.settle()
        need(self.attempt("nodes", "start" if self.is_relaying else "stop", "relayer/0"), "nodes")
        # A database's earlier backups would have to be upgraded too.
        for ledger in filter(self.users.is_database, self.ledgers):
            self.backups[ledger].clear()
            self.back_up(ledger)

    def act(self):
        weights = {
            self.traffic: 8,
            self.rest: 3,
            self.back_up: 5,
            self.toggle_relayer: 2,
            self.restart: 1,
            self.repeat: 2,
            self.use_new_account: 5,
            self.suspend_refund: 2,
            self.pay_claims: 2,
            self.replace_validator: 0.6,
            self.replace_key: 0.6,
            self.replace_governor: 0.6,
            self.back_up_waiting_sends: 3,
            self.decide_change: 1,
            self.join: 0.4,
            self.kill: 1,
            self.empty_disk: 1,
            self.recover: 0.6,
        }
        for move in self.draw.choices([*weights], weights.values(), k=self.draw.choice([1, 5, 10])):
            move()

    def adopt(self, ledger, source):
        plan = f"plan-{next(self.clock)}.toml"
        if not self.attempt("recovery", "propose", plan):
            return False
        adopt = partial(self.sign, ledger, "adopt", plan, "--from", NAMES[source])
        answer = adopt()
        # recovery.md: an era that began before a change of committee needs `--override`.
        if not answer and "with other members than the plan's" in self.last_error:
            answer = adopt("--override")
        return answer and answer["lanes"][0]["stage"].startswith("adopted")

    # A restore.

    def restore(self, count):
        """Several ledgers lose their disks, and get old backups. Each must return whole."""
        self.lost = set(self.draw.sample(self.ledgers, count))
        for ledger in sorted(self.lost):
            self.lose(ledger)
        for move in self.draw.sample([self.traffic, self.rest, self.kill, self.toggle_relayer], 2):
            move()
        for ledger in self.draw.sample(sorted(self.lost), count):
            if self.users.is_database(ledger):
                self.replay(ledger)
            else:
                Disks(self.net.root, ledger).restore(f"newest-{ledger}")
                Disks(self.net.root, ledger).vouch()
                shutil.rmtree(self.net.root / f"newest-{ledger}")
            self.lost.remove(ledger)

    def lose(self, ledger):
        backup = f"backup-{self.draw.choice(self.backups[ledger][-3:])}"
        say(f"{NAMES[ledger]} is lost, and restored from {backup}")
        if self.users.is_database(ledger):
            # A send that has not left would be gone with its debit.
            self.await_sends(ledger)
            header = partial(self.net.get, f"/v1/ledgers/{ledger}/header")
            first = header()
            promise(until(lambda: header() != first, PATIENCE_S), "an agent makes no step")
            self.net.lose_and_restore(ledger, backup)
        else:
            self.net.run("nodes", "stop", *self.node_names(ledger))
            self.net.run("backup", f"newest-{ledger}", "--ledger", ledger)
            Disks(self.net.root, ledger).restore(backup)
        health = partial(self.net.run, "health", check=False)
        words = f"Ledger ({NAMES[ledger]}|{ledger}) was restored"
        is_shown = until(lambda: re.search(words, health().stdout), PATIENCE_S, 1)
        promise(is_shown, f"`health` does not show the restore of {NAMES[ledger]}")

    def replay(self, ledger):
        """restore-a-database.md"""
        host, server = self.net.host, re.search(r"@([^?]*)", self.net.database(ledger))[1]
        flags = ["--config", host / f"ledger-{ledger}-0.toml", "--server", server]
        flags += ["--url-file", host / f"keys/ledger-{ledger}-0.url"]
        for verb in "replay", "open-gate":
            command = partial(self.attempt, "postgres", verb, *flags)
            promise(until(command, PATIENCE_S, 1), f"`{verb}` fails: {self.last_error}")
        agent = self.net.nodes()[f"ledger/{ledger}/0"]
        promise(until(partial(self.net.is_ready, agent), PATIENCE_S), "a replayed ledger stands")

    def await_sends(self, ledger):
        query = "select key from tidewater.sends where status = 'waiting'"
        has_sent = until(lambda: not self.net.sql(ledger, query), PATIENCE_S)
        promise(has_sent, f"the sends of {NAMES[ledger]} wait for good")

    def drain(self):
        if not self.is_relaying:
            self.toggle_relayer()
        for ledger in filter(self.users.is_database, self.ledgers):
            self.await_sends(ledger)
        # A refusal may be sent between the readings of a lane's two ends, so look twice.
        promise(self.net.drained(PATIENCE_S) and self.net.drained(PATIENCE_S), "a lane stands")

    def claims(self):
        for source, destination in itertools.permutations(self.ledgers, 2):
            read = partial(self.runbooks.attempt, "limits", "claims", f"{source}/{destination}")
            for claim in need(until(read, PATIENCE_S), "`limits claims`")["claims"]:
                yield source, destination, claim

    def check(self):
        self.pay_claims()
        for source, destination in itertools.permutations(self.ledgers, 2):
            self.users.pay(source, destination, self.draw.choice(USERS))
        self.drain()
        self.users.check(self.ledgers)
        promise(until(lambda: self.runbooks.attempt("positions"), 10), "`positions` disagrees")
        show = partial(self.net.json, "committee", "show", check=False)
        promise(until(lambda: show().get("settled"), PATIENCE_S, 1), "a handover never ends")
        evidence = self.net.get("/v1/evidence")["items"]
        promise(not evidence, f"an honest node is named: {short(evidence)}")
        say(f"{len(self.users.payments)} payments explain every balance")


def play(net):
    parser = argparse.ArgumentParser()
    parser.add_argument("seed", type=int)
    parser.add_argument("--rounds", type=int, default=4)
    parser.add_argument("--kinds")
    parser.add_argument("--control", action="store_true")
    parser.add_argument("--upgrade", action="store_true")
    options = parser.parse_args()
    draw = random.Random(options.seed)
    kinds = draw.choice(["rr", "rrr", "rrr", "rp", "rrp", "rpp"])
    kinds = options.kinds or kinds
    net.replicas = draw.choice([1, 1, 1, 1, 1, 4])
    if options.upgrade:
        net.program, net.replicas = os.environ["TIDEWATER_OLD_BIN"], 4
    say(f"seed {options.seed}: ledgers {kinds}, {net.replicas} replicas")
    operators = Operators(net, draw, kinds)
    try:
        if options.upgrade:
            operators.upgrade()
        for _ in range(options.rounds):
            operators.act()
            if not options.control:
                operators.restore(draw.choice([1, 1, 1, 2, 2, len(operators.ledgers)]))
            operators.check()
    except Bug as broken:
        for command in ("health", "lanes", "positions"):
            net.show(command)
        return [str(broken)]
    return []


if __name__ == "__main__":
    main(play)
