# test: a_listener_sees_the_outcome_of_each_resolved_send
#   bug: database-51
"""database-51: a reader of `step > last` misses the outcome of a send that the owner resolves after a restore.

London's backup has two waiting sends. They are delivered, frankfurt prunes, and london is restored, so both are `in_doubt`.
The owner resolves one, a listener reads, and the owner resolves the other. `--control` has no read in between.
"""

from bank import *

with Bank() as net:
    london, frankfurt = net.db
    net.configure("ledger-1-0.toml", checkpoint_ms=10, keep_bytes=0, retention_s=1)
    net.restart("ledger/1/0")
    net.run("nodes", "stop", "ledger/0/0")
    ids = [pay(london, key, "frankfurt") for key in ("first", "second")]
    backup = Server(net, "backup", london.port)
    backup.copy_of(london.root, standby=False)
    net.run("nodes", "start", "ledger/0/0")
    need(ended(london, 60), "the sends did not end")

    release_blocks(frankfurt, "london")
    net.run("postgres", "prune", "--database", frankfurt.owner, "--keep-days", 0)
    net.restart("ledger/1/0")  # It keeps recent headers in memory.

    net.run("nodes", "stop", "ledger/0/0"), net.run("nodes", "stop", "database/0"), time.sleep(1)
    backup.start(), net.run("nodes", "start", "ledger/0/0")
    need(until(lambda: "its data ends at" in net.run("health", check=False).stdout, 60), "the restore was not noticed")
    net.run("recovery", "propose", "plan.toml")
    for key in net.governors(0)[1::2]:
        net.run("recovery", "order", "plan.toml", "--key", key)
    net.reconcile(0)
    for key in net.governors(1)[1::2]:
        net.run("recovery", "adopt", "plan.toml", "--from", "london", "--key", key)
    need(until(lambda: status(london, "first") == status(london, "second") == "in_doubt", 60), "the sends are not in doubt")

    seen = {}

    def listen():
        seen.update(sql(london.app, "select send, step from tidewater.outcomes where step > %s", max(seen.values(), default=0)))
        return len(seen) == 2

    sql(london.owner, "select tidewater_private.resolve(%s, true)", ids[0])
    CONTROL or need(until(lambda: listen() or seen, 60), "the first outcome")
    sql(london.owner, "select tidewater_private.resolve(%s, true)", ids[1])
    need(until(lambda: status(london, "second") == "delivered", 30), "the second outcome")
    until(listen, 60)
    print("tidewater.outcomes:", sql(london.app, "select send, step, status from tidewater.outcomes"), "the listener saw:", seen)
    verdict(len(seen) == 2, "a reader of `step > last` never sees the outcome of a resolved send")
