"""Upgrades a network under load, one node at a time, and then switches its rules.

Its argument is the program that `build` makes. New-york stays behind until the end. Tokyo is a
database."""

import hashlib
import itertools
import os
import re
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from functools import partial
from pathlib import Path

# `up` and every command run the program that is installed at one path, as on an operator's host.
OLD, NEW = (Path(it).resolve() for it in (os.environ["TIDEWATER_BIN"], sys.argv[1]))
FOLDER = tempfile.TemporaryDirectory(dir=NEW.parent)
INSTALLED = Path(FOLDER.name) / "tidewater"
shutil.copy(OLD, INSTALLED)
os.environ["TIDEWATER_BIN"] = str(INSTALLED)
SCRIPTS = Path(__file__).resolve().parents[1] / "regressions"
sys.path[:0] = [str(SCRIPTS / "governors"), str(SCRIPTS)]

import psycopg  # noqa: E402
from load import Gateway, Load  # noqa: E402
from ops import main, need, say, until  # noqa: E402
from runbook import blocks  # noqa: E402

LIMIT_S, BEHIND = 10, 2
SECTION = "One node at a time"


class Arrivals:
    """Notes by when each payment of `load` had its receipt."""

    def __init__(self, net, load):
        for lane in itertools.permutations(load.destinations, 2):
            threading.Thread(target=self.watch, args=(net, load, lane), daemon=True).start()

    def watch(self, net, load, lane):
        gateway = Gateway(net)
        while not time.sleep(0.3):
            of_lane = (it for it in load.sent if (it["source"], it["destination"]) == lane)
            waiting = [it for it in of_lane if "arrived" not in it]
            if waiting:
                last = max(it["sequence"] for it in waiting)
                while gateway.ask("/v1/messages/{}/{}/{}/receipt".format(*lane, last))[0] != 200:
                    time.sleep(0.2)
                for it in waiting:
                    it["arrived"] = time.time()


class DatabasePayments(threading.Thread):
    """Pays from london to tokyo and back, and times each payment until its outcome is known."""

    def __init__(self, net):
        super().__init__(daemon=True)
        self.net, self.times, self.stopping, self.has_ended = net, [], False, False
        self.start()

    def run(self):
        url = self.net.info["ledgers"]["databases"]["tokyo"]["application"]
        with psycopg.connect(url, autocommit=True) as database:
            while not self.stopping:
                for pay in (self.pay_out, self.pay_back):
                    began = time.time()
                    pay(database)
                    self.times.append(time.time() - began)
        self.has_ended = True

    def pay_out(self, _):
        flags = ["--from", "london/1", "--to", "tokyo/1", "--amount", 1, "--timeout", 120]
        self.net.run("send", "transfer", *flags, "--wait")

    def pay_back(self, database):
        key = str(len(self.times))
        database.execute("select ledger.pay(%s, '0', 'london', '1', 'EUR', 1::numeric, '')", [key])
        status = "select status from tidewater.sends where key = %s"
        need(until(lambda: database.execute(status, [key]).fetchone() == ("delivered",), 120), key)


def upgrade(net, nodes):
    for node in nodes:
        (stop, start, health), *_ = blocks("upgrade.md", SECTION, NODE=node)
        for command in (stop, start):
            net.run(*command.split()[1:])
        need(until(partial(is_back, net, health, node), 120), f"the return of {node}")
        need(Path(f"/proc/{net.pid(node)}/exe").samefile(NEW), f"the new program of {node}")


def is_back(net, command, node):
    health = net.json(*command.split()[1:], check=False)
    if "error" in health:
        return False
    if node.startswith("ledger"):
        return not health["ledgers"][int(node.split("/")[1])]["not_ready"]
    has_relayers = all(it["relayers"] for it in health["ledgers"])
    return has_relayers and all(it["voting"] for it in health["validators"])


def downgrade(net, node, *role):
    """Starts the earlier program on a node's data, which it must refuse and leave as it is."""
    name = node.replace("/", "-")

    def contents():
        files = [*net.host.glob(f"data/{name}/**/*"), *net.host.glob(f"keys/{name}.*")]
        return {(it, hashlib.sha256(it.read_bytes()).digest()) for it in files if it.is_file()}

    net.run("nodes", "stop", node)
    before = contents()
    command = [OLD, *role, "--config", net.host / f"{name}.toml"]
    done = subprocess.run(command, capture_output=True, text=True, timeout=60, check=False)
    say(node, done.stderr.strip()[-300:])
    if done.returncode == 0 or not re.search("[Rr]un the .* that wrote it", done.stderr):
        yield f"the earlier program does not say why it cannot run {node}"
    if changed := contents() ^ before:
        yield f"the earlier program changed { ({it.name for it, _ in changed}) }"
    upgrade(net, [node])


def rules(net):
    return [it["rules"] for it in net.json("health", check=False).get("ledgers", [])]


def replicas(*ledgers):
    return [f"ledger/{ledger}/{index}" for index in range(4) for ledger in ledgers]


def play(net):
    net.start("--kinds", "reference,reference,reference,postgres", ledgers=4)
    if net.show("committee", "propose", "early.toml", "--rules", 3).returncode == 0:
        yield "the shipped program has rules 3"
    INSTALLED.with_name("new").symlink_to(NEW)
    INSTALLED.with_name("new").replace(INSTALLED)
    _, net.url = net.explorer()
    opening, load = net.money("london/1"), Load(net, [0, 1, BEHIND], pause=1, seconds=800)
    Arrivals(net, load)
    database = DatabasePayments(net)

    upgrade(net, ["relayer/0", "validator/0", *replicas(0, 1), "ledger/3/0"])
    said = net.show("committee", "propose", "early.toml", "--rules", 3).stderr
    if "validator/1" not in said or "ledger/2/0" not in said or "ledger/0/0" in said:
        yield "a switch does not wait for exactly the nodes that lack its rules"
    upgrade(net, [f"validator/{it}" for it in (1, 2)])
    yield from downgrade(net, "ledger/0/1", "replica")

    switched = time.time()
    net.change("--rules", 3, "--without", "new-york", "--except", "validator/3")
    need(until(lambda: rules(net) == [3, 3, 2, 3], 120), "the switch")
    if not re.search(r"have not switched to rules 3.*: new-york\.", net.show("health").stdout):
        yield "`health` does not name the ledger that stays behind"
    upgrade(net, ["validator/3"])
    yield from downgrade(net, "validator/1", "validator")
    url_file = net.host / "keys/ledger-3-0.url"
    yield from downgrade(net, "ledger/3/0", "postgres", "agent", "--url-file", url_file)
    upgrade(net, replicas(BEHIND))
    need(until(lambda: rules(net) == [3] * 4, 120), "new-york's switch")
    caught_up = time.time()
    need(net.settled(), "new-york's handover")

    database.stopping = True
    database.join()
    yield from load.check()
    if not database.has_ended or net.money("london/1") != opening:
        yield "a payment to or from the database was lost"
    need(until(lambda: all("arrived" in it for it in load.sent), 60), "every receipt")
    times = list(database.times)
    for it in load.sent:
        had_to_wait = it["destination"] == BEHIND and it["arrived"] > switched
        times.append(it["arrived"] - max(it["began"], caught_up * had_to_wait))
    say(f"the slowest of {len(times)} payments took {max(times):.1f} s")
    if max(times) > LIMIT_S:
        yield f"{sum(it > LIMIT_S for it in times)} payments took over {LIMIT_S} s"


main(lambda net: list(play(net)))
