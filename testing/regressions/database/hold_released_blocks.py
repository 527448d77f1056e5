# test: a_hold_keeps_the_released_blocks_that_a_database_still_has
#   bug: database-52
"""database-52: `limits hold` succeeds although a database's agent has released the blocks since the backup, and `prune` then deletes them.

Frankfurt has a backup, and pays london 500 EUR. London's agent releases that block, which stays in the database. Frankfurt's
governors then order a hold from the backup's number, and london's owner prunes. `--control` orders the hold before the release.
"""

from bank import *

with Bank() as net:
    london, frankfurt = net.db
    net.configure("ledger-0-0.toml", checkpoint_ms=10, keep_bytes=0, retention_s=1)
    net.restart("ledger/0/0")
    hold = lambda: net.run("limits", "hold", "london/frankfurt", "--from", 0, *net.governors(1))
    backup = Server(net, "backup", frankfurt.port)
    backup.copy_of(frankfurt.root, standby=False)
    total = lambda: balance(frankfurt, "7") + balance(london, "7")
    opening = total()
    pay(frankfurt, "lost", "london", amount=500, sender="7"), need(ended(frankfurt, 60), "the send did not end")
    CONTROL and hold()
    paid = sql(london.owner, "select step from tidewater.received where reference = 'lost'")
    release_blocks(london, "frankfurt")

    CONTROL or hold()
    blocks = lambda: sql(london.owner, "select position from tidewater_private.records where log = 3")
    print("steps with deliveries before prune:", blocks())
    net.run("postgres", "prune", "--database", london.owner, "--keep-days", 0)
    print("after prune:", blocks())
    net.restart("ledger/0/0")  # It keeps recent headers in memory.

    net.run("nodes", "stop", "ledger/1/0"), net.run("nodes", "stop", "database/1"), time.sleep(1)
    backup.start(), net.run("nodes", "start", "ledger/1/0")
    need(until(lambda: "its data ends at" in net.run("health", check=False).stdout, 60), "the restore was not noticed")
    net.run("recovery", "propose", "plan.toml")
    for key in net.governors(1)[1::2]:
        net.run("recovery", "order", "plan.toml", "--key", key)
    for key in net.governors(1)[1::2]:
        reconciled = net.run("recovery", "reconcile", "plan.toml", "--key", key)
    print(reconciled.stdout + reconciled.stderr)
    for key in net.governors(0)[1::2]:
        net.run("recovery", "adopt", "plan.toml", "--from", "frankfurt", "--key", key)
    until(lambda: sql(frankfurt.owner, "select ledger.debit_lost_payments()") and total() == opening, 60)
    if total() != opening:
        verdict(False, f"`limits hold --from 0` succeeded before london had pruned anything, and the restore has created {total() - opening} EUR")

    net.run("limits", "hold", "london/frankfurt", "--release", *net.governors(1))
    is_pruned = lambda: net.run("postgres", "prune", "--database", london.owner, "--keep-days", 0) and not set(blocks()) & set(paid)
    verdict(until(is_pruned, 60), "the block is kept after its hold has ended")
