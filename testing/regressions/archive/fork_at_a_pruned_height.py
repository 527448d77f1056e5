# test: an_archive_that_could_not_compare_a_pruned_block_stops_at_the_next_recovery
"""A recovery does not say where its branch began, so one without a fork stands for both kinds.

The archive returns before the recovery, and its copy returns after it.
"""

import shutil

from fixture import expect, folder, main, until, within
from pruning import network, pay, prune
from statements import await_outcome, statement

REFUSAL = "cannot tell whether a fork"


def check() -> None:
    net, copy = network(recovery_delay=0), folder() / "copy"
    data = net.data("archive/0")
    net.pay("frankfurt/1", "london/2", 3, "--reference", "credit", "--wait")
    await_outcome(net, "london", "credit", "delivered")
    net.stop("archive/0")
    shutil.copytree(data, copy)
    prune(net)
    # An agent keeps its newest headers in memory.
    net.stop("ledger/0/0")
    net.start("ledger/0/0")
    net.start("archive/0")
    pay(net, "debit")
    await_outcome(net, "london", "debit", "delivered")
    net.stop("archive/0")

    net.run("recovery", "propose", "plan.toml")
    net.govern(0, "recovery", "order", "plan.toml", "--timeout", 120)
    net.start("archive/0")
    expect(within(120, lambda: REFUSAL in net.log("archive/0")), "it reads on")
    expect(not statement(net, "london")["items"], "rows of an unknown branch are served")
    net.stop("archive/0")

    shutil.rmtree(data)
    copy.rename(data)
    said = net.run("archive", "--config", net.config("archive/0"), check=False).text
    expect(REFUSAL in said, f"the copy says: {said}")

    shutil.rmtree(data)
    net.start("archive/0")
    until("a new archive", lambda: statement(net, "london")["items"])


main(check)
