#!/usr/bin/env python3
# test: a_source_keeps_what_a_backup_lacks_while_the_reverse_lane_is_paused
#   bug: safety-38, known-1
"""A source keeps the messages that its destination's backup lacks, although it hears nothing from
that ledger.

london has paused the lane from frankfurt, as a lane of a ledger that has joined is until it is
opened. --control leaves it open.
"""

import shutil
import time
from decimal import Decimal
from pathlib import Path

from lib import CONTROL, Net, Order, Send, failed, until, verdict
from tidewater import Notice

TOPOLOGY = (
    "accounts = 80\nretention_s = 1\n[parameters]\nsnapshot_ms = 1000\nrecovery_delay_ms = 1000\n"
)


def show(*args):
    done = net.run(*args, check=False)
    print(
        "$",
        *(it for it in args if it != "--key" and not isinstance(it, Path)),
        f"-> exit {done.returncode}\n   ",
        (done.stdout + done.stderr).strip()[-500:],
        flush=True,
    )
    return done


def fill():
    """38 MB of notices from london to frankfurt, which is more than a segment of the lane."""
    with net.client() as client:
        for _ in range(200):
            client.execute(
                net.account(0, 39), Send((Order(1, b"39", None, Notice(bytes(16_000))),) * 12)
            )


def held():
    return net.json("health", "--lane", "london/frankfurt")


def copy_disks(source, target):
    net.run("nodes", "stop", "ledger/1/0..3")
    for it in range(4):
        shutil.rmtree(net.host / f"data/ledger-1-{it}{target}", ignore_errors=True)
        shutil.copytree(
            net.host / f"data/ledger-1-{it}{source}", net.host / f"data/ledger-1-{it}{target}"
        )
    net.run("nodes", "start", "ledger/1/0..3")
    time.sleep(2)


def restore_frankfurt():
    copy_disks(".backup", "")
    until(lambda: "was restored" in net.run("health", check=False).stdout, 60) or failed(
        "the restore was not noticed"
    )
    net.run("recovery", "propose", "plan.toml")
    for key in net.governors(1)[1::2]:
        net.run("recovery", "order", "plan.toml", "--key", key)
    until(lambda: net.run("balance", "frankfurt/1", check=False).returncode == 0, 60) or failed(
        "frankfurt did not recover"
    )
    net.reconcile(1)
    for key in net.governors(0)[1::2]:
        show("recovery", "adopt", "plan.toml", "--from", "frankfurt", "--key", key)


def has_pruned(replica):
    """Whether a replica of london has reduced messages to its archive of proofs."""
    return any((net.host / f"data/ledger-0-{replica}").rglob("*archive*"))


def outlive_the_retention(is_over, rounds=6):
    for _ in range(rounds):
        net.payrolls(0, count=13)
        if until(is_over, 6):
            return True


with Net() as net:
    net.start_from(TOPOLOGY)
    CONTROL or net.run("limits", "pause", "frankfurt/london", *net.governors(0))
    copy_disks("", ".backup")
    until(lambda: net.run("balance", "frankfurt/7", check=False).returncode == 0, 60)
    opening = Decimal(net.balance("frankfurt/7"))
    net.run(
        "send", "transfer", "--from", "london/7", "--to", "frankfurt/7", "--amount", "500", "--wait"
    )
    fill()
    outlive_the_retention(lambda: all(map(has_pruned, range(4))), rounds=4)
    net.run("limits", "resume", "frankfurt/london", *net.governors(0))
    show("health", "--lane", "london/frankfurt")
    show("health")
    # a relayer keeps recent messages
    net.run("nodes", "stop", "relayer/0")
    net.run("nodes", "start", "relayer/0")
    restore_frankfurt()
    credited = until(lambda: Decimal(net.balance("frankfurt/7")) - opening, 15)
    verdict(
        credited == 500,
        f"london has the messages from {held()['oldest']} on, "
        f"and the payment of 500 EUR has credited {credited}",
    )
