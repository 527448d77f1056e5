# test: heavy::the_backup_of_an_abandoned_era_does_not_succeed
#   bug: tops-3
"""Replica 3 is away while london goes on from an old backup, by a false word, and begins era 1. Its
store is of era 0, at a greater height. The nightly `backup` on its host compares only heights:
"copied and verified", exit 0, for an abandoned branch that lacks every payment of era 1.

--control: its store is moved away and it catches up first.
"""

import json
import shutil
import time

from common import CONTROL, main, need, until
from fixture import Disks


def play(net):
    (net.root / "topology.toml").write_text("""accounts = 40
single_copy = true
[parameters]
checkpoint_ms = 100
recovery_delay_ms = 0
[[host]]
name = "local"
address = "127.0.0.1"
first_port = 7100
nodes = ["ledger/0/0..2", "ledger/1/0..3", "validator/0..3", "relayer/0"]
[[host]]
name = "north"
address = "127.0.0.1"
first_port = 7300
nodes = ["ledger/0/3"]
""")
    net.run("init", "topology.toml")
    here, north = ["--host", "local"], ["--dir", net.dir / "hosts/north"]
    data = net.dir / "hosts/north/data/ledger-0-3"
    net.spawn("up", "--host", "north", "--http", "127.0.0.1:0", *north, name="north")
    net.spawn("up", *here, "--http", "127.0.0.1:0")
    need(net.all_ready(), "up")
    net.pay("london/1", "frankfurt/1", 5, "--wait")
    witnesses = "validator/0..3", "relayer/0", *here
    net.run("nodes", "stop", *witnesses)
    net.run("backup", "monday", *north)
    for _ in range(120):
        net.pay("london/1", "frankfurt/1", 1)
    net.run("nodes", "stop", "ledger/0/3", *north)
    net.run("nodes", "stop", "ledger/0/0..2", *here)
    data.rename(net.root / "unmounted")  # north's volume is away for now
    for it in range(3):
        shutil.rmtree(net.data(0, it))
    net.run("restore", "monday", "--ledger", "london", *here)
    net.run("nodes", "start", "ledger/0/0..2", *here)
    net.run("nodes", "start", "ledger/0/3", *north)
    net.run("nodes", "start", *witnesses)
    need(until(lambda: net.show("vouch", "--ledger", 0, *here).returncode == 0, 120, 1), "the word")
    london = Disks(net.root, 0)
    london.begin_era()
    london.be_adopted(1)
    paid = net.pay("london/2", "frankfurt/2", 500, "--wait")
    if not CONTROL:
        net.run("nodes", "stop", "ledger/0/3", *north)
        shutil.rmtree(data), (net.root / "unmounted").rename(data)  # it is mounted again
        net.run("nodes", "start", "ledger/0/3", *north, check=False)
    time.sleep(5)
    net.show("backup", "thursday", *north)
    done = net.show("backup", "friday", "--json", *north)
    copied = json.loads(done.stdout)["ledgers"][0]
    return [f"after {paid}, exit 0 with {copied}"] * (done.returncode == 0 and copied["era"] == 0)


main(play)
