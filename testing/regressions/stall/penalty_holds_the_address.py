#!/usr/bin/env python3
# test: deadline::a_strangers_penalties_stop_no_relayer_at_its_address
#   bug: stall-41
"""A stranger's penalties must not be served by an honest relayer at the same address (a NAT, or a proxy before the replicas).

The stranger keeps 200 connections to each replica, each with one tiny false delivery, which costs next to nothing to check.
With --control the stranger has an address of its own.
"""

import multiprocessing, sys, threading, time
from lib import *

LOCAL, CONNECTIONS = "127.0.0.2" if "--control" in sys.argv else "127.0.0.1", 200


def junk(validators):
    return junk_delivery(validators, 1)


def stranger(file, replica):
    validators = [Client(it["address"]) for it in file["validators"][:3]]
    request = [junk(validators)]

    def queue():
        while True:
            try:
                client = Client(replica["address"], local=LOCAL)
                client.link.settimeout(120)
                client.call("Relay/Submit", request[0])
                client.link.close()
            except OSError:
                pass
            time.sleep(2)

    for _ in range(CONNECTIONS):
        threading.Thread(target=queue, daemon=True).start()
    while True:
        time.sleep(1)
        request[0] = junk(validators)


with Network() as net:
    net.run("nodes stop relayer/0")
    start = lambda: net.spawn("relayer --network .tidewater/network.toml")
    relayer = start()
    start_load(net, seconds=50, rate=320, payload=64)
    relayer.kill()
    time.sleep(1)
    strangers = [multiprocessing.Process(target=stranger, args=(net.file, it), daemon=True) for it in net.file["ledgers"][1]["replicas"]]
    for it in strangers:
        it.start()
    time.sleep(4)
    start()
    worst = longest_wait(net, 30)
    for it in strangers:
        it.kill()
print("BUG: " * (worst > 10) + f"the longest wait was {worst:.0f} s")
sys.exit(worst > 10)
