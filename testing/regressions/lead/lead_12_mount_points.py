"""`backup` cannot write to an empty volume's root, and `restore` cannot fill a store that is one.

The replica itself runs on such a store. Needs root, for a private mount namespace.

--control: both are ordinary empty folders."""

import shutil

from common import CONTROL, execute, main


def play(net):
    empty = (lambda it: it.mkdir(parents=True)) if CONTROL else net.volume
    store = net.data(0) / "store"
    net.init()
    empty(store)
    net.up()
    net.pay("london/1", "frankfurt/1", 1, "--wait")
    net.run("backup", "monday")
    empty(net.root / "disk")
    runs = {"backup": net.show("backup", "disk")}

    net.run("nodes", "stop", "ledger/0/0")
    CONTROL or execute("umount", store)
    shutil.rmtree(store)
    empty(store)
    runs["restore"] = net.show("restore", "monday", "--ledger", "london")
    return [
        f"`{name}` fails on a mount point: {done.text.strip().rpartition(': ')[2]}"
        for name, done in runs.items()
        if done.returncode
    ]


main(play, mounts=True)
