#!/usr/bin/env python3
# test: a_lost_payment_is_debited_again_after_its_destinations_retention
#   bug: agent-3
"""A reference ledger keeps the blocks that another ledger's restore needs, with no order.

Frankfurt makes a backup, pays london 500 EUR, and is restored after london's retention.
"""

import shutil
import time
from decimal import Decimal

from lib import Net, Order, Send, failed, monitor, until, verdict
from tidewater import Notice

RETENTION_S = 2


def copy_disks(source, target):
    net.run("nodes", "stop", "ledger/1/0..3")
    for it in range(4):
        shutil.rmtree(net.host / f"data/ledger-1-{it}{target}", ignore_errors=True)
        shutil.copytree(
            net.host / f"data/ledger-1-{it}{source}", net.host / f"data/ledger-1-{it}{target}"
        )
    net.run("nodes", "start", "ledger/1/0..3")
    time.sleep(2)


def ready(ledger):
    def is_ready():
        return (
            all(monitor(net, f"ledger/{ledger}/{it}", "/readyz") for it in range(4))
            and net.run("health", check=False).returncode == 0
        )

    until(is_ready, 90) or failed(
        "the replicas are not ready: " + net.run("health", check=False).stdout
    )


with Net() as net:
    net.start_from(
        f"accounts = 80\nretention_s = {RETENTION_S}\n"
        "[parameters]\nsnapshot_ms = 1000\nrecovery_delay_ms = 1000\n"
    )
    copy_disks("", ".backup")
    ready(1)

    def total():
        return Decimal(net.balance("frankfurt/7")) + Decimal(net.balance("london/7"))

    opening = total()
    net.run(
        "send", "transfer", "--from", "frankfurt/7", "--to", "london/7", "--amount", "500", "--wait"
    )
    time.sleep(3)
    with net.client() as client:  # A ledger prunes whole segments of blocks, up to a snapshot.
        for _ in range(400):
            client.execute(
                net.account(0, 39), Send((Order(1, b"39", None, Notice(bytes(16_000))),) * 12)
            )
    for _ in range(2):
        net.payrolls(0)
        time.sleep(RETENTION_S + 4)
    print(net.run("health", check=False).stdout)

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
    for key in net.governors(1)[1::2]:
        reconciled = net.run("recovery", "reconcile", "plan.toml", "--key", key)
    print(reconciled.stdout + reconciled.stderr)
    for key in net.governors(0)[1::2]:
        net.run("recovery", "adopt", "plan.toml", "--from", "frankfurt", "--key", key)
    until(lambda: total() == opening, 10)
    verdict(total() == opening, f"the restore has created {total() - opening} EUR")
