"""A network whose london is the example ledger on a server of the script's own."""

from fixture import Network, Server, until

AGENT = "ledger/0/0"


def example_server(settings=""):
    server = Server(settings=settings)
    server.install_example()
    return server


def init_network(url, ledgers=2, plan="single_copy = true"):
    tables = f"[ledger.0]\nkind = 'postgres'\ndatabase = '{url}'\n{plan}\n"
    return Network.init(replicas=[1] * ledgers, tables=tables)


def start_network(server, url=None, plan="single_copy = true"):
    net = init_network(url or server.url("ledger_agent"), plan=plan)
    net.up()
    server.await_gate()
    return net


def pay(server, key, amount=1):
    """Pays USD from alice to frankfurt. Returns the call's result."""
    server.await_gate()
    call = f"select ledger.pay('{key}', 'alice', 'frankfurt', '1', 'USD', {amount})"
    return server.psql(call, "ledger_app")


def is_delivered(server, key):
    return server.sql(f"select status from tidewater.sends where key = '{key}'") == "delivered"


def deliver(server, key):
    pay(server, key)
    until(f"the delivery of {key}", lambda: is_delivered(server, key))
