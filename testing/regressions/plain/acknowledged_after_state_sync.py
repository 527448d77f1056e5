#!/usr/bin/env python3
# test: a_state_sync_keeps_the_acknowledged_messages
#   bug: promises-12
"""promises-12: a state sync drops the acknowledged messages that are within the retention, and nothing fetches them again.

Each replica of london gets a new disk in turn, and the next only 4 s after the last is ready. A payment from before, which is far younger than
the retention of 600 s, must still be listed on its lane, and its source must still prove its outcome.
With --intact the last replica keeps its disk, and is only stopped while the others take a snapshot. --control restarts each replica at once, with its disk.
"""

import shutil

from lib import *

INTACT = "--intact" in sys.argv
FAR_BEHIND_BLOCKS = 1100  # a replica that is over 1,000 blocks behind a snapshot returns by state sync


def london():
    status, health = net.get("/v1/health")
    return health["ledgers"][0] if status == 200 else {}


def snapshots():
    return {it.name for it in (net.host / "data/ledger-0-0/store").glob("snapshot-*") if re.fullmatch(r"snapshot[-0-9]*", it.name)}


def take_a_snapshot():
    before = snapshots()
    net.payrolls(0, account=38)
    until(lambda: snapshots() - before) or failed("london took no snapshot")
    time.sleep(1)


def pay():
    return net.json("send", "transfer", "--from", "0/39", "--to", "1/39", "--amount", "1", "--wait")["message"]


def answers():
    sequence = int(message.split("/")[-1])
    status = net.get(f"/v1/messages/{message}")[1]
    proof = net.run("proof", message, "--from-source", "-o", f"{time.time()}.proof", check=False)
    page = net.get("/v1/lanes/0/1/messages?limit=1" + f"&after={sequence - 1}" * (sequence > 0))
    return {
        "transaction": bool(status.get("transaction")),
        "source_outcome": bool(status.get("source_outcome")),
        "listed": page[0] == 200 or f"{page[0]} {page[1]['title']}",
        "proof --from-source": proof.returncode == 0 or proof.stderr.strip()[-120:],
    }


is_whole = lambda: all(it is True for it in answers().values())

with Net() as net:
    # London first prunes its oldest blocks, so that an empty disk needs a state sync. From then on the retention is the default.
    net.start_from("accounts = 80\nkeep_bytes = 0\nretention_s = 1\n[parameters]\nsnapshot_ms = 1000\n")
    take_a_snapshot()
    until(lambda: net.has_pruned(0)) or failed("london has not pruned")
    time.sleep(3)
    net.down()
    for config in net.host.glob("ledger-*.toml"):
        config.write_text(re.sub(r"(?m)^retention_s.*\n", "", config.read_text()))
    net.start(*["--load", "100"] * INTACT)
    message, began = pay(), time.time()
    until(is_whole) or failed(f"before any fault: {answers()}")
    net.payrolls(0, count=1, account=38)  # a lane keeps the page of its last acknowledged message
    last = pay()
    until(lambda: net.get(f"/v1/messages/{last}")[1].get("source_outcome")) or failed("no acknowledgement")
    take_a_snapshot()
    for replica in range(4):
        name, log = f"ledger/0/{replica}", net.host / f"logs/ledger-0-{replica}.log"
        starts = log.read_text().count("caught up; voting")
        net.run("nodes", "stop", name)
        if INTACT and replica == 3:
            first = until(lambda: london().get("height")) or failed("london has no height")
            until(lambda: (london().get("height") or 0) > first + FAR_BEHIND_BLOCKS, 200) or failed("london is too slow")
            take_a_snapshot()
        elif not CONTROL:
            shutil.rmtree(net.host / f"data/ledger-0-{replica}")
        net.run("nodes", "start", name)
        is_back = lambda: log.read_text().count("caught up; voting") > starts and monitor(net, name, "/readyz") and london().get("not_ready") == []
        until(is_back) or failed(f"{name} is not ready")
        CONTROL or "restored from the peers' snapshot" in log.read_text() or failed(f"{name} made no state sync")
        time.sleep(4)
        print(f"{time.time() - began:.0f} s, {name} is back: {answers()}", flush=True)
    is_right = until(is_whole, 10)
    time.time() - began < 500 or failed("the retention has nearly passed")
    verdict(is_right, f"{time.time() - began:.0f} s into a retention of 600 s, " + ("the source still has" if is_right else "state syncs have dropped") + f" the acknowledged message {message}: {answers()}")
