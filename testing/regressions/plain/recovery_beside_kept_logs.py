#!/usr/bin/env python3
# test: a_recovery_goes_on_beside_newer_logs_of_votes
#   bug: ledger-31
"""ledger-31: a ledger whose stores went back to a backup, and whose logs of votes did not, stands although its governors order a recovery.

--control restores the logs too. --one keeps only replica 0's, which is a race. --cure then removes the logs, and repeats the order.
"""

import shutil

from lib import *

KEPT = [] if CONTROL else [0] if "--one" in sys.argv else range(4)
send = lambda number, *more: net.run("send", "transfer", "--from", f"0/{number}", "--to", f"1/{number}", "--amount", "1", *more, check=False)
health = lambda: net.run("health", check=False).stdout


def recovers(number):
    net.run("nodes", "start", "ledger/0/0..3", check=False)
    until(lambda: "and refuses to sign" in health(), 40) or failed("health advised no recovery")
    net.run("recovery", "propose", f"{number}.toml")
    for key in net.governors(0)[1::2]:
        net.run("recovery", "order", f"{number}.toml", "--key", key, "--timeout", "15", check=False)
    for key in net.governors(0)[1::2]:
        net.run("recovery", "reconcile", f"{number}.toml", "--key", key, "--timeout", "15", check=False)
    return all(send(number, "--timeout", "25").returncode == 0 for _ in range(30))


with Net() as net:
    net.start(*SMALL)
    send(1, "--wait").returncode == 0 or failed("the first payment")
    data = [net.host / f"data/ledger-0-{it}" for it in range(4)]
    net.run("nodes", "stop", "ledger/0/0..3")
    for it in data:
        shutil.copytree(it, net.root / it.name)
    net.run("nodes", "start", "ledger/0/0..3")
    for _ in range(25):
        send(2, "--wait").returncode == 0 or failed("a payment")
    net.run("nodes", "stop", "ledger/0/0..3")
    for index, it in enumerate(data):
        part = "store" if index in KEPT else ""
        shutil.rmtree(it / part)
        shutil.copytree(net.root / it.name / part, it / part)
    goes_on = recovers(9)
    print(health())
    if not goes_on and "--cure" in sys.argv:
        net.run("nodes", "stop", "ledger/0/0..3")
        [shutil.rmtree(it / "engine") for it in data]
        print("without the logs, it goes on:", recovers(10), health())
    verdict(goes_on, "it looked for a ledger that stands after its governors ordered a recovery, beside a kept log of votes")
