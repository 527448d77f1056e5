#!/usr/bin/env python3
"""After a destination's restore, the relayer must carry the lost messages again at full speed.

Ledger 1 applies 400 MB after its backup. The relayer then reads one message from the source, as it does after any short outage of the destination.
With --control the relayer is restarted after the restore, and so forgets that.
With --read the relayer is down while the messages are sent, so it has read them all before the restore.
"""

import shutil, sys, time
from lib import *

keys = lambda ledger: [f"--key .tidewater/faucet/governor-{ledger}-{it}.key" for it in (0, 1)]
with Network() as net:
    data = lambda it: net.path(f".tidewater/hosts/local/data/ledger-1-{it}")
    load = start_load(net, seconds=25, rate=1600, payload=10_000)
    net.run("nodes stop ledger/1/0..3")
    for it in range(4):
        shutil.copytree(data(it), net.path(f"backup/{it}"))
    net.run("nodes start ledger/1/0..3")
    if "--read" in sys.argv:
        net.run("nodes stop relayer/0")
    load.wait(200)
    net.run("nodes stop relayer/0")
    net.run("send transfer --from 0/1 --to 1/2 --amount 0.01")
    time.sleep(1)
    net.run("nodes start relayer/0")
    sent = net.lane("lane_sent", 0, 1)
    assert watch_drain(net, sent, 60) < 60
    time.sleep(2)
    net.run("nodes stop ledger/1/0..3")
    for it in range(4):
        shutil.rmtree(data(it)), shutil.move(net.path(f"backup/{it}"), data(it))
    net.run("nodes start ledger/1/0..3")
    health = lambda: subprocess.run([BIN, "health"], cwd=net.folder, capture_output=True, text=True).stdout
    any("backup" in health() or time.sleep(0.5) for _ in range(30)) or print(health())
    if "--control" in sys.argv:
        net.run("nodes stop relayer/0"), net.run("nodes start relayer/0")
    print("restored, at", net.applied(0, 1), "of", sent, flush=True)
    net.run("recovery propose plan.toml")
    for key in keys(1):
        net.run(f"recovery order plan.toml {key}")
    for key in keys(1):
        net.run(f"recovery reconcile plan.toml {key}")
    for key in keys(0):
        net.run(f"recovery adopt plan.toml --from frankfurt {key}")
    print("recovered, at", net.applied(0, 1), flush=True)
    took = watch_drain(net, sent, 50)
print("BUG: " * (took > 30) + f"the lost messages took {took:.0f} s")
sys.exit(took > 30)
