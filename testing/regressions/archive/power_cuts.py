# test: heavy::an_archive_starts_with_all_that_it_had_listed_after_power_cuts_and_failed_syncs
#   arguments: 1 12
#   bug: archive-lost-in-a-power-cut
# soak: heavy::an_archive_loses_nothing_in_500_power_cuts_and_100_failed_syncs
#   arguments: 2 600
"""`power_cuts.py SEED FAULTS`: under load, cuts an archive's power at a call, or fails a sync.

A cut tears unsynced writes, and keeps names out of order. Some fall into the store's creation.
What is left is read from an archive that may store nothing, so the ledger cannot make up a loss.
"""

import errno
import itertools
import os
import random
import sys
import threading

from cut_disk import CutArchive
from fixture import Network, expect, main, say, until, within
from statements import statement
from tidewater import Notice

SEED, FAULTS = map(int, sys.argv[1:3])
# Each with how many such calls may pass first. The last four come only when a segment is closed.
CALLS = [("sync *", 8), ("write *", 20), ("rename *", 3), ("sync * *tail*", 2)]
CALLS += [("create *index*", 4), ("write * *index*", 8), ("sync * *index*", 12), ("unlink *", 1)]
SYNCS = [("sync [1-9]???* *log/*", 3), ("sync * *store/*", 8), ("sync * *index*", 12)]


def send_notices(net, is_on):
    """Some are large, to fill segments."""
    client, account = net.client(), net.account(0, 3)
    for size in itertools.cycle([20, 6000, 60_000]):
        is_on.wait()
        client.send(account, "frankfurt", 3, Notice(os.urandom(size)))


def listed(net):
    """The payments in the archive, by their positions, or None if it does not answer."""
    found = statement(net, "london/1")
    return {it["position"]: it["message"] for it in found["items"]} if "next" in found else None


def pay_and_list(net):
    paid = "0/1/" + net.pay("london/1", "frankfurt/2", 1).rpartition("/")[2]
    return until("the payment's row", lambda: paid in (it := listed(net) or {}).values() and it)


def cut_creations(archive, rng):
    for skip in range(0, 120, 13):
        archive.wipe()
        archive.disk.rule("[cmrs]*", skip=skip)
        archive.start()
        archive.cut_at_rule(rng, archive.is_open)
        archive.start()
        expect(archive.serves(), f"it does not start after a cut at {skip}: {archive.log()}")
        archive.cut(rng)


def play(rng, faults):
    """Each play has a network of its own, since segments and the waits for their ends grow."""
    net, is_on = (
        Network.local("reference,reference", "--archives=true", replicas=1),
        threading.Event(),
    )
    archive = CutArchive(net, "archive/0")
    threading.Thread(target=send_notices, args=(net, is_on), daemon=True).start()
    cut_creations(archive, rng)
    for fault in faults:
        archive.start()
        expect(archive.serves(), f"it does not start: {archive.log()}")
        pattern, most = CALLS[fault % len(CALLS)]
        if fault % 6 == 5:
            failing, most = SYNCS[fault // 6 % len(SYNCS)]
            archive.disk.rule(failing, skip=rng.randrange(most), error=errno.EIO)
            is_on.set()
            until(f"a failed {failing}", archive.disk.hit)
            is_on.clear()
            expect(within(120, archive.has_ended), "it goes on after a failed sync")
            archive.start()
            pattern, most = "sync *", 1
        before = pay_and_list(net)
        archive.disk.rule(pattern, skip=rng.randrange(most))
        is_on.set()
        say(fault, archive.cut_at_rule(rng))
        is_on.clear()
        archive.start(stores=False)
        expect(archive.serves(), f"it does not start after a cut: {archive.log()}")
        after = until("a statement", lambda: (it := listed(net)) is not None and [it])[0]
        expect(after == before, f"it had listed {before}, and now has {after}")
        archive.cut(rng)
    net.down()


def check():
    rng = random.Random(SEED)
    for first in range(0, FAULTS, 6):
        play(rng, range(first, first + 6))


main(check)
