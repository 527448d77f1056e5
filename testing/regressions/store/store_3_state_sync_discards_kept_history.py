# test: heavy::a_replica_that_keeps_more_than_its_peers_catches_up_without_losing_that
#   bug: store-3
"""A replica that was only down for a few minutes deletes all that its `keep_bytes` had kept.

london/3 has the large disk, and keeps 2 GB. The other three keep 1 MB beyond the retention. A
payment is in the end only on london/3. That replica is stopped while the ledger makes over 1,000
blocks and a snapshot. Its peers still have every block that it missed. --control does not stop it.
"""

import time

from common import CONTROL, Net, failed, say, until, verdict

KEEPER = "ledger/0/3"
with Net() as net:
    net.init("retention_s = 2\nkeep_bytes = 1000000")
    net.set(KEEPER, "keep_bytes", 2_000_000_000)
    net.up()

    def numbers(name, kind):
        return sorted(
            int(it.name.split("-")[2]) for it in (net.data(name) / "store").glob(f"{kind}-*[0-9]")
        )

    def oldest():
        return net.json("health", "--lane", "london/frankfurt", check=False).get("oldest")

    def receipt():
        return net.get("/v1/ledgers/london/accounts/7/transactions/0")[0]

    with net.client() as client:
        client.wait(client.pay(net.account(0, 7), "frankfurt/7", "500", "EUR"))

    def have_pruned():
        return all(
            any((net.data(f"ledger/0/{it}") / "store").glob("archive-*-1-0-*")) for it in range(3)
        )

    for _ in range(4):
        net.notices(0, 55)
        if until(have_pruned, 6):
            break
    have_pruned() or failed("the other replicas have not pruned")
    say("before: the oldest message is", oldest(), "and the payment's receipt gets", receipt())
    (oldest(), numbers(KEEPER, "history")[0]) == (0, 1) or failed(
        "london/3 does not have the payment"
    )

    CONTROL or net.run("nodes", "stop", KEEPER)
    left_at = net.metric("ledger/0/0", "ledger_height")
    net.advance(left_at + 1050)
    for _ in range(20):
        if numbers("ledger/0/0", "snapshot")[-1] < left_at + 1010:
            net.notices(0, 5)
    say(
        f"london/3 left at height {left_at:.0f}; its peers have the blocks from",
        [numbers(f"ledger/0/{it}", "history")[0] for it in range(3)],
        "on",
    )
    CONTROL or net.run("nodes", "start", KEEPER)
    until(lambda: net.is_ready(KEEPER)) or failed("london/3 is not ready")
    time.sleep(15)
    first = numbers(KEEPER, "history")[0]
    verdict(
        (oldest(), first) == (0, 1),
        f"london/3 is ready, far below its keep_bytes, and has the blocks from {first} on. "
        f"The oldest message that any replica has is {oldest()}, and the payment's receipt gets "
        f"{receipt()}",
    )
