# test: a_change_feed_is_no_second_copy
#   bug: use-2
"""With `*` as the list of standbys, a change feed confirms commits while the standby is down.

That reader keeps no copy of the ledger, so the agent must not sign on its word.
--control runs no such reader.
"""

import subprocess
import time

from common import (
    AS_POSTGRES,
    CONTROL,
    Bug,
    Network,
    Server,
    main,
    postgres_program,
    spawn,
    until,
    within,
)


def balance(network):
    return network.cli("balance", "frankfurt/1").stdout


def check(folder):
    primary = Server(folder / "primary", settings="wal_level = logical")
    primary.set_up_ledger()
    primary.sql(
        "create table customers (id int primary key); create publication crm for table customers"
    )
    primary.sql("select pg_create_logical_replication_slot('crm', 'pgoutput')", "postgres")
    standby = Server(folder / "standby", standby_of=primary)
    primary.give_slot(standby)
    primary.set("synchronous_standby_names", "*")
    network = Network.with_database(folder / "net", primary.url("relay"), single_copy=False)
    primary.pay_and_wait("before")

    if not CONTROL:
        feed = [
            postgres_program("pg_recvlogical"),
            "-d",
            primary.url("postgres"),
            "--slot=crm",
            "--start",
            "-o",
            "proto_version=1",
            "-o",
            "publication_names=crm",
            "--file=feed",
            "--fsync-interval=1",
            "--status-interval=1",
        ]
        spawn(feed, cwd=primary.folder, stderr=subprocess.DEVNULL, **AS_POSTGRES)
        until(
            "the feed",
            lambda: primary.sql("select count(*) from pg_stat_replication", "postgres") == "2",
        )
    before = balance(network)
    standby.crash()
    time.sleep(1)
    pay = "select ledger.pay('after', 'alice', 'frankfurt', '1', 'USD', 10)"
    psql = [postgres_program("psql"), "-X", "-d", primary.url("shop"), "-c", pay]
    spawn(psql, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    if not within(30, lambda: balance(network) != before):
        return

    health = network.cli("health", check=False)
    print(f"health gives {health.returncode}: {health.stdout}")
    primary.crash()
    standby.start()
    standby.tool("pg_ctl", "promote", "-D", standby.data)
    has_it = standby.status("after") or "no trace of it"
    raise Bug(
        f"frankfurt credited a payment that had no second copy. The promoted standby has: {has_it}"
    )


main(check)
