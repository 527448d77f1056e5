"""A replica that once lagged by more than `retention_s` lacks finality proofs for good, and so does
its "verified" backup.

After frankfurt's restore from it, receipts within `keep_bytes` are gone, a replica with a new disk
never becomes ready, and london's later restore debits payments from nobody. --control: the replica
is not paused. --stop: it is killed, and not paused. --retention N: another retention than 2 s (the
default is 600).
"""

import os
import shutil
import signal
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal
from types import SimpleNamespace as S

from lib import CONTROL, main, need, say, until

RETENTION = int(sys.argv[sys.argv.index("--retention") + 1]) if "--retention" in sys.argv else 2
STOP = "--stop" in sys.argv


def play(net):
    net.start(
        "rr",
        top=f"retention_s = {RETENTION}\nkeep_bytes = {1 << 30}",
        parameters="snapshot_ms = 1000",
    )

    def pay():
        span = net.send(0, 7, dict(dst=1, to="9", amount=10000, mark="x"))["spans"][0]
        return net.get(f"/v1/messages/0/1/{span['start']}/receipt?wait_ms=5000")

    net.backup(0, "london")
    [pay() for _ in range(5)]
    bugs, load = [], S(pause=0.01)

    def payer():
        for _ in range(20000):
            if load.pause is None:
                break
            time.sleep(load.pause or 0)
            net.send(0, 7, dict(dst=1, to="9", amount=10000, mark="x"))

    (thread := threading.Thread(target=payer, daemon=True)).start()
    for _ in range(3 if RETENTION < 60 else 1):  # A race decides whether one absence leaves a gap.
        time.sleep(1)
        pid = net.nodes()["ledger/1/0"]["pid"]
        CONTROL or (
            net.run("nodes", "stop", "ledger/1/0") if STOP else os.kill(pid, signal.SIGSTOP)
        )
        time.sleep(3)
        load.pause = max(0.01, RETENTION / 600)
        time.sleep(RETENTION)
        load.pause = 0.01
        time.sleep(1)
        CONTROL or (
            net.run("nodes", "start", "ledger/1/0") if STOP else os.kill(pid, signal.SIGCONT)
        )
        time.sleep(1.5)
        need(
            until(lambda: net.is_ready(net.nodes()["ledger/1/0"]), 60), "the replica did not return"
        )
    load.pause = None
    thread.join()
    count = pay()["end"]
    # A snapshot needs 100,000 messages. The blocks after the newest one are signed again at a
    # start.
    for _ in range(28):
        net.send(1, 98, *[dict(kind="notice", dst=0, to="98", mark="")] * 4000)
    need(net.drained(), "the lanes")
    time.sleep(2)
    # Where each replica has a host of its own, every backup on that host is of that replica.
    backup = need(
        next(
            (
                f"backup-{n}"
                for n in range(60)
                if "ledger-1-0" in net.backup(1, f"backup-{n}")["ledgers"][0]["source"]
            ),
            None,
        ),
        "a backup of that replica",
    )
    pay()
    net.lose_and_restore(1, backup)
    net.recover(1)
    need(net.drained(), "the lanes")
    gone = [
        it
        for it in ThreadPoolExecutor(4).map(
            lambda n: net.ask(f"/v1/messages/0/1/{n}/receipt")[0], range(count)
        )
        if it == 410
    ]
    say([it for it in net.run("health", check=False).stdout.splitlines() if "History" in it])
    bugs += [
        f"the receipts of {len(gone)} of {count} payments are gone, although the backup has their "
        "blocks"
    ] * bool(gone)

    net.run("nodes", "stop", "ledger/1/3")
    shutil.rmtree(net.host / "data/ledger-1-3")
    net.run("nodes", "start", "ledger/1/3")
    if not until(lambda: net.is_ready(net.nodes()["ledger/1/3"]), 30):
        bugs.append("a replica with a new disk is not ready after 30 s")
        net.show("health")

    net.lose_and_restore(0, "london")
    report = net.recover(0, "second.toml")["lanes"][0]["report"]
    need(net.drained(), "the lanes")
    say(
        f"london's `reconcile` lists {len(report['lost'])} of {count + 1} payments. Complete: "
        f"{report['is_complete']}"
    )
    made = sum(
        Decimal(net.json("balance", it)["balances"]["EUR"]) - 10**10
        for it in ("london/7", "frankfurt/9")
    )
    return bugs + [
        f"after london's restore, payer and payee hold {made} EUR too much, although nothing was "
        "pruned"
    ] * bool(made)


main(play)
