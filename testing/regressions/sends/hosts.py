# test: a_later_host_in_a_connection_string_replaces_an_earlier_one
#   arguments: later
# test: a_command_passes_over_a_hung_host_and_a_closed_port
#   arguments: hung
# test: a_host_that_refuses_the_login_does_not_end_the_agent
#   arguments: refusing
"""A list of hosts leads where psql's would, and one bad host in it stops nothing."""

import signal
import sys

from fixture import BIN, Server, at_exit, execute, expect, free_port, main, until
from own_server import AGENT, deliver, example_server, start_network


def expect_install_on(server, url):
    done = execute(BIN, "postgres", "install", "--database", url, check=False)
    is_installed = server.sql("select to_regnamespace('tidewater') is not null") == "t"
    expect(is_installed, f"`install` has not used the server that psql would: {done.text}")


def later():
    first, second = Server(), Server()
    expect_install_on(second, f"{first.url()}&host=127.0.0.1&port={second.port}")


def hung():
    first, second = Server(), Server()
    first.process.send_signal(signal.SIGSTOP)
    at_exit(lambda: first.process.send_signal(signal.SIGCONT))
    hosts, ports = ",".join(["127.0.0.1"] * 3), f"{first.port},{free_port()},{second.port}"
    expect_install_on(second, f"postgresql://ledger_owner@/ledger?host={hosts}&port={ports}")


def refusing():
    primary, other = example_server(), Server()
    url = primary.url("ledger_agent").replace("/ledger?", f",127.0.0.1:{other.port}/ledger?")
    net = start_network(primary, url)
    deliver(primary, "before")
    agent = net.pid(AGENT)
    primary.stop()
    refusal = 'role "ledger_agent" does not exist'
    until("two refusals", lambda: (other.folder / "postgres.err").read_text().count(refusal) > 1)
    primary.start()
    deliver(primary, "after")
    expect(net.pid(AGENT) == agent, "the agent has exited")


main(globals()[sys.argv[1]])
