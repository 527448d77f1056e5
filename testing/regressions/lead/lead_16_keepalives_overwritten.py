# test: a_databases_keepalive_options_are_obeyed
#   bug: lead-16
"""postgres.md lists the `keepalives…` options as working, but they are overwritten.

Needs `ss`, and `pg_config` or TIDEWATER_POSTGRES_BIN.

--control: the URL has a `tcp_user_timeout` too.
"""

import re

from common import CONTROL, Server, database_ledger, execute, main, need, say


def play(net):
    server = Server(net, "primary")
    options = "?keepalives_idle=600" + "&tcp_user_timeout=900" * CONTROL
    net.start(tables=database_ledger(server.url("relay") + options, single_copy=True))
    sockets = execute("ss", "-Htno", "state", "established", f"dport = :{server.port}").stdout
    timers = need(re.findall(r"keepalive,([^,]*)", sockets), sockets)
    say("the agent's keepalive timers:", timers)
    return [f"with keepalives_idle=600, the next probes are due in {timers}"] * any(
        "min" not in it for it in timers
    )


main(play)
