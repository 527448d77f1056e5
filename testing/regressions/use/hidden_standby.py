# test: a_standby_counts_only_while_its_position_is_shown
#   bug: uclient-1
# test: a_standby_counts_although_the_owner_inherits_no_role
#   arguments: --noinherit
#   bug: vdb-5
"""An agent that cannot see its standby's position signs nothing, and names the grant it lacks."""

import sys

from common import Bug, Network, Server, main, until

NOINHERIT = "--noinherit" in sys.argv
READER = "tidewater_agent" if NOINHERIT else "owner"


def check(folder):
    primary = Server(folder / "primary")
    if NOINHERIT:
        primary.sql("alter role owner noinherit", "postgres")
    primary.set_up_ledger()
    # A slot does not show whether its receiver is a standby or a base backup.
    primary.give_slot(Server(folder / "standby", standby_of=primary))
    primary.set("synchronous_standby_names", "standby")
    network = Network.with_database(folder / "net", primary.url("relay"), single_copy=False)
    primary.pay_and_wait("before")

    def has_left():
        return primary.status("after") != "waiting"

    def names_the_grant():
        logs = network.host.rglob("*ledger-0*.log")
        return any("hides its receivers" in it.read_text() for it in logs)

    primary.sql(f"revoke pg_read_all_stats from {READER}", "postgres")
    assert primary.pay("after").returncode == 0
    until("the agent's next step", lambda: has_left() or names_the_grant())
    if has_left():
        raise Bug("a payment left although no copy was seen to have it")
    if f"GRANT pg_read_all_stats TO {READER}" not in primary.install().stderr:
        raise Bug("install does not name the grant")
    primary.sql(f"grant pg_read_all_stats to {READER}", "postgres")
    until("the delivery", lambda: primary.status("after") == "delivered")


main(check)
