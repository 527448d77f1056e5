# soak: upgrade::with_a_replica_that_was_down
"""Replicas that were upgraded together compute the same blocks, although one of them had been down. $TIDEWATER_OLD_BIN is that release.
--control: no replica is down."""
import os, re, time, urllib.request
from ops import CONTROL, main, need, say, until
import common

NEW, OLD = common.BIN, os.path.abspath(os.environ["TIDEWATER_OLD_BIN"])


def play(net):
    common.BIN = OLD
    net.start(cap=10000)
    pay = lambda amount: net.show("send", "transfer", "--from", "london/1", "--to", "frankfurt/1", "--amount", amount, "--timeout", 15)
    snapshots = lambda it: [path.name for path in (net.host / f"data/ledger-0-{it}").rglob("*snapshot*") if path.is_file()] + [
        path.name for path in (net.host / f"data/ledger-0-{it}").glob("snapshots/*")]
    net.run("limits", "pause", "london/frankfurt", *net.governors(1))
    need(pay(90).returncode == 0, "the first payment")
    # Enough work and time for a snapshot, but for the last notices.
    (net.root / "text").write_bytes(b"x" * 1_000_000)
    notice = lambda it: net.run("send", "notice", "--from", f"london/{it}", "--to", "frankfurt/1", "--file", "text")
    began = time.time()
    for it in range(50):
        notice(it)
    time.sleep(max(0, began + 22 - time.time()))
    if not CONTROL:
        net.run("nodes", "stop", "ledger/0/3")
    for it in range(50, 54):
        notice(it)
    time.sleep(2)
    say("snapshots:", [snapshots(it) for it in range(4)])
    net.down()
    common.BIN = NEW
    need(net.show("upgrade").returncode == 0, "the check")
    need(net.up(wait_s=60), "the upgrade")
    net.run("nodes", "start", "ledger/0/3", check=False)
    need(net.leave_rules_1(), "the switch")
    say("snapshots:", [snapshots(it) for it in range(4)])
    pay(20)
    time.sleep(5)
    for node in net.json("nodes")["nodes"][2:4]:
        text = urllib.request.urlopen("http://%s/metrics" % next(v for k, v in node.items() if "metrics" in k)).read().decode()
        say(node["name"], [it for it in text.splitlines() if it[0] != "#" and re.search("height|sync|restore", it) and "bucket" not in it])
    net.run("nodes", "stop", "ledger/0/0")
    is_live = net.show("send", "notice", "--from", "london/70", "--to", "frankfurt/1", "--text", "x", "--timeout", 25).returncode == 0
    net.show("health")
    say((net.host / "logs/ledger-0-3.log").read_text()[-1000:])
    return ["replicas that were upgraded together diverged, so london stops when one replica does"] * (not is_live)


main(play)
