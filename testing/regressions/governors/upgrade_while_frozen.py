# soak: upgrade::of_a_frozen_network
"""P66, P68, P70 and P115: a quorum forges under 488b43de, and the frozen network is upgraded.

It is then recovered, and switches to rules 2. With `switch-first` it switches while frozen.
Recorded payments go on throughout. It needs that commit's program in TIDEWATER_OLD_BIN.
"""

import sys

import ops
from load import OPENING, Faults, Load, minor, supply
from ops import main, need, say, until
from upgrade import NEW, OLD, use

LEDGERS, GUILTY, HONEST, NEWCOMERS = range(3), [0, 1, 2], [3], [4, 5, 6]


def lanes(net):
    return net.json("lanes", check=False).get("lanes", [])


def are_frozen(net):
    return sum(bool(it["frozen"]) for it in lanes(net)) == 6


def forged_value(net):
    examined = [lane for it in net.names for lane in net.json("recovery", "examine", it)["lanes"]]
    return sum(minor(it["worth"].get("EUR", {}).get("forged", "0")) for it in examined)


def switch(net):
    net.change("--rules", 2, name="switch.toml")

    def rules():
        return [it["rules"] for it in net.json("health", check=False).get("ledgers", [])]

    return until(lambda: rules() == [2, 2, 2], 90)


def recover(net):
    def insist(*words):
        return until(lambda: net.run(*words, check=False).returncode == 0, 90) or net.run(*words)

    for it in NEWCOMERS:
        net.run("committee", "candidate", f"validator/{it}")
    faults, members = Faults(net, r"ledger/\d/\d"), [f"validator-{it}.member" for it in NEWCOMERS]
    insist("recovery", "propose", "plan.toml", "--remove", "validator/0..2", "--add", *members)
    insist("recovery", "trust", "plan.toml", "--key", *map(net.vote_key, HONEST + NEWCOMERS))
    for ledger in LEDGERS:
        net.order("plan.toml", ledger, run=insist)
    for ledger in LEDGERS:
        net.adopt("plan.toml", ledger, *net.names, run=insist)
    faults.stop()
    return net.settled()


def play(net):
    use(OLD)
    ops.HARNESS = OLD + "-harness"
    net.start(ledgers=3)
    load = Load(net, LEDGERS, pause=0.6)
    need(until(lambda: len(load.sent) > 200, 60), "the load")
    net.run("nodes", "stop", "relayer/0")
    forger = net.attacker("relayer", 9, "forge", GUILTY)
    need(until(lambda: forged_value(net), 90), "a forgery")
    net.run("nodes", "start", "relayer/0")
    need(until(lambda: are_frozen(net), 90), "the freeze")
    forger.kill()
    forged, applied = forged_value(net), [it["applied"] for it in lanes(net)]
    pieces = {it["id"] for it in net.json("evidence", "list")["evidence"]}
    net.down()

    use(NEW)
    if net.show("upgrade").returncode != 0 or not net.up():
        yield f"the frozen network cannot be upgraded: {net.errors()}"
        return
    if "switch-first" in sys.argv and not switch(net):
        yield "P115: the frozen ledgers do not switch"
    if not until(lambda: are_frozen(net), 60) or applied != [it["applied"] for it in lanes(net)]:
        yield f"P66: a lane has thawed: {lanes(net)}"
    if forged_value(net) != forged:
        yield "`examine` now finds another forged value"
    if not recover(net):
        yield "the recovery does not settle"
    if "switch-first" not in sys.argv and not switch(net):
        yield "P115: the recovered ledgers do not switch"
    yield from (f"P70: {it}" for it in load.check())
    excess = sum(supply(net, LEDGERS).values()) - 300 * OPENING
    say(f"{forged} was forged, and the ledgers exceed genesis by {excess}")
    if excess != forged:
        yield "P70: the excess is not what `examine` listed"
    for it in pieces:
        commands = ("export", it, "--out", "piece"), ("verify", "piece")
        if any(net.run("evidence", *words, check=False).returncode for words in commands):
            yield f"P68: the evidence {it} is gone, or does not verify"


main(lambda net: list(play(net)))
