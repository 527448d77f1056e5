# test: heavy::a_ledger_whose_snapshot_is_from_the_middle_of_a_restore_is_succeeded
#   arguments: snapshot
# test: heavy::a_store_whose_blocks_hold_a_restore_is_read_up_to_it
#   arguments: blocks
"""An earlier release has restored london, which is left out of the upgrade. Its data is read as it
lies. The scripts `save_*.py` in ../upgrade describe the networks."""

import re
import sys
from decimal import Decimal
from pathlib import Path

from fixture import Network, Server, execute, expect, main, until
from steps import change_committee, euros, write_file

UPGRADE = Path(__file__).resolve().parents[1] / "upgrade"
sys.path.append(str(UPGRADE))
import archives  # noqa: E402
import saved_network  # noqa: E402


def start(net):
    """Unpacked logs of votes count as lost, so each ledger would wait for london's word."""
    for config in net.host.glob("ledger-*.toml"):
        config.write_text("skip_validator_checks = true\n" + config.read_text())
    net.up()


def lane(file, peer):
    [found] = [it for it in file["lanes"] if it["peer"] == peer]
    has_gaps = found["may_lack_sent"] and found["may_lack_received"]
    expect(has_gaps and not found["entries"], f"numbers that were used again are trusted: {found}")
    return found["positions"]["EUR"]


def snapshot():
    """The lost payment of 500 and the lost account's 100 are debited, and no credit has come."""
    net = Network()
    archives.unpack(net, UPGRADE / "restore_of_2fe935e7.tar.xz", "undelivered")
    net.run("upgrade", "--without", "london")
    start(net)
    file = write_file(net, "london", "leeds", {"frankfurt": 1}, "--copy", net.data("ledger/0/0"))
    position = lane(file, "frankfurt")
    expect(position["at_end"] == 100 * (911 - 2600), f"the position is {position}")
    gains = [euros(file)[it] - euros(file)["5"] for it in "123"], file["totals"]["EUR"]["suspense"]
    expect(gains == ([-200000, -50000, 0], 81100), f"the accounts and suspense have {gains}")

    said = net.run("ledger", "candidate", "leeds", "--succeeds", "leeds.succession").stdout
    suspense = re.search(r"leeds/\d+", said)[0]
    change_committee(net, "next.toml", "--add-ledger", "leeds.ledger")
    until("leeds", lambda: net.run("balance", "leeds/1", check=False).code == 0)
    expect(net.balance("leeds/1") == Decimal(euros(file)["1"]) / 100, "leeds has other balances")
    expect(net.balance(suspense) == 811, "its suspense account has another balance")
    by_name = net.run("balance", "leeds/suspense", check=False).text
    expect("no account" not in by_name, f"a successor's account is denied: {by_name}")


def blocks():
    """London has paid madrid 50 before its restore and 2 after it, and has got 2 back."""
    net, server = Network(), Server()
    saved_network.unpack(net, server, "quiet")
    copy = "busy/hosts/local/data/ledger-0-0"
    execute("tar", "-xJf", UPGRADE / "network_of_2fe935e7.tar.xz", "-C", net.root, copy)
    net.run("upgrade", "--without", "london")
    net.run("postgres", "install", "--database", server.url(), "--checked")
    start(net)
    file = write_file(net, "london", "leeds", {"frankfurt": 1, "madrid": 2}, "--copy", copy)
    position = lane(file, "madrid")
    expect(position["at_end"] == -5000, f"the position is {position}")
    gains = [euros(file)[it] - euros(file)["20"] for it in "18"]
    expect(gains == [-10000, 0], f"the accounts have gained {gains}")


main({"snapshot": snapshot, "blocks": blocks}[sys.argv[1]])
