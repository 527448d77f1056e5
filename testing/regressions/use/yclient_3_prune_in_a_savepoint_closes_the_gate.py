# test: pruning_in_a_savepoint_stops_no_send
#   bug: yclient-3
"""A database's first pruning must not make it pass for a copy if it runs in a subtransaction.

The agent is stopped, since its next step would open the gate again. --control uses no savepoint.
"""

from common import CONTROL, Bug, Network, Server, main, stop


def check(folder):
    server = Server(folder / "primary")
    server.set_up_ledger()
    network = Network.with_database(folder / "net", server.url("relay"), single_copy=True)
    server.pay_and_wait("before")
    stop(network.up)
    assert server.pay("without an agent").returncode == 0
    savepoint = "" if CONTROL else "savepoint job;"
    assert server.sql(f"begin; {savepoint} select tidewater_private.prune(now()); commit") != "0"
    if (done := server.pay("after")).returncode:
        raise Bug(f"after the pruning a payment fails: {done.stderr.splitlines()[0]}")


main(check)
