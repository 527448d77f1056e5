# test: a_base_backup_is_no_second_copy_after_the_timeout_is_lowered
#   arguments: --slot
#   bug: yclient-1
# test: a_base_backup_with_a_short_timeout_of_its_own_is_no_second_copy
#   arguments: --own
#   bug: yclient-1
# test: a_base_backup_with_a_named_slot_and_a_short_timeout_is_no_second_copy
#   arguments: --own --slot
#   bug: yclient-1
"""A `pg_basebackup` must not pass for the second copy after `wal_sender_timeout` is lowered.

The administrator lowers it by a reload, while the agent is connected. Then the standby is lost, and
its rebuilding begins.

--control lowers the timeout before the agent connects. With --own, only the backup's connection
string lowers it, as a copy of the standby's `primary_conninfo` may. With --slot, the backup has a
named slot in place of the temporary one that marks it.
"""

import contextlib
import os
import signal
import subprocess
import sys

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
)

QUIET = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
OWN = "--own" in sys.argv


def end_group(process):
    with contextlib.suppress(ProcessLookupError):
        os.killpg(process.pid, signal.SIGKILL)


def check(folder):
    primary = Server(folder / "primary", settings="wal_keep_size = 1GB")
    primary.set_up_ledger()
    standby = Server(folder / "standby", standby_of=primary)
    primary.set("synchronous_standby_names", "standby")
    if CONTROL:
        primary.set("wal_sender_timeout", "2s")
    network = Network.with_database(folder / "net", primary.url("relay"), single_copy=False)
    primary.pay_and_wait("before")
    if not OWN:
        primary.set("wal_sender_timeout", "2s")

    def balance():
        return network.cli("balance", "frankfurt/1").stdout

    def states():
        return sorted(primary.sql("select state from pg_stat_replication", "postgres").split())

    before = balance()
    standby.crash()
    until("the standby's end", lambda: not states())
    source = primary.url("postgres") + "?application_name=standby"
    source += "&options=-cwal_sender_timeout%3D2s" * OWN
    command = [postgres_program("pg_basebackup"), "-d", source, "-D", "base", "-cfast", "-r128k"]
    command += ["--create-slot", "--slot=rebuilt"] * ("--slot" in sys.argv)
    backup = spawn(command, cwd=primary.folder, start_new_session=True, **QUIET, **AS_POSTGRES)
    stream = CLEANUP.enter_context(contextlib.ExitStack())
    stream.callback(end_group, backup)
    until("the backup's stream", lambda: states() == ["backup", "streaming"])
    pay = "select ledger.pay('after', 'alice', 'frankfurt', '1', 'USD', 10)"
    spawn([postgres_program("psql"), "-X", "-d", primary.url("shop"), "-c", pay], **QUIET)

    # The agent writes its lease anew each time that it has given up on a commit.
    leases = set()

    def has_given_up_twice():
        leases.add(primary.sql("select xmin from tidewater_private.lease"))
        return len(leases) > 2

    until("the agent's decision", lambda: has_given_up_twice() or balance() != before, 180)
    if balance() != before:
        assert "backup" in states()
        primary.crash()
        standby.start()
        standby.tool("pg_ctl", "promote", "-D", standby.data)
        has_it = standby.status("after") or "no trace of it"
        raise Bug(f"a payment was credited on a running backup's word. The standby has: {has_it}")

    stream.close()
    standby.start()
    until("the delivery", lambda: primary.status("after") == "delivered", 180)


main(check)
