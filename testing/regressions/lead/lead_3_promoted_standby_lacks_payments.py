# test: the_standby_that_the_guide_promotes_has_every_signed_payment
#   bug: use-2
"""Of two synchronous standbys one may lack signed payments, so postgres.md must choose the other.

Both are listed as `ANY 1 (a, b)`. `a` stalls for the last seconds, while pg_stat_replication still
shows it as `streaming` and `quorum`, just like `b`. The primary is lost, and the guide decides.
Needs `pg_config` or TIDEWATER_POSTGRES_BIN.

--control: `b`, which has the greater WAL position, is promoted.
"""

import os
import re
import signal
from pathlib import Path

from common import CONTROL, Server, database_ledger, main, need, say, until

GUIDE = Path(__file__).resolve().parents[3] / "docs/building/postgres.md"


def play(net):
    primary = Server(net, "primary")
    a, b = (Server(net, it, standby_of=primary) for it in "ab")
    primary.name_standbys("ANY 1 (a, b)")
    hosts = ",".join(f"127.0.0.1:{it.port}" for it in (primary, a, b))
    net.start(tables=database_ledger(f"postgresql://relay@{hosts}/bank"))
    need(primary.pays("before"), "the first payment")

    receiver = int(a.sql("select pid from pg_stat_wal_receiver", "postgres"))
    os.kill(receiver, signal.SIGSTOP)
    try:
        need(primary.pays("after"), "the second payment")
        say(
            "at the loss:",
            primary.sql(
                "select application_name, state, sync_state from pg_stat_replication", "postgres"
            ).split(),
        )
        primary.crash()
    finally:
        os.kill(receiver, signal.SIGKILL)

    need(until(lambda: all(it.sql("select 1", check=False) for it in (a, b))), "the standbys")
    # A guide without a query allows either.
    query = re.search(r"^select .* as wal_bytes;$", GUIDE.read_text(), re.MULTILINE) or ["select 0"]
    chosen = b if CONTROL else max(a, b, key=lambda it: int(it.sql(query[0])))
    chosen.tool("pg_ctl", "promote", "-D", chosen.data)
    Server(net, "c", standby_of=chosen)
    chosen.name_standbys("c")
    say("on the promoted standby, the delivered payment is:", chosen.status("after") or "absent")
    if chosen.status("after"):
        return need(chosen.pays("later"), "a payment after the failover") and []
    need(until(lambda: "refuses to sign" in net.log("ledger-0-0")), "the agent did not notice")
    return [
        "a promoted synchronous standby lacks a delivered payment, and the agent refuses to sign"
    ]


main(play)
