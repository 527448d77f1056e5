# test: an_expired_call_does_not_run_on_the_record_of_another_lanes_onward_call
#   arguments: --expired
#   bug: acore-1
# test: a_new_call_is_answered_although_a_lost_call_with_its_number_was
#   bug: acore-2
"""After Frankfurt's restore, a call that has never run is taken for one that has.

London loses twelve answered calls in a restore of its own. Its new calls have the same numbers, and
wait for Frankfurt, whose reconciliation lists the old replies.

--expired: New York's call is passed on to London. London's equal call expires while Frankfurt is
  down, and is delivered before New York's is delivered again.
"""

import sys
import time
from pathlib import Path

from common import main, need, until

PROBE = Path(__file__).resolve().parents[1] / "plain/probe.wat"
LIFETIME_S = 30


def deploy(net, ledger):
    return int(net.json("deploy", PROBE, "--from", f"{ledger}/16")["contract"].split("/")[1])


def call(net, source, contract, data, *flags):
    flags = ["--from", f"{source}/5", "--to", f"frankfurt/{contract}", "--hex", data.hex(), *flags]
    return f"/v1/messages/{net.json('send', 'call', *flags)['message']}"


def drain(net, other):
    need(net.pays(other, "frankfurt", 60), "a payment behind the calls")
    need(net.pays("frankfurt", other, 60), "a payment behind the answers")


def expired(net):
    def runs(ledger, contract):
        value = net.ask(f"/v1/ledgers/{ledger}/accounts/{contract}/storage?key=6e")["value"]
        return int.from_bytes(bytes.fromhex(value or ""), "little")

    net.start(ledgers=3, replicas=(1, 1, 1))
    last, middle = deploy(net, 0), deploy(net, 1)
    onward = bytes([7, 0]) + last.to_bytes(8, "little") + b"\1"
    net.run("backup", "monday", "--ledger", "frankfurt")
    first = call(net, "new-york", middle, onward, "--wait")
    need(until(lambda: runs(0, last) and net.ask(first)["source_outcome"], 60), "the first call")
    net.run("nodes", "stop", net.nodes(1))
    call(net, "london", middle, onward, "--expires-in", LIFETIME_S)
    expiry = time.time() + LIFETIME_S

    net.lose_and_restore(1, "monday")
    until(lambda: time.time() > expiry, 2 * LIFETIME_S)
    net.run("recovery", "propose", "plan.toml")
    net.sign("order", "plan.toml", 1)
    net.sign("reconcile", "plan.toml", 1, "--with", "london")
    for other in (0, 2):
        net.sign("adopt", "plan.toml", other, "--from", "frankfurt")
    need(until(lambda: net.offers_backlog(0, 1), 60), "the expired call's arrival")
    net.sign("reconcile", "plan.toml", 1)
    drain(net, "new-york")
    drain(net, "london")
    counts = runs(1, middle), runs(0, last)
    return [f"the expired call has run: the contracts count {counts}"] * (counts != (1, 1))


def reused(net):
    def replies():
        notices = net.ask("/v1/ledgers/0/accounts/5/notices")["items"]
        return [bytes.fromhex(it["data"]) for it in notices]

    net.start(replicas=(1, 1, 1))
    echo = deploy(net, 1)
    need(net.pays("frankfurt", "london", 60), "a payment before the backup")
    net.run("backup", "monday")
    for _ in range(12):
        call(net, "london", echo, b"\2old")
    need(until(lambda: len(replies()) == 12, 60), "the replies")
    net.lose_and_restore(0, "monday")
    net.recover(0, "first.toml", [1])
    drain(net, "london")
    net.run("nodes", "stop", net.nodes(1))
    for _ in range(3):
        call(net, "london", echo, b"\2new")

    net.lose_and_restore(1, "monday")
    net.recover(1, "plan.toml", [0])
    net.sign("adopt", "plan.toml", 1, "--from", "london")
    drain(net, "london")
    count = replies().count(b"\2new")
    return [f"three new calls have had {count} replies"] * (count != 3)


main(expired if "--expired" in sys.argv else reused)
