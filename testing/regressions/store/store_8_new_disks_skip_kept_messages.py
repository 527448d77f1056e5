"""New disks are ready without the kept messages if only one peer has them, so replacing that peer's
disk loses them.

london's replicas have equal settings. They have pruned old blocks, and their small lane is far
within its share of keep_bytes. Three lose their disks, and catch up from the fourth. When all four
are ready, the fourth's disk is replaced too, as damage.md allows. --control loses two disks at
once, and then the others in turn.
"""

import shutil
import time

from common import CONTROL, Net, failed, say, until, verdict
from tidewater import Order, Transfer
from tidewater.transaction import Send

with Net() as net:
    net.init("retention_s = 2\nkeep_bytes = 5000000")
    net.up()

    def oldest():
        return net.json("health", "--lane", "london/frankfurt", check=False).get("oldest")

    net.pay("london/7", "frankfurt/7", 500, "--wait")
    with net.client() as client:
        client.execute(net.account(0, 39), Send((Order(1, b"39", None, Transfer(0, 1)),) * 1000))

    def has_pruned_blocks():
        return not any(
            (net.data(f"ledger/0/{it}") / "store/history-1-1").exists() for it in range(4)
        )

    for _ in range(4):
        net.notices(1, 55)
        if until(has_pruned_blocks, 6):
            break
    has_pruned_blocks() or failed("london has pruned no blocks")
    net.advance(400)
    time.sleep(5)
    oldest() == 0 or failed("the payment is pruned")
    net.run("nodes", "stop", "relayer/0")
    for lost in ([0, 1], [2], [3]) if CONTROL else ([0, 1, 2], [3]):
        names = [f"ledger/0/{it}" for it in lost]
        for name in names:
            net.run("nodes", "stop", name)
            time.sleep(1)
            shutil.rmtree(net.data(name))
        net.run("nodes", "start", *names, check=False)
        # One store proves too little.
        if len(lost) > 2:
            until(lambda: net.run("vouch", "--ledger", "london", check=False).returncode == 0, 60)

        def is_healthy():
            return (
                all(net.is_ready(f"ledger/0/{it}") for it in range(4))
                and "Not ready" not in net.run("health", check=False).stdout
            )

        until(is_healthy) or failed("the replicas are not ready")
        time.sleep(10)
        say(f"disks {lost} were replaced, and all four are ready. The oldest message is", oldest())
    verdict(
        oldest() == 0,
        f"with the lane far below its share, the oldest message that any replica has is {oldest()}",
    )
