# test: two_databases_are_restored_together_twice_and_replayed_in_turn
"""Both ends of a lane are lost together, and brought forward from the same backups twice.

A payment waits in each backup. Each round adds a payment and a refund in both directions, and the
second round replays in the other order.
"""

from fixture import Network, Server, expect, main, until

NAMES = ["london", "frankfurt"]
SENDS = "select id, key, status, sequence from tidewater.sends order by key"
RECEIVED = "select kind, sequence, recipient, amount from tidewater.received order by sequence"
BALANCES = "select account, asset, balance from ledger.balances order by 1, 2"
OPEN_SENDS = "select count(*) from tidewater.sends where status in ('waiting', 'sent')"


def pay(databases, key, recipient="7"):
    for database, to in zip(databases, reversed(NAMES), strict=True):
        sql = f"select ledger.pay('{key}', '0', '{to}', '{recipient}', 'EUR', 5)"
        until("the gate", lambda it=database, sql=sql: it.psql(sql, "ledger_app").code == 0)


def books(databases):
    until("the outcomes", lambda: all(it.sql(OPEN_SENDS) == "0" for it in databases))
    return [it.sql(query) for it in databases for query in (SENDS, RECEIVED, BALANCES)]


def replay(net, ledger, database):
    agent, url_file = f"ledger/{ledger}/0", net.host / f"keys/ledger-{ledger}-0.url"
    flags = ["--config", net.config(agent), "--url-file", url_file]
    url_file.write_text(database.url("ledger_agent"))
    net.start(agent)
    server = f"127.0.0.1:{database.port}/ledger"
    until("the agent's refusal", lambda: f"--server {server}" in net.log(agent))
    for command in ("replay", "open-gate"):
        net.run("postgres", command, *flags, "--server", server)


def check():
    net = Network.local("postgres,postgres", replicas=1)
    databases = [net.database(0), net.database(1)]
    net.stop("ledger/0/0", "ledger/1/0")
    pay(databases, "waiting")
    backups = [[Server(copy_of=it) for it in databases] for _ in range(2)]
    net.start("ledger/0/0", "ledger/1/0")
    for turn, restored in enumerate(backups):
        pay(databases, f"paid-{turn}")
        pay(databases, f"refused-{turn}", "nobody")
        lost = books(databases)
        net.stop("ledger/0/0", "ledger/1/0")
        databases = restored
        for ledger in (turn, 1 - turn):
            replay(net, ledger, databases[ledger])
        for key in ("waiting", "paid-0"):
            pay(databases, key)
        expect(books(databases) == lost, f"the books differ after restore {turn}")
    pay(databases, "last")
    books(databases)
    credits = "select count(*) from tidewater.received where kind = 'transfer' and refusal is null"
    expect([it.sql(credits) for it in databases] == ["4", "4"], "a payment is lost or repeated")


main(check)
