# test: heavy::a_chain_logs_no_outcome_again_after_a_peers_restore
#   arguments: restore
"""A chain beside another procedure, under load: `combined.py keys|leaves|peer-leaves|restore`."""

import os
import signal
import sys
import threading
import time
from pathlib import Path

from fixture import Disks
from traffic import CHAIN, DATABASE, REFERENCE
from under_faults import SEALERS, VICTIMS, empty, finish, start

sys.path.append(str(Path(__file__).resolve().parents[1] / "governors"))
from load import Faults
from ops import NAMES, main, need, until


def approve_everything(net):
    def approve():
        while net.root.exists():
            net.run("evm", "approve", CHAIN, "--all", check=False)
            time.sleep(2)

    threading.Thread(target=approve, daemon=True).start()


def revise(net, ledger, *changes):
    file = f"{NAMES[ledger]}.toml"
    net.run("keys", "propose", file, "--ledger", ledger, *changes)
    for governor in 0, 1:
        net.run("keys", "sign", file, "--key", net.key(ledger, governor))
    return file


def new_keys(net, ledger):
    for index in range(4):
        made = net.json("keys", "new", net.host / f"keys/ledger-{ledger}-{index}.identity.key.next")
        yield from ("--replica", f"{index}={made['public_key']}")


def keys(net, traffic):
    """Both ends change all keys while a backlog drains, and all sealers then lose their disks."""
    files = [revise(net, it, *new_keys(net, it)) for it in (CHAIN, REFERENCE)]
    chain = net.pid(f"chain/{CHAIN}")
    os.kill(chain, signal.SIGSTOP)
    until(lambda: len(traffic.lane(REFERENCE, CHAIN)) > 700, 30)
    os.kill(chain, signal.SIGCONT)
    net.change("--revision", *files)
    for file in files:
        if net.show("keys", "submit", file).returncode != 0:
            yield f"P151: {file} does not reach every ledger"
    if not traffic.await_deliveries():
        yield f"P151: the lanes stand after the revisions: {net.show('health').stdout}"
    empty(net, *SEALERS)
    if not traffic.await_deliveries():
        yield f"P142: sealers cannot replay a revision: {net.show('health').stdout}"
    yield from finish(net, traffic)


def leaves(net, traffic, ledger=CHAIN):
    approve_everything(net)
    faults = Faults(net, VICTIMS.replace(r"validator/\d", rf"ledger/{REFERENCE}/\d"))
    net.change("--revision", revise(net, ledger, "--leaving"))

    def is_closed():
        lanes = net.json("lanes", check=False).get("lanes", [])
        return sum(bool(it["closed"]) for it in lanes) == 4

    has_closed = until(is_closed, 150)
    faults.stop()
    if not has_closed:
        yield f"P154: the lanes do not close: {net.show('lanes').stdout}"
    yield from finish(net, traffic, closed=(REFERENCE, DATABASE) if ledger == CHAIN else (ledger,))


def restore(net, traffic):
    """The reference ledger's old backup lacks payments to and from the chain, and their refunds."""

    def outcomes():
        return [traffic.chain.events(it) for it in ("TransferReceived", "RefusalReceived")]

    approve_everything(net)
    net.run("backup", "backup", "--ledger", REFERENCE)
    for _ in range(3):
        need(traffic.await_deliveries(), "payments after the backup")
    traffic.stop()
    yield from traffic.check()
    before = outcomes()
    with Disks(net.root, REFERENCE).refusing("backup"):
        pass
    if not until(lambda: not traffic.differences(), 120):
        yield f"P150: the balances differ from the record: {traffic.differences()}"
    if outcomes() != before:
        yield "P150: the chain has logged other outcomes since the restore"
    if not (net.pays("london", "frankfurt", 60) and net.pays("frankfurt", "london", 60)):
        yield f"P18: the lanes stand after the restore: {net.show('health').stdout}"
    if not until(lambda: net.run("positions", check=False).returncode == 0, 60):
        yield f"P62: {net.show('positions').stdout}"


PLAYS = {
    "keys": keys,
    "leaves": leaves,
    "peer-leaves": lambda net, traffic: leaves(net, traffic, REFERENCE),
    "restore": restore,
}


def play(net):
    traffic = start(net, seed=1)
    need(traffic.await_deliveries(), "the first payments")
    return list(PLAYS[sys.argv[1]](net, traffic))


if __name__ == "__main__":
    main(play)
