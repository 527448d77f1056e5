# test: an_agent_releases_no_block_within_its_keep_bytes
#   bug: database-52
"""A database's owner cannot prune the blocks that another ledger's restore needs.

Frankfurt has a backup, and pays london 500 EUR. London's retention passes, and its owner
prunes. With `--keep-nothing`, london has `keep_bytes = 0`, and the check must fail.
"""

import sys
import time

from bank import (
    Bank,
    Server,
    balance,
    ended,
    need,
    one,
    pay,
    release_blocks,
    sql,
    until,
    verdict,
    work_until,
)

with Bank() as net:
    london, frankfurt = net.db
    net.configure(
        "ledger-0-0.toml",
        checkpoint_ms=10,
        retention_s=1,
        **({"keep_bytes": 0} if "--keep-nothing" in sys.argv else {}),
    )
    net.restart("ledger/0/0")
    backup = Server(net, "backup", frankfurt.port)
    backup.copy_of(frankfurt.root, standby=False)

    def total():
        return balance(frankfurt, "7") + balance(london, "7")

    opening = total()
    pay(frankfurt, "lost", "london", amount=500, sender="7")
    need(ended(frankfurt, 60), "the send did not end")
    paid = sql(london.owner, "select step from tidewater.received where reference = 'lost'")

    def snapshot():
        return one(
            london.owner,
            "select coalesce(max(position), 0) from tidewater_private.records where log = 1",
        )

    for _ in range(3):
        last = snapshot()
        work_until(london, "frankfurt", lambda last=last: snapshot() > last)
        time.sleep(1)

    def blocks():
        return sql(london.owner, "select position from tidewater_private.records where log = 3")

    print("steps with deliveries before prune:", blocks())
    net.run("postgres", "prune", "--database", london.owner, "--keep-days", 0)
    print("after prune:", blocks())
    net.restart("ledger/0/0")  # It keeps recent headers in memory.

    net.run("nodes", "stop", "ledger/1/0")
    net.run("nodes", "stop", "database/1")
    time.sleep(1)
    backup.start()
    net.run("nodes", "start", "ledger/1/0")
    need(
        until(lambda: "its data ends at" in net.run("health", check=False).stdout, 60),
        "the restore was not noticed",
    )
    net.run("recovery", "propose", "plan.toml")
    for key in net.governors(1)[1::2]:
        net.run("recovery", "order", "plan.toml", "--key", key)
    for key in net.governors(1)[1::2]:
        reconciled = net.run("recovery", "reconcile", "plan.toml", "--key", key)
    print(reconciled.stdout + reconciled.stderr)
    for key in net.governors(0)[1::2]:
        net.run("recovery", "adopt", "plan.toml", "--from", "frankfurt", "--key", key)
    until(
        lambda: sql(frankfurt.owner, "select ledger.debit_lost_payments()") and total() == opening,
        60,
    )
    if total() != opening:
        verdict(False, f"the restore has created {total() - opening} EUR")

    net.configure("ledger-0-0.toml", keep_bytes=0)
    net.restart("ledger/0/0")
    release_blocks(london, "frankfurt")

    def is_pruned():
        return net.run(
            "postgres", "prune", "--database", london.owner, "--keep-days", 0
        ) and not set(blocks()) & set(paid)

    verdict(until(is_pruned, 60), "the block is kept although it is outside `keep_bytes`")
