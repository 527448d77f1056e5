# test: heavy::killed_archives_of_every_kind_of_ledger_have_each_message_once_with_its_proof
"""The archives that `up` runs are killed at random under load, while the committee changes.

Its argument, if it has one, is the seed of the pauses between the kills.
"""

import random
import sys
import time

from fixture import NAMES, Network, expect, main, until, within
from statements import accounted_for, proven, statement

PAUSES = random.Random(int(sys.argv[1]) if sys.argv[1:] else 1)


def settled_lanes(net):
    lanes = net.json("lanes")["lanes"]
    sent = {f"{it['source']}/{it['destination']}": it["sent"] for it in lanes}
    return sent if all(it["sent"] == it["applied"] for it in lanes) else None


def has_everything(net, ledger):
    sent, found = settled_lanes(net), statement(net, ledger)
    own = [it for it in sent or [] if str(ledger) in it.split("/")]
    is_whole = own and all(accounted_for(found, it) == list(range(sent[it])) for it in own)
    return is_whole and all(it["outcome"] != "pending" for it in found["items"]) and found


def kill_at_random(net, rounds):
    for _ in range(rounds):
        for ledger in range(3):
            time.sleep(PAUSES.uniform(0, 1))
            until("an archive to run", lambda it=ledger: net.pid(f"archive/{it}"))
            net.kill(f"archive/{ledger}")


def check():
    net = Network.local("reference,postgres,evm", "--archives=true", "--load=60")
    kill_at_random(net, 3)
    net.run("committee", "propose", "next.toml", "--add-asset", "CHF:2")
    keys = sorted(net.host.glob("keys/validator-*.vote.key"))
    net.run("committee", "approve", "next.toml", *(it for key in keys for it in ("--key", key)))
    kill_at_random(net, 3)
    net.down()
    net.up()
    net.await_ready()
    net.pay("london/1", "frankfurt/2", 5, "--wait")

    seen = {}
    for ledger, name in enumerate(NAMES):
        found = expect(within(120, lambda it=ledger: has_everything(net, it)), f"{name} lacks some")
        expect(not found["gaps"], f"{name} has the gaps {found['gaps']}")
        for it in found["items"]:
            told = it["body"], it["outcome"].replace("refunded", "refused")
            expect(seen.setdefault(it["message"], told) == told, f"the two ends differ on {it}")
    newest = {it.rpartition("/")[0]: it for it in seen}
    expect(len(newest) >= 4, f"only the lanes {list(newest)} had traffic")

    net.stop("ledger/0/0..3", "ledger/1/0", "ledger/2/0..3")
    for message in (newest["0/1"], "2/0/0"):
        shown = proven(net, message)
        expect(shown["contents"]["body"] == seen[message][0], f"another message is proved: {shown}")
        expect(shown["applied_ms"], f"the proof has no receipt: {shown}")
    expect(proven(net, newest["0/1"])["epoch"] == 1, "the later committee's proof is missing")

    # Now nobody can say that the destination's archive holds no forgery under that number.
    net.stop("archive/0")
    said = net.run("proof", newest["0/1"], "--out", "unchecked.proof", check=False)
    expect(said.code != 0, f"the destination's archive alone is believed: {said.text}")


main(check)
