# test: no_account_spends_a_lost_payment_again_during_a_restore
"""P109: no account spends a lost payment's value again, although its application never stops.

Usage: spending_during_a_restore.py [base|files|dump]. Accounts spend all that they have after the
backup, and try to spend it again throughout the replay, before and after which the agent is killed.
"""

import itertools
import subprocess
import sys
import threading
import time

import psycopg
from bank import Bank, Server, balance, ended, need, program, sql, try_pay, until, verdict

KIND = [*sys.argv[1:], "base"][0]
ACCOUNTS = [f"a{it}" for it in range(8)]
SPEND = """select id from ledger.pay_many(array(
    select tidewater.request(a || '/' || n, a, 'frankfurt', '7', 'EUR', 1)
    from unnest(%s::text[]) a, generate_series(1, 300) n))"""


def spend_again():
    for number, account in enumerate(itertools.cycle(ACCOUNTS)):
        try:
            answers.append(try_pay(london, f"again {number}", "frankfurt", "8", 1, account))
        except psycopg.Error:
            answers.append(None)
        if stopping.wait(0.005):
            return


with Bank() as net:
    london, frankfurt = net.db
    opening, backup = balance(frankfurt, "7"), Server(net, "backup", london.port)
    sql(london.owner, "select ledger.deposit(%s, 'EUR', 300)", ACCOUNTS)
    sql(london.owner, "select ledger.assign(%s, 'ledger_app', null)", ACCOUNTS)
    if KIND == "files":
        net.run("nodes", "stop", "database/0")
        subprocess.run(["cp", "-a", london.folder, backup.data], check=True)
        net.run("nodes", "start", "database/0")
        ready = [program("pg_isready"), "--quiet", "--dbname", london.root]
        need(until(lambda: subprocess.run(ready).returncode == 0), "the server")
    else:
        backup.copy_of(london.root, standby=False)
        dump = subprocess.check_output([program("pg_dump"), "-Fc", london.root])
    sql(london.app, SPEND, ACCOUNTS)
    need(ended(london, 120), "the payments")

    admin = london.root.replace("/ledger?", "/postgres?")
    if KIND == "dump":
        sql(admin, "drop database ledger with (force)")
    else:
        net.run("nodes", "stop", "database/0")
    answers, stopping = [], threading.Event()
    threading.Thread(target=spend_again, daemon=True).start()
    if KIND == "dump":
        sql(admin, "create database ledger owner ledger_owner")
        subprocess.run([program("pg_restore"), "-d", london.root], input=dump, check=True)
    elif KIND == "files":
        london.folder.rename(net.root / "lost")
        backup.data.rename(london.folder)
        net.run("nodes", "start", "database/0")
    else:
        backup.start()
    need(until(lambda: "its data ends at" in net.run("health", check=False).stdout), "health")
    net.restart("ledger/0/0")
    net.replay(london)
    net.restart("ledger/0/0")
    need(until(lambda: try_pay(london, "new", "frankfurt", "9")), "a new send")
    need(ended(london, 120), "its outcome")
    time.sleep(1)
    stopping.set()
    left, paid = [balance(london, it) for it in ACCOUNTS], balance(frankfurt, "7") - opening
    print(f"{len(answers)} tries, {sum(map(bool, answers))} accepted; left {left}; paid {paid}")
    verdict(not any(answers) and not any(left) and paid == 2400, "value was spent twice")
