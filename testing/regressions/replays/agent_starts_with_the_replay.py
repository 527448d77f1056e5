# test: an_agent_that_starts_together_with_a_replay_takes_no_lease
#   bug: an-agent-interrupted-a-replay
"""A starting agent is held up in its first read of the store. The script then takes the journal's
lock, as a replay does. The agent must leave the lease alone until that lock is free."""

import fcntl
import subprocess

from fixture import Network, expect, main, spawn, until

AGENT = "ledger/0/0"


def check():
    net = Network.local("postgres,reference", replicas=1)
    database = net.database(0)
    net.stop(AGENT)

    def lease():
        return database.sql("select lease from tidewater_private.lease")

    def has_lock(granted):
        rows = "pg_locks where relation = 'tidewater_private.records'::regclass"
        return database.sql(f"select pid from {rows} and granted = {granted}")

    before, logged = lease(), len(net.log(AGENT))
    holder = spawn("psql", "-Xq", database.url(), stdin=subprocess.PIPE)
    holder.stdin.write(b"begin; lock table tidewater_private.records;\n")
    holder.stdin.flush()
    until("the table's lock", lambda: has_lock(True))
    net.start(AGENT)
    until("the agent's first read", lambda: has_lock(False))
    with open(net.host / "ledger-0-0.last-signed.journal/lock") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        holder.stdin.close()
        until(
            "the agent to meet the lock", lambda: "is using the journal" in net.log(AGENT)[logged:]
        )
        expect(lease() == before, "the agent has taken the lease from a replay")
    net.await_ready(AGENT)


main(check)
