# test: a_replayed_payment_keeps_the_time_at_which_it_arrived_or_ended
"""A database pays and is paid after its backup. The replay must keep those rows' times."""

from decimal import Decimal

from fixture import Network, Server, expect, main, until

AGENT = "ledger/1/0"
TIMES = [
    ("tidewater.sends", "sent_at", "true"),
    ("tidewater.sends", "ended_at", "true"),
    ("tidewater.received", "at", "true"),
    ("ledger.entries", "at", "credit = '7' and amount = 5"),
    ("ledger.entries", "at", "debit = '1' and amount = 3"),
]


def times(database):
    """Returns them once every row is there."""
    found = {}
    for view, column, row in TIMES:
        query = f"select extract(epoch from {column}) from {view} where {row}"
        found[f"{view}.{column} where {row}"] = database.sql(query)
    return all(found.values()) and {name: Decimal(it) for name, it in found.items()}


def check():
    net = Network.local("reference,postgres", replicas=1)
    original = net.database(1)
    backup = Server(copy_of=original)
    net.pay("london/1", "frankfurt/7", 5, "--wait", "--timeout", 180)
    original.sql("select ledger.pay('invoice', '1', 'london', '1', 'EUR', 3)", "ledger_app")
    before = until("the outcome", lambda: times(original))

    net.stop("database/1", AGENT)
    lost_at = Decimal(backup.sql("select extract(epoch from now())"))
    url_file = net.host / "keys/ledger-1-0.url"
    url_file.write_text(backup.url("ledger_agent"))
    flags = "--url-file", url_file, "--server", f"127.0.0.1:{backup.port}/ledger"
    net.run("postgres", "replay", "--config", net.config(AGENT), *flags)
    after = until("the replayed rows", lambda: times(backup))
    late = [f"{name} by {at - before[name]:.1f} s" for name, at in after.items() if at > lost_at]
    expect(not late, f"a payment has the time of the replay, which has moved {', '.join(late)}")


main(check)
