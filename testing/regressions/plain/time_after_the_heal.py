#!/usr/bin/env python3
"""promises-16: after the validators return, the lanes into a ledger whose replicas restarted without them stand for up to ten more seconds.

Two replicas of frankfurt are down for 25 s, and restart while two validators are down, so frankfurt's time lags. They must not ask the validators again only
every 10 s. --control starts the validators first.
"""

from lib import *

send = lambda *more: net.run("send", "transfer", "--from", "0/1", "--to", "1/1", "--amount", "1", "--asset", "EUR", "--wait", *more)
is_ready = lambda *names: all(monitor(net, it, "/readyz") for it in names)

with Net() as net:
    net.start(*SMALL)
    send()
    net.run("nodes", "stop", "validator/0..1", "ledger/1/2..3")
    time.sleep(25)
    CONTROL and net.run("nodes", "start", "validator/0..1")
    net.run("nodes", "start", "ledger/1/2..3")
    until(lambda: is_ready("ledger/1/2", "ledger/1/3"), 60) or failed("the replicas never came back")
    time.sleep(0.5)
    CONTROL or net.run("nodes", "start", "validator/0..1")
    until(lambda: is_ready("validator/0", "validator/1"), 60) or failed("the validators never came back")
    healed = time.time()
    send("--timeout", "60")
    took = time.time() - healed
    verdict(took < 4, f"with every node ready again, a payment waited {took:.1f} s for its destination to ask the validators the time")
