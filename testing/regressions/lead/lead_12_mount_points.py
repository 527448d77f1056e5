# test: as_root::backup_and_restore_write_to_mount_points
#   needs: mounts
#   bug: lead-12
# test: as_root::backup_and_restore_write_to_bind_mounts_of_their_parents_file_system
#   arguments: --bind
#   needs: mounts
#   bug: lead-12
"""`backup` must write to an empty volume's root, and `restore` must fill a store that is one.

The replica itself runs on such a store. Needs root, for a private mount namespace.

--control: both are ordinary empty folders."""

import shutil
import sys
import tempfile

from common import CONTROL, execute, main, until

NAME = "ledger/0/0"


def play(net):
    empty = (lambda it: it.mkdir(parents=True)) if CONTROL else net.volume
    if "--bind" in sys.argv:

        def empty(folder):
            folder.mkdir(parents=True)
            execute("mount", "--bind", tempfile.mkdtemp(dir=net.root), folder)
            net.mounts.append(folder)

    store = net.data(0) / "store"
    net.init()
    empty(store)
    net.up()
    net.pay("london/1", "frankfurt/1", 1, "--wait")
    net.run("backup", "monday")
    net.pay("london/1", "frankfurt/1", 1, "--wait")
    balance = net.money("london/1")
    # The replica stops first, so that this backup has every block.
    net.run("nodes", "stop", NAME)
    empty(net.root / "disk")
    CONTROL or (net.root / "disk/lost+found").mkdir()
    runs = {"backup": net.show("backup", "disk", "--ledger", "london")}

    CONTROL or execute("umount", store)
    shutil.rmtree(store)
    empty(store)
    runs["restore"] = net.show("restore", "monday", "--ledger", "london")
    bugs = [
        f"`{name}` fails on a mount point: {done.text.strip().rpartition(': ')[2]}"
        for name, done in runs.items()
        if done.returncode
    ]
    return bugs or replace(net, store) or run_as_mirror(net, store, balance)


def files(store):
    return {it.name: it.read_bytes() for it in store.glob("*[0-9]") if it.is_file()}


def replace(net, store):
    """The newer backup replaces that store, and does so again after an interruption."""
    old, new = files(store), files(next(net.root.glob("disk/**/ledger-0/store")))
    net.run("restore", "disk", "--ledger", "london")
    bugs = ["the old store is not kept"] * (files(next(net.data(0).rglob("*.replaced-1"))) != old)
    for file in [store / "identity-0", *store.glob("blocks-*")]:
        file.unlink()
    net.run("restore", "disk", "--ledger", "london")
    return bugs + ["the store is not the backup's"] * (files(store) != new)


def run_as_mirror(net, store, balance):
    """The volume becomes the replica's mirror, with the old stores still in it."""
    mirror = net.root / "mirror"
    if CONTROL:
        store.rename(mirror)
    else:
        mirror.mkdir()
        execute("mount", "--move", store, mirror)
        net.mounts.append(mirror)
    net.configure("ledger-0-0", f'mirror = "{mirror}"')
    net.run("nodes", "start", NAME, check=False)
    if not until(lambda: net.is_ready("ledger-0-0"), 120):
        return [f"the restored replica stays down: {net.log('ledger-0-0')[-500:]}"]
    return ["a payment is lost"] * (net.money("london/1") != balance)


main(play, mounts=True)
