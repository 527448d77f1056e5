# test: a_refund_waits_for_an_account_that_a_restore_has_lost
#   bug: a-refund-during-a-restore-went-to-suspense
"""carol's account is opened after the backup. Her payment to nobody outlives the server.

Its refund arrives after the replay, and before the owner has opened her account again.
"""

from fixture import Network, Server, expect, main, until

AGENT = "ledger/0/0"
OPEN_CAROL = "select ledger.deposit('{carol}', 'EUR', 500)"


def await_status(database, wanted):
    status = "select status from tidewater.sends where key = 'invoice'"
    until(wanted, lambda: database.sql(status) == wanted)


def check():
    net = Network.local("postgres,reference", replicas=1)
    lost = net.database(0)
    backup = Server(copy_of=lost)
    lost.sql(OPEN_CAROL)
    net.stop("relayer/0")
    lost.sql(
        "select ledger.pay('invoice', 'carol', 'frankfurt', '999999', 'EUR', 100)", "ledger_app"
    )
    await_status(lost, "sent")
    net.stop(AGENT, "database/0")

    url_file = net.host / "keys/ledger-0-0.url"
    url_file.write_text(backup.url("ledger_agent"))
    flags = ["--config", net.config(AGENT), "--url-file", url_file]
    flags += ["--server", f"127.0.0.1:{backup.port}/ledger"]
    net.run("postgres", "replay", *flags)
    net.start(AGENT, "relayer/0")
    await_status(backup, "refused")
    backup.sql(OPEN_CAROL)
    until("the postings", lambda: backup.sql("select tidewater_private.retry_unposted()") == "0")
    held = backup.sql("select balance from ledger.balances where account = 'carol'")
    expect(float(held) == 500, f"carol's payment was refused, and she has {held} of her 500")


main(check)
