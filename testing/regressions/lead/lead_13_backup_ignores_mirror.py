"""`backup` overlooks a stopped replica's mirror, although it is the host's newest intact store.

--control: the mirror is lost, and the store survives."""

import shutil

from common import CONTROL, main


def play(net):
    mirror = net.root / "mirror"
    mirror.mkdir()
    net.init()
    net.configure("ledger-0-0", f'mirror = "{mirror}"')
    net.up()
    net.pay("london/1", "frankfurt/1", 1, "--wait")
    net.run("nodes", "stop", "ledger/0/0")
    shutil.rmtree(mirror if CONTROL else net.data(0) / "store")
    done = net.show("backup", "monday", "--ledger", "london")
    return ["the mirror has every block, and `backup` finds no intact store"] * (
        "no intact store" in done.text
    )


main(play)
