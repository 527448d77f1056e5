# soak: a_partition_leaves_no_dead_session_that_keeps_the_agent_out
"""The agent's login may have the three connections that the guide names. It needs root and nft."""

import time

from fixture import execute, expect, main, within
from own_server import deliver, example_server, is_delivered, pay, start_network

SESSIONS = "select count(*) from pg_stat_activity where usename = 'ledger_agent'"


def check():
    server = example_server()
    server.sql("alter role ledger_agent connection limit 3")
    start_network(server)
    deliver(server, "before")
    for seconds in 3, 5, 15:
        rules = f"tcp dport {server.port} drop; tcp sport {server.port} drop;"
        chain = f"chain in {{ type filter hook input priority 0; {rules} }}"
        execute("nft", f"add table ip cut {{ {chain}; }}")
        time.sleep(seconds)
        execute("nft", "delete table ip cut")
        pay(server, seconds)
        has_moved = within(10, lambda key=seconds: is_delivered(server, key))
        expect(has_moved, f"the lane stands 10 s after a partition of {seconds} s")
        expect(server.sql(SESSIONS, "postgres") == "3", "the agent has lost a connection")


main(check)
