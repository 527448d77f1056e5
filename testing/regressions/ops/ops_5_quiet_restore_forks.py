# test: a_restored_quiet_ledger_signs_no_lost_height_again
#   bug: ops-5
"""A ledger that is restored by backups.md forks and is frozen, if no payment has crossed its lanes
since the backup.

Every validator and the relayer run throughout. The ledger must sign nothing without its operator's
word. It must then refuse that word, or go on without a fork.

--control: london makes one payment after the backup. The old backup is then refused.
"""

import shutil
import time

from common import CONTROL, main, need, until
from fixture import Disks


def play(net):
    net.start()
    net.pay("london/1", "frankfurt/1", 1, "--wait")
    time.sleep(5)
    net.run("backup", "monday")
    CONTROL and net.pay("london/1", "frankfurt/1", 1, "--wait")
    time.sleep(3)

    net.run("nodes", "stop", "ledger/0/0..3")
    net.run("backup", "newest", "--ledger", "london")
    for replica in range(4):
        shutil.rmtree(net.data(0, replica))
    net.run("restore", "monday", "--ledger", "london")
    net.run("nodes", "start", "ledger/0/0..3")

    def is_lost():
        return "was restored from an old backup" in net.run("health", check=False).text

    need(
        until(lambda: net.is_ready("ledger/0/0") or is_lost()),
        "london neither runs nor reports a loss",
    )
    if not is_lost():
        return ["london signs, with nothing to show that it has lost no block"]
    net.show("health")
    london = Disks(net.root, 0)

    def answer():
        done = net.run("vouch", "--ledger", "london", check=False)
        return (done.returncode == 0 or "no word overrides that" in done.text) and done

    if need(until(answer), "an answer to the word").returncode != 0:
        london.restore("newest")
        london.vouch()
    time.sleep(5)
    pays = net.pays("london", "frankfurt", 15)
    is_frozen = "by a fork of ledger london" in net.show("health").text
    net.show("evidence", "list")
    need(pays or is_frozen, "no payment arrives")
    return [
        "after a restore by the runbook, london has forked, its lanes are frozen, and evidence "
        "names its honest replicas"
    ] * is_frozen


main(play)
