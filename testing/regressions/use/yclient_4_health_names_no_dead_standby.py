# test: health_names_a_dead_standby
#   bug: yclient-4
"""While the only standby is dead, `health` on the agent's host must name that cause.

With --control the commit does not hang, since a `pg_receivewal` that does not count confirms it.
"""

import signal

from common import (
    AS_POSTGRES,
    BIN,
    CONTROL,
    Bug,
    Network,
    Server,
    main,
    postgres_program,
    run,
    spawn,
    until,
)


def check(folder):
    primary = Server(folder / "primary", settings="wal_sender_timeout = 4s")
    primary.set_up_ledger()
    standby = Server(folder / "standby", standby_of=primary)
    primary.set("synchronous_standby_names", "standby, pg_receivewal")
    network = Network.with_database(folder / "net", primary.url("relay"), single_copy=False)
    primary.pay_and_wait("before")
    if CONTROL:
        primary.sql("select pg_create_physical_replication_slot('wal', true)", "postgres")
        command = [postgres_program("pg_receivewal"), "-d", primary.url("postgres"), "-Swal", "-D."]
        spawn(command, signal.SIGKILL, cwd=primary.folder, **AS_POSTGRES)
    standby.crash()

    def reason():
        said = run([BIN, "health", "--dir", network.host], check=False).stdout
        return "".join(it for it in said.splitlines() if "the connector is unavailable" in it)

    # Each connection of the agent leaves a session that waits for the standby, or behind one.
    writers = set()

    def has_connected_thrice():
        waiting = "select pid from pg_stat_activity where wait_event = 'SyncRep'"
        writers.update(primary.sql(waiting, "postgres").split())
        return len(writers) > 3

    def names_it():
        if "second copy" not in (said := reason()) and has_connected_thrice():
            raise Bug(f"health does not name the dead standby: {said}")
        return "second copy" in said

    until("the agent's reason", names_it, 240)


main(check)
