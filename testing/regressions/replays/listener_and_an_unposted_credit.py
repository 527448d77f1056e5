# test: a_listener_hears_of_a_credit_that_was_unposted_when_the_server_was_lost
#   fails with: BUG: the listener never hears of the credit
#   bug: a-listener-missed-a-replayed-credit
"""A constraint from after the backup makes one credit unposted, and the listener passes its step.

The server is lost, and the replay posts the credit under that step.
"""

from fixture import Network, Server, expect, main, until

AGENT = "ledger/0/0"


def check():
    net = Network.local("postgres,reference", replicas=1)
    lost = net.database(0)
    backup = Server(copy_of=lost)
    lost.sql("alter table ledger_private.entries add check (amount < 1000) not valid")
    net.pay("frankfurt/1", "london/2", 5000, "--reference", "large")
    until("the unposted credit", lambda: lost.sql("select step from tidewater_private.unposted"))
    net.pay("frankfurt/1", "london/3", 5, "--reference", "small", "--wait")
    last = until("the listener", lambda: lost.sql("select max(step) from tidewater.received"))

    net.stop(AGENT, "database/0")
    url_file = net.host / "keys/ledger-0-0.url"
    url_file.write_text(backup.url("ledger_agent"))
    flags = ["--config", net.config(AGENT), "--url-file", url_file]
    net.run("postgres", "replay", *flags, "--server", f"127.0.0.1:{backup.port}/ledger")
    net.start(AGENT)
    credit = "select step from tidewater.received where reference = 'large'"
    step = until("the credit", lambda: backup.sql(credit))
    expect(int(step) > int(last), "the listener never hears of the credit")


main(check)
