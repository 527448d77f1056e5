# test: heavy::a_store_and_its_mirror_that_are_damaged_in_different_files_repair_each_other
#   bug: tops-12
"""tops-12: a store and its mirror that are damaged in different files must repair each other.

A bit flips in one of the store's offsets, and another in one of the mirror's snapshots. Each such
pair is tried until one fails. --control: the mirror is intact.
"""

import itertools

from common import CONTROL, Net, failed, flip, until, verdict

NAME = "ledger/0/0"
with Net() as net:
    net.init("retention_s = 1\nkeep_bytes = 20_000_000", replicas=1)
    mirror, store = net.root / "mirror", net.data(NAME) / "store"
    mirror.mkdir(), net.set(NAME, "mirror", mirror)
    net.up()
    net.notices(0, 110)
    until(lambda: len(list(store.glob("snapshot-*[0-9]"))) >= 2) or failed("no snapshots")
    net.run("nodes", "stop", NAME)

    ready = None
    offsets, snapshots = store.glob("offsets-*[0-9]"), mirror.glob("snapshot-*[0-9]")
    for pair in itertools.product(sorted(offsets), sorted(snapshots)):
        if not all(it.exists() and it.stat().st_size for it in pair):
            continue
        for file in pair[:1] if CONTROL else pair:
            flip(file)
        replica = net.spawn("replica", "replica", "--config", net.config(NAME))
        until(lambda it=replica: it.poll() is not None or net.is_ready(NAME), 30)
        ready = net.is_ready(NAME)
        replica.kill(), replica.wait()
        print([it.name for it in pair], ready)
        if not ready:
            print((net.root / "replica.err").read_text()[-500:])
            break
    ready is not None or failed("no pair of files")
    verdict(ready, f"the copies repaired each other: {ready}")
