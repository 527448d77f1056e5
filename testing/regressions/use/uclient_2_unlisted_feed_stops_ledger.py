# test: a_change_feed_that_is_not_listed_stops_no_ledger
#   bug: uclient-1
"""The logical receiver `bank` must not stop a ledger whose standby is `bank_standby`.

--control names the feed `crm`. --nameless gives it no name, as libpq's clients do by default.
--polled reads the slot by SQL 20 times a second, which can confirm no commit.
"""

import subprocess
import sys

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


def check(folder):
    primary = Server(folder / "primary", settings="wal_level = logical")
    primary.set_up_ledger()
    primary.sql(
        "create table customers (id int primary key); create publication crm for table customers"
    )
    primary.sql("select pg_create_logical_replication_slot('crm', 'pgoutput')", "postgres")
    standby = Server(folder / "standby", standby_of=primary)
    standby.set("primary_conninfo", primary.url("postgres") + "?application_name=bank_standby")
    primary.set("synchronous_standby_names", "bank_standby")
    network = Network.with_database(folder / "net", primary.url("relay"), single_copy=False)
    primary.pay_and_wait("before")

    name = "crm" if CONTROL else "" if "--nameless" in sys.argv else "bank"
    source = (
        f"host=127.0.0.1 port={primary.port} user=postgres dbname=bank application_name='{name}'"
    )
    feed = [
        postgres_program("pg_recvlogical"),
        "-d",
        source,
        "--slot=crm",
        "--start",
        "--file=feed",
    ]
    feed += ["-o", "proto_version=1", "-o", "publication_names=crm"]
    states = (
        "select application_name, sync_state from pg_stat_replication where state = 'streaming'"
    )
    if "--polled" in sys.argv:
        options = "'proto_version', '1', 'publication_names', 'crm'"
        poll = f"select from pg_logical_slot_get_binary_changes('crm', null, null, {options})"
        (folder / "poll.sql").write_text(poll + " \\watch 0.05")
        spawn(
            [postgres_program("psql"), "-X", "-d", source, "-f", folder / "poll.sql"],
            stdout=subprocess.DEVNULL,
        )
    else:
        spawn(feed, cwd=primary.folder, stderr=subprocess.DEVNULL, **AS_POSTGRES)
        until("the feed", lambda: len(primary.sql(states, "postgres").splitlines()) == 2)
    print("PostgreSQL shows", primary.sql(states, "postgres").splitlines())

    assert primary.pay("after").returncode == 0
    if not within(30, lambda: primary.status("after") == "delivered"):
        for log in network.host.rglob("*ledger-0*.log"):
            print(*log.read_text().splitlines()[-2:], sep="\n")
        raise Bug(f"the ledger stands: after 30 s a committed payment is {primary.status('after')}")


main(check)
