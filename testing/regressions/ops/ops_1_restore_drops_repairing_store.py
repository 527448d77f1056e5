# test: restore_keeps_a_newer_store_that_is_being_repaired
"""`restore` replaces a store that has the newest blocks by an older backup, if its replica has
begun to repair it.

Three of london's replicas lose their disks. The fourth has every block, and one flipped bit in
an old block that the backup has too. It runs for a few seconds, finds the damage and renames
its files to `damaged-1.*`. Then backups.md and damage.md are followed.

--control: the fourth replica does not run between the damage and the restore.
"""

import shutil
import time

from common import CONTROL, main, need, until
from fixture import Disks


def play(net):
    net.start()
    for number in range(5):
        net.pay("london/1", "frankfurt/1", 1, "--wait", "--reference", f"EARLY-{number}")
    net.run("backup", "monday")
    opening = net.money("frankfurt/3")
    net.run("nodes", "stop", "relayer/0")
    payment = net.pay("london/3", "frankfurt/3", 500)
    time.sleep(2)

    net.run("nodes", "stop", "ledger/0/0..3")
    for replica in range(3):
        shutil.rmtree(net.data(0, replica))
    store = net.data(0, 3) / "store"
    with open(next(store.glob("blocks-*")), "r+b") as file:
        file.seek(file.read().index(b"EARLY-2"))
        file.write(b"D")
    if not CONTROL:
        net.run("nodes", "start", "ledger/0/3")
        need(until(lambda: list(store.glob("damaged-*"))), "the damage was not found")
        time.sleep(3)
        net.run("nodes", "stop", "ledger/0/3")

    net.show("restore", "monday", "--ledger", "london", check=True)
    net.run("nodes", "start", "ledger/0/0..3", "relayer/0")

    def is_lost():
        return "was restored from an old backup" in net.run("health", check=False).text

    need(
        until(lambda: is_lost() or net.money("frankfurt/3") > opening),
        "london neither runs nor reports a loss",
    )
    if not is_lost():
        return []
    net.show("health")
    Disks(net.root, 0).vouch()
    need(net.pays("london", "frankfurt", 60), "a payment after the word")
    if net.money("frankfurt/3") == opening + 500:
        return []
    return [
        f"`restore` put an older backup in place of the newest store. "
        f"After the runbook, the final payment {payment} of 500 EUR "
        f"has brought its payee {net.money('frankfurt/3') - opening}"
    ]


main(play)
