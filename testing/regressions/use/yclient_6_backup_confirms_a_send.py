# test: a_send_that_only_a_base_backup_confirmed_never_leaves_and_its_repeat_pays_once
#   bug: yclient-6
"""Only a send that is `sent` is safe from a failover. One that is lost leaves no trace.

All timeouts have their defaults. The standby is lost, and is being rebuilt under its name. The
backup's stream confirms the application's commit at the end of a segment of the WAL.

--control leaves the backup its own name.
"""

import contextlib
import os
import signal
import subprocess

from common import (
    AS_POSTGRES,
    CLEANUP,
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

QUIET = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
BALANCE = "select round(balance) from ledger.balances where account = 'alice'"


def end_group(process):
    with contextlib.suppress(ProcessLookupError):
        os.killpg(process.pid, signal.SIGKILL)


def check(folder):
    primary = Server(folder / "primary")
    primary.set_up_ledger()
    standby = Server(folder / "standby", standby_of=primary)
    primary.set("synchronous_standby_names", "standby")
    network = Network.with_database(folder / "net", primary.url("relay"), single_copy=False)
    primary.pay_and_wait("before")

    def states():
        return sorted(primary.sql("select state from pg_stat_replication", "postgres").split())

    before = network.cli("balance", "frankfurt/1").stdout
    standby.crash()
    until("the standby's end", lambda: not states())
    source = primary.url("postgres") + ("" if CONTROL else "?application_name=standby")
    command = [postgres_program("pg_basebackup"), "-d", source, "-RD", "base", "-cfast", "-r128k"]
    backup = spawn(command, cwd=primary.folder, start_new_session=True, **QUIET, **AS_POSTGRES)
    CLEANUP.callback(end_group, backup)
    until("the backup's stream", lambda: states() == ["backup", "streaming"])
    pay = "select ledger.pay('after', 'alice', 'frankfurt', '1', 'USD', 10)"
    command = [postgres_program("psql"), "-X", "-d", primary.url("shop"), "-c", pay]
    payer = spawn(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE)
    waits = "select 1 from pg_stat_activity where usename = 'shop' and wait_event = 'SyncRep'"
    until("the commit", lambda: payer.poll() == 0 or primary.sql(waits, "postgres"))

    def has_returned():
        primary.sql("select pg_switch_wal()", "postgres")
        return payer.poll() == 0

    # The stream reports every ten seconds.
    is_confirmed = within(120, has_returned) and not payer.stderr.read()
    assert is_confirmed or CONTROL, "the backup has not confirmed the commit"
    if within(5, lambda: primary.status("after") not in ("", "waiting")):
        raise Bug("a send that no standby has is shown as sent")
    primary.crash()
    standby.start()
    standby.tool("pg_ctl", "promote", "-D", standby.data)
    if standby.status("after") or standby.sql(BALANCE) != "990":
        raise Bug("the promoted standby has a part of the lost send")

    # The promoted server takes the old one's address, and gets a standby of its own.
    standby.crash()
    standby.port = primary.port
    with open(standby.data / "postgresql.conf", "a") as settings:
        settings.write(f"port = {primary.port}\n")
    standby.start()
    Server(folder / "third", standby_of=standby)
    standby.set("synchronous_standby_names", "standby")
    if network.cli("balance", "frankfurt/1").stdout != before:
        raise Bug("the lost send was credited")
    standby.pay_and_wait("after")
    paid = network.cli("balance", "frankfurt/1").stdout
    standby.pay_and_wait("after")
    if standby.sql(BALANCE) != "980" or network.cli("balance", "frankfurt/1").stdout != paid:
        raise Bug("the repeat of the lost send has not paid exactly once")


main(check)
