#!/usr/bin/env python3
# test: health_names_stores_that_are_older_than_their_logs_of_votes
#   bug: ledger-35
"""ledger-35: london's stores go back to a backup, its logs of votes do not, and no validator saw the lost blocks. It stands, and `health` must say why, and what ends that."""

import shutil

from fixture import Disks
from lib import *

LONDON, OTHERS = "ledger/0/0..3", ["validator/0..3", "relayer/0"]
nodes = lambda *args: net.run("nodes", *args)
sends = lambda *more: net.run("send", "transfer", "--from", "0/1", "--to", "1/1", "--amount", "1", "--timeout", "40", *more, check=False).returncode == 0
health = lambda: net.run("health", check=False).stdout

with Net() as net:
    net.start(*SMALL)
    sends("--wait") or failed("the first payment")
    data = [net.host / f"data/ledger-0-{it}" for it in range(4)]
    nodes("stop", *OTHERS)
    paused = net.signal(signal.SIGSTOP, *(f"ledger/0/{it}" for it in range(4)))
    time.sleep(1)
    for it in data:
        shutil.copytree(it / "store", net.root / it.name)
    for pid in paused:
        os.kill(pid, signal.SIGCONT)
    all(sends() for _ in range(5)) or failed("the payments after the backup")
    nodes("stop", LONDON)
    for it in data:
        shutil.rmtree(it / "store"), shutil.copytree(net.root / it.name, it / "store")
    nodes("start", LONDON, *OTHERS)
    until(lambda: "`engine` folder away" in health(), 40) or verdict(False, f"`health` does not say why the ledger stands:\n{health()}")
    nodes("stop", LONDON)
    for it in data:
        shutil.rmtree(it / "engine")
    nodes("start", LONDON)
    until(lambda: "and refuses to sign" in health(), 60) or verdict(False, f"`health` does not name the next step:\n{health()}")
    Disks(net.root, 0).vouch()
    verdict(bool(until(lambda: monitor(net, "ledger/0/0", "/readyz"), 60)), "it looked for a ledger that stands after its operator did what `health` says")
