#!/usr/bin/env python3
# test: a_ledger_that_joined_after_the_backup_is_a_witness_too
#   bug: promises-25
"""A restored ledger asks only the ledgers that its backup knows, so one that joined later is no witness, and a payment to it is doubled.

After london's backup madrid joins, while frankfurt is down, and london pays madrid. Then london is restored and the validators get empty disks. Every node
of frankfurt and of madrid is up, with its own disk, when london starts. With --control frankfurt is up during the join, and so has london's handover.
"""

import shutil

from lib import *

LONDON, FRANKFURT = "ledger/0/0..3", "ledger/1/0..3"
nodes = lambda *args: net.run("nodes", *args)
data = lambda *patterns: [it for pattern in patterns for it in (net.host / "data").glob(pattern)]
works = lambda *args: net.run(*args, check=False).returncode == 0
send = lambda number, to, *more: works("send", "transfer", "--from", f"0/{number}", "--to", to, "--amount", "500", "--asset", "EUR", "--timeout", "30", *more)
is_signing = lambda: bool(monitor(net, "ledger/0/0", "/readyz"))

with Net() as net:
    net.start(*SMALL)
    send(1, "1/1", "--wait") or failed("the first payment")
    nodes("stop", FRANKFURT, LONDON)
    for it in (saved := data("ledger-0-*")):
        shutil.copytree(it, net.root / it.name)
    nodes("start", LONDON, *[FRANKFURT] * CONTROL)
    until(is_signing) or failed("london never restarted")
    net.run("ledger", "candidate", "madrid")
    net.change("--add-ledger", "madrid.ledger")
    until(lambda: works("limits", "set", "london/madrid", "--asset", "EUR", "--cap", 50000, *net.governors(2), "--timeout", 8)) or failed("madrid never started")
    net.run("limits", "resume", "london/madrid", *net.governors(2))
    until(lambda: works("limits", "resume", "madrid/london", *net.governors(0), "--timeout", 8)) or failed("london never took madrid in")
    time.sleep(3)
    before = net.balance("0/7"), net.balance("2/7")
    send(7, "2/7", "--wait") or failed("the payment to madrid")
    paid = net.balance("0/7"), net.balance("2/7")
    CONTROL and (net.settled() or failed("frankfurt never handed over"))

    nodes("stop", "relayer/0", LONDON, "validator/0..3")
    for it in data("ledger-0-*", "validator-*"):
        shutil.rmtree(it)
    for it in saved:
        shutil.copytree(net.root / it.name, it)
    nodes("start", "validator/0..3", LONDON, FRANKFURT, "relayer/0")
    signs = until(is_signing, 25)
    print(net.run("health", check=False).stdout)
    if signs:
        send(8, "1/8") or failed("london is ready, but confirms nothing")
        print(f"london/7 and madrid/7 had {before}, then {paid}, and now have {net.balance('0/7'), net.balance('2/7')}")
        print(net.run("evidence", "list", check=False).stdout)
    verdict(not signs, "it looked for a restored ledger that signed although a ledger that joined after its backup holds its certificate")
