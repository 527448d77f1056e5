# test: a_new_archive_shows_a_gap_for_the_pruned_days_of_a_database_that_has_only_sent
"""A send outlives its block. No inbound lane shows that any block is missing."""

import shutil

from fixture import expect, main, until
from pruning import network, pay, prune
from statements import await_outcome, statement


def check():
    net = network()
    pay(net, "early")
    await_outcome(net, "london", "early", "delivered")
    prune(net)
    found = until("a statement", lambda: (it := statement(net, "london"))["items"] and it)
    expect(not found["gaps"], f"an archive that has read everything has {found['gaps']}")
    sent_ms = found["items"][0]["time_ms"]

    # The agent must still know after a restart.
    net.stop("archive/0", "ledger/0/0")
    shutil.rmtree(net.data("archive/0"))
    net.start("ledger/0/0", "archive/0")
    found = until("a new statement", lambda: (it := statement(net, "london"))["items"] and it)
    expect(found["items"][0]["time_ms"] > sent_ms, "the block was not pruned")
    gaps = [(it["missing"], it["start"], it["end"]) for it in found["gaps"]]
    expect(gaps == [("times", 0, 1)], f"the send has a later time, and the gaps are {gaps}")
    earlier = statement(net, "london", "--to", "2020-01-01")
    expect(not earlier["complete"], "a day on which it may have been sent is called complete")


main(check)
