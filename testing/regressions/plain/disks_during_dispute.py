#!/usr/bin/env python3
# test: a_forgery_is_listed_and_repaired_after_every_disk_was_replaced_during_the_dispute
#   bug: ledger-32
"""ledger-32: during a dispute a replica keeps its blocks a day longer, but a new disk fetches only `retention_s` of them, and is called ready.

A guilty quorum forges a transfer into frankfurt, which displaces a true payment. Frankfurt's disks are then replaced in turn, each when `health` lists no
replica as not ready. `recovery examine` must still list the forgery, and the true payment must arrive after the adoption.
--control restarts each replica with its disk. It needs tidewater-harness beside the binary.
"""

import shutil
from decimal import Decimal

from lib import *

RETENTION_S, LEDGERS = 3, ("london", "frankfurt")


def frankfurt():
    return net.json("health", check=False).get("ledgers", [{}, {}])[1]


def take_a_snapshot():
    snapshots = lambda: {it.name for it in (net.host / "data/ledger-1-0/store").glob("snapshot-*") if re.fullmatch(r"snapshot[-0-9]*", it.name)}
    before = snapshots()
    net.payrolls(1, account=38)
    until(lambda: snapshots() - before) or failed("frankfurt took no snapshot")


def examine():
    done = net.run("recovery", "examine", "frankfurt", check=False)
    print("   ", (done.stdout + done.stderr).strip().split("\n")[0], flush=True)
    return len(net.json("recovery", "examine", "frankfurt")["lanes"][0]["differences"])


with Net() as net:
    net.start_from(f"accounts = 80\nkeep_bytes = 0\nretention_s = {RETENTION_S}\n[parameters]\nsnapshot_ms = 1000\nrecovery_delay_ms = 1000\n")
    money = lambda account: Decimal(net.balance(account))
    lanes = lambda: net.json("lanes")["lanes"]
    # Frankfurt first prunes its oldest blocks, as any ledger in use has, so that an empty disk needs a state sync.
    net.run("send", "transfer", "--from", "london/5", "--to", "frankfurt/5", "--amount", "1", "--wait")
    take_a_snapshot()
    until(lambda: net.has_pruned(1)) or failed("frankfurt has not pruned")

    (net.root / "conspiracy.toml").write_text(f"validators = {json.dumps([str(net.host / f'validator-{it}.toml') for it in range(3)])}\n")
    (net.host / "stranger.conf").write_text('network = "network.toml"\n')
    flags = ["--config", net.host / "stranger.conf", "--behaviour", "forge", "--conspiracy", "conspiracy.toml", "--tally", "tally"]
    flags += ["--only-from", "0"]  # a forgery into london would be a second way to an early conviction
    opening = money("frankfurt/0")
    net.run("nodes", "stop", "relayer/0")  # so that nothing freezes before the forgery is applied
    # Frankfurt would hold the forgery against a true certificate of the same height. So london makes a checkpoint that nobody delivers.
    (net.host / "one-way.conf").write_text('network = "network.toml"\nsources = [1]\n')
    one_way, before = net.spawn("relayer", "--config", net.host / "one-way.conf", name="one-way"), money("london/9")
    net.run("send", "transfer", "--from", "frankfurt/9", "--to", "london/9", "--amount", "1")
    until(lambda: money("london/9") > before, 120) or failed("london has not moved")
    common.stop(one_way)
    forger = subprocess.Popen([Path(common.BIN).with_name("tidewater-harness"), "attack", "relayer", *flags], cwd=net.root, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    net.children.append(forger)
    tick = lambda: net.run("send", "transfer", "--from", "frankfurt/6", "--to", "london/6", "--amount", "1", check=False)
    until(lambda: money("frankfurt/0") > opening) or failed("no forgery was applied")
    forger.kill()
    net.run("nodes", "start", "relayer/0")
    until(lambda: tick() and lanes()[0]["frozen"] and "guilty" in net.run("evidence", "list").stdout) or failed("the committee was not convicted")
    payee = money("frankfurt/7")
    message = net.json("send", "transfer", "--from", "london/7", "--to", "frankfurt/7", "--amount", "500")["message"]
    int(message.split("/")[-1]) < lanes()[0]["applied"] or failed(f"{message} was not displaced")
    take_a_snapshot()
    time.sleep(RETENTION_S + 3)
    print(f"{message} is displaced, and the retention has passed:")
    examine() or failed("the forgery is not listed before any disk is replaced")

    for replica in range(4):
        name, log = f"ledger/1/{replica}", net.host / f"logs/ledger-1-{replica}.log"
        starts = log.read_text().count("caught up; voting")
        net.run("nodes", "stop", name)
        CONTROL or shutil.rmtree(net.host / f"data/ledger-1-{replica}")
        net.run("nodes", "start", name)
        until(lambda: log.read_text().count("caught up; voting") > starts and frankfurt().get("not_ready") == []) or failed(f"{name} is not ready")
        CONTROL or "restored from the peers' snapshot" in log.read_text() or failed(f"{name} made no state sync")
        time.sleep(2)
        print(f"{name} is ready:")
        listed = examine()

    for it in (4, 5, 6):
        net.run("committee", "candidate", f"validator/{it}")
    net.run("recovery", "propose", "plan.toml", "--remove", "validator/0..2", "--add", *(f"validator-{it}.member" for it in (4, 5, 6)))
    net.run("recovery", "trust", "plan.toml", "--key", *(net.host / f"keys/validator-{it}.vote.key" for it in range(3, 7)))
    key = lambda ledger, index: ("--key", net.dir / f"faucet/governor-{ledger}-{index}.key")
    for ledger in (0, 1):
        for index in (0, 1):
            net.run("recovery", "order", "plan.toml", *key(ledger, index))
    until(lambda: all(it["unadopted_era"] for it in lanes())) or failed("the eras did not begin")
    for ledger in (0, 1):
        for index in (0, 1):
            done = net.run("recovery", "adopt", "plan.toml", "--from", LEDGERS[1 - ledger], *key(ledger, index), check=False)
            print(f"adopt, exit {done.returncode}:", (done.stdout + done.stderr).strip()[-400:], flush=True)
    later = net.run("send", "transfer", "--from", "london/8", "--to", "frankfurt/8", "--amount", "1", "--wait", "--timeout", 20, check=False)
    print("a later payment:", (later.stdout + later.stderr).strip()[-200:])
    credited = money("frankfurt/7") - payee
    verdict(listed > 0 and credited == 500, f"after frankfurt's replicas came back in turn within the day of a dispute, `examine` lists {listed} forgeries, "
            f"and the displaced payment of 500 EUR has credited {credited}")
