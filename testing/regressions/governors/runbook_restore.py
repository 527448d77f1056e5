# test: the_runbook_restores_a_reference_ledger_from_before_the_retention_a_change_and_a_join
#   arguments: reference
#   bug: governors-45
# test: the_runbook_restores_a_database_from_before_the_retention_a_change_and_a_join
#   arguments: postgres
# test: the_runbook_restores_a_reference_ledger_from_before_a_switch_and_then_a_join
#   arguments: reference switch-first
# test: the_runbook_restores_a_database_from_before_a_join_and_then_a_switch
#   arguments: postgres switch-last
"""The runbook for a restore, to the letter and under load, from a backup that is older than the retention, a change of committee and a join.

Afterwards every lane moves, nothing was paid or refunded twice, the sums agree, and whatever was in doubt has been listed and resolved.
Usage: runbook_restore.py reference|postgres [switch-first|switch-last], where the backup is of rules 1 and the switch comes before or after the join.
--control: nothing is pruned. Needs pynacl, and for `postgres` psycopg and PostgreSQL."""

import collections
import random
import threading

from nacl.signing import SigningKey

from load import ACCOUNTS, Gateway, Load, minor, tagged, u
from ops import CONTROL, is_free, main, need, say, subprocess, sys, time, until

IS_DATABASE, RETENTION_S, NAMES = "postgres" in sys.argv, 600 if CONTROL else 5, ["london", "frankfurt", "madrid"]
SWITCH = next((it for it in sys.argv if it in ("switch-first", "switch-last")), None)


class Bank(Load):
    """The load, whose payers on london can be held. If london is a database, they pay through SQL."""

    def __init__(self, net):
        self.local, self.open, self.held = threading.local(), threading.Event(), set()
        self.open.set()
        super().__init__(net, (0, 1), pause=0.5)

    @property
    def pause(self):
        """A payer asks for this between two payments."""
        if self.local.ledger == 0:
            self.held.add(threading.get_ident()), self.open.wait(), self.held.remove(threading.get_ident())
        return self.seconds

    @pause.setter
    def pause(self, seconds):
        self.seconds = seconds

    def hold(self):
        self.open.clear()
        need(until(lambda: len(self.held) == len(ACCOUNTS), 40), "london's payers did not stop")

    def _pay(self, ledger, account):
        self.local.ledger = ledger
        if ledger or not IS_DATABASE:
            return super()._pay(ledger, account)
        draw, number = random.Random(account), 0
        while not self.stopping and time.time() < self.end:
            to, amount, number = draw.choice(self.destinations[1:]), draw.randint(1, 9999), number + 1
            payee = "nobody" if draw.random() < 0.2 else str(draw.choice(ACCOUNTS))
            self.sql("select ledger.pay(%s, %s, %s, %s, 'EUR', %s / 100.0, 'load')", (f"k{number}", str(account), NAMES[to], payee, amount), "application")
            self.sent.append(dict(source=0, destination=to, payer=account, payee=payee, amount=amount))
            time.sleep(self.pause)

    def sql(self, text, values=(), role="owner"):
        import psycopg
        for _ in range(200):
            try:
                with psycopg.connect(self.net.info["ledgers"]["databases"]["london"][role], autocommit=True) as link:
                    return link.execute(text, values).fetchall()
            except psycopg.OperationalError:
                time.sleep(0.3)
        raise RuntimeError("the database does not answer")

    def count(self, *statuses):
        return self.sql("select count(*) from tidewater.sends where status = any(%s)", [list(statuses)])[0][0]

    def balance(self, gateway, ledger, account):
        if ledger or not IS_DATABASE:
            return super().balance(gateway, ledger, account)
        return minor(self.sql("select balance from ledger.balances where account = %s and asset = 'EUR'", [str(account)])[0][0])


def start(net):
    first = next(it for it in random.sample(range(2000, 7000, 125), 40) if all(map(is_free, range(it, it + 125))))
    london = "'ledger/0/0', 'database/0'" if IS_DATABASE else "'ledger/0/0..3'"
    (net.root / "topology.toml").write_text(
        "rules = 1\n" * bool(SWITCH)
        + f"single_copy = true\nopen = true\naccounts = 200\nretention_s = {RETENTION_S}\n[parameters]\ncheckpoint_ms = 100\nsnapshot_ms = 1000\n[parameters.limits]\ncap = {10**12}\nbytes_per_s = {64 << 20}\n"
        + "[ledger.0]\nkind = 'postgres'\n" * IS_DATABASE
        + f"[[host]]\nname = 'local'\naddress = '127.0.0.1'\nfirst_port = {first}\nnodes = [{london}, 'ledger/1/0..3', 'validator/0..3', 'relayer/0']\n")
    net.run("init", "topology.toml")
    need(net.up(), "up")


def switch(net):
    net.change("--rules", 2, name="switch.toml")
    need(net.settled(), "the switch did not settle")


def lane(net, source, destination):
    find = lambda: next((it for it in net.json("lanes", check=False).get("lanes", [])
                         if (it["source"], it["destination"]) == (source, destination) and None not in (it["sent"], it["applied"])), None)
    return need(until(find, 30), "`lanes`")


def open_lane(net, source, destination):
    name = f"{NAMES[source]}/{NAMES[destination]}"
    net.run("limits", "set", name, "--asset", "EUR", "--cap", 10**9, *net.governors(destination))
    net.run("limits", "resume", name, *net.governors(destination))


def outlive_the_retention(net, source, destination, insists=True, first_nonce=0):
    """A replica prunes only below its last two snapshots, and makes one for each 100,000 messages. Returns whether the source has pruned the present.
    If it `insists`, a source that has not done so soon gets the work for one more snapshot, and more time."""
    gateway = Gateway(net)
    network, seed = bytes.fromhex(gateway.get("/v1/network")["id"]), bytes.fromhex((net.dir / "faucet/seed.key").read_text().split()[1])
    key = SigningKey(tagged("tidewater/faucet/account", seed + u(2, source) + u(8, 98)))

    def prunes_after(nonces, seconds):
        for nonce in nonces:
            body = u(2, source) + u(8, 98) + u(8, first_nonce + nonce) + bytes(key.verify_key) + b"\0\0" + u(4, 2000) + (u(2, destination) + b"\x0298\0\1" + u(4, 0)) * 2000
            body += key.sign(b"\0" + tagged("tidewater/transaction/2", network + body)).signature
            need(until(lambda: gateway.ask("/v1/transactions", {"transaction": body.hex()})[0] == 200, 40), "the notices were not sent")
        return until(lambda: gateway.ask(f"/v1/ledgers/{source}/accounts/98/transactions/{first_nonce}")[0] == 410, seconds)

    if prunes_after(range(110), 20):
        return True
    insists and say("the source has not pruned in 20 s, and gets more work and time")
    return insists and prunes_after(range(110, 165), 90)


def copy(source, target):
    subprocess.run(["rm", "-rf", target], check=True), subprocess.run(["cp", "-a", source, target], check=True)


def play(net):
    start(net)
    load, bugs = Bank(net), []
    database = net.host / "data/database-0"

    # limits.md, "Backups". A database's backup has sends that wait.
    if IS_DATABASE:
        net.run("nodes", "stop", "ledger/0/0")
        need(until(lambda: load.count("waiting") >= 40, 30), "no send waits")
        net.run("nodes", "stop", "database/0"), copy(database, net.root / "backup"), net.run("nodes", "start", "database/0", "ledger/0/0")
    else:
        net.backup(0, "backup")
    say("the backup is made")

    SWITCH == "switch-first" and switch(net)
    # One change replaces a validator, whose key is erased, and admits madrid.
    net.run("committee", "candidate", "validator/4"), net.run("ledger", "candidate", "madrid", "--accounts", 100)
    net.change("--remove", "validator/0", "--add", "validator-4.member", "--add-ledger", "madrid.ledger")
    need(net.settled() and until(lambda: not net.vote_key(0).exists(), 30), "the change did not settle")
    net.run("nodes", "stop", "validator/0")
    orders = [threading.Thread(target=lambda to=to: [open_lane(net, it, to) for it in {0: [2], 1: [2], 2: [0, 1]}[to]]) for to in range(3)]
    [it.start() for it in orders], [it.join() for it in orders]
    need(until(lambda: net.run("send", "transfer", "--from", "frankfurt/99", "--to", "madrid/99", "--amount", 9, "--wait", check=False).returncode == 0, 30), "a lane to madrid")
    time.sleep(2)
    load.add(2, opening=0)
    SWITCH == "switch-last" and switch(net)
    time.sleep(4)
    CONTROL or say("frankfurt has pruned:", outlive_the_retention(net, 1, 2, insists=False))
    time.sleep(4)

    # So that the record says what each account must hold, none of london's own payments is under way when its disks fail.
    load.hold()
    sent = [lane(net, 0, it)["sent"] for it in (1, 2)]
    is_quiet = lambda: not load.count("waiting", "sent") if IS_DATABASE else all(lane(net, 0, it + 1)["applied"] >= sent[it] for it in (0, 1))
    need(until(is_quiet, 40), "london's payments did not arrive")
    if IS_DATABASE:
        need(not load.count("returned"), "a send was returned")
        net.run("nodes", "stop", "ledger/0/0", "database/0"), copy(net.root / "backup", database), net.run("nodes", "start", "database/0", "ledger/0/0")
    else:
        net.restore(0, "backup")
        load.open.set()  # Nothing in its runbook stops a reference ledger's clients.
    say("restored, after", len(load.sent), "transfers")

    # docs/operating and postgres.md, "After a restore".
    if not until(lambda: "backup" in net.run("health", check=False).stdout, 60):
        return ["`health` did not report the restore"]
    net.run("recovery", "propose", "plan.toml"), net.order("plan.toml", 0)
    open_lane(net, 2, 0)
    said = [net.json("recovery", "reconcile", "plan.toml", "--key", net.key(0, it)) for it in (0, 1)][-1]
    if not said["in_effect"]:
        return [f"the reconciliation did not take effect: {said}"]
    say("reconciled:", [{**it["report"], "lost": len(it["report"]["lost"])} for it in said["lanes"]])
    for other in (1, 2):
        net.adopt("plan.toml", other, "london")
    if IS_DATABASE:
        if not until(lambda: not load.count("waiting"), 40):
            return ["sends from the backup still wait"]
        time.sleep(2)
        say("lost payments debited:", load.sql("select ledger.debit_lost_payments()"), "sends in doubt:", load.count("in_doubt"))
        # The destinations' operators say that they credited all but those to nobody.
        load.sql("select tidewater_private.resolve(id, recipient <> 'nobody') from tidewater.sends where status = 'in_doubt'")
        load.open.set()
    time.sleep(5)
    load.stop()
    if not load.drained(40):
        return ["the lanes did not drain: " + net.run("lanes", check=False).stdout]
    for other in NAMES[1:]:
        claims = net.json("limits", "claims", f"{other}/london")["claims"]
        say(f"claims from {other}:", dict(collections.Counter(it["cause"] for it in claims)))
        # No refused payment still has its debit: a database has sent those again, and got them back.
        for it in (it for it in claims if it["cause"] != "lost_refund"):
            need(it["cause"] != "in_doubt", "so few refusals are all kept")
            net.run("limits", "pay-out", f"{other}/london", "--claim", it["claim"], *net.governors(0))
        if rest := [it["claim"] for it in claims if it["cause"] == "lost_refund"]:
            net.run("limits", "dismiss", f"{other}/london", "--claim", rest[0], "--through", rest[-1], *net.governors(0))

    bugs += [f"no payment arrives from {a} at {b}" for a in NAMES[1:] for b in NAMES if a != b and not net.pays(a, b)]
    if IS_DATABASE:
        for to in NAMES[1:]:
            load.sql("select ledger.pay(%s, '99', %s, '99', 'EUR', 0.01, '')", [to, to], "application")
        bugs += ["sends are left without an outcome"] * (not until(lambda: not load.count("waiting", "sent", "in_doubt"), 20))
        bugs += [f"a false outcome: {it}" for it in load.sql("select distinct recipient = 'nobody', status from tidewater.sends") if it[0] == (it[1] == "delivered")]
    else:
        bugs += [f"no payment arrives from london at {it}" for it in NAMES[1:] if not net.pays("london", it)]
    until(lambda: not load.differences(), 3)
    differences = load.differences()
    say(len(load.sent), "transfers; other answers:", load.odd[:3], "differences:", differences)
    if any(ledger or it < 0 for (ledger, _), it in differences.items()):
        bugs += [f"something was paid twice or lost: {differences}"]
    elif differences:
        bugs += [f"the sums do not agree: london's payers hold {sum(differences.values()) / 100:.2f} EUR too much, which no list names and no command resolves"]
    return bugs + ["`positions` does not agree after everything was resolved"] * (net.show("positions").returncode != 0)


if __name__ == "__main__":
    main(play)
