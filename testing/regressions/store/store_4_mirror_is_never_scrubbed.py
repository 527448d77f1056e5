"""A running replica never reads its mirror, so the mirror's damage is found only when it is the
last copy.

london has one replica with a mirror. One bit of the mirror's blocks changes. The scrubber makes ten
passes, and london confirms a payment. The store's disk then fails, and is replaced by an empty
folder. --control changes the bit in the store instead, where it is found.
"""

import shutil
import time

from common import CONTROL, Net, failed, flip, say, until, verdict

NAME = "ledger/0/0"
with Net() as net:
    net.init(replicas=1)
    mirror, store = net.root / "mirror", net.data(NAME) / "store"
    mirror.mkdir()
    net.set(NAME, "mirror", mirror)
    net.up()
    net.pay("london/6", "frankfurt/6", 1, "--wait")
    flip(next((store if CONTROL else mirror).glob("blocks-*")))

    def passes():
        return net.metric(NAME, "storage_scrub_passes_total") or 0

    first, is_noticed = passes(), lambda: "corrupt" in net.log(NAME)
    until(lambda: is_noticed() or passes() >= first + 10, 60) or failed("no passes of the scrubber")
    was_noticed = is_noticed()
    time.sleep(3)
    until(lambda: net.is_ready(NAME), 30) or failed("not ready")
    say("noticed:", was_noticed, "- health exits with", net.run("health", check=False).returncode)
    net.pay("london/7", "frankfurt/7", 500, "--wait")
    paid = net.balance("london/7")
    net.run("nodes", "stop", NAME)
    shutil.rmtree(store)
    net.run("nodes", "start", NAME, check=False)
    is_back = until(lambda: net.is_ready(NAME), 20)
    verdict(
        is_back and net.balance("london/7") == paid,
        f"the damage was noticed while the other copy was intact: {was_noticed}. "
        + (
            "Nothing is lost"
            if is_back
            else "The replica now says: "
            + net.log(NAME).splitlines()[-1].replace(str(net.root), "")
        ),
    )
