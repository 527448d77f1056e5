# test: a_rows_id_is_the_one_that_its_sender_got_before_and_after_a_recovery_and_in_a_new_archive
"""The payer's ledger is recovered between two payments, with no fork and no loss."""

import shutil

from fixture import Network, expect, main, until
from statements import proven, statement


def rows(net, ledger, count):
    def found():
        items = [it for it in statement(net, ledger)["items"] if it["body"]["kind"] == "transfer"]
        return len(items) == count and items

    return until(f"{count} rows at {ledger}", found)


def expect_ids(net, paid):
    for ledger in "london", "frankfurt":
        found = rows(net, ledger, len(paid))
        ids = [it["message"].replace("0/1/", "london/frankfurt/", 1) for it in found]
        expect(ids == paid, f"the sender got {paid}, and {ledger} lists {ids}")


def check():
    net = Network.local("reference,reference", "--archives=true", replicas=1, recovery_delay=0)
    paid = [net.pay("london/1", "frankfurt/2", 5, "--wait")]
    expect_ids(net, paid)
    net.run("recovery", "propose", "plan.toml")
    net.govern(0, "recovery", "order", "plan.toml", "--timeout", 120)
    net.govern(1, "recovery", "adopt", "plan.toml", "--from", 0, "--timeout", 120)
    paid.append(net.pay("london/1", "frankfurt/2", 6, "--wait"))
    expect_ids(net, paid)

    net.stop("archive/0..1")
    for ledger in 0, 1:
        shutil.rmtree(net.data(f"archive/{ledger}"))
    net.start("archive/0..1")
    expect_ids(net, paid)
    for it in rows(net, "frankfurt", 2):
        expect(proven(net, it["exact_message"])["outcome"] == "delivered", f"{it} has no proof")


main(check)
