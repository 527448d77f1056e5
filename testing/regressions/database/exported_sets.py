"""P133: sets of equal payments become claims, and their source is restored from a backup in which
half of them wait. The exported statement must debit the others once, however often it is given."""

import os
import shutil
import signal
import subprocess

from bank import Bank, balance, ended, need, pay, program, sql, until, verdict

NODES = [["ledger/0/0", "database/0"], ["ledger/1/0", "database/1"]]
SET = """select id from ledger.pay_many(array(
    select tidewater.request(%s || n, '0', 'frankfurt', '7', 'EUR', 1 + n %% 2)
    from generate_series(1, 6) n))"""

with Bank() as net:
    london, frankfurt = net.db
    problems = []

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

    def export(file, count):
        found = net.json("recovery", "statement", "london/frankfurt", file)["payments"]
        problems.extend([f"{file} has {found} payments, and not {count}"] * (found != count))

    def settle(when):
        # A new send is taken only once every lost payment has been listed.
        pay(london, when, "frankfurt", "9", 1, "9")
        sql(london.owner, "select ledger.debit_lost_payments()")
        print(when, total() - opening)
        problems.extend([f"{when}, {total() - opening} was made"] * (total() != opening))

    opening = total()
    copy(1, False)
    net.run("nodes", "stop", "ledger/0/0")
    waiting = sql(london.app, SET, "waits ")
    copy(0, False)
    need(until(lambda: (None,) not in sql(london.app, SET, "lost "), 60), "the second set")
    need(ended(london, 120), "the sets")
    for ledger, plan in [(0, "first.toml"), (1, "second.toml")]:
        restore(ledger, plan)
        govern(ledger, "reconcile", plan)
        govern(1 - ledger, "adopt", plan, "--from", ledger)
        if ledger == 0:
            settle("after the first restore")
            need(ended(london, 120), "the lane")
            export("proved.csv", 0)
    for it in net.json("limits", "claims", "london/frankfurt")["claims"]:
        net.run("limits", "pay-out", "london/frankfurt", "--claim", it["claim"], *net.governors(1))
    need(until(lambda: total() == opening, 60), "the pay-outs")

    restore(0, "third.toml")
    export("claims.csv", 12)
    govern(0, "reconcile", "third.toml", "--statement", "claims.csv")
    os.kill(net.pid("ledger/0/0"), signal.SIGKILL)
    need(ended(london, 120), "the comparison")
    sql(london.owner, "select ledger.debit_lost_payments()")
    settle("after the statement")
    export("again.csv", 0)
    again = ["limits", "debit", "london/frankfurt", "--statement", "claims.csv"]
    net.run(*again, *net.governors(0))
    settle("after its repeat")
    problems += ["the waiting set has new ids"] * (sql(london.app, SET, "waits ") != waiting)
    verdict(not problems, f"an exported statement made or lost money: {problems}")
