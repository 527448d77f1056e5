# test: an_unfinished_base_backup_is_no_second_copy
#   bug: uclient-1
# test: an_unfinished_base_backup_of_a_busy_server_is_no_second_copy
#   arguments: --busy
#   bug: uclient-1
# test: an_unfinished_base_backup_on_the_standbys_slot_is_no_second_copy
#   arguments: --busy --named --slot
#   bug: uclient-1
"""While the standby is down, an unfinished `pg_basebackup` must not pass for the second copy.

Its stream of WAL is a physical receiver, which reports each full segment as flushed. It cannot
replace the store, and deletes its folder when the primary is lost. `archive_timeout` stands for
whatever else fills segments.

--control takes no backup. With --slot it uses the standby's slot.
--named lists the standby by name, and the backup has that name, as when it rebuilds that standby.
--busy adds a long transaction of another application, so that segments keep ending.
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

QUIET = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
NAMED, BUSY, SLOT = (it in sys.argv for it in ("--named", "--busy", "--slot"))


def check(folder):
    archiving = "archive_mode = on\narchive_command = 'true'\narchive_timeout = 1"
    primary = Server(folder / "primary", settings=archiving)
    primary.set_up_ledger()
    standby = Server(folder / "standby", standby_of=primary)
    if SLOT:
        primary.give_slot(standby)
    primary.set("synchronous_standby_names", "standby" if NAMED else "*")
    network = Network.with_database(folder / "net", primary.url("relay"), single_copy=False)
    primary.pay_and_wait("before")

    def balance():
        return network.cli("balance", "frankfurt/1").stdout

    def begin(login, statement):
        spawn([postgres_program("psql"), "-X", "-d", primary.url(login), "-c", statement], **QUIET)

    before = balance()
    standby.crash()
    until("the standby's end", lambda: not primary.sql("select pid from pg_stat_replication"))
    begin("shop", "select ledger.pay('after', 'alice', 'frankfurt', '1', 'USD', 10)")
    if BUSY:
        begin(
            "owner",
            """create table import (line text); do $$ begin for n in 1..300 loop
            insert into import values ('x');
            perform pg_sleep(0.1); end loop; end $$""",
        )
    copy = primary.folder / "base"
    if not CONTROL:
        source = primary.url("postgres") + ("?application_name=standby" if NAMED else "")
        command = [postgres_program("pg_basebackup"), "-d", source, "-D", copy, "-R"]
        # A payment needs several of the stream's reports, which by default are 10 s apart.
        command += ["--status-interval=1"] + ["--slot=standby"] * SLOT
        # The rate stands for a database that takes more than a minute to copy.
        backup = spawn(
            [*command, "--checkpoint=fast", "--max-rate=256k"],
            cwd=primary.folder,
            **QUIET,
            **AS_POSTGRES,
        )
    if not within(30, lambda: balance() != before):
        assert CONTROL or backup.poll() is None, "the backup has ended"
        return

    primary.crash()
    print(f"pg_basebackup gives {backup.wait(30)}, and its folder exists: {copy.exists()}")
    standby.start()
    standby.tool("pg_ctl", "promote", "-D", standby.data)
    has_it = standby.status("after") or "no trace of it"
    raise Bug(
        f"frankfurt credited a payment that had no second copy. The promoted standby has: {has_it}"
    )


main(check)
