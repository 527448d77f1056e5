# test: a_waiting_send_that_a_statement_names_is_debited_once
#   bug: lead-1
"""A send that waited in a database's backup is debited twice if a statement names it.

The backup has the payment's debit. Frankfurt credits the payment, and prunes that block. After the
restore, `reconcile` asks for a statement, and the owner follows step 6 of postgres.md. Needs
`pg_config` or TIDEWATER_POSTGRES_BIN.

--claim: nothing is pruned. London, frankfurt and london again are restored, and `reconcile` prints
the statement itself. --control: frankfurt still has the block, so no statement is needed.
"""

import time

from common import CONTROL, Decimal, Server, database_ledger, main, need, say, sys, until

CLAIM = "--claim" in sys.argv


def play(net):
    server = Server(net, "primary")
    tables = (
        "snapshot_ms = 2000\n[parameters.limits]\nbytes_per_s = 50_000_000\n"
        + database_ledger(server.url("relay"), single_copy=True)
    )
    net.start(
        replicas=(1, 1, 1),
        top="" if CLAIM or CONTROL else "retention_s = 1\nkeep_bytes = 0",
        tables=tables,
    )
    need(server.pays("before"), "the first payment")

    def alice():
        return Decimal(server.sql("select balance from ledger.balances where account = 'alice'"))

    had = alice(), net.money("frankfurt/1", "USD")
    net.run("backup", "monday", "--ledger", "frankfurt")
    net.run("nodes", "stop", "ledger/0/0")
    need(server.pay("rent", 70), "the payment")
    server.back_up()
    net.run("nodes", "start", "ledger/0/0")
    need(until(lambda: server.status("rent") == "delivered", 60), "its delivery")

    def restore_london(plan):
        net.run("nodes", "stop", "ledger/0/0")
        server.restore()
        net.run("nodes", "start", "ledger/0/0")
        need(until(lambda: net.has_lost_blocks(0), 60), "health does not show the restore")
        net.order(0, plan)
        lane = net.json("recovery", "reconcile", plan, "--key", net.key(0, 0))["lanes"][0]
        if not (report := lane.get("report")):
            net.run("recovery", "statement", "london/frankfurt", "claims.csv")
            report = {"claimed": (net.root / "claims.csv").read_text(), "is_complete": False}
        (net.root / "statement.csv").write_text(
            report["claimed"]
            or "message,sender,amount,asset,payee\nlondon/frankfurt/1,alice,70.00,USD,1\n"
        )
        done = net.sign(
            "reconcile", plan, 0, *["--statement", "statement.csv"] * (not report["is_complete"])
        )
        say(need(done.text.count("is reconciled") == 2 and done.text, done.text))
        for other in (1, 2):
            net.sign("adopt", plan, other, "--from", "london")
        if "lacks the adoption" in done.text:
            net.sign("adopt", plan, 0, "--from", "frankfurt")
        need(until(lambda: server.status("rent") != "waiting", 30), "the send still waits")
        time.sleep(3)

    if CLAIM and not CONTROL:
        restore_london("first.toml")
        net.lose_and_restore(1, "monday")
        net.recover(1, "second.toml", [0, 2])
        net.sign("adopt", "second.toml", 1, "--from", "london")
    elif not CONTROL:
        (net.root / "text").write_bytes(b"x" * 1_000_000)
        for _ in range(3):
            for _ in range(30):
                net.run(
                    "send",
                    "notice",
                    "--from",
                    "new-york/1",
                    "--to",
                    "frankfurt/9",
                    "--file",
                    "text",
                )
            time.sleep(5)
    restore_london("last.toml")

    say(
        "the send is",
        server.status("rent"),
        "and lost_payments has",
        server.sql("select * from tidewater_private.lost_payments") or "nothing",
    )
    # The first two may refuse, and ask for the number under which the send was credited.
    resolve = "select tidewater_private.resolve({}) from tidewater.sends where status = 'in_doubt'"
    server.sql("select ledger.debit_lost_payments()", check=False)
    server.sql(resolve.format("id, true"), check=False)
    server.sql(resolve.format("id, true, 1"), check=False)
    server.sql("select ledger.debit_lost_payments()")
    need(server.status("rent") == "delivered", "the doubt remains")
    time.sleep(2)
    net.show("positions")
    paid, got = had[0] - alice(), net.money("frankfurt/1", "USD") - had[1]
    return [f"for one payment of 70 USD, alice was debited {paid}, and her payee got {got}"] * (
        paid != 70
    )


main(play)
