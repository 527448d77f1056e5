# test: heavy::an_archive_keeps_all_that_it_had_listed_after_cuts_and_a_failed_sync_of_its_log
#   arguments: 0 1
#   bug: archive-lost-in-a-power-cut
# test: heavy::an_archive_keeps_all_that_it_had_listed_after_cuts_and_any_failed_sync
#   arguments: 1 1
#   bug: archive-lost-in-a-power-cut
# test: heavy::an_archive_keeps_all_that_it_had_listed_after_cuts_and_a_failed_sync_of_its_index
#   arguments: 2 1
#   bug: archive-lost-in-a-power-cut
# soak: heavy::an_archive_loses_nothing_in_600_power_cuts_and_100_failed_syncs
#   arguments: 3 100
"""`power_cuts.py FIRST PLAYS`: under load, cuts an archive's power at a call, or fails a sync.

A cut tears unsynced writes, and keeps names out of order. Some fall into a creation or a repair.
What is left is read from an archive that may store nothing, so the ledger cannot make up a loss.
"""

import errno
import itertools
import os
import random
import shutil
import sys
import threading

from cut_disk import CutArchive, powercut
from fixture import Network, expect, main, say, until, within
from statements import statement
from tidewater import Notice

FIRST, PLAYS = map(int, sys.argv[1:3])
# Each call with the most such calls that pass first. Those of CLOSING wait for a segment's end.
ANY = [("sync *", 8), ("write *", 20)]
CLOSING = [("rename *", 1), ("sync * *tail*", 2), ("create *index*", 4), ("write * *index*", 8)]
CLOSING += [("sync * *index*", 12), ("unlink *", 1)]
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
    return {it["position"]: it for it in found["items"]} if "next" in found else None


def pay_and_list(net):
    """Returns the payments once a new one is delivered, and so all have their last outcome."""
    paid = "0/1/" + net.pay("london/1", "frankfurt/2", 1).rpartition("/")[2]

    def delivered():
        rows = listed(net) or {}
        outcomes = {it["message"]: it["outcome"] for it in rows.values()}
        return outcomes.get(paid) == "delivered" and rows

    return until("the payment's row", delivered)


def expect_after_cut(archive, rng, read, before):
    archive.start(stores=False)
    expect(archive.serves(), f"it does not start after a cut: {archive.log()}")
    after = until("a statement", lambda: (it := read(archive.net)) is not None and [it])[0]
    expect(after == before, f"it had listed {before}, and now has {after}")
    archive.cut(rng)


def cut_young_stores(archive, rng):
    """A page of one row, with another after it, is answered at once."""

    def first(net):
        page = net.json("statement", "london/1", "--limit", 1, check=False)
        return ([it["body"] for it in page["items"]], page["more"]) if "items" in page else None

    for _ in range(2):
        archive.net.pay("london/1", "frankfurt/2", 1, "--wait")
    for _ in range(12):
        archive.wipe()
        archive.start()
        before = until("two rows", lambda: (it := first(archive.net)) and it[1] and it)
        archive.cut(rng)
        expect_after_cut(archive, rng, first, before)


def cut_repairs(archive, rng, before):
    for lost in "index", "log":
        shutil.rmtree(archive.net.data(archive.node) / "store" / lost)
        archive.disk.settle()
        for skip in itertools.count(rng.randrange(40), 40):
            archive.disk.rule("[cmrsu]*", skip=skip)
            archive.start()
            if not archive.cut_at_rule(rng, archive.is_open):
                break
        expect_after_cut(archive, rng, listed, before)


def cut_creations(archive, rng):
    for skip in range(0, 120, 13):
        archive.wipe()
        archive.disk.rule("[cmrs]*", skip=skip)
        archive.start()
        archive.cut_at_rule(rng, archive.is_open)
        archive.start()
        expect(archive.serves(), f"it does not start after a cut at {skip}: {archive.log()}")
        archive.cut(rng)


def play(number):
    """Each play has a network of its own, since segments and the waits for their ends grow."""
    net, is_on = (
        Network.local("reference,reference", "--archives=true", replicas=1),
        threading.Event(),
    )
    archive, rng = CutArchive(net, "archive/0"), random.Random(number)
    powercut.SECTOR = [512, 4096][number % 2]
    threading.Thread(target=send_notices, args=(net, is_on), daemon=True).start()
    cut_creations(archive, rng)
    cut_young_stores(archive, rng)
    for fault in range(6):
        archive.start()
        expect(archive.serves(), f"it does not start: {archive.log()}")
        pattern, most = CLOSING[(2 * number + fault) % 6] if fault < 2 else ANY[fault % 2]
        if fault == 5:
            failing, most = SYNCS[number % len(SYNCS)]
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
        expect_after_cut(archive, rng, listed, before)
    cut_repairs(archive, rng, before)
    net.down()


def check():
    for number in range(FIRST, FIRST + PLAYS):
        play(number)


main(check)
