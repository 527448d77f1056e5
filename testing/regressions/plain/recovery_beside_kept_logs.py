#!/usr/bin/env python3
# test: old_stores_are_refused_beside_newer_logs_of_votes_and_the_newest_go_on
#   bug: ledger-31
"""ledger-31: a ledger whose stores went back to a backup, and whose logs of votes did not, is refused. It must go on once its newest stores are back.

--control restores the logs too. --one keeps only replica 0's.
"""

import shutil

from fixture import Disks
from lib import *

KEPT = [] if CONTROL else [0] if "--one" in sys.argv else range(4)
send = lambda number, *more: net.run("send", "transfer", "--from", f"0/{number}", "--to", f"1/{number}", "--amount", "1", *more, check=False)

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
    net.run("backup", "newest", "--ledger", "london")
    for index, it in enumerate(data):
        part = "store" if index in KEPT else ""
        shutil.rmtree(it / part)
        shutil.copytree(net.root / it.name / part, it / part)
    net.run("nodes", "start", "ledger/0/0..3", check=False)
    london = Disks(net.root, 0)
    london.expect_refusal()
    net.run("nodes", "stop", "ledger/0/0..3")
    net.run("restore", "newest", "--ledger", "london")
    net.run("nodes", "start", "ledger/0/0..3")
    len(KEPT) > 1 or london.vouch()
    goes_on = all(send(9, "--timeout", "60").returncode == 0 for _ in range(30))
    is_whole = goes_on and float(net.balance("1/2")) - float(net.balance("0/2")) == 50
    verdict(is_whole, "it looked for a ledger that stands, or lacks a payment, with its newest stores beside its logs of votes")
