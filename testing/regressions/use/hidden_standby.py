# test: a_standby_counts_only_while_its_position_is_shown
#   bug: uclient-1
"""An agent that cannot see its standby's position signs nothing, and names the grant it lacks."""

from common import Bug, Network, Server, main, until


def check(folder):
    primary = Server(folder / "primary")
    primary.set_up_ledger()
    Server(folder / "standby", standby_of=primary)
    primary.set("synchronous_standby_names", "standby")
    network = Network.with_database(folder / "net", primary.url("relay"), single_copy=False)
    primary.pay_and_wait("before")

    def has_left():
        return primary.status("after") != "waiting"

    def names_the_grant():
        logs = network.host.rglob("*ledger-0*.log")
        return any("hides its receivers" in it.read_text() for it in logs)

    primary.sql("revoke pg_read_all_stats from owner", "postgres")
    assert primary.pay("after").returncode == 0
    until("the agent's next step", lambda: has_left() or names_the_grant())
    if has_left():
        raise Bug("a payment left although no copy was seen to have it")
    if "GRANT pg_read_all_stats TO owner" not in primary.install().stderr:
        raise Bug("install does not name the grant")
    primary.sql("grant pg_read_all_stats to owner", "postgres")
    until("the delivery", lambda: primary.status("after") == "delivered")


main(check)
