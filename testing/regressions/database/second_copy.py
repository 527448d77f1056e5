# test: an_agent_waits_for_a_standby_also_after_a_failover_to_its_only_one
"""One run of an agent, which has no `single_copy`, meets each state of its second copy.

It makes no step on a lone server, or beside `pg_receivewal`. It runs beside a standby, and goes on
by itself once that has been promoted and has a standby of its own.
"""

from fixture import Network, Server, expect, main, until

AGENT = "ledger/0/0"


def pay(server, key):
    return server.psql(
        f"select ledger.pay('{key}', 'alice', 'frankfurt', '1', 'USD', 1)", "ledger_app"
    )


def deliver(server, key):
    until("the database to take a send", lambda: pay(server, key).code == 0)
    status = f"select status from tidewater.sends where key = '{key}'"
    until(f"the delivery of {key}", lambda: server.sql(status) == "delivered")


def check():
    primary = Server()
    primary.install_example()
    standby = Server(copy_of=primary, standby="standby")
    standby.stop()
    url = primary.url("ledger_agent").replace("/ledger?", f",127.0.0.1:{standby.port}/ledger?")
    net = Network.init(replicas=(1, 1), tables=f"[ledger.0]\nkind = 'postgres'\ndatabase = '{url}'")
    net.up()

    def await_cause(words):
        start = len(net.log(AGENT))
        until(f"the agent to say '{words}'", lambda: words in net.log(AGENT)[start:])

    until("the agent's cause", lambda: "single_copy = true" in net.log(AGENT))
    agent = net.pid(AGENT)
    receiver = primary.receive_wal()
    primary.set("synchronous_standby_names", "pg_receivewal")
    await_cause("no standby has flushed it")
    expect(
        primary.sql("select step from tidewater_private.last_step") == "0", "a step had one copy"
    )

    receiver.kill()
    standby.start()
    primary.set("synchronous_standby_names", "standby")
    deliver(primary, "before")

    primary.crash()
    standby.tool("pg_ctl", "promote", "-D", standby.data)
    await_cause("single_copy = true")
    expect("takes no send" in pay(standby, "after").text, "a lone promoted server took a send")
    Server(copy_of=standby, standby="third")
    standby.set("synchronous_standby_names", "third")
    deliver(standby, "after")
    expect(net.pid(AGENT) == agent, "the agent had to be started again")


main(check)
