"""The scrubber, and so `backup`, passes a store in which a sector of a lane's offsets is zeroed.

Four replicas, which have pruned their first blocks. The relayer is down, so a confirmed payment
waits in the lane. One sector of one replica is zeroed. After a whole pass of its scrubber that
replica is backed up, as on a host of its own. london then loses its disks, and is restored.
--control flips a bit in that sector instead, which the scrubber finds.
"""

import shutil
import time

from common import CONTROL, Net, failed, flip, say, until, verdict, zero_a_sector
from tidewater import Order, Transfer
from tidewater.transaction import Send

NAME, ALL = "ledger/0/0", "ledger/0/0..3"
with Net() as net:
    net.init("retention_s = 2\nkeep_bytes = 0")
    net.up()
    opening = net.balance("frankfurt/7")
    net.run("nodes", "stop", "relayer/0")
    net.pay("london/7", "frankfurt/7", 500)
    with net.client() as client:
        client.execute(net.account(0, 39), Send((Order(1, b"39", None, Transfer(0, 1)),) * 8192))
    net.notices(0, 50)
    store = net.data(NAME) / "store"
    until(lambda: not (store / "blocks-0-1-0").exists(), 30) or failed("no blocks are pruned")
    flip(store / "offsets-1-1-0", 101) if CONTROL else zero_a_sector(store / "offsets-1-1-0")
    net.run("nodes", "stop", NAME)
    net.run("nodes", "start", NAME)  # The first pass after a start is the fast one.

    def is_noticed():
        return "corrupt" in net.log(NAME)

    until(lambda: is_noticed() or net.metric(NAME, "storage_scrub_passes_total"), 90) or failed(
        "no pass of the scrubber"
    )
    was_noticed = is_noticed()
    time.sleep(2)
    until(lambda: net.is_ready(NAME) and not any(store.glob("damaged-*")), 60) or failed(
        "not ready"
    )

    net.run("nodes", "stop", "validator/0..3")
    time.sleep(1)
    net.run("nodes", "stop", ALL)
    for it in (1, 2, 3):
        shutil.rmtree(net.data(f"ledger/0/{it}"))
    say(net.run("backup", "backup", "--ledger", "london").stdout.strip())
    shutil.rmtree(net.data(NAME))
    net.run("restore", "backup", "--ledger", "london", check=False)
    net.run("nodes", "start", "validator/0..3", ALL, check=False)
    net.recover()
    until(lambda: net.balance("london/7"), 60) or failed("london did not come back")
    net.run("nodes", "start", "relayer/0")
    has_arrived = until(lambda: net.balance("frankfurt/7") not in (opening, None), 60)
    print(
        *[it for it in net.log("ledger/0/1").splitlines() if "error" in it.lower()][-2:], sep="\n"
    )
    verdict(
        was_noticed and has_arrived,
        f"the scrubber found the damage: {was_noticed}. After a restore from the verified backup "
        f"the payment has arrived: {bool(has_arrived)}, and london/7 has {net.balance('london/7')}",
    )
