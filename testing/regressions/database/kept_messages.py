"""A database's owner cannot prune the messages that another ledger's restore needs.

Frankfurt has a backup. London pays it 600 times, its retention passes, and its owner prunes.
"""

import time

import psycopg
from bank import Bank, Server, balance, ended, need, one, sql, until, verdict

with Bank() as net:
    london, frankfurt = net.db
    net.configure("ledger-0-0.toml", checkpoint_ms=2, retention_s=1)
    net.restart("ledger/0/0")

    def held():
        return until(
            lambda: (
                "oldest" in (it := net.json("health", "--lane", "london/frankfurt", check=False))
                and it
            ),
            60,
        )

    backup = Server(net, "backup", frankfurt.port)
    backup.copy_of(frankfurt.root, standby=False)
    opening = balance(frankfurt, "7")
    sql(
        london.app,
        "select id from ledger.pay_many(array(select tidewater.request(n::text, '0', "
        "'frankfurt', '7', 'EUR', 1) from generate_series(1, 600) n))",
    )
    need(ended(london, 60), "the sends did not end")

    # Records are released at snapshots, every 512 steps. Sends over the cap make steps cheaply.
    sql(london.owner, "select ledger.deposit('{1}', 'EUR', 1e26)")

    def step():
        return one(london.owner, "select step from tidewater_private.last_step")

    with psycopg.connect(london.app, autocommit=True) as db:
        end, last = time.time() + 180, step() + 1700
        while step() < last:
            need(time.time() < end, "too few steps")
            for _ in range(100):
                db.execute(
                    "select ledger.pay(gen_random_uuid()::text, '1', 'frankfurt', '7', 'EUR', 1e22)"
                )
                time.sleep(0.002)
    need(ended(london), "the sends did not end")

    print("before prune:", held())
    net.run("postgres", "prune", "--database", london.owner, "--keep-days", 0)
    # Both keep recent messages in memory.
    net.restart("ledger/0/0")
    net.restart("relayer/0")
    print("after prune: ", after := need(held(), "health --lane"))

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
    net.reconcile(1)
    for key in net.governors(0)[1::2]:
        adopted = net.run(
            "recovery", "adopt", "plan.toml", "--from", "frankfurt", "--key", key, check=False
        )
    print((adopted.stdout + adopted.stderr).strip()[-500:])
    until(lambda: balance(frankfurt, "7") - opening == 600, 20)
    credited = balance(frankfurt, "7") - opening
    verdict(
        credited == 600,
        f"london pruned up to {after['oldest']}, "
        f"and after the restore {credited} of 600 delivered EUR are credited",
    )
