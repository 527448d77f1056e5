# test: heavy::a_ledger_that_is_restored_gets_its_credits_again_from_one_that_is_gone
#   arguments: early
"""New-york leaves and is gone, and london is then restored from a backup.

With `early` the backup predates the leaving. With `new-keys` london replaces its keys after it.
"""

import shutil
import sys

from load import ACCOUNTS, Gateway, Load
from ops import main, need, until

LONDON, FRANKFURT, LEAVER = range(3)
IS_EARLY = "early" in sys.argv


def revise(net, ledger, *changes):
    file = f"revision-{ledger}.toml"
    net.run("keys", "propose", file, "--ledger", ledger, *changes)
    for governor in 0, 1:
        net.run("keys", "sign", file, "--key", net.key(ledger, governor))
    net.change("--revision", file, name=f"change-{ledger}.toml")
    need(net.settled(), "the handovers")


def new_keys(net):
    for index in range(4):
        made = net.json("keys", "new", net.host / f"keys/ledger-0-{index}.identity.key.next")
        yield from ("--replica", f"{index}={made['public_key']}")


def play(net):
    def insist(*words):
        return until(lambda: net.run(*words, check=False).returncode == 0, 120) or net.run(*words)

    def closed_lanes():
        return sum(bool(it["closed"]) for it in net.json("lanes")["lanes"])

    def back_up():
        insist("backup", "backup", "--ledger", "london")

    net.start(ledgers=3)
    load = Load(net, range(3), pause=1)
    need(until(lambda: len(load.sent) > 200, 120), "the load")
    if IS_EARLY:
        back_up()
    revise(net, LEAVER, "--leaving")
    need(until(lambda: closed_lanes() == 4, 120), "the closing")
    if not IS_EARLY:
        back_up()
    net.change("--gone", "new-york", name="gone.toml")
    need(net.settled(), "the handovers")
    if not IS_EARLY:
        net.run("nodes", "stop", "ledger/2/0..3")
    if "new-keys" in sys.argv:
        revise(net, LONDON, *new_keys(net))
    load.end = 0  # New-york's accounts give up.
    load.stop()
    # The third payment follows the last refund that the lanes can cause.
    for ends in ("london", "frankfurt"), ("frankfurt", "london"), ("london", "frankfurt"):
        need(net.pays(*ends, 120), "the drain")
    before = books(net, load)

    net.run("nodes", "stop", "ledger/0/0..3")
    for it in range(4):
        shutil.rmtree(net.host / f"data/ledger-0-{it}")
    net.show("restore", "backup", "--ledger", "london")
    net.run("nodes", "start", "ledger/0/0..3")
    need(until(lambda: "backup" in net.run("health", check=False).stdout, 120), "the loss")
    insist("recovery", "propose", "plan.toml")
    net.order("plan.toml", LONDON, run=insist)
    net.reconcile("plan.toml", LONDON, run=insist)
    net.adopt("plan.toml", FRANKFURT, "london", run=insist)
    if not (net.pays("london", "frankfurt", 60) and net.pays("frankfurt", "london", 60)):
        yield f"the lanes stand after the restore: {net.show('health').stdout}"
    if not until(lambda: books(net, load) == before, 120):
        yield f"the balances were {before}, and are {books(net, load)}"
        net.show("health"), net.show("lanes"), net.show("positions")


def books(net, load):
    gateway = Gateway(net)
    return [load.balance(gateway, ledger, it) for ledger in (LONDON, FRANKFURT) for it in ACCOUNTS]


main(lambda net: list(play(net)))
