"""P101, P104: backups.md on a network of four hosts, under recorded load. Needs pynacl.

Usage: four_hosts_restore.py LOST. All hosts are stopped, and LOST of them lose the data of
london's replica. Each of those is restored from the backup that another host made.
"""

import shutil
import sys
import time

from load import Load
from ops import main, need, until

LOST = range(int(sys.argv[1]))
HOST = "[[host]]\nname = '{}'\naddress = '127.0.0.1'\nfirst_port = {}\nnodes = {}\n"


def play(net):
    others = ["ledger/1/0..3", "validator/0..3", "relayer/0"]
    topology = "single_copy = true\naccounts = 200\n[parameters]\ncheckpoint_ms = 100\n"
    topology += f"[parameters.limits]\ncap = {10**12}\n" + HOST.format("local", 3000, others)
    topology += "".join(HOST.format(f"h{n}", 3100 + 10 * n, [f"ledger/0/{n}"]) for n in range(4))
    (net.root / "topology.toml").write_text(topology)
    net.run("init", "topology.toml")
    hosts = [(net.dir / f"hosts/h{n}").rename(net.root / f"h{n}") for n in range(4)]
    for host in hosts:
        net.spawn("up", "--host", host.name, "--dir", host, name=host.name)
    need(net.up(), "up")
    load = Load(net, (0, 1))
    need(until(lambda: all(any(it.glob("data/*/store/seal")) for it in hosts)), "the seals")
    need(net.show("backup", "monday", "--dir", "h3").returncode == 0, "the backup")
    time.sleep(5)
    for n, host in enumerate(hosts):
        net.run("nodes", "stop", f"ledger/0/{n}", "--dir", host)
    for n in LOST:
        shutil.rmtree(hosts[n] / "data")
    for n in range(len(LOST), 4):
        net.run("nodes", "start", f"ledger/0/{n}", "--dir", hosts[n])
    time.sleep(5)
    bugs = []
    for n in LOST:
        said = net.show("restore", "monday", "--dir", hosts[n]).stdout
        bugs += ["the wrong verdict"] * (("has lost nothing" in said) != (len(LOST) <= 2))
        net.run("nodes", "start", f"ledger/0/{n}", "--dir", hosts[n])
    if not net.pays("london", "frankfurt", 40):
        asks = "backup" in net.show("health").stdout
        return bugs + ["london does not go on"] * (len(LOST) <= 2 or not asks)
    return bugs + load.check()


main(play)
