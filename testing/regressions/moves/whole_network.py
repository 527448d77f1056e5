# test: a_database_goes_on_after_its_whole_network_has_moved
#   bug: a-move-ended-every-database
# test: a_network_can_be_moved_after_a_power_cut
#   arguments: --cut
#   bug: a-move-after-a-power-cut-ended-a-ledger
"""A stopped network is moved with every file, and both kinds of ledger pay again.

With --cut it is stopped by the model of a power cut, which undoes all that was not synced.
"""

import os
import sys
from pathlib import Path

from fixture import Network, expect, main, until, within
from steps import AGENT, give_word, move, pay_from_database, verdict

sys.path.append(str(Path(__file__).parent.parent / "power"))
import powercut
from lab import Lab

SHAPE = ["--ledgers=2", "--validators=4", "--relayers=1", "--accounts=80", "--checkpoint-ms=200"]


def cut_power(net, disk):
    """Kills `up` and all that it has started, and undoes their unsynced writes."""
    lab = Lab.__new__(Lab)
    lab.children, lab.disk = [net.process], disk
    lab.power_cut(ordered=True)


def check():
    net, disk = Network(), None
    if "--cut" in sys.argv:
        net.dir.mkdir()
        disk = powercut.Disk(net.dir, powercut.build(net.root))
        os.environ.update(disk.env)
    net.up("--kinds=reference,postgres", "--replicas=1", *SHAPE)
    net.await_ready()
    net.pay("london/1", "frankfurt/2", 5, "--wait")
    pay_from_database(net, "before")
    if disk:
        # A new mark is synced every five seconds. The cut comes some steps after that.
        mark = net.host / "ledger-1-0.last-signed.mark"
        inode = mark.stat().st_ino
        until("a new mark", lambda: mark.stat().st_ino != inode)
        pay_from_database(net, "before the cut")
        cut_power(net, disk)
        for name in disk.env:
            del os.environ[name]
    else:
        net.down()

    move(net)
    net.spawn("up", "--http", "127.0.0.1:0")
    expect(verdict(net) == "asks", "the move has ended a ledger")
    give_word(net)
    for node in "ledger/0/0", AGENT:
        expect(within(120, lambda: net.is_ready(node)), f"the move has ended {node}")  # noqa: B023
    pay_from_database(net, "after")
    net.pay("london/1", "frankfurt/2", 5, "--wait")


main(check)
