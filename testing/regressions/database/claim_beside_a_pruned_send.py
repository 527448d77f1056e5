# test: a_claim_is_debited_although_an_equal_pruned_send_waits_in_the_backup
"""January's rent waits in london's backup. Frankfurt applies it, and prunes that block.

February's equal rent becomes a claim when both ledgers are restored. London is restored once more.
"""

import shutil
import subprocess

from bank import Bank, balance, ended, need, pay, program, release_blocks, sql, until, verdict

NODES = [["ledger/0/0", "database/0"], ["ledger/1/0", "database/1"]]
CREDITED = "select sequence from tidewater.received where reference = 'january'"
RESOLVE = """select tidewater_private.resolve(id, true, %s) from tidewater.sends
             where status = 'in_doubt'"""

with Bank() as net:
    london, frankfurt = net.db
    net.configure("ledger-1-0.toml", checkpoint_ms=10, keep_bytes=0, retention_s=1)
    net.restart("ledger/1/0")

    def copy(ledger, is_restore):
        folders = [net.db[ledger].folder, net.root / f"backup-{ledger}"]
        source, target = reversed(folders) if is_restore else folders
        net.run("nodes", "stop", *NODES[ledger])
        shutil.rmtree(target, ignore_errors=True)
        subprocess.run(["cp", "-a", source, target], check=True)
        net.run("nodes", "start", *reversed(NODES[ledger]))
        probe = [program("pg_isready"), "-qh", "127.0.0.1", "-p", str(net.db[ledger].port)]
        need(until(lambda: subprocess.call(probe) == 0, 120), "the database")

    def govern(ledger, *words):
        for key in net.governors(ledger)[1::2]:
            net.run("recovery", *words, "--key", key)

    def restore(ledger, plan):
        copy(ledger, True)
        said = "its data ends at"
        need(until(lambda: said in net.run("health", check=False).stdout, 120), "the restore")
        net.run("recovery", "propose", plan)
        govern(ledger, "order", plan)

    def total():
        return balance(london, "0") + balance(frankfurt, "7")

    opening = total()
    net.run("nodes", "stop", "ledger/0/0")
    pay(london, "january", "frankfurt", amount=500)
    copy(0, False)
    need(ended(london, 120), "january's rent")
    [(number,)] = sql(frankfurt.app, CREDITED)
    release_blocks(frankfurt, "london")
    net.run("postgres", "prune", "--database", frankfurt.owner, "--keep-days", 0)
    copy(1, False)
    pay(london, "february", "frankfurt", amount=500)
    need(ended(london, 120), "february's rent")
    for ledger, plan in [(0, "first.toml"), (1, "second.toml")]:
        restore(ledger, plan)
        govern(ledger, "reconcile", plan)
        govern(1 - ledger, "adopt", plan, "--from", ledger)
    net.run("limits", "pay-out", "london/frankfurt", "--claim", 0, *net.governors(1))

    restore(0, "third.toml")
    exported = net.json("recovery", "statement", "london/frankfurt", "claims.csv")["payments"]
    need(exported == 1, "the statement should have only february's rent")
    govern(0, "reconcile", "third.toml", "--statement", "claims.csv")
    need(ended(london, 120), "the comparison")
    # A new send is taken only once every lost payment has been listed.
    pay(london, "later", "frankfurt", "9", 1, "9")
    sql(london.owner, RESOLVE, number)
    sql(london.owner, "select ledger.debit_lost_payments()")
    verdict(until(lambda: total() == opening, 60), "two rents were credited, and one was debited")
