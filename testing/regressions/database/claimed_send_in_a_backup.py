# test: a_waiting_send_that_became_a_claim_does_not_leave_again
#   bug: governors-50
"""A send waits in london's backup, and is delivered. london and frankfurt are restored in turn.

The payment is then a claim, which no block proves. london is restored from its backup once more.
"""

import shutil
import subprocess

from bank import Bank, balance, ended, need, pay, program, sql, status, until, verdict

NODES = [["ledger/0/0", "database/0"], ["ledger/1/0", "database/1"]]

with Bank() as net:
    london, frankfurt = net.db

    def copy(ledger, is_restore):
        folders = [net.db[ledger].folder, net.root / f"backup-{ledger}"]
        source, target = reversed(folders) if is_restore else folders
        net.run("nodes", "stop", *NODES[ledger])
        shutil.rmtree(target, ignore_errors=True)
        subprocess.run(["cp", "-a", source, target], check=True)
        net.run("nodes", "start", *reversed(NODES[ledger]))
        probe = [program("pg_isready"), "-qh", "127.0.0.1", "-p", str(net.db[ledger].port)]
        need(until(lambda: subprocess.call(probe) == 0, 120), "the database")

    def govern(ledger, *words, check=True):
        keys = net.governors(ledger)[1::2]
        return [net.run("recovery", *words, "--key", key, check=check) for key in keys][-1]

    def restore(ledger, plan):
        copy(ledger, True)
        said = "its data ends at"
        need(until(lambda: said in net.run("health", check=False).stdout, 120), "the restore")
        net.run("recovery", "propose", plan)
        govern(ledger, "order", plan)

    def total():
        return balance(london, "0") + balance(frankfurt, "7")

    opening = total()
    copy(1, False)
    net.run("nodes", "stop", "ledger/0/0")
    pay(london, "rent", "frankfurt", amount=500)
    copy(0, False)
    need(until(lambda: status(london, "rent") == "delivered", 120), "the rent")
    for ledger, plan in [(0, "first.toml"), (1, "second.toml")]:
        restore(ledger, plan)
        govern(ledger, "reconcile", plan)
        govern(1 - ledger, "adopt", plan, "--from", ledger)
    net.run("limits", "pay-out", "london/frankfurt", "--claim", 0, *net.governors(1))
    need(until(lambda: total() == opening, 60), "the pay-out")

    restore(0, "third.toml")
    if govern(0, "reconcile", "third.toml", check=False).returncode == 0:
        verdict(False, "a reconciliation left out a claim that waits in the backup")
    net.run("recovery", "statement", "london/frankfurt", "claims.csv")
    govern(0, "reconcile", "third.toml", "--statement", "claims.csv")
    need(ended(london, 120), "the comparison")
    # A new send is taken only once every lost payment has been listed.
    pay(london, "later", "frankfurt", "9", 1, "9")
    sql(london.owner, "select ledger.debit_lost_payments()")
    is_right = (status(london, "rent"), total()) == ("delivered", opening)
    verdict(is_right, "a payment that became a claim can leave again, or was debited twice")
