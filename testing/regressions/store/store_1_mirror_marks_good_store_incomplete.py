# test: an_old_mirror_never_overwrites_a_store_whose_start_was_killed
# test: a_store_whose_start_was_killed_takes_a_new_mirror
#   arguments: --new-folder
"""store-1, ops-3: an intact store that a killed start has marked `incomplete` still counts.

london has one replica with a mirror. The replica is killed during a start. It then runs for a
while without the mirror, whose volume is away, and confirms a payment. When the mirror is put
back, its old copy must not replace the newer store.
--new-folder: after the kill the mirror's volume is dead, and the replica gets a new, empty
folder, as backups.md says. It must start.
--control kills the replica after its start instead of during it.
"""

import shutil
import sys

from common import CONTROL, Net, failed, say, until, verdict

NAME = "ledger/0/0"
with Net() as net:
    net.init(replicas=1)
    mirror, store = net.root / "mirror", net.data(NAME) / "store"
    mirror.mkdir(), net.set(NAME, "mirror", mirror)
    net.up()
    net.notices(0, 20)
    opening = net.balance("london/7")
    net.run("nodes", "stop", NAME)

    replica = net.spawn("replica", "replica", "--config", net.config(NAME))
    mark = store / "incomplete"
    until(lambda: (mark.exists() and not CONTROL) or net.is_ready(NAME), 60, pause=0.005)
    replica.kill(), replica.wait()
    if not CONTROL:
        mark.touch()  # What a kill left in 5a7d5a61, and leaves just before a repair's end.

    if "--new-folder" in sys.argv:
        shutil.rmtree(mirror), mirror.mkdir()
        net.run("nodes", "start", NAME, check=False)
        is_back = until(lambda: net.is_ready(NAME), 30)
        verdict(
            is_back,
            "with an intact store and a new, empty mirror the replica "
            + ("runs" if is_back else "says: " + net.log(NAME).splitlines()[-1]),
        )

    net.set(NAME, "mirror", None)
    net.run("nodes", "start", NAME)
    until(lambda: net.is_ready(NAME)) or failed("no start without the mirror")
    say("confirmed and applied:", net.pay("london/7", "frankfurt/7", 500, "--wait")["message"])
    paid = net.balance("london/7")
    net.run("nodes", "stop", NAME)

    def size():
        return sum(it.stat().st_size for it in store.glob("history-*"))

    before = size()
    net.set(NAME, "mirror", mirror)
    net.run("nodes", "start", NAME, check=False)
    is_back = until(lambda: net.is_ready(NAME), 60)
    print(net.run("health", check=False).stdout[-900:], *net.log(NAME).splitlines()[-2:], sep="\n")
    verdict(
        is_back and size() >= before,
        f"london/7 went from {opening} to {paid} EUR. "
        f"With the mirror back the store's history went from {before} to {size()} bytes, "
        f"and london/7 has {net.balance('london/7')}",
    )
