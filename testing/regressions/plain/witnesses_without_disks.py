#!/usr/bin/env python3
# test: witnesses_with_empty_disks_confirm_no_restored_ledger
#   bug: promises-18
"""promises-18: replicas with empty disks testify that their ledger has accepted nothing, so a restored ledger signs.

london is restored and the validators get empty disks. So do three of frankfurt's replicas, and the fourth, which has everything, is down. --control keeps frankfurt's disks.
"""

import shutil

from lib import *

LONDON, FRANKFURT = "ledger/0/0..3", "ledger/1/0..3"
nodes = lambda *args: net.run("nodes", *args)
health = lambda: net.run("health", check=False).stdout
data = lambda *patterns: [it for pattern in patterns for it in (net.host / "data").glob(pattern)]
send = lambda number, *more: net.run("send", "transfer", "--from", f"0/{number}", "--to", f"1/{number}", "--amount", "500", "--asset", "EUR", *more, check=False).returncode == 0
is_signing = lambda: bool(monitor(net, "ledger/0/0", "/readyz"))


def lose_a_payment(*backed_up):
    """london pays 500 EUR after a backup. All but frankfurt then stops, and the backup is restored."""
    send(1, "--wait") or failed("the first payment")
    nodes("stop", "relayer/0", LONDON, "validator/0..3")
    for it in (saved := data(*backed_up)):
        shutil.copytree(it, net.root / it.name)
    nodes("start", LONDON, "validator/0..3", "relayer/0")
    until(is_signing) and send(7, "--wait", "--timeout", "60") or failed("the payment after the backup")
    paid = net.balance("0/7")
    nodes("stop", "relayer/0", LONDON, "validator/0..3")
    for it in data("ledger-0-*", "validator-*"):
        shutil.rmtree(it)
    for it in saved:
        shutil.copytree(net.root / it.name, it)
    return paid


with Net() as net:
    net.start(*SMALL)
    paid = lose_a_payment("ledger-0-*")
    nodes("stop", FRANKFURT)
    for it in [] if CONTROL else data("ledger-1-[012]"):
        shutil.rmtree(it)
    nodes("start", "validator/0..3", LONDON, "ledger/1/0..2")
    signs = until(is_signing, 25)
    print(health())
    if signs:
        send(8, "--timeout", "20") or failed("london is ready, but confirms nothing")
        print(f"london/7 had {paid} EUR after paying, and now has {net.balance('0/7')}")
    verdict(not signs, "it looked for a restored ledger that signed on the word of witnesses with empty disks")
