#!/usr/bin/env python3
# test: a_newcomer_waits_for_no_dead_ledger
#   bug: promises-20
"""promises-20: validators that once lost a disk, and caught up long ago, count as lost for every later ledger, so any dead ledger keeps a newcomer from starting.

Two validators get empty disks, one after the other. Later frankfurt is down, and madrid is admitted. --control keeps the disks.
"""

import shutil

from lib import *

nodes = lambda *args: net.run("nodes", *args)
is_ready = lambda name: bool(monitor(net, name, "/readyz"))

with Net() as net:
    net.start(*SMALL)
    for number in (0, 1):
        nodes("stop", f"validator/{number}")
        CONTROL or shutil.rmtree(net.host / f"data/validator-{number}")
        nodes("start", f"validator/{number}")
        until(lambda: is_ready(f"validator/{number}")) or failed("a validator never caught up")
        net.run("send", "transfer", "--from", "0/1", "--to", "1/1", "--amount", "1", "--wait")
    until(lambda: net.run("health", check=False).returncode == 0) or failed("the network is not healthy")
    net.run("ledger", "candidate", "madrid")
    nodes("stop", "ledger/1/0..3")
    net.change("--add-ledger", "madrid.ledger")
    starts = until(lambda: is_ready("ledger/2/0"), 30)
    print(net.run("health", check=False).stdout)
    verdict(bool(starts), "it looked for a newcomer that waits for a dead ledger, although every validator is up and has caught up")
