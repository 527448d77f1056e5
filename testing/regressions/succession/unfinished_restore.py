# test: heavy::a_ledger_that_cannot_be_upgraded_after_a_restore_is_succeeded
"""At the moment `busy` of the saved network of 2fe935e7, london's and frankfurt's restores follow
their newest snapshots. The rest is upgraded without them, and london's data is read as it lies."""

import sys
from decimal import Decimal
from pathlib import Path

from fixture import Network, execute, expect, main, need, until
from steps import change_committee, euros, write_file

REGRESSIONS = Path(__file__).resolve().parent.parent
sys.path.append(str(REGRESSIONS / "governors"))
from reseal import reseal  # noqa: E402


def check():
    net = Network()
    archive = REGRESSIONS / "upgrade/network_of_2fe935e7.tar.xz"
    execute("tar", "-xJf", archive, "-C", net.root, "busy")
    (net.root / "busy").rename(net.dir)
    reseal(net.host)
    need(net.run("upgrade", "--without", "frankfurt", check=False).code, "london can be upgraded")
    net.run("upgrade", "--without", "london", "frankfurt")
    net.up()

    flags = "--copy", net.data("ledger/0/0"), "--without", "frankfurt"
    file = write_file(net, "london", "leeds", {"madrid": 2}, *flags)
    [madrid] = [it for it in file["lanes"] if it["peer"] == "madrid"]
    # London has paid madrid 50 before its restore and 2 after it, and has got 2 back.
    expect(madrid["positions"]["EUR"]["at_end"] == -5000, f"the lanes with madrid are {madrid}")
    expect(madrid["may_lack_sent"] and madrid["may_lack_received"], "the later payments are denied")
    expect(euros(file)["1"] == euros(file)["20"] - 10000, "a payment before the restore is undone")

    net.run("ledger", "candidate", "leeds", "--succeeds", "leeds.succession")
    change_committee(net, "next.toml", "--add-ledger", "leeds.ledger")
    until("leeds", lambda: net.run("balance", "leeds/1", check=False).code == 0)
    expect(net.balance("leeds/1") == Decimal(euros(file)["1"]) / 100, "leeds has other balances")


main(check)
