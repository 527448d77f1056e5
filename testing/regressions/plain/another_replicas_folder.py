#!/usr/bin/env python3
# test: a_peers_log_of_votes_counts_as_lost
#   bug: promises-13
"""promises-13: a replica takes another replica's vote log for its own, and panics at every start.

Two of london's replicas go down, so that the others vote to skip a view, and are then stopped too. Replica 0 lost its disk, and is given a copy of
replica 1's data folder. It must join its ledger, or else refuse the folder without a panic. --control gives it a copy of its own folder.
"""

import shutil

from lib import *

pay = lambda: net.run("send", "transfer", "--from", "0/9", "--to", "1/9", "--amount", "1", "--wait", "--timeout", "30", check=False)

with Net() as net:
    net.start(*SMALL)
    pay().returncode == 0 or failed("the first payment")
    net.run("nodes", "stop", "ledger/0/2", "ledger/0/3")
    time.sleep(5)
    net.run("nodes", "stop", "ledger/0/0", "ledger/0/1")
    data, log = net.host / "data", net.host / "logs/ledger-0-0.log"
    shutil.copytree(data / f"ledger-0-{int(not CONTROL)}", data / "copy")
    shutil.rmtree(data / "ledger-0-0")
    (data / "copy").rename(data / "ledger-0-0")
    before = len(log.read_text())
    net.run("nodes", "start", "ledger/0/0", "ledger/0/1", "ledger/0/2", check=False)
    is_paid = pay().returncode == 0
    since = log.read_text()[before:]
    if panics := re.findall(r"panicked at .*\n(.*)", since):
        verdict(False, f"with a copy of another replica's folder, ledger/0/0 panicked {len(panics)} times: {panics[0]}. A payment was made: {is_paid}")
    if not is_paid:  # it may refuse the folder, or wait for all of its peers
        net.run("nodes", "start", "ledger/0/3")
        pay().returncode == 0 or failed("no payment with every replica started")
    verdict("panicked" not in log.read_text()[before:], "it looked for a panic of ledger/0/0 with a copy of another replica's folder")
