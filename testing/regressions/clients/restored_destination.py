# test: no_receipt_of_a_forked_destinations_lost_history_counts
#   bug: clients-32
"""After its destination has forked, a message's outcome is never read from the lost history. `--control` stops the stale replica."""

import os
import signal
import sys
import time
from collections import Counter

from common import SMALL, Cut, Net, http, until, verdict
from fixture import Disks

with Net() as net:
    assert net.up(*SMALL, "--recovery-delay", 0)
    frankfurt = Disks(net.root, 1, range(1, 4))
    frankfurt.snapshot()
    net.down()
    link = Cut(net, ledger=1, replica=0)
    assert net.up()
    assert until(lambda: net.json("health", check=False)["ledgers"][1]["not_ready"] == [])

    # london must not learn the outcome, or that would stand. So an earlier message to it has to wait.
    net.run("limits", "pause", "frankfurt/london", *net.governors(0))
    net.run("send", "notice", "--from", "frankfurt/2", "--to", "london/2", "--text", "held up")

    # frankfurt credits a payment. Then replica 0 is cut off, and the other three go back to a snapshot.
    balances = lambda: [net.balance(it) for it in ("london/1", "frankfurt/1")]
    before, expiry = balances(), time.time() + 22
    net.run("send", "transfer", "--from", "london/1", "--to", "frankfurt/1", "--amount", "50", "--wait", "--expires-in", "20")
    lost = net.json("send", "transfer", "--from", "frankfurt/2", "--to", "2/2", "--amount", "1")["transaction"]
    time.sleep(2)
    link.cut()
    stale = net.pid("ledger/1/0")
    os.kill(stale, signal.SIGSTOP)
    try:
        time.sleep(max(0, expiry - time.time()))
        frankfurt.fork()
        net.run("limits", "resume", "frankfurt/london", *net.governors(0))
        frankfurt.be_adopted(0, 2)
        stage = lambda: net.json("status", "london/frankfurt/0", check=False).get("stage")
        assert until(lambda: stage() == "refunded"), stage()
    finally:
        os.kill(stale, signal.SIGCONT)
    if "--control" in sys.argv:
        net.run("nodes", "stop", "ledger/1/0")
    print("the payer's and the payee's balances, before and after:", before, balances())
    _, url = net.explorer()
    stages = Counter(stage() for _ in range(20))
    print("`status` in 20 runs:", dict(stages))
    print("the gateway in 20 requests:", dict(Counter(http(f"{url}/v1/messages/0/1/0")[1].get("stage") for _ in range(20))))
    proved = Counter(net.json("proof", "london/frankfurt/0", "--out", f"{it}.proof", check=False).get("outcome") for it in range(12))
    print("`proof` in 12 runs:", dict(proved))
    print("the lost transaction's receipt in 12 requests:", dict(Counter(http(f"{url}/v1/transactions/{lost}")[0] for _ in range(12))))
    verdict(not stages["applied"] and not proved["delivered"], "a refunded payment is called applied, on a receipt of a lost history")
