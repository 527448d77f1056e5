# test: the_stream_of_a_killed_base_backup_is_no_second_copy
#   bug: vdb-1
# test: a_stream_that_flushes_when_it_is_asked_is_no_second_copy
#   arguments: --asked
#   bug: vdb-1
"""The stream of a `pg_basebackup` that was killed must not pass for the second copy.

The standby is lost, and is being rebuilt on its slot. That program is killed, and its child, which
streams the WAL, lives on. The administrator ends the backup's stuck session on the server, and then
nothing marks that stream as a backup's.

--control lets the backup run on. With --asked, the stream reports only when the server asks, and
then flushes inside a segment too.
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
ASKED = "--asked" in sys.argv


def end_group(process):
    with contextlib.suppress(ProcessLookupError):
        os.killpg(process.pid, signal.SIGKILL)


def check(folder):
    archiving = "archive_mode = on\narchive_command = 'true'\narchive_timeout = 1"
    trigger = "wal_sender_timeout = 4s" if ASKED else archiving
    # The stream advances the standby's slot, so a checkpoint would drop the WAL that it returns to.
    primary = Server(folder / "primary", settings=f"{trigger}\nwal_keep_size = 16GB")
    primary.set_up_ledger()
    standby = Server(folder / "standby", standby_of=primary)
    primary.give_slot(standby)
    primary.set("synchronous_standby_names", "standby")
    network = Network.with_database(folder / "net", primary.url("relay"), single_copy=False)
    primary.pay_and_wait("before")

    def balance():
        return network.cli("balance", "frankfurt/1").stdout

    def begin(login, statement):
        spawn([postgres_program("psql"), "-X", "-d", primary.url(login), "-c", statement], **QUIET)

    def states():
        return sorted(primary.sql("select state from pg_stat_replication", "postgres").split())

    before = balance()
    standby.crash()
    until("the standby's end", lambda: not states())
    source = primary.url("postgres") + "?application_name=standby"
    command = [postgres_program("pg_basebackup"), "-d", source, "-D", "base", "-cfast"]
    command += ["--slot=standby", "--max-rate=128k", f"--status-interval={0 if ASKED else 1}"]
    backup = spawn(command, cwd=primary.folder, start_new_session=True, **QUIET, **AS_POSTGRES)
    stream = CLEANUP.enter_context(contextlib.ExitStack())
    stream.callback(end_group, backup)
    until("the backup's stream", lambda: states() == ["backup", "streaming"])
    if not CONTROL:
        backup.kill()
        primary.sql("select pg_terminate_backend(pid) from pg_stat_progress_basebackup", "postgres")
        until("the backup's end", lambda: "backup" not in states())
    begin("shop", "select ledger.pay('after', 'alice', 'frankfurt', '1', 'USD', 10)")
    begin(
        "owner",
        """create table import (line text); do $$ begin loop
        insert into import values ('x'); perform pg_sleep(0.1); end loop; end $$""",
    )

    # The agent writes its lease anew each time that it has given up on a commit.
    leases = set()

    def has_given_up_twice():
        leases.add(primary.sql("select xmin from tidewater_private.lease"))
        return len(leases) > 2

    until("the agent's decision", lambda: has_given_up_twice() or balance() != before, 180)
    if balance() != before:
        primary.crash()
        standby.start()
        standby.tool("pg_ctl", "promote", "-D", standby.data)
        has_it = standby.status("after") or "no trace of it"
        raise Bug(f"a payment was credited on a dead backup's word. The standby has: {has_it}")

    stream.close()
    standby.start()
    until("the delivery", lambda: primary.status("after") == "delivered", 180)


main(check)
