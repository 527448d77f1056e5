# test: a_commit_that_did_not_wait_is_no_proof_of_a_second_copy
#   bug: uclient-1
"""Commits wait for a newly named standby only once PostgreSQL's checkpointer has read the new list.

Until then every session shows the list, and no commit waits. The agent must not sign them. A paused
checkpointer stands for one in a long sync, as just after a promotion or a base backup.

--control does not pause it.
"""

import os
import signal
import subprocess

from common import CONTROL, Bug, Network, Server, main, postgres_program, spawn, within


def check(folder):
    primary = Server(folder / "primary")
    primary.set_up_ledger()
    standby = Server(folder / "standby", standby_of=primary)
    paused = []

    def pause(server, kind):
        paused.append(
            int(
                server.sql(
                    f"select pid from pg_stat_activity where backend_type = '{kind}'", "postgres"
                )
            )
        )
        os.kill(paused[-1], signal.SIGSTOP)

    try:
        if not CONTROL:
            pause(primary, "checkpointer")
        primary.set("synchronous_standby_names", "standby")
        network = Network.with_database(folder / "net", primary.url("relay"), single_copy=False)
        primary.pay_and_wait("before")
        before = network.cli("balance", "frankfurt/1").stdout
        pause(standby, "walreceiver")
        pay = "select ledger.pay('after', 'alice', 'frankfurt', '1', 'USD', 10)"
        psql = [postgres_program("psql"), "-X", "-d", primary.url("shop"), "-c", pay]
        spawn(psql, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        if not within(20, lambda: network.cli("balance", "frankfurt/1").stdout != before):
            return
    finally:
        for pid in paused:
            os.kill(pid, signal.SIGKILL)
        standby.crash()
        primary.crash()

    standby.start()
    standby.tool("pg_ctl", "promote", "-D", standby.data)
    has_it = standby.status("after") or "no trace of it"
    raise Bug(
        f"frankfurt credited a payment that had no second copy. The promoted standby has: {has_it}"
    )


main(check)
