# test: a_base_backup_under_a_standbys_name_confirms_no_send
#   fails with: and the promoted standby lacks it
#   bug: yclient-6
"""A send whose commit has returned must survive a failover, if the standbys are listed by name.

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


def end_group(process):
    with contextlib.suppress(ProcessLookupError):
        os.killpg(process.pid, signal.SIGKILL)


def check(folder):
    primary = Server(folder / "primary")
    primary.set_up_ledger()
    standby = Server(folder / "standby", standby_of=primary)
    primary.set("synchronous_standby_names", "standby")
    Network.with_database(folder / "net", primary.url("relay"), single_copy=False)
    primary.pay_and_wait("before")

    def states():
        return sorted(primary.sql("select state from pg_stat_replication", "postgres").split())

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
    primary.crash()
    standby.start()
    standby.tool("pg_ctl", "promote", "-D", standby.data)
    if is_confirmed and not standby.status("after"):
        raise Bug("a send's commit returned without a warning, and the promoted standby lacks it")


main(check)
