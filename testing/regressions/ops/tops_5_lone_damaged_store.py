# test: a_backup_completes_the_repair_of_a_ledgers_only_store
#   bug: tops-5
"""A ledger of one replica has a flipped bit in an old block, which its backup has intact. The
replica quarantines its store. `backup` and then backups.md's restore are run.

--control: no damage.
"""

import time

from common import CONTROL, main, need, until


def play(net):
    net.start(replicas=(1, 4))
    bugs = []
    for n in range(5):
        net.pay("london/1", "frankfurt/1", 1, "--wait", "--reference", f"EARLY-{n}")
    net.run("backup", "monday")
    net.pay("london/3", "frankfurt/3", 500, "--wait")
    net.run("nodes", "stop", "ledger/0/0")
    store = net.data(0, 0) / "store"
    file = next(store.glob("blocks-*"))
    CONTROL or file.write_bytes(file.read_bytes().replace(b"EARLY-2", b"DARLY-2"))
    net.run("nodes", "start", "ledger/0/0")
    need(CONTROL or until(lambda: list(store.glob("damaged-*")), 60), "the damage was not found")
    time.sleep(3)
    done = net.show("backup", "tuesday", "--ledger", "london", "--json")
    if not done.returncode and list(store.glob("damaged-*")):
        bugs.append(f"`backup` of a store under repair exits with 0: {done.stdout}")
    net.run("nodes", "stop", "ledger/0/0")
    net.show("restore", "monday", "--ledger", "london")
    net.run("nodes", "start", "ledger/0/0")
    if not until(
        lambda: (
            "restored from an old" in net.run("health", check=False).text
            or net.pays("london", "frankfurt", 3)
        ),
        60,
    ):
        net.show("health")
        bugs.append("after `restore` london neither runs nor asks for a word")
    elif not net.pays("london", "frankfurt"):
        bugs.append("the two copies have every block between them, and london does not go on")
    return bugs


main(play)
