# test: the_named_grant_shows_a_standby_although_the_agents_role_is_noinherit
#   bug: yclient-5
"""A ledger with a healthy standby must make steps once the grant that `install` names is given.

The administrator has made the owner and the three roles NOINHERIT. With --control, only the owner.
"""

import re

from common import CONTROL, Bug, Network, Server, main, until


def check(folder):
    primary = Server(folder / "primary")
    for name in ("app", "sender", "agent"):
        primary.sql(f"create role tidewater_{name} {'' if CONTROL else 'noinherit'}", "postgres")
    primary.set_up_ledger()
    Server(folder / "standby", standby_of=primary)
    primary.set("synchronous_standby_names", "standby")
    network = Network.with_database(folder / "net", primary.url("relay"), single_copy=False)
    primary.pay_and_wait("before")

    def is_hidden():
        logs = network.host.rglob("*ledger-0*.log")
        return any("hides its receivers" in it.read_text() for it in logs)

    primary.sql("alter role owner noinherit", "postgres")
    grant = re.search(r"GRANT pg_read_all_stats TO \w+", primary.install().stderr)[0]
    primary.sql(grant, "postgres")
    assert primary.pay("after").returncode == 0

    # The agent writes its lease anew each time that it has given up on a commit.
    leases = set()

    def has_given_up_twice():
        leases.add(primary.sql("select xmin from tidewater_private.lease"))
        return len(leases) > 2

    until("a decision", lambda: has_given_up_twice() or primary.status("after") != "waiting")
    if primary.status("after") == "waiting" and is_hidden():
        raise Bug(f"the ledger stands after {grant}")


main(check)
