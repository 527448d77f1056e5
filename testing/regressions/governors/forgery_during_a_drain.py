# soak: a_forgery_during_a_drain_is_convicted
"""P5, P64 and P137: a backlog drains into frankfurt under load. One of its replicas and
the relayer are killed, and a quorum's keys then forge for every source."""

import os
import signal

from load import Load
from ops import main, need, say, time, until

BACKLOG = 400_000
LOAD = """
about = "A backlog from london."
network = { ledgers = 3, validators = 7 }
phase = [{ name = "all", seconds = 600, rate = 20000, batch = 200 }]
[traffic]
accounts = 30000
account_skew = 0.0
mix = { transfer = 1.0 }
from = [0]
to = [1]
"""
SHAPE = "--ledgers 3 --validators 7 --relayers 1 --accounts 30000 --checkpoint-ms 100"
GUILTY = [0, 1, 2, 3, 4]


def play(net):
    need(net.up(*SHAPE.split()), "up")

    def lanes():
        found = net.json("lanes", check=False).get("lanes", [])
        return {(it["source"], it["destination"]): it for it in found}

    def cursor():
        return lanes()[0, 1]["applied"] or 0

    load = Load(net, (1, 2))
    net.run("limits", "pause", "0/1", *net.governors(1))
    (net.root / "load.toml").write_text(LOAD)
    bulk = net.spawn("load", "load.toml", "--record", "/dev/null", name="load")
    need(until(lambda: (lanes()[0, 1]["sent"] or 0) > BACKLOG, 200), "the backlog")
    bulk.kill()
    victims = [net.pid(it) for it in ("ledger/1/0", "relayer/0")]
    net.run("limits", "resume", "0/1", *net.governors(1))
    need(until(cursor, 60), "the drain")
    for pid in victims:
        os.kill(pid, signal.SIGKILL)
    net.attacker("relayer", 9, "forge", GUILTY)
    began, frozen = time.time(), set()
    while len(frozen) < 6 and time.time() < began + 60:
        for lane, it in lanes().items():
            if it["frozen"] and lane not in frozen:
                frozen.add(lane)
                say(f"{lane} froze in {time.time() - began:.1f} s: {it['applied']} of {it['sent']}")
    load.stop()
    evidence = net.json("evidence", "list")["evidence"]
    named = {source: set() for source in range(3)}
    for it in evidence:
        named[it["source"]] |= {who["name"] for who in it["validators"]}
    say("named:", named)
    for name in ("london", "frankfurt", "new-york"):
        for it in net.json("recovery", "examine", name)["lanes"]:
            say(it["lane"], "holds", len(it["differences"]), "forgeries")
    guilty = {f"validator/{it}" for it in GUILTY}
    return (
        ["P66: a lane is not frozen after a minute"] * (len(frozen) < 6)
        + [f"P5: too few are named for {source}" for source, it in named.items() if len(it) < 3]
        + [f"P64: {it - guilty} is honest" for it in named.values() if it - guilty]
    )


main(play)
