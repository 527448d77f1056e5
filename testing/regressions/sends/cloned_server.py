# test: credits_can_be_spent_after_a_dump_is_restored_on_a_cloned_server
"""Two servers from one image share a system identifier, and give a restored table the same id.

The second has used fewer transaction ids, so the first one's sums of credits are wrong there.
"""

from fixture import Server, execute, expect, main, until
from fixture.postgres import _program
from own_server import AGENT, deliver, example_server, is_delivered, pay, start_network

BALANCE = "select balance from ledger.balances where account = 'alice' and asset = 'USD'"
WORK = "do $$ begin for n in 1 .. 20000 loop perform txid_current(); commit; end loop; end $$"


def move(net, old, new):
    net.stop(AGENT)
    for tool, *flags in ("pg_dumpall", "--roles-only"), ("pg_dump",):
        dump = execute(_program(tool), *flags, "-d", old.url("postgres")).stdout
        execute(_program("psql"), "-q", "-d", new.url("postgres"), input=dump, check=False)
    net.run("postgres", "install", "--database", new.url())
    old.stop()
    new.stop()
    new.port = old.port
    new.start()
    net.start(AGENT)


def receive_and_spend_all(net, server, key):
    before = server.sql(BALANCE)
    net.pay("frankfurt/1", "london/alice", 500, "--asset", "USD", "--wait", "--timeout", 120)
    until("the credit", lambda: server.sql(BALANCE) != before)
    done = pay(server, key, server.sql(BALANCE))
    expect(done.code == 0, f"the balance is {server.sql(BALANCE)}, but: {done.stderr}")
    until("the delivery", lambda: is_delivered(server, key))


def check():
    origin, image = example_server(), Server()
    first, second = Server(copy_of=image), Server(copy_of=image)
    net = start_network(origin)
    deliver(origin, "before")
    move(net, origin, first)
    first.sql(WORK)
    receive_and_spend_all(net, first, "on the first")
    move(net, first, second)
    receive_and_spend_all(net, second, "on the second")


main(check)
