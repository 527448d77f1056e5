#!/usr/bin/env python3
# test: validators_with_empty_disks_confirm_no_restored_ledger
#   bug: promises-15
# test: validators_with_old_disks_confirm_no_restored_database
#   arguments: --postgres --old
#   bug: promises-15
# test: a_network_whose_validators_were_all_wiped_goes_on_once_every_ledger_answers
#   arguments: --intact
#   bug: promises-15
"""promises-15: validators that have lost their votes must not tell a restored ledger that it has lost nothing.

london pays frankfurt, and is then restored from a backup. Every validator gets an empty disk, or with --old the disk that it had at the backup. No node lies.
london must sign nothing, and as a reference ledger take no word, although only frankfurt's certificate shows the loss. --postgres makes london a PostgreSQL ledger.
With --intact nothing is restored: london must wait while frankfurt is down, and both must then go on unaided.
"""

import contextlib
import shutil

import psycopg

from fixture import Disks
from lib import *

IS_SQL, IS_OLD = "--postgres" in sys.argv, "--old" in sys.argv
LONDON = ["ledger/0/0", "database/0"] if IS_SQL else ["ledger/0/0..3"]
nodes = lambda *args: net.run("nodes", *args)
health = lambda: net.run("health", check=False).stdout
data = lambda *patterns: [it for pattern in patterns for it in (net.host / "data").glob(pattern)]


def connect():
    return psycopg.connect(net.info["ledgers"]["databases"]["london"]["application"], autocommit=True)


def is_database_up():
    with contextlib.suppress(psycopg.OperationalError), connect():
        return True


def pays(number, amount):
    """Whether a payment from london arrives."""
    if not until(lambda: net.run("health", check=False).returncode == 0, 60):
        return False
    before = net.balance(f"1/{number}")
    if IS_SQL:
        def is_accepted():
            with contextlib.suppress(psycopg.errors.ObjectNotInPrerequisiteState), connect() as link:
                return link.execute("select ledger.pay(%s, %s, 'frankfurt', %s, 'EUR', %s::numeric, '')", [str(it) for it in (number, number, number, amount)]).fetchone()

        until(is_accepted, 60)
    else:
        net.run("send", "transfer", "--from", f"0/{number}", "--to", f"1/{number}", "--amount", amount, "--timeout", "60", check=False)
    return until(lambda: net.balance(f"1/{number}") != before, 60)


def start():
    nodes("start", *LONDON, "validator/0..3", "relayer/0")
    if IS_SQL:
        until(is_database_up, 120) or failed("the database never started")


def stop():
    nodes("stop", "relayer/0", *LONDON, "validator/0..3")


with Net() as net:
    net.start(*SMALL, *["--kinds", "postgres"] * IS_SQL)
    pays(1, 1) or failed("the first payment")
    stop()
    if "--intact" in sys.argv:
        nodes("stop", "ledger/1/0..3")
        [shutil.rmtree(it) for it in data("validator-*")]
        start()
        until(lambda: "have not said what they accepted from it: frankfurt" in health(), 30) or verdict(False, f"london did not wait for frankfurt:\n{health()}")
        nodes("start", "ledger/1/0..3")
        verdict(pays(2, 1), "it looked for a network that stands after every validator lost its disk")

    saved = data("database-0*" if IS_SQL else "ledger-0-*") + data("validator-*") * IS_OLD + list(net.host.glob("*.last-signed"))
    (net.root / "backup").mkdir()
    subprocess.run(["cp", "-a", *saved, net.root / "backup"], check=True)
    start()
    pays(7, 500) or failed("the payment after the backup")
    stop()
    subprocess.run(["rm", "-r", *{*saved, *data("validator-*")}], check=True)
    for it in saved:
        subprocess.run(["cp", "-a", net.root / "backup" / it.name, it], check=True)
    start()
    until(lambda: "and refuses to sign" in health(), 30) or verdict(False, f"on the word of validators without their votes, a restored ledger signed again:\n{health()}")

    IS_SQL or Disks(net.root, 0).expect_refusal()
    is_named = "validator/" in net.run("evidence", "list", check=False).stdout
    verdict("and refuses to sign" in health() and not is_named, "it looked for a restored ledger that signs, and for evidence against a validator")
